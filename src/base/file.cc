#include "base/file.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <linux/openat2.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>

#include "base/file_close.h"
#include "base/file_writer.h"
#include "base/random.h"
#include "base/shortage.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTemporaryPrefix = ".handoff-";
constexpr std::string_view kTemporarySuffix = ".tmp";

// Calls `transfer(done_bytes)` until `size_bytes` are transferred or it returns 0.
template <typename Transfer>
absl::StatusOr<size_t> transfer_all(size_t size_bytes, const char* operation, Transfer transfer) {
  size_t done_bytes = 0;
  while (done_bytes < size_bytes) {
    const ssize_t count = TEMP_FAILURE_RETRY(transfer(done_bytes));
    if (count < 0) return make_errno_status(errno, operation);
    if (count == 0) break;
    done_bytes += count;
  }
  return done_bytes;
}

template <typename Transfer>
absl::Status write_with(size_t size_bytes, Transfer transfer) {
  HANDOFF_ASSIGN_OR_RETURN(const size_t written_bytes, transfer_all(size_bytes, "write", transfer));
  return written_bytes == size_bytes ? absl::OkStatus() : make_errno_status(EIO, "write");
}

absl::Status write_and_rename(const fs::path& temporary_path, const fs::path& path, FileWriter write_contents,
                              mode_t mode) {
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor file, open_file(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode));
  HANDOFF_RETURN_IF_ERROR(write_contents(file.get()));
  HANDOFF_RETURN_IF_ERROR(sync_file(file.get()));
  HANDOFF_RETURN_IF_ERROR(close_file(std::move(file)));
  if (::rename(temporary_path.c_str(), path.c_str()) != 0) return make_errno_status(errno, "rename");
  return sync_directory(path.parent_path());
}

// A missing `path` is not an error.
absl::Status restrict_to_owner(const fs::path& path) {
  struct stat attributes;
  if (::stat(path.c_str(), &attributes) != 0 || (attributes.st_mode & (S_IRWXG | S_IRWXO)) == 0 ||
      ::chmod(path.c_str(), attributes.st_mode & S_IRWXU) == 0) {
    return absl::OkStatus();
  }
  return make_errno_status(errno, "chmod " + path.string());
}

}  // namespace

absl::StatusOr<FileDescriptor> open_file(const fs::path& path, int flags, mode_t mode) {
  return retry_during_shortage([&]() -> absl::StatusOr<FileDescriptor> {
    FileDescriptor file(TEMP_FAILURE_RETRY(::open(path.c_str(), flags | O_CLOEXEC, mode)));
    if (file.is_open()) return file;
    const int error_number = errno;
    return make_errno_status(error_number, "open " + path.string());
  });
}

FileDescriptor open_restricted(int directory, const std::string& path, uint64_t flags, uint64_t resolve_flags) {
  const open_how how{.flags = flags | O_CLOEXEC, .resolve = resolve_flags};
  return FileDescriptor(static_cast<int>(::syscall(SYS_openat2, directory, path.c_str(), &how, sizeof(how))));
}

std::string get_descriptor_path(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

absl::Status write_all(int descriptor, std::string_view bytes) {
  return write_with(bytes.size(),
                    [&](size_t done) { return ::write(descriptor, bytes.data() + done, bytes.size() - done); });
}

absl::Status write_all_at(int descriptor, std::string_view bytes, uint64_t offset) {
  return write_with(bytes.size(), [&](size_t done) {
    return ::pwrite(descriptor, bytes.data() + done, bytes.size() - done, offset + done);
  });
}

absl::StatusOr<size_t> read_all(int descriptor, std::span<char> buffer) {
  return transfer_all(buffer.size(), "read",
                      [&](size_t done) { return ::read(descriptor, buffer.data() + done, buffer.size() - done); });
}

absl::StatusOr<size_t> read_all_at(int descriptor, std::span<char> buffer, uint64_t offset) {
  return transfer_all(buffer.size(), "read", [&](size_t done) {
    return ::pread(descriptor, buffer.data() + done, buffer.size() - done, offset + done);
  });
}

absl::StatusOr<uint64_t> get_file_size(int descriptor) {
  struct stat attributes;
  if (::fstat(descriptor, &attributes) != 0) return make_errno_status(errno, "fstat");
  return attributes.st_size;
}

absl::StatusOr<std::string> read_file(const fs::path& path) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY));
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t expected_bytes, get_file_size(file.get()));
  std::string contents(std::max<uint64_t>(expected_bytes + 1, 4096), '\0');
  for (size_t size_bytes = 0;; contents.resize(2 * contents.size())) {
    const absl::StatusOr<size_t> count = read_all(file.get(), std::span(contents).subspan(size_bytes));
    if (!count.ok()) return add_context(count.status(), path.native());
    size_bytes += *count;
    if (size_bytes < contents.size()) {
      contents.resize(size_bytes);
      return contents;
    }
  }
}

absl::Status write_file(const fs::path& path, std::string_view contents, mode_t mode) {
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_WRONLY | O_CREAT | O_TRUNC, mode));
  HANDOFF_RETURN_IF_ERROR(add_context(write_all(file.get(), contents), path.native()));
  return add_context(close_file(std::move(file)), path.native());
}

absl::Status replace_file_durably(const fs::path& path, std::string_view contents, mode_t mode) {
  return replace_file_with_writer(
      path, [&](int descriptor) { return write_all(descriptor, contents); }, mode);
}

absl::Status replace_file_with_writer(const fs::path& path, FileWriter write_contents, mode_t mode) {
  const fs::path temporary_path =
      path.parent_path() / fmt::format("{}{}{}", kTemporaryPrefix, generate_random_hex(8), kTemporarySuffix);
  const absl::Status status = write_and_rename(temporary_path, path, write_contents, mode);
  if (!status.ok()) ::unlink(temporary_path.c_str());
  return add_context(status, "replace " + path.string());
}

absl::Status remove_temporary_files(const fs::path& directory) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(directory));
  for (const std::string& name : names) {
    if (!name.starts_with(kTemporaryPrefix) || !name.ends_with(kTemporarySuffix)) continue;
    HANDOFF_RETURN_IF_ERROR(remove_recursively(directory / name));
  }
  return absl::OkStatus();
}

absl::Status sync_file(int descriptor) {
  return ::fdatasync(descriptor) == 0 ? absl::OkStatus() : make_errno_status(errno, "fdatasync");
}

absl::Status sync_directory(const fs::path& directory) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file,
                           open_file(directory.empty() ? "." : directory, O_RDONLY | O_DIRECTORY));
  if (::fsync(file.get()) == 0) return absl::OkStatus();
  return add_context(make_errno_status(errno, "fsync"), directory.native());
}

absl::Status make_directories(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  return error ? make_errno_status(error.value(), "create directory " + directory.string()) : absl::OkStatus();
}

absl::Status make_private_directories(const fs::path& directory) {
  if (::mkdir(directory.c_str(), kPrivateDirectoryMode) == 0) return absl::OkStatus();
  if (errno == ENOENT && directory.parent_path().has_relative_path()) {
    HANDOFF_RETURN_IF_ERROR(make_private_directories(directory.parent_path()));
    if (::mkdir(directory.c_str(), kPrivateDirectoryMode) == 0) return absl::OkStatus();
  }
  const int error_number = errno;
  if (std::error_code error; fs::is_directory(directory, error)) return restrict_to_owner(directory);
  return make_errno_status(error_number, "create directory " + directory.string());
}

absl::Status make_directory_durably(const fs::path& directory) {
  std::error_code error;
  const fs::path parent = directory.parent_path();
  if (parent.has_relative_path() && !fs::exists(parent, error)) {
    HANDOFF_RETURN_IF_ERROR(make_directory_durably(parent));
  }
  // An error other than EEXIST recurs here, with its message.
  if (::mkdir(directory.c_str(), kPrivateDirectoryMode) != 0) HANDOFF_RETURN_IF_ERROR(make_directories(directory));
  HANDOFF_RETURN_IF_ERROR(sync_directory(directory));
  // A parent that another user created may be unreadable, and then its entries are not ours to sync.
  const absl::Status status = sync_directory(directory / "..");
  return get_errno(status) == EACCES ? absl::OkStatus() : status;
}

absl::Status make_private_directory(const fs::path& directory, std::initializer_list<const char*> patterns) {
  HANDOFF_RETURN_IF_ERROR(make_directory_durably(directory));
  struct stat attributes;
  if (::stat(directory.c_str(), &attributes) != 0) return make_errno_status(errno, directory.native());
  bool is_shared = attributes.st_uid != ::geteuid() || (attributes.st_mode & S_ISVTX) != 0;
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(directory));
  for (const std::string& name : names) {
    if (std::ranges::any_of(patterns, [&](const char* pattern) { return ::fnmatch(pattern, name.c_str(), 0) == 0; })) {
      HANDOFF_RETURN_IF_ERROR(restrict_to_owner(directory / name));
    } else if (!name.starts_with(kTemporaryPrefix)) {
      is_shared = true;
    }
  }
  return is_shared ? absl::OkStatus() : restrict_to_owner(directory);
}

absl::StatusOr<std::vector<std::string>> list_directory(const fs::path& directory) {
  return retry_during_shortage([&]() -> absl::StatusOr<std::vector<std::string>> {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(directory, error), end; !error && entry != end; entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return make_errno_status(error.value(), "list directory " + directory.string());
    std::ranges::sort(names);
    return names;
  });
}

absl::StatusOr<FileDescriptor> lock_directory(const fs::path& directory) {
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor file, open_file(directory / "lock", O_RDWR | O_CREAT));
  if (::flock(file.get(), LOCK_EX | LOCK_NB) == 0) return file;
  if (errno != EWOULDBLOCK) return add_context(make_errno_status(errno, "flock"), directory.native());
  return absl::FailedPreconditionError(fmt::format("directory {} is in use by another process", directory.native()));
}

size_t get_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

void raise_descriptor_limit() {
  rlimit limit;
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace handoff
