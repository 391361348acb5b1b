// The directories that the worker has made of container images, and that all jobs share. See journal/containers.md.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "runtime/event_loop.h"
#include "runtime/process_launcher.h"
#include "runtime/storage_threads.h"
#include "runtime/unpacked_image.h"
#include "store/free_space.h"

namespace handoff::worker {

// Builds one image at a time. An image is idle once no attempt has held it for a while. To be used on the event loop's
// thread, except for the sizes.
class ImageCache {
 public:
  // Gets the image, or an error as from build_image_directory.
  using Callback = std::function<void(const absl::StatusOr<std::shared_ptr<UnpackedImage>>& image)>;

  // Deletes the images of earlier workers, which were never synced.
  ImageCache(EventLoop& loop, ProcessLauncher& launcher, FreeSpace& free_space,
             const std::filesystem::path& worker_directory);

  // Holds `image` for the attempt until release_image, and calls `on_done` once, possibly before it returns. After a
  // failure that the image has caused, the later attempts of `job` get the same error for a minute. An image
  // that is_damaged is built again.
  void acquire_image(SandboxId sandbox, JobId job, const pb::VersionedSource& image, Callback on_done);
  // If the attempt still waits for its image, it gets kCancelled.
  void cancel_request(SandboxId sandbox);
  void release_image(SandboxId sandbox);

  // Deletes idle images, the least recently used first, until all images fit in `free_bytes`, and those that are a day
  // old. Stops the builds that no attempt waits for or that take too long. To be called periodically.
  void remove_surplus_images(uint64_t free_bytes);

  uint64_t get_total_bytes() const { return total_bytes_; }
  uint64_t get_idle_bytes() const { return idle_bytes_; }

 private:
  struct Entry {
    std::shared_ptr<UnpackedImage> image;
    bool is_building = false;
    std::stop_source build;
    TimeUs build_deadline_us = 0;
    absl::StatusOr<uint64_t> size_bytes;  // Unless it is being built.
    JobId failed_job = 0;                 // The job that the error in `size_bytes` applies to, or 0.
    TimeUs failed_until_us = 0;
    std::map<SandboxId, Callback> holders;  // The callback is empty once it has been called.
    TimeUs released_at_us = 0;
  };

  void start_build(const std::string& key, JobId job, const pb::VersionedSource& image);
  void finish_build(const std::string& key, JobId job, const absl::StatusOr<uint64_t>& size_bytes);
  void remove_directory(Entry& entry);
  static void notify_holders(Entry& entry);

  EventLoop& loop_;
  ProcessLauncher& launcher_;
  FreeSpace& free_space_;
  const std::string directory_;
  std::map<std::string, Entry> entries_;
  std::map<SandboxId, std::string> held_keys_;
  std::atomic<uint64_t> total_bytes_ = 0;
  std::atomic<uint64_t> idle_bytes_ = 0;
  StorageThreads threads_{1};
};

}  // namespace handoff::worker
