// Gives a test an empty directory in the file system, or in a real S3 server on loopback.
#pragma once

#include <gmock/gmock.h>

#include "../base/test_support.h"
#include "storage/storage.h"
#include "storage/url.h"

#define EXPECT_CODE(expression, name) EXPECT_THAT((expression), handoff::HasCode(absl::StatusCode::name))

namespace handoff {

inline absl::Status get_status(const absl::Status& status) { return status; }
template <typename Value>
absl::Status get_status(const absl::StatusOr<Value>& result) {
  return result.status();
}

MATCHER_P(HasCode, code, "") {
  *result_listener << get_status(arg);
  return get_status(arg).code() == code;
}

struct ServerEndpoints {
  std::string bucket;  // Empty if the server cannot be installed.
  std::string direct_url;
  std::string proxy_url;
  std::string tls_url;
  std::string ca_file;
};

// `kind` is "minio" or "seaweedfs". Each one starts at its first use, and ends with the program.
const ServerEndpoints& get_server(const std::string& kind);

// The parameter is "file" or a kind of server.
class StorageFixture : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override;
  void TearDown() override;

  bool is_s3() const { return GetParam() != "file"; }
  // Replaces `storage_` by one whose requests pass through the proxy.
  void use_proxy();
  // `faults` is a JSON list of the fields of Fault in faulty_proxy.py.
  void set_faults(std::string_view faults) const;
  // Returns the "METHOD TARGET" of the proxy's requests since the last call.
  std::vector<std::string> take_requests(size_t* connection_count = nullptr) const;
  // Counts the multipart uploads below `url_`.
  size_t count_incomplete_uploads() const;

  FileDescriptor make_file(std::string_view contents) const;
  absl::Status upload_bytes(const std::string& url, std::string_view contents) const;
  std::vector<std::string> list_names(const std::string& prefix_url, const ListOptions& options = {}) const;

  const TemporaryDirectory directory_;
  ServerEndpoints server_;
  StorageConfig config_;
  std::shared_ptr<Storage> storage_;
  std::string url_;  // Ends with a slash.
};

inline std::string get_backend_name(const testing::TestParamInfo<std::string>& info) { return info.param; }

}  // namespace handoff
