// The directory of one attempt, and the blocking operations on it.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "protocol/task_spec.h"
#include "runtime/constant_path.h"
#include "runtime/disk_meter.h"
#include "runtime/disk_reservation.h"
#include "runtime/input_stager.h"
#include "runtime/process_launcher.h"
#include "runtime/put_source.h"
#include "runtime/sandbox_pool.h"
#include "runtime/unpacked_image.h"
#include "worker/effects.h"

namespace handoff::worker {

// The state machine orders the operations on one sandbox, so only the atomic members, `reservation`, `process` and
// the puts are used by two threads at once.
struct Sandbox {
  Sandbox(SandboxId sandbox_id, uint64_t reserved_bytes, DiskReservation::RequestPoster post_disk_request)
      : reservation(sandbox_id, reserved_bytes, std::move(post_disk_request)), id(sandbox_id) {
    links.sandbox = id;
  }

  const pb::TaskSpec& get_spec() const { return assign->spec(); }
  ObjectId get_output_id(uint32_t index) const;
  int get_declared_output_count() const { return count_declared_outputs(get_spec()); }

  // Whether the reaper program runs the command, inside a wrapper or a container.
  bool is_wrapped() const { return get_spec().has_wrapper() || get_spec().has_container(); }

  std::string get_working_directory() const { return path + "/work"; }
  // Returns the path that the task has for `own_path`, which is below `path`.
  std::string get_task_path(const std::string& own_path) const {
    return has_constant_path ? get_constant_path(get_spec()) + own_path.substr(path.size()) : own_path;
  }
  // Follows the symbolic links of an absolute path as the task would, and returns a path with which the worker reaches
  // the same file. `own_path` may also be below an earlier result.
  absl::StatusOr<std::string> resolve_path(const std::string& own_path) const;
  std::string get_stdout_path() const { return path + "/stdout"; }
  std::string get_stderr_path() const { return path + "/stderr"; }
  // Holds the lists. A wrapper may start a container that has only the working directory.
  std::string get_auxiliary_directory() const { return is_wrapped() ? path + "/work/.handoff" : path; }
  std::string get_input_list_path() const { return get_auxiliary_directory() + "/inputs.tsv"; }
  std::string get_output_list_path() const { return get_auxiliary_directory() + "/outputs.tsv"; }
  // Names the processes that the attempt waits for. It is a file, because the reaper inside a wrapper writes it too.
  std::string get_background_list_path() const { return get_auxiliary_directory() + "/background"; }

  DiskReservation reservation;
  SandboxId id = 0;
  std::shared_ptr<const pb::Assign> assign;
  std::vector<ObjectId> inputs;
  std::string path;                               // Empty until the pool has provided it.
  std::string short_temporary_directory;          // See TemporaryDirectories.
  std::string program_directory;                  // Likewise: a path of DIRECTORY/bin that PATH can hold.
  std::string image_path;                         // The directory that is the root of the task's container.
  std::shared_ptr<UnpackedImage> unpacked_image;  // Null unless the worker has created that directory.
  bool has_constant_path = false;                 // The task sees `path` at get_constant_path.
  std::unique_ptr<TaskNamespace> task_namespace;  // Null: the command starts in the worker's namespaces.
  bool may_reuse_directory = false;
  bool has_worker_mounts = false;  // The reaper inside the wrapper has seen the same files at absolute paths.
  const TimeUs created_at_us = get_time_us();
  TimeUs started_at_us = 0;
  std::atomic<uint64_t> reported_bytes = 0;     // In the last UsageMeasured, with the puts.
  std::atomic<uint64_t> peak_memory_bytes = 0;  // Both peaks are maxima over the samples.
  std::atomic<uint64_t> peak_mapped_file_bytes = 0;
  uint64_t staged_bytes = 0;  // As in AttemptPrepared.
  StagedInputs staged;
  InputLinks& links = staged.links;
  ProcessHandle process;
  mutable std::mutex puts_mutex;               // Guards the next five while the command runs.
  std::map<uint32_t, ObjectContent> puts;      // By output index.
  std::map<FileView::Id, FileView> put_views;  // Of the processes that have announced a source.
  // By output index, also for puts that have failed. Empty for a stream.
  std::map<uint32_t, std::optional<PutSource>> put_sources;
  std::map<ino_t, uint64_t> put_sizes;  // By the inode of the staged file, from before it leaves the sandbox.
  absl::Status put_source_error;        // See PutRequest.source_error.
};

struct SandboxUsage {
  uint64_t get_total() const { return file_bytes + put_bytes; }

  uint64_t file_bytes = 0;  // Without puts, linked inputs and the copies of InputCopyRequested.
  uint64_t put_bytes = 0;
};

// Creates the directories, the input and output lists, and the verified inputs. If an input is the cause of an error,
// `failed_input` receives its id.
absl::Status build_sandbox(Sandbox& sandbox, SandboxPool& pool, InputStager& stager,
                           std::optional<ObjectId>& failed_input);

// Sets `sandbox.task_namespace`. To be called last, because no directory may change below a mounted overlay.
absl::Status mount_sandbox(Sandbox& sandbox, const ConstantPaths& constant_paths);

// Stores every output that was not put, without a sync, and returns the contents of all outputs. `stored_ids` receives
// the new replicas, also after an error. An output that is absent, has an unsupported type, or whose PutSource has
// changed is kInvalidArgument.
absl::StatusOr<std::vector<ObjectContent>> store_outputs(Sandbox& sandbox, ReplicaStore& store,
                                                         std::vector<ObjectId>& stored_ids);

// Records the state of the source that the process `sender` is about to copy. `path` is as in
// PutRequest.announced_source. Fails if the worker could not notice a later write.
absl::Status record_put_source(Sandbox& sandbox, WriteWatcher& watcher, uint32_t output_index, const std::string& path,
                               pid_t sender);

// Moves a file that `handoff put` has staged in the sandbox into the store, without a sync.
absl::StatusOr<ObjectContent> store_put(Sandbox& sandbox, uint32_t output_index, const std::string& staged_name,
                                        ReplicaStore& store);

// Returns a meter that leaves out the linked inputs and their granted copies, except for their growth.
DiskMeter make_disk_meter(const Sandbox& sandbox);
// Returns the bytes that the attempt adds to the disk. Unless `is_complete`, takes a bounded time, and may miss what
// meter.has_backlog() then announces.
SandboxUsage measure_sandbox(const Sandbox& sandbox, DiskMeter& meter, bool is_complete);

// Returns at most the first `head_bytes` and the last `tail_bytes` of a file, with a line that counts the bytes between
// them, or nothing after an error.
std::string read_log(const std::string& path, size_t head_bytes, size_t tail_bytes);

}  // namespace handoff::worker
