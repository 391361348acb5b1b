#include "runtime/task_pauser.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <ranges>
#include <thread>

#include "base/shortage.h"

namespace handoff::worker {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(1);
// A runnable thread may have been woken inside a write. After this much CPU time without blocking, it is computing.
constexpr TimeUs kComputingCpuTimeUs = 5 * kMillisecond;
// Beside a blocked writer, a thread may sleep in a polling loop, as in htslib. One that sleeps longer may be about to
// act.
constexpr TimeUs kMaxPollIntervalUs = 50 * kMillisecond;
constexpr TimeUs kMinObservationUs = 200 * kMillisecond;
// The other threads of a blocked writer may fill their queues and serve their timers: for this much CPU time, plus a
// fraction of the time that has passed.
constexpr TimeUs kBlockedCpuTimeUs = 500 * kMillisecond;
constexpr int kBlockedCpuDivisor = 50;
// A reader that stops late lets its writer advance once.
constexpr int kMaxProgressCount = 1;
// script(1) and su(1) stop themselves when they read the SIGCHLD of the pause, which is after their own SIGCONT.
constexpr TimeUs kResumeRepeatUs = 10 * kSecond;

// The reader of a TCP socket or of a terminal may be outside the task, so their writers do not count.
bool has_blocked_writer(const ThreadStates& threads) {
  return std::ranges::any_of(threads, [](const auto& entry) {
    return entry.second.activity == ThreadActivity::kWritingPipe ||
           entry.second.activity == ThreadActivity::kWritingSocket;
  });
}

// Returns a number that changes if the threads write. The bytes of send(2) are not counted, but its wakeups are.
uint64_t count_progress(const ThreadStates& threads) {
  uint64_t count = 0;
  for (const auto& [id, thread] : threads) {
    count += thread.written_bytes + (thread.activity == ThreadActivity::kWritingSocket ? thread.sleep_count : 0);
  }
  return count;
}

bool is_sleeping(const ThreadState& thread) {
  return thread.activity == ThreadActivity::kSleeping || thread.activity == ThreadActivity::kAwaitingStream;
}

bool may_be_stopped(pid_t process) {
  const ShortageScope shortage(0);
  return is_stopped_by_signal(process) || !shortage.get_status().ok();
}

}  // namespace

void TaskPauser::pause_tasks(TimeUs timeout_us) {
  resumed_ids_.clear();
  const TimeUs deadline_us = get_time_us() + timeout_us;
  for (auto& [id, process] : processes_) {
    // Another program may have sent SIGCONT, or the id may have been reused.
    if (process.phase == Phase::kStopped && !may_be_stopped(id) && !has_exited(id)) process = {process.parent};
  }
  while (true) {
    const bool is_overdue = get_time_us() >= deadline_us;
    update_processes();
    if (!advance_processes(is_overdue) || is_overdue) break;
    std::this_thread::sleep_for(kPollInterval);
  }
  stop_groups();
  is_paused_ = true;
}

void TaskPauser::stop_groups() {
  std::map<pid_t, bool> has_blocked_member;
  for (const auto& [id, process] : processes_) has_blocked_member[::getpgid(id)] |= process.phase == Phase::kBlocked;
  for (const auto& [group, is_exempt] : has_blocked_member) {
    if (group > 1 && !is_exempt && ::kill(-group, SIGSTOP) == 0) stopped_groups_.insert(group);
  }
}

void TaskPauser::resume_tasks() {
  if (std::exchange(is_paused_, false)) {
    const ShortageScope shortage(0);
    update_processes();
    for (auto& [id, process] : processes_) {
      if (process.phase == Phase::kSignaled) check_signaled_process(id, process);
    }
    for (const pid_t id : sort_processes() | std::views::reverse) {
      if (processes_.at(id).phase != Phase::kBlocked) resumed_ids_.push_back(id);
    }
    processes_.clear();
    resumed_at_us_ = get_time_us();
    for (const pid_t id : resumed_ids_) ::kill(id, SIGCONT);
    for (const pid_t group : std::exchange(stopped_groups_, {})) {
      if (!shortage.get_status().ok()) ::kill(-group, SIGCONT);
    }
    return;
  }
  std::erase_if(resumed_ids_, [](pid_t id) { return ::kill(id, 0) != 0; });
  for (const pid_t id : resumed_ids_) {
    if (is_stopped_by_signal(id)) ::kill(id, SIGCONT);
  }
  if (get_time_us() - resumed_at_us_ >= kResumeRepeatUs) resumed_ids_.clear();
}

std::vector<pid_t> TaskPauser::sort_processes() const {
  std::multimap<pid_t, pid_t> children;
  std::vector<pid_t> ids;
  for (const auto& [id, process] : processes_) {
    if (processes_.contains(process.parent)) {
      children.emplace(process.parent, id);
    } else {
      ids.push_back(id);
    }
  }
  for (size_t index = 0; index < ids.size(); ++index) {
    for (auto [child, end] = children.equal_range(ids[index]); child != end; ++child) ids.push_back(child->second);
  }
  return ids;
}

void TaskPauser::update_processes() {
  const ProcessSet ids = list_processes_();
  for (const pid_t id : ids) {
    if (Process& process = processes_[id]; process.phase == Phase::kRunning) process.parent = read_parent(id);
  }
  // A stopped process that the listing has missed must still be resumed. Those of other users cannot be signaled.
  std::erase_if(processes_, [&](const auto& entry) {
    return ::kill(entry.first, 0) != 0 ||
           (!ids.contains(entry.first) && entry.second.phase != Phase::kSignaled && !may_be_stopped(entry.first));
  });
}

bool TaskPauser::advance_processes(bool is_overdue) {
  bool is_unsettled = false;
  for (const pid_t id : sort_processes()) {
    Process& process = processes_.at(id);
    const Phase earlier_phase = process.phase;
    if (process.phase == Phase::kBlocked) check_blocked_process(id, process);
    if (process.phase == Phase::kRunning) {
      const auto parent = processes_.find(process.parent);
      // SIGSTOP takes effect when the parent next runs, and a wait(2) would first return the child that has stopped.
      if (is_overdue || parent == processes_.end() || parent->second.phase == Phase::kStopped ||
          parent->second.phase == Phase::kBlocked) {
        advance_running_process(id, process, is_overdue);
      }
    }
    if (process.phase == Phase::kSignaled) check_signaled_process(id, process);
    // A process in an uninterruptible call, such as vfork(2), must not delay each later call until its timeout.
    const bool is_pending = process.phase == Phase::kRunning || (process.phase == Phase::kSignaled && !is_paused_);
    is_unsettled |= is_pending || process.phase != earlier_phase;
  }
  return is_unsettled;
}

bool TaskPauser::can_stay_blocked(pid_t id, const Process& process) const {
  const auto is_child = [id](const auto& entry) { return entry.second.parent == id; };
  return process.progress_count <= kMaxProgressCount && has_blocked_writer(process.threads) &&
         // The SIGCHLD for a child's stop would interrupt the write unnoticed.
         !(has_signal_handler(id, SIGCHLD) && std::ranges::any_of(processes_, is_child));
}

bool TaskPauser::may_be_in_write(Process& process) {
  bool result = false;
  for (const auto& [id, thread] : process.threads) {
    ThreadState& earlier = process.awake_threads.try_emplace(id, thread).first->second;
    if (earlier.sleep_count != thread.sleep_count) earlier = thread;
    const bool is_writer = thread.written_bytes > 0 || process.threads.size() == 1;
    result |= is_writer && thread.activity == ThreadActivity::kRunnable &&
              thread.cpu_time_us - earlier.cpu_time_us < kComputingCpuTimeUs;
  }
  return result;
}

void TaskPauser::advance_running_process(pid_t id, Process& process, bool is_overdue) {
  process.threads = has_writable_stream(id) || counts_device_reads(id) ? read_thread_states(id) : ThreadStates();
  if (can_stay_blocked(id, process)) {
    process.phase = Phase::kBlocked;
    process.cpu_time_us = read_cpu_time(id);
    process.blocked_at_us = get_time_us();
  } else if (is_overdue || !may_be_in_write(process)) {
    ::kill(id, SIGSTOP);
    process.phase = Phase::kSignaled;
  }
}

void TaskPauser::check_blocked_process(pid_t id, Process& process) const {
  const ThreadStates threads = read_thread_states(id);
  const TimeUs elapsed_us = get_time_us() - process.blocked_at_us;
  const auto is_long_sleeper = [&](const auto& entry) {
    const auto earlier = process.threads.find(entry.first);
    return is_sleeping(entry.second) && earlier != process.threads.end() && is_sleeping(earlier->second) &&
           entry.second.sleep_count - earlier->second.sleep_count <
               static_cast<uint64_t>(elapsed_us / kMaxPollIntervalUs);
  };
  const bool is_active =
      read_cpu_time(id) - process.cpu_time_us > kBlockedCpuTimeUs + elapsed_us / kBlockedCpuDivisor ||
      (elapsed_us >= kMinObservationUs && std::ranges::any_of(threads, is_long_sleeper));
  if (!is_active && has_blocked_writer(threads) && count_progress(threads) == count_progress(process.threads)) {
    return;
  }
  process.phase = Phase::kRunning;
  process.progress_count += is_active ? kMaxProgressCount + 1 : static_cast<int>(is_paused_);
}

void TaskPauser::check_signaled_process(pid_t id, Process& process) {
  const ThreadStates threads = read_thread_states(id);
  const auto is_stopped = [](const auto& entry) { return entry.second.activity == ThreadActivity::kStopped; };
  if (!std::ranges::all_of(threads, is_stopped)) return;
  process.phase = Phase::kStopped;
  if (has_short_write(id, process.threads, threads) || has_short_device_read(id, process.threads, threads)) {
    on_short_write_(id);
  }
}

}  // namespace handoff::worker
