#include "cli/cluster_launcher.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <set>
#include <thread>

#include "base/file.h"
#include "cli/local_cluster.h"
#include "cli/process.h"
#include "client/scheduler_client.h"
#include "net/socket.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

constexpr TimeUs kStartTimeoutUs = 120 * kSecond;
constexpr TimeUs kExitTimeoutUs = 10 * kSecond;
constexpr std::string_view kReadyMessage = "ready";
constexpr size_t kMaxMessageBytes = 4096;
constexpr int kStopRequestTimeoutMs = 10'000;

// The wait for a long lease would outlast kStartTimeoutUs, and the next start would begin it again.
bool has_worker_started(const pb::WorkerStatus& worker) {
  return worker.state() == "active" || worker.awaited_lease_seconds() * kSecond > kStartTimeoutUs / 2.0;
}

// Returns whether `condition` became true within `timeout_us`.
bool wait_until(const std::function<bool()>& condition, TimeUs timeout_us) {
  const TimeUs start_us = get_time_us();
  while (!condition()) {
    const TimeUs elapsed_us = get_time_us() - start_us;
    if (elapsed_us > timeout_us) return false;
    std::this_thread::sleep_for(std::chrono::microseconds(std::clamp<TimeUs>(elapsed_us / 16, 500, 50 * kMillisecond)));
  }
  return true;
}

// Binds `address` without listening, and stores the actual port. The scheduler can still listen there, but the kernel
// gives the port to no other socket. Fails if something listens there or if the host is another machine.
absl::StatusOr<FileDescriptor> reserve_port(Address* address) {
  asio::io_context io_context;
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, resolve_address(io_context, *address));
  absl::StatusOr<FileDescriptor> reservation = open_bound_socket(endpoints.front());
  HANDOFF_RETURN_IF_ERROR(add_context(reservation.status(), "cannot listen on " + format_address(*address)));
  address->port = get_socket_address(reservation->get()).port;
  return reservation;
}

// Returns the value of --protect that the cluster can meet. Workers of other machines may join one that has a public
// address, so it never goes without second copies.
const char* choose_protection_mode(uint32_t worker_count, const Access& access) {
  if (worker_count == 0) return "machine";
  return worker_count == 1 && is_loopback_host(access.schedulers.front().host) ? "none" : "worker";
}

class Launcher {
 public:
  Launcher(const LocalClusterOptions& options, const Access& access) : options_(options), client_(access) {}

  absl::Status start_processes(const Access& access) {
    // The target of a link may be the access file of another cluster.
    HANDOFF_RETURN_IF_ERROR(
        write_access_file(get_cluster_access_path(options_.directory), access, /*follows_link=*/false));
    // The supervisors and tasks of a killed worker become children, so their exit can be awaited.
    prctl(PR_SET_CHILD_SUBREAPER, 1);
    for (size_t index = 0; index < access.schedulers.size(); ++index) {
      std::vector<std::string> arguments = options_.scheduler_arguments;
      // A later --protect among the user's options overrides this one.
      arguments.insert(arguments.begin(),
                       {"scheduler", "--state-directory", options_.directory / get_scheduler_name(index), "--protect",
                        choose_protection_mode(options_.worker_count, access)});
      if (access.is_group()) arguments.insert(arguments.end(), {"--listen", format_address(access.schedulers[index])});
      HANDOFF_ASSIGN_OR_RETURN(const pid_t id, spawn_child(get_scheduler_name(index), arguments));
      scheduler_ids_.insert(id);
    }
    HANDOFF_RETURN_IF_ERROR(wait_for_workers(0));
    const std::string cpus = fmt::to_string(options_.cpus != 0 ? options_.cpus : get_cpu_share(options_.worker_count));
    for (uint32_t index = 0; index < options_.worker_count; ++index) {
      const std::string name = fmt::format("worker-{}", index);
      std::vector<std::string> arguments = options_.worker_arguments;
      arguments.insert(arguments.begin(), {"worker", "--directory", options_.directory / name, "--name", name, "--cpus",
                                           cpus, "--listen", format_address({access.schedulers.front().host, 0})});
      for (const auto& [resource, count] : options_.resources) {
        if (index == 0) arguments.push_back(fmt::format("--resource={}={}", resource, count));
      }
      HANDOFF_RETURN_IF_ERROR(spawn_child(name, arguments).status());
    }
    return wait_for_workers(options_.worker_count);
  }

  // With no job left, a drain only completes pending deletes. Otherwise the workers keep their data for the next start.
  void drain_idle_workers() {
    pb::ClientRequest request;
    request.mutable_jobs();
    const absl::StatusOr<pb::ClientReply> reply = client_.call(request);
    if (!reply.ok() || !std::ranges::all_of(reply->jobs(), has_job_ended) ||
        std::ranges::any_of(reply->jobs(), is_job_held))
      return;
    for (const auto& [id, log_path] : children_) {
      if (!scheduler_ids_.contains(id)) kill(id, SIGTERM);
    }
    wait_until([&] { return !reap_children() || children_.size() == scheduler_ids_.size(); }, kExitTimeoutUs);
  }

  // The scheduler ends first, so that it records no loss of a worker. Both programs recover from SIGKILL at any point.
  void kill_processes() {
    for (const pid_t id : scheduler_ids_) kill(id, SIGKILL);
    for (const auto& [id, log_path] : children_) kill(id, SIGKILL);
    wait_until([&] { return !reap_children(); }, kExitTimeoutUs);
  }

  // Returns whether any child is left.
  bool reap_children() {
    pid_t id = 0;
    while ((id = waitpid(-1, nullptr, WNOHANG)) > 0) {
      if (auto child = children_.extract(id)) exited_log_path_ = child.mapped();
      scheduler_ids_.erase(id);
    }
    return id == 0;
  }

  // Fails once the scheduler or every worker has exited.
  absl::Status check_processes() {
    reap_children();
    return !scheduler_ids_.empty() && children_.size() > scheduler_ids_.size() ? absl::OkStatus()
                                                                               : describe_last_exit();
  }

 private:
  absl::StatusOr<pid_t> spawn_child(const std::string& name, std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--access", get_cluster_access_path(options_.directory)});
    const fs::path log_path = options_.directory / (name + ".log");
    HANDOFF_ASSIGN_OR_RETURN(const pid_t id, spawn_handoff(arguments, log_path, ChildLifetime::kBoundToParent,
                                                           /*passes_credentials=*/arguments.front() == "worker"));
    children_[id] = log_path;
    return id;
  }

  absl::Status wait_for_workers(uint32_t count) {
    pb::ClientRequest request;
    request.mutable_workers();
    const auto is_settled = [&] {
      reap_children();
      if (!exited_log_path_.empty()) return true;
      const absl::StatusOr<pb::ClientReply> reply = client_.call(request);
      return reply.ok() && std::ranges::count_if(reply->workers(), has_worker_started) >= count;
    };
    if (!wait_until(is_settled, kStartTimeoutUs)) {
      return absl::DeadlineExceededError(fmt::format("the cluster is not active after {} s; its logs are in {}",
                                                     kStartTimeoutUs / kSecond, options_.directory.string()));
    }
    return exited_log_path_.empty() ? absl::OkStatus() : describe_last_exit();
  }

  absl::Status describe_last_exit() const {
    const std::string log = read_file(exited_log_path_).value_or("");
    return absl::AbortedError(fmt::format("{} exited; {} ends with:\n{}", exited_log_path_.stem().string(),
                                          exited_log_path_.string(),
                                          log.substr(log.size() - std::min(log.size(), 1000UL))));
  }

  const LocalClusterOptions& options_;
  SchedulerClient client_;
  std::set<pid_t> scheduler_ids_;       // Those among the children.
  std::map<pid_t, fs::path> children_;  // With their logs.
  fs::path exited_log_path_;
};

// Blocks until a process of this user or of root connects to `listener`, and sends this cluster's directory id or none.
// The connection stays open until the exit.
void wait_for_stop_request(int listener, const std::string& directory_id, Launcher& launcher) {
  while (true) {
    launcher.reap_children();
    pollfd request{listener, POLLIN};
    if (poll(&request, 1, 1000) <= 0) continue;
    FileDescriptor connection(accept4(listener, nullptr, nullptr, SOCK_CLOEXEC));
    ucred peer{};
    socklen_t size = sizeof(peer);
    if (getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) continue;
    if (peer.uid != geteuid() && peer.uid != 0) continue;
    pollfd message{connection.get(), POLLIN};
    poll(&message, 1, kStopRequestTimeoutMs);
    if (const std::string id = receive_launcher_message(connection.get(), MSG_DONTWAIT);
        !id.empty() && id != directory_id) {
      write_all(connection.get(), "other directory").IgnoreError();
      continue;
    }
    connection.release();
    return;
  }
}

// Blocks until the parent closes `parent_socket`. Nothing restarts a process of a temporary cluster, so the parent is
// told to stop waiting for a cluster that cannot continue.
void watch_temporary_cluster(int parent_socket, Launcher& launcher) {
  const pid_t parent_id = getppid();
  for (pollfd closure{parent_socket, POLLIN}; poll(&closure, 1, 200) <= 0;) {
    const absl::Status status = launcher.check_processes();
    if (status.ok()) continue;
    if (write_all(parent_socket, get_message(status)).ok()) kill(parent_id, SIGTERM);
    break;
  }
  wait_for_end_of_stream(parent_socket);
}

// Reports the outcome of the start on `parent_socket`. A temporary cluster has no `stop_listener`.
[[noreturn]] void run_launcher(const LocalClusterOptions& options, const Access& access, int parent_socket,
                               int stop_listener) {
  setsid();
  const int null_descriptor = open("/dev/null", O_RDWR | O_CLOEXEC);
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null_descriptor, descriptor);
  const bool is_temporary = stop_listener < 0;
  if (is_temporary) {
    // A batch system signals every process of a job, and this one must outlive the others to remove the directory.
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal_number : {SIGTERM, SIGINT, SIGHUP, SIGPIPE}) sigaddset(&signals, signal_number);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  }
  // Only the process that removes the directory creates it, so that no signal to the parent can leave it behind.
  if (is_temporary && mkdir(options.directory.c_str(), S_IRWXU) != 0) {
    const absl::Status status = make_errno_status(errno, "cannot create " + options.directory.string());
    write_all(parent_socket, get_message(status)).IgnoreError();
    _exit(0);
  }
  Launcher launcher(options, access);
  const absl::Status status = launcher.start_processes(access);
  const bool is_reported = write_all(parent_socket, status.ok() ? kReadyMessage : get_message(status)).ok();
  if (status.ok() && is_temporary) {
    watch_temporary_cluster(parent_socket, launcher);
  } else if (status.ok() && is_reported) {
    wait_for_stop_request(stop_listener, get_directory_id(options.directory), launcher);
    launcher.drain_idle_workers();
  }
  launcher.kill_processes();
  if (is_temporary) remove_recursively(options.directory).IgnoreError();
  // The name must be free before `cluster stop` sees the exit.
  close(stop_listener);
  _exit(0);
}

}  // namespace

absl::StatusOr<FileDescriptor> start_launcher(const LocalClusterOptions& options, Access* access,
                                              const FileDescriptor& stop_listener) {
  std::vector<FileDescriptor> reservations;
  for (Address& address : access->schedulers) {
    HANDOFF_ASSIGN_OR_RETURN(reservations.emplace_back(), reserve_port(&address));
  }
  int sockets[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets) != 0)
    return make_errno_status(errno, "socketpair");
  FileDescriptor own_socket(sockets[0]);
  FileDescriptor launcher_socket(sockets[1]);
  const pid_t launcher_id = fork();
  if (launcher_id < 0) return make_errno_status(errno, "fork");
  if (launcher_id == 0) {
    std::vector<int> kept_descriptors = {launcher_socket.get(), stop_listener.get()};
    for (const FileDescriptor& reservation : reservations) kept_descriptors.push_back(reservation.get());
    close_other_descriptors(kept_descriptors);
    run_launcher(options, *access, launcher_socket.get(), stop_listener.get());
  }
  launcher_socket.reset();
  const std::string message = receive_launcher_message(own_socket.get(), 0);
  if (message == kReadyMessage) return own_socket;
  waitpid(launcher_id, nullptr, 0);
  return absl::AbortedError("cannot start the local cluster: " + message);
}

std::string get_directory_id(const fs::path& directory) {
  struct stat status {};
  return stat(directory.c_str(), &status) == 0 ? fmt::format("{}:{}", status.st_dev, status.st_ino) : "";
}

std::string receive_launcher_message(int socket, int flags) {
  std::string message(kMaxMessageBytes, '\0');
  message.resize(std::max<ssize_t>(0, TEMP_FAILURE_RETRY(recv(socket, message.data(), message.size(), flags))));
  return message;
}

void wait_for_end_of_stream(int descriptor) {
  char byte = 0;
  while (TEMP_FAILURE_RETRY(read(descriptor, &byte, 1)) > 0) {
  }
}

}  // namespace handoff
