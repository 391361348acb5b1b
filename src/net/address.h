#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace handoff {

struct Address {
  std::string host;  // A name, an IPv4 address, or an IPv6 address without brackets.
  uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

// Parses HOST:PORT or [IPV6]:PORT. Port 0 is accepted: a listener then gets any free port.
absl::StatusOr<Address> parse_address(std::string_view text);
// Parses one or more comma-separated addresses.
absl::StatusOr<std::vector<Address>> parse_address_list(std::string_view text);

std::string format_address(const Address& address);
std::string format_addresses(const std::vector<Address>& addresses, std::string_view separator = ", ");

// True for 0.0.0.0 and ::, which a peer cannot connect to.
bool is_wildcard_host(std::string_view host);
// True for localhost and the numeric loopback addresses. Resolves no name.
bool is_loopback_host(std::string_view host);
bool is_ipv6_host(std::string_view host);

}  // namespace handoff
