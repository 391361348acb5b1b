#include "net/address.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace handoff {

absl::StatusOr<Address> parse_address(std::string_view text) {
  const auto make_error = [&](std::string_view expectation) {
    return absl::InvalidArgumentError(fmt::format("invalid address \"{}\": expected {}", text, expectation));
  };
  const size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) return make_error("HOST:PORT");
  std::string_view host = text.substr(0, colon_index);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  const auto is_host_character = [&](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view(has_brackets ? ":.%-_" : ".-_").find(character) != std::string_view::npos;
  };
  if (host.empty() || !std::ranges::all_of(host, is_host_character)) return make_error("HOST:PORT or [IPV6]:PORT");
  Address address{.host = std::string(host)};
  const auto [port_end, error] = std::from_chars(text.begin() + colon_index + 1, text.end(), address.port);
  if (error != std::errc() || port_end != text.end()) return make_error("a port from 0 to 65535");
  return address;
}

std::string format_address(const Address& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return fmt::format(fmt::runtime(is_ipv6 ? "[{}]:{}" : "{}:{}"), address.host, address.port);
}

bool is_wildcard_host(std::string_view host) { return host == "0.0.0.0" || host == "::"; }

}  // namespace handoff
