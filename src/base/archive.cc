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

absl::Status pack_file_contents(archive* writer, const fs::path& path, uint64_t size_bytes, std::span<char> buffer) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
  while (size_bytes > 0) {
    HANDOFF_ASSIGN_OR_RETURN(const size_t count,
                             read_all(file.get(), buffer.first(std::min<uint64_t>(buffer.size(), size_bytes))));
    if (count == 0) return absl::AbortedError(fmt::format("{} was truncated while it was read", path.native()));
    HANDOFF_RETURN_IF_ERROR(check_result(writer, archive_write_data(writer, buffer.data(), count)));
    size_bytes -= count;
  }
  return absl::OkStatus();
}

absl::Status pack_children(archive* writer, const fs::path& root, const fs::path& parent, std::span<char> buffer) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(root / parent));
  for (const std::string& name : names) {
    const fs::path relative_path = parent / name;
    const fs::path path = root / relative_path;
    struct stat attributes;
    if (::lstat(path.c_str(), &attributes) != 0) return make_errno_status(errno, path.native());
    const mode_t mode = attributes.st_mode;
    const std::unique_ptr<archive_entry, decltype(&archive_entry_free)> entry(archive_entry_new(), archive_entry_free);
    archive_entry_copy_pathname(entry.get(), relative_path.c_str());
    archive_entry_set_mode(entry.get(), (mode & S_IFMT) | normalize_permissions(mode));
    archive_entry_set_size(entry.get(), S_ISREG(mode) ? attributes.st_size : 0);
    if (S_ISLNK(mode)) {
      std::error_code error;
      archive_entry_copy_symlink(entry.get(), fs::read_symlink(path, error).c_str());
      if (error) return make_errno_status(error.value(), path.native());
    } else if (!S_ISREG(mode) && !S_ISDIR(mode)) {
      return absl::InvalidArgumentError(
          fmt::format("{} is not a regular file, a directory or a symbolic link", path.native()));
    }
    HANDOFF_RETURN_IF_ERROR(check_result(writer, archive_write_header(writer, entry.get())));
    if (S_ISREG(mode)) HANDOFF_RETURN_IF_ERROR(pack_file_contents(writer, path, attributes.st_size, buffer));
    if (S_ISDIR(mode)) HANDOFF_RETURN_IF_ERROR(pack_children(writer, root, relative_path, buffer));
  }
  return absl::OkStatus();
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
    HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file,
                             open_file(path, O_WRONLY | O_CREAT | O_EXCL, normalize_permissions(mode)));
    return check_result(reader, archive_read_data_into_fd(reader, file.get()));
  }
  if (S_ISDIR(mode)) {
    if (::mkdir(path.c_str(), 0755) != 0) return make_errno_status(errno, path.native());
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

absl::Status pack_directory(const fs::path& directory, int archive_descriptor) {
  const ArchiveHandle writer(archive_write_new(), archive_free);
  archive_write_set_format_gnutar(writer.get());
  archive_write_set_bytes_per_block(writer.get(), kBlockBytes);
  archive_write_set_bytes_in_last_block(writer.get(), 1);
  HANDOFF_RETURN_IF_ERROR(check_result(writer.get(), archive_write_open_fd(writer.get(), archive_descriptor)));
  std::vector<char> buffer(kBlockBytes);
  HANDOFF_RETURN_IF_ERROR(pack_children(writer.get(), directory, "", buffer));
  return check_result(writer.get(), archive_write_close(writer.get()));
}

// archive_write_disk is not used, because it changes the umask, which all threads share.
absl::Status unpack_directory(int archive_descriptor, const fs::path& directory) {
  if (::mkdir(directory.c_str(), 0755) != 0) return make_errno_status(errno, directory.native());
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
