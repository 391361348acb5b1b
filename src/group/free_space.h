// Decides whether the members can store a graph. A write that fails after the replication would stop all of them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/status.h"
#include "net/access_file.h"

namespace handoff {

// The free bytes for each member's state directory, by index. An unknown value refuses nothing.
using FreeSpace = std::array<std::optional<uint64_t>, kGroupSize>;

// Returns kResourceExhausted unless every member has room for `graph_bytes`, and a majority also has a reserve.
absl::Status check_free_space(const FreeSpace& free_space, uint64_t graph_bytes);

}  // namespace handoff
