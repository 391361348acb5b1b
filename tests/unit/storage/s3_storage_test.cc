// S3 and HTTP behind a faulty proxy, and what only AWS's documentation can check.
#include <fmt/format.h>

#include <thread>

#include "base/cancellation.h"
#include "storage/part_pipeline.h"
#include "storage/s3_signature.h"
#include "storage/s3_upload.h"
#include "storage_fixture.h"

namespace handoff {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// The examples "GET Object" and "List Objects" of Amazon's guide to Signature Version 4.
TEST(S3RequestTest, SignsAsAmazonsExamples) {
  const auto sign = [](const std::string& target, HttpHeaders headers) {
    headers["x-amz-content-sha256"] = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
    HttpRequest request{"GET", get_value(parse_url("https://examplebucket.s3.amazonaws.com" + target)), headers};
    sign_s3_request({"AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}, "us-east-1",
                    absl::FromUnixSeconds(1'369'353'600), &request);
    return request.headers["authorization"];
  };
  EXPECT_THAT(sign("/test.txt", {{"range", "bytes=0-9"}}),
              EndsWith("=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"));
  EXPECT_THAT(sign("/?max-keys=2&prefix=J", {}),
              EndsWith("=34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7"));
}

TEST(S3RequestTest, AddressesBuckets) {
  const auto locate = [](const S3Request& request, const std::string& endpoint) {
    const Url target = get_value(make_s3_target(request, endpoint, "eu-west-1"));
    return target.authority + target.path;
  };
  EXPECT_EQ(locate({.url = "s3://plain/a b+"}, ""), "plain.s3.eu-west-1.amazonaws.com/a%20b%2B");
  EXPECT_EQ(locate({.url = "s3://with.dots/a"}, ""), "s3.eu-west-1.amazonaws.com/with.dots/a");
  EXPECT_EQ(locate({.url = "s3://plain/a", .is_for_bucket = true, .query = {{"prefix", "a/"}}}, "http://host:1/base/"),
            "host:1/base/plain?prefix=a%2F");
}

TEST(S3RequestTest, PartsStayWithinTheLimitsOfS3) {
  for (const uint64_t size_bytes : {uint64_t{0}, 10'000 * kPartBytes, 10'000 * kPartBytes + 1, uint64_t{5} << 40}) {
    EXPECT_GE(choose_part_bytes(size_bytes), 5 << 20);
    EXPECT_LE(choose_part_bytes(size_bytes), uint64_t{5} << 30);
    EXPECT_GE(choose_part_bytes(size_bytes) * 10'000, size_bytes);
  }
}

class ScopedVariable {
 public:
  ScopedVariable(const char* name, const std::string& value) : name_(name) { ::setenv(name, value.c_str(), 1); }
  ~ScopedVariable() { ::unsetenv(name_); }

 private:
  const char* const name_;
};

TEST(StorageConfigTest, FileOverridesVariablesByKey) {
  const TemporaryDirectory directory;
  const ScopedVariable region("AWS_REGION", "eu-west-1");
  const ScopedVariable file("HANDOFF_STORAGE", directory / "storage.toml");
  ASSERT_OK(
      write_file(directory / "storage.toml", "[s3.\"a.b\"]\nca_file = 'ca.pem'\ncredentials_command = ['x', 'y']"));
  const BucketConfig bucket = get_value(load_storage_config("")).buckets.at("a.b");
  EXPECT_EQ(bucket.region, "eu-west-1");
  EXPECT_EQ(bucket.ca_file, directory / "ca.pem");
  EXPECT_THAT(bucket.credentials_command, testing::ElementsAre("x", "y"));
  for (const auto& [text, expected] : {std::pair("[s3.a]\nregoin = 'x'", ":2: s3.a.regoin is unknown"),
                                       {"[s3.a]\nendpoint = 'host:1'", ":2: s3.a.endpoint must be a URL"},
                                       {"[s3.a.b]", ":1: s3.a.b is a table"},
                                       {"[s3]\nregion = 'x'", ":2: s3.region must be in a table"},
                                       {"\n[s3", "storage.toml:2: "}}) {
    ASSERT_OK(write_file(directory / "storage.toml", text));
    EXPECT_THAT(load_storage_config("").status().ToString(), HasSubstr(expected));
  }
}

class S3FaultTest : public StorageFixture {
 protected:
  void SetUp() override {
    StorageFixture::SetUp();
    if (!IsSkipped()) use_proxy();
  }

  std::string get_http_url(const std::string& endpoint) const { return endpoint + url_.substr(4) + "object"; }

  // The command prints the contents of the file `credentials`, and appends a byte to `runs`.
  void use_command(std::string_view secret, absl::Duration lifetime) {
    write_credentials(secret, lifetime);
    config_.default_bucket.credentials_command = {"sh", "-c", "echo >> $0/runs; cat $0/credentials",
                                                  directory_.get_path()};
    storage_ = make_storage(config_);
  }
  void write_credentials(std::string_view secret, absl::Duration lifetime) const {
    EXPECT_OK(write_file(directory_ / "credentials",
                         fmt::format(R"({{"Version": 1, "AccessKeyId": "dummyaccess", "SecretAccessKey": "{}",
                                        "Expiration": "{}"}})",
                                     secret, absl::FormatTime(absl::Now() + lifetime))));
  }
  size_t count_command_runs() const { return get_value(read_file(directory_ / "runs")).size(); }

  const std::string large_contents_ = generate_bytes(2 * kPartBytes + 1, 1);
};
INSTANTIATE_TEST_SUITE_P(Backends, S3FaultTest, testing::Values("minio"), get_backend_name);

TEST_P(S3FaultTest, TransientFaultsCostOnlyTime) {
  set_faults(R"([{"action": "error", "pattern": "^POST.*uploadId", "status": 200, "code": "InternalError", "count": 1},
                 {"action": "lose_reply", "pattern": "^POST.*uploadId", "count": 1},
                 {"action": "corrupt", "pattern": "partNumber=2", "count": 1},
                 {"action": "reset", "pattern": "partNumber=3", "count": 2},
                 {"action": "lose_reply", "pattern": "^PUT.*lock", "count": 1},
                 {"action": "error", "pattern": "^PUT.*lock", "status": 409, "code": "ConditionalRequestConflict", "count": 1},
                 {"action": "truncate", "pattern": "^GET.*object$", "count": 5},
                 {"action": "error", "count": 3}])");
  ASSERT_OK(upload_bytes(url_ + "object", large_contents_));
  EXPECT_TRUE(get_value(storage_->read_object(url_ + "object")) == large_contents_);
  EXPECT_OK(storage_->create_object(url_ + "lock", "mine"));
}

TEST_P(S3FaultTest, LongDownloadWaitsLongerThanTheRetryTimeout) {
  ASSERT_OK(upload_bytes(url_ + "object", large_contents_));
  config_.retry_timeout_us = 0;
  use_proxy();
  std::string contents;
  EXPECT_OK(storage_
                ->download_object(url_ + "object", {},
                                  [&](std::string_view bytes) {
                                    if (contents.empty()) {
                                      std::this_thread::sleep_for(
                                          std::chrono::seconds(2));  // The first part takes this long.
                                      set_faults(R"([{"action": "error", "count": 2}])");
                                    }
                                    contents += bytes;
                                    return absl::OkStatus();
                                  })
                .status());
  EXPECT_TRUE(contents == large_contents_);
}

TEST_P(S3FaultTest, ErrorsNameTheUrlAndTheCause) {
  config_.retry_timeout_us = 50 * kMillisecond;
  config_.idle_timeout_us = 2 * kSecond;
  use_proxy();
  for (const auto& [fault, code, cause] :
       {std::tuple(R"("error")", absl::StatusCode::kUnavailable, "SlowDown"),
        {R"("reset")", absl::StatusCode::kUnavailable, "closed the connection"},
        {R"("hold", "count": 1}, {"action": "error", "status": 502, "code": "")", absl::StatusCode::kUnavailable,
         "502"},
        {R"("error", "status": 507, "code": "XMinioStorageFull")", absl::StatusCode::kPermissionDenied, "StorageFull"},
        {R"("error", "status": 400, "code": "ExpiredToken")", absl::StatusCode::kPermissionDenied, "ExpiredToken"},
        {R"("error", "status": 403, "code": "AccessDenied")", absl::StatusCode::kPermissionDenied, "AccessDenied"}}) {
    set_faults(fmt::format(R"([{{"action": {}}}])", fault));
    const absl::Status status = storage_->write_object(url_ + "object", "bytes");
    EXPECT_THAT(status, HasCode(code));
    EXPECT_THAT(status.ToString(), AllOf(HasSubstr(url_ + "object"), HasSubstr(cause)));
  }
}

TEST_P(S3FaultTest, RefusalsAreNotMissingObjects) {
  const absl::Status no_bucket = storage_->stat_object("s3://missing-bucket/object").status();
  EXPECT_CODE(no_bucket, kPermissionDenied);
  EXPECT_THAT(no_bucket.ToString(), HasSubstr("NoSuchBucket"));
  config_.default_bucket.endpoint = server_.direct_url;
  config_.default_bucket.credentials.secret_access_key = "wrongsecret";
  storage_ = make_storage(config_);
  for (const absl::Status& status :
       {storage_->stat_object(url_ + "object").status(), storage_->write_object(url_ + "object", large_contents_)}) {
    EXPECT_CODE(status, kPermissionDenied);
    EXPECT_THAT(status.ToString(), AllOf(HasSubstr("SignatureDoesNotMatch"), Not(HasSubstr("wrongsecret"))));
  }
}

TEST_P(S3FaultTest, CancellationEndsABlockedUploadAndAbortsIt) {
  set_faults(R"([{"action": "hold", "pattern": "partNumber=2"}])");
  std::jthread uploader([&](std::stop_token stop) {
    const CancellationScope scope(std::move(stop));
    EXPECT_CODE(upload_bytes(url_ + "object", large_contents_), kCancelled);
  });
  while (!testing::Value(take_requests(), testing::Contains(HasSubstr("partNumber=2")))) std::this_thread::yield();
  uploader = {};
  EXPECT_EQ(count_incomplete_uploads(), 0);
}

TEST_P(S3FaultTest, RemovalsAbortInterruptedUploads) {
  for (const bool removes_directory : {true, false}) {
    set_faults(
        R"([{"action": "error", "pattern": "^(POST|DELETE).*uploadId", "status": 403, "code": "AccessDenied"}])");
    EXPECT_FALSE(upload_bytes(url_ + "job/object", large_contents_).ok());
    ASSERT_EQ(count_incomplete_uploads(), 1);
    set_faults("[]");
    ASSERT_OK(removes_directory ? storage_->remove_directory(url_ + "job")
                                : storage_->remove_upload(url_ + "job/object"));
    EXPECT_EQ(count_incomplete_uploads(), 0);
    EXPECT_THAT(list_names(url_), IsEmpty());
  }
  EXPECT_CODE(storage_->remove_directory("s3://" + server_.bucket), kInvalidArgument);
}

TEST_P(S3FaultTest, SmallObjectTakesOneRequestOnAReusedConnection) {
  size_t earlier_count = 0;
  size_t connection_count = 0;
  take_requests(&earlier_count);
  ASSERT_OK(upload_bytes(url_ + "object", "bytes"));
  EXPECT_EQ(get_value(storage_->stat_object(url_ + "object")).size_bytes, 5);
  EXPECT_EQ(get_value(storage_->read_object(url_ + "object")), "bytes");
  EXPECT_EQ(take_requests(&connection_count).size(), 3);
  EXPECT_EQ(connection_count - earlier_count, 2);  // With that of take_requests.
}

TEST_P(S3FaultTest, FollowsTheRegionThatTheServerNames) {
  set_faults(R"([{"action": "error", "status": 301, "code": "PermanentRedirect", "count": 1,
                  "headers": {"x-amz-bucket-region": "eu-west-1"}}])");
  EXPECT_OK(storage_->write_object(url_ + "object", "bytes"));
}

TEST_P(S3FaultTest, RunsTheCredentialsCommandOnlyWhenNeeded) {
  use_command("dummysecret", absl::Hours(1));
  ASSERT_OK(upload_bytes(url_ + "object", large_contents_));
  EXPECT_EQ(count_command_runs(), 1);
  set_faults(R"([{"action": "error", "status": 400, "code": "ExpiredToken", "count": 1}])");
  ASSERT_OK(storage_->write_object(url_ + "object", ""));
  EXPECT_EQ(count_command_runs(), 2);
}

TEST_P(S3FaultTest, RenewsCredentialsBeforeTheyExpire) {
  use_command("dummysecret", absl::Seconds(2));
  const absl::Time expiration_time = absl::Now() + absl::Seconds(2);
  ASSERT_OK(storage_->write_object(url_ + "object", ""));
  write_credentials("dummysecret", absl::Hours(1));
  absl::SleepFor((expiration_time - absl::Now()) * 0.6);
  ASSERT_OK(storage_->write_object(url_ + "object", ""));
  EXPECT_EQ(count_command_runs(), 2);
}

TEST_P(S3FaultTest, ReportsAFailedCredentialsCommand) {
  for (const auto& [command, cause] :
       {std::pair("exit 3", "exit_code=3"),
        {"echo topsecret", "AccessKeyId"},
        {R"(echo '{"AccessKeyId": "a", "SecretAccessKey": "topsecret", "Expiration": "2020-01-01T00:00:00Z"}')",
         "expired"}}) {
    config_.default_bucket.credentials_command = {"sh", "-c", command};
    const absl::Status status = make_storage(config_)->stat_object(url_ + "object").status();
    EXPECT_CODE(status, kPermissionDenied);
    EXPECT_THAT(status.ToString(), AllOf(HasSubstr(url_), HasSubstr(cause), Not(HasSubstr("topsecret"))));
  }
}

TEST_P(S3FaultTest, VerifiesCertificates) {
  config_.default_bucket.endpoint = server_.tls_url;
  EXPECT_THAT(make_storage(config_)->stat_object(url_ + "object").status().ToString(),
              HasSubstr("cannot verify the certificate"));
  config_.default_bucket.ca_file = server_.ca_file;
  storage_ = make_storage(config_);
  ASSERT_OK(upload_bytes(url_ + "object", large_contents_));
  EXPECT_TRUE(get_value(storage_->read_object(url_ + "object")) == large_contents_);
}

TEST_P(S3FaultTest, TunnelsThroughTheHttpsProxyAndVerifiesTheHostName) {
  ASSERT_OK(storage_->write_object(url_ + "object", "bytes"));
  const ScopedVariable certificates("SSL_CERT_FILE", server_.ca_file);
  const ScopedVariable proxy("https_proxy", server_.proxy_url);
  const ScopedVariable exceptions("no_proxy", "unused.test");
  EXPECT_EQ(get_value(storage_->read_object(get_http_url("https://storage.test"))), "bytes");
  EXPECT_THAT(storage_->read_object(get_http_url("https://other.test")).status().ToString(),
              HasSubstr("hostname mismatch"));
}

TEST_P(S3FaultTest, DownloadsOverHttpWithAndWithoutRanges) {
  const std::string url = get_http_url(server_.proxy_url);
  for (const std::string& contents : {std::string(), large_contents_}) {
    ASSERT_OK(upload_bytes(url_ + "object", contents));
    for (const std::string& faults : std::vector<std::string>{
             "[]", R"([{"action": "ignore_range"}])",
             R"([{"action": "truncate", "count": 2}, {"action": "ignore_range"}])",
             fmt::format(R"([{{"action": "error", "status": 302, "headers": {{"location": "{}"}}}}])",
                         get_http_url(server_.direct_url))}) {
      SCOPED_TRACE(faults);
      set_faults(faults);
      const ObjectInfo info = get_value(storage_->stat_object(url));
      EXPECT_EQ(get_value(storage_->download_file(url, {info.version}, make_file("").get())),
                (FileDigest{info.size_bytes, hash_bytes(contents)}));
    }
    set_faults("[]");
  }
  EXPECT_CODE(storage_->download_file(url, {"other"}, make_file("").get()), kFailedPrecondition);
  const absl::Status missing = storage_->stat_object(url + "-missing?token=topsecret").status();
  EXPECT_CODE(missing, kNotFound);
  EXPECT_THAT(missing.ToString(), AllOf(HasSubstr(url), Not(HasSubstr("topsecret"))));
}

TEST_P(S3FaultTest, RefusesHttpObjectsWithoutAVersionAndRedirectLoops) {
  const std::string url = get_http_url(server_.proxy_url);
  set_faults(R"([{"action": "error", "status": 200}])");
  EXPECT_THAT(storage_->stat_object(url).status().ToString(), HasSubstr("no version"));
  set_faults(R"([{"action": "error", "status": 302, "headers": {"location": "../loop"}}])");
  EXPECT_THAT(storage_->stat_object(url).status().ToString(), HasSubstr("redirects"));
}

}  // namespace
}  // namespace handoff
