#include "cli/local_cluster.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <csignal>
#include <map>

#include "base/checksum.h"
#include "base/file.h"
#include "base/log.h"
#include "base/random.h"
#include "cli/cluster_launcher.h"
#include "client/manifest.h"
#include "group/etcd_program.h"
#include "runtime/machine_limits.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

// In the cluster's directory. It has the name of the stop socket, because the access file may get another secret.
constexpr char kStopSocketFileName[] = "stop-socket";

// The abstract name on which the launcher that has started with `access` accepts a request to stop.
std::string get_stop_socket_name(const Access& access) {
  return fmt::format("handoff-cluster-{:016x}", hash_bytes(access.secret).low);
}

// Binds or connects a socket to the abstract name `socket_name`.
absl::StatusOr<FileDescriptor> open_stop_socket(std::string_view socket_name,
                                                int (*attach)(int, const sockaddr*, socklen_t)) {
  sockaddr_un name{.sun_family = AF_UNIX};
  socket_name.copy(name.sun_path + 1, sizeof(name.sun_path) - 1);
  FileDescriptor result(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (attach(result.get(), reinterpret_cast<const sockaddr*>(&name), sizeof(name)) != 0) {
    return make_errno_status(errno, "the socket of the local cluster");
  }
  return result;
}

// Returns once the launcher on `socket_name` has exited. A non-empty `directory` must be that launcher's.
absl::Status request_stop(std::string_view socket_name, const fs::path& directory) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor connection, open_stop_socket(socket_name, &connect));
  write_all(connection.get(), get_directory_id(directory)).IgnoreError();
  shutdown(connection.get(), SHUT_WR);
  if (!receive_launcher_message(connection.get(), 0).empty()) {
    return absl::NotFoundError(fmt::format(
        "no cluster runs in {}; the one with the same access file runs in another directory", directory.string()));
  }
  if (!open_stop_socket(socket_name, &connect).ok()) return absl::OkStatus();
  return absl::PermissionDeniedError("the local cluster belongs to another user");
}

Access generate_loopback_access() { return generate_access({{"127.0.0.1", 0}}); }

// Returns, by index, the names of the workers beyond options.worker_count that have a directory or a log.
std::map<uint32_t, std::string> list_omitted_workers(const LocalClusterOptions& options) {
  std::map<uint32_t, std::string> names;
  for (const std::string& entry : list_directory(options.directory).value_or(std::vector<std::string>())) {
    const std::string name(absl::StripSuffix(entry, ".log"));
    uint32_t index = 0;
    if (absl::string_view suffix = name;
        absl::ConsumePrefix(&suffix, "worker-") && absl::SimpleAtoi(suffix, &index) && index >= options.worker_count)
      names[index] = name;
  }
  return names;
}

// A worker that is not started keeps its files from the jobs that continue.
absl::Status check_omitted_workers(const LocalClusterOptions& options) {
  uint32_t required_count = 0;
  for (const auto& [index, name] : list_omitted_workers(options)) {
    const auto names = list_directory(options.directory / name / "jobs");
    if (names.ok() && !names->empty()) required_count = std::max(required_count, index + 1);
  }
  if (required_count <= options.worker_count) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "worker-{} in {} has files of jobs; pass --workers {} or more, and drain the workers that you do not need",
      required_count - 1, options.directory.string(), required_count));
}

}  // namespace

fs::path get_cluster_access_path(const fs::path& cluster_directory) { return cluster_directory / "access"; }

std::string get_scheduler_name(size_t index) { return index == 0 ? "scheduler" : fmt::format("scheduler-{}", index); }

uint32_t get_cpu_share(uint32_t worker_count) {
  return std::max(1U, worker::read_cpu_limit() / std::max(1U, worker_count));
}

uint64_t get_memory_share(uint32_t worker_count) { return worker::read_memory_limit() / worker_count; }

absl::StatusOr<Access> start_local_cluster(LocalClusterOptions options, std::optional<Access> access) {
  if (!access) access = generate_loopback_access();
  if (options.scheduler_count != 0 && options.scheduler_count < access->schedulers.size()) {
    return absl::InvalidArgumentError(fmt::format("--schedulers is {}, and the cluster's access file names {}",
                                                  options.scheduler_count, access->schedulers.size()));
  }
  // A single scheduler becomes the first member.
  while (access->schedulers.size() < options.scheduler_count)
    access->schedulers.push_back({access->schedulers.front().host, 0});
  const absl::StatusOr<FileDescriptor> listener = open_stop_socket(get_stop_socket_name(*access), &bind);
  if (get_errno(listener.status()) == EADDRINUSE) {
    return absl::AlreadyExistsError(fmt::format("a local cluster already runs at {}; `handoff cluster stop` stops it",
                                                format_address(access->schedulers.front())));
  }
  HANDOFF_RETURN_IF_ERROR(listener.status());
  if (listen(listener->get(), SOMAXCONN) != 0) return make_errno_status(errno, "listen");
  HANDOFF_RETURN_IF_ERROR(make_private_directory(
      options.directory, {"access", "scheduler", "scheduler.log", kStopSocketFileName, "worker-[0-9]*"}));
  HANDOFF_RETURN_IF_ERROR(check_omitted_workers(options));
  // Once the access file names three schedulers, the directory cannot start with one.
  if (access->is_group()) {
    const fs::path log_path = options.directory / "etcd-version.log";
    const absl::Status status = find_etcd_program(log_path).status();
    HANDOFF_RETURN_IF_ERROR(remove_recursively(log_path));
    HANDOFF_RETURN_IF_ERROR(status);
  }
  HANDOFF_RETURN_IF_ERROR(start_launcher(options, &*access, *listener).status());
  // An earlier write would replace the name of a cluster that still runs here with another secret.
  const absl::Status status = write_file(options.directory / kStopSocketFileName, get_stop_socket_name(*access), 0600);
  if (!status.ok()) log_warning("{}", get_message(status));
  return *access;
}

absl::Status stop_local_cluster(const Access& access, const fs::path& directory) {
  absl::Status status = request_stop(get_stop_socket_name(access), directory);
  if (get_errno(status) == ECONNREFUSED || absl::IsNotFound(status)) {
    std::vector<fs::path> paths = {access.path};
    // A link in `directory` may lead to the access file of another cluster.
    if (std::error_code error; directory.empty()) paths.push_back(fs::canonical(access.path, error));
    for (const fs::path& path : paths) {
      if (path.filename() != get_cluster_access_path({})) continue;
      const fs::path own_directory = directory.empty() ? path.parent_path() / "." : directory;
      const absl::StatusOr<std::string> socket_name = read_file(own_directory / kStopSocketFileName);
      if (socket_name.ok() && request_stop(*socket_name, own_directory).ok()) return absl::OkStatus();
    }
  }
  if (get_errno(status) != ECONNREFUSED) return status;
  return absl::NotFoundError(fmt::format("no cluster of `handoff cluster start` runs on this machine with scheduler={}",
                                         format_address(access.schedulers.front())));
}

absl::StatusOr<std::unique_ptr<TemporaryCluster>> TemporaryCluster::start(LocalClusterOptions options) {
  std::error_code error;
  const fs::path parent = fs::temp_directory_path(error);
  if (error) return make_errno_status(error.value(), "cannot create a directory in $TMPDIR");
  options.directory = fs::absolute(parent / ("handoff-" + generate_random_hex(4)), error);
  options.scheduler_arguments.emplace_back("--http=off");
  options.scheduler_arguments.emplace_back("--fixed-workers");
  std::unique_ptr<TemporaryCluster> cluster(new TemporaryCluster);
  cluster->access_ = generate_loopback_access();
  HANDOFF_ASSIGN_OR_RETURN(cluster->launcher_socket_, start_launcher(options, &cluster->access_, {}));
  cluster->directory_ = options.directory;
  // The thread inherits the mask, and must not receive the signals that the command waits for.
  sigset_t all_signals, signal_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &signal_mask);
  cluster->watcher_ = std::jthread(&TemporaryCluster::watch_launcher, cluster.get());
  pthread_sigmask(SIG_SETMASK, &signal_mask, nullptr);
  return cluster;
}

void TemporaryCluster::watch_launcher() {
  pollfd closure{launcher_socket_.get(), POLLRDHUP};
  TEMP_FAILURE_RETRY(poll(&closure, 1, -1));
  if (is_stopping_) return;
  has_lost_launcher_ = true;
  kill(getpid(), SIGTERM);
}

std::optional<std::string> TemporaryCluster::read_failure() const {
  std::string message = receive_launcher_message(launcher_socket_.get(), MSG_DONTWAIT);
  if (message.empty() && has_lost_launcher_) message = "its launcher process was killed";
  return message.empty() ? std::nullopt : std::optional("the temporary cluster failed: " + message);
}

void TemporaryCluster::stop() const {
  is_stopping_ = true;
  shutdown(launcher_socket_.get(), SHUT_WR);
  wait_for_end_of_stream(launcher_socket_.get());
  if (has_lost_launcher_) remove_recursively(directory_).IgnoreError();
}

}  // namespace handoff
