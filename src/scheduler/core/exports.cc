// Every commit is exported, except a rerun with rerun=equivalent that keeps its delivered results, and an adopted task
// whose results are all there. A receipt has the digests of the task's ancestors, down to those that have receipts
// themselves. A stopped job exports what has finished before it fails or is held, and a draining worker exports before
// it moves outputs that can be recomputed.
//
// If a job ends with more orders than receipts, a worker aborts the uploads that an interrupted export may have left.
// That is journaled like the prefix of a store, and in S3 it is repeated at doubling intervals until the signatures of
// those exports have expired.
//
// If a result that a resume has kept is lost, its consumers fail after --missing-input-timeout, and the next resume
// recomputes it.
#include "scheduler/core/exports.h"

#include "base/utf8.h"
#include "job/summary_task.h"
#include "scheduler/core/digests.h"
#include "scheduler/core/jobs.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/storage_orders.h"
#include "scheduler/core/stored_copies.h"
#include "scheduler/core/tasks.h"

namespace handoff {
namespace {

// Any worker can write a receipt without results. The one that ran the task spreads the load.
WorkerEntry* choose_receipt_writer(State& state, const Job& job, TaskIndex task) {
  const auto has_failed = [&](const WorkerEntry& worker) {
    return job.storage.get_queue(StorageKind::kExport, worker.index).failures.count > 0;
  };
  if (const WorkerIndex index = job.get_row(task).worker;
      index != kNone && state.is_source(state.get_worker(index)) && !has_failed(state.get_worker(index)))
    return &state.get_worker(index);
  const size_t start = mix_bits(++state.target_choice_count) >> 1;
  for (size_t step = 0; step < state.live_workers.size(); ++step) {
    WorkerEntry& worker = state.get_worker(state.live_workers[(start + step) % state.live_workers.size()]);
    if (state.is_source(worker)) return &worker;
  }
  return nullptr;
}

// These are exported with the task's other results, but are not among the objects of the order, which it reads.
auto get_absent_results(const Job& job, TaskIndex task) {
  return job.get_outputs(task) | std::views::filter([&job](ObjectIndex output) {
           return job.is_pending_result(output) && job.is_absent(output);
         });
}

void send_export(State& state, Job& job, TaskIndex task, WorkerEntry& worker, std::vector<ObjectIndex> results) {
  pb::ExportResults& message = *state.outbox.add_message(worker)->mutable_export_results();
  message.set_job(job.get_id());
  message.set_results_url(job.graph->get_results_url());
  message.set_epoch(job.graph->get_results_epoch());
  message.set_sequence(job.totals.export_sequence() + 1);
  state.change_totals(job).set_export_sequence(message.sequence());
  // Any record in the batch makes the turn journal its final totals.
  if (!state.outbox.has_records()) record_changed_totals(state);
  message.set_task_name(job.graph->get_task_name(task));
  message.set_discards_replaced(job.graph->discards_replaced());
  const auto add_result = [&](ObjectIndex object, uint32_t attempt) {
    pb::ExportResults::Result& result = *message.add_results();
    to_proto(ObjectId{job.get_id(), object, attempt}, result.mutable_id());
    to_proto(job.get_object_row(object).get_content(), result.mutable_content());
    result.set_path(job.graph->get_object_name(object));
  };
  for (const ObjectIndex object : results) add_result(object, worker.replicas.at(job.get_key(object)).attempt);
  for (const ObjectIndex object : get_absent_results(job, task)) add_result(object, job.get_object_row(object).attempt);
  pb::CommitReceipt& receipt = *message.mutable_receipt();
  receipt.set_job_token(job.journaled.token);
  receipt.set_journal_position(state.outbox.get_position() + 1);
  receipt.set_fingerprint(job.get_fingerprint(task));
  receipt.set_environment(job.journaled.environment);
  add_receipt_digests(state, job, task, &receipt);
  message.set_order_id(add_storage_order(
      state, worker, {.kind = StorageKind::kExport, .key = job.get_key(task), .objects = std::move(results)}));
}

// The summary task's pending `results` may name any other result, so they are written last, and only if all others
// were. Returns whether that is the case. Otherwise it schedules another review, or abandons them.
bool admit_summary(State& state, Job& job, TaskIndex task, std::span<const ObjectIndex> results) {
  if (job.counts.delivered_result_count + results.size() == job.counts.result_count) return true;
  if (job.counts.pending_result_count > results.size() && !job.is_stopped) {
    state.storage.export_retries.insert(job.get_key(task));
    return false;
  }
  add_job_error(state, job,
                fmt::format("result {} is not written, because other results are missing",
                            job.graph->get_object_name(results.front())));
  for (const ObjectIndex result : results) set_delivery(state, job, result, Delivery::kAbandoned);
  state.worklists.changed_jobs.insert(job.get_id());
  return false;
}

}  // namespace

void start_exports(State& state) {
  auto& tasks = state.storage.unexported_tasks;
  for (const WorkBudget budget(state.metrics, state.options, WorkBudget::kWorklist);
       !tasks.empty() && !budget.is_spent();) {
    const Key key = tasks.extract(tasks.begin()).value();
    if (Job* job = state.find_live_job(get_job_id(key))) review_export(state, *job, get_index(key));
  }
}

void review_export(State& state, Job& job, TaskIndex task) {
  state.metrics.lookup_count += 1 + job.graph->get_output_count(task);
  if (job.is_held() || is_write_in_progress(state, job, StorageKind::kExport, task)) return;
  std::vector<ObjectIndex> results;
  std::ranges::copy_if(job.get_outputs(task), std::back_inserter(results),
                       [&](ObjectIndex output) { return job.is_pending_result(output); });
  const auto is_available = [&](ObjectIndex result) { return job.objects[result].is_available; };
  if (results.empty() ? !job.lacks_check_receipt(task) : std::ranges::none_of(results, is_available)) return;
  if (!results.empty() && job.graph->get_task_name(task) == kSummaryTaskName &&
      !admit_summary(state, job, task, results))
    return;
  // A stopped job recomputes no lost result, so it exports the others without it.
  if (job.is_stopped && !state.may_have_unprocessed_loss() && job.silent_replica_count == 0)
    std::erase_if(results, std::not_fn(is_available));
  std::erase_if(results, [&](ObjectIndex result) { return job.is_absent(result); });
  const auto has_all_results = [&](const WorkerEntry& worker) {
    return std::ranges::all_of(results,
                               [&](ObjectIndex result) { return worker.has_present_replica(job.get_key(result)); });
  };
  WorkerEntry* worker = nullptr;
  if (job.is_current(task) && std::ranges::all_of(results, is_available)) {
    worker = results.empty() ? choose_receipt_writer(state, job, task)
                             : choose_writer(state, job, StorageKind::kExport, results.front(), has_all_results);
    if (worker == nullptr && !results.empty() && !state.is_in_grace_period()) gather_replicas(state, job, results);
  }
  if (worker == nullptr) {
    state.storage.export_retries.insert(job.get_key(task));
  } else if (claim_write(state, job, StorageKind::kExport, task, *worker, results)) {
    send_export(state, job, task, *worker, std::move(results));
  }
}

void finish_export(State& state, Job& job, const StorageOrder& order) {
  if (job.is_held()) return;
  const TaskIndex task = get_index(order.key);
  pb::JobTotals& totals = state.change_totals(job);
  totals.set_bytes_exported(totals.bytes_exported() + order.size_bytes);
  TaskRow row = job.get_row(task);
  row.has_receipt = true;
  update_task(state, job, task, row);
  for (const ObjectIndex result : order.objects) {
    mark_exported(state, job, result);
    set_delivery(state, job, result, Delivery::kDelivered);
  }
  for (const ObjectIndex result : get_absent_results(job, task)) set_delivery(state, job, result, Delivery::kDelivered);
  state.worklists.changed_jobs.insert(job.get_id());
}

void renew_export(State& state, Job& job, TaskIndex task, bool keeps_results) {
  if (!job.exports_results()) return;
  job.storage.writes.erase({StorageKind::kExport, task});
  state.storage.unexported_tasks.insert(job.get_key(task));
  for (const ObjectIndex output : job.get_outputs(task)) {
    if (!keeps_results && job.graph->is_result(output)) set_delivery(state, job, output, Delivery::kPending);
  }
}

void abandon_export(State& state, Job& job, const StorageOrder& order, const std::string& message) {
  if (job.is_held()) return;
  add_job_error(state, job,
                fmt::format("the results of task {} cannot be exported: {}",
                            job.graph->get_task_name(get_index(order.key)), replace_invalid_utf8(message)));
  for (const ObjectIndex result : order.objects) set_delivery(state, job, result, Delivery::kAbandoned);
  for (const ObjectIndex result : get_absent_results(job, get_index(order.key)))
    set_delivery(state, job, result, Delivery::kAbandoned);
  state.worklists.changed_jobs.insert(job.get_id());
}

void fail_superseded_job(State& state, Job& job, const std::string& message) {
  if (job.is_held()) return;
  add_job_error(state, job,
                fmt::format("a later submit has taken over the results URL {}: {}", job.graph->get_results_url(),
                            replace_invalid_utf8(message)));
  fail_job(state, job);
}

void fail_lower_epochs(State& state, const Job& job) {
  if (!job.exports_results()) return;
  std::vector<JobId> ids;
  uint64_t highest_epoch = 0;
  for (const auto& [id, other] : state.jobs) {
    // A held job exports nothing, and its epoch may be from before the results were deleted.
    if (!other->is_live() || other->is_held() || other->graph->get_results_url() != job.graph->get_results_url())
      continue;
    ids.push_back(id);
    highest_epoch = std::max(highest_epoch, other->graph->get_results_epoch());
  }
  for (const JobId id : ids) {
    Job* const other = state.find_live_job(id);
    if (other != nullptr && other->graph->get_results_epoch() < highest_epoch)
      fail_superseded_job(state, *other, fmt::format("its job has epoch={}", highest_epoch));
  }
}

bool has_exportable_receipt(const Job& job) {
  const auto export_write = job.storage.writes.lower_bound({StorageKind::kExport, 0});
  // In a job that runs no more tasks, a rollback never ends, so the tasks below it get no receipt.
  return job.counts.pending_receipt_count > 0 &&
         (job.counts.stale_task_count == 0 || export_write != job.storage.writes.end());
}

bool has_holder_with_drain_exports(const State& state, const Job& job, ObjectIndex object) {
  return job.exports_results() && std::ranges::any_of(job.objects[object].holders, [&](WorkerIndex index) {
           const WorkerEntry& holder = state.get_worker(index);
           const StorageQueue& queue = job.storage.get_queue(StorageKind::kExport, index);
           return holder.record.is_draining() && queue.failures.count == 0 &&
                  (queue.load.transfer_count > 0 || !queue.waiting_indexes.empty());
         });
}

}  // namespace handoff
