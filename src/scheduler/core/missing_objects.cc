#include "scheduler/core/missing_objects.h"

#include "scheduler/core/absences.h"
#include "scheduler/core/health.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/replaceability.h"

namespace handoff {
namespace {

// Bounds the size of JobTotals. After a restart, the waits for further objects start anew.
constexpr int kMaxRecordedCount = 1000;

// Returns the index of `object` in the journaled waits.
std::optional<int> find_recorded_wait(const pb::JobTotals& totals, ObjectIndex object) {
  const auto index = std::ranges::find(totals.missing_objects(), object) - totals.missing_objects().begin();
  if (index >= std::min(totals.missing_objects_size(), totals.missing_wait_us_size())) return std::nullopt;
  return static_cast<int>(index);
}

// Returns whether the totals changed.
bool update_totals(const State& state, Job& job) {
  pb::JobTotals& totals = job.totals;
  const bool had_waits = !totals.missing_objects().empty();
  totals.clear_missing_objects();
  totals.clear_missing_wait_us();
  for (const auto& [key, deadline] : get_missing_objects(state, job)) {
    if (deadline <= state.now) continue;
    totals.add_missing_objects(get_index(key));
    totals.add_missing_wait_us(state.options.missing_input_timeout_us - (deadline - state.now));
    if (totals.missing_objects_size() == kMaxRecordedCount) break;
  }
  return had_waits || !totals.missing_objects().empty();
}

// Sets the waits for the saved objects that a crashed worker may return with to `deadline`. Nothing has read an unsaved
// output, so its task is repeated like one that was running.
void restart_waits_for_holders(State& state, const Job& job, TimeUs deadline) {
  const auto restart_wait = [&](ObjectIndex object) {
    if (const auto wait = state.missing_objects.find(job.get_key(object));
        wait != state.missing_objects.end() && may_be_irreplaceable(job, object) &&
        job.get_row(job.graph->get_producer(object)).has_committed())
      wait->second = deadline;
    return false;
  };
  if (!has_unknown_inventory(state, job)) {
    find_awaited_object(state, job, restart_wait);
    return;
  }
  for (const Key key : get_missing_objects(state, job) | std::views::keys) restart_wait(get_index(key));
}

}  // namespace

void start_missing_wait(State& state, const Job& job, ObjectIndex object) {
  const pb::JobTotals& totals = job.totals;
  const std::optional<int> index = find_recorded_wait(totals, object);
  const TimeUs elapsed_us = index ? static_cast<TimeUs>(totals.missing_wait_us(*index)) : 0;
  state.jobs_with_waits.insert(job.get_id());
  state.missing_since[job.get_key(object)] = state.now;
  state.missing_objects.try_emplace(make_key(job.get_id(), object),
                                    state.now + state.options.missing_input_timeout_us - elapsed_us);
}

void end_missing_wait(State& state, Job& job, ObjectIndex object) {
  if (!state.missing_objects.empty()) state.missing_objects.erase(make_key(job.get_id(), object));
  if (const std::optional<int> index = find_recorded_wait(job.totals, object)) {
    state.change_totals(job).set_missing_wait_us(*index, 0);
  }
}

void postpone_missing_deadlines(State& state) {
  if (state.missing_objects.empty()) return;
  const bool may_be_cut_off = !state.hears_workers() && (!state.live_workers.empty() || has_departed_holder(state));
  if (!state.was_paused() && !may_be_cut_off) return;
  const TimeUs pause_us = state.now - state.last_tick_at;
  for (auto& [key, deadline] : state.missing_objects) {
    if (deadline <= state.last_tick_at) continue;
    deadline = std::min(deadline + pause_us, state.now + state.options.missing_input_timeout_us);
  }
}

void restart_unreachable_waits(State& state) {
  absl::erase_if(state.missing_since, [&](const auto& entry) { return !state.missing_objects.contains(entry.first); });
  if (state.missing_objects.empty()) return;
  const TimeUs deadline = state.now + std::max<TimeUs>(state.options.missing_input_timeout_us, 1);
  absl::btree_map<JobId, TimeUs> inventory_times;
  for (const auto& [id, job] : state.live_jobs) {
    if (const std::optional<TimeUs> time = find_oldest_absent_inventory(state, *job)) inventory_times[id] = *time;
    // The search is linear in the replicas of those workers, so it runs only when a wait would end.
    const auto is_due = [&](const auto& entry) { return entry.second <= state.now; };
    if (std::ranges::any_of(get_missing_objects(state, *job), is_due)) restart_waits_for_holders(state, *job, deadline);
  }
  for (auto& [key, object_deadline] : state.missing_objects) {
    const auto time = inventory_times.find(get_job_id(key));
    if (time != inventory_times.end() && state.missing_since.at(key) >= time->second) object_deadline = deadline;
  }
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    for (const Key key : worker.health.unreachable_replicas) {
      const Job* job = state.find_live_job(get_job_id(key));
      if (const auto wait = state.missing_objects.find(key);
          job != nullptr && wait != state.missing_objects.end() &&
          is_unreachable_replica_awaited(worker, *job, get_index(key)))
        wait->second = deadline;
    }
  }
}

void record_missing_waits(State& state) {
  // Until every loss is processed, State::missing_objects lacks waits that the journal has.
  if (state.may_have_unprocessed_loss()) return;
  bool has_changed = false;
  for (const JobId id : std::exchange(state.jobs_with_waits, {})) {
    Job* job = state.find_live_job(id);
    if (job == nullptr) continue;
    if (!get_missing_objects(state, *job).empty()) state.jobs_with_waits.insert(id);
    if (!update_totals(state, *job)) continue;
    has_changed = true;
    state.change_totals(*job);
  }
  if (has_changed) record_changed_totals(state);
}

}  // namespace handoff
