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

// Serves on its own thread until it is destroyed.
class Dashboard {
 public:
  static constexpr char kUrlFileName[] = "dashboard-url";

  // Called on the dashboard's thread. The future may never become ready.
  using SampleRequester = std::function<std::future<Sample>()>;

  // `http_address` is HOST:PORT, or empty for loopback on the default port or, if that is taken, on a free one.
  // Reads or creates `dashboard-token` and `dashboard-port` in `state_directory`, and writes `dashboard-url` there.
  static absl::StatusOr<std::unique_ptr<Dashboard>> start(const std::string& http_address,
                                                          const std::filesystem::path& state_directory,
                                                          SampleRequester request_sample);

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
