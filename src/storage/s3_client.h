#pragma once

#include <absl/time/time.h>

#include <memory>

#include "storage/credential_source.h"
#include "storage/http_client.h"
#include "storage/xml.h"

namespace handoff {

// For a request that must not take effect late. Both times are those of get_time_us.
struct RequestDeadline {
  TimeUs send_us = 0;     // From then on, no attempt is sent, and the request is kDeadlineExceeded.
  TimeUs arrival_us = 0;  // From then on, the server refuses an attempt that is still in transit.
};

struct S3Request {
  std::string method = "GET";
  std::string url;             // An s3:// URL, which errors name.
  bool is_for_bucket = false;  // The key of `url` is not part of the request.
  std::map<std::string, std::string> query;
  HttpHeaders headers;
  std::string_view body;
  BodyHandler on_body;
  std::optional<RequestDeadline> deadline;
};

// Returns the URL to which a request goes. `region` matters only without an endpoint.
absl::StatusOr<Url> make_s3_target(const S3Request& request, const std::string& endpoint, const std::string& region);

// Signs and sends requests, and converts their errors to those of storage.h. A request is repeated at once if the
// server names another region, or rejects credentials that a command can renew. Thread-safe.
class S3Client {
 public:
  explicit S3Client(StorageConfig config) : config_(std::move(config)) {}

  TimeUs get_retry_timeout() const { return config_.retry_timeout_us; }

  // Does not retry an outage.
  absl::StatusOr<HttpResponse> attempt_request(const S3Request& request);
  absl::StatusOr<HttpResponse> send_request(const S3Request& request);
  // Returns the root element of the body. An error in a response with status 200 counts as an error too.
  absl::StatusOr<XmlElement> request_xml(const S3Request& request);

 private:
  struct Bucket {
    const BucketConfig& config;
    HttpClient http_client;
    CredentialSource credential_source{config};
    std::string region = config.region.empty() ? "us-east-1" : config.region;  // Guarded by `mutex_`.
    // A lower bound of the server's clock at get_time_us() == 0, from its last Date header. Likewise guarded.
    std::optional<absl::Time> clock_origin;
  };

  Bucket& get_bucket(const std::string& name);
  // Returns the time for a signature that the server accepts only until `arrival_us`, if its clock is known.
  std::optional<absl::Time> get_expiring_time(const Bucket& bucket, TimeUs arrival_us);

  const StorageConfig config_;
  std::mutex mutex_;
  std::map<std::string, std::unique_ptr<Bucket>> buckets_;
};

// Converts the <Error> element of a response with `status_code`, without naming the URL.
absl::Status convert_s3_error(int status_code, const XmlElement& error);

}  // namespace handoff
