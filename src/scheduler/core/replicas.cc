#include "scheduler/core/replicas.h"

#include "scheduler/core/booking.h"
#include "scheduler/core/last_copy_check.h"
#include "scheduler/core/stored_copies.h"
#include "scheduler/core/tasks.h"
#include "scheduler/core/transitions.h"

namespace handoff {
namespace {

void insert_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, uint32_t attempt) {
  const uint64_t size_bytes = job.get_size(object);
  const auto [entry, is_new] = worker.replicas.insert({job.get_key(object), {size_bytes, attempt}});
  HANDOFF_CHECK(is_new, "worker={} already has object={}", worker.get_name(), object);
  auto& holders = job.objects[object].holders;
  entry->second.is_only_copy =
      holders.empty() && job.objects[object].reference_count > 0 && !job.has_stored_copy(object);
  if (holders.size() == 1) state.get_worker(holders[0]).replicas.at(entry->first).is_only_copy = false;
  holders.push_back(worker.index);
  if (holders.size() == 1) book_object(state, job, object);
  if (worker.index >= job.replica_counts.size()) job.replica_counts.resize(worker.index + 1);
  ++job.replica_counts[worker.index];
  worker.used_bytes += size_bytes;
  worker.digest += get_digest_term({job.get_id(), object, attempt});
  ++state.metrics.location_update_count;
}

void count_present_replica(Job& job, ObjectIndex object, const WorkerEntry& worker, int sign) {
  (worker.is_silent ? job.objects[object].silent_count : job.objects[object].present_count) += sign;
  job.silent_replica_count += worker.is_silent ? sign : 0;
}

void count_syncing_replica(State& state, Job& job, WorkerEntry& worker, const Replica& replica, int sign) {
  if (replica.state != ReplicaState::kSyncing) return;
  worker.syncing_count += sign;
  state.count_activity(job, sign);
}

void count_transfer(State& state, WorkerEntry& worker, LinkLoad& load, uint64_t size_bytes, int sign) {
  load.transfer_count += sign;
  load.active_bytes += sign * size_bytes;
  if (sign < 0) state.notify_load(worker);
}

// Frees the download's share of both links.
void detach_download(State& state, WorkerEntry& worker, Key key) {
  release_source_link(state, worker, key);
  Download& download = worker.downloads.at(key);
  const WorkerIndex source = std::exchange(download.source, kNone);
  if (source == kNone) return;
  download.changed_at = state.now;
  state.count_activity(state.get_job(key), -1);
  const uint64_t size_bytes = worker.replicas.at(key).size_bytes;
  count_transfer(state, worker, worker.incoming, size_bytes, -1);
  if (source == kClientSource) {
    state.get_job(key).uploads.in_flight.erase(get_index(key));
  } else if (source != kStoreSource) {
    --state.get_worker(source).replicas.at(key).upload_count;
  }
}

// Moves `worker` to the end of the object's durable holders, or to the position right after them.
void index_durable_holder(Object& entry, WorkerIndex worker, bool is_durable) {
  const auto position = std::find(entry.holders.rbegin(), entry.holders.rend(), worker).base() - 1;
  const auto durable_end = entry.holders.begin() + entry.durable_count;
  if (is_durable) {
    std::rotate(durable_end, position, position + 1);
    ++entry.durable_count;
  } else {
    std::rotate(position, position + 1, durable_end);
    --entry.durable_count;
  }
}

void change_state(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, Replica& replica,
                  ReplicaState replica_state) {
  HANDOFF_CHECK(is_legal_transition(replica.state, replica_state), "object={} changes from state {} to {}", object,
                static_cast<int>(replica.state), static_cast<int>(replica_state));
  if (replica.state == ReplicaState::kIncoming) {
    detach_download(state, worker, job.get_key(object));
    worker.downloads.erase(job.get_key(object));
  }
  const bool was_present = replica.is_present();
  count_syncing_replica(state, job, worker, replica, -1);
  if ((replica.state == ReplicaState::kDurable) != (replica_state == ReplicaState::kDurable))
    index_durable_holder(job.objects[object], worker.index, replica_state == ReplicaState::kDurable);
  replica.state = replica_state;
  count_syncing_replica(state, job, worker, replica, 1);
  if (was_present == replica.is_present()) return;
  const int sign = was_present ? -1 : 1;
  count_present_replica(job, object, worker, sign);
  job.bytes_stored += sign * replica.size_bytes;
  if (job.bytes_stored > job.totals.peak_bytes_stored())
    state.change_totals(job).set_peak_bytes_stored(job.bytes_stored);
  update_availability(state, job, object);
}

void interrupt_children(State& state, const Job& job, ObjectIndex object, const WorkerEntry& source) {
  const Key key = job.get_key(object);
  for (const WorkerIndex holder : job.objects[object].holders) {
    if (source.replicas.at(key).upload_count == 0) return;
    ++state.metrics.lookup_count;
    const Download* download = state.get_worker(holder).find_download(key);
    if (download != nullptr && download->source == source.index)
      interrupt_download(state, state.get_worker(holder), key);
  }
}

// Requires that none of the job's downloads has a source.
void erase_job_replicas(State& state, Job& job, WorkerEntry& worker) {
  if (job.replica_counts[worker.index] == worker.replicas.size()) {  // This takes no time per replica.
    worker.replicas = decltype(worker.replicas)();
    worker.downloads.clear();
    state.activity_count -= std::exchange(worker.syncing_count, 0);
    worker.digest = worker.used_bytes = 0;
    for (const auto& [key, attempt] : worker.attempts) worker.used_bytes += attempt.reserved_bytes;
    return;
  }
  const auto erase_replica = [&](Key key, const Replica& replica) {
    worker.digest -= get_digest_term({job.get_id(), get_index(key), replica.attempt});
    worker.downloads.erase(key);
    worker.used_bytes -= replica.size_bytes;
    count_syncing_replica(state, job, worker, replica, -1);
  };
  state.metrics.lookup_count += std::min(job.objects.size(), worker.replicas.size());
  if (job.objects.size() < worker.replicas.size()) {
    for (ObjectIndex object = 0; object < job.objects.size(); ++object) {
      if (const auto node = worker.replicas.extract(job.get_key(object))) erase_replica(node.key(), node.mapped());
    }
    return;
  }
  absl::erase_if(worker.replicas, [&](const auto& entry) {
    if (get_job_id(entry.first) == job.get_id()) erase_replica(entry.first, entry.second);
    return get_job_id(entry.first) == job.get_id();
  });
}

// Counts the durable replicas on the other workers that stay, up to two.
size_t count_other_durable_copies(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker) {
  size_t count = 0;
  for (const WorkerIndex index : job.objects[object].get_durable_holders()) {
    count += index != worker.index && state.keeps_replicas(state.get_worker(index)) ? 1 : 0;
    if (count == 2) break;
  }
  return count;
}

// Promise 3. It shares no code with retention.cc, whose decisions it checks.
bool is_delete_allowed(const State& state, const Job& job, ObjectIndex object, const WorkerEntry& worker,
                       DeleteReason reason) {
  if (!worker.has_present_replica(job.get_key(object))) return true;
  const Object& entry = job.objects[object];
  const TaskIndex producer = job.graph->get_producer(object);
  const TaskRow& row = job.get_row(producer);
  const bool is_last_copy = entry.present_count + entry.silent_count == 1 && !job.is_stored_durably(object);
  // An output that only a takeover would read yields its space, unless it has rerun=never.
  const bool is_yielded = reason == DeleteReason::kEvicted && entry.reference_count == 0 && job.can_recompute(object);
  if (is_last_copy && reason != DeleteReason::kSuperseded && !is_yielded && !may_delete_last_copy(job, object))
    return false;
  switch (reason) {
    case DeleteReason::kIncomplete:
      return false;
    case DeleteReason::kUnneeded:
      return !state.is_in_grace_period() && !entry.is_needed();
    case DeleteReason::kEvicted: {
      const bool is_irreplaceable =
          !job.can_recompute(object) && (job.totals.mirrors_outputs() ? entry.reference_count > 0 : entry.is_needed());
      const bool is_outdated = row.is_stale && job.can_rerun(producer);
      size_t required_count = (entry.reference_count > 0 || is_irreplaceable) && !is_outdated ? 1 : 0;
      // A second copy may go only if it shares its address with the first, as after the exchange of a disk.
      if (is_irreplaceable && state.options.protection_mode != ProtectionMode::kNone &&
          std::ranges::none_of(entry.get_durable_holders(), [&](WorkerIndex index) {
            return index != worker.index && state.get_worker(index).data_address == worker.data_address;
          }))
        required_count = 2;
      return !state.is_in_grace_period() && !worker.input_user_counts.contains(job.get_key(object)) &&
             (job.is_stored_durably(object) ||
              count_other_durable_copies(state, job, object, worker) >= required_count);
    }
    case DeleteReason::kRewritten:
      return job.tasks[producer].is_ready && job.can_rerun(producer) &&
             !worker.input_user_counts.contains(job.get_key(object));
    case DeleteReason::kSuperseded:
      return row.state == TaskState::kAssigned ? !row.is_revoked : row.is_stale && job.tasks[producer].is_undecided;
    case DeleteReason::kUnsaved:
      return row.state == TaskState::kSaving && !job.is_upload(producer);
  }
  return false;
}

}  // namespace

void add_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, uint32_t attempt,
                 ReplicaState replica_state) {
  insert_replica(state, job, object, worker, attempt);
  set_replica_state(state, job, object, worker, replica_state);
}

void set_replica_state(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, ReplicaState replica_state) {
  change_state(state, job, object, worker, worker.replicas.at(job.get_key(object)), replica_state);
}

void promote_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker) {
  set_replica_state(state, job, object, worker, ReplicaState::kSyncing);
  request_sync(state, worker, job.get_key(object));
}

void request_sync(State& state, WorkerEntry& holder, Key key) {
  to_proto(ObjectId{get_job_id(key), get_index(key), holder.replicas.at(key).attempt},
           state.outbox.add_message(holder)->mutable_sync_replica()->mutable_id());
}

void replace_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, uint32_t attempt) {
  const ObjectId old_id = {job.get_id(), object,
                           std::exchange(worker.replicas.at(job.get_key(object)).attempt, attempt)};
  state.outbox.add_delete(worker, old_id);
  worker.digest += get_digest_term({job.get_id(), object, attempt}) - get_digest_term(old_id);
  if (worker.get_replica_state(job.get_key(object)) != ReplicaState::kDurable)
    set_replica_state(state, job, object, worker, ReplicaState::kDurable);
}

void request_verification(State& state, WorkerEntry& holder, Key key) {
  if (!holder.has_present_replica(key)) return;
  to_proto(ObjectId{get_job_id(key), get_index(key), holder.replicas.at(key).attempt},
           state.outbox.add_message(holder)->mutable_verify_replica()->mutable_id());
}

void start_download(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, WorkerIndex source,
                    bool is_durable) {
  const Key key = job.get_key(object);
  const auto [entry, is_new] = worker.downloads.try_emplace(key);
  Download& download = entry->second;
  if (is_new) {
    insert_replica(state, job, object, worker, job.get_object_row(object).attempt);
    change_state(state, job, object, worker, worker.replicas.at(key), ReplicaState::kIncoming);
    download = {.fetch_id = state.next_fetch_id++, .is_durable = is_durable};
  } else {
    detach_download(state, worker, key);
    download.is_redirected = true;
  }
  download.source = source;
  download.depth = 0;
  download.changed_at = state.now;
  download.changed_offset = download.received_bytes;
  state.count_activity(job, 1);
  count_transfer(state, worker, worker.incoming, job.get_size(object), 1);

  pb::Fetch* fetch = state.outbox.add_message(worker)->mutable_fetch();
  to_proto(ObjectId{job.get_id(), object, job.get_object_row(object).attempt}, fetch->mutable_id());
  fetch->set_fetch_id(download.fetch_id);
  fetch->set_is_cache(!download.is_durable);
  to_proto(job.get_object_row(object).get_content(), fetch->mutable_content());
  if (source == kClientSource) return;
  if (source == kStoreSource) {
    fetch->set_source_url(get_stored_url(job, object));
    fetch->set_is_source_result(!job.is_in_store(object));
    return;
  }
  download.may_have_peer_bytes = true;
  WorkerEntry& holder = state.get_worker(source);
  Replica& source_replica = holder.replicas.at(key);
  ++source_replica.upload_count;
  download.uses_source_link = true;
  count_transfer(state, holder, holder.outgoing, job.get_size(object), 1);
  if (!source_replica.is_present()) download.depth = holder.downloads.at(key).depth + 1;
  fetch->set_source_address(holder.data_address);
  fetch->set_source_worker_id(holder.record.worker_id());
}

void release_source_link(State& state, WorkerEntry& worker, Key key) {
  Download& download = worker.downloads.at(key);
  if (!std::exchange(download.uses_source_link, false)) return;
  WorkerEntry& holder = state.get_worker(download.source);
  count_transfer(state, holder, holder.outgoing, worker.replicas.at(key).size_bytes, -1);
  if (!holder.waiting_copies.empty()) state.worklists.copy_sources.insert(holder.index);
}

void interrupt_download(State& state, WorkerEntry& worker, Key key) {
  detach_download(state, worker, key);
  state.notify_change({Change::kDownloadInterrupted, key, worker.index});
  state.worklists.underreplicated_objects.push_back(key);
  interrupt_children(state, state.get_job(key), get_index(key), worker);
}

void forget_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker) {
  const Key key = job.get_key(object);
  const auto position = worker.replicas.find(key);
  HANDOFF_CHECK(position != worker.replicas.end(), "worker={} has no object={}", worker.get_name(), object);
  const Replica replica = position->second;
  Object& entry = job.objects[object];
  if (replica.upload_count > 0) interrupt_children(state, job, object, worker);
  change_state(state, job, object, worker, position->second, ReplicaState::kAbsent);
  worker.replicas.erase(position);
  worker.verifications.erase(key);
  worker.digest -= get_digest_term({job.get_id(), object, replica.attempt});
  worker.used_bytes -= replica.size_bytes;
  --job.replica_counts[worker.index];
  // Deleting every replica starts at the back, so it takes linear time.
  entry.holders.erase(std::find(entry.holders.rbegin(), entry.holders.rend(), worker.index).base() - 1);
  if (entry.holders.empty()) book_object(state, job, object);
  ++state.metrics.location_update_count;
  state.notify_load(worker);
  if (!entry.is_needed() && entry.holders.empty()) return;
  (entry.present_count == 0 ? state.worklists.lost_objects : state.worklists.underreplicated_objects).push_back(key);
  if (!replica.is_present()) return state.notify_change({Change::kDownloadInterrupted, key, worker.index});
  if (entry.reference_count > 0 && entry.present_count > 0)
    state.notify_change({Change::kReplicaRemoved, key, worker.index});
  if (!worker.input_user_counts.contains(key)) return;
  for (const Key attempt_key : worker.list_attempts()) {
    if (get_job_id(attempt_key) == job.get_id() &&
        std::ranges::count(job.get_inputs(get_index(attempt_key)), object) > 0) {
      retract_attempt(state, worker, attempt_key);
    }
  }
}

void delete_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, DeleteReason reason) {
  HANDOFF_CHECK(is_delete_allowed(state, job, object, worker, reason),
                "promise 3: reason={} does not hold for job={} object={} on worker={}, with reference_count={} "
                "hold_count={} present_count={}",
                static_cast<int>(reason), job.get_id(), object, worker.get_name(), job.objects[object].reference_count,
                job.objects[object].hold_count, job.objects[object].present_count);
  state.outbox.add_delete(worker, {job.get_id(), object, worker.replicas.at(job.get_key(object)).attempt});
  forget_replica(state, job, object, worker);
}

void delete_all_replicas(State& state, Job& job, ObjectIndex object, DeleteReason reason) {
  const auto& holders = job.objects[object].holders;
  while (!holders.empty()) delete_replica(state, job, object, state.get_worker(holders.back()), reason);
}

void delete_incomplete_replicas(State& state, Job& job, ObjectIndex object) {
  const auto& holders = job.objects[object].holders;
  for (size_t index = holders.size(); index-- > 0;) {
    WorkerEntry& worker = state.get_worker(holders[index]);
    if (!worker.has_present_replica(job.get_key(object)))
      delete_replica(state, job, object, worker, DeleteReason::kIncomplete);
  }
}

void forget_job_replicas(State& state, Job& job) {
  std::vector<WorkerEntry*> holders;
  for (WorkerIndex index = 0; index < job.replica_counts.size(); ++index) {
    if (job.replica_counts[index] > 0) holders.push_back(&state.get_worker(index));
  }
  // A download refers to the replica of its source, so all downloads end first.
  for (WorkerEntry* worker : holders) {
    for (const Key key : worker->list_downloads()) {
      if (get_job_id(key) == job.get_id()) detach_download(state, *worker, key);
    }
  }
  for (WorkerEntry* worker : holders) {
    erase_job_replicas(state, job, *worker);
    state.notify_load(*worker);
  }
}

void set_silent(State& state, WorkerEntry& worker, bool is_silent) {
  if (worker.is_silent == is_silent) return;
  std::vector<Key> keys = worker.list_replicas();
  std::erase_if(keys, [&](Key key) { return !worker.has_present_replica(key); });
  for (const Key key : keys) count_present_replica(state.get_job(key), get_index(key), worker, -1);
  worker.is_silent = is_silent;
  state.metrics.lookup_count += keys.size();
  for (const Key key : keys) {
    count_present_replica(state.get_job(key), get_index(key), worker, 1);
    update_availability(state, state.get_job(key), get_index(key));
    (is_silent ? state.worklists.lost_objects : state.worklists.released_objects).push_back(key);
    state.worklists.underreplicated_objects.push_back(key);
  }
}

}  // namespace handoff
