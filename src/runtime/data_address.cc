#include "runtime/data_address.h"

#include <algorithm>

namespace handoff {

std::vector<Address> choose_data_addresses(const Address& bound_address,
                                           const std::optional<Address>& advertised_address,
                                           const Address& scheduler_address, const Connection& connection) {
  Address address = advertised_address.value_or(bound_address);
  if (address.port == 0) address.port = bound_address.port;
  if (!is_wildcard_host(address.host)) return {address};

  // Every peer reaches the scheduler's machine by the host in the access file, even if that is a loopback address here.
  std::vector<std::string> hosts = connection.list_local_hosts();
  if (is_loopback_host(hosts.front()) || hosts.front() == connection.get_peer_address().host) {
    return {{scheduler_address.host, address.port}};
  }
  if (!is_ipv6_host(bound_address.host) && !std::ranges::all_of(hosts, is_ipv6_host))
    std::erase_if(hosts, is_ipv6_host);
  std::vector<Address> addresses;
  addresses.reserve(hosts.size());
  for (const std::string& host : hosts) addresses.push_back({host, address.port});
  return addresses;
}

}  // namespace handoff
