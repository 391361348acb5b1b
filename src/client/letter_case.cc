#include "client/letter_case.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/file.h"
#include "job/names.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

// lock_metadata has created "lock", or the first submit to a file:// URL "manifest-1".
bool ignores_letter_case(const fs::path& directory) {
  return has_entry(directory / kMetadataDirectoryName / "LOCK") ||
         has_entry(directory / kMetadataDirectoryName / "MANIFEST-1");
}

absl::Status describe_collision(const fs::path& directory, std::string_view path) {
  return absl::AlreadyExistsError(
      fmt::format("the result {} differs from another only in letter case, which the file system of {} ignores; rename "
                  "one, or choose another --results directory",
                  path, directory.string()));
}

// Only the file system knows which other characters it takes for equal.
absl::Status probe_other_characters(const fs::path& directory, const std::vector<std::string>& result_paths,
                                    const fs::path& probe_directory) {
  for (const std::string& path : result_paths) {
    if (std::ranges::all_of(path, absl::ascii_isascii)) continue;
    if (has_entry(probe_directory / path)) return describe_collision(directory, path);
    HANDOFF_RETURN_IF_ERROR(make_directories(probe_directory / path));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status check_letter_case(const fs::path& directory, const std::vector<std::string>& result_paths,
                               const fs::path& probe_directory) {
  if (!ignores_letter_case(directory)) return absl::OkStatus();
  std::vector<std::string> folded_paths = result_paths;
  for (std::string& path : folded_paths) absl::AsciiStrToLower(&path);
  if (const auto collision = find_path_collision({folded_paths.begin(), folded_paths.end()}))
    return describe_collision(directory, collision->second);
  absl::Status status = probe_other_characters(directory, result_paths, probe_directory);
  status.Update(remove_recursively(probe_directory));
  return status;
}

absl::Status check_recorded_letter_case(const fs::path& directory, const Manifest& manifest,
                                        const std::vector<std::string>& unrecorded_paths) {
  if (unrecorded_paths.empty() || !ignores_letter_case(directory)) return absl::OkStatus();
  absl::flat_hash_set<std::string> recorded_paths;
  for (const auto& [path, record] : manifest.results) recorded_paths.insert(absl::AsciiStrToLower(path));
  for (const std::string& path : unrecorded_paths) {
    if (recorded_paths.contains(absl::AsciiStrToLower(path))) return describe_collision(directory, path);
  }
  return absl::OkStatus();
}

}  // namespace handoff
