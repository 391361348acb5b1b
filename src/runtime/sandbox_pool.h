// Creates, reuses and removes the directories of sandboxes. See journal/task-overhead.md.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "runtime/input_stager.h"

namespace handoff::worker {

// The directories of work/in, each with the name of one private input copy in it, or "".
using InputLayout = std::map<std::string, std::string>;

// A directory costs more to create and remove than a short task costs to run, so emptied sandboxes are kept for the
// next attempts of their job. Thread-safe; the calls block on the disk unless they say otherwise.
class SandboxPool {
 public:
  // With `keeps_list_pages`, an idle sandbox keeps up to one page of each path list, which no reservation covers.
  // Overwriting a page costs less than freeing and allocating it.
  SandboxPool(ReplicaStore& store, size_t max_idle_count, bool keeps_list_pages = false)
      : store_(store), max_idle_count_(max_idle_count), keeps_list_pages_(keeps_list_pages) {}

  // Provides a sandbox that has no files but empty logs and stale lists, and no directories but tmp, work/out and
  // work/in/NAME for each key of `input_layout`. The files that `input_layout` names may exist, empty and writable.
  // A sandbox for an overlay may have kLayerDirectories. It has no work/in, so that a program outside the overlay's
  // namespace fails instead of finding no inputs. Unless `path` stays empty, the caller must release it, also after an
  // error.
  absl::Status acquire_sandbox(JobId job, StagingMethod method, const InputLayout& input_layout, std::string& path);

  // Empties or removes the sandbox. `may_reuse` requires that no process or mount can still use it.
  absl::Status release_sandbox(JobId job, StagingMethod method, const std::string& path, bool may_reuse);

  // To be called before the job's directory is removed.
  void forget_job(JobId job);

  // No I/O.
  bool contains_sandbox(const std::string& path) const;

 private:
  struct IdleSandbox {
    JobId job = 0;
    std::string path;
    bool has_overlay = false;
    InputLayout input_layout;
  };

  std::optional<IdleSandbox> take_idle_sandbox(JobId job, bool has_overlay, size_t input_name_count);
  // Returns a path that no sandbox of this process has had.
  std::string register_path(const std::string& job_directory);
  // Returns false, with the sandbox still at `path`, if it cannot be reused.
  bool recycle_sandbox(JobId job, StagingMethod method, const std::string& path);

  ReplicaStore& store_;
  const size_t max_idle_count_;  // Per job.
  const bool keeps_list_pages_;
  mutable std::mutex mutex_;
  std::vector<IdleSandbox> idle_sandboxes_;
  std::set<std::string> paths_;  // Idle or acquired.
  uint64_t last_serial_ = 0;
};

}  // namespace handoff::worker
