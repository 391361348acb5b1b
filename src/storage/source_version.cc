#include "storage/source_version.h"

#include <linux/openat2.h>
#include <sys/stat.h>

#include "base/file.h"
#include "base/file_close.h"
#include "base/file_time.h"
#include "storage/file_storage.h"
#include "storage/parallel_calls.h"
#include "storage/progress_timeout.h"
#include "storage/s3_metadata.h"
#include "storage/s3_upload.h"
#include "storage/storage_errors.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

absl::StatusOr<std::vector<ObjectInfo>> list_tree(Storage& storage, std::string_view url, ListOptions options) {
  options.max_count = kMaxSourceEntryCount;
  HANDOFF_ASSIGN_OR_RETURN(std::vector<ObjectInfo> entries, storage.list_objects(join_url(url, ""), options));
  if (!entries.empty()) return entries;
  HANDOFF_ASSIGN_OR_RETURN(const Url parsed, parse_url(url));
  if (parsed.scheme != UrlScheme::kFile)
    return make_storage_error(absl::StatusCode::kNotFound, url, "no key has this prefix");
  HANDOFF_RETURN_IF_ERROR(storage.stat_object(join_url(url, "")).status());
  return entries;
}

// The metadata of a results directory is no part of a source: every resume changes it, and only its owner can read it.
absl::StatusOr<std::vector<ObjectInfo>> list_source_tree(Storage& storage, std::string_view url,
                                                         ListOptions options = {}) {
  options.skipped_name = ".handoff";
  HANDOFF_ASSIGN_OR_RETURN(std::vector<ObjectInfo> entries, list_tree(storage, url, options));
  const std::string skipped_part = fmt::format("/{}/", options.skipped_name);
  std::erase_if(entries,
                [&](const ObjectInfo& entry) { return ('/' + entry.name).find(skipped_part) != std::string::npos; });
  return entries;
}

pb::VersionedSource describe_directory(const std::vector<ObjectInfo>& entries) {
  pb::VersionedSource source;
  Hasher hasher;
  for (const ObjectInfo& entry : entries) {
    hasher.add_bytes(fmt::format("{}{}{}{}", entry.name, '\0', entry.is_directory ? "" : entry.version, '\0'));
    source.set_size_bytes(source.size_bytes() + entry.size_bytes);
  }
  source.set_version(format_checksum(hasher.get_checksum()));
  source.set_is_directory(true);
  return source;
}

// Returns the object's ObjectInfo::link_target, which the caller may put in place of the file.
absl::StatusOr<std::string> download_to_path(Storage& storage, std::string_view url, const DownloadOptions& options,
                                             const fs::path& path) {
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_WRONLY | O_CREAT | O_EXCL, kUserFileMode));
  HANDOFF_ASSIGN_OR_RETURN(ObjectInfo info, storage.download_object(url, options, [&](std::string_view bytes) {
    return add_context(write_all(file.get(), bytes), path.native());
  }));
  if (info.is_executable && ::fchmod(file.get(), 0755) != 0) return make_errno_status(errno, path.native());
  set_modification_time(file.get(), info.modified_at_ns);
  HANDOFF_RETURN_IF_ERROR(add_context(close_file(std::move(file)), path.native()));
  return std::move(info.link_target);
}

// A key is any text, so it may lead out of the directory, or be both a file and a directory.
absl::Status check_entry_names(std::string_view url, const std::vector<ObjectInfo>& entries) {
  for (const ObjectInfo& entry : entries) {
    const std::string path = '/' + entry.name + (entry.is_directory || entry.name.empty() ? "" : "/");
    const auto child = std::ranges::lower_bound(entries, path.substr(1), {}, &ObjectInfo::name);
    if (path.find("//") != path.npos || path.find("/./") != path.npos || path.find("/../") != path.npos ||
        (!entry.is_directory && child != entries.end() && child->name.starts_with(path.substr(1)))) {
      return make_storage_error(absl::StatusCode::kInvalidArgument, join_url(url, entry.name),
                                "this key cannot be a path in a directory");
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> is_empty_directory_marker(Storage& storage, std::string_view url, const ObjectInfo& entry) {
  if (!has_scheme(url, UrlScheme::kS3) || entry.size_bytes > 0 ||
      fs::path(entry.name).filename() != kEmptyDirectoryMarker)
    return false;
  HANDOFF_ASSIGN_OR_RETURN(const HttpResponse response,
                           request_headers(*storage.get_s3_client(), join_url(url, entry.name)));
  return response.get_header(kNotMarkerHeader).empty();
}

// Returns the entries that stand for symbolic links.
absl::StatusOr<std::vector<ObjectInfo>> download_entries(Storage& storage, std::string_view url,
                                                         std::vector<ObjectInfo> entries, const fs::path& directory) {
  HANDOFF_RETURN_IF_ERROR(check_entry_names(url, entries));
  if (::mkdir(directory.c_str(), kUserDirectoryMode) != 0) return make_errno_status(errno, directory.native());
  HANDOFF_RETURN_IF_ERROR(run_until_error(entries.size(), kConcurrentFileCount, [&](size_t index) {
    ObjectInfo& entry = entries[index];
    const fs::path path = directory / entry.name;
    HANDOFF_RETURN_IF_ERROR(make_directories(path.parent_path()));
    if (entry.is_directory || !entry.link_target.empty()) return absl::OkStatus();
    HANDOFF_ASSIGN_OR_RETURN(const bool is_marker, is_empty_directory_marker(storage, url, entry));
    if (is_marker) return absl::OkStatus();
    HANDOFF_ASSIGN_OR_RETURN(entry.link_target,
                             download_to_path(storage, join_url(url, entry.name), {entry.version}, path));
    return absl::OkStatus();
  }));
  std::erase_if(entries, [](const ObjectInfo& entry) { return entry.link_target.empty(); });
  return entries;
}

absl::Status create_links(std::span<const ObjectInfo> links, const fs::path& directory) {
  for (const ObjectInfo& link : links) {
    const fs::path path = directory / link.name;
    ::unlink(path.c_str());
    if (::symlink(link.link_target.c_str(), path.c_str()) != 0) return make_errno_status(errno, path.native());
  }
  return absl::OkStatus();
}

absl::Status describe_missing_target(std::string_view url, std::string_view link_target) {
  return make_storage_error(
      absl::StatusCode::kInvalidArgument, url,
      fmt::format(
          "it is a symbolic link to {}, which is not in the imported source; import a directory that contains both",
          link_target));
}

// The empty object of a link does not say whether its target is an empty file or a directory, so this follows it
// through the keys of its bucket. Returns describe_missing_target unless it leads to a file.
absl::Status check_target_is_file(Storage& storage, std::string_view url, std::string_view link_target) {
  constexpr int kMaxLinkDepth = 40;
  HANDOFF_ASSIGN_OR_RETURN(const Url link, parse_url(url));
  fs::path resolved_path = fs::path(link.path).parent_path();
  std::string remaining_path(link_target);
  for (int depth = 0; link.scheme == UrlScheme::kS3 && !remaining_path.empty() && depth < kMaxLinkDepth;) {
    const std::string name = remaining_path.substr(0, remaining_path.find('/'));
    if (name.empty()) break;
    remaining_path.erase(0, remaining_path.find_first_not_of('/', name.size()));
    if (name == "..") resolved_path = resolved_path.parent_path();
    if (name == "." || name == "..") continue;
    const absl::StatusOr<ObjectInfo> info =
        storage.stat_object(fmt::format("s3://{}/{}", link.authority, (resolved_path / name).native()));
    // Without the permission to list, a missing key is refused.
    if (!absl::IsNotFound(info.status()) && !absl::IsPermissionDenied(info.status()))
      HANDOFF_RETURN_IF_ERROR(info.status());
    if (!info.ok()) {
      resolved_path /= name;
    } else if (info->link_target.empty()) {
      if (remaining_path.empty()) return absl::OkStatus();
      resolved_path /= name;
    } else {
      remaining_path.insert(0, info->link_target + '/');
      ++depth;
    }
  }
  return describe_missing_target(url, link_target);
}

// A link that leaves `directory` would import the worker's own files. A link to a file becomes its copy again, which is
// empty.
absl::Status check_imported_links(Storage& storage, std::string_view url, std::span<const ObjectInfo> links,
                                  const fs::path& directory) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor root, open_file(directory, O_PATH | O_DIRECTORY));
  for (const ObjectInfo& link : links) {
    const FileDescriptor target = open_restricted(root.get(), link.name, O_PATH, RESOLVE_BENEATH);
    struct stat status;
    const bool is_outside =
        !target.is_open() && (errno == ENOENT || errno == ENOTDIR || errno == EXDEV || errno == ELOOP);
    const fs::path path = directory / link.name;
    if (is_outside) {
      HANDOFF_RETURN_IF_ERROR(check_target_is_file(storage, join_url(url, link.name), link.link_target));
    } else if (!target.is_open() || ::fstat(target.get(), &status) != 0) {
      return make_errno_status(errno, path.native());
    } else if (S_ISDIR(status.st_mode) || status.st_size > 0) {
      continue;
    }
    ::unlink(path.c_str());
    HANDOFF_RETURN_IF_ERROR(write_file(path, "", kUserFileMode));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<pb::VersionedSource> read_source_state(Storage& storage, std::string_view location,
                                                      const ProgressCallback& on_progress, SourceUse use) {
  const std::string url = convert_to_url(location);
  HANDOFF_ASSIGN_OR_RETURN(const Url parsed, parse_url(url));
  ObjectInfo info{.is_directory = true};
  if (parsed.scheme != UrlScheme::kS3 || !url.ends_with('/')) {
    HANDOFF_ASSIGN_OR_RETURN(info, storage.stat_object(url));
  }
  const bool is_import = use == SourceUse::kImport;
  if (is_import && parsed.scheme == UrlScheme::kFile && !info.is_directory)
    HANDOFF_RETURN_IF_ERROR(check_readable_file(parsed.path));
  pb::VersionedSource source;
  source.set_version(info.version);
  source.set_size_bytes(info.size_bytes);
  if (info.is_directory) {
    const auto add_entry = [&](const ObjectInfo&) {
      if (on_progress) on_progress();
    };
    HANDOFF_ASSIGN_OR_RETURN(
        const std::vector<ObjectInfo> entries,
        list_source_tree(storage, url, {.requires_readable_files = is_import, .on_stat = add_entry}));
    if (parsed.scheme == UrlScheme::kS3) std::ranges::for_each(entries, add_entry);
    source = describe_directory(entries);
  }
  source.set_location(std::string(location));
  return source;
}

absl::StatusOr<pb::VersionedSource> read_source_version(Storage& storage, std::string_view location,
                                                        TimeUs mount_timeout_us) {
  HANDOFF_ASSIGN_OR_RETURN(const Url parsed, parse_url(convert_to_url(location)));
  if (parsed.scheme != UrlScheme::kFile) return read_source_state(storage, location);
  const auto state = std::make_shared<pb::VersionedSource>();
  const absl::Status status = run_with_progress_timeout(
      mount_timeout_us, [state, location = std::string(location)](const ProgressCallback& on_progress) {
        FileStorage files;
        HANDOFF_ASSIGN_OR_RETURN(*state, read_source_state(files, location, on_progress));
        return absl::OkStatus();
      });
  if (absl::IsDeadlineExceeded(status))
    return make_storage_error(absl::StatusCode::kUnavailable, location, get_message(status));
  HANDOFF_RETURN_IF_ERROR(status);
  return std::move(*state);
}

std::vector<absl::StatusOr<pb::VersionedSource>> read_source_versions(Storage& storage,
                                                                      std::span<const std::string> locations,
                                                                      TimeUs mount_timeout_us) {
  std::vector<absl::StatusOr<pb::VersionedSource>> sources(locations.size(), absl::CancelledError());
  const absl::Status outage = run_until_error(locations.size(), kSmallRequestConcurrency, [&](size_t index) {
    sources[index] = read_source_version(storage, locations[index], mount_timeout_us);
    return absl::IsUnavailable(sources[index].status()) ? sources[index].status() : absl::OkStatus();
  });
  for (absl::StatusOr<pb::VersionedSource>& source : sources) {
    if (absl::IsCancelled(source.status()) && !outage.ok()) source = outage;
  }
  return sources;
}

std::string format_external_version(const pb::VersionedSource& source) {
  const bool is_http =
      has_scheme(source.location(), UrlScheme::kHttp) || has_scheme(source.location(), UrlScheme::kHttps);
  if (!is_http || source.version().starts_with(fmt::format("{}@", source.size_bytes()))) return source.version();
  return fmt::format("{} ({} bytes)", source.version(), source.size_bytes());
}

absl::Status check_source_version(Storage& storage, const pb::VersionedSource& source, TimeUs mount_timeout_us) {
  HANDOFF_ASSIGN_OR_RETURN(const pb::VersionedSource current,
                           read_source_version(storage, source.location(), mount_timeout_us));
  if (current.version() == source.version()) return absl::OkStatus();
  return describe_changed_version(source.location(), source.version());
}

absl::Status download_source(Storage& storage, const pb::VersionedSource& source, const fs::path& target_path) {
  const std::string url = convert_to_url(source.location());
  if (!source.is_directory()) {
    HANDOFF_ASSIGN_OR_RETURN(const std::string link_target,
                             download_to_path(storage, url, {source.version(), source.size_bytes()}, target_path));
    return link_target.empty() || source.size_bytes() > 0 ? absl::OkStatus()
                                                          : check_target_is_file(storage, url, link_target);
  }
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> entries,
                           list_source_tree(storage, url, {.requires_readable_files = true}));
  if (describe_directory(entries).version() != source.version()) return describe_changed_version(url, source.version());
  HANDOFF_ASSIGN_OR_RETURN(std::vector<ObjectInfo> links, download_entries(storage, url, entries, target_path));
  // The other objects are copies of their targets.
  std::erase_if(links, [](const ObjectInfo& link) { return link.size_bytes > 0; });
  HANDOFF_RETURN_IF_ERROR(create_links(links, target_path));
  return check_imported_links(storage, url, links, target_path);
}

absl::Status download_result_directory(Storage& storage, std::string_view url, const fs::path& target_path) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> entries, list_tree(storage, url, {.follows_links = false}));
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> links, download_entries(storage, url, entries, target_path));
  return create_links(links, target_path);
}

}  // namespace handoff
