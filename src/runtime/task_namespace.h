// The mount namespace in which an attempt sees its sandbox at its constant path, its overlay, or both. See
// journal/constant-directory.md.
#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/file_view.h"

namespace handoff::worker {

// The process that sets up a new namespace. It runs on the memory and the descriptor table of its suspended parent, so
// it must not allocate or take a lock. Each method returns false after an error, and records it.
class NamespaceProcess {
 public:
  // `step` names the call in an error message.
  template <typename... Arguments>
  bool call_kernel(const char* step, long number, Arguments... arguments) {
    result_ = static_cast<int>(::syscall(number, arguments...));
    if (result_ >= 0) return true;
    step_ = step;
    error_number_ = errno;
    return false;
  }

  bool open_path(const char* path, int flags, FileDescriptor& descriptor);
  // Creates the file unless `mode` is 0.
  bool write_text(const char* path, std::string_view text, mode_t mode = 0);

 private:
  friend class TaskNamespace;

  int result_ = 0;
  const char* step_ = "clone";
  int error_number_ = EINTR;
};

// Its mounts last until this object and the processes in it are gone. The const methods are thread-safe.
class TaskNamespace {
 public:
  using MountStep = std::function<bool(NamespaceProcess&)>;

  struct Options {
    std::string sandbox_path;
    bool has_user_namespace = false;
    std::string constant_path;  // From get_constant_path, or empty.
    MountStep mount_inputs;     // Optional.
  };

  // Blocks on the disk. An error has no error number.
  static absl::StatusOr<std::unique_ptr<TaskNamespace>> create(const Options& options);

  // A process enters the namespace by passing each of these to setns(2).
  std::vector<int> list_descriptors() const;
  const FileView& get_view() const { return view_; }

 private:
  FileDescriptor user_namespace_;
  FileView view_;
};

// Provides the namespaces that have only the constant path. Thread-safe.
class ConstantPaths {
 public:
  // Tests whether the machine allows them, in the directory `scratch_path`, which is created and removed.
  explicit ConstantPaths(const std::string& scratch_path);

  bool is_available() const { return has_user_namespace_.has_value(); }

  // Requires is_available().
  absl::StatusOr<std::unique_ptr<TaskNamespace>> create_namespace(const std::string& sandbox_path,
                                                                  const std::string& constant_path) const;

 private:
  std::optional<bool> has_user_namespace_;
};

}  // namespace handoff::worker
