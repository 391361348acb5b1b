#include "group/free_space.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/file.h"
#include "base/privileged_space.h"

namespace handoff {
namespace {

// The stored graph, etcd's write-ahead log and etcd's database.
constexpr uint64_t kCopiesPerMember = 3;

}  // namespace

MemberSpace measure_member_space(const std::filesystem::path& state_directory) {
  // A device number is unique only within one kernel.
  static const absl::StatusOr<std::string> boot_id = read_file("/proc/sys/kernel/random/boot_id");
  MemberSpace space;
  if (struct statfs status; ::statfs(state_directory.c_str(), &status) == 0 && status.f_blocks != 0) {
    space.free_bytes = std::max(uint64_t{status.f_bavail} * status.f_frsize, count_privileged_bytes(status));
  }
  if (struct stat status; boot_id.ok() && ::stat(state_directory.c_str(), &status) == 0) {
    space.file_system_id = hash_bytes(fmt::format("{} {}", *boot_id, status.st_dev)).low;
  }
  return space;
}

absl::Status check_free_space(const FreeSpace& free_space, uint64_t graph_bytes) {
  const bool has_unknown_member =
      std::ranges::any_of(free_space, [](const MemberSpace& space) { return !space.free_bytes; });
  size_t low_count = 0;
  for (size_t index = 0; index < kGroupSize; ++index) {
    const auto& [free_bytes, file_system_id] = free_space[index];
    const uint64_t member_count =
        file_system_id == 0 ? 1 : std::ranges::count(free_space, file_system_id, &MemberSpace::file_system_id);
    const uint64_t copy_bytes = member_count * kCopiesPerMember * graph_bytes;
    const uint64_t needed_bytes = copy_bytes + member_count * kEtcdReserveBytes;
    if (!free_bytes || *free_bytes >= needed_bytes) continue;
    if (2 * ++low_count < kGroupSize && (!has_unknown_member || *free_bytes >= copy_bytes)) continue;
    return absl::ResourceExhaustedError(
        fmt::format("the state directory of member {} has free_bytes={}, and replicating graph_bytes={} needs {} for "
                    "member_count={} on its file system",
                    index + 1, *free_bytes, graph_bytes, needed_bytes, member_count));
  }
  return absl::OkStatus();
}

}  // namespace handoff
