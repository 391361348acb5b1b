#include "group/free_space.h"

#include <fmt/format.h>

namespace handoff {
namespace {

// The stored graph, etcd's write-ahead log and etcd's database.
constexpr uint64_t kCopiesPerMember = 3;
// etcd allocates its write-ahead log in files of 64 MB. One nearly full disk must not stop small submits.
constexpr uint64_t kReserveBytes = 64 << 20;

}  // namespace

absl::Status check_free_space(const FreeSpace& free_space, uint64_t graph_bytes) {
  const uint64_t copy_bytes = kCopiesPerMember * graph_bytes;
  size_t low_count = 0;
  for (size_t index = 0; index < kGroupSize; ++index) {
    const std::optional<uint64_t> free_bytes = free_space[index];
    if (!free_bytes || *free_bytes >= copy_bytes + kReserveBytes) continue;
    if (2 * ++low_count < kGroupSize && *free_bytes >= copy_bytes) continue;
    return absl::ResourceExhaustedError(
        fmt::format("the state directory of member {} has free_bytes={}, and replicating graph_bytes={} needs {}",
                    index + 1, *free_bytes, graph_bytes, copy_bytes + kReserveBytes));
  }
  return absl::OkStatus();
}

}  // namespace handoff
