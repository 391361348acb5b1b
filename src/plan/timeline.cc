#include "plan/timeline.h"

#include <algorithm>
#include <cmath>
#include <queue>

namespace handoff {
namespace {

using Copy = PlacementProblem::Copy;
using Object = PlacementProblem::Object;
template <typename T>
using MinHeap = std::priority_queue<T, std::vector<T>, std::greater<>>;

// journal/planner.md has the effect of each of these on the makespan.
//
// A busy CPU or link delays many tasks, on its own worker and on others.
constexpr double kResourceWeight = 3;
// The weight of all tasks of one class, as a share of a worker's time until the horizon.
constexpr float kClassWeight = 0.5;
// The cost of exceeding the free space by one disk capacity, in the unit of kClassWeight.
constexpr float kFullDiskWeight = 6;
// Estimates may be wrong, so busy time has a price even if nothing seems to wait for it.
constexpr double kMinBusyPrice = 0.05;
// The prices of one second of link time that a plan adds or saves.
constexpr double kAddedBytePrice = 0.7;
constexpr double kSavedBytePrice = 0.05;
// On fast links, bytes delay nothing but still cost money, and the noise of the estimates would decide where they go.
// So their price is raised, by at most kMaxBytePriceFactor, until moving every object costs this many times all tasks.
constexpr double kMinTotalByteCost = 2;
constexpr double kMaxBytePriceFactor = 100;
// Below this share of open work, that cost falls with the square of the share. Few bytes are left to move then, and a
// worker that is behind delays the whole job.
constexpr double kFinalWorkShare = 0.4;
// A task's margin also applies to this share of the transfer time of its bytes.
constexpr float kByteMarginShare = 0.3;
// The share of the transfers to a task that remains when its last producer finishes.
constexpr float kExposedShare = 0.5;
// The share of the tasks behind a late one that cannot run first instead.
constexpr float kQueueDelayShare = 0.6;
// The most that paths outside the problem differ by, as a share of the problem's time.
constexpr float kMaxOutsideShare = 0.5;
// The most that unclaimed tasks add to the horizon, as a share of the workers' mean load, on full and on empty disks.
constexpr float kFullDiskUnclaimedShare = 0.6;
constexpr float kEmptyDiskUnclaimedShare = 4;
// The minimum horizon over the predicted end. At 1, one long task would gather all others on few workers.
constexpr float kMinHorizonShare = 0.4;

// Returns the price of a second at `time`, which is in units of the horizon. Estimates are wrong by about a fifth, so
// a worker that seems to end that much earlier still has a third of the price.
double get_price(double time) { return time * time * time * time * time; }
// Returns the integral of the price up to `time`.
double sum_prices(double time) { return get_price(time) * time / 6; }

// Returns the factor on the prices of link time that kMinTotalByteCost requires.
double compute_byte_price_factor(const PlacementProblem& problem) {
  double slot_seconds = 0;
  for (uint32_t task = 0; task < problem.tasks.size(); ++task)
    slot_seconds += double{problem.tasks[task].run_seconds} * problem.get_slot_count(task, problem.tasks[task].worker);
  double bytes = 1;
  for (const Object& object : problem.objects) bytes += object.bytes + kTransferOverheadBytes;
  double slot_count = 0;
  double link_rate = 0;
  for (const PlacementProblem::Worker& worker : problem.workers) {
    slot_count += worker.slot_count;
    link_rate += worker.link_rate;
  }
  const double link_seconds = 2 * bytes * slot_count / link_rate;
  const double share = std::min(1.0, problem.open_work_share / kFinalWorkShare);
  return std::clamp(kMinTotalByteCost * share * share * slot_seconds / (kAddedBytePrice * link_seconds), 1.0,
                    kMaxBytePriceFactor);
}

// Unclaimed tasks move the end away, so that balancing the claimed ones is worth fewer bytes. But outputs take disk
// space until their consumers have run, so this depends on the space that remains after the problem's outputs.
float compute_max_unclaimed_share(const PlacementProblem& problem) {
  float free_bytes = 0;
  float capacity_bytes = 0;
  for (const PlacementProblem::Worker& worker : problem.workers) {
    free_bytes += worker.free_bytes;
    capacity_bytes += worker.capacity_bytes;
  }
  for (const PlacementProblem::Task& task : problem.tasks) free_bytes -= task.output_bytes;
  const float share = free_bytes / capacity_bytes;
  return std::lerp(kFullDiskUnclaimedShare, kEmptyDiskUnclaimedShare, std::clamp(share, 0.0F, 1.0F));
}

}  // namespace

Timeline::Timeline(PlacementProblem& problem)
    : problem_(problem),
      readers_(problem.inputs.transpose(problem.objects.size())),
      tasks_(problem.tasks.size()),
      workers_(problem.workers.size()) {
  IndexLists object_producers;
  for (Object& object : problem.objects) {
    if (object.producer != kNoIndex) object_producers.values.push_back(object.producer);
    object_producers.finish_list();
  }
  outputs_ = object_producers.transpose(tasks_.size());
  std::vector<uint32_t> last_consumers(tasks_.size(), kNoIndex);
  for (uint32_t task = 0; task < tasks_.size(); ++task) {
    TaskTimes& times = tasks_[task];
    for (const uint32_t input : problem.inputs[task]) {
      const Object& object = problem.objects[input];
      times.input_bytes += object.bytes;
      if (object.producer == kNoIndex) continue;
      times.max_input_bytes = std::max(times.max_input_bytes, object.bytes);
      if (std::exchange(last_consumers[object.producer], task) != task) producers_.values.push_back(object.producer);
    }
    producers_.finish_list();
    times.first_worker = problem.tasks[task].worker;
    mean_run_seconds_ += problem.tasks[task].run_seconds / static_cast<float>(tasks_.size());
    count_task(task, 1);
  }
  consumers_ = producers_.transpose(tasks_.size());
  byte_price_factor_ = compute_byte_price_factor(problem);
  // Where the links limit the job, late balancing would take too long.
  max_unclaimed_share_ =
      std::min(compute_max_unclaimed_share(problem), kFullDiskUnclaimedShare * static_cast<float>(byte_price_factor_));
}

// The bytes that a plan adds are certain, and its gains are not. Saved bytes earn far less, because gathering tasks on
// few workers is hard to undo.
double Timeline::price_added_bytes(double link_seconds) const {
  return byte_price_factor_ * link_seconds * (link_seconds > 0 ? kAddedBytePrice : kSavedBytePrice);
}

Timeline::WorkerLoad& Timeline::change_load(uint32_t worker) {
  if (!std::exchange(workers_[worker].has_new_load, true)) changed_workers_.push_back(worker);
  return workers_[worker];
}

float Timeline::get_zone_factor(const Object& object, uint32_t worker) const {
  const uint32_t zone = problem_.workers[worker].zone;
  const bool is_crossing = object.source != kNoIndex && problem_.workers[object.source].zone != zone &&
                           !object.holder_zones[zone % object.holder_zones.size()];
  return is_crossing ? problem_.cross_zone_factor : 1;
}

// Adds or removes the transfer of a copy that has readers.
void Timeline::count_copy(const Object& object, const Copy& copy, float sign) {
  if (copy.worker == object.source || copy.absent_bytes == 0) return;
  const float bytes = sign * (copy.absent_bytes + kTransferOverheadBytes);
  const float relayed_bytes = bytes * object.relay_share;
  const float direct_bytes = (bytes - relayed_bytes) * get_zone_factor(object, copy.worker);
  WorkerLoad& load = change_load(copy.worker);
  load.incoming_bytes += double{direct_bytes} + relayed_bytes;
  load.outgoing_bytes += relayed_bytes;
  if (object.source != kNoIndex) change_load(object.source).outgoing_bytes += direct_bytes;
}

// Adds or removes the producer of an object, which makes it local for the readers on that worker.
void Timeline::count_output(uint32_t index, float sign) {
  Object& object = problem_.objects[index];
  const uint32_t worker = problem_.tasks[object.producer].worker;
  for (const Copy& copy : object.copies) {
    if (copy.reader_count > 0) count_copy(object, copy, -1);
  }
  object.source = sign > 0 ? worker : kNoIndex;
  workers_[worker].outgoing_bytes += sign * object.bytes * object.outside_copy_count;
  for (const Copy& copy : object.copies) {
    if (copy.reader_count == 0) continue;
    count_copy(object, copy, 1);
    if (copy.worker != worker) continue;
    work_count_ += readers_[index].size();
    for (const uint32_t reader : readers_[index]) {
      if (problem_.tasks[reader].worker == worker) count_reader(reader, object, copy.absent_bytes, -sign);
    }
  }
}

void Timeline::count_reader(uint32_t task, const Object& object, float absent_bytes, float sign) {
  const uint32_t worker = problem_.tasks[task].worker;
  if (object.producer != kNoIndex) {
    tasks_[task].unproduced_bytes += sign * absent_bytes;
  } else if (object.source != kNoIndex) {
    absent_bytes *= std::max(get_zone_factor(object, worker),
                             problem_.workers[worker].link_rate / problem_.workers[object.source].link_rate);
  }
  tasks_[task].absent_bytes += sign * absent_bytes;
  workers_[worker].absent_bytes += sign * absent_bytes;
}

void Timeline::count_task(uint32_t task, int sign) {
  const PlacementProblem::Task& entry = problem_.tasks[task];
  const auto factor = static_cast<float>(sign);
  WorkerLoad& load = change_load(entry.worker);
  load.has_new_tasks = true;
  load.slot_seconds += factor * entry.run_seconds * static_cast<float>(problem_.get_slot_count(task, entry.worker));
  load.cpu_seconds += factor * entry.cpu_seconds;
  load.store_seconds += factor * entry.output_bytes * problem_.store_seconds_per_byte;
  load.absent_bytes -= tasks_[task].absent_bytes;
  tasks_[task].absent_bytes = tasks_[task].unproduced_bytes = 0;
  for (const uint32_t input : problem_.inputs[task]) {
    Object& object = problem_.objects[input];
    auto copy = std::ranges::find(object.copies, entry.worker, &Copy::worker);
    if (copy == object.copies.end()) copy = &object.copies.emplace_back(Copy{entry.worker, 0, object.bytes});
    copy->reader_count += sign;
    if (copy->reader_count == (sign > 0 ? 1 : 0)) count_copy(object, *copy, factor);
    if (sign > 0 && object.source != entry.worker) count_reader(task, object, copy->absent_bytes, 1);
    if (copy->reader_count > 0 || copy->absent_bytes < object.bytes) continue;
    *copy = object.copies.back();
    object.copies.pop_back();
  }
  for (const uint32_t output : outputs_[task]) count_output(output, factor);
  work_count_ += 1 + problem_.inputs[task].size() + 2 * outputs_[task].size();
}

size_t Timeline::find_position(uint32_t task, uint32_t worker) const {
  const std::vector<uint32_t>& tasks = workers_[worker].tasks;
  const auto get_position = [&](uint32_t other) { return tasks_[other].position; };
  return std::ranges::lower_bound(tasks, get_position(task), {}, get_position) - tasks.begin();
}

void Timeline::move_task(uint32_t task, uint32_t worker) {
  count_task(task, -1);
  const uint32_t source = std::exchange(problem_.tasks[task].worker, worker);
  workers_[source].tasks.erase(workers_[source].tasks.begin() + find_position(task, source));
  workers_[worker].tasks.insert(workers_[worker].tasks.begin() + find_position(task, worker), task);
  count_task(task, 1);
}

float Timeline::estimate_finish_seconds(uint32_t task, uint32_t index, float arrival_seconds) const {
  const PlacementProblem::Worker& worker = problem_.workers[index];
  const WorkerLoad& load = workers_[index];
  const size_t position = find_position(task, index);
  const bool is_last = position == load.tasks.size();
  const float slot_free = is_last ? load.accepted.slot_free : tasks_[load.tasks[position]].accepted.slot_free;
  const float run_seconds = problem_.tasks[task].run_seconds * worker.slowdown;
  const float finish = std::max({slot_free, arrival_seconds, worker.start_seconds}) + run_seconds;
  return is_last ? finish : finish + std::clamp(finish - tasks_[load.tasks[position]].ready, 0.0F, run_seconds);
}

double Timeline::estimate_gain(uint32_t task, float finish_seconds) const {
  const TaskTimes& times = tasks_[task];
  return times.weight * (get_price((times.accepted.finish + times.tail) / horizon_seconds_) -
                         get_price((finish_seconds + times.tail) / horizon_seconds_) - problem_.tasks[task].margin);
}

double Timeline::sum_costs() const {
  double cost = price_added_bytes(added_link_seconds_);
  for (const WorkerLoad& load : workers_) cost += load.accepted.total_cost;
  return cost;
}

void Timeline::reset_progress(uint32_t worker, Progress& progress) const {
  progress.slot_free_times.assign(problem_.workers[worker].slot_count, 0);
  progress.download_seconds = progress.store_seconds = 0;
}

// Returns the time at which the worker's link has carried the inputs of `task`, after those of its earlier tasks.
inline float Timeline::advance_downloads(uint32_t task, Progress& progress) const {
  const PlacementProblem::Task& entry = problem_.tasks[task];
  const PlacementProblem::Worker& worker = problem_.workers[entry.worker];
  const WorkerLoad& load = workers_[entry.worker];
  const float bytes = tasks_[task].absent_bytes;
  if (entry.is_assigned) return 0;
  if (bytes < 1) return worker.start_seconds;
  const auto unshared_bytes = static_cast<float>(bytes * std::min(1.0, load.incoming_bytes / (load.absent_bytes + 1)));
  progress.download_seconds += unshared_bytes / worker.link_rate;
  return std::max({worker.start_seconds, progress.download_seconds, bytes / worker.link_rate});
}

// Returns the time from the finish of the last producer of `task` until its inputs have arrived. The others have been
// sent meanwhile, in part.
inline float Timeline::get_exposed_seconds(uint32_t task) const {
  const TaskTimes& times = tasks_[task];
  const float link_rate = problem_.workers[problem_.tasks[task].worker].link_rate;
  return std::max(std::clamp(times.unproduced_bytes, 0.0F, times.max_input_bytes) / (link_rate * problem_.pair_share),
                  times.unproduced_bytes * kExposedShare / link_rate);
}

// Takes the slots that are free first, and returns the time at which the task's outputs are saved.
inline float Timeline::run_task(uint32_t task, float ready_seconds, Progress& progress) const {
  const PlacementProblem::Task& entry = problem_.tasks[task];
  const float run_seconds = entry.run_seconds * problem_.workers[entry.worker].slowdown;
  std::vector<float>& slots = progress.slot_free_times;
  const size_t taken_count = problem_.get_slot_count(task, entry.worker);
  const float start = std::max(slots[taken_count - 1], ready_seconds);
  const float end = start + run_seconds;
  // Merges `taken_count` copies of `end` into the other slots, without a branch that depends on their times.
  size_t slot = 0;
  for (; slot + taken_count < slots.size(); ++slot)
    slots[slot] = std::min(slots[slot + taken_count], std::max(slots[slot], end));
  for (; slot < slots.size(); ++slot) slots[slot] = std::max(slots[slot], end);
  const float store_seconds = entry.output_bytes * problem_.store_seconds_per_byte;
  progress.store_seconds = std::max(progress.store_seconds, start) + store_seconds;
  return std::max(start + run_seconds + store_seconds, progress.store_seconds);
}

// Runs the tasks as the dispatcher would: a free slot takes the first task whose inputs have arrived. Returns them in
// the order of their starts.
std::vector<uint32_t> Timeline::simulate_forward() {
  using Event = std::pair<float, uint32_t>;
  std::vector<Progress> progress(workers_.size());
  std::vector<MinHeap<uint32_t>> runnable_tasks(workers_.size());
  std::vector<float> arrivals(tasks_.size());
  std::vector<uint32_t> open_counts(tasks_.size());
  std::vector<uint32_t> order;
  // An index below the task count is the arrival of that task's inputs. The others are free slots of workers.
  MinHeap<Event> events;
  const auto release_task = [&](uint32_t task) {
    TaskTimes& times = tasks_[task];
    const auto get_finish = [&](uint32_t producer) { return tasks_[producer].evaluated.finish; };
    times.ready = times.remote_ready = problem_.tasks[task].ready_seconds;
    if (!producers_[task].empty()) times.last_producer = std::ranges::max(producers_[task], {}, get_finish);
    for (const uint32_t producer : producers_[task]) {
      times.ready = std::max(times.ready, get_finish(producer));
      if (problem_.tasks[producer].worker != problem_.tasks[times.last_producer].worker)
        times.remote_ready = std::max(times.remote_ready, get_finish(producer));
    }
    times.predicted_unproduced_bytes = times.unproduced_bytes;
    events.emplace(arrivals[task] = std::max(arrivals[task], times.ready + get_exposed_seconds(task)), task);
  };
  for (uint32_t worker = 0; worker < workers_.size(); ++worker) reset_progress(worker, progress[worker]);
  for (uint32_t task = 0; task < tasks_.size(); ++task) {
    arrivals[task] = advance_downloads(task, progress[problem_.tasks[task].worker]);
    open_counts[task] = producers_[task].size();
    if (open_counts[task] == 0) release_task(task);
  }
  while (!events.empty()) {
    const auto [now, index] = events.top();
    events.pop();
    const bool is_arrival = index < tasks_.size();
    const uint32_t worker = is_arrival ? problem_.tasks[index].worker : index - tasks_.size();
    MinHeap<uint32_t>& runnable = runnable_tasks[worker];
    if (is_arrival) runnable.push(index);
    if (!is_arrival) {
      const uint32_t task = runnable.top();
      runnable.pop();
      order.push_back(task);
      tasks_[task].evaluated.finish = run_task(task, arrivals[task], progress[worker]);
      for (const uint32_t consumer : consumers_[task]) {
        if (--open_counts[consumer] == 0) release_task(consumer);
      }
    }
    if (is_arrival ? runnable.size() == 1 : !runnable.empty())
      events.emplace(std::max(now, progress[worker].slot_free_times.front()), tasks_.size() + worker);
  }
  return order;
}

// A delay of a task delays its consumers, and on other workers also the tasks that are queued behind them.
void Timeline::simulate_backward(std::span<const uint32_t> order) {
  std::vector<Progress> progress(workers_.size());
  std::vector<float> remaining_seconds(tasks_.size());  // From the task's start.
  for (uint32_t worker = 0; worker < workers_.size(); ++worker) reset_progress(worker, progress[worker]);
  // Only the differences between the paths outside the problem matter, and only the near ones can be trusted.
  float min_seconds = std::numeric_limits<float>::max();
  float max_seconds = 0;
  for (const uint32_t task : order) {
    if (consumers_[task].empty()) min_seconds = std::min(min_seconds, problem_.tasks[task].tail_seconds);
    max_seconds = std::max(max_seconds, problem_.tasks[task].tail_seconds);
  }
  const float offset_seconds = std::max(min_seconds, max_seconds - kMaxOutsideShare * end_seconds_);
  for (const uint32_t task : std::views::reverse(order)) {
    const uint32_t worker = problem_.tasks[task].worker;
    float& tail = tasks_[task].tail = std::max(0.0F, problem_.tasks[task].tail_seconds - offset_seconds);
    for (const uint32_t consumer : consumers_[task]) {
      const PlacementProblem::Task& entry = problem_.tasks[consumer];
      const float path_seconds = tasks_[consumer].tail + entry.run_seconds * problem_.workers[entry.worker].slowdown;
      tail = std::max(tail, entry.worker == worker
                                ? path_seconds
                                : std::lerp(path_seconds, remaining_seconds[consumer], kQueueDelayShare) +
                                      get_exposed_seconds(consumer));
    }
    remaining_seconds[task] = run_task(task, tail, progress[worker]);
  }
}

void Timeline::predict() {
  const std::vector<uint32_t> order = simulate_forward();
  work_count_ += 8 * tasks_.size() + 3 * producers_.values.size();
  for (WorkerLoad& load : workers_) load.tasks.clear();
  std::vector<uint32_t> class_sizes(problem_.class_count);
  end_seconds_ = 1e-6;
  for (uint32_t position = 0; const uint32_t task : order) {
    tasks_[task].position = position++;
    workers_[problem_.tasks[task].worker].tasks.push_back(task);
    ++class_sizes[problem_.tasks[task].task_class];
    end_seconds_ = std::max(end_seconds_, tasks_[task].evaluated.finish);
  }
  float slot_count = 0;
  float busy_slot_seconds = 0;
  for (uint32_t worker = 0; worker < workers_.size(); ++worker) {
    const auto count = static_cast<float>(problem_.workers[worker].slot_count);
    slot_count += count;
    busy_slot_seconds += count * get_busy_seconds(worker);
    end_seconds_ = std::max(end_seconds_, get_busy_seconds(worker));
    change_load(worker).has_new_tasks = true;
  }
  simulate_backward(order);
  const float mean_seconds = busy_slot_seconds / slot_count;
  horizon_seconds_ = std::max(mean_seconds + std::min(problem_.unclaimed_seconds, max_unclaimed_share_ * mean_seconds),
                              kMinHorizonShare * end_seconds_);
  // A task's weight is its own time, plus a share of the time of those that wait for its class.
  const float class_weight = kClassWeight * horizon_seconds_ * slot_count / static_cast<float>(workers_.size());
  for (uint32_t task = 0; task < tasks_.size(); ++task) {
    const PlacementProblem::Task& entry = problem_.tasks[task];
    tasks_[task].weight =
        entry.run_seconds * static_cast<float>(problem_.get_slot_count(task, tasks_[task].first_worker)) +
        class_weight / static_cast<float>(class_sizes[entry.task_class]);
  }
  const double added_seconds = added_link_seconds_;
  evaluate_moves();
  accept_moves();
  added_link_seconds_ = added_seconds;
}

// Runs the worker's tasks in their predicted order, with the predicted times of the other workers.
void Timeline::simulate_worker(uint32_t index, WorkerCost& cost) {
  const PlacementProblem::Worker& worker = problem_.workers[index];
  reset_progress(index, progress_);
  cost = {};
  float stored_bytes = 0;
  float peak_bytes = 0;
  for (const uint32_t task : workers_[index].tasks) {
    const PlacementProblem::Task& entry = problem_.tasks[task];
    TaskTimes& times = tasks_[task];
    times.evaluated.slot_free = progress_.slot_free_times.front();
    const bool follows_producer = times.last_producer != kNoIndex &&
                                  problem_.tasks[times.last_producer].worker == index &&
                                  times.unproduced_bytes <= times.predicted_unproduced_bytes + times.input_bytes / 1024;
    const float ready =
        follows_producer ? std::max(times.remote_ready, tasks_[times.last_producer].evaluated.finish) : times.ready;
    times.evaluated.finish =
        run_task(task, std::max(ready + get_exposed_seconds(task), advance_downloads(task, progress_)), progress_);
    float end_seconds = times.evaluated.finish + times.tail + worker.later_seconds;
    if (times.evaluated.finish > worker.lifetime_seconds) end_seconds += horizon_seconds_;
    cost.task_end_seconds = std::max(cost.task_end_seconds, end_seconds);
    const double price = get_price(end_seconds / horizon_seconds_);
    cost.task_cost += times.weight * price;
    if (entry.is_assigned) continue;
    stored_bytes += entry.output_bytes;
    if (index != times.first_worker) {
      const float transfer_slot_seconds =
          (entry.released_bytes + entry.output_bytes) * static_cast<float>(worker.slot_count) / worker.link_rate;
      // The error of a predicted gain grows with the price, so the margin does too.
      cost.task_cost += (1 + price) * entry.margin * (times.weight + kByteMarginShare * transfer_slot_seconds);
      // A task that does not fit cannot start as predicted, and its downloads evict replicas.
      if (stored_bytes + times.absent_bytes > worker.free_bytes) cost.task_cost += (1 + price) * times.weight;
    }
    peak_bytes = std::max(peak_bytes, stored_bytes + times.absent_bytes);
    stored_bytes -= entry.released_bytes * std::max(0.0F, 1 - times.absent_bytes / (times.input_bytes + 1));
  }
  cost.slot_free = progress_.slot_free_times.front();
  workers_[index].was_simulated = true;
  cost.task_cost += kFullDiskWeight * std::max(0.0F, peak_bytes - worker.free_bytes) / worker.capacity_bytes *
                    horizon_seconds_ * static_cast<float>(worker.slot_count);
  work_count_ += workers_[index].tasks.size() * (worker.slot_count == 1 ? 1 : 2);
}

float Timeline::get_busy_seconds(uint32_t index) const {
  const PlacementProblem::Worker& worker = problem_.workers[index];
  const WorkerLoad& load = workers_[index];
  const double outgoing_bytes = load.outgoing_bytes + worker.outgoing_bytes;
  const double cpu_seconds = load.cpu_seconds + problem_.cpu_seconds_per_byte * (load.incoming_bytes + outgoing_bytes);
  return static_cast<float>(
      std::max(std::max(load.slot_seconds * worker.slowdown, cpu_seconds * worker.cpu_slowdown) / worker.slot_count,
               std::max(std::max(load.incoming_bytes, outgoing_bytes) / worker.link_rate, load.store_seconds)));
}

float Timeline::get_link_share(uint32_t worker) const {
  return static_cast<float>(workers_[worker].incoming_bytes / problem_.workers[worker].link_rate /
                            (get_busy_seconds(worker) + problem_.workers[worker].later_seconds + 1e-6));
}

void Timeline::price_worker(uint32_t index) {
  const PlacementProblem::Worker& worker = problem_.workers[index];
  WorkerLoad& load = workers_[index];
  WorkerCost& cost = load.evaluated;
  if (std::exchange(load.has_new_tasks, false)) simulate_worker(index, cost);
  const double outgoing_bytes = load.outgoing_bytes + worker.outgoing_bytes;
  const double cpu_seconds =
      (load.cpu_seconds + problem_.cpu_seconds_per_byte * (load.incoming_bytes + outgoing_bytes)) / worker.slot_count;
  const double incoming_seconds = load.incoming_bytes / worker.link_rate;
  const double outgoing_seconds = outgoing_bytes / worker.link_rate;
  // A task runs after the last transfer.
  const double offset_seconds = worker.later_seconds + mean_run_seconds_;
  double prices = 0;
  for (const double seconds : {cpu_seconds * worker.cpu_slowdown, incoming_seconds, outgoing_seconds})
    prices += sum_prices((seconds + offset_seconds) / horizon_seconds_);
  // Busy time also displaces unclaimed tasks.
  const auto square = [](double value) { return value * value; };
  const double busy_seconds =
      std::sqrt(square(load.slot_seconds / worker.slot_count) + square(cpu_seconds) + square(load.store_seconds) +
                square(incoming_seconds) + square(outgoing_seconds));
  cost.total_cost = cost.task_cost + worker.slot_count * (kResourceWeight * prices * horizon_seconds_ +
                                                          (worker.can_claim ? 1 : kMinBusyPrice) * busy_seconds);
  cost.link_seconds = worker.slot_count * (incoming_seconds + outgoing_seconds);
  cost.end_seconds = std::max(cost.task_end_seconds, get_busy_seconds(index) + worker.later_seconds);
  work_count_ += 2;
}

double Timeline::evaluate_moves() {
  double change = 0;
  double added_seconds = added_link_seconds_;
  for (const uint32_t worker : changed_workers_) {
    price_worker(worker);
    change += workers_[worker].evaluated.total_cost - workers_[worker].accepted.total_cost;
    added_seconds += workers_[worker].evaluated.link_seconds - workers_[worker].accepted.link_seconds;
  }
  return change + price_added_bytes(added_seconds) - price_added_bytes(added_link_seconds_);
}

void Timeline::accept_moves() {
  for (const uint32_t worker : changed_workers_) {
    added_link_seconds_ += workers_[worker].evaluated.link_seconds - workers_[worker].accepted.link_seconds;
    workers_[worker].accepted = workers_[worker].evaluated;
    workers_[worker].has_new_load = false;
    if (!std::exchange(workers_[worker].was_simulated, false)) continue;
    for (const uint32_t task : workers_[worker].tasks) tasks_[task].accepted = tasks_[task].evaluated;
  }
  changed_workers_.clear();
}

void Timeline::forget_moves() {
  for (const uint32_t worker : changed_workers_) {
    WorkerLoad& load = workers_[worker];
    load.evaluated = load.accepted;
    load.has_new_load = load.has_new_tasks = load.was_simulated = false;
  }
  changed_workers_.clear();
}

}  // namespace handoff
