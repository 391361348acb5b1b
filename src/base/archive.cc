#include "base/archive.h"

#include <absl/container/flat_hash_set.h>
#include <archive.h>
#include <archive_entry.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <memory>

#include "base/file.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

using ArchiveHandle = std::unique_ptr<archive, decltype(&archive_free)>;
constexpr int kBlockBytes = 128 * 1024;

// ARCHIVE_WARN is accepted: it reports names that are not valid in the locale, and their bytes are kept.
absl::Status check_result(archive* handle, la_ssize_t result) {
  if (result >= ARCHIVE_OK || result == ARCHIVE_WARN) return absl::OkStatus();
  const char* message = archive_error_string(handle);
  if (message == nullptr) message = "invalid archive";
  const int error_number = archive_errno(handle);
  return error_number > 0 && error_number != EILSEQ ? make_errno_status(error_number, message)
                                                    : absl::InvalidArgumentError(message);
}

mode_t normalize_permissions(mode_t mode) { return S_ISREG(mode) && (mode & S_IXUSR) == 0 ? 0644 : 0755; }

struct PackedEntry {
  std::string relative_path;
  mode_t mode = 0;
  uint64_t size_bytes = 0;
  std::string link_target;
};

// Whether a link that is `depth` directories below the root of a tree resolves within that tree. A ".." after a name
// does not count as doing so, because that name may be another link.
bool is_internal_link(const fs::path& target, size_t depth) {
  bool has_name = false;
  for (const fs::path& component : target) {
    if (component != "..") {
      has_name |= component != ".";
    } else if (has_name || depth-- == 0) {
      return false;
    }
  }
  return target.is_relative();
}

// Lists a directory in the order of its archive, with the targets in place of the links that leave it.
class TreeLister {
 public:
  explicit TreeLister(fs::path root) : root_(std::move(root)) {}

  absl::StatusOr<std::vector<PackedEntry>> list_entries() && {
    struct stat attributes;
    if (::stat(root_.c_str(), &attributes) != 0) return make_errno_status(errno, root_.native());
    HANDOFF_RETURN_IF_ERROR(add_children("", attributes, 0));
    return std::move(entries_);
  }

 private:
  // `depth` counts from the root, or from the last link that was followed.
  absl::Status add_children(const fs::path& parent, const struct stat& attributes, size_t depth) {
    const std::pair inode(attributes.st_dev, attributes.st_ino);
    if (!ancestors_.insert(inode).second) {
      return absl::InvalidArgumentError(
          fmt::format("symbolic links make {} a subdirectory of itself", (root_ / parent).native()));
    }
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(root_ / parent));
    for (const std::string& name : names) HANDOFF_RETURN_IF_ERROR(add_entry(parent / name, depth));
    ancestors_.erase(inode);
    return absl::OkStatus();
  }

  absl::Status add_entry(const fs::path& relative_path, size_t depth) {
    const fs::path path = root_ / relative_path;
    struct stat attributes;
    if (::lstat(path.c_str(), &attributes) != 0) return make_errno_status(errno, path.native());
    const bool is_link = S_ISLNK(attributes.st_mode);
    if (is_link) {
      std::error_code error;
      const fs::path target = fs::read_symlink(path, error);
      if (error) return make_errno_status(error.value(), path.native());
      if (is_internal_link(target, depth)) {
        entries_.push_back({relative_path, attributes.st_mode, 0, target});
        return absl::OkStatus();
      }
      if (::stat(path.c_str(), &attributes) != 0) {
        const absl::Status cause = make_errno_status(errno, target.native());
        return absl::InvalidArgumentError(
            fmt::format("cannot follow the symbolic link {} to {}", path.native(), get_message(cause)));
      }
    }
    const mode_t mode = attributes.st_mode;
    if (!S_ISREG(mode) && !S_ISDIR(mode)) {
      return absl::InvalidArgumentError(fmt::format("{} is not a regular file or a directory", path.native()));
    }
    entries_.push_back({relative_path, mode, S_ISREG(mode) ? static_cast<uint64_t>(attributes.st_size) : 0});
    return S_ISDIR(mode) ? add_children(relative_path, attributes, is_link ? 0 : depth + 1) : absl::OkStatus();
  }

  const fs::path root_;
  std::vector<PackedEntry> entries_;
  absl::flat_hash_set<std::pair<dev_t, ino_t>> ancestors_;
};

// Ignores the extra headers of names that are longer than 100 bytes.
uint64_t estimate_archive_bytes(const std::vector<PackedEntry>& entries) {
  constexpr uint64_t kTarRecordBytes = 512;
  uint64_t record_count = 2;
  for (const PackedEntry& entry : entries) {
    record_count += 1 + (entry.size_bytes + kTarRecordBytes - 1) / kTarRecordBytes;
  }
  return record_count * kTarRecordBytes;
}

absl::Status pack_file_contents(archive* writer, const fs::path& path, uint64_t size_bytes, std::span<char> buffer) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY | O_NONBLOCK));
  while (size_bytes > 0) {
    HANDOFF_ASSIGN_OR_RETURN(const size_t count,
                             read_all(file.get(), buffer.first(std::min<uint64_t>(buffer.size(), size_bytes))));
    if (count == 0) return absl::AbortedError(fmt::format("{} was truncated while it was read", path.native()));
    HANDOFF_RETURN_IF_ERROR(check_result(writer, archive_write_data(writer, buffer.data(), count)));
    size_bytes -= count;
  }
  return absl::OkStatus();
}

absl::Status pack_entry(archive* writer, const fs::path& root, const PackedEntry& entry, std::span<char> buffer) {
  const std::unique_ptr<archive_entry, decltype(&archive_entry_free)> header(archive_entry_new(), archive_entry_free);
  archive_entry_copy_pathname(header.get(), entry.relative_path.c_str());
  archive_entry_set_mode(header.get(), (entry.mode & S_IFMT) | normalize_permissions(entry.mode));
  archive_entry_set_size(header.get(), entry.size_bytes);
  if (S_ISLNK(entry.mode)) archive_entry_copy_symlink(header.get(), entry.link_target.c_str());
  HANDOFF_RETURN_IF_ERROR(check_result(writer, archive_write_header(writer, header.get())));
  if (!S_ISREG(entry.mode)) return absl::OkStatus();
  return pack_file_contents(writer, root / entry.relative_path, entry.size_bytes, buffer);
}

// `directories` holds the relative paths of the directories created so far. Each entry must be a new child of one.
absl::Status unpack_entry(archive* reader, archive_entry* entry, const fs::path& root,
                          absl::flat_hash_set<std::string>& directories) {
  const char* const stored_name = archive_entry_pathname(entry);
  fs::path relative_path = stored_name == nullptr ? "" : stored_name;
  if (!relative_path.has_filename()) relative_path = relative_path.parent_path();
  const fs::path name = relative_path.filename();
  if (name.empty() || name == "." || name == ".." || !directories.contains(relative_path.parent_path().native())) {
    return absl::InvalidArgumentError(
        fmt::format("archive entry \"{}\" is not inside a directory of the archive", relative_path.native()));
  }
  const fs::path path = root / relative_path;
  const mode_t mode = archive_entry_hardlink(entry) == nullptr ? archive_entry_mode(entry) : 0;
  if (S_ISREG(mode)) {
    HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY | O_CREAT | O_EXCL,
                                                                  (mode & S_IXUSR) != 0 ? ACCESSPERMS : kUserFileMode));
    return check_result(reader, archive_read_data_into_fd(reader, file.get()));
  }
  if (S_ISDIR(mode)) {
    if (::mkdir(path.c_str(), kUserDirectoryMode) != 0) return make_errno_status(errno, path.native());
    directories.insert(relative_path.native());
    return absl::OkStatus();
  }
  if (const char* target = archive_entry_symlink(entry); S_ISLNK(mode) && target != nullptr) {
    return ::symlink(target, path.c_str()) == 0 ? absl::OkStatus() : make_errno_status(errno, path.native());
  }
  return absl::InvalidArgumentError(
      fmt::format("archive entry \"{}\" has an unsupported file type", relative_path.native()));
}

}  // namespace

absl::Status pack_directory(const fs::path& directory, int archive_descriptor, const DiskClaim& claim_disk) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<PackedEntry> entries, TreeLister(directory).list_entries());
  if (claim_disk) HANDOFF_RETURN_IF_ERROR(claim_disk(estimate_archive_bytes(entries)));
  const ArchiveHandle writer(archive_write_new(), archive_free);
  archive_write_set_format_gnutar(writer.get());
  archive_write_set_bytes_per_block(writer.get(), kBlockBytes);
  archive_write_set_bytes_in_last_block(writer.get(), 1);
  HANDOFF_RETURN_IF_ERROR(check_result(writer.get(), archive_write_open_fd(writer.get(), archive_descriptor)));
  std::vector<char> buffer(kBlockBytes);
  for (const PackedEntry& entry : entries) HANDOFF_RETURN_IF_ERROR(pack_entry(writer.get(), directory, entry, buffer));
  return check_result(writer.get(), archive_write_close(writer.get()));
}

// archive_write_disk is not used, because it changes the umask, which all threads share.
absl::Status unpack_directory(int archive_descriptor, const fs::path& directory) {
  if (::mkdir(directory.c_str(), kUserDirectoryMode) != 0) return make_errno_status(errno, directory.native());
  const ArchiveHandle reader(archive_read_new(), archive_free);
  archive_read_support_format_tar(reader.get());
  HANDOFF_RETURN_IF_ERROR(
      check_result(reader.get(), archive_read_open_fd(reader.get(), archive_descriptor, kBlockBytes)));
  absl::flat_hash_set<std::string> directories = {""};
  while (true) {
    archive_entry* entry = nullptr;
    const int result = archive_read_next_header(reader.get(), &entry);
    if (result == ARCHIVE_EOF) return absl::OkStatus();
    HANDOFF_RETURN_IF_ERROR(check_result(reader.get(), result));
    HANDOFF_RETURN_IF_ERROR(unpack_entry(reader.get(), entry, directory, directories));
  }
}

}  // namespace handoff
