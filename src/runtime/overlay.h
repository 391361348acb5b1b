// An overlay file system that shows an attempt its inputs as private files. See journal/task-inputs.md.
//
// It covers SANDBOX/work in a mount namespace of the attempt's own, and that directory is also its upper layer.
//
// Each input is a metadata-only file on a tmpfs, with the attempt's own link count and times. It redirects to a hard
// link in SANDBOX/layers/data, which the kernel copies to the upper layer before the first change.
#pragma once

#include <sys/stat.h>

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "runtime/task_namespace.h"

namespace handoff::worker {

struct OverlayKind;

// The directories of a sandbox that an overlay needs. Each precedes its subdirectories.
inline constexpr std::array kLayerDirectories = {"/layers", "/layers/work", "/layers/data",
                                                 "/layers/data/.handoff-inputs"};

// Returns the first kind of overlay that works in the directory `scratch_path`, which is created and removed, or null.
const OverlayKind* find_overlay_kind(const std::string& scratch_path);

// Blocks on the disk. The const methods are thread-safe.
class Overlay {
 public:
  struct Entry {
    std::string path;  // Relative to work/.
    mode_t mode = 0;
    int64_t modified_at_ns = 0;
    std::string target;       // Of a symbolic link, or of a file's redirect.
    std::string bytes;        // Of a file without a redirect, which costs less if the file is small.
    uint64_t size_bytes = 0;  // Of a file with a redirect.
  };

  Overlay(const OverlayKind& kind, std::string sandbox_path) : kind_(kind), sandbox_path_(std::move(sandbox_path)) {}

  // Creates SANDBOX/layers, unless an earlier attempt has left it.
  absl::Status make_layers() const;
  // A directory must precede its entries.
  void add_entry(Entry entry) { entries_.push_back(std::move(entry)); }
  // Adds a file with a redirect, and returns the path at which the caller must create its bytes.
  std::string add_file(const std::string& path, mode_t mode, uint64_t size_bytes, int64_t modified_at_ns);

  // Returns the namespace that has the overlay. It is unmounted once this object and that namespace are gone.
  absl::StatusOr<std::unique_ptr<TaskNamespace>> mount_layers(const std::string& constant_path);

  // Returns an error if any writeback on the sandbox's file system has failed since the mount. No I/O.
  absl::Status check_writeback() const;

  // Whether a file of the upper layer has attributes of the overlay, and so may have its bytes in another layer.
  static bool has_overlay_attributes(const std::string& path);

 private:
  const OverlayKind& kind_;
  const std::string sandbox_path_;
  std::vector<Entry> entries_;
  FileDescriptor working_directory_;
};

}  // namespace handoff::worker
