// Blocking file operations. Functions that take a path name it in their errors. All are thread-safe.
// New files are private to the user by default; one that is the user's own, such as a result, needs kUserFileMode.
#pragma once

#include <fcntl.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace handoff {

inline constexpr mode_t kPrivateFileMode = 0600;
inline constexpr mode_t kPrivateDirectoryMode = 0700;
// These leave the permissions to the umask.
inline constexpr mode_t kUserFileMode = 0666;
inline constexpr mode_t kUserDirectoryMode = 0777;

// Is called before `size_bytes` are written, and refuses them with an error. An empty one refuses nothing.
using DiskClaim = std::function<absl::Status(uint64_t size_bytes)>;

// open(2) with O_CLOEXEC added to `flags`.
absl::StatusOr<FileDescriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode = kPrivateFileMode);

// openat2(2) with O_CLOEXEC added to `flags`. After an error, the result is not open and errno is set.
FileDescriptor open_restricted(int directory, const std::string& path, uint64_t flags, uint64_t resolve_flags);

// Returns a path with which this process reaches the open file, even after it is renamed or unlinked.
std::string get_descriptor_path(int descriptor);

// These retry short transfers and EINTR. The reads return less than buffer.size() only at the end of the file.
absl::Status write_all(int descriptor, std::string_view bytes);
absl::Status write_all_at(int descriptor, std::string_view bytes, uint64_t offset);
absl::StatusOr<size_t> read_all(int descriptor, std::span<char> buffer);
absl::StatusOr<size_t> read_all_at(int descriptor, std::span<char> buffer, uint64_t offset);

absl::StatusOr<uint64_t> get_file_size(int descriptor);

// Reads to the end of the file. Also works on pipes and on files under /proc.
absl::StatusOr<std::string> read_file(const std::filesystem::path& path);

// Creates or truncates `path`, without a sync.
absl::Status write_file(const std::filesystem::path& path, std::string_view contents, mode_t mode = kPrivateFileMode);

// Writes a temporary file beside `path`, syncs it, renames it to `path` and syncs the directory.
absl::Status replace_file_durably(const std::filesystem::path& path, std::string_view contents,
                                  mode_t mode = kPrivateFileMode);

// Removes the files that an interrupted replace_file_durably has left in `directory`.
absl::Status remove_temporary_files(const std::filesystem::path& directory);

// fdatasync(2).
absl::Status sync_file(int descriptor);

// Makes the entries of `directory` durable. An empty path is the working directory.
absl::Status sync_directory(const std::filesystem::path& directory);

// Creates `directory` and its missing ancestors with kUserDirectoryMode, without a sync.
absl::Status make_directories(const std::filesystem::path& directory);

// Likewise with kPrivateDirectoryMode. An existing `directory` loses the permissions of the group and of others.
absl::Status make_private_directories(const std::filesystem::path& directory);

// Creates `directory` and its missing ancestors with kPrivateDirectoryMode, and syncs the entries that lead to it.
absl::Status make_directory_durably(const std::filesystem::path& directory);

// Like make_directory_durably. In an existing directory, removes the group's and others' permissions from the entries
// that match one of the fnmatch(3) `patterns`, and from the directory itself unless it is shared: it has other entries,
// another owner or the sticky bit.
absl::Status make_private_directory(const std::filesystem::path& directory,
                                    std::initializer_list<const char*> patterns);

// Returns the sorted names in `directory`, without "." and "..".
absl::StatusOr<std::vector<std::string>> list_directory(const std::filesystem::path& directory);

// Takes an exclusive flock(2) on DIRECTORY/lock, held until the result and all its duplicates are closed.
// Returns kFailedPrecondition at once if the lock is held.
absl::StatusOr<FileDescriptor> lock_directory(const std::filesystem::path& directory);

// Raises the soft RLIMIT_NOFILE to the hard limit. Child processes inherit it.
void raise_descriptor_limit();
// Returns the soft limit.
size_t get_descriptor_limit();

// Removes a file or a tree of any depth, including directories without read or write permission. Follows no symbolic
// link in the tree. A missing `path` is not an error. The contents of a mount always stay: it is EBUSY, unless
// `detaches_mounts` is set and the process may unmount it.
absl::Status remove_recursively(const std::filesystem::path& path, bool detaches_mounts = false);

// Whether something is mounted on the directory `path`, which is relative to `parent` and has no trailing slash. Also
// true if that cannot be determined.
bool is_mount_point(int parent, const char* path);

}  // namespace handoff
