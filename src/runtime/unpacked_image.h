// Detects the deletion of files from an image that the worker has unpacked, as by a purge of scratch space. See
// journal/bug-purged-image-changes-result.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"

namespace handoff::worker {

// Thread-safe after read_directories.
class UnpackedImage {
 public:
  explicit UnpackedImage(std::string path) : path_(std::move(path)) {}

  // Records the present entries of the image as the complete ones.
  absl::Status read_directories();

  // Returns whether each directory still has its entries. Costs one stat(2) for each, and a failure is permanent.
  bool check_directories();

  bool is_damaged() const { return is_damaged_; }
  const std::string& get_path() const { return path_; }

 private:
  struct Directory {
    std::string path;
    int64_t changed_at_ns = 0;
    uint64_t names_hash = 0;
  };

  const std::string path_;
  std::vector<Directory> directories_;
  std::atomic<bool> is_damaged_ = false;
};

}  // namespace handoff::worker
