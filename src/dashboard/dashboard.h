// The read-only dashboard and the Prometheus endpoint. docs/monitoring.md describes them.
#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <thread>

#include "dashboard/history.h"
#include "dashboard/http_server.h"

namespace handoff {

struct DashboardOptions {
  // HOST:PORT, or empty for loopback on the default port or, if that is taken, on a free one.
  std::string http_address;
  // Holds `dashboard-token`, `dashboard-port` and `dashboard-url`.
  std::filesystem::path state_directory;
  // For a member of a group: the group's token, and the member's index, which selects its default port.
  std::optional<std::string> group_token;
  size_t member_index = 0;
};

// Returns the token that all members of a group accept. It does not reveal `secret`.
std::string derive_group_token(std::string_view secret);

// Serves on its own thread until it is destroyed.
class Dashboard {
 public:
  static constexpr char kUrlFileName[] = "dashboard-url";

  // Called on the dashboard's thread. The future may never become ready.
  using SampleRequester = std::function<std::future<Sample>()>;

  static absl::StatusOr<std::unique_ptr<Dashboard>> start(const DashboardOptions& options,
                                                          SampleRequester request_sample);

  // Returns the URL without its token. `own_host` replaces a wildcard address.
  std::string get_url(const std::string& own_host) const;

 private:
  explicit Dashboard(SampleRequester request_sample) : request_sample_(std::move(request_sample)) {}

  void run();
  std::optional<Sample> fetch_sample() const;
  HttpResponse handle_request(std::string_view path) const;

  const SampleRequester request_sample_;
  History history_;
  std::unique_ptr<HttpServer> server_;
  std::stop_token stop_token_;
  std::jthread thread_;
};

}  // namespace handoff
