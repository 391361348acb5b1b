#include "runtime/worker_main.h"

#include <sys/resource.h>
#include <sys/signalfd.h>

#include <asio/ip/host_name.hpp>
#include <csignal>

#include "base/checksum.h"
#include "base/file.h"
#include "base/log.h"
#include "base/parallel.h"
#include "base/random.h"
#include "base/utf8.h"
#include "net/socket.h"
#include "protocol/environment.h"
#include "runtime/exit_report.h"
#include "runtime/machine_limits.h"
#include "runtime/worker_host.h"

namespace handoff::worker {
namespace {

// The log's capacity and the margin for sampling are each this fraction of the disk limit, within these bounds.
constexpr uint64_t kLimitDivisor = 32;
constexpr uint64_t kMinLogBytes = 8 << 20;
constexpr uint64_t kMaxLogBytes = 32 << 20;
constexpr uint64_t kMinMarginBytes = 1 << 20;
constexpr uint64_t kMaxMarginBytes = uint64_t{4} << 30;
// Each thread encrypts about 10 Gbit/s, and may have its own connection to each peer.
constexpr uint32_t kMaxNetworkThreadCount = 16;
// The scheduler repeats what fails for an outage, and shows the cause in the status only once it has been reported.
constexpr TimeUs kStorageRetryTimeoutUs = 5 * kSecond;

// Subtracts the log's capacity from the limit, and a margin for the bytes that tasks write between two samples. The
// default limit needs no margin, because it leaves a tenth of the file system free. See journal/disk-limit.md.
void divide_disk_limit(const WorkerOptions& options, WorkerResources& resources) {
  uint64_t& limit_bytes = resources.config.disk_limit_bytes;
  const uint64_t share_bytes = limit_bytes / kLimitDivisor;
  if (share_bytes >= kMinLogBytes) resources.log_capacity_bytes = std::min(share_bytes, kMaxLogBytes);
  limit_bytes -= resources.log_capacity_bytes;
  if (options.disk_limit_bytes != 0 && share_bytes >= kMinMarginBytes)
    limit_bytes -= std::min(share_bytes, kMaxMarginBytes);
  const uint64_t total_bytes = resources.store->get_free_space().measure_total_bytes();
  resources.config.max_disk_limit_bytes =
      options.disk_limit_bytes != 0
          ? std::min(limit_bytes, total_bytes)
          : subtract_saturating(compute_default_disk_limit(total_bytes), resources.log_capacity_bytes);
}

// Containers share the boot id of their kernel, and machines that were cloned from one image do not.
uint64_t read_machine_id() {
  const absl::StatusOr<std::string> boot_id = read_file("/proc/sys/kernel/random/boot_id");
  return boot_id.ok() ? hash_bytes(*boot_id).low : 0;
}

Config make_config(const WorkerOptions& options, const WorkerResources& resources) {
  uint64_t capacity_bytes = std::min(resources.store->get_free_space().measure_bytes(), UINT64_MAX / 4);
  for (const StoredReplica& replica : resources.directory_state.replicas) {
    capacity_bytes += replica.content.size_bytes;
  }
  const char* const allocation = std::getenv("HANDOFF_ALLOCATION");
  return {.name = options.name.empty() ? asio::ip::host_name() : options.name,
          .incarnation = generate_random_id(),
          .machine_id = read_machine_id(),
          .cpus = options.cpus != 0 ? options.cpus : read_cpu_limit(),
          .memory_bytes = options.memory_bytes != 0 ? options.memory_bytes : read_memory_limit(),
          .disk_limit_bytes =
              options.disk_limit_bytes != 0 ? options.disk_limit_bytes : compute_default_disk_limit(capacity_bytes),
          .has_default_disk_limit = options.disk_limit_bytes == 0,
          .drain_timeout_us = options.drain_timeout_us,
          .idle_timeout_us = options.idle_timeout_us,
          .time_limit_us = options.time_limit_us,
          .environment = EnvironmentDigests::hash_own_environment().format_text(),
          .zone = options.zone,
          .allocation = allocation == nullptr ? "" : replace_invalid_utf8(allocation),
          .is_ephemeral = options.is_ephemeral};
}

// Blocks signals instead of handling or ignoring them, so that a task only has to clear its mask. Returns a signalfd.
absl::StatusOr<FileDescriptor> redirect_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (int signal_number : {SIGTERM, SIGINT, SIGIO}) sigaddset(&signals, signal_number);
  // A signal that is blocked is queued even if it is ignored, as nohup(1) arranges.
  struct sigaction hangup_action;
  if (::sigaction(SIGHUP, nullptr, &hangup_action) == 0 && hangup_action.sa_handler != SIG_IGN)
    sigaddset(&signals, SIGHUP);
  FileDescriptor descriptor(::signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!descriptor.is_open()) return make_errno_status(errno, "signalfd");
  for (int signal_number : {SIGPIPE, SIGXFSZ}) sigaddset(&signals, signal_number);
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  for (int signal_number : {SIGTERM, SIGINT, SIGIO, SIGPIPE, SIGXFSZ, SIGCHLD}) std::signal(signal_number, SIG_DFL);
  return descriptor;
}

absl::Status parse_addresses(const WorkerOptions& options, WorkerResources& resources) {
  resources.data_port_options.allow_plaintext = options.plaintext_data;
  if (!options.listen_address.empty()) {
    HANDOFF_ASSIGN_OR_RETURN(resources.data_port_options.listen_address, parse_address(options.listen_address));
  } else {
    resources.data_port_options.listen_address.host = get_wildcard_host();
  }
  if (!options.advertise_address.empty()) {
    HANDOFF_ASSIGN_OR_RETURN(resources.advertised_address, parse_address(options.advertise_address));
  }
  return absl::OkStatus();
}

void finish_exit(const WorkerResources& resources, bool are_tasks_gone) {
  TemporaryDirectories(resources.directory.path, resources.config.incarnation).remove_link();
  if (!are_tasks_gone) return;
  report_worker_exit(resources.access, resources.directory.identity.worker_id, resources.config.incarnation);
}

absl::StatusOr<int> host_worker(const WorkerOptions& options) {
  if (options.follows_time_limit && options.time_limit_us == 0) {
    return absl::InvalidArgumentError("--follow-time-limit needs a --time-limit, which holds until the first line");
  }
  WorkerResources resources{.skip_sync = options.skip_sync, .follows_time_limit = options.follows_time_limit};
  HANDOFF_ASSIGN_OR_RETURN(resources.access, read_access_file(options.access_path));
  HANDOFF_ASSIGN_OR_RETURN(StorageConfig storage_config, load_storage_config(""));
  storage_config.retry_timeout_us = kStorageRetryTimeoutUs;
  resources.storage = make_storage(std::move(storage_config));
  HANDOFF_RETURN_IF_ERROR(parse_addresses(options, resources));
  HANDOFF_ASSIGN_OR_RETURN(ResourceCounts resource_counts, parse_resource_counts(options.resources));
  HANDOFF_ASSIGN_OR_RETURN(resources.resource_units, ResourceUnits::create(resource_counts));
  HANDOFF_ASSIGN_OR_RETURN(resources.signals, redirect_signals());
  rlimit descriptor_limit{};
  ::getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  raise_descriptor_limit();

  HANDOFF_ASSIGN_OR_RETURN(resources.directory, open_worker_directory(options.directory, options.reset));
  const ProcessTags tags(resources.directory.lock.get());
  Supervisor::kill_abandoned_tasks(tags);
  resources.store = std::make_unique<ReplicaStore>(resources.directory.path / "jobs");
  HANDOFF_ASSIGN_OR_RETURN(resources.directory_state, resources.store->reclaim_replicas());
  resources.directory_state.identity = resources.directory.identity;
  HANDOFF_RETURN_IF_ERROR(link_own_program(resources.directory.path));
  resources.config = make_config(options, resources);
  resources.config.lock_id = tags.compute_lock_id();
  resources.config.location_id = compute_location_id(resources.config.name, resources.directory.path);
  resources.data_port_options.network_thread_count =
      std::min({resources.config.cpus, count_usable_cpus(), kMaxNetworkThreadCount});
  divide_disk_limit(options, resources);
  resources.config.resource_counts = std::move(resource_counts);
  HANDOFF_ASSIGN_OR_RETURN(resources.supervisor,
                           Supervisor::start(resources.config.cpus, tags, resources.store->get_free_space(),
                                             std::bind_front(finish_exit, std::cref(resources))));
  HANDOFF_ASSIGN_OR_RETURN(resources.launcher, ProcessLauncher::create(*resources.supervisor, descriptor_limit));
  const AsyncLogScope async_log;  // Its thread must not precede the fork of the supervisor.
  return WorkerHost(resources).run_until_exit();
}

}  // namespace
}  // namespace handoff::worker

namespace handoff {

uint64_t compute_location_id(const std::string& name, const std::filesystem::path& directory) {
  return hash_bytes(fmt::format("{}\n{}\n{}", asio::ip::host_name(), name, directory.string())).low;
}

int run_worker(const WorkerOptions& options) {
  const absl::StatusOr<int> exit_code = worker::host_worker(options);
  if (!exit_code.ok()) log_error("{}", get_message(exit_code.status()));
  return exit_code.value_or(1);
}

}  // namespace handoff
