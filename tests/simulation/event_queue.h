// Simulated time, and the processes that run in it.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <queue>
#include <vector>

#include "protocol/ids.h"

namespace handoff::simulation {

using Action = std::function<void()>;

class Process;

// Runs actions in order of time, and actions of equal time in order of scheduling.
class EventQueue {
 public:
  TimeUs get_time() const { return now_; }
  uint64_t get_step_count() const { return step_count_; }

  // If `process` is not null, `action` is subject to Process::run_action.
  void schedule_action(TimeUs delay_us, Action action, std::shared_ptr<Process> process = nullptr);
  // Advances the time to the next action and runs it. Requires a scheduled action.
  void run_step();

 private:
  struct Entry {
    TimeUs time;
    uint64_t sequence;
    uint32_t slot;

    bool operator>(const Entry& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };
  struct Slot {
    Action action;
    std::shared_ptr<Process> process;
  };

  TimeUs now_ = 0;
  uint64_t step_count_ = 0;
  uint64_t next_sequence_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
};

// One operating-system process, from start to exit. Its actions are deferred while it is paused and dropped once it
// has exited, so they may capture raw pointers to state that lives as long as the process.
class Process : public std::enable_shared_from_this<Process> {
 public:
  explicit Process(EventQueue& events) : events_(events) {}

  bool is_alive() const { return is_alive_; }
  bool is_running() const { return is_alive_ && pause_count_ == 0; }

  void schedule_action(TimeUs delay_us, Action action) {
    events_.schedule_action(delay_us, std::move(action), shared_from_this());
  }
  // Repeats `action` until the process exits.
  void schedule_periodic_action(TimeUs interval_us, Action action);
  void run_action(Action action);

  void pause_for(TimeUs duration_us);
  void mark_exited();

 private:
  void schedule_period(TimeUs interval_us, size_t index);

  EventQueue& events_;
  bool is_alive_ = true;
  uint32_t pause_count_ = 0;
  std::deque<Action> deferred_actions_;
  std::deque<Action> periodic_actions_;
};

}  // namespace handoff::simulation
