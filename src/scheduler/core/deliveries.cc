#include "scheduler/core/deliveries.h"

#include "scheduler/core/journal.h"
#include "scheduler/core/replicas.h"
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
  for (const pb::ObjectId& id : request.corrupt()) {
    if (!is_current_result(job, id)) continue;
    for (const WorkerIndex holder : job.objects[id.object()].holders) {
      request_verification(state, state.get_worker(holder), job.get_key(id.object()));
    }
  }
}

}  // namespace handoff
