// Carries out the state machine's effects on attempts, and serves `handoff put`.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>

#include "protocol/imports.h"
#include "runtime/environment_monitor.h"
#include "runtime/event_loop.h"
#include "runtime/image_cache.h"
#include "runtime/put_socket.h"
#include "runtime/replica_host.h"
#include "runtime/resource_units.h"
#include "runtime/task_runner.h"
#include "runtime/temporary_directory.h"
#include "runtime/undeletable_directories.h"
#include "runtime/usage_monitor.h"

namespace handoff::worker {

// To be used on the event loop's thread.
class AttemptHost {
 public:
  AttemptHost(EventLoop& loop, ReplicaStore& store, ReplicaHost& replicas, ProcessLauncher& launcher,
              const std::filesystem::path& worker_directory, const Config& config, FileDescriptor put_listener,
              ResourceUnits resource_units);

  void apply_effect(PrepareAttempt effect);
  void apply_effect(const StartAttempt& effect);
  void apply_effect(const KillAttempt& effect);
  void apply_effect(const GrantDisk& effect);
  void apply_effect(const AcknowledgePut& effect);
  void apply_effect(const CollectOutputs& effect);
  void apply_effect(const RemoveSandbox& effect);
  void apply_effect(const RemoveJobDirectory& effect);
  void apply_effect(const ScanDisk& effect);
  void apply_effect(const CheckEnvironment& effect) { environment_monitor_.request_check(effect.check_index); }

  // To be called after SIGIO.
  void handle_lease_breaks();
  void record_worker_signal() { disturbance_check_.record_worker_signal(); }
  void set_free_disk_bytes(uint64_t free_bytes, uint64_t releasing_bytes);
  // Removes the idle copies of inputs that occupy reserved space. To be called after the effects.
  void trim_input_cache(uint64_t free_bytes, uint64_t reserved_bytes);
  void kill_all_tasks();

 private:
  struct Attempt {
    std::shared_ptr<Sandbox> sandbox;
    std::map<uint32_t, PutServer::Responder> put_responders;  // Has an entry for each output that was claimed.
    uint32_t storing_put_count = 0;
    std::optional<AttemptExited> pending_exit;  // Waits for the puts that are being stored.
    std::optional<pb::AttemptExit> put_error;   // A put has failed because of the worker.
  };

  // Runs `work` on a file thread once the latest command has started, so that the two do not compete for a CPU.
  void post_after_start(std::function<void()> work);
  // Prepares the sandbox once the worker has the image.
  void prepare_container(const std::shared_ptr<Sandbox>& sandbox);
  void fail_container(const Sandbox& sandbox, const absl::Status& status);
  void prepare_sandbox(Sandbox& sandbox);
  // As check_external_inputs, until the attempt is killed.
  std::optional<pb::AttemptExit> check_external_versions(const Sandbox& sandbox, std::string_view phase);
  AttemptExited run_attempt(Sandbox& sandbox, const TaskRunner::Environment& variables);
  void start_import(const std::shared_ptr<Sandbox>& sandbox);
  void collect_outputs(const std::shared_ptr<Sandbox>& sandbox);
  void fail_outputs(const Sandbox& sandbox, const absl::Status& status);
  void report_exit_if_due(Attempt& attempt);
  void handle_put(const pb::PutRequest& request, pid_t sender, PutServer::Responder respond);
  void handle_announcement(Attempt& attempt, uint32_t output_index, const std::string& path, pid_t sender,
                           PutServer::Responder respond);
  void finish_put(SandboxId id, uint32_t output_index, const absl::StatusOr<ObjectContent>& content);
  void run_periodic_work();

  EventLoop& loop_;
  ReplicaStore& store_;
  ReplicaHost& replicas_;
  ProcessLauncher& launcher_;
  const uint64_t incarnation_;
  const bool allows_unreserved_copies_;
  InputStager stager_;
  WriteWatcher write_watcher_;
  std::map<SandboxId, Attempt> attempts_;
  std::weak_ptr<Sandbox> last_started_sandbox_;
  ConstantPaths constant_paths_;
  SandboxPool pool_;
  UndeletableDirectories undeletable_directories_;
  const TemporaryDirectories temporary_directories_;
  ResourceUnits resource_units_;
  DisturbanceCheck disturbance_check_;
  TaskRunner runner_;
  PutServer put_server_;
  EnvironmentMonitor environment_monitor_;
  ImageCache images_;
  uint64_t unreserved_disk_bytes_ = 0;  // Within the disk limit, and without regard to the images.
  UsageMonitor monitor_;
  StorageThreads import_threads_{kMaxRunningImportCount};
};

}  // namespace handoff::worker
