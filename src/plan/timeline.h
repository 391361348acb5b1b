// Predicts when the tasks of a placement run, and holds the cost function by which every move is judged.
#pragma once

#include "plan/placement_problem.h"

namespace handoff {

// The cost is in slot-seconds. Each second of a task, of a CPU or of a link has a price that rises steeply with the
// time at which the problem would end because of it. So a byte costs what it delays, and little on an idle link.
class Timeline {
 public:
  // Changes `problem`, which must outlive the timeline.
  explicit Timeline(PlacementProblem& problem);

  // Simulates all workers, and resets the cost. Until the next call, a move is judged by simulating its two workers.
  void predict();
  void move_task(uint32_t task, uint32_t worker);
  // Returns the change of the cost since the last call of `accept_moves`.
  double evaluate_moves();
  // Makes the evaluated placement the one that later moves are compared with.
  void accept_moves();
  // Call once all moves since the last `accept_moves` have been undone.
  void forget_moves();

  // When the last task or transfer ends, as of the last call of `predict`.
  float get_end_seconds() const { return end_seconds_; }
  float get_finish_seconds(uint32_t task) const { return tasks_[task].accepted.finish; }
  // Returns the share of the cost that the task would save if it finished at `finish_seconds`.
  double estimate_gain(uint32_t task, float finish_seconds) const;
  // When the task's producers have finished.
  float get_ready_seconds(uint32_t task) const { return tasks_[task].ready; }
  // Returns when the task would finish on `worker` if it arrived at `arrival_seconds`, plus the delay of the next one.
  float estimate_finish_seconds(uint32_t task, uint32_t worker, float arrival_seconds) const;
  double sum_costs() const;
  // When the problem would end if only this worker delayed it.
  float get_worker_end_seconds(uint32_t worker) const { return workers_[worker].accepted.end_seconds; }
  // The time for which the worker's busiest resource is in use.
  float get_busy_seconds(uint32_t worker) const;
  // Returns the share of the worker's busy time for which it downloads.
  float get_link_share(uint32_t worker) const;
  float get_absent_bytes(uint32_t task) const { return tasks_[task].absent_bytes; }
  // In the order of their starts.
  std::span<const uint32_t> get_tasks(uint32_t worker) const { return workers_[worker].tasks; }
  std::span<const uint32_t> get_outputs(uint32_t task) const { return outputs_[task]; }
  std::span<const uint32_t> get_readers(uint32_t object) const { return readers_[object]; }
  void add_work(uint64_t count) { work_count_ += count; }
  // Returns a count that is proportional to the CPU time used so far.
  uint64_t get_work_count() const { return work_count_; }

 private:
  struct Run {
    float slot_free = 0;  // When the worker's first slot was free for it.
    float finish = 0;
  };
  struct TaskTimes {
    uint32_t first_worker = 0;
    uint32_t position = 0;  // In the order of all starts.
    float weight = 0;
    float input_bytes = 0;
    float max_input_bytes = 0;
    float absent_bytes = 0;      // The input bytes that its worker lacks. Slow sources count more.
    float unproduced_bytes = 0;  // The part of `absent_bytes` whose producers have not finished.
    Run accepted;
    Run evaluated;
    // `predict` sets the fields below.
    float predicted_unproduced_bytes = 0;
    float ready = 0;
    uint32_t last_producer = kNoIndex;
    float remote_ready = 0;  // Without the producers on the worker of `last_producer`.
    float tail = 0;          // From its finish to the end.
  };
  struct WorkerCost {
    double task_cost = 0;
    double total_cost = 0;
    double link_seconds = 0;  // In both directions, times its slots.
    float slot_free = 0;      // After its last task.
    float task_end_seconds = 0;
    float end_seconds = 0;
  };
  struct WorkerLoad {
    std::vector<uint32_t> tasks;
    double slot_seconds = 0;
    double cpu_seconds = 0;
    double store_seconds = 0;
    double incoming_bytes = 0;
    double outgoing_bytes = 0;
    double absent_bytes = 0;  // The sum over its tasks, which counts an object once per reader.
    WorkerCost accepted;
    WorkerCost evaluated;
    bool has_new_load = false;
    bool has_new_tasks = false;  // Since it was last simulated.
    bool was_simulated = false;  // Since moves were last accepted.
  };
  // One worker during a simulation.
  struct Progress {
    std::vector<float> slot_free_times;  // Ascending.
    float download_seconds = 0;
    float store_seconds = 0;
  };

  WorkerLoad& change_load(uint32_t worker);
  float get_zone_factor(const PlacementProblem::Object& object, uint32_t worker) const;
  void count_copy(const PlacementProblem::Object& object, const PlacementProblem::Copy& copy, float sign);
  void count_output(uint32_t object, float sign);
  void count_reader(uint32_t task, const PlacementProblem::Object& object, float absent_bytes, float sign);
  void count_task(uint32_t task, int sign);
  size_t find_position(uint32_t task, uint32_t worker) const;

  void reset_progress(uint32_t worker, Progress& progress) const;
  float advance_downloads(uint32_t task, Progress& progress) const;
  float get_exposed_seconds(uint32_t task) const;
  float run_task(uint32_t task, float ready_seconds, Progress& progress) const;
  std::vector<uint32_t> simulate_forward();
  void simulate_backward(std::span<const uint32_t> order);
  void simulate_worker(uint32_t worker, WorkerCost& cost);
  void price_worker(uint32_t worker);
  double price_added_bytes(double link_seconds) const;

  PlacementProblem& problem_;
  IndexLists readers_;
  IndexLists outputs_;
  IndexLists producers_;
  IndexLists consumers_;
  std::vector<TaskTimes> tasks_;
  std::vector<WorkerLoad> workers_;
  std::vector<uint32_t> changed_workers_;
  Progress progress_;
  double added_link_seconds_ = 0;  // By the accepted moves.
  double byte_price_factor_ = 1;
  float max_unclaimed_share_ = 0;
  float mean_run_seconds_ = 0;
  float end_seconds_ = 0;
  float horizon_seconds_ = 1;  // A second at this time has the price 1.
  uint64_t work_count_ = 0;
};

}  // namespace handoff
