#include "runtime/process_tag.h"

#include <sys/stat.h>

#include "base/check.h"
#include "base/file.h"
#include "base/random.h"
#include "protocol/ids.h"

namespace handoff::worker {
namespace {

constexpr int kSlotBitCount = 20;
// Keeps a tag apart from any real limit and from RLIM_INFINITY.
constexpr uint64_t kTagBit = uint64_t{1} << 62;

// Returns 0 for a process that is gone or belongs to another user.
uint64_t read_tag(pid_t process) {
  rlimit limit{};
  return ::prlimit(process, kTagResource, nullptr, &limit) == 0 ? limit.rlim_cur : 0;
}

}  // namespace

ProcessTags::ProcessTags(int lock_descriptor) {
  struct stat status;
  HANDOFF_CHECK(::fstat(lock_descriptor, &status) == 0, "fstat failed with errno={}", errno);
  first_tag_ = kTagBit | ((mix_bits(mix_bits(status.st_dev) + status.st_ino) << kSlotBitCount) % kTagBit);
}

std::optional<size_t> ProcessTags::find_slot(pid_t process) const {
  const uint64_t tag = read_tag(process);
  if (tag >> kSlotBitCount != first_tag_ >> kSlotBitCount) return std::nullopt;
  return tag - first_tag_;
}

uint64_t ProcessTags::compute_lock_id() const {
  const absl::StatusOr<std::string> boot_id = read_file("/proc/sys/kernel/random/boot_id");
  struct stat pid_namespace;
  if (!boot_id.ok() || ::stat("/proc/self/ns/pid", &pid_namespace) != 0) return generate_random_id();
  return hash_bytes(fmt::format("{} {} {} {}", *boot_id, pid_namespace.st_ino, ::getuid(), first_tag_)).low;
}

}  // namespace handoff::worker
