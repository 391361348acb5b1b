#include "runtime/sandbox_meter.h"

#include "worker/context.h"

namespace handoff::worker {
namespace {

bool is_written_by_attempt(const Sandbox& sandbox, const struct stat& status) {
  return !sandbox.links.inodes.contains(status.st_ino) ||
         (status.st_nlink <= 1 && sandbox.links.was_input_opened_for_writing);
}

}  // namespace

SandboxMeter::SandboxMeter(const Sandbox& sandbox)
    : DiskMeter(sandbox.path, "layers", std::bind_front(is_written_by_attempt, std::cref(sandbox))),
      sandbox_(sandbox) {}

SandboxUsage SandboxMeter::measure_usage(bool is_complete) {
  const std::lock_guard lock(sandbox_.puts_mutex);
  is_complete ? update_all_sizes() : update_sizes();
  SandboxUsage usage{.file_bytes = get_total_bytes() + sandbox_.staged.copy_bytes};
  for (const auto& [inode, size_bytes] : sandbox_.put_sizes) {
    usage.put_bytes += size_bytes;
    usage.file_bytes = subtract_saturating(usage.file_bytes, get_file_bytes(inode));
  }
  return usage;
}

SandboxUsage measure_sandbox(const Sandbox& sandbox) { return SandboxMeter(sandbox).measure_usage(true); }

}  // namespace handoff::worker
