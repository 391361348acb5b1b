#include "client/source_history.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <deque>
#include <filesystem>

#include "base/checksum.h"
#include "base/file.h"
#include "base/file_time.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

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

}  // namespace

RecordedFile read_recorded_form(const std::string& path) {
  struct stat status;
  if (::stat(path.c_str(), &status) != 0) return {};
  if (!S_ISDIR(status.st_mode)) return {static_cast<uint64_t>(status.st_size), get_modification_time(status)};
  std::error_code error;
  const std::string listing = format_directory_listing(fs::canonical(path, error));
  return {.modified_at_ns = listing.empty() ? 0 : static_cast<int64_t>(hash_bytes(listing).low | 1)};
}

}  // namespace handoff
