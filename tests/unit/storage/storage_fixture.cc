#include "storage_fixture.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <csignal>
#include <sstream>

#include "storage/s3_client.h"

namespace handoff {
namespace {

class ServerProcess {
 public:
  explicit ServerProcess(const std::string& kind) {
    const std::filesystem::path fifo = directory_ / "endpoints";
    HANDOFF_CHECK(::mkfifo(fifo.c_str(), kPrivateFileMode) == 0, "cannot create {}", fifo.native());
    const std::string command = fmt::format("exec /usr/bin/python3 -B '{}' {} '{}' > '{}'", SERVER_SCRIPT, kind,
                                            directory_.get_path().native(), fifo.native());
    input_.reset(::popen(command.c_str(), "we"));
    std::array<char, 1024> line = {};
    const FileDescriptor output = get_value(open_file(fifo, O_RDONLY));
    for (size_t size = 0; ::read(output.get(), &line[size], 1) == 1 && line[size] != '\n';) ++size;
    std::istringstream(line.data()) >> endpoints.bucket >> endpoints.direct_url >> endpoints.proxy_url >>
        endpoints.tls_url;
    HANDOFF_CHECK(!endpoints.tls_url.empty(), "{} has not started", kind);
    endpoints.ca_file = directory_ / "certificate.pem";
  }

  ServerEndpoints endpoints;

 private:
  const TemporaryDirectory directory_;
  std::unique_ptr<FILE, int (*)(FILE*)> input_{nullptr, ::pclose};
};

class Servers : public testing::Environment {
 public:
  void SetUp() override { std::signal(SIGPIPE, SIG_IGN); }
  void TearDown() override { processes.clear(); }

  static inline std::map<std::string, ServerProcess> processes;
};

const testing::Environment* const kServers = testing::AddGlobalTestEnvironment(new Servers);

HttpResponse control_proxy(const std::string& method, const std::string& url, std::string_view body = "") {
  return get_value(HttpClient("", 60 * kSecond).send_request({method, get_value(parse_url(url)), {}, body}));
}

}  // namespace

const ServerEndpoints& get_server(const std::string& kind) {
  return Servers::processes.try_emplace(kind, kind).first->second.endpoints;
}

void StorageFixture::SetUp() {
  url_ = "file://" + (directory_ / "storage/").native();
  if (is_s3()) {
    server_ = get_server(GetParam());
    config_.default_bucket = {.endpoint = server_.direct_url, .credentials = {"dummyaccess", "dummysecret"}};
    url_ = fmt::format("s3://{}/{}/", server_.bucket, generate_random_hex(8));
  }
  storage_ = make_storage(config_);
}

void StorageFixture::TearDown() {
  if (!server_.bucket.empty()) set_faults("[]");
}

void StorageFixture::use_proxy() {
  config_.default_bucket.endpoint = server_.proxy_url;
  storage_ = make_storage(config_);
  take_requests();
}

void StorageFixture::set_faults(std::string_view faults) const {
  EXPECT_TRUE(control_proxy("PUT", server_.proxy_url + "/_faults", faults).is_success());
}

std::vector<std::string> StorageFixture::take_requests(size_t* connection_count) const {
  const HttpResponse response = control_proxy("GET", server_.proxy_url + "/_requests");
  if (connection_count != nullptr) *connection_count = std::stoul(response.headers.at("connection-count"));
  return absl::StrSplit(response.body, '\n', absl::SkipEmpty());
}

size_t StorageFixture::count_incomplete_uploads() const {
  if (!is_s3()) return 0;
  const XmlElement listing =
      get_value(S3Client(config_).request_xml({.url = url_, .is_for_bucket = true, .query = {{"uploads", ""}}}));
  const std::string prefix = get_value(parse_url(url_)).path;
  return std::ranges::count_if(listing.children,
                               [&](const XmlElement& upload) { return upload.get_text("Key").starts_with(prefix); });
}

FileDescriptor StorageFixture::make_file(std::string_view contents) const {
  FileDescriptor file = get_value(open_file(directory_ / generate_random_hex(8), O_RDWR | O_CREAT));
  EXPECT_OK(write_all(file.get(), contents));
  return file;
}

absl::Status StorageFixture::upload_bytes(const std::string& url, std::string_view contents) const {
  return storage_->upload_file(url, make_file(contents).get(), {contents.size(), hash_bytes(contents)});
}

std::vector<std::string> StorageFixture::list_names(const std::string& prefix_url, const ListOptions& options) const {
  std::vector<std::string> names;
  for (const ObjectInfo& entry : get_value(storage_->list_objects(prefix_url, options))) names.push_back(entry.name);
  return names;
}

}  // namespace handoff
