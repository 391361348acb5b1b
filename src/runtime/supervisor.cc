#include "runtime/supervisor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/file.h"
#include "base/log.h"
#include "base/shortage.h"
#include "runtime/task_pauser.h"
#include "runtime/thread_priority.h"

namespace handoff::worker {
namespace {

// A process outside its task's process group can fork while it is being signaled, so the signals are repeated. New
// process groups are searched for at the same interval.
constexpr TimeUs kScanIntervalUs = 250 * kMillisecond;
// The deadline with which a worker announces its exit.
constexpr TimeUs kExitDeadlineUs = -1;
// A scan misses the child of a process that forks and exits meanwhile, so this many in a row must find no task.
constexpr int kEmptyScanCount = 3;
// Less than the time for which the next worker waits for the directory lock.
constexpr TimeUs kKillTimeoutUs = kSecond;
// The kill sockets of process groups leave these to the scans of /proc.
constexpr size_t kSpareDescriptorCount = 16;
// The time to stop the tasks in order: half of the fifth of a lease that precedes their reassignment, within these
// bounds. Tasks that are filling the disk get the lower one.
constexpr int kPauseTimeoutDivisor = 10;
constexpr TimeUs kMinPauseTimeoutUs = 20 * kMillisecond;
constexpr TimeUs kMaxPauseTimeoutUs = kSecond;
constexpr int kTerminationSignals[] = {SIGTERM, SIGINT, SIGHUP};

// The last close of the socket's peer sends `signal_number` to the socket's owner.
absl::Status set_close_signal(int socket, int signal_number) {
  if (::fcntl(socket, F_SETSIG, signal_number) == 0 && ::fcntl(socket, F_SETFL, O_ASYNC | O_NONBLOCK) == 0) {
    return absl::OkStatus();
  }
  return make_errno_status(errno, "cannot set F_SETSIG and O_ASYNC on a socket");
}

// Both ends are armed, because the order in which a process that has both closes them is unspecified.
absl::Status append_kill_sockets(std::vector<FileDescriptor>& descriptors) {
  int sockets[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets) != 0) {
    return make_errno_status(errno, "cannot create two socket pairs for each of --cpus");
  }
  for (const int socket : sockets) descriptors.emplace_back(socket);
  for (const int socket : sockets) HANDOFF_RETURN_IF_ERROR(set_close_signal(socket, SIGKILL));
  return absl::OkStatus();
}

itimerspec make_expiry(TimeUs time_us) { return {.it_value = {time_us / kSecond, time_us % kSecond * 1000}}; }

}  // namespace

absl::StatusOr<std::unique_ptr<Supervisor>> Supervisor::start(size_t task_count, const ProcessTags& tags,
                                                              FreeSpace& free_space, ExitHandler on_exit) {
  const size_t slot_count = task_count + 1;
  const size_t size_bytes = sizeof(SharedState) + slot_count * (sizeof(std::atomic<pid_t>) + sizeof(std::atomic<bool>));
  void* memory = ::mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_errno_status(errno, "cannot map the supervisor's table");
  std::unique_ptr<Supervisor> supervisor(new Supervisor(tags, std::move(on_exit)));
  supervisor->worker_ = ::getpid();
  supervisor->foreign_processes_ = ForeignProcesses::record_descendants();
  supervisor->shared_memory_ = {static_cast<std::byte*>(memory), size_bytes};
  supervisor->shared_ = new (memory) SharedState;
  supervisor->slots_ = {new (supervisor->shared_ + 1) std::atomic<pid_t>[slot_count], slot_count};
  supervisor->short_writes_ = {new (supervisor->slots_.data() + slot_count) std::atomic<bool>[slot_count], slot_count};
  std::vector<FileDescriptor> supervisor_ends;
  for (size_t index = 0; index < slot_count; ++index) {
    HANDOFF_RETURN_IF_ERROR(append_kill_sockets(supervisor->kill_sockets_));
    HANDOFF_RETURN_IF_ERROR(append_kill_sockets(supervisor->kill_sockets_));
    supervisor_ends.push_back(std::move(supervisor->kill_sockets_.back()));
    supervisor->kill_sockets_.pop_back();
  }

  int sockets[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, sockets) != 0) {
    return make_errno_status(errno, "cannot create the supervisor's socket");
  }
  supervisor->socket_.reset(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  ::fcntl(sockets[0], F_SETOWN, supervisor->worker_);
  HANDOFF_RETURN_IF_ERROR(set_close_signal(sockets[0], SIGCONT));
  const pid_t process_id = ::fork();
  if (process_id < 0) return make_errno_status(errno, "cannot fork the supervisor");
  if (process_id == 0) supervisor->supervise(child_socket.get(), free_space);
  supervisor->process_id_ = process_id;
  HANDOFF_ASSIGN_OR_RETURN(supervisor->status_file_, open_file(fmt::format("/proc/{}/status", process_id), O_RDONLY));
  return supervisor;
}

void Supervisor::kill_abandoned_tasks(const ProcessTags& tags) { Supervisor(tags, nullptr).kill_tasks(); }

Supervisor::~Supervisor() {
  if (shared_ == nullptr) return;
  shared_->deadline_us.store(kExitDeadlineUs);
  socket_.reset();
  if (process_id_ != 0) {
    ::kill(process_id_, SIGCONT);
    int status = 0;
    ::waitpid(process_id_, &status, 0);
    if (WIFSIGNALED(status)) on_exit_(kill_tasks());
  }
  ::munmap(shared_memory_.data(), shared_memory_.size());
}

void Supervisor::set_deadline(TimeUs deadline_us) {
  shared_->deadline_us.store(deadline_us);
  // If the socket is full, the supervisor already has a wakeup pending.
  ::send(socket_.get(), "", 1, MSG_NOSIGNAL);
}

bool Supervisor::was_signaled_since(TimeUs time_us) const {
  // The supervisor may not have run since the signal. It records one before it takes it, hence this order.
  char text[16 << 10];
  const ssize_t size_bytes = ::pread(status_file_.get(), text, sizeof(text) - 1, 0);
  text[std::max<ssize_t>(size_bytes, 0)] = '\0';
  constexpr std::string_view kLabel = "\nShdPnd:";
  const size_t offset = std::string_view(text).find(kLabel);
  const uint64_t mask =
      offset == std::string_view::npos ? 0 : std::strtoull(text + offset + kLabel.size(), nullptr, 16);
  const auto is_pending = [mask](int signal_number) { return (mask >> (signal_number - 1) & 1) != 0; };
  return std::ranges::any_of(kTerminationSignals, is_pending) || shared_->signaled_at_us >= time_us;
}

void Supervisor::record_signals(int signals) {
  shared_->signaled_at_us = get_time_us();
  signalfd_siginfo information;
  while (::read(signals, &information, sizeof(information)) > 0) shared_->signaled_at_us = get_time_us();
}

void Supervisor::supervise(int socket, FreeSpace& free_space) {
  socket_.reset();
  // In a session of its own, it is out of reach of signals for the worker's process group or terminal.
  ::setsid();
  ::prctl(PR_SET_NAME, "task-supervisor");  // Without "handoff", so that `pkill -KILL handoff` ends the tasks too.
  ::prctl(PR_SET_PDEATHSIG, SIGCONT);
  sigset_t all_signals;
  sigfillset(&all_signals);
  ::sigprocmask(SIG_BLOCK, &all_signals, nullptr);
  auto watchdog = std::make_unique<DiskWatchdog>(shared_->disk_allowance, free_space,
                                                 std::bind_front(&Supervisor::list_task_roots, this));
  enforce_lease(socket, *watchdog);
  const bool are_tasks_gone = kill_tasks();
  if (shared_->deadline_us.load() != kExitDeadlineUs) {
    const AsyncLogScope async_log;
    log_error("the worker with process_id={} was killed or has crashed; its supervisor has killed its tasks", worker_);
  }
  watchdog.reset();
  ::closefrom(STDERR_FILENO + 1);
  on_exit_(are_tasks_gone);
  ::_exit(0);
}

void Supervisor::enforce_lease(int socket, const DiskWatchdog& watchdog) {
  const int timer = ::timerfd_create(CLOCK_BOOTTIME, 0);
  // Resumes this process in time for the deadline if it is stopped.
  timer_t resume_timer{};
  sigevent resume_event{.sigev_signo = SIGCONT, .sigev_notify = SIGEV_SIGNAL};
  sigset_t termination_signals;
  sigemptyset(&termination_signals);
  for (const int signal_number : kTerminationSignals) sigaddset(&termination_signals, signal_number);
  const int signals = ::signalfd(-1, &termination_signals, SFD_NONBLOCK);
  if (timer < 0 || signals < 0 || ::timer_create(CLOCK_BOOTTIME, &resume_event, &resume_timer) != 0) {
    log_error("{}", get_message(make_errno_status(errno, "the supervisor cannot create its timers and its signalfd")));
    ::_exit(1);
  }
  bool is_disk_pause = false;
  TaskPauser pauser([&] { return list_pausable_processes(/*is_urgent=*/is_disk_pause); },
                    std::bind_front(&Supervisor::kill_after_short_write, this));
  ThreadPriority priority;  // Each millisecond before a pause lets a task write megabytes.
  TimeUs last_deadline_us = 0;
  TimeUs pause_timeout_us = kMinPauseTimeoutUs;
  TimeUs next_scan_us = 0;
  char buffer[256];
  while (::read(socket, buffer, sizeof(buffer)) > 0 || errno == EAGAIN) {
    const TimeUs deadline_us = shared_->deadline_us.load();
    const TimeUs now_us = get_time_us();
    const bool is_frozen = watchdog.should_freeze_tasks() || now_us >= deadline_us;
    shared_->is_frozen = is_frozen;
    if (is_frozen) shared_->frozen_at_us = now_us;
    if (std::exchange(last_deadline_us, deadline_us) < deadline_us) {
      pause_timeout_us =
          std::clamp((deadline_us - now_us) / kPauseTimeoutDivisor, kMinPauseTimeoutUs, kMaxPauseTimeoutUs);
    }
    itimerspec resume_expiry = make_expiry(is_frozen ? now_us + kScanIntervalUs : deadline_us);
    resume_expiry.it_interval = make_expiry(kScanIntervalUs).it_value;
    ::timer_settime(resume_timer, TIMER_ABSTIME, &resume_expiry, nullptr);
    is_disk_pause = is_frozen && now_us < deadline_us;
    if (now_us >= deadline_us) priority.drop_priority();  // That pause can take kMaxPauseTimeoutUs.
    is_frozen ? pauser.pause_tasks(is_disk_pause ? kMinPauseTimeoutUs : pause_timeout_us) : pauser.resume_tasks();
    if (get_time_us() >= next_scan_us) {
      update_group_sockets();
      next_scan_us = get_time_us() + kScanIntervalUs;
    }
    const itimerspec expiry = make_expiry(is_frozen ? next_scan_us : std::min(deadline_us, next_scan_us));
    ::timerfd_settime(timer, TFD_TIMER_ABSTIME, &expiry, nullptr);
    pollfd descriptors[] = {
        {signals, POLLIN, 0}, {socket, POLLIN, 0}, {timer, POLLIN, 0}, {watchdog.get_descriptor(), POLLIN, 0}};
    priority.update_priority();
    ::poll(descriptors, std::size(descriptors), -1);
    if (descriptors[0].revents != 0) record_signals(signals);
    errno = 0;
  }
}

ProcessSet Supervisor::list_sessions() const {
  ProcessSet sessions;
  for (const std::atomic<pid_t>& slot : slots_) {
    if (const pid_t leader = slot.load(); leader != 0) sessions.insert(leader);
  }
  return sessions;
}

std::vector<pid_t> Supervisor::list_task_roots() const {
  // The kernel gives orphans to the worker's main thread, and other threads start the tasks.
  std::vector<pid_t> roots =
      parse_process_ids(read_file(fmt::format("/proc/{0}/task/{0}/children", worker_)).value_or(""));
  std::erase_if(roots, [this](pid_t root) { return root == ::getpid() || foreign_processes_.contains_process(root); });
  for (const pid_t leader : list_sessions()) {
    if (std::ranges::find(roots, leader) == roots.end()) roots.push_back(leader);
  }
  return roots;
}

void Supervisor::update_group_sockets() {
  std::erase_if(group_sockets_, [](const auto& entry) { return ::kill(-entry.first, 0) != 0 && errno == ESRCH; });
  const ProcessSet sessions = list_sessions();
  if (sessions.empty() || ::getppid() != worker_) return;
  // A task's first process is in the worker's session and group until it calls setsid.
  const ProcessSet other_sessions = {-1, ::getsid(worker_), ::getpid()};
  for (pid_t process : foreign_processes_.list_own_processes(worker_)) {
    if (other_sessions.contains(::getsid(process))) continue;
    const pid_t group = ::getpgid(process);
    if (group <= 0 || sessions.contains(group) || group_sockets_.contains(group)) continue;
    std::vector<FileDescriptor> sockets;
    // A new descriptor has the lowest free number.
    if (!append_kill_sockets(sockets).ok() || sockets.back().get() + kSpareDescriptorCount >= get_descriptor_limit())
      return;
    for (const FileDescriptor& socket : sockets) ::fcntl(socket.get(), F_SETOWN, -group);
    group_sockets_.emplace(group, std::move(sockets));
  }
}

ProcessSet Supervisor::list_task_processes() const {
  const ProcessSet sessions = list_sessions();
  std::vector<pid_t> roots = list_all_processes();
  std::erase_if(roots, [&](pid_t process) {
    return !tags_.find_slot(process) && !sessions.contains(::getsid(process)) &&
           !group_sockets_.contains(::getpgid(process));
  });
  ProcessSet processes = list_process_trees(std::move(roots));
  // The worker adopts the orphans of its tasks, including those that have changed both their session and their tag.
  if (worker_ != 0 && (::getppid() == worker_ || ::getpid() == worker_))
    processes.merge(foreign_processes_.list_own_processes(worker_));
  processes.erase(worker_);
  processes.erase(::getpid());
  return processes;
}

ProcessSet Supervisor::list_pausable_processes(bool is_urgent) const {
  ProcessSet processes = is_urgent ? list_process_trees(list_task_roots()) : list_task_processes();
  // These are known without a descriptor.
  processes.merge(list_sessions());
  // The worker blocks on the child that mounts an overlay, and no command runs in the worker's session.
  std::erase_if(processes, [this](pid_t process) { return ::getsid(process) == ::getsid(worker_); });
  return processes;
}

void Supervisor::kill_after_short_write(pid_t process) const {
  // An ancestor identifies a process that has changed both its tag and its session.
  for (pid_t ancestor = process; ancestor > 1 && ancestor != worker_; ancestor = read_parent(ancestor)) {
    const size_t session_index = std::find(slots_.begin(), slots_.end(), ::getsid(ancestor)) - slots_.begin();
    const size_t index = tags_.find_slot(ancestor).value_or(session_index);
    const pid_t leader = index < slots_.size() ? slots_[index].load() : 0;
    if (leader == 0) continue;
    short_writes_[index] = true;
    ::kill(-leader, SIGKILL);
    break;
  }
  ::kill(process, SIGKILL);
}

bool Supervisor::kill_tasks() const {
  const TimeUs deadline_us = get_time_us() + kKillTimeoutUs;
  for (int empty_scan_count = 0; empty_scan_count < kEmptyScanCount;) {
    const ShortageScope shortage(0);
    const ProcessSet sessions = list_sessions();
    // Stopping the groups first keeps the trees intact while they are listed.
    for (pid_t leader : sessions) ::kill(-leader, SIGSTOP);
    const ProcessSet processes = list_task_processes();
    for (pid_t process : processes) ::kill(process, SIGKILL);
    for (pid_t leader : sessions) ::kill(-leader, SIGKILL);
    if (std::ranges::all_of(processes, has_exited) && shortage.get_status().ok()) {
      ++empty_scan_count;
      continue;
    }
    if (get_time_us() >= deadline_us) return false;
    empty_scan_count = 0;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

}  // namespace handoff::worker
