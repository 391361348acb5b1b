#include "storage/archive_index.h"

#include <absl/container/flat_hash_map.h>
#include <archive.h>
#include <archive_entry.h>

#include <filesystem>

#include "base/cancellation.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBlockBytes = 128 * 1024;
constexpr int kMaxLinkDepth = 40;

absl::Status describe_error(archive* reader) {
  const char* const message = archive_error_string(reader);
  return absl::DataLossError(message == nullptr ? "invalid archive" : message);
}

absl::StatusOr<ArchiveMember> read_member(archive* reader, archive_entry* header) {
  ArchiveMember member{.name = archive_entry_pathname(header),
                       .offset = static_cast<uint64_t>(archive_filter_bytes(reader, 0)),
                       .is_directory = archive_entry_filetype(header) == AE_IFDIR};
  if (member.name.ends_with('/')) member.name.pop_back();
  if (archive_entry_filetype(header) == AE_IFLNK) member.link_target = archive_entry_symlink(header);
  member.is_executable = archive_entry_filetype(header) == AE_IFREG && (archive_entry_perm(header) & S_IXUSR) != 0;
  Hasher hasher;
  const void* block = nullptr;
  size_t count = 0;
  la_int64_t offset = 0;
  for (int result; (result = archive_read_data_block(reader, &block, &count, &offset)) != ARCHIVE_EOF;) {
    HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
    if (result != ARCHIVE_OK) return describe_error(reader);
    hasher.add_bytes({static_cast<const char*>(block), count});
    member.digest.size_bytes += count;
  }
  member.digest.checksum = hasher.get_checksum();
  return member;
}

void resolve_links(std::vector<ArchiveMember>* members) {
  absl::flat_hash_map<std::string, const ArchiveMember*> members_by_name;
  for (const ArchiveMember& member : *members) members_by_name[member.name] = &member;
  for (ArchiveMember& link : *members) {
    if (link.link_target.empty()) continue;
    fs::path resolved_path;
    fs::path remaining_path = link.name;
    for (int depth = 0; !remaining_path.empty() && depth < kMaxLinkDepth;) {
      const fs::path name = *remaining_path.begin();
      remaining_path =
          remaining_path.native().substr(std::min(name.native().size() + 1, remaining_path.native().size()));
      const fs::path path = name == ".."  ? resolved_path.parent_path()
                            : name == "." ? resolved_path
                                          : resolved_path / name;
      const auto entry = members_by_name.find(path.native());
      if (entry == members_by_name.end() || entry->second->link_target.empty()) {
        resolved_path = path;
      } else {
        remaining_path = entry->second->link_target / remaining_path;
        ++depth;
      }
    }
    if (const auto entry = members_by_name.find(resolved_path.native()); entry != members_by_name.end()) {
      link.offset = entry->second->offset;
      link.digest = entry->second->digest;
    }
  }
}

}  // namespace

absl::StatusOr<std::vector<ArchiveMember>> index_archive(int descriptor) {
  const std::unique_ptr<archive, decltype(&archive_free)> reader(archive_read_new(), archive_free);
  archive_read_support_format_tar(reader.get());
  if (archive_read_open_fd(reader.get(), descriptor, kBlockBytes) != ARCHIVE_OK) return describe_error(reader.get());
  std::vector<ArchiveMember> members = {{.is_directory = true}};
  archive_entry* header = nullptr;
  for (int result; (result = archive_read_next_header(reader.get(), &header)) != ARCHIVE_EOF;) {
    // A warning reports a name that is not valid in the locale.
    if (result != ARCHIVE_OK && result != ARCHIVE_WARN) return describe_error(reader.get());
    HANDOFF_ASSIGN_OR_RETURN(ArchiveMember member, read_member(reader.get(), header));
    // The first entry of a directory follows it directly.
    if (members.back().is_directory && fs::path(member.name).parent_path() == members.back().name) members.pop_back();
    members.push_back(std::move(member));
  }
  resolve_links(&members);
  return members;
}

}  // namespace handoff
