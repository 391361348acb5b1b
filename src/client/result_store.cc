#include "client/result_store.h"

#include "base/file.h"
#include "base/parallel.h"
#include "client/metadata_calls.h"
#include "client/result_directory.h"
#include "job/local_files.h"

namespace handoff {

bool is_read_failure(const absl::Status& status) {
  // An entry is gone, or has a type or a name that no result has.
  constexpr int kContentErrors[] = {ENOENT, ENOTDIR, EISDIR, ELOOP, EEXIST, ENAMETOOLONG, ENXIO};
  if (const int error_number = get_errno(status); error_number != 0)
    return std::ranges::count(kContentErrors, error_number) == 0;
  return absl::IsUnavailable(status) || absl::IsPermissionDenied(status) || absl::IsResourceExhausted(status);
}
namespace {

namespace fs = std::filesystem;

}  // namespace

absl::Status DirectoryStore::update_manifest(Manifest* manifest) {
  HANDOFF_RETURN_IF_ERROR(check_no_exports(directory_));
  return handoff::update_manifest(directory_, manifest);
}

absl::Status DirectoryStore::append_lines(Manifest* manifest, absl::FunctionRef<std::string()> format_lines) {
  return ResultDirectory::append_lines(directory_, manifest, format_lines);
}

std::string DirectoryStore::read_definitions() {
  return read_file(directory_ / kMetadataDirectoryName / kDefinitionsName).value_or("");
}

absl::Status DirectoryStore::append_definitions(std::string_view text) {
  const fs::path path = directory_ / kMetadataDirectoryName / kDefinitionsName;
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_metadata(directory_));
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY | O_CREAT | O_APPEND, kUserFileMode));
  return add_context(write_all(file.get(), text), path.string());
}

absl::StatusOr<std::vector<std::optional<ResultStamp>>> DirectoryStore::read_versions(
    const std::vector<std::string>& paths) {
  std::vector<std::optional<ResultStamp>> versions(paths.size());
  if (!has_entry(directory_)) return versions;
  run_in_parallel(paths.size(), count_metadata_threads(paths.size()),
                  [&](size_t index) { versions[index] = read_file_version(directory_ / paths[index]); });
  return versions;
}

absl::StatusOr<std::vector<bool>> DirectoryStore::compare_contents(const std::vector<std::string>& paths,
                                                                   const Manifest& manifest) {
  std::vector<std::string> locations;
  locations.reserve(paths.size());
  for (const std::string& path : paths) locations.push_back(directory_ / path);
  run_in_parallel(paths.size(), count_metadata_threads(paths.size()),
                  [&](size_t index) { flush_dirty_pages(locations[index]); });
  const std::vector<absl::StatusOr<ObjectContent>> contents = hash_uploads(locations);
  std::vector<bool> matches(paths.size());
  for (size_t index = 0; index < paths.size(); ++index) {
    if (is_read_failure(contents[index].status()))
      return add_context(contents[index].status(), "cannot verify result " + locations[index]);
    matches[index] = contents[index].ok() && *contents[index] == manifest.results.at(paths[index]).content;
  }
  return matches;
}

std::optional<uint64_t> DirectoryStore::measure_replaced_files() {
  std::optional<uint64_t> size_bytes;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory_ / kMetadataDirectoryName / kReplacedDirectoryName, error);
       entry != end(entry); entry.increment(error)) {
    if (struct stat status; ::lstat(entry->path().c_str(), &status) == 0 && !S_ISDIR(status.st_mode))
      size_bytes = size_bytes.value_or(0) + status.st_size;
  }
  return size_bytes;
}

}  // namespace handoff
