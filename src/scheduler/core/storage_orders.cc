#include "scheduler/core/storage_orders.h"

#include "base/units.h"
#include "base/utf8.h"
#include "scheduler/core/exports.h"
#include "scheduler/core/imports.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/store_cleanup.h"
#include "scheduler/core/stored_copies.h"

namespace handoff {
namespace {

StorageQueue& edit_queue(State& state, Job& job, StorageKind kind, WorkerIndex worker) {
  state.storage.active_jobs.insert(job.get_id());
  return job.storage.queues[{kind, worker}];
}

// Whether another worker has succeeded since this one began to fail, so that the fault is likely its own.
bool has_local_fault(const Job& job, StorageKind kind, const WorkerEntry& worker) {
  const StorageFailures& failures = job.storage.get_queue(kind, worker.index).failures;
  return failures.count > 1 && job.storage.succeeded_at[static_cast<size_t>(kind)] > failures.first_at;
}

// Decides anew whether and where the object or task `index` is written.
void review_write(State& state, Job& job, StorageKind kind, uint32_t index) {
  kind == StorageKind::kCopy ? replicate_object(state, job, index) : review_export(state, job, index);
}

void count_order(State& state, WorkerEntry& worker, const StorageOrder& order, int sign) {
  state.activity_count += sign;
  for (const ObjectIndex object : order.objects) {
    const Key key = make_key(get_job_id(order.key), object);
    worker.storage.read_counts[key] += sign;
    if (worker.storage.read_counts[key] == 0) worker.storage.read_counts.erase(key);
  }
  Job* job = state.find_live_job(get_job_id(order.key));
  if (job == nullptr) return;
  job->activity_count += sign;
  job->stall.last_active_at = state.now;
  LinkLoad& load = edit_queue(state, *job, order.kind, worker.index).load;
  load.transfer_count += sign;
  load.active_bytes += sign * order.size_bytes;
}

// Unregisters a copy or an export. Returns whether it was the latest order for its object or task.
bool end_write(State& state, WorkerEntry& worker, uint64_t order_id, const StorageOrder& order) {
  count_order(state, worker, order, -1);
  state.notify_load(worker);
  Job* job = state.find_live_job(get_job_id(order.key));
  if (job == nullptr) return false;
  state.storage.due_queues.emplace(job->get_id(), order.kind, worker.index);
  const auto write = job->storage.writes.find({order.kind, get_index(order.key)});
  if (write == job->storage.writes.end() || write->second.order_id != order_id) return false;
  job->storage.writes.erase(write);
  return true;
}

// Lets the object or task `index` wait for a turn on `worker`.
void enqueue_write(State& state, Job& job, StorageKind kind, uint32_t index, const WorkerEntry& worker) {
  StorageWrite& write = job.storage.writes[{kind, index}];
  if (write.worker == worker.index && write.order_id == 0) return;
  write = {worker.index, 0};
  edit_queue(state, job, kind, worker.index).waiting_indexes.push_back(index);
}

// Returns false if `budget` ends the work.
bool process_queue(State& state, Job& job, StorageKind kind, const WorkerEntry& worker, const WorkBudget& budget) {
  const auto count_waiting = [&] { return job.storage.get_queue(kind, worker.index).waiting_indexes.size(); };
  const auto can_advance = [&] {
    return !state.is_source(worker) || can_start_storage_work(state, job, kind, worker) ||
           (has_local_fault(job, kind, worker) && worker.is_window_open(worker.outgoing));
  };
  for (size_t count = count_waiting(); count > 0 && can_advance(); --count, ++state.metrics.lookup_count) {
    if (budget.is_spent()) return false;
    std::deque<uint32_t>& indexes = edit_queue(state, job, kind, worker.index).waiting_indexes;
    const uint32_t index = indexes.front();
    indexes.pop_front();
    const auto write = job.storage.writes.find({kind, index});
    if (write == job.storage.writes.end() || write->second.worker != worker.index || write->second.order_id != 0)
      continue;
    job.storage.writes.erase(write);
    review_write(state, job, kind, index);
    if (count_waiting() == count) break;  // It has returned to this queue, and so would the others.
  }
  return true;
}

uint64_t count_absent_bytes(const Job& job, std::span<const ObjectIndex> objects, const WorkerEntry& worker) {
  uint64_t bytes = 0;
  for (const ObjectIndex object : objects)
    bytes += worker.replicas.contains(job.get_key(object)) ? 0 : job.get_size(object);
  return bytes;
}

// Requires ascending `objects`.
std::vector<Key> list_keys(const Job& job, std::span<const ObjectIndex> objects) {
  std::vector<Key> keys;
  for (const ObjectIndex object : objects) keys.push_back(job.get_key(object));
  return keys;
}

// Starts to download the missing `objects` to a usable worker that satisfies `is_eligible` and has the space. Returns
// whether there is one.
bool copy_to_one_worker(State& state, Job& job, std::span<const ObjectIndex> objects,
                        absl::FunctionRef<bool(const WorkerEntry&)> is_eligible) {
  constexpr size_t kSampleCount = 16;
  if (objects.empty() || state.live_workers.empty()) return false;
  const std::vector<Key> keys = list_keys(job, objects);
  // The holders come first, so that repeated calls choose the same worker.
  const auto& holders = job.objects[objects.front()].holders;
  std::vector<WorkerIndex> candidates(holders.begin(), holders.end());
  const size_t start = mix_bits(++state.target_choice_count) >> 1;
  for (size_t step = 0; step < std::min(kSampleCount, state.live_workers.size()); ++step)
    candidates.push_back(state.live_workers[(start + step) % state.live_workers.size()]);
  state.metrics.lookup_count += candidates.size();
  const auto target = std::ranges::find_if(candidates, [&](WorkerIndex index) {
    WorkerEntry& worker = state.get_worker(index);
    return state.is_usable(worker) && is_eligible(worker) &&
           make_space(state, worker, count_absent_bytes(job, objects, worker), EvictionCost::kNone, keys);
  });
  if (target == candidates.end()) return false;
  for (const ObjectIndex object : objects) download_from_any_source(state, job, object, state.get_worker(*target));
  return true;
}

const char* describe_work(StorageKind kind) {
  return kind == StorageKind::kCopy     ? "write to the store"
         : kind == StorageKind::kExport ? "export results"
                                        : "download stored copies";
}

}  // namespace

bool can_start_storage_work(const State& state, const Job& job, StorageKind kind, const WorkerEntry& worker) {
  // Each request to an object store takes tens of milliseconds, so small objects need many at once.
  constexpr uint32_t kMinOrderCount = 4;
  constexpr uint32_t kMaxOrderCount = 64;
  constexpr uint64_t kWindowBytes = 64 << 20;
  const auto& [indexes, load, failures] = job.storage.get_queue(kind, worker.index);
  if (failures.count > 0) return state.now >= failures.retry_at && load.transfer_count == 0;
  return load.transfer_count < (load.active_bytes < kWindowBytes ? kMaxOrderCount : kMinOrderCount);
}

bool is_write_in_progress(const State& state, const Job& job, StorageKind kind, uint32_t index) {
  const auto write = job.storage.writes.find({kind, index});
  return write != job.storage.writes.end() && write->second.order_id != 0 &&
         state.is_source(state.get_worker(write->second.worker));
}

WorkerEntry* choose_writer(const State& state, const Job& job, StorageKind kind, ObjectIndex object,
                           absl::FunctionRef<bool(const WorkerEntry&)> is_eligible) {
  const auto get_order = [&](const WorkerEntry& worker) {
    const StorageQueue& queue = job.storage.get_queue(kind, worker.index);
    return std::tuple(queue.failures.count > 0, !can_start_storage_work(state, job, kind, worker),
                      queue.failures.retry_at, queue.load.active_bytes);
  };
  WorkerEntry* best = nullptr;
  for (const WorkerIndex index : job.objects[object].holders) {
    WorkerEntry& holder = state.get_worker(index);
    if (state.is_source(holder) && holder.has_present_replica(job.get_key(object)) &&
        (best == nullptr || get_order(holder) < get_order(*best)) && is_eligible(holder))
      best = &holder;
  }
  return best;
}

bool claim_write(State& state, Job& job, StorageKind kind, uint32_t index, WorkerEntry& worker,
                 std::span<const ObjectIndex> objects) {
  if (can_start_storage_work(state, job, kind, worker)) return true;
  if (has_local_fault(job, kind, worker)) copy_to_unfailed_worker(state, job, kind, objects);
  enqueue_write(state, job, kind, index, worker);
  return false;
}

uint64_t add_storage_order(State& state, WorkerEntry& worker, StorageOrder order) {
  const uint64_t id = state.storage.next_order_id++;
  if (order.kind != StorageKind::kDelete) {
    Job& job = state.get_job(order.key);
    for (const ObjectIndex object : order.objects) order.size_bytes += job.get_size(object);
    job.storage.writes[{order.kind, get_index(order.key)}] = {worker.index, id};
    count_order(state, worker, order, 1);
  }
  worker.storage.orders[id] = std::move(order);
  return id;
}

bool copy_to_unfailed_worker(State& state, Job& job, StorageKind kind, std::span<const ObjectIndex> objects) {
  return copy_to_one_worker(state, job, objects, [&](const WorkerEntry& worker) {
    return job.storage.get_queue(kind, worker.index).failures.count == 0;
  });
}

void gather_replicas(State& state, Job& job, std::span<const ObjectIndex> objects) {
  if (copy_to_unfailed_worker(state, job, StorageKind::kDownload, objects) ||
      copy_to_one_worker(state, job, objects, [](const WorkerEntry&) { return true; }) || state.activity_count > 0)
    return;
  WorkerEntry* largest = nullptr;
  for (const WorkerIndex index : state.live_workers) {
    WorkerEntry& worker = state.get_worker(index);
    if (state.is_usable(worker) && (largest == nullptr || worker.capacity_bytes > largest->capacity_bytes))
      largest = &worker;
  }
  if (largest != nullptr)
    spill_replicas(state, *largest, count_absent_bytes(job, objects, *largest), list_keys(job, objects));
}

void record_storage_success(State& state, Job& job, StorageKind kind, const WorkerEntry& worker) {
  job.storage.succeeded_at[static_cast<size_t>(kind)] = state.now;
  if (job.storage.queues.contains({kind, worker.index})) edit_queue(state, job, kind, worker.index).failures = {};
}

void record_storage_failure(State& state, Job& job, StorageKind kind, const WorkerEntry& worker,
                            const std::string& message) {
  StorageFailures& failures = edit_queue(state, job, kind, worker.index).failures;
  add_failure(state, failures, message);
  state.worklists.changed_jobs.insert(job.get_id());
}

void add_failure(const State& state, StorageFailures& failures, const std::string& message) {
  constexpr size_t kMaxMessageBytes = 2048;
  constexpr uint32_t kDoublingCount = 5;
  failures.message = replace_invalid_utf8(message.substr(0, kMaxMessageBytes));
  if (state.now < failures.retry_at) return;  // Concurrent orders fail together, and count once.
  if (failures.count == 0) failures.first_at = state.now;
  failures.retry_at =
      state.now + (state.options.lease_us >> (kDoublingCount - std::min(failures.count, kDoublingCount)));
  ++failures.count;
}

void handle_storage_finished(State& state, WorkerEntry& worker, const pb::StorageFinished& message) {
  const auto node = worker.storage.orders.extract(message.order_id());
  if (!node) return;
  const StorageOrder& order = node.mapped();
  if (order.kind == StorageKind::kDelete) return finish_store_delete(state, order.url, &message);
  const bool is_latest = end_write(state, worker, message.order_id(), order);
  const bool has_succeeded = message.failure() == pb::StorageFinished::FAILURE_NONE;
  Job* job = state.find_live_job(get_job_id(order.key));
  if (job != nullptr && has_succeeded) record_storage_success(state, *job, order.kind, worker);
  if (order.kind == StorageKind::kCopy) {
    finish_stored_copy(state, order, has_succeeded);
  } else if (is_latest && has_succeeded) {
    finish_export(state, *job, order);
  } else if (is_latest && message.failure() == pb::StorageFinished::FAILURE_SUPERSEDED) {
    return fail_superseded_job(state, *job, message.message());
  } else if (is_latest && message.failure() == pb::StorageFinished::FAILURE_INVALID_KEY) {
    return abandon_export(state, *job, order, message.message());
  }
  if (!is_latest || has_succeeded) return;
  // A replica that was deleted on purpose is no failure of the worker.
  const auto is_present = [&](ObjectIndex object) { return worker.has_present_replica(job->get_key(object)); };
  if (std::ranges::all_of(order.objects, is_present)) {
    record_storage_failure(state, *job, order.kind, worker, message.message());
    // Only the attempt of another worker shows whether the fault is this worker's own.
    if (job->storage.get_queue(order.kind, worker.index).failures.count > 1)
      copy_to_unfailed_worker(state, *job, order.kind, order.objects);
  }
  review_write(state, *job, order.kind, get_index(order.key));
}

void cancel_storage_orders(State& state, WorkerEntry& worker) {
  for (const auto& [id, order] : std::exchange(worker.storage.orders, {})) {
    if (order.kind == StorageKind::kDelete) {
      finish_store_delete(state, order.url, nullptr);
      continue;
    }
    if (order.kind == StorageKind::kCopy) worker.storage.cancelled_urls.push_back(order.url);
    if (end_write(state, worker, id, order))
      enqueue_write(state, state.get_job(order.key), order.kind, get_index(order.key), worker);
  }
}

void schedule_storage_retries(State& state) {
  spill_ahead(state);
  StorageState& storage = state.storage;
  for (const auto& [prefix, deletes] : storage.deletes) storage.due_deletes.insert(prefix);
  storage.unexported_tasks.merge(std::exchange(storage.export_retries, {}));
  for (const JobId id : std::exchange(storage.active_jobs, {})) {
    Job* job = state.find_live_job(id);
    if (job == nullptr) continue;
    absl::erase_if(job->storage.queues, [&](const auto& entry) {
      const auto& [kind, worker] = entry.first;
      const auto& [indexes, load, failures] = entry.second;
      if (!indexes.empty()) storage.due_queues.emplace(id, kind, worker);
      // A failure that nothing has retried for so long delays nothing.
      const bool is_failing = failures.count > 0 && state.get_worker(worker).is_live() &&
                              state.now < failures.retry_at + 6 * state.options.lease_us;
      return indexes.empty() && load.transfer_count == 0 && !is_failing;
    });
    restore_replicas(state, *job);
    if (!job->storage.queues.empty() || !job->storage.restores.empty()) storage.active_jobs.insert(id);
  }
}

void process_storage_queues(State& state) {
  auto& due_queues = state.storage.due_queues;
  for (const WorkBudget budget(state.metrics, state.options, WorkBudget::kWorklist); !due_queues.empty();) {
    const auto entry = *due_queues.begin();
    const auto& [id, kind, worker] = entry;
    Job* job = state.find_live_job(id);
    if (job != nullptr && !process_queue(state, *job, kind, state.get_worker(worker), budget)) return;
    due_queues.erase(entry);
  }
}

bool awaits_storage(const Job& job) {
  const auto download_queue = job.storage.queues.lower_bound({StorageKind::kDownload, 0});
  return !job.storage.writes.empty() || std::any_of(download_queue, job.storage.queues.end(),
                                                    [](const auto& entry) { return entry.second.failures.count > 0; });
}

std::vector<std::string> list_storage_notes(const State& state, const Job& job) {
  if (!job.is_live()) return list_store_delete_notes(state, job.get_id());
  std::vector<std::string> notes;
  if (std::string note = describe_source_outages(state, job); !note.empty()) notes.push_back(std::move(note));
  std::optional<StorageKind> described_kind;
  for (const auto& [key, queue] : job.storage.queues) {
    const auto& [kind, worker] = key;
    if (queue.failures.count == 0 || std::exchange(described_kind, kind) == kind) continue;
    notes.push_back(fmt::format("worker {} has been unable to {} for {}, and keeps trying: {}",
                                state.get_worker(worker).get_name(), describe_work(kind),
                                format_duration(state.now - queue.failures.first_at), queue.failures.message));
  }
  return notes;
}

}  // namespace handoff
