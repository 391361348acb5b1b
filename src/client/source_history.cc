#include "client/source_history.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <deque>
#include <filesystem>

#include "base/checksum.h"
#include "base/file.h"
#include "base/file_time.h"
#include "storage/source_version.h"
#include "storage/url.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

int64_t get_change_time(const struct stat& status) {
  return status.st_ctim.tv_sec * kNanosecondsPerSecond + status.st_ctim.tv_nsec;
}

// Returns the text whose digest releases up to 0.5.0 recorded for the canonical directory `root`.
std::string format_directory_listing(const fs::path& root) {
  std::string listing;
  absl::flat_hash_set<std::string> visited_paths;
  for (std::deque<fs::path> queue = {""}; !queue.empty(); queue.pop_front()) {
    std::error_code error;
    const fs::path location = fs::canonical(root / queue.front(), error);
    if (error) continue;
    if (!visited_paths.insert(location).second) {
      listing += fmt::format("{}///{}//", queue.front().native(), location.lexically_relative(root).native());
      continue;
    }
    for (const std::string& name : list_directory(location).value_or(std::vector<std::string>())) {
      const fs::path path = queue.front() / name;
      struct stat status;
      if (name == ".handoff" || ::stat((location / name).c_str(), &status) != 0) continue;
      if (S_ISDIR(status.st_mode)) queue.push_back(path);
      if (S_ISREG(status.st_mode))
        listing += fmt::format("{}//{}/{}/", path.native(), status.st_size, get_modification_time(status));
    }
  }
  return listing;
}

// Returns the last time at which `path` may have come to name another entry: the change time of each symbolic link on
// the way, of each directory that was renamed, and of the directory in which an entry is missing.
int64_t read_resolution_time_ns(const fs::path& path, int remaining_link_count) {
  int64_t time_ns = 0;
  fs::path prefix;
  for (const fs::path& component : path) {
    struct stat status;
    const fs::path parent = prefix;
    prefix /= component;
    if (::lstat(prefix.c_str(), &status) != 0)
      return ::stat(parent.c_str(), &status) == 0 ? std::max(time_ns, get_change_time(status)) : INT64_MAX;
    // A change of a directory's entries sets both of its times, and a rename only the change time.
    if (!S_ISDIR(status.st_mode) || get_change_time(status) != get_modification_time(status))
      time_ns = std::max(time_ns, get_change_time(status));
    if (!S_ISLNK(status.st_mode)) continue;
    std::error_code error;
    const fs::path target = parent / fs::read_symlink(prefix, error);
    if (error || remaining_link_count == 0) return INT64_MAX;
    time_ns = std::max(time_ns, read_resolution_time_ns(target, remaining_link_count - 1));
  }
  return time_ns;
}

}  // namespace

int64_t read_source_change_time_ns(Storage& storage, const std::string& location) {
  constexpr int kMaxLinkCount = 40;
  const absl::StatusOr<SourceState> state = read_source_state(storage, location);
  // A server does not say when an object was deleted, also not in the listing of a prefix.
  if (is_url(location))
    return state.ok() && !state->source.is_directory() && state->changed_at_ns != 0 ? state->changed_at_ns : INT64_MAX;
  if (!state.ok() && !absl::IsNotFound(state.status())) return INT64_MAX;
  return std::max(state.ok() ? state->changed_at_ns : 0, read_resolution_time_ns(location, kMaxLinkCount));
}

RecordedFile read_recorded_form(const std::string& path) {
  struct stat status;
  if (::stat(path.c_str(), &status) != 0) return {};
  if (!S_ISDIR(status.st_mode)) return {static_cast<uint64_t>(status.st_size), get_modification_time(status)};
  std::error_code error;
  const std::string listing = format_directory_listing(fs::canonical(path, error));
  return {.modified_at_ns = listing.empty() ? 0 : static_cast<int64_t>(hash_bytes(listing).low | 1)};
}

}  // namespace handoff
