#include "plan/placement_search.h"

#include <algorithm>
#include <queue>
#include <random>

#include "plan/timeline.h"

namespace handoff {
namespace {

using Copy = PlacementProblem::Copy;
using Object = PlacementProblem::Object;

// Each step of a round may do this many times the work of a prediction, and a little more.
constexpr uint64_t kStepWorkFactor = 3;
constexpr uint64_t kMinStepWorkCount = 5000;
// A round ends with a new prediction, if it has saved enough of the cost.
constexpr int kMaxRoundCount = 4;
constexpr double kMinRoundGain = 0.01;
// A task is offered to a worker that has this share of the bytes that its own has.
constexpr float kMinLocalShare = 0.9;
// The tasks that may join a batch without a gain: to fill a slot, and to relieve a worker.
constexpr size_t kShortTrialCount = 2;
constexpr size_t kLongTrialCount = 48;
// Failed offers beyond one per worker, and how many of them a successful one makes up for.
constexpr float kExtraOfferCount = 12;
constexpr float kOffersPerMove = 4;
// Scales the end time of a worker whose offer has failed, so that other workers are tried next.
constexpr float kFailedSourceFactor = 0.95;
// Up to this share of the source's load is added at random to each target's load.
constexpr float kTargetNoiseShare = 0.2;

class PlacementSearch {
 public:
  PlacementSearch(PlacementProblem& problem, uint64_t seed)
      : problem_(problem),
        timeline_(problem),
        random_(seed),
        local_bytes_(problem.workers.size()),
        shared_bytes_(problem.tasks.size()),
        attached_bytes_(problem.tasks.size()) {
    for (uint32_t task = 0; task < problem.tasks.size(); ++task) {
      visit_objects(task, [&](uint32_t object) {
        if (is_connecting(object)) shared_bytes_[task] += problem.objects[object].bytes;
      });
    }
  }

  Placement find_placement() {
    timeline_.predict();
    const auto step_work_count = kStepWorkFactor * timeline_.get_work_count() + kMinStepWorkCount;
    double total_gain = 0;
    for (int round = 0; round < kMaxRoundCount; ++round) {
      const double old_cost = timeline_.sum_costs();
      for (const auto step :
           {&PlacementSearch::fill_idle_slots, &PlacementSearch::relieve_late_workers, &PlacementSearch::follow_data}) {
        max_work_count_ = timeline_.get_work_count() + step_work_count;
        (this->*step)();
      }
      const double gain = 1 - timeline_.sum_costs() / old_cost;
      total_gain += gain;
      if (gain < kMinRoundGain) break;
      timeline_.predict();
    }
    Placement placement = {
        .end_seconds = timeline_.get_end_seconds(), .gain = total_gain, .work_count = timeline_.get_work_count()};
    for (uint32_t task = 0; task < problem_.tasks.size(); ++task) {
      placement.workers.push_back(problem_.tasks[task].worker);
      placement.finish_seconds.push_back(timeline_.get_finish_seconds(task));
    }
    for (uint32_t worker = 0; worker < problem_.workers.size(); ++worker)
      placement.link_shares.push_back(timeline_.get_link_share(worker));
    return placement;
  }

 private:
  bool has_budget() const { return timeline_.get_work_count() < max_work_count_; }
  float draw_fraction() { return static_cast<float>(random_() >> 40) * 0x1p-24F; }

  template <typename Function>
  void visit_objects(uint32_t task, Function function) const {
    for (const uint32_t input : problem_.inputs[task]) function(input);
    for (const uint32_t output : timeline_.get_outputs(task)) function(output);
  }

  // Whether the tasks that touch the object are few enough to stay together.
  bool is_connecting(uint32_t object) const {
    constexpr size_t kMaxReaderCount = 64;
    return timeline_.get_readers(object).size() <= kMaxReaderCount;
  }

  bool can_move(uint32_t task, uint32_t worker) const {
    const PlacementProblem::Task& entry = problem_.tasks[task];
    return !entry.is_assigned && worker != entry.worker && problem_.accepts_task(task, worker);
  }

  // Sets `local_bytes_` to the bytes of the task's objects that each worker has or needs for other tasks.
  void count_local_bytes(uint32_t task) {
    std::ranges::fill(local_bytes_, 0);
    visit_objects(task, [&](uint32_t index) {
      const Object& object = problem_.objects[index];
      const uint32_t source = object.producer == task ? kNoIndex : object.source;
      if (source != kNoIndex) local_bytes_[source] += object.bytes;
      for (const Copy& copy : object.copies) {
        if (copy.worker == source) continue;
        const bool is_own = object.producer != task && copy.worker == problem_.tasks[task].worker;
        local_bytes_[copy.worker] +=
            copy.reader_count > (is_own ? 1 : 0) ? object.bytes : object.bytes - copy.absent_bytes;
      }
    });
  }

  // Offers each task to the worker that has most of its data.
  void follow_data() {
    const size_t first = random_() % problem_.tasks.size();
    for (size_t count = 0; count < problem_.tasks.size() && has_budget(); ++count) {
      const uint32_t task = (first + count) % problem_.tasks.size();
      const PlacementProblem::Task& entry = problem_.tasks[task];
      if (entry.is_assigned || (timeline_.get_absent_bytes(task) < 1 && timeline_.get_outputs(task).empty())) continue;
      count_local_bytes(task);
      const float home_bytes = std::exchange(local_bytes_[entry.worker], 0);
      const auto best = std::ranges::max_element(local_bytes_);
      if (*best > kMinLocalShare * home_bytes) move_batch(task, best - local_bytes_.begin(), 0);
    }
  }

  // Returns the worker with the lowest `estimate_seconds(worker, download_seconds)`, and that value.
  template <typename Function>
  std::pair<float, uint32_t> choose_target(uint32_t task, Function estimate_seconds) {
    count_local_bytes(task);
    const float max_bytes = std::ranges::max(local_bytes_);
    std::pair best(std::numeric_limits<float>::infinity(), kNoIndex);
    for (uint32_t worker = 0; worker < problem_.workers.size(); ++worker) {
      if (!can_move(task, worker)) continue;
      const float download_seconds = (max_bytes - local_bytes_[worker]) / problem_.workers[worker].link_rate;
      best = std::min(best, {estimate_seconds(worker, download_seconds), worker});
    }
    timeline_.add_work(problem_.workers.size());
    return best;
  }

  // Offers the tasks whose waits cost the most to the workers that would finish them first.
  void fill_idle_slots() {
    const float min_slowdown = std::ranges::min(problem_.workers, {}, &PlacementProblem::Worker::slowdown).slowdown;
    std::priority_queue<std::pair<double, uint32_t>> tasks;
    for (uint32_t task = 0; task < problem_.tasks.size(); ++task) {
      if (problem_.tasks[task].is_assigned) continue;
      const double max_gain = timeline_.estimate_gain(
          task, timeline_.get_ready_seconds(task) + min_slowdown * problem_.tasks[task].run_seconds);
      if (max_gain > 0) tasks.emplace(max_gain, task);
    }
    for (; !tasks.empty() && has_budget(); tasks.pop()) {
      const uint32_t task = tasks.top().second;
      const auto [seconds, target] = choose_target(task, [&](uint32_t worker, float download_seconds) {
        return timeline_.estimate_finish_seconds(task, worker, timeline_.get_ready_seconds(task) + download_seconds);
      });
      if (target != kNoIndex && timeline_.estimate_gain(task, seconds) > 0) move_batch(task, target, kShortTrialCount);
    }
  }

  // Offers tasks of the workers that end last to others, until those offers keep failing.
  void relieve_late_workers() {
    std::priority_queue<std::pair<float, uint32_t>> sources;
    std::vector<float> factors(problem_.workers.size(), 1);
    for (uint32_t worker = 0; worker < problem_.workers.size(); ++worker)
      sources.emplace(timeline_.get_worker_end_seconds(worker), worker);
    const float max_failure_count = kExtraOfferCount + static_cast<float>(problem_.workers.size());
    for (float failure_count = 0; failure_count < max_failure_count && !sources.empty() && has_budget();) {
      const uint32_t source = sources.top().second;
      sources.pop();
      std::vector<uint32_t> tasks;
      std::ranges::copy_if(timeline_.get_tasks(source), std::back_inserter(tasks),
                           [&](uint32_t task) { return !problem_.tasks[task].is_assigned; });
      if (tasks.empty()) continue;
      // Late tasks have the fewest inputs in place, but early ones fill idle time that is near.
      const float fraction = draw_fraction();
      const uint32_t task =
          tasks[tasks.size() - 1 - static_cast<size_t>(fraction * fraction * static_cast<float>(tasks.size()))];
      // Random weights vary the choice.
      const float byte_weight = 16 * draw_fraction() * draw_fraction() * draw_fraction();
      const float noise_seconds = kTargetNoiseShare * timeline_.get_busy_seconds(source);
      const uint32_t target = choose_target(task, [&](uint32_t index, float download_seconds) {
                                const PlacementProblem::Worker& worker = problem_.workers[index];
                                return timeline_.get_busy_seconds(index) + worker.start_seconds + worker.later_seconds +
                                       worker.slowdown * problem_.tasks[task].run_seconds +
                                       byte_weight * download_seconds + noise_seconds * draw_fraction();
                              }).second;
      const bool has_moved = target != kNoIndex && move_batch(task, target, kLongTrialCount);
      failure_count = has_moved ? std::max(0.0F, failure_count - kOffersPerMove) : failure_count + 1;
      factors[source] = has_moved ? 1 : factors[source] * kFailedSourceFactor;
      sources.emplace(timeline_.get_worker_end_seconds(source) * factors[source], source);
    }
  }

  // Attaches the tasks on `source` that share an object with `task`, which has left it.
  void attach_neighbors(uint32_t task, uint32_t source) {
    visit_objects(task, [&](uint32_t index) {
      if (!is_connecting(index)) return;
      const Object& object = problem_.objects[index];
      const std::span<const uint32_t> readers = timeline_.get_readers(index);
      const auto attach_task = [&](uint32_t other) {
        if (other == kNoIndex || problem_.tasks[other].worker != source) return;
        if (attached_bytes_[other] == 0) attached_tasks_.push_back(other);
        // A reader depends on the producer alone. Otherwise each of the other tasks accounts for a share.
        attached_bytes_[other] += 1 + object.bytes / (object.producer == task ? 1 : static_cast<float>(readers.size()));
        candidates_.emplace(attached_bytes_[other] / (shared_bytes_[other] + 1), other);
      };
      attach_task(object.producer);
      std::ranges::for_each(readers, attach_task);
    });
  }

  // Returns the task on `source` with the largest share of its bytes in the batch, and that share. Without any, it is
  // the last task that starts before `position`.
  std::pair<float, uint32_t> find_next_task(uint32_t source, uint32_t target, size_t& position) {
    for (; !candidates_.empty(); candidates_.pop()) {
      if (can_move(candidates_.top().second, target)) return candidates_.top();
    }
    const std::span<const uint32_t> tasks = timeline_.get_tasks(source);
    for (position = std::min(position, tasks.size()); position > 0; --position) {
      if (can_move(tasks[position - 1], target)) return {0, tasks[position - 1]};
    }
    return {0, kNoIndex};
  }

  // The one way to move work: grows a batch from `first_task` along its objects, and keeps the prefix with the lowest
  // cost. Up to `trial_count` tasks that are mostly attached elsewhere may join without a gain, because a whole cohort,
  // or many readers of one input, can be worth moving when no part is. Returns whether any task has moved.
  bool move_batch(uint32_t first_task, uint32_t target, size_t trial_count) {
    if (!can_move(first_task, target)) return false;
    const uint32_t source = problem_.tasks[first_task].worker;
    size_t position = std::ranges::find(timeline_.get_tasks(source), first_task) - timeline_.get_tasks(source).begin();
    std::vector<uint32_t> batch;
    std::pair<double, size_t> best = {-1e-9, 0};
    size_t evaluated_count = 0;
    bool was_attached = false;
    for (uint32_t task = first_task; task != kNoIndex;) {
      timeline_.move_task(task, target);
      batch.push_back(task);
      attach_neighbors(task, source);
      auto [share, next] = find_next_task(source, target, position);
      const bool is_attached = share > 0.5;
      if (!is_attached && batch.size() > 2 * best.second + trial_count) next = kNoIndex;
      if (next == kNoIndex || (was_attached && !is_attached) || 2 * batch.size() >= 3 * evaluated_count) {
        best = std::min(best, {timeline_.evaluate_moves(), evaluated_count = batch.size()});
      }
      was_attached = is_attached;
      task = next;
    }
    candidates_ = {};
    for (const uint32_t task : std::exchange(attached_tasks_, {})) attached_bytes_[task] = 0;
    for (; batch.size() > best.second; batch.pop_back()) timeline_.move_task(batch.back(), source);
    if (batch.empty()) return timeline_.forget_moves(), false;
    timeline_.evaluate_moves();
    timeline_.accept_moves();
    return true;
  }

  PlacementProblem& problem_;
  Timeline timeline_;
  std::mt19937_64 random_;
  uint64_t max_work_count_ = 0;
  std::vector<float> local_bytes_;     // By worker.
  std::vector<float> shared_bytes_;    // By task: those of its connecting objects.
  std::vector<float> attached_bytes_;  // By task: the part of those that it shares with the batch.
  std::vector<uint32_t> attached_tasks_;
  std::priority_queue<std::pair<float, uint32_t>> candidates_;
};

}  // namespace

Placement improve_placement(PlacementProblem problem, uint64_t seed) {
  return PlacementSearch(problem, seed).find_placement();
}

}  // namespace handoff
