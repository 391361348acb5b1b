#include "scheduler/api/pool_demand.h"

#include <fmt/format.h>

#include "base/units.h"

namespace handoff {
namespace {

// Bounds the search for soon ready tasks.
constexpr int64_t kMaxConsumerVisitCount = 50000;

// Returns how many tasks with `demand` can run at a time in `slot_count` slots of `worker`, beside `used_resources`.
uint64_t count_fitting_tasks(const WorkerEntry& worker, const Demand& demand, uint32_t slot_count,
                             const ResourceCounts& used_resources = {}) {
  if (!worker.can_fit(demand)) return 0;
  uint64_t count = slot_count / std::max(worker.count_slots(demand), 1U);
  for (const auto& [name, unit_count] : demand.resources) {
    const uint64_t total_count = worker.resources.at(name);
    const uint64_t used_count = used_resources.contains(name) ? used_resources.at(name) : 0;
    count = std::min(count, (total_count - std::min(total_count, used_count)) / unit_count);
  }
  return count;
}

// Returns the share of `worker` that one task occupies: 1 if it leaves no room for a second, and 0 if it does not fit.
double compute_share(const WorkerEntry& worker, const Demand& demand) {
  const uint64_t count = demand.cpus == 0 ? 0 : count_fitting_tasks(worker, demand, worker.cpus);
  return count == 0 ? 0 : 1.0 / static_cast<double>(count);
}

// Whether the attempt is expected to end within `duration_us`, going by the mean of its array. One that has overrun
// the mean is expected to take its overrun again.
bool is_ending_soon(const Job& job, TaskIndex task, const Attempt& attempt, TimeUs now, TimeUs duration_us) {
  const ArrayProgress& array = job.arrays[job.graph->get_settings(task).array];
  if (array.finished_count == 0 || attempt.started_at == 0) return false;
  const TimeUs mean_us = static_cast<TimeUs>(array.run_time_ms / array.finished_count) * kMillisecond;
  return std::abs(mean_us - (now - attempt.started_at)) <= duration_us;
}

class DemandMeter {
 public:
  DemandMeter(const CoreView& core, const pb::PoolRequest& request, std::span<const pb::WorkerShape> preferred_shapes)
      : core_(core), request_(request), start_delay_us_(std::min<uint64_t>(request.start_delay_us(), INT64_MAX / 4)) {
    if (request.has_shape()) new_worker_ = make_worker(request.shape());
    for (const pb::WorkerShape& shape : preferred_shapes) preferred_workers_.push_back(make_worker(shape));
  }

  pb::PoolDemand measure_demand(ReadyIndex& ready_index) {
    for (const WorkerIndex index : core_.get_live_workers()) {
      const WorkerEntry& worker = core_.get_worker(index);
      const std::optional<std::string_view> id = find_allocation_id(worker, request_.name());
      id ? add_own_worker(worker, *id) : add_other_worker(worker);
    }
    uint32_t min_worker_count = 0;
    for (const Job& job : core_.get_jobs()) {
      if (!job.is_live()) continue;
      reply_.set_has_live_jobs(true);
      min_worker_count = std::max(min_worker_count, count_workers_for_files(job));
      for (const auto& [key, group] : ready_index.get_groups(job)) {
        if (group.demand.cpus == 0) min_worker_count = std::max(min_worker_count, 1U);  // An import.
        if (load_ < request_.max_workers()) load_ += measure_waiting_load(job, group);
      }
    }
    if (load_ < request_.max_workers()) load_ += std::max(0.0, forecast_load_change());
    reply_.set_load(load_);
    reply_.set_min_worker_count(min_worker_count - std::min(min_worker_count, other_holder_count_));
    return std::move(reply_);
  }

 private:
  // A worker that does not belong to the pool and has room for more tasks.
  struct SpareWorker {
    const WorkerEntry* worker = nullptr;
    uint32_t free_slots = 0;
    ResourceCounts used_resources;
  };

  bool is_for_other_pool(const Demand& demand) const {
    return std::ranges::any_of(preferred_workers_, [&](const WorkerEntry& worker) { return worker.can_fit(demand); });
  }

  void add_own_worker(const WorkerEntry& worker, std::string_view id) {
    double share = 0;
    double own_share = 0;
    for (const auto& [key, attempt] : worker.attempts) {
      const Demand demand = core_.get_job(key).get_demand(get_index(key));
      const double task_share = compute_share(worker, demand);
      share += task_share;
      own_share += is_for_other_pool(demand) ? 0 : task_share;
    }
    // The shares of unequal tasks can add up to more than the worker that holds them all.
    const double max_share = std::max(1.0, static_cast<double>(worker.used_slots) / std::max(worker.cpus, 1U));
    load_ += std::min(own_share, max_share);

    pb::PoolWorker& entry = *reply_.add_workers();
    entry.set_allocation(std::string(id));
    entry.set_is_connected(worker.connection != 0 &&
                           core_.get_time() - worker.last_heard_at <= core_.get_options().lease_us);
    entry.set_is_draining(worker.record.is_draining());
    entry.set_load(std::min(share, max_share));
    if (worker.lifetime_end) entry.set_lifetime_us(*worker.lifetime_end - core_.get_time());
    entry.set_used_bytes(worker.used_bytes);
    entry.set_disk_limit_bytes(worker.capacity_bytes);
    pb::WorkerShape& shape = *entry.mutable_shape();
    shape.set_cpus(worker.cpus);
    shape.set_memory_bytes(worker.memory_bytes);
    shape.set_is_ephemeral(worker.record.is_ephemeral());
    for (const auto& [name, count] : worker.resources) {
      pb::ResourceCount& resource = *shape.add_resources();
      resource.set_name(name);
      resource.set_count(count);
    }
  }

  void add_other_worker(const WorkerEntry& worker) {
    constexpr TimeUs kHandoverUs = 60 * kSecond;
    if (!core_.is_usable(worker)) return;
    const TimeUs lifetime_us = worker.lifetime_end ? *worker.lifetime_end - core_.get_time() : INT64_MAX;
    // If two pools relied on each other to hold the files, both would let their last worker leave.
    if (lifetime_us > 2 * start_delay_us_ + kHandoverUs && worker.allocation < request_.name()) ++other_holder_count_;
    if (lifetime_us > start_delay_us_ && worker.used_slots < worker.cpus)
      spare_workers_.push_back({&worker, worker.cpus - worker.used_slots, worker.used_resources});
  }

  uint32_t count_workers_for_files(const Job& job) const {
    const bool needs_second_copies =
        job.booking.has_never_task && !job.has_store() && core_.get_options().protection_mode != ProtectionMode::kNone;
    if (needs_second_copies && !request_.shape().is_ephemeral()) return 2;
    const bool is_delivering = (!job.collectable_results.empty() || job.counts.open_task_count == 0) &&
                               !job.is_held() && job.has_collector(core_.get_time());
    // The wait for a lost object runs only while the scheduler hears a worker.
    if (!job.totals.missing_objects().empty()) return 1;
    return job.bytes_stored > 0 || job.counts.open_upload_count > 0 || is_delivering ? 1 : 0;
  }

  double compute_new_share(const Demand& demand) const {
    if (demand.cpus == 0 || is_for_other_pool(demand)) return 0;
    return new_worker_ ? compute_share(*new_worker_, demand) : 1;
  }

  // Gives the group's tasks to the spare workers, and returns the load of those that are left for the pool.
  double measure_waiting_load(const Job& job, const ReadyGroup& group) {
    const double share = compute_new_share(group.demand);
    if (share == 0) return 0;
    uint64_t count = group.task_count;
    if (const uint32_t max_count = job.graph->get_array(group.array).max_concurrent; max_count > 0) {
      uint32_t& used_count =
          concurrent_counts_.try_emplace(job.get_key(group.array), job.arrays[group.array].running_count).first->second;
      count = std::min<uint64_t>(count, max_count - std::min(max_count, used_count));
      used_count += count;
    }
    for (size_t index = spare_workers_.size(); index-- > 0 && count > 0;) {
      auto& [worker, free_slots, used_resources] = spare_workers_[index];
      const uint64_t taken_count =
          std::min(count, count_fitting_tasks(*worker, group.demand, free_slots, used_resources));
      count -= taken_count;
      free_slots -= taken_count * worker->count_slots(group.demand);
      for (const auto& [name, unit_count] : group.demand.resources) used_resources[name] += taken_count * unit_count;
      if (free_slots == 0) spare_workers_.erase(spare_workers_.begin() + static_cast<ptrdiff_t>(index));
    }
    return share * static_cast<double>(count);
  }

  // Returns the load of the tasks whose missing inputs all come from attempts that end soon, less that of those
  // attempts.
  double forecast_load_change() {
    double change = 0;
    int64_t visit_count = 0;
    absl::flat_hash_map<Key, uint32_t> arriving_input_counts;
    for (const WorkerIndex index : core_.get_live_workers()) {
      for (const auto& [key, attempt] : core_.get_worker(index).attempts) {
        const Job& job = core_.get_job(key);
        const TaskIndex task = get_index(key);
        if (job.is_stopped || !is_ending_soon(job, task, attempt, core_.get_time(), start_delay_us_)) continue;
        change -= compute_new_share(job.get_demand(task));
        for (const ObjectIndex output : job.get_outputs(task)) {
          if (job.objects[output].is_available) continue;
          for (const TaskIndex consumer : job.graph->get_consumers(output)) {
            if (++visit_count > kMaxConsumerVisitCount) return change;
            if (job.get_row(consumer).state != TaskState::kPending || job.is_waiting_for_protection(consumer) ||
                ++arriving_input_counts[job.get_key(consumer)] != job.tasks[consumer].missing_input_count)
              continue;
            change += measure_waiting_load(job, {job.get_demand(consumer), job.graph->get_settings(consumer).array, 1});
          }
        }
      }
    }
    return change;
  }

  const CoreView& core_;
  const pb::PoolRequest& request_;
  const TimeUs start_delay_us_;
  std::optional<WorkerEntry> new_worker_;
  std::vector<WorkerEntry> preferred_workers_;
  std::vector<SpareWorker> spare_workers_;
  absl::flat_hash_map<Key, uint32_t> concurrent_counts_;  // By job and array: the tasks that count for max_concurrent.
  uint32_t other_holder_count_ = 0;
  double load_ = 0;
  pb::PoolDemand reply_;
};

}  // namespace

WorkerEntry make_worker(const pb::WorkerShape& shape) {
  WorkerEntry worker;
  worker.cpus = shape.cpus();
  worker.memory_bytes = shape.memory_bytes();
  for (const pb::ResourceCount& resource : shape.resources()) worker.resources[resource.name()] = resource.count();
  return worker;
}

std::optional<std::string_view> find_allocation_id(const WorkerEntry& worker, std::string_view pool_name) {
  const std::string_view allocation = worker.allocation;
  if (!allocation.starts_with(pool_name) || !allocation.substr(pool_name.size()).starts_with('/')) return std::nullopt;
  return allocation.substr(pool_name.size() + 1);
}

std::string describe_unserved_tasks(const Job& job, const ReadyIndex::Groups& groups, const pb::WorkerShape& shape) {
  if (job.awaits_protection && shape.is_ephemeral() && job.counts.open_protected_task_count > 0)
    return "tasks with rerun=never: its workers have --ephemeral, so the job needs the key `store`";
  const WorkerEntry worker = make_worker(shape);
  for (const auto& [key, group] : groups) {
    if (worker.can_fit(group.demand)) continue;
    std::string needed_resources;
    std::string offered_resources;
    for (const auto& [name, count] : group.demand.resources) {
      needed_resources += fmt::format(" and {}={}", name, count);
      offered_resources +=
          fmt::format(" and {}={}", name, worker.resources.contains(name) ? worker.resources.at(name) : 0);
    }
    return fmt::format("tasks that need cpus={} and memory={}{}: its workers have cpus={} and memory={}{}",
                       group.demand.cpus, format_size(group.demand.memory_bytes), needed_resources, worker.cpus,
                       format_size(worker.memory_bytes), offered_resources);
  }
  return "";
}

pb::PoolDemand measure_pool_demand(const CoreView& core, ReadyIndex& ready_index, const pb::PoolRequest& request,
                                   std::span<const pb::WorkerShape> preferred_shapes) {
  return DemandMeter(core, request, preferred_shapes).measure_demand(ready_index);
}

}  // namespace handoff
