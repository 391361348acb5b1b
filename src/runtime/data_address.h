#pragma once

#include <optional>

#include "net/connection.h"

namespace handoff {

// Returns the addresses at which peers reach the data port at `bound_address`, the preferred one first.
// `advertised_address` is the value of --advertise, and `connection` is established with `scheduler_address`.
std::vector<Address> choose_data_addresses(const Address& bound_address,
                                           const std::optional<Address>& advertised_address,
                                           const Address& scheduler_address, const Connection& connection);

}  // namespace handoff
