#include "runtime/absent_outputs.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

namespace handoff::worker {

bool is_output_absent(const Sandbox& sandbox, int index) {
  if (!std::ranges::binary_search(sandbox.get_spec().optional_outputs(), static_cast<uint32_t>(index))) return false;
  if (const std::lock_guard lock(sandbox.puts_mutex); sandbox.put_sources.contains(index)) return false;
  std::string directory = sandbox.get_working_directory() + "/out";
  for (const std::filesystem::path& name : std::filesystem::path(sandbox.get_spec().output_names(index))) {
    // A directory that the task has moved or linked from its inputs has its entries only in the task's view.
    const absl::StatusOr<std::string> parent = sandbox.resolve_path(directory);
    struct stat status;
    if (!parent.ok() || ::stat(parent->c_str(), &status) != 0) return false;
    if (::lstat((*parent / name).c_str(), &status) != 0) return errno == ENOENT;
    directory += "/" + name.native();
  }
  return false;
}

}  // namespace handoff::worker
