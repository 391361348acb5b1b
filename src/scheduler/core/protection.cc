#include "scheduler/core/protection.h"

#include <fmt/format.h>

#include "scheduler/core/absences.h"
#include "scheduler/core/admission.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/shortage.h"
#include "scheduler/core/state.h"
#include "scheduler/core/tasks.h"

namespace handoff {
namespace {

// The zone and the machine of an awaited worker are unknown.
bool is_staying(const WorkerEntry& worker) {
  return worker.keeps_replicas() && worker.session != SessionState::kAwaited;
}

// The workers of one machine fail together, so they are in one zone even if they state different ones, or none.
void assign_machine_zones(State& state) {
  absl::flat_hash_map<uint64_t, std::string_view> zones;  // By machine_id, the highest stated one.
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    if (worker.machine_id == 0 || worker.zone_name.empty()) continue;
    std::string_view& zone = zones[worker.machine_id];
    zone = std::max<std::string_view>(zone, worker.zone_name);
  }
  for (const WorkerIndex index : state.live_workers) {
    WorkerEntry& worker = state.get_worker(index);
    const auto zone = zones.find(worker.machine_id);
    worker.machine_zone = zone == zones.end() ? std::string_view(worker.zone_name) : zone->second;
  }
}

// During the grace period one stated zone suffices, because an awaited worker may state another.
bool has_two_zones(const State& state) {
  const std::string* first_zone = nullptr;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    if (!is_staying(worker) || worker.machine_zone.empty()) continue;
    if (state.is_in_grace_period() || (first_zone != nullptr && *first_zone != worker.machine_zone)) return true;
    first_zone = &worker.machine_zone;
  }
  return false;
}

Spread get_required_spread(const State& state) {
  switch (state.options.protection_mode) {
    case ProtectionMode::kNone:
      return Spread::kOneCopy;
    case ProtectionMode::kWorker:
      return Spread::kTwoWorkers;
    case ProtectionMode::kMachine:
      break;
  }
  return state.protection.uses_zones ? Spread::kTwoZones : Spread::kTwoMachines;
}

// Finds the only failure domain that can have over half of the space, with the weighted majority vote of Boyer and
// Moore. Any other domain limits the second copies no more than the size of the pool does.
int64_t compute_second_copy_capacity(const State& state) {
  const auto get_disk_bytes = [](const WorkerEntry& worker) {
    return is_staying(worker) ? static_cast<int64_t>(std::min(worker.capacity_bytes, kMaxDiskBytes)) : 0;
  };
  const WorkerEntry* leader = nullptr;
  const auto shares_domain = [&](const WorkerEntry& worker) {
    CopySet copies(state.protection.uses_zones);
    copies.add_worker(*leader);
    return copies.predict_protection(worker).spread < get_required_spread(state);
  };
  int64_t lead_bytes = 0;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    lead_bytes += leader != nullptr && shares_domain(worker) ? get_disk_bytes(worker) : -get_disk_bytes(worker);
    if (lead_bytes >= 0) continue;
    leader = &worker;
    lead_bytes = -lead_bytes;
  }
  if (leader == nullptr) return 0;
  int64_t outside_bytes = 0;
  int64_t persistent_bytes = 0;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    outside_bytes += shares_domain(worker) ? 0 : get_disk_bytes(worker);
    persistent_bytes += worker.record.is_ephemeral() ? 0 : get_disk_bytes(worker);
  }
  return std::min(outside_bytes, persistent_bytes);
}

}  // namespace

void CopySet::add_worker(const WorkerEntry& worker) {
  protection_ = predict_protection(worker);
  if (first_worker_ == nullptr) first_worker_ = &worker;
}

Protection CopySet::predict_protection(const WorkerEntry& worker) const {
  Spread spread = Spread::kOneCopy;
  // Of two workers with one address, one has replaced the other, which is not yet declared lost.
  if (first_worker_ != nullptr && first_worker_->data_address != worker.data_address) {
    const bool shares_machine = worker.machine_id != 0 && worker.machine_id == first_worker_->machine_id;
    spread = shares_machine ? Spread::kTwoWorkers : Spread::kTwoMachines;
    if (uses_zones_ && !shares_machine && worker.machine_zone != first_worker_->machine_zone)
      spread = Spread::kTwoZones;
  }
  return {std::max(protection_.spread, spread), protection_.is_persistent || !worker.record.is_ephemeral()};
}

Protection get_required_protection(const State& state, const Job& job) {
  const Spread spread = get_required_spread(state);
  return {spread, spread > Spread::kOneCopy && job.totals.needs_persistent_copy()};
}

bool can_workers_protect(const State& state, const Job& job) {
  return state.options.protection_mode == ProtectionMode::kNone ||
         state.protection.best.covers(get_required_protection(state, job));
}

void measure_protection(State& state) {
  const ClusterProtection previous = state.protection;
  ClusterProtection& current = state.protection;
  assign_machine_zones(state);
  current.uses_zones = has_two_zones(state);
  CopySet copies(current.uses_zones);
  const Protection max_protection = {current.uses_zones ? Spread::kTwoZones : Spread::kTwoMachines, true};
  for (const WorkerIndex index : state.live_workers) {
    if (copies.get_protection() == max_protection) break;
    if (is_staying(state.get_worker(index))) copies.add_worker(state.get_worker(index));
  }
  current.best = copies.get_protection();
  // This runs for each worker that joins, so the scans that only admission needs are spared where possible.
  const auto needs_capacity = [](const Job* job) { return job->booking.has_never_task && !job->has_store(); };
  if (std::ranges::any_of(state.live_jobs | std::views::values, needs_capacity))
    current.capacity_bytes = compute_second_copy_capacity(state);
  if (current.best == previous.best && current.uses_zones == previous.uses_zones) return;
  for (Job* job : state.list_live_jobs()) {
    update_protection_wait(state, *job);
    if (job->booking.has_irreplaceable_output) queue_replication(state, *job);
  }
}

void update_protection_wait(State& state, Job& job) {
  const bool awaits_protection = job.booking.has_never_task && !job.has_store() && !can_workers_protect(state, job);
  if (std::exchange(job.awaits_protection, awaits_protection) == awaits_protection) return;
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) update_readiness(state, job, task);
}

std::string describe_protection_wait(const State& state, const Job& job) {
  const Protection best = state.protection.best;
  if (!job.awaits_protection || !best.has_copy() || state.is_in_grace_period()) return "";
  const bool has_two_workers = best.spread >= Spread::kTwoWorkers;
  const bool lacks_spread = best.spread < get_required_spread(state);
  const char* const missing_worker = !lacks_spread ? "a worker without --ephemeral"
                                     : state.options.protection_mode == ProtectionMode::kWorker
                                         ? "a second worker"
                                         : "a worker on a second machine";
  if (job.counts.open_protected_task_count == 0 || job.is_stopped) {
    if (!must_keep_outputs(state, job)) return "";
    return fmt::format(
        "its outputs with rerun=never are not protected until {} joins, and a `worker drain` of their holder waits for "
        "that",
        missing_worker);
  }
  return fmt::format(
      "{} tasks with rerun=never wait for {}, because their outputs need two copies. Add one, submit the job with the "
      "key `store`, or accept the risk with `handoff scheduler --protect {}`",
      job.counts.open_protected_task_count, missing_worker, has_two_workers && best.is_persistent ? "worker" : "none");
}

absl::Status check_protection_is_possible(const State& state, const Job& job) {
  const auto is_ephemeral = [&](WorkerIndex index) { return state.get_worker(index).record.is_ephemeral(); };
  if (job.counts.open_protected_task_count == 0 || job.has_store() ||
      state.options.protection_mode == ProtectionMode::kNone || state.live_workers.empty() ||
      !std::ranges::all_of(state.live_workers, is_ephemeral) || has_absent_worker(state))
    return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "the job has {} tasks with rerun=never, and all {} workers have --ephemeral, so their exit would delete those "
      "outputs. Set the job's key `store` to a URL that the workers can write, such as "
      "store = \"file:///shared/scratch\", or add a worker without --ephemeral",
      job.counts.open_protected_task_count, state.live_workers.size()));
}

}  // namespace handoff
