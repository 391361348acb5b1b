#include "storage/result_version.h"

#include <future>
#include <numeric>

#include "base/archive.h"
#include "base/random.h"
#include "storage/file_storage.h"
#include "storage/parallel_calls.h"
#include "storage/source_version.h"
#include "storage/storage_errors.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

using OptionalVersion = std::optional<ResultVersion>;

// The pages of one listing are requested one after another, so a group with more results is split.
constexpr size_t kMaxListedResultCount = 2000;
// But not below this share of all results, because each listing costs MinIO a read of its prefix's whole directory.
constexpr size_t kMinGroupCount = 8;

// The results whose paths start with `prefix`.
struct ResultGroup {
  std::string_view prefix;
  std::span<const size_t> indexes;
};

bool is_continuation_byte(std::string_view text, size_t index) {
  return index < text.size() && (text[index] & 0xC0) == 0x80;
}

// `indexes` are sorted by path. Ranges of keys would give equal groups, but not every server lists in byte order. No
// prefix is empty, which keeps .handoff/ out of the listings.
void split_results(std::span<const ResultPath> results, std::span<const size_t> indexes,
                   std::vector<ResultGroup>* groups) {
  const std::string_view first_path = results[indexes.front()].path;
  size_t length = std::ranges::mismatch(first_path, results[indexes.back()].path).in1 - first_path.begin();
  while (length > 0 && is_continuation_byte(first_path, length)) --length;
  if (length == first_path.size() ||
      (length > 0 && indexes.size() <= std::max(kMaxListedResultCount, results.size() / kMinGroupCount)))
    return groups->push_back({first_path.substr(0, length), indexes});
  while (!indexes.empty()) {
    const std::string_view path = results[indexes.front()].path;
    size_t end = length + 1;
    while (is_continuation_byte(path, end)) ++end;
    const auto has_prefix = [&](size_t index) { return results[index].path.starts_with(path.substr(0, end)); };
    const size_t count = std::ranges::partition_point(indexes, has_prefix) - indexes.begin();
    split_results(results, indexes.first(count), groups);
    indexes = indexes.subspan(count);
  }
}

absl::Status list_versions(Storage& storage, const std::string& results_url, std::span<const ResultPath> results,
                           const ResultGroup& group, std::span<OptionalVersion> versions) {
  HANDOFF_ASSIGN_OR_RETURN(std::vector<ObjectInfo> entries, storage.list_objects(join_url(results_url, group.prefix)));
  std::erase_if(entries, [](const ObjectInfo& entry) { return entry.is_directory; });
  for (const size_t index : group.indexes) {
    const std::string name = results[index].path.substr(group.prefix.rfind('/') + 1);
    if (results[index].is_directory) {
      const std::span<const ObjectInfo> files = select_directory(entries, name + '/');
      if (!files.empty()) versions[index] = describe_directory_result(files, name.size() + 1);
    } else if (const auto file = std::ranges::lower_bound(entries, name, {}, &ObjectInfo::name);
               file != entries.end() && file->name == name) {
      versions[index] = describe_file_result(*file);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<OptionalVersion> stat_version(Storage& storage, const std::string& url, bool is_directory) {
  const absl::StatusOr<ObjectInfo> info = storage.stat_object(url);
  if (!absl::IsNotFound(info.status())) HANDOFF_RETURN_IF_ERROR(info.status());
  if (!info.ok() || info->is_directory != is_directory) return OptionalVersion();
  if (!is_directory) return OptionalVersion(describe_file_result(*info));
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> entries,
                           storage.list_objects(url + '/', {.follows_links = false}));
  return OptionalVersion(describe_directory_result(entries, 0));
}

absl::StatusOr<FileDigest> hash_directory(const fs::path& directory) {
  int descriptors[2];
  if (::pipe2(descriptors, O_CLOEXEC) != 0) return make_errno_status(errno, "pipe");
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  std::future<absl::StatusOr<FileDigest>> digest;
  try {
    digest = std::async(std::launch::async, [&] { return hash_file(read_end.get()); });
  } catch (const std::system_error& error) {
    return make_errno_status(error.code().value(), "cannot start a thread");
  }
  const absl::Status status = pack_directory(directory, write_end.get());
  write_end.reset();
  HANDOFF_RETURN_IF_ERROR(status);
  return digest.get();
}

}  // namespace

ResultVersion describe_file_result(const ObjectInfo& file) { return {file.change_stamp, file.modified_at_ns}; }

ResultVersion describe_directory_result(std::span<const ObjectInfo> entries, size_t prefix_length) {
  ResultVersion result;
  Hasher hasher;
  for (const ObjectInfo& entry : entries) {
    hasher.add_bytes(fmt::format("{}{}{}{}", entry.name.substr(prefix_length), '\0', entry.change_stamp, '\0'));
    result.modified_at_ns = std::max(result.modified_at_ns, entry.modified_at_ns);
  }
  result.version = format_checksum(hasher.get_checksum()) + '/';
  return result;
}

std::span<const ObjectInfo> select_directory(std::span<const ObjectInfo> entries, std::string_view directory) {
  const auto first = std::ranges::lower_bound(entries, directory, {}, &ObjectInfo::name);
  return {first, std::find_if(first, entries.end(),
                              [&](const ObjectInfo& entry) { return !entry.name.starts_with(directory); })};
}

absl::StatusOr<std::vector<OptionalVersion>> read_stored_versions(Storage& storage, const std::string& results_url,
                                                                  std::span<const ResultPath> results) {
  HANDOFF_ASSIGN_OR_RETURN(const Url location, parse_url(results_url));
  std::vector<OptionalVersion> versions(results.size());
  if (location.scheme == UrlScheme::kFile || results.empty()) {
    HANDOFF_RETURN_IF_ERROR(run_until_error(results.size(), kSmallRequestConcurrency, [&](size_t index) {
      HANDOFF_ASSIGN_OR_RETURN(versions[index],
                               stat_version(storage, results_url + results[index].path, results[index].is_directory));
      return absl::OkStatus();
    }));
    return versions;
  }
  std::vector<size_t> indexes(results.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, [&](size_t left, size_t right) { return results[left].path < results[right].path; });
  std::vector<ResultGroup> groups;
  split_results(results, indexes, &groups);
  HANDOFF_RETURN_IF_ERROR(run_until_error(groups.size(), kSmallRequestConcurrency, [&](size_t index) {
    return list_versions(storage, results_url, results, groups[index], versions);
  }));
  return versions;
}

absl::StatusOr<FileDigest> hash_stored_result(Storage& storage, const std::string& results_url,
                                              const ResultPath& result) {
  const std::string url = results_url + result.path;
  if (!result.is_directory) {
    Hasher hasher;
    HANDOFF_ASSIGN_OR_RETURN(const ObjectInfo info, storage.download_object(url, {}, [&](std::string_view bytes) {
      hasher.add_bytes(bytes);
      return absl::OkStatus();
    }));
    return FileDigest{info.size_bytes, hasher.get_checksum()};
  }
  HANDOFF_ASSIGN_OR_RETURN(const Url location, parse_url(url));
  if (location.scheme == UrlScheme::kFile) {
    absl::StatusOr<FileDigest> digest = hash_directory(location.path);
    return digest.ok() ? digest : convert_file_error(digest.status(), url);
  }
  std::error_code error;
  const fs::path parent = fs::temp_directory_path(error) / ("handoff-verify-" + generate_random_hex(8));
  if (error) return absl::ResourceExhaustedError("the temporary directory: " + error.message());
  HANDOFF_RETURN_IF_ERROR(make_private_directories(parent));
  const absl::Status status = download_result_directory(storage, url, parent / "result");
  absl::StatusOr<FileDigest> digest = status.ok() ? hash_directory(parent / "result") : status;
  HANDOFF_RETURN_IF_ERROR(remove_recursively(parent));
  return digest;
}

}  // namespace handoff
