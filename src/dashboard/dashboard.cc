#include "dashboard/dashboard.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include "base/file.h"
#include "base/log.h"
#include "base/random.h"
#include "dashboard/prometheus.h"
#include "protocol/message_json.h"

namespace handoff {
namespace {

constexpr uint16_t kDefaultPort = 7071;
// Each member has its own default port, so that one machine can have a tunnel to all three.
constexpr uint16_t kMemberPortStep = 10;
constexpr size_t kTokenBytes = 16;
constexpr TimeUs kStopCheckIntervalUs = 200 * kMillisecond;
constexpr TimeUs kSampleTimeoutUs = 5 * kSecond;

constexpr char kPage[] =
#include "dashboard/page.inc"
    ;

// The token outlives restarts, because Prometheus and bookmarks keep it.
absl::StatusOr<std::string> load_or_create_token(const DashboardOptions& options) {
  const std::filesystem::path path = options.state_directory / "dashboard-token";
  if (options.group_token) {
    HANDOFF_RETURN_IF_ERROR(replace_file_durably(path, *options.group_token + "\n"));
    return *options.group_token;
  }
  absl::StatusOr<std::string> token = read_file(path);
  if (absl::IsNotFound(token.status())) {
    token = generate_random_hex(kTokenBytes);
    HANDOFF_RETURN_IF_ERROR(replace_file_durably(path, *token + "\n"));
  }
  HANDOFF_RETURN_IF_ERROR(token.status());
  absl::StripAsciiWhitespace(&*token);
  if (token->size() < kTokenBytes || !std::ranges::all_of(*token, absl::ascii_isalnum)) {
    return absl::InvalidArgumentError(fmt::format(
        "{} must hold at least {} letters and digits; remove it to get a new token", path.string(), kTokenBytes));
  }
  return token;
}

// A fallback port is saved and preferred from then on, because bookmarks and tunnels keep it.
absl::StatusOr<std::unique_ptr<HttpServer>> listen_on_loopback(const DashboardOptions& options,
                                                               const std::string& token,
                                                               const HttpServer::Handler& handler) {
  const std::filesystem::path port_path = options.state_directory / "dashboard-port";
  uint32_t port = 0;
  if (!absl::SimpleAtoi(read_file(port_path).value_or(""), &port))
    port = kDefaultPort + kMemberPortStep * options.member_index;
  if (auto server = HttpServer::listen({"127.0.0.1", static_cast<uint16_t>(port)}, token, handler); server.ok())
    return server;
  HANDOFF_ASSIGN_OR_RETURN(auto server, HttpServer::listen({"127.0.0.1", 0}, token, handler));
  HANDOFF_RETURN_IF_ERROR(replace_file_durably(port_path, fmt::format("{}\n", server->get_address().port)));
  return server;
}

absl::StatusOr<std::unique_ptr<HttpServer>> start_http_server(const DashboardOptions& options, const std::string& token,
                                                              const HttpServer::Handler& handler) {
  const std::string& http_address = options.http_address;
  if (http_address.empty()) return listen_on_loopback(options, token, handler);
  HANDOFF_ASSIGN_OR_RETURN(const Address address, parse_address(http_address));
  auto server = HttpServer::listen(address, token, handler);
  HANDOFF_RETURN_IF_ERROR(add_context(server.status(), "the dashboard cannot listen on " + http_address));
  return server;
}

// The page also connects to the dashboards of the other members, whose addresses may change.
HttpResponse make_page_response() {
  const std::string nonce = generate_random_hex(kTokenBytes);
  return {.content_type = "text/html; charset=utf-8",
          .body = absl::StrReplaceAll(kPage, {{"{nonce}", nonce}}),
          .content_security_policy = fmt::format("default-src 'none'; script-src 'nonce-{0}'; style-src 'nonce-{0}'; "
                                                 "connect-src 'self' http:; img-src data:; frame-ancestors 'none'",
                                                 nonce)};
}

}  // namespace

std::string derive_group_token(std::string_view secret) {
  return compute_hmac(secret, "handoff dashboard token").substr(0, 2 * kTokenBytes);
}

absl::StatusOr<std::unique_ptr<Dashboard>> Dashboard::start(const DashboardOptions& options,
                                                            SampleRequester request_sample) {
  HANDOFF_ASSIGN_OR_RETURN(const std::string token, load_or_create_token(options));
  std::unique_ptr<Dashboard> dashboard(new Dashboard(std::move(request_sample)));
  const auto handler = std::bind_front(&Dashboard::handle_request, dashboard.get());
  HANDOFF_ASSIGN_OR_RETURN(dashboard->server_, start_http_server(options, token, handler));

  const std::filesystem::path url_path = options.state_directory / kUrlFileName;
  const std::string url = dashboard->get_url("localhost");
  HANDOFF_RETURN_IF_ERROR(replace_file_durably(url_path, fmt::format("{}?token={}\n", url, token)));
  log_info("the dashboard is at {}; the URL with its token is in {}", url, url_path.string());

  dashboard->thread_ = std::jthread([self = dashboard.get()](std::stop_token stop_token) {
    self->stop_token_ = std::move(stop_token);
    self->run();
  });
  return dashboard;
}

std::string Dashboard::get_url(const std::string& own_host) const {
  Address address = server_->get_address();
  if (is_wildcard_host(address.host)) address.host = own_host;
  return fmt::format("http://{}/", format_address(address));
}

void Dashboard::run() {
  pthread_setname_np(pthread_self(), "dashboard");
  TimeUs next_sample_us = 0;
  while (!stop_token_.stop_requested()) {
    if (get_time_us() >= next_sample_us) {
      next_sample_us = get_time_us() + History::kSampleIntervalUs;
      if (std::optional<Sample> sample = fetch_sample()) history_.add_sample(*std::move(sample));
    }
    server_->serve_requests(std::clamp<TimeUs>(next_sample_us - get_time_us(), kMillisecond, kStopCheckIntervalUs));
  }
}

std::optional<Sample> Dashboard::fetch_sample() const {
  std::future<Sample> sample = request_sample_();
  for (TimeUs waited_us = 0; waited_us < kSampleTimeoutUs && !stop_token_.stop_requested();
       waited_us += kStopCheckIntervalUs) {
    if (sample.wait_for(std::chrono::microseconds(kStopCheckIntervalUs)) == std::future_status::ready) {
      return sample.get();
    }
  }
  return std::nullopt;
}

HttpResponse Dashboard::handle_request(std::string_view path) const {
  if (path == "/") return make_page_response();
  if (path == "/metrics") {
    const std::optional<Sample> sample = fetch_sample();
    if (!sample) return {.status_code = 503, .body = "The scheduler's event loop did not answer.\n"};
    return {.content_type = "text/plain; version=0.0.4; charset=utf-8", .body = format_prometheus_metrics(*sample)};
  }
  for (size_t range_index = 0; range_index < History::kResolutions.size(); ++range_index) {
    if (path == fmt::format("/view/{}", range_index))
      return {.content_type = "application/json", .body = format_json(history_.build_view(range_index, get_time_us()))};
  }
  return {.status_code = 404, .body = "Not found.\n"};
}

}  // namespace handoff
