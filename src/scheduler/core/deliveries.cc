#include "scheduler/core/deliveries.h"

#include "scheduler/core/health.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/tasks.h"

namespace handoff {
namespace {

bool is_current_result(const Job& job, const pb::ObjectId& id) {
  return id.job() == job.get_id() && id.object() < job.objects.size() && job.is_pending_result(id.object()) &&
         id.attempt() != 0 && job.get_object_row(id.object()).attempt == id.attempt();
}

void bind_directory(State& state, Job& job, const pb::CollectRequest& request) {
  const uint64_t bound_id = job.totals.results_directory().id();
  const bool is_in_use =
      job.graph->get_kept_result_count() + job.counts.delivered_result_count > 0 || job.has_collector(state.now);
  const bool is_renamed = request.updates_path() && request.directory().path() != job.totals.results_directory().path();
  const bool may_move = bound_id == 0 || !is_in_use || request.moves_directory();
  if (bound_id == request.directory().id() ? !is_renamed : !may_move) return;
  *state.change_totals(job).mutable_results_directory() = request.directory();
  record_changed_totals(state);
}

constexpr uint32_t kMaxResultCopyCount = 4;

// The fault may be the collector's own, so each further copy waits four times as long.
TimeUs get_copy_delay(const State& state, const Object& result) {
  return state.options.lease_us / 5 << 2 * (std::clamp(result.present_count, 1U, kMaxResultCopyCount) - 1);
}

void evict_redundant_copy(State& state, Job& job, ObjectIndex result) {
  for (const WorkerIndex index : job.objects[result].holders) {
    WorkerEntry& holder = state.get_worker(index);
    if (holder.can_serve() && get_eviction_cost(state, job, result, holder) == EvictionCost::kNone)
      return evict_replica(state, job, result, holder, EvictionCost::kNone);
  }
}

// Copies the result to a worker that the collector has not failed with. If peers cannot download it either, its holder
// is excluded, and the producer reruns. The collector repeats its report, so no step needs a timer.
void handle_failed_download(State& state, Job& job, const pb::FailedDownload& failure) {
  const ObjectIndex result = failure.id().object();
  const Key key = job.get_key(result);
  const Object& entry = job.objects[result];
  if (!entry.is_available || std::cmp_less(failure.duration_us(), get_copy_delay(state, entry))) return;
  WorkerEntry* target = nullptr;
  bool has_untried_holder = false;
  for (const WorkerIndex index : entry.holders) {
    WorkerEntry& holder = state.get_worker(index);
    if (std::ranges::count(failure.addresses(), holder.data_address) > 0) record_push_failure(state, holder);
    if (!state.is_source(holder) || holder.health.push_failed_until > state.now) continue;
    const Download* download = holder.find_download(key);
    has_untried_holder |= download == nullptr || download->source != kNone;
    if (state.is_usable(holder)) target = &holder;
  }
  if (has_untried_holder) return;
  if (target == nullptr) target = choose_target_for_client(state, job, result);
  if (target == nullptr) return;
  if (entry.present_count >= kMaxResultCopyCount) evict_redundant_copy(state, job, result);
  const WorkerEntry* source = choose_source(state, job, result, *target);
  if (source != nullptr && source->is_window_open(source->outgoing))
    start_download(state, job, result, *target, source->index, true);
}

}  // namespace

bool attach_collector(const State& state, Job& job, const pb::CollectRequest& request) {
  if (job.totals.results_directory().id() != request.directory().id()) return false;
  job.last_collect_at = state.now;
  return true;
}

void confirm_deliveries(State& state, Job& job, const pb::CollectRequest& request) {
  bind_directory(state, job, request);
  if (!attach_collector(state, job, request)) return;
  for (const pb::ObjectId& id : request.delivered()) {
    if (is_current_result(job, id)) set_delivery(state, job, id.object(), Delivery::kDelivered);
  }
  for (const pb::FailedDownload& failure : request.failed()) {
    if (is_current_result(job, failure.id())) handle_failed_download(state, job, failure);
  }
  for (const pb::ObjectId& id : request.corrupt()) {
    if (!is_current_result(job, id)) continue;
    for (const WorkerIndex holder : job.objects[id.object()].holders) {
      request_verification(state, state.get_worker(holder), job.get_key(id.object()));
    }
  }
}

}  // namespace handoff
