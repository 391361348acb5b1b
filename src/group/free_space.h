// Decides whether the members can store a graph. A write that fails after the replication would stop all of them.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/status.h"
#include "net/access_file.h"

namespace handoff {

// etcd allocates its write-ahead log in files of 64 MB.
inline constexpr uint64_t kEtcdReserveBytes = 64 << 20;

// The file system of a member's state directory.
struct MemberSpace {
  std::optional<uint64_t> free_bytes;  // Absent: unknown, or the member is not current.
  uint64_t file_system_id = 0;         // Equal for members that share `free_bytes`. 0: unknown.
};

// By member index.
using FreeSpace = std::array<MemberSpace, kGroupSize>;

MemberSpace measure_member_space(const std::filesystem::path& state_directory);

// Returns kResourceExhausted if two members lack room for `graph_bytes` and a reserve, or if the graph would stop one
// member while another one has no `free_bytes`. A single member has no veto against a healthy majority.
absl::Status check_free_space(const FreeSpace& free_space, uint64_t graph_bytes);

}  // namespace handoff
