#include "base/archive.h"

#include <absl/container/flat_hash_set.h>
#include <archive.h>
#include <archive_entry.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <memory>

#include "base/cancellation.h"
#include "base/file.h"
#include "base/file_close.h"
#include "base/file_time.h"
#include "base/parallel.h"
#include "base/sparse_writer.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

using ArchiveHandle = std::unique_ptr<archive, decltype(&archive_free)>;
constexpr int kBlockBytes = 128 * 1024;
// Concurrent syncs share the flushes of the disk's cache.
constexpr size_t kSyncBatchSize = 16;

// ARCHIVE_WARN is accepted: it reports names that are not valid in the locale, and their bytes are kept.
absl::Status check_result(archive* handle, la_ssize_t result) {
  if (result >= ARCHIVE_OK || result == ARCHIVE_WARN) return absl::OkStatus();
  const char* message = archive_error_string(handle);
  if (message == nullptr) message = "invalid archive";
  const int error_number = archive_errno(handle);
  return error_number > 0 && error_number != EILSEQ ? make_errno_status(error_number, message)
                                                    : absl::InvalidArgumentError(message);
}

// Returns the result of a callback that has failed.
la_ssize_t report_error(archive* handle, const absl::Status& status) {
  archive_set_error(handle, get_errno(status), "cannot read or write the archive");
  return ARCHIVE_FATAL;
}

mode_t normalize_permissions(mode_t mode) { return S_ISREG(mode) && (mode & S_IXUSR) == 0 ? 0644 : 0755; }

struct PackedEntry {
  std::string relative_path;
  std::string source_path;
  mode_t mode = 0;
  int64_t modified_at_ns = 0;
  uint64_t size_bytes = 0;
  bool is_sparse = false;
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
  explicit TreeLister(LinkResolver resolve_link) : resolve_link_(std::move(resolve_link)) {}

  absl::StatusOr<std::vector<PackedEntry>> list_entries(const fs::path& root) && {
    struct stat attributes;
    if (::stat(root.c_str(), &attributes) != 0) return make_errno_status(errno, root.native());
    HANDOFF_RETURN_IF_ERROR(add_children(root, "", attributes, 0));
    return std::move(entries_);
  }

 private:
  // `depth` counts from the root, or from the last link that was followed.
  absl::Status add_children(const fs::path& path, const fs::path& relative_path, const struct stat& attributes,
                            size_t depth) {
    const std::pair inode(attributes.st_dev, attributes.st_ino);
    if (!ancestors_.insert(inode).second) {
      return absl::InvalidArgumentError(fmt::format("symbolic links make {} a subdirectory of itself", path.native()));
    }
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(path));
    for (const std::string& name : names) HANDOFF_RETURN_IF_ERROR(add_entry(path / name, relative_path / name, depth));
    ancestors_.erase(inode);
    return absl::OkStatus();
  }

  absl::Status add_entry(fs::path path, const fs::path& relative_path, size_t depth) {
    struct stat attributes;
    if (::lstat(path.c_str(), &attributes) != 0) return make_errno_status(errno, path.native());
    const bool is_link = S_ISLNK(attributes.st_mode);
    if (is_link) {
      std::error_code error;
      const fs::path target = fs::read_symlink(path, error);
      if (error) return make_errno_status(error.value(), path.native());
      if (is_internal_link(target, depth)) {
        entries_.push_back({.relative_path = relative_path, .mode = attributes.st_mode, .link_target = target});
        return absl::OkStatus();
      }
      const absl::StatusOr<std::string> target_path = resolve_link_ ? resolve_link_(path) : path.native();
      if (!target_path.ok() && get_errno(target_path.status()) == 0) return target_path.status();
      if (!target_path.ok() || ::stat(target_path->c_str(), &attributes) != 0) {
        const absl::Status cause =
            make_errno_status(target_path.ok() ? errno : get_errno(target_path.status()), target.native());
        return absl::InvalidArgumentError(
            fmt::format("cannot follow the symbolic link {} to {}", path.native(), get_message(cause)));
      }
      path = *target_path;
    }
    const mode_t mode = attributes.st_mode;
    if (!S_ISREG(mode) && !S_ISDIR(mode)) {
      return absl::InvalidArgumentError(fmt::format("{} is not a regular file or a directory", path.native()));
    }
    const off_t size_bytes = S_ISREG(mode) ? attributes.st_size : 0;
    entries_.push_back({relative_path, path, mode, get_modification_time(attributes), static_cast<uint64_t>(size_bytes),
                        attributes.st_blocks * S_BLKSIZE < size_bytes});
    return S_ISDIR(mode) ? add_children(path, relative_path, attributes, is_link ? 0 : depth + 1) : absl::OkStatus();
  }

  const LinkResolver resolve_link_;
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
  // The header has the size, which in /proc and /sys is not the length of the content.
  const auto check_length = [&, listed_bytes = size_bytes] {
    if (get_file_size(file.get()).value_or(UINT64_MAX) != listed_bytes) return absl::OkStatus();
    return absl::InvalidArgumentError(
        fmt::format("the content of {} does not have its size of {} bytes; copy it into the directory", path.native(),
                    listed_bytes));
  };
  if (char byte = 0; size_bytes == 0 && ::read(file.get(), &byte, 1) != 0) return check_length();
  while (size_bytes > 0) {
    HANDOFF_ASSIGN_OR_RETURN(const size_t count,
                             read_all(file.get(), buffer.first(std::min<uint64_t>(buffer.size(), size_bytes))));
    if (count == 0) HANDOFF_RETURN_IF_ERROR(check_length());
    if (count == 0) return absl::AbortedError(fmt::format("{} was truncated while it was read", path.native()));
    HANDOFF_RETURN_IF_ERROR(check_result(writer, archive_write_data(writer, buffer.data(), count)));
    size_bytes -= count;
  }
  return absl::OkStatus();
}

absl::Status pack_entry(archive* writer, const PackedEntry& entry, std::span<char> buffer) {
  const std::unique_ptr<archive_entry, decltype(&archive_entry_free)> header(archive_entry_new(), archive_entry_free);
  archive_entry_copy_pathname(header.get(), entry.relative_path.c_str());
  archive_entry_set_mode(header.get(), (entry.mode & S_IFMT) | normalize_permissions(entry.mode));
  archive_entry_set_size(header.get(), entry.size_bytes);
  if (S_ISLNK(entry.mode)) archive_entry_copy_symlink(header.get(), entry.link_target.c_str());
  HANDOFF_RETURN_IF_ERROR(check_result(writer, archive_write_header(writer, header.get())));
  if (!S_ISREG(entry.mode)) return absl::OkStatus();
  return pack_file_contents(writer, entry.source_path, entry.size_bytes, buffer);
}

// Unpacks an archive in one pass over its bytes, which also yields their checksums.
class Unpacker {
 public:
  Unpacker(int descriptor, fs::path root, int64_t modified_at_ns, bool syncs_files)
      : descriptor_(descriptor), root_(std::move(root)), modified_at_ns_(modified_at_ns), syncs_files_(syncs_files) {}

  // archive_write_disk is not used, because it changes the umask, which all threads share.
  absl::StatusOr<UnpackedArchive> unpack_entries() && {
    if (::mkdir(root_.c_str(), kUserDirectoryMode) != 0) return make_errno_status(errno, root_.native());
    archive_read_support_format_tar(reader_.get());
    HANDOFF_RETURN_IF_ERROR(check_read(archive_read_open(reader_.get(), this, nullptr, read_block, nullptr)));
    archive_entry* header = nullptr;
    for (int result; (result = archive_read_next_header(reader_.get(), &header)) != ARCHIVE_EOF;) {
      HANDOFF_RETURN_IF_ERROR(check_read(result));
      HANDOFF_RETURN_IF_ERROR(unpack_entry(header));
    }
    HANDOFF_RETURN_IF_ERROR(sync_written_files());
    // The checksum also covers the bytes after the end marker.
    const void* block = nullptr;
    while (const la_ssize_t count = read_block(reader_.get(), this, &block)) HANDOFF_RETURN_IF_ERROR(check_read(count));
    result_.digest.checksum = hasher_.get_checksum();
    for (const std::string& path : directories_) set_modification_time((root_ / path).c_str(), modified_at_ns_);
    return std::move(result_);
  }

 private:
  struct WrittenFile {
    fs::path path;
    FileDescriptor file;
    absl::Status status;
  };

  static la_ssize_t read_block(archive* reader, void* argument, const void** block) {
    Unpacker& self = *static_cast<Unpacker*>(argument);
    if (const absl::Status status = CancellationScope::check_token(); !status.ok()) return report_error(reader, status);
    const absl::StatusOr<size_t> count = read_all(self.descriptor_, self.buffer_);
    if (!count.ok()) return report_error(reader, count.status());
    self.hasher_.add_bytes({self.buffer_.data(), *count});
    self.result_.digest.size_bytes += *count;
    *block = self.buffer_.data();
    return static_cast<la_ssize_t>(*count);
  }

  absl::Status check_read(la_ssize_t result) const { return check_result(reader_.get(), result); }

  absl::Status unpack_entry(archive_entry* header) {
    const char* const stored_name = archive_entry_pathname(header);
    fs::path relative_path = stored_name == nullptr ? "" : stored_name;
    if (!relative_path.has_filename()) relative_path = relative_path.parent_path();
    const fs::path name = relative_path.filename();
    if (name.empty() || name == "." || name == ".." || !directories_.contains(relative_path.parent_path().native())) {
      return absl::InvalidArgumentError(
          fmt::format("archive entry \"{}\" is not inside a directory of the archive", relative_path.native()));
    }
    const fs::path path = root_ / relative_path;
    const mode_t mode = archive_entry_hardlink(header) == nullptr ? archive_entry_mode(header) : 0;
    UnpackedEntry& entry = result_.entries.emplace_back();
    entry.relative_path = relative_path;
    entry.mode = (mode & S_IFMT) | normalize_permissions(mode);
    if (S_ISREG(mode)) return unpack_file(path, entry);
    if (S_ISDIR(mode)) {
      if (::mkdir(path.c_str(), kUserDirectoryMode) != 0) return make_errno_status(errno, path.native());
      directories_.insert(relative_path.native());
      return absl::OkStatus();
    }
    if (const char* target = archive_entry_symlink(header); S_ISLNK(mode) && target != nullptr) {
      entry.link_target = target;
      if (::symlink(target, path.c_str()) != 0) return make_errno_status(errno, path.native());
      set_modification_time(path.c_str(), modified_at_ns_);
      return absl::OkStatus();
    }
    return absl::InvalidArgumentError(
        fmt::format("archive entry \"{}\" has an unsupported file type", relative_path.native()));
  }

  absl::Status unpack_file(const fs::path& path, UnpackedEntry& entry) {
    HANDOFF_ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_WRONLY | O_CREAT | O_EXCL,
                                                            (entry.mode & S_IXUSR) != 0 ? ACCESSPERMS : kUserFileMode));
    SparseWriter writer(file.get(), skips_zeros_);
    Hasher hasher;
    const void* block = nullptr;
    size_t count = 0;
    la_int64_t offset = 0;
    for (int result; (result = archive_read_data_block(reader_.get(), &block, &count, &offset)) != ARCHIVE_EOF;) {
      HANDOFF_RETURN_IF_ERROR(check_read(result));
      const std::string_view bytes(static_cast<const char*>(block), count);
      HANDOFF_RETURN_IF_ERROR(writer.write_bytes(bytes));
      hasher.add_bytes(bytes);
      entry.digest.size_bytes += count;
    }
    entry.digest.checksum = hasher.get_checksum();
    set_modification_time(file.get(), modified_at_ns_);
    if (!syncs_files_) return add_context(close_file(std::move(file)), path.native());
    written_files_.push_back({path, std::move(file)});
    return written_files_.size() < kSyncBatchSize ? absl::OkStatus() : sync_written_files();
  }

  absl::Status sync_written_files() {
    std::vector<WrittenFile> files = std::exchange(written_files_, {});
    run_in_parallel(files.size(), kSyncBatchSize,
                    [&](size_t index) { files[index].status = sync_and_close_file(std::move(files[index].file)); });
    for (const WrittenFile& file : files) HANDOFF_RETURN_IF_ERROR(add_context(file.status, file.path.native()));
    return absl::OkStatus();
  }

  const int descriptor_;
  const fs::path root_;
  const int64_t modified_at_ns_;
  const bool syncs_files_;
  std::vector<WrittenFile> written_files_;  // Not synced yet.
  const bool skips_zeros_ = has_holes(descriptor_);
  std::vector<char> buffer_ = std::vector<char>(kBlockBytes);
  const ArchiveHandle reader_{archive_read_new(), archive_free};
  Hasher hasher_;
  // The relative paths of the directories created so far. Each entry must be a new child of one.
  absl::flat_hash_set<std::string> directories_ = {""};
  UnpackedArchive result_;
};

la_ssize_t write_block(archive* writer, void* target, const void* block, size_t count) {
  // Checked here, because after an error libarchive pads the open entry to its size.
  absl::Status status = CancellationScope::check_token();
  if (status.ok()) status = static_cast<SparseWriter*>(target)->write_bytes({static_cast<const char*>(block), count});
  return status.ok() ? static_cast<la_ssize_t>(count) : report_error(writer, status);
}

}  // namespace

absl::Status pack_directory(const fs::path& directory, int archive_descriptor, const DiskClaim& claim_disk,
                            const LinkResolver& resolve_link) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<PackedEntry> entries, TreeLister(resolve_link).list_entries(directory));
  if (claim_disk) HANDOFF_RETURN_IF_ERROR(claim_disk(estimate_archive_bytes(entries)));
  const bool is_seekable = ::lseek(archive_descriptor, 0, SEEK_CUR) == 0;
  SparseWriter target(archive_descriptor, is_seekable && std::ranges::any_of(entries, &PackedEntry::is_sparse));
  const ArchiveHandle writer(archive_write_new(), archive_free);
  archive_write_set_format_gnutar(writer.get());
  archive_write_set_bytes_per_block(writer.get(), kBlockBytes);
  archive_write_set_bytes_in_last_block(writer.get(), 1);
  HANDOFF_RETURN_IF_ERROR(
      check_result(writer.get(), archive_write_open(writer.get(), &target, nullptr, write_block, nullptr)));
  std::vector<char> buffer(kBlockBytes);
  int64_t modified_at_ns = 0;
  for (const PackedEntry& entry : entries) {
    HANDOFF_RETURN_IF_ERROR(pack_entry(writer.get(), entry, buffer));
    modified_at_ns = std::max(modified_at_ns, entry.modified_at_ns);
  }
  HANDOFF_RETURN_IF_ERROR(check_result(writer.get(), archive_write_close(writer.get())));
  set_modification_time(archive_descriptor, modified_at_ns);
  return absl::OkStatus();
}

absl::StatusOr<UnpackedArchive> unpack_directory(int archive_descriptor, const fs::path& directory,
                                                 int64_t modified_at_ns, bool syncs_files) {
  return Unpacker(archive_descriptor, directory, modified_at_ns, syncs_files).unpack_entries();
}

}  // namespace handoff
