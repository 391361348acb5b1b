#include "scheduler/model/backfill.h"

#include <bit>

#include "scheduler/model/job_model.h"

namespace handoff {
namespace {

// The inputs of the waiting tasks take at most this share of all disks.
constexpr double kMaxDiskShare = 0.1;
// Inputs that wait get further copies, so the time of one transfer of each counts this many times.
constexpr double kTransferWeight = 4;

// A bucket holds the bottom levels that have the same exponent and the same first three bits of the mantissa.
constexpr int kDroppedBitCount = 20;
constexpr uint32_t kBucketCount = 1U << (31 - kDroppedBitCount);

uint32_t get_bucket(const JobModel& model, TaskIndex task) {
  return std::bit_cast<uint32_t>(static_cast<float>(model.get_bottom_level(task))) >> kDroppedBitCount;
}

double get_min_level(uint32_t bucket) { return std::bit_cast<float>(bucket << kDroppedBitCount); }

}  // namespace

BackfillSelector::BackfillSelector(const Job& job, const JobModel& model, const ClusterCapacity& capacity)
    : job_(job),
      model_(model),
      capacity_(capacity),
      buckets_(model.has_any_sample() && capacity.worker_count > 0 ? kBucketCount : 0),
      is_waiting_(job.tasks.size()) {}

bool BackfillSelector::continue_selection(int64_t row_count) {
  const std::vector<TaskIndex>& order = job_.plan->task_order;
  while (!buckets_.empty()) {
    for (; next_rank_ < order.size(); ++next_rank_, --row_count) {
      if (row_count <= 0) return false;
      const TaskIndex task = order[next_rank_];
      const uint32_t bucket = get_bucket(model_, task);
      if (bucket >= buckets_.size()) continue;
      if (pass_ == Pass::kCountWork) {
        buckets_[bucket].cpu_seconds += model_.get_cpu_seconds(task);
      } else if (pass_ == Pass::kCountBytes) {
        count_bytes(task, bucket);
        row_count -= std::ssize(job_.get_inputs(task)) + job_.graph->get_output_count(task);
      } else {
        select_task(task);
        row_count -= std::ssize(job_.plan->task_consumers[task]);
      }
    }
    if (pass_ == Pass::kSelect) break;
    buckets_.resize(pass_ == Pass::kCountWork ? count_fitting_buckets() : count_gainful_buckets());
    pass_ = pass_ == Pass::kCountWork ? Pass::kCountBytes : Pass::kSelect;
    next_rank_ = 0;
  }
  return true;
}

// An object is held once its lowest consumer waits, and until its producer waits too.
void BackfillSelector::count_bytes(TaskIndex task, uint32_t bucket) {
  for (const ObjectIndex output : job_.get_outputs(task)) {
    if (job_.graph->is_result(output)) buckets_[bucket].result_bytes += model_.estimate_size(output);
  }
  min_buckets_.resize(job_.objects.size(), kBucketCount);
  for (const ObjectIndex input : job_.get_inputs(task)) {
    if (bucket >= min_buckets_[input]) continue;
    uint32_t end_bucket = std::exchange(min_buckets_[input], bucket);
    if (end_bucket == kBucketCount) end_bucket = get_bucket(model_, job_.graph->get_producer(input));
    const double bytes = model_.estimate_size(input);
    buckets_[bucket].held_bytes += bytes;
    if (end_bucket < buckets_.size()) buckets_[end_bucket].held_bytes -= bytes;
  }
}

void BackfillSelector::select_task(TaskIndex task) {
  if (job_.get_row(task).state != TaskState::kPending) return;
  // The first tasks of a class do not wait, so that its run time and any failure are known early.
  if (!model_.has_sample(task) && !is_waiting_[task]) return;
  is_waiting_[task] = true;
  for (const TaskIndex consumer : job_.plan->task_consumers[task]) is_waiting_[consumer] = true;
}

// Returns the number of the lowest buckets whose tasks all fit beside their longest path.
uint32_t BackfillSelector::count_fitting_buckets() const {
  uint32_t count = 0;
  double cpu_seconds = 0;
  for (uint32_t index = 0; index < buckets_.size(); ++index) {
    cpu_seconds += buckets_[index].cpu_seconds;
    if (buckets_[index].cpu_seconds > 0 && cpu_seconds <= get_min_level(index + 1) * capacity_.cpu_count)
      count = index + 1;
  }
  return count;
}

// Returns the number of the lowest buckets whose waiting gains the most.
uint32_t BackfillSelector::count_gainful_buckets() const {
  std::pair<double, uint32_t> best = {0, 0};
  Bucket sum;
  for (uint32_t index = 0; index < buckets_.size(); ++index) {
    sum.cpu_seconds += buckets_[index].cpu_seconds;
    sum.held_bytes += buckets_[index].held_bytes;
    sum.result_bytes += buckets_[index].result_bytes;
    if (sum.held_bytes > kMaxDiskShare * capacity_.disk_bytes) break;
    const double transfer_seconds = (sum.held_bytes / capacity_.worker_count + sum.result_bytes) / capacity_.link_rate;
    const double gain_seconds = sum.cpu_seconds / capacity_.cpu_count - kTransferWeight * transfer_seconds;
    if (gain_seconds > best.first) best = {gain_seconds, index + 1};
  }
  return best.second;
}

}  // namespace handoff
