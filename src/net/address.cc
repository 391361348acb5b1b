#include "net/address.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <asio/ip/address.hpp>
#include <charconv>
#include <ranges>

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

absl::StatusOr<std::vector<Address>> parse_address_list(std::string_view text) {
  if (text.empty()) return parse_address(text).status();
  std::vector<Address> addresses;
  for (const auto item : std::views::split(text, ',')) {
    HANDOFF_ASSIGN_OR_RETURN(addresses.emplace_back(), parse_address({item.begin(), item.end()}));
  }
  return addresses;
}

std::string format_address(const Address& address) {
  const bool is_ipv6 = is_ipv6_host(address.host);
  return fmt::format(fmt::runtime(is_ipv6 ? "[{}]:{}" : "{}:{}"), address.host, address.port);
}

std::string format_addresses(const std::vector<Address>& addresses, std::string_view separator) {
  std::string text;
  for (const Address& address : addresses) text.append(text.empty() ? "" : separator).append(format_address(address));
  return text;
}

bool is_wildcard_host(std::string_view host) { return host == "0.0.0.0" || host == "::"; }

bool is_loopback_host(std::string_view host) {
  asio::error_code ignored;
  return host == "localhost" || asio::ip::make_address(std::string(host), ignored).is_loopback();
}

bool is_ipv6_host(std::string_view host) { return host.find(':') != std::string_view::npos; }

}  // namespace handoff
