#include "runtime/supervisor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/log.h"
#include "runtime/process_tree.h"

namespace handoff::worker {
namespace {

// A process outside its task's process group can fork while it is being signaled, so the signals are repeated. New
// process groups are searched for at the same interval.
constexpr TimeUs kScanIntervalUs = 250 * kMillisecond;
// The deadline with which a worker announces its exit.
constexpr TimeUs kExitDeadlineUs = -1;
constexpr int kKillRoundCount = 3;

// The last close of one end signals the owner of the other. Both ends are armed, because the order is unspecified.
absl::Status append_kill_sockets(std::vector<FileDescriptor>& descriptors) {
  int sockets[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets) != 0) {
    return make_errno_status(errno, "cannot create a socket pair for each of --cpus");
  }
  for (const int socket : sockets) descriptors.emplace_back(socket);
  for (const int socket : sockets) {
    if (::fcntl(socket, F_SETSIG, SIGKILL) != 0 || ::fcntl(socket, F_SETFL, O_ASYNC) != 0) {
      return make_errno_status(errno, "cannot set F_SETSIG and O_ASYNC on a socket");
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::unique_ptr<Supervisor>> Supervisor::start(size_t slot_count, const ProcessTags& tags) {
  const size_t size_bytes = sizeof(std::atomic<TimeUs>) + slot_count * sizeof(std::atomic<pid_t>);
  void* memory = ::mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_errno_status(errno, "cannot map the supervisor's table");
  std::unique_ptr<Supervisor> supervisor(new Supervisor(tags));
  supervisor->shared_memory_ = {static_cast<std::byte*>(memory), size_bytes};
  supervisor->deadline_us_ = new (memory) std::atomic<TimeUs>(0);
  supervisor->slots_ = {new (supervisor->deadline_us_ + 1) std::atomic<pid_t>[slot_count], slot_count};
  for (size_t index = 0; index < slot_count; ++index) {
    HANDOFF_RETURN_IF_ERROR(append_kill_sockets(supervisor->kill_sockets_));
  }

  int sockets[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, sockets) != 0) {
    return make_errno_status(errno, "cannot create the supervisor's socket");
  }
  supervisor->socket_.reset(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  const pid_t worker = ::getpid();
  const pid_t process_id = ::fork();
  if (process_id < 0) return make_errno_status(errno, "cannot fork the supervisor");
  if (process_id == 0) {
    supervisor->socket_.reset();
    supervisor->supervise(child_socket.get(), worker);
  }
  supervisor->process_id_ = process_id;
  return supervisor;
}

void Supervisor::kill_abandoned_tasks(const ProcessTags& tags) {
  for (int round = 0; round < kKillRoundCount; ++round) {
    for (pid_t process : list_process_trees(tags.list_processes())) ::kill(process, SIGKILL);
  }
}

Supervisor::~Supervisor() {
  deadline_us_->store(kExitDeadlineUs);
  socket_.reset();
  if (process_id_ != 0) {
    ::kill(process_id_, SIGCONT);
    ::waitpid(process_id_, nullptr, 0);
  }
  ::munmap(shared_memory_.data(), shared_memory_.size());
}

void Supervisor::set_deadline(TimeUs deadline_us) {
  deadline_us_->store(deadline_us);
  // If the socket is full, the supervisor already has a wakeup pending.
  ::send(socket_.get(), "", 1, MSG_NOSIGNAL);
}

void Supervisor::supervise(int socket, pid_t worker) const {
  // In a session of its own, it is out of reach of signals for the worker's process group or terminal.
  ::setsid();
  ::prctl(PR_SET_NAME, "task-supervisor");  // Without "handoff", so that `pkill -KILL handoff` ends the tasks too.
  sigset_t all_signals;
  sigfillset(&all_signals);
  ::sigprocmask(SIG_BLOCK, &all_signals, nullptr);
  const int timer = ::timerfd_create(CLOCK_BOOTTIME, 0);
  bool is_frozen = false;
  std::map<pid_t, std::vector<FileDescriptor>> group_sockets;
  TimeUs next_scan_us = 0;
  char buffer[256];
  while (timer >= 0 && (::read(socket, buffer, sizeof(buffer)) > 0 || errno == EAGAIN)) {
    const TimeUs deadline_us = deadline_us_->load();
    const bool was_frozen = std::exchange(is_frozen, get_time_us() >= deadline_us);
    if (is_frozen || was_frozen) signal_tasks(is_frozen ? SIGSTOP : SIGCONT, worker);
    if (get_time_us() >= next_scan_us) {
      update_group_sockets(worker, group_sockets);
      next_scan_us = get_time_us() + kScanIntervalUs;
    }
    const TimeUs wakeup_us = is_frozen ? next_scan_us : std::min(deadline_us, next_scan_us);
    const itimerspec expiry{.it_value = {wakeup_us / kSecond, wakeup_us % kSecond * 1000}};
    ::timerfd_settime(timer, TFD_TIMER_ABSTIME, &expiry, nullptr);
    pollfd descriptors[] = {{socket, POLLIN, 0}, {timer, POLLIN, 0}};
    ::poll(descriptors, std::size(descriptors), -1);
    errno = 0;
  }
  for (int round = 0; round < kKillRoundCount; ++round) signal_tasks(SIGKILL, worker);
  if (timer >= 0 && deadline_us_->load() != kExitDeadlineUs) {
    log_error("the worker with process_id={} was killed or has crashed; its supervisor has killed its tasks", worker);
  }
  ::_exit(0);
}

std::set<pid_t> Supervisor::list_sessions() const {
  std::set<pid_t> sessions;
  for (const std::atomic<pid_t>& slot : slots_) {
    if (const pid_t leader = slot.load(); leader != 0) sessions.insert(leader);
  }
  return sessions;
}

void Supervisor::update_group_sockets(pid_t worker, std::map<pid_t, std::vector<FileDescriptor>>& group_sockets) const {
  std::erase_if(group_sockets, [](const auto& entry) { return ::kill(-entry.first, 0) != 0 && errno == ESRCH; });
  const std::set<pid_t> sessions = list_sessions();
  if (sessions.empty() || ::getppid() != worker) return;
  // A task's first process is in the worker's session and group until it calls setsid.
  const std::set<pid_t> other_sessions = {-1, ::getsid(worker), ::getpid()};
  for (pid_t process : list_process_trees({worker})) {
    if (other_sessions.contains(::getsid(process))) continue;
    const pid_t group = ::getpgid(process);
    if (group <= 0 || sessions.contains(group) || group_sockets.contains(group)) continue;
    std::vector<FileDescriptor> sockets;
    if (!append_kill_sockets(sockets).ok()) return;
    for (const FileDescriptor& socket : sockets) ::fcntl(socket.get(), F_SETOWN, -group);
    group_sockets.emplace(group, std::move(sockets));
  }
}

void Supervisor::signal_tasks(int signal_number, pid_t worker) const {
  const std::set<pid_t> sessions = list_sessions();
  // Stopping the groups first keeps the trees intact while they are listed.
  for (pid_t leader : sessions) ::kill(-leader, signal_number == SIGKILL ? SIGSTOP : signal_number);
  std::vector<pid_t> roots = list_session_members(sessions);
  std::ranges::copy(tags_.list_processes(), std::back_inserter(roots));
  // The worker adopts the orphans of its tasks, including those that have changed both their session and their tag.
  if (::getppid() == worker) roots.push_back(worker);
  for (pid_t process : list_process_trees(std::move(roots))) {
    if (process != worker && process != ::getpid()) ::kill(process, signal_number);
  }
  for (pid_t leader : sessions) ::kill(-leader, signal_number);
}

}  // namespace handoff::worker
