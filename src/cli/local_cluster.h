// A scheduler and workers on this machine, as children of a launcher process that stops them together.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <filesystem>
#include <memory>
#include <thread>

#include "base/file_descriptor.h"
#include "cli/commands.h"
#include "net/access_file.h"

namespace handoff {

std::filesystem::path get_cluster_access_path(const std::filesystem::path& cluster_directory);
// Names the state directory and the log of that scheduler in the cluster's directory.
std::string get_scheduler_name(size_t index);

// The CPUs of this process, divided among `worker_count` workers. At least 1.
uint32_t get_cpu_share(uint32_t worker_count);
// The bytes of memory that this process may use, divided among `worker_count` workers. Requires worker_count > 0.
uint64_t get_memory_share(uint32_t worker_count);

// Starts a cluster that outlives this process, and returns once its workers are active. Without `access`, it gets a
// free loopback port and a new secret. Must be called while the process has one thread.
absl::StatusOr<Access> start_local_cluster(LocalClusterOptions options, std::optional<Access> access);

// Returns once the processes of the cluster that start_local_cluster started with `access` have exited. Jobs that have
// not ended continue when the cluster is started again. Returns kNotFound if no such cluster runs, or if `directory` is
// neither empty nor that cluster's.
absl::Status stop_local_cluster(const Access& access, const std::filesystem::path& directory);

// A cluster in a temporary directory. Its processes end and the directory is removed when this process ends, even by
// SIGKILL. If its launcher, its scheduler or its last worker exits, this process gets SIGTERM.
class TemporaryCluster {
 public:
  // Ignores options.directory. Must be called while the process has one thread.
  static absl::StatusOr<std::unique_ptr<TemporaryCluster>> start(LocalClusterOptions options);
  ~TemporaryCluster() { stop(); }

  const Access& get_access() const { return access_; }
  // Returns the cause of that SIGTERM, once. Does not block.
  std::optional<std::string> read_failure() const;
  // Returns once the processes and the directory are gone. Thread-safe and idempotent.
  void stop() const;

 private:
  TemporaryCluster() = default;

  void watch_launcher();

  Access access_;
  std::filesystem::path directory_;
  FileDescriptor launcher_socket_;
  mutable std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_lost_launcher_ = false;
  std::jthread watcher_;
};

}  // namespace handoff
