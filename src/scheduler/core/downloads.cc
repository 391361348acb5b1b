#include "scheduler/core/downloads.h"

#include "scheduler/core/commit.h"
#include "scheduler/core/health.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/stored_copies.h"

namespace handoff {
namespace {

Key get_key(const pb::ObjectId& id) { return make_key(id.job(), id.object()); }

// Returns the download that a worker's message is about, or null if the message is outdated.
Download* find_download(WorkerEntry& worker, const pb::ObjectId& id, uint64_t fetch_id) {
  const auto entry = worker.downloads.find(get_key(id));
  return entry != worker.downloads.end() && entry->second.fetch_id == fetch_id ? &entry->second : nullptr;
}

void notify_transfer(State& state, Change::Kind kind, Key key, const WorkerEntry& worker, const Download& download) {
  state.notify_change({kind, key, worker.index, download.source,
                       download.received_bytes - std::min(download.received_bytes, download.changed_offset),
                       state.now - download.changed_at});
}

void handle_new_copy(State& state, Job& job, ObjectIndex object, const WorkerEntry& worker) {
  const Key key = job.get_key(object);
  // The usual cache copy has a durable source, and its object needs nothing more.
  const WorkerEntry& first_holder = state.get_worker(job.objects[object].holders.front());
  const bool is_replicated = job.can_recompute(object) && !job.storage.writes.contains({StorageKind::kCopy, object}) &&
                             !requires_protection(job, object) && state.is_safe_holder(first_holder) &&
                             first_holder.get_replica_state(key) == ReplicaState::kDurable;
  if (!is_replicated) state.worklists.underreplicated_objects.push_back(key);
  if (worker.get_replica_state(key) != ReplicaState::kDurable) return;
  handle_saved_output(state, job, object);
  for (const WorkerIndex holder : job.objects[object].holders | std::views::take(2)) {
    state.notify_load(state.get_worker(holder));  // Its replica may be redundant now.
  }
}

// Before a holder is blamed for failed downloads, other peers try. One that succeeds passes the object on.
void start_relay(State& state, Job& job, ObjectIndex object) {
  if (job.objects[object].holders.size() >= kMaxRelayHolderCount) return;
  WorkerEntry* relay = choose_copy_target(state, job, object);
  const WorkerEntry* source = relay == nullptr ? nullptr : choose_source(state, job, object, *relay);
  if (source != nullptr) start_download(state, job, object, *relay, source->index, !job.can_recompute(object));
}

// Makes the worker read from its own data port. Without a third worker, nothing else shows which end is faulty.
void start_self_probe(State& state, WorkerEntry& worker) {
  if (!state.is_source(worker) || state.now < worker.health.next_self_probe_at) return;
  worker.health.next_self_probe_at = state.now + state.options.lease_us;
  send_reachability_probe(state, worker, worker);
}

// Makes the worker expect the rest of an upload. The client reconnects by itself.
void resume_push(State& state, Job& job, ObjectIndex object, WorkerEntry& worker) {
  const ConnectionId informed_connection = job.uploads.in_flight.at(object);
  start_download(state, job, object, worker, kClientSource, true);
  job.uploads.in_flight[object] = informed_connection;
  job.uploads.last_progress_at = state.now;
}

// A chain of relays runs at the rate of its slowest pair, and a swarm spreads the bytes over all pairs. Returns whether
// the download belongs to one. See journal/swarms.md.
bool offer_swarm(State& state, WorkerEntry& worker, const pb::ObjectId& id, const Download& download) {
  constexpr uint64_t kMinSizeBytes = 64 << 20;
  // Each member sends its ranges to all others, so more members would need a larger window.
  constexpr size_t kMaxMemberCount = 16;
  const Key key = get_key(id);
  const Job& job = state.get_job(key);
  const auto first_holders = job.objects[id.object()].holders | std::views::take(1 + kMaxMemberCount);
  if (job.get_size(id.object()) < kMinSizeBytes || std::ranges::count(first_holders, worker.index) == 0) return false;
  const WorkerEntry* origin = &state.get_worker(download.source);
  while (const Download* relayed = origin->find_download(key)) {
    if (relayed->source >= state.workers.size()) return false;
    origin = &state.get_worker(relayed->source);
  }
  const bool is_alone = origin->index == download.source &&
                        origin->replicas.at(key).upload_count + worker.replicas.at(key).upload_count == 1;
  // A member receives from all others, so in another zone it would repeat each crossing.
  if (is_alone || state.is_cross_zone(origin->index, worker.index) ||
      worker.health.failed_sources.contains(origin->index))
    return false;
  pb::JoinSwarm* join = state.outbox.add_message(worker)->mutable_join_swarm();
  *join->mutable_id() = id;
  join->set_origin_address(origin->data_address);
  join->set_own_address(worker.data_address);
  return true;
}

// A download that lags far behind its source is limited by the path between the two. Other holders can share the load.
void offer_sources(State& state, WorkerEntry& worker, const pb::ObjectId& id, const Download& download) {
  constexpr uint64_t kMinLeadBytes = 32 << 20;
  constexpr size_t kMaxHolderCount = 8;
  const Key key = get_key(id);
  const Job& job = state.get_job(key);
  const auto is_ahead = [&](const WorkerEntry& holder) {
    const Download* other = holder.find_download(key);
    return (other == nullptr ? job.get_size(id.object()) : other->received_bytes) >=
           download.received_bytes + kMinLeadBytes;
  };
  if (!is_ahead(state.get_worker(download.source))) return;
  const auto& holders = job.objects[id.object()].holders;
  pb::OfferSources offer;
  for (size_t step = 0; step < std::min(holders.size(), kMaxHolderCount); ++step) {
    const WorkerEntry& holder =
        state.get_worker(holders[(download.fetch_id * kMaxHolderCount + step) % holders.size()]);
    // All that is relayed has to leave a complete replica first, so its link is left to those transfers.
    const bool feeds_relays =
        holder.has_present_replica(key) && holder.replicas.at(key).upload_count > 0 && download.depth > 0;
    const bool adds_crossing =
        state.is_cross_zone(holder.index, worker.index) && !state.is_cross_zone(download.source, worker.index);
    if (holder.index != download.source && !adds_crossing && !feeds_relays && is_ahead(holder) &&
        state.is_source(holder) && !holder.is_silent && !worker.health.failed_sources.contains(holder.index)) {
      offer.add_addresses(holder.data_address);
    }
  }
  if (offer.addresses().empty()) return;
  *offer.mutable_id() = id;
  *state.outbox.add_message(worker)->mutable_offer_sources() = std::move(offer);
}

}  // namespace

void handle_fetch_progress(State& state, WorkerEntry& worker, const pb::FetchProgress& message) {
  Download* download = find_download(worker, message.id(), message.fetch_id());
  if (download == nullptr || download->source == kNone) return;
  const Key key = get_key(message.id());
  const bool has_advanced =
      std::exchange(download->received_bytes, message.received_bytes()) < message.received_bytes();
  if (download->source == kStoreSource)
    return notify_transfer(state, Change::kDownloadAdvanced, key, worker, *download);
  if (download->source != kClientSource) {
    WorkerEntry& source = state.get_worker(download->source);
    // After a failure between the two, the bytes may be corrupt again.
    if (has_advanced && !worker.health.failed_sources.contains(source.index))
      source.health.last_served_at = worker.health.last_received_at = state.now;
    // Whatever paused the scheduler may have paused the download too, so the measurement of its rate starts again.
    if (state.was_recently_paused()) {
      download->changed_at = state.now;
      download->changed_offset = download->received_bytes;
    }
    if (!offer_swarm(state, worker, message.id(), *download)) offer_sources(state, worker, message.id(), *download);
    return notify_transfer(state, Change::kDownloadAdvanced, key, worker, *download);
  }
  if (has_advanced) state.get_job(key).uploads.last_progress_at = state.now;
}

void handle_fetch_finished(State& state, WorkerEntry& worker, const pb::FetchFinished& message) {
  Download* download = find_download(worker, message.id(), message.fetch_id());
  if (download == nullptr) return;
  const Key key = get_key(message.id());
  Job& job = state.get_job(key);
  const ObjectIndex object = get_index(key);
  const uint64_t size_bytes = download->received_bytes = job.get_size(object);
  if (job.is_upload(job.graph->get_producer(object))) job.uploads.last_progress_at = state.now;
  if (download->source == kStoreSource) {
    record_stored_download(state, job, object, worker);
  } else if (download->source != kClientSource) {
    pb::JobTotals& totals = state.change_totals(job);
    totals.set_bytes_transferred(totals.bytes_transferred() + size_bytes);
    ++state.metrics.transfer_count;
    worker.incoming.finished_bytes += size_bytes;
  }
  if (download->source < state.workers.size()) {
    WorkerEntry& source = state.get_worker(download->source);
    record_transfer_success(state, worker, source);
    if (!download->is_redirected) source.outgoing.finished_bytes += size_bytes;
  }
  if (!message.is_cache()) worker.health.disk_error_count = 0;
  notify_transfer(state, Change::kDownloadFinished, key, worker, *download);
  set_replica_state(state, job, object, worker, message.is_cache() ? ReplicaState::kCache : ReplicaState::kDurable);
  handle_new_copy(state, job, object, worker);
}

void handle_fetch_failed(State& state, WorkerEntry& worker, const pb::FetchFailed& message) {
  Download* download = find_download(worker, message.id(), message.fetch_id());
  if (download == nullptr || download->source == kNone) return;
  const Key key = get_key(message.id());
  Job& job = state.get_job(key);
  const bool is_interrupted = message.cause() == pb::FetchFailed::CAUSE_UNREACHABLE;
  if (is_interrupted) download->received_bytes = std::max(download->received_bytes, message.received_bytes());
  const bool has_advanced = download->received_bytes > download->changed_offset;
  if (download->source == kClientSource && is_interrupted && has_advanced)
    return resume_push(state, job, get_index(key), worker);
  if (download->source == kClientSource || message.cause() == pb::FetchFailed::CAUSE_LOCAL_DISK) {
    if (download->source == kClientSource) record_push_failure(state, worker);
    const TimeUs started_at = download->changed_at;
    delete_replica(state, job, get_index(key), worker, DeleteReason::kIncomplete);
    if (message.cause() == pb::FetchFailed::CAUSE_LOCAL_DISK) {
      record_disk_error(state, worker, started_at);
    }
    return;
  }
  if (download->source == kStoreSource) return handle_stored_download_failure(state, job, worker, message);
  WorkerEntry& source = state.get_worker(download->source);
  if (source.record.worker_id() != message.source_worker_id()) return;
  if (!is_interrupted) {
    request_verification(state, source, key);
    download->was_corrupt |= message.cause() == pb::FetchFailed::CAUSE_CORRUPT;
  } else if (has_advanced) {
    record_transfer_progress(state, worker, source);
  }
  interrupt_download(state, worker, key);
  const bool is_repeated = worker.health.failed_sources.contains(source.index);
  record_transfer_failure(state, worker, source, message.cause());
  if (is_repeated && is_interrupted) {
    for (WorkerEntry* end : {&worker, &source}) start_self_probe(state, *end);
  }
  const bool is_needed = job.objects[get_index(key)].reference_count > 0 || is_retained(job, get_index(key));
  if (is_repeated && is_needed && choose_source(state, job, get_index(key), worker) == nullptr) {
    start_relay(state, job, get_index(key));
  }
}

void handle_replica_synced(State& state, WorkerEntry& worker, const pb::ReplicaSynced& message) {
  const Key key = get_key(message.id());
  const Replica* replica = worker.find_replica(key);
  if (replica == nullptr || replica->attempt != message.id().attempt()) return;
  if (const auto entry = worker.verifications.find(key); entry != worker.verifications.end())
    entry->second.is_intact = true;
  if (replica->state != ReplicaState::kSyncing) return;
  set_replica_state(state, state.get_job(key), get_index(key), worker, ReplicaState::kDurable);
  handle_new_copy(state, state.get_job(key), get_index(key), worker);
}

}  // namespace handoff
