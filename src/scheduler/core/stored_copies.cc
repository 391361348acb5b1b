#include "scheduler/core/stored_copies.h"

#include "base/utf8.h"
#include "scheduler/core/absences.h"
#include "scheduler/core/admission.h"
#include "scheduler/core/booking.h"
#include "scheduler/core/commit.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/last_copy_check.h"
#include "scheduler/core/replaceability.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/storage_orders.h"
#include "scheduler/core/store_cleanup.h"
#include "scheduler/core/tasks.h"
#include "scheduler/core/uploads.h"

namespace handoff {
namespace {

std::string get_url_in_store(const Job& job, ObjectIndex object) {
  return job.is_in_store(object) ? job.journaled.store_urls.at(object) : "";
}

void record_stored_copies(State& state, Job& job, ObjectIndex object, const std::string& url, bool is_exported) {
  job.storage.bytes_in_store += (int{!url.empty()} - int{job.is_in_store(object)}) * job.get_size(object);
  job.storage.loss_reporters.erase(object);
  commit_record(state, [&](pb::JournalRecord& record) {
    pb::StoredCopyRecord& copy = *record.mutable_stored_copy();
    copy.set_job(job.get_id());
    copy.set_object(object);
    copy.set_url(url);
    copy.set_is_exported(is_exported);
  });
  book_object(state, job, object);
  update_availability(state, job, object);
}

void add_stored_copy(State& state, Job& job, ObjectIndex object, const std::string& url, bool is_exported) {
  record_stored_copies(state, job, object, url, is_exported);
  const Key key = job.get_key(object);
  job.storage.spills.erase(object);
  for (const WorkerIndex index : job.objects[object].holders) {
    state.get_worker(index).replicas.at(key).is_only_copy = false;
    state.notify_load(state.get_worker(index));
  }
  cancel_push(state, job, object);
  state.worklists.released_objects.push_back(key);
  state.worklists.underreplicated_objects.push_back(key);
  handle_saved_output(state, job, object);
}

// Forgets the copy that get_stored_url returns. The file of a result belongs to the user, and stays.
void remove_stored_copy(State& state, Job& job, ObjectIndex object) {
  const Key key = job.get_key(object);
  const bool is_in_store = job.is_in_store(object);
  if (is_in_store) delete_store_url(state, get_url_in_store(job, object));
  record_stored_copies(state, job, object, "", is_in_store && job.get_object_row(object).is_exported);
  for (const WorkerIndex index : job.objects[object].holders) {
    const Download* download = state.get_worker(index).find_download(key);
    if (download != nullptr && download->source == kStoreSource)
      interrupt_download(state, state.get_worker(index), key);
  }
  if (!job.objects[object].is_needed() && job.objects[object].holders.empty()) return;
  state.worklists.lost_objects.push_back(key);
  state.worklists.underreplicated_objects.push_back(key);
}

// Only a worker can serve a collector, or protect an exported result of rerun=never.
bool needs_restored_replica(const Job& job, ObjectIndex object) {
  return job.objects[object].present_count == 0 && job.has_stored_copy(object) &&
         ((job.is_pending_result(object) && !job.exports_results()) ||
          (!job.is_stored_durably(object) && is_retained(job, object)));
}

// Returns the rank of the first open task that reads `object`, or kNone.
uint32_t find_next_use(const Job& job, ObjectIndex object) {
  constexpr size_t kMaxConsumerCount = 64;
  uint32_t rank = kNone;
  for (const TaskIndex consumer : job.graph->get_consumers(object) | std::views::take(kMaxConsumerCount)) {
    if (is_open(job.get_row(consumer).state)) rank = std::min(rank, job.get_rank(consumer));
  }
  return rank;
}

// Beyond four fifths of the pool, admission lets no task start ahead of the serial order.
bool exceeds_pool(const State& state, const Job& job) {
  const AdmissionState& admission = state.admission;
  return !job.is_stopped &&
         job.storage.serial_peak_bytes > std::max(admission.largest_disk_bytes, admission.capacity_bytes / 5 * 4);
}

// Spills the replicas whose next reader is not ready, until three fifths of the disk are free or can be evicted. It
// evicts them until a third is free, because the policy gives a worker only the work that its free space can take.
// journal/early-spills.md has other shares.
void spill_waiting_replicas(State& state, WorkerEntry& worker) {
  const uint64_t target_bytes = worker.capacity_bytes / 5 * 3;
  if (worker.get_free_bytes() >= target_bytes) return;
  state.metrics.lookup_count += worker.replicas.size();
  std::vector<Key> kept_keys;
  std::vector<std::pair<uint32_t, Key>> stored_keys;  // With the rank of their next use.
  for (const Key key : worker.list_replicas()) {
    const Job& job = state.get_job(key);
    const uint32_t rank = find_next_use(job, get_index(key));
    const TaskIndex task = rank == kNone ? kNone : job.plan->task_order[rank];
    const bool is_due = task != kNone && (job.tasks[task].is_ready || job.get_row(task).state != TaskState::kPending);
    // A result that is being synced does not await its delivery yet, which will free it without a spill.
    if (is_due || job.is_syncing(job.graph->get_producer(get_index(key))) || !exceeds_pool(state, job)) {
      kept_keys.push_back(key);
    } else if (job.is_in_store(get_index(key)) && worker.get_replica_state(key) == ReplicaState::kDurable) {
      stored_keys.emplace_back(rank, key);
    }
  }
  std::ranges::sort(stored_keys, std::greater());
  for (const Key key : stored_keys | std::views::values) {
    if (worker.get_free_bytes() >= worker.capacity_bytes / 3) break;
    if (get_eviction_cost(state, state.get_job(key), get_index(key), worker) == EvictionCost::kNone &&
        state.stall.evicted_replicas.emplace(key, worker.index).second)
      evict_replica(state, state.get_job(key), get_index(key), worker);
  }
  spill_replicas(state, worker, target_bytes, kept_keys);
}

// A worker may lack a mount or have faulty memory. So a second worker must confirm the loss, if there is one. All
// workers may share that fault, so the last copy of what is not replaceable is awaited as long as an absent worker.
bool confirm_loss(State& state, Job& job, ObjectIndex object, const WorkerEntry& worker) {
  const auto [report, is_first] = job.storage.loss_reporters.try_emplace(object, worker.index, state.wait_clock_us);
  const auto [first_reporter, reported_at] = report->second;
  const bool is_last_copy = job.objects[object].present_count == 0;
  const bool is_awaited = is_last_copy && state.wait_clock_us < reported_at + get_absence_timeout(state.options) &&
                          !is_replaceable(job, object);
  if (first_reporter != worker.index && !is_awaited) return true;
  return !copy_to_unfailed_worker(state, job, StorageKind::kDownload, {&object, 1}) && !is_first && is_last_copy &&
         !is_awaited;
}

}  // namespace

std::string get_stored_url(const Job& job, ObjectIndex object) {
  if (job.is_in_store(object)) return get_url_in_store(job, object);
  return job.graph->get_results_url() + "/" + job.graph->get_object_name(object);
}

bool can_download_stored_copy(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  return job.has_stored_copy(object) && can_start_storage_work(state, job, StorageKind::kDownload, worker);
}

bool awaits_delivery(const State& state, const Job& job, ObjectIndex object) {
  if (!job.is_pending_result(object) || !job.objects[object].is_available) return false;
  if (!job.exports_results()) return job.has_collector(state.now);
  // An export needs all results of its task, and the rerun for a lost one may need this one's space.
  return std::ranges::none_of(job.get_outputs(job.graph->get_producer(object)),
                              [&](ObjectIndex output) { return job.is_pending_result(output) && job.is_lost(output); });
}

bool request_stored_copy(State& state, Job& job, ObjectIndex object) {
  if (!job.has_store()) return false;
  if (job.is_stored_durably(object) || is_write_in_progress(state, job, StorageKind::kCopy, object)) return true;
  WorkerEntry* holder = choose_writer(state, job, StorageKind::kCopy, object, [](const WorkerEntry&) { return true; });
  if (holder == nullptr || job.is_syncing(job.graph->get_producer(object))) {
    state.worklists.copy_retries.insert(job.get_key(object));
    return true;
  }
  if (!claim_write(state, job, StorageKind::kCopy, object, *holder, {&object, 1})) return true;
  const Key key = job.get_key(object);
  const ObjectRow& row = job.get_object_row(object);
  const std::string url = begin_store_write(state, job, object, *holder);
  pb::StoreCopy& message = *state.outbox.add_message(*holder)->mutable_store_copy();
  message.set_order_id(add_storage_order(
      state, *holder,
      {.kind = StorageKind::kCopy, .key = key, .attempt = row.attempt, .objects = {object}, .url = url}));
  to_proto(ObjectId{job.get_id(), object, holder->replicas.at(key).attempt}, message.mutable_id());
  to_proto(row.get_content(), message.mutable_content());
  message.set_url(url);
  return true;
}

uint64_t spill_replicas(State& state, WorkerEntry& worker, uint64_t bytes, std::span<const Key> kept_keys) {
  std::vector<std::tuple<bool, uint32_t, uint64_t, Key>> candidates;
  state.metrics.lookup_count += worker.replicas.size() / 8;
  for (const auto& [key, replica] : worker.replicas) {
    const Job& job = state.get_job(key);
    const ObjectIndex object = get_index(key);
    if (!job.has_store() || !replica.is_present() || replica.size_bytes == 0 || job.is_stored_durably(object) ||
        !is_retained(job, object) || awaits_delivery(state, job, object) ||
        std::ranges::binary_search(kept_keys, key) ||
        get_eviction_cost(state, job, object, worker) == EvictionCost::kNone)
      continue;
    candidates.emplace_back(job.storage.spills.contains(object), find_next_use(job, object), replica.size_bytes, key);
  }
  if (candidates.empty()) return 0;
  std::ranges::sort(candidates, std::greater());
  const int64_t obtainable_bytes = count_obtainable_bytes(state, worker, EvictionCost::kNone, kept_keys);
  uint64_t spilled_bytes = 0;
  for (const auto& [is_spilling, next_use, size_bytes, key] : candidates) {
    if (std::cmp_greater_equal(obtainable_bytes + static_cast<int64_t>(spilled_bytes), bytes)) break;
    state.get_job(key).storage.spills.insert(get_index(key));
    request_stored_copy(state, state.get_job(key), get_index(key));
    spilled_bytes += size_bytes;
  }
  return spilled_bytes;
}

void spill_ahead(State& state) {
  const AdmissionState& admission = state.admission;
  if (state.is_in_grace_period() || admission.capacity_bytes == 0) return;
  bool has_large_job = false;
  for (Job* job : state.live_jobs | std::views::values) {
    // The first estimates are rough, and do not matter while the disks are empty.
    if (job->has_store() && admission.held_bytes > admission.capacity_bytes / 5) {
      // A single hint may be too high, and no spill makes room for one that exceeds the disks.
      DiskBooking& booking = job->booking;
      const int64_t peak_bytes = booking.in_order_bytes + booking.profile.get_peak(2 * job->tasks.size()) -
                                 static_cast<int64_t>(std::min(booking.max_output_bytes, kMaxDiskBytes));
      job->storage.serial_peak_bytes = std::max(job->storage.serial_peak_bytes, peak_bytes);
    }
    has_large_job |= exceeds_pool(state, *job);
  }
  if (!has_large_job) return;
  const WorkBudget budget(state.metrics, state.options, WorkBudget::kWorklist);
  const size_t start = mix_bits(++state.target_choice_count) >> 1;
  for (size_t step = 0; step < state.live_workers.size() && !budget.is_spent(); ++step) {
    WorkerEntry& worker = state.get_worker(state.live_workers[(start + step) % state.live_workers.size()]);
    if (state.is_usable(worker)) spill_waiting_replicas(state, worker);
  }
}

void review_stored_copy(State& state, Job& job, ObjectIndex object) {
  if (job.storage.spills.contains(object)) {
    if (job.objects[object].present_count > 0 && is_retained(job, object)) {
      request_stored_copy(state, job, object);
    } else {
      job.storage.spills.erase(object);
    }
  }
  if (!needs_restored_replica(job, object)) return;
  job.storage.restores.insert(object);
  state.storage.active_jobs.insert(job.get_id());
}

void restore_replicas(State& state, Job& job) {
  constexpr size_t kMaxDownloadCount = 32;
  if (state.is_in_grace_period()) return;
  auto& restores = job.storage.restores;
  std::vector<ObjectIndex> objects;
  for (auto entry = restores.begin(); entry != restores.end() && objects.size() < kMaxDownloadCount;) {
    if (needs_restored_replica(job, *entry)) {
      // The others wait for the end of a rollback, or for the other outputs of their task.
      if (job.objects[*entry].is_available) objects.push_back(*entry);
      ++entry;
    } else {
      entry = restores.erase(entry);
    }
  }
  for (const ObjectIndex object : objects) {
    const auto is_receiving = [&](WorkerIndex index) {
      const Download* download = state.get_worker(index).find_download(job.get_key(object));
      return download != nullptr && download->source != kNone && state.is_source(state.get_worker(index));
    };
    if (std::ranges::any_of(job.objects[object].holders, is_receiving) ||
        (job.is_stored_durably(object) && !awaits_delivery(state, job, object)))
      continue;
    gather_replicas(state, job, {&object, 1});
    if (std::ranges::none_of(job.objects[object].holders, is_receiving)) return;
  }
}

void download_from_any_source(State& state, Job& job, ObjectIndex object, WorkerEntry& worker) {
  const Download* download = worker.find_download(job.get_key(object));
  if (worker.has_present_replica(job.get_key(object)) || (download != nullptr && download->source != kNone)) return;
  const WorkerIndex source = choose_any_source(state, job, object, worker);
  if (source != kNone) start_download(state, job, object, worker, source, /*is_durable=*/true);
}

void finish_stored_copy(State& state, const StorageOrder& order, bool has_succeeded) {
  Job* job = state.find_live_job(get_job_id(order.key));
  const ObjectIndex object = get_index(order.key);
  if (job != nullptr && has_succeeded) {
    pb::JobTotals& totals = state.change_totals(*job);
    totals.set_bytes_spilled(totals.bytes_spilled() + order.size_bytes);
  }
  if (job != nullptr && has_succeeded && job->get_object_row(object).attempt == order.attempt &&
      !job->is_in_store(object)) {
    add_stored_copy(state, *job, object, order.url, job->get_object_row(object).is_exported);
  } else {
    // A write that has failed may have reached the store all the same.
    delete_store_url(state, order.url);
    if (job != nullptr) state.worklists.underreplicated_objects.push_back(order.key);
  }
  end_store_write(state, order.url);
}

void mark_exported(State& state, Job& job, ObjectIndex object) {
  add_stored_copy(state, job, object, get_url_in_store(job, object), /*is_exported=*/true);
}

void delete_copy_in_store(State& state, Job& job, ObjectIndex object) {
  job.storage.spills.erase(object);
  if (!job.is_in_store(object)) return;
  HANDOFF_CHECK(!state.is_in_grace_period() && !job.objects[object].is_needed() && may_delete_last_copy(job, object),
                "promise 3: the stored copy of job={} object={} is needed", job.get_id(), object);
  remove_stored_copy(state, job, object);
}

void invalidate_stored_copies(State& state, Job& job, ObjectIndex object) {
  while (job.has_stored_copy(object)) remove_stored_copy(state, job, object);
}

void record_stored_download(State& state, Job& job, ObjectIndex object, const WorkerEntry& worker) {
  job.storage.loss_reporters.erase(object);
  record_storage_success(state, job, StorageKind::kDownload, worker);
}

void handle_stored_download_failure(State& state, Job& job, WorkerEntry& worker, const pb::FetchFailed& message) {
  if (message.source_worker_id() != 0) return;  // It is about an earlier source.
  const ObjectIndex object = message.id().object();
  const Key key = job.get_key(object);
  const bool is_corrupt = message.cause() == pb::FetchFailed::CAUSE_CORRUPT;
  // The wrong bytes may have come from a peer, and the next try starts at offset 0.
  if (is_corrupt && std::exchange(worker.downloads.at(key).may_have_peer_bytes, false))
    return start_download(state, job, object, worker, kStoreSource, worker.downloads.at(key).is_durable);
  interrupt_download(state, worker, key);
  record_storage_failure(state, job, StorageKind::kDownload, worker, message.message());
  if (!is_corrupt && message.cause() != pb::FetchFailed::CAUSE_NOT_FOUND) {
    if (job.objects[object].present_count == 0 &&
        job.storage.get_queue(StorageKind::kDownload, worker.index).failures.count > 1)
      copy_to_unfailed_worker(state, job, StorageKind::kDownload, {&object, 1});
    return;
  }
  if (!confirm_loss(state, job, object, worker)) return;
  add_job_event(state, job, "stored_copy_lost", job.graph->get_producer(object),
                replace_invalid_utf8(fmt::format("{} {}", get_stored_url(job, object),
                                                 is_corrupt ? "does not have the recorded bytes" : "is missing")));
  // The storage has answered both workers, so their other downloads need not wait.
  const WorkerIndex first_reporter = job.storage.loss_reporters.at(object).first;
  record_storage_success(state, job, StorageKind::kDownload, state.get_worker(first_reporter));
  record_storage_success(state, job, StorageKind::kDownload, worker);
  remove_stored_copy(state, job, object);
}

void activate_stored_copies(State& state, Job& job) {
  if (!job.exports_results() && job.journaled.store_urls.empty()) return;
  for (ObjectIndex object = 0; object < job.objects.size(); ++object) {
    if (!job.has_stored_copy(object)) continue;
    update_availability(state, job, object);
    review_stored_copy(state, job, object);
    if (!job.is_in_store(object)) continue;
    job.storage.bytes_in_store += job.get_size(object);
    state.worklists.released_objects.push_back(job.get_key(object));
  }
}

void adopt_stored_copies(State& state, Job& job, const Job& held_job,
                         const absl::btree_map<ObjectIndex, ObjectIndex>& objects) {
  for (const auto& [held_object, url] : held_job.journaled.store_urls) {
    if (const auto entry = objects.find(held_object); entry != objects.end()) {
      add_stored_copy(state, job, entry->second, url, job.get_object_row(entry->second).is_exported);
    } else {
      delete_store_url(state, url);
    }
  }
}

}  // namespace handoff
