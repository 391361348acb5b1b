#include "scheduler/core/sessions.h"

#include <absl/container/flat_hash_set.h>

#include "base/units.h"
#include "scheduler/core/absences.h"
#include "scheduler/core/admission.h"
#include "scheduler/core/attempts.h"
#include "scheduler/core/booking.h"
#include "scheduler/core/health.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/journal_conflicts.h"
#include "scheduler/core/loss_evidence.h"
#include "scheduler/core/preloads.h"
#include "scheduler/core/recovery.h"
#include "scheduler/core/replaceability.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/storage_orders.h"
#include "scheduler/core/store_cleanup.h"
#include "scheduler/core/takeover.h"
#include "scheduler/core/uploads.h"

namespace handoff {
namespace {

void set_session(State& state, WorkerEntry& worker, SessionState session) {
  const SessionState previous = std::exchange(worker.session, session);
  if (previous == SessionState::kLost && worker.is_live()) state.live_workers.push_back(worker.index);
  if (previous != SessionState::kLost && !worker.is_live()) std::erase(state.live_workers, worker.index);
  if (session == SessionState::kAwaited) {
    ++state.awaited_worker_count;
    state.unreported_workers.insert(worker.index);
  } else if (worker.is_live()) {
    state.unreported_workers.erase(worker.index);
  }
  if (previous == SessionState::kAwaited && --state.awaited_worker_count == 0) {
    set_rerun_deferral(state, false);
    review_all_objects(state);
  }
  state.cleanup_start_times.erase(worker.index);
  state.fenced_workers.erase(worker.index);
  state.stall = {};  // Its search has seen other workers.
  state.notify_change({Change::kWorkerChanged, 0, worker.index});
}

// A `lifetime_us` of 0 means that the worker has no time limit.
void set_lifetime(const State& state, WorkerEntry& worker, TimeUs lifetime_us) {
  worker.lifetime_end = lifetime_us > 0 ? std::optional(state.now + lifetime_us) : std::nullopt;
}

// Whether the previous incarnation of `worker` may still run, when another one sends a Hello. If the scheduler may have
// been cut off, the silence counts from the Hello that shows that it is reachable again. That happens once per silence.
bool may_be_running(State& state, WorkerEntry& worker) {
  constexpr TimeUs kReconnectDelayUs = kSecond;
  const auto lease_us = static_cast<TimeUs>(state.cluster.lease_us());
  const TimeUs timeout_us = get_loss_timeout(lease_us);
  if (state.now <= state.no_loss_before && state.now - worker.last_heard_at > lease_us &&
      state.now - worker.copy_refused_at > lease_us / 2 && worker.copy_returned_at <= worker.last_heard_at) {
    worker.copy_returned_at = state.now;
  }
  return state.now - worker.last_heard_at <= timeout_us ||
         (worker.copy_returned_at > worker.last_heard_at &&
          state.now - worker.copy_returned_at <= timeout_us + kReconnectDelayUs);
}

// Returns whether `hello` may start a session, and refuses it otherwise.
bool check_hello(State& state, ConnectionId connection, const pb::Hello& hello) {
  const bool is_foreign = hello.cluster_id() != 0 && hello.cluster_id() != state.cluster.cluster_id();
  const auto refuse = [&](const std::string& message, bool is_permanent) {
    if (is_permanent) state.log_line(message);
    state.outbox.add_refusal(connection, message, is_permanent);
    return false;
  };
  const auto refuse_foreign_worker = [&](const std::string& message) {
    if (state.foreign_worker_ids.insert(hello.worker_id()).second) state.log_line(message);
    return refuse(message, false);
  };
  if (hello.protocol_version() != kProtocolVersion) {
    return refuse(fmt::format("worker {} has protocol_version={}, and the scheduler has {}", hello.name(),
                              hello.protocol_version(), kProtocolVersion),
                  true);
  }
  if (is_foreign) {
    return refuse_foreign_worker(
        fmt::format("worker {} belongs to cluster_id={:016x}, and this scheduler's journal has "
                    "cluster_id={:016x}. The worker's data is untouched. Start the scheduler with the "
                    "original --state-directory, or discard the worker's data with `handoff worker --reset`",
                    hello.name(), hello.cluster_id(), state.cluster.cluster_id()));
  }
  if (const std::optional<std::string> evidence = find_journal_conflict(state, hello)) {
    if (!is_confirmed_against(state, hello)) {
      record_journal_conflict(state, hello, *evidence);
      return false;
    }
    return refuse_foreign_worker(
        fmt::format("worker {} has joined another copy of the scheduler's state directory: it has seen {}. Its data "
                    "is untouched. Discard that with `handoff worker --reset`",
                    hello.name(), *evidence));
  }
  const auto known = state.workers_by_id.find(hello.worker_id());
  if (known == state.workers_by_id.end()) return true;
  // A delayed Hello must not replace a newer session.
  WorkerEntry& worker = state.get_worker(known->second);
  const bool is_restarted = worker.record.incarnation() != hello.incarnation();
  if (is_restarted ? worker.connection != 0 && state.is_responsive(worker)
                   : hello.sent_at_us() < worker.last_heartbeat.sent_at_us()) {
    return refuse(fmt::format("worker {} has another session for the same directory", hello.name()), false);
  }
  if (state.fenced_workers.contains(worker.index) && !is_restarted) {
    if (state.now - worker.last_heard_at <= get_loss_timeout(static_cast<TimeUs>(state.cluster.lease_us())))
      return refuse(fmt::format("worker {} did not finish its cleanup, so its lease must expire first", hello.name()),
                    false);
    remove_worker(state, worker, false);
  }
  // With another lock_id, nothing shows that the previous incarnation has stopped. It may have attempts, or newer
  // replicas.
  const bool may_have_work = !worker.attempts.empty() || !worker.replicas.empty() ||
                             (worker.session == SessionState::kAwaited && !state.live_jobs.empty());
  const auto lease_us = static_cast<TimeUs>(state.cluster.lease_us());
  if (is_restarted && worker.record.lock_id() != hello.lock_id() && may_have_work && may_be_running(state, worker)) {
    worker.copy_refused_at = state.now;
    worker.no_loss_before = state.now + lease_us;
    return refuse(fmt::format("an earlier process of worker {} may still run tasks on another copy of its directory; "
                              "its lease must expire first",
                              hello.name()),
                  false);
  }
  return true;
}

WorkerEntry& find_or_add_worker(State& state, uint64_t worker_id) {
  if (!state.workers_by_id.contains(worker_id)) {
    commit_record(state, [&](pb::JournalRecord& record) {
      record.mutable_worker()->set_index(state.workers.size());
      record.mutable_worker()->set_worker_id(worker_id);
      record.mutable_worker()->set_is_live(true);
    });
  }
  return state.get_worker(state.workers_by_id.at(worker_id));
}

// A restarted worker lists every output as durable, although a power loss may have damaged those that it was syncing.
void discard_syncing_outputs(State& state, const WorkerEntry& worker) {
  for (const Key key : std::vector(state.saving_tasks.begin(), state.saving_tasks.end())) {
    Job& job = state.get_job(key);
    const TaskIndex task = get_index(key);
    if (job.is_syncing(task) && job.get_row(task).worker == worker.index) discard_unsaved_outputs(state, job, task);
  }
}

// Ends the attempts that the worker does not have. The remaining ones are resumed.
void reconcile_attempts(State& state, WorkerEntry& worker, const pb::Hello& hello, bool is_restarted,
                        pb::Welcome* welcome) {
  absl::flat_hash_set<AttemptId> reported_ids;
  for (const pb::AttemptId& id : hello.attempts()) reported_ids.insert(from_proto(id));
  for (const Key key : worker.list_attempts()) {
    const AttemptId id = {get_job_id(key), get_index(key),
                          state.get_job(key).get_row(get_index(key)).get_attempt_on(worker.index)};
    if (is_restarted) {
      lose_attempt(state, worker, key, true);
    } else if (reported_ids.contains(id)) {
      to_proto(id, welcome->add_resumed_attempts());
    } else {
      withdraw_attempt(state, worker, key);
    }
  }
}

// Returns the live job that has the object `id`, or null.
Job* find_object_job(const State& state, const pb::ObjectId& id) {
  Job* job = state.find_live_job(id.job());
  return job != nullptr && id.object() < job->objects.size() ? job : nullptr;
}

bool has_journaled_bytes(const Job& job, const pb::InventoryEntry& entry) {
  const ObjectRow& row = job.get_object_row(entry.id().object());
  const ObjectContent content = from_proto(entry.content());
  return row.attempt != 0 && row.size_bytes == content.size_bytes && row.checksum == content.checksum;
}

// Whether `id` is an output of an attempt that the worker resumes. It is listed only if that attempt commits.
bool is_uncommitted_output(const Job& job, const WorkerEntry& worker, const pb::ObjectId& id) {
  const TaskIndex producer = job.graph->get_producer(id.object());
  return worker.attempts.contains(job.get_key(producer)) &&
         job.get_row(producer).get_attempt_on(worker.index) == id.attempt();
}

// Whether `entry` claims to be a durable download of an output that is not saved yet, and its sync was never reported.
// A restart lists a file as durable even if a power loss interrupted that sync, so it must not save the output.
bool is_unconfirmed_download(const Job& job, const WorkerEntry& worker, const pb::InventoryEntry& entry) {
  const TaskIndex producer = job.graph->get_producer(entry.id().object());
  return !entry.is_cache() && job.is_syncing(producer) && job.get_row(producer).worker != worker.index &&
         worker.get_replica_state(job.get_key(entry.id().object())) != ReplicaState::kDurable;
}

// Unlists the worker's downloads. With `keeps_peer_downloads`, those whose source is a worker stay listed, because
// they continue without a session. Interrupted downloads, those from a URL and pushes from a client never stay.
void forget_downloads(State& state, WorkerEntry& worker, bool keeps_peer_downloads) {
  for (const Key key : worker.list_downloads()) {
    if (!keeps_peer_downloads || worker.downloads.at(key).source >= state.workers.size())
      forget_replica(state, state.get_job(key), get_index(key), worker);
  }
}

// The worker keeps the downloads that have a Fetch in the frame of the Welcome.
// A Fetch or its report may have been lost with the connection. The worker reports again for a new fetch_id.
void repeat_fetches(State& state, WorkerEntry& worker) {
  for (const Key key : worker.list_downloads()) {
    Download& download = worker.downloads.at(key);
    download.fetch_id = state.next_fetch_id++;
    start_download(state, state.get_job(key), get_index(key), worker, download.source, download.is_durable);
  }
}

// Adopts the reported replicas that are valid, and forgets the listed ones that were not reported. An unneeded replica
// is deleted only at the end of the turn, because a later event of the turn may report a loss that needs it.
void reconcile_replicas(State& state, WorkerEntry& worker, const pb::Hello& hello) {
  absl::flat_hash_map<ObjectId, ReplicaState> reported_states;
  reported_states.reserve(hello.replicas_size());
  worker.replicas.reserve(hello.replicas_size());
  auto running_downloads = worker.downloads;
  for (const pb::InventoryEntry& entry : hello.replicas()) {
    const Job* job = find_object_job(state, entry.id());
    if (job == nullptr) continue;
    preload_object(*job, entry.id().object());
    running_downloads.erase(job->get_key(entry.id().object()));
    if (is_unconfirmed_download(*job, worker, entry)) continue;
    reported_states[from_proto(entry.id())] = entry.is_cache() ? ReplicaState::kCache : ReplicaState::kDurable;
  }
  for (const Key key : worker.list_replicas()) {
    if (running_downloads.contains(key)) continue;
    const auto reported = reported_states.find({get_job_id(key), get_index(key), worker.replicas.at(key).attempt});
    if (reported == reported_states.end()) {
      forget_replica(state, state.get_job(key), get_index(key), worker);
    } else {
      set_replica_state(state, state.get_job(key), get_index(key), worker, reported->second);
    }
  }
  for (const pb::InventoryEntry& entry : hello.replicas()) {
    Job* job = find_object_job(state, entry.id());
    if (!reported_states.contains(from_proto(entry.id())) || !has_journaled_bytes(*job, entry) ||
        is_uncommitted_output(*job, worker, entry.id()))
      continue;
    const ObjectIndex object = entry.id().object();
    const TaskIndex producer = job->graph->get_producer(object);
    const Key key = job->get_key(object);
    if (const ReplicaState listed_state = worker.get_replica_state(key); listed_state == ReplicaState::kAbsent) {
      add_replica(state, *job, object, worker, entry.id().attempt(), reported_states.at(from_proto(entry.id())));
      cancel_push(state, *job, object);
      review_rerun(state, *job, producer);
      state.worklists.released_objects.push_back(key);
    } else if (listed_state == ReplicaState::kCache && !entry.is_cache()) {
      replace_replica(state, *job, object, worker, entry.id().attempt());
    }
    if (entry.is_cache() || !job->can_rerun(producer) || requires_protection(*job, object))
      state.worklists.underreplicated_objects.push_back(key);
  }
}

// The worker deletes every replica that `welcome` omits. Promise 3 allows that if its job has ended, if it does not
// have the journaled bytes, if it is an unconfirmed download, or if the worker keeps those bytes at least as durably
// under another attempt's name.
void list_kept_replicas(const State& state, const WorkerEntry& worker, const pb::Hello& hello, pb::Welcome* welcome) {
  for (const pb::InventoryEntry& entry : hello.replicas()) {
    const pb::ObjectId& id = entry.id();
    const Job* job = find_object_job(state, id);
    if (job == nullptr) continue;
    const Replica* listed = worker.find_replica(job->get_key(id.object()));
    if ((listed != nullptr && listed->attempt == id.attempt()) || is_uncommitted_output(*job, worker, id)) {
      *welcome->add_kept_replicas() = id;
      continue;
    }
    HANDOFF_CHECK(!has_journaled_bytes(*job, entry) || is_unconfirmed_download(*job, worker, entry) ||
                      (listed != nullptr && (entry.is_cache() || listed->state == ReplicaState::kDurable)),
                  "promise 3: Welcome omits job={} object={} attempt={}, and worker={} keeps no equal replica",
                  id.job(), id.object(), id.attempt(), worker.get_name());
  }
}

// When the scheduler stalled, or most workers are silent at once, the scheduler's side is the likely cause.
void extend_loss_deadline(State& state) {
  const TimeUs lease_us = state.options.lease_us;
  const size_t silent_count = std::ranges::count_if(state.live_workers, [&](WorkerIndex index) {
    return state.now - state.get_worker(index).last_heard_at > lease_us / 2;
  });
  if (state.was_paused()) state.stale_reports_until = state.now + lease_us / 5;
  const bool was_mass_silence = std::exchange(state.is_mass_silence, 2 * silent_count > state.live_workers.size());
  if (state.was_paused() || silent_count == state.live_workers.size() || (state.is_mass_silence && !was_mass_silence)) {
    state.no_loss_before = std::max(state.no_loss_before, state.now + get_loss_timeout(lease_us));
  }
}

// A worker that stops responding gets no work after a third of a lease, and then what cannot be recomputed gets another
// copy. After 0.7 leases its outputs are recomputed, and after 1.2 leases its attempts are.
void check_silence(State& state, WorkerEntry& worker) {
  const TimeUs silence_us = state.now - worker.last_heard_at;
  if (state.is_responsive(worker)) return;
  if (std::exchange(worker.silence_handled_at, state.now) < worker.last_heard_at) {
    state.notify_change({Change::kWorkerChanged, 0, worker.index});
    state.metrics.lookup_count += worker.replicas.size();
    for (const Key key : worker.list_replicas()) {
      if (requires_protection(state.get_job(key), get_index(key)))
        state.worklists.underreplicated_objects.push_back(key);
    }
  }
  // A Welcome waits for the journal, and a slow journal is not the worker's fault.
  const TimeUs lease_us = std::max(state.options.lease_us, worker.is_ready_pending ? kWelcomeTimeoutUs : 0);
  if (state.now <= std::max(state.no_loss_before, worker.no_loss_before)) return;
  if (silence_us > get_loss_timeout(lease_us)) {
    state.log_line(fmt::format("worker {} is lost: silent for {}", worker.get_name(), format_duration(silence_us)));
    remove_worker(state, worker, false);
  } else if (silence_us > lease_us * 7 / 10 && !worker.is_ready_pending) {
    set_silent(state, worker, true);
  }
}

// A worker that cannot delete what its Welcome omits sends heartbeats, but neither serves replicas nor reports
// attempts.
void check_cleanup(State& state, WorkerEntry& worker) {
  const TimeUs started_at = state.cleanup_start_times.try_emplace(worker.index, state.now).first->second;
  if (state.now - started_at <= std::max(6 * state.options.lease_us, kWelcomeTimeoutUs) || state.was_recently_paused())
    return;
  if (worker.attempts.empty()) return exclude_for_stuck_cleanup(state, worker);
  // Only the end of its lease shows that the attempts have stopped.
  state.log_line(fmt::format("worker {} cannot finish its cleanup, and is refused until its lease has expired",
                             worker.get_name()));
  disconnect_worker(state, worker);
  state.fenced_workers.insert(worker.index);
}

// The entry of a worker that has left stays, because the journal and the task rows name it by its index.
void release_session_memory(State& state, WorkerEntry& worker) {
  std::string().swap(worker.environment);
  state.awaited_environments.erase(worker.index);
  worker.replicas.rehash(0);
  worker.downloads.rehash(0);
  worker.input_user_counts.rehash(0);
  worker.storage.read_counts.rehash(0);
}

}  // namespace

void restore_sessions(State& state) {
  for (const auto& worker : state.workers) {
    if (worker->record.max_journal_position() == 0) {
      update_worker_record(state, *worker, [&](pb::WorkerRecord& record) {
        record.set_max_journal_position(state.outbox.get_position());
      });
    }
    if (const int64_t deadline_ms = worker->record.drain_deadline_unix_ms(); deadline_ms != 0)
      worker->drain_deadline = state.now + std::max<int64_t>(0, deadline_ms - state.unix_ms) * kMillisecond + 1;
    worker->last_heard_at = state.now;
    worker->is_ready_pending = worker->record.has_long_handshake();
    if (worker->record.is_live()) set_session(state, *worker, SessionState::kAwaited);
  }
  state.no_loss_before = state.now + get_loss_timeout(static_cast<TimeUs>(state.cluster.lease_us()));
  state.no_submit_before = state.no_loss_before;
  for (Job* job : state.list_live_jobs()) {
    for (TaskIndex task = 0; task < job->tasks.size(); ++task) {
      const TaskRow& row = job->get_row(task);
      if (row.state != TaskState::kAssigned) continue;
      const uint64_t reserved_bytes = estimate_max_disk_bytes(*job, task).value_or(0);
      register_attempt(state, *job, task, state.get_worker(row.worker), reserved_bytes);
      if (row.has_backup()) register_attempt(state, *job, task, state.get_worker(row.backup_worker), reserved_bytes);
    }
  }
  set_rerun_deferral(state, state.is_in_grace_period());
  if (!state.is_in_grace_period()) review_all_objects(state);
}

void handle_hello(State& state, ConnectionId connection, const pb::Hello& hello) {
  if (!check_hello(state, connection, hello)) return;
  WorkerEntry& worker = find_or_add_worker(state, hello.worker_id());
  disconnect_worker(state, worker);
  record_location(state, worker, hello.location_id());
  const bool is_restarted = worker.record.incarnation() != hello.incarnation();
  forget_downloads(state, worker, /*keeps_peer_downloads=*/!is_restarted);
  if (is_restarted) {
    worker.drain_deadline = 0;
    worker.incoming.finished_bytes = worker.outgoing.finished_bytes = 0;
    worker.last_heartbeat = {};
    discard_syncing_outputs(state, worker);
  }
  // A worker that restarts together with the scheduler has not crashed, but its drain is incomplete all the same.
  const bool has_crashed =
      is_restarted && worker.is_live() && (worker.session != SessionState::kAwaited || worker.record.is_draining());
  state.metrics.crashed_worker_count += has_crashed ? 1 : 0;
  if (has_crashed) record_worker_exit(state, worker, /*is_drained=*/false);
  update_worker_record(state, worker, [&](pb::WorkerRecord& record) {
    record.set_loss_count(record.loss_count() + (has_crashed ? 1 : 0));
    if (is_restarted) record.clear_drain_deadline_unix_ms();
    record.set_incarnation(hello.incarnation());
    record.set_lock_id(hello.lock_id());
    record.set_is_ephemeral(hello.is_ephemeral());
    record.set_max_journal_position(0);
    record.set_hello_position(state.outbox.get_position());
    record.clear_first_unknown_job();
    record.set_name(hello.name());
    record.set_session_epoch(record.session_epoch() + 1);
    record.set_is_live(true);
    record.set_is_draining(record.is_draining() && !is_restarted);
    record.set_is_drained(false);
    if (is_restarted) record.set_has_long_handshake(state.options.lease_us < kWelcomeTimeoutUs);
  });
  worker.is_ready_pending = true;
  worker.data_address = hello.data_address();
  worker.machine_id = hello.machine_id();
  worker.zone_name = hello.zone();
  worker.allocation = hello.allocation();
  worker.environment = hello.environment();
  worker.environment_hash = hash_bytes(worker.environment).low;
  set_lifetime(state, worker, hello.lifetime_us());
  worker.cpus = hello.cpus();
  worker.memory_bytes = hello.memory_bytes();
  worker.resources.clear();
  for (const pb::ResourceCount& resource : hello.resources()) worker.resources[resource.name()] = resource.count();
  worker.configured_capacity_bytes = worker.capacity_bytes = hello.disk_limit_bytes();
  if (is_restarted) worker.health.disk_error_count = 0;
  worker.has_small_disk = worker.capacity_bytes < state.options.min_shared_disk_bytes;
  worker.last_heard_at = state.now;
  worker.last_heartbeat.set_sent_at_us(hello.sent_at_us());
  forget_transfer_failures(worker);

  pb::Welcome welcome;
  welcome.set_cluster_id(state.cluster.cluster_id());
  welcome.set_confirmation_count(state.cluster.confirmation_count());
  welcome.set_lease_us(state.options.lease_us);
  welcome.set_heartbeat_interval_us(state.options.lease_us / 10);
  for (const Job* job : state.list_live_jobs()) welcome.add_live_jobs(job->get_id());
  reconcile_attempts(state, worker, hello, is_restarted, &welcome);
  const std::optional<pb::Hello> renamed = rename_held_replicas(state, hello, &welcome);
  reconcile_replicas(state, worker, renamed ? *renamed : hello);
  list_kept_replicas(state, worker, renamed ? *renamed : hello, &welcome);
  set_silent(state, worker, false);
  set_session(state, worker, SessionState::kConnecting);
  state.admission.is_pool_outdated = true;
  worker.connection = connection;
  state.workers_by_connection[connection] = worker.index;
  *state.outbox.add_message(worker)->mutable_welcome() = std::move(welcome);
  for (const Job* job : state.list_live_jobs()) state.outbox.add_job_token(worker, job->journaled);
  repeat_fetches(state, worker);
  repeat_prefix_deletes(state, hello);
}

void handle_ready(State& state, WorkerEntry& worker) {
  if (worker.session != SessionState::kConnecting) return;
  // The next handshake lists its replicas again.
  if (has_stuck_cleanup(worker)) return disconnect_worker(state, worker);
  set_session(state, worker, SessionState::kActive);
  worker.is_ready_pending = false;
  delete_cancelled_copies(state, worker);
  if (worker.record.has_long_handshake()) {
    update_worker_record(state, worker, [](pb::WorkerRecord& record) { record.set_has_long_handshake(false); });
  }
  worker.digest_due_at = state.now + state.options.digest_interval_us;
  state.log_line(fmt::format("worker {} is active: address={} cpus={} disk_limit={} replica_count={}",
                             worker.get_name(), worker.data_address, worker.cpus, format_size(worker.capacity_bytes),
                             worker.replicas.size()));
  for (const Key key : worker.list_attempts()) resume_attempt(state, state.get_job(key), get_index(key), worker);
}

void record_contact(State& state, WorkerEntry& worker) {
  if (!state.is_responsive(worker)) state.notify_change({Change::kWorkerChanged, 0, worker.index});
  state.last_contact_at = worker.last_heard_at = state.now;
  set_silent(state, worker, false);
}

void handle_heartbeat(State& state, WorkerEntry& worker, const pb::Heartbeat& heartbeat) {
  state.outbox.add_heartbeat_ack(worker, heartbeat.sent_at_us());
  if (heartbeat.removed_entry_count() > worker.last_heartbeat.removed_entry_count())
    state.cleanup_start_times.erase(worker.index);  // The cleanup advances, so its timeout starts again.
  worker.last_heartbeat = heartbeat;
  set_lifetime(state, worker, heartbeat.lifetime_us());
  worker.peak_bytes_stored = std::max(worker.peak_bytes_stored, heartbeat.bytes_stored());
  if (std::exchange(worker.capacity_bytes, heartbeat.disk_limit_bytes()) < heartbeat.disk_limit_bytes()) {
    worker.configured_capacity_bytes = std::max(worker.configured_capacity_bytes, worker.capacity_bytes);
    state.notify_load(worker);
  }
  if (worker.session == SessionState::kConnecting) check_cleanup(state, worker);
}

void handle_digest_result(State& state, WorkerEntry& worker, const pb::DigestResult& result) {
  if (!std::exchange(worker.is_digest_pending, false) || !worker.is_digest_comparable || result.matches()) return;
  ++state.metrics.digest_mismatch_count;
  state.log_line(
      fmt::format("the replicas of worker {} differ from the directory; repeating the handshake", worker.get_name()));
  disconnect_worker(state, worker);
}

void handle_replica_lost(State& state, WorkerEntry& worker, const pb::ReplicaLost& message) {
  const ObjectId id = from_proto(message.id());
  const Replica* replica = worker.find_replica(make_key(id.job, id.object));
  worker.is_digest_comparable = false;
  const bool is_listed = replica != nullptr && replica->is_present() && replica->attempt == id.attempt;
  // Each session repeats the report of an unreadable replica, which starts the wait again only after a restart.
  if (const Job* owner = find_object_job(state, message.id());
      owner != nullptr && message.is_unreadable() && may_be_irreplaceable(*owner, id.object)) {
    const Key key = owner->get_key(id.object);
    if (is_listed || !state.unreadable_replicas.contains(key))
      state.unreadable_replicas[key] = {state.wait_clock_us + get_absence_timeout(state.options), worker.index};
  }
  if (!is_listed) return;
  Job& job = *state.find_live_job(id.job);
  state.log_line(fmt::format("worker {} {} replica of {} (job {})", worker.get_name(),
                             message.is_unreadable() ? "cannot read its" : "dropped its corrupt or missing",
                             job.graph->get_object_name(id.object), id.job));
  forget_replica(state, job, id.object, worker);
  // That explains the failed downloads from this worker.
  if (!std::exchange(worker.health.may_be_failed_source, false)) return;
  for (const WorkerIndex index : state.live_workers) state.get_worker(index).health.failed_sources.erase(worker.index);
}

void repeat_handshake(State& state, WorkerEntry& worker) {
  // Like a Welcome, the close waits for the journal.
  worker.is_ready_pending |= state.is_source(worker);
  disconnect_worker(state, worker);
}

void disconnect_worker(State& state, WorkerEntry& worker) {
  if (worker.connection == 0) return;
  state.workers_by_connection.erase(worker.connection);
  state.outbox.close_connection(worker);
  set_session(state, worker, SessionState::kDisconnected);
  worker.is_digest_pending = false;
  cancel_storage_orders(state, worker);
  forget_downloads(state, worker, /*keeps_peer_downloads=*/true);
  // The worker may have died, and must not block other transfers from its sources until it is declared lost.
  for (const Key key : worker.list_downloads()) release_source_link(state, worker, key);
  if (worker.syncing_count == 0) return;
  for (const Key key : worker.list_replicas()) {
    if (worker.get_replica_state(key) != ReplicaState::kSyncing) continue;
    set_replica_state(state, state.get_job(key), get_index(key), worker, ReplicaState::kCache);
    state.worklists.underreplicated_objects.push_back(key);
  }
}

void remove_worker(State& state, WorkerEntry& worker, bool is_drained) {
  // The attempts of a worker that never reported may have been lost with the scheduler's own machine.
  const bool counts_against_tasks = !is_drained && worker.session != SessionState::kAwaited;
  record_worker_exit(state, worker, is_drained);
  record_departure(state, worker, is_drained);
  disconnect_worker(state, worker);
  set_session(state, worker, SessionState::kLost);
  delete_cancelled_copies(state, worker);
  update_worker_record(state, worker, [&](pb::WorkerRecord& record) {
    record.set_is_live(false);
    record.set_is_drained(is_drained && !worker.leaves_with_replicas);
    record.set_loss_count(record.loss_count() + (is_drained ? 0 : 1));
  });
  if (!is_drained) ++state.metrics.lost_worker_count;
  for (const Key key : worker.list_attempts()) lose_attempt(state, worker, key, counts_against_tasks);
  for (const Key key : worker.list_replicas()) forget_replica(state, state.get_job(key), get_index(key), worker);
  release_session_memory(state, worker);
  worker.is_silent = false;
  worker.last_heartbeat.set_bytes_stored(0);
  forget_transfer_failures(worker);
  worker.health.exclusion = Exclusion::kNone;
  state.admission.is_pool_outdated = true;
}

void handle_worker_exited(State& state, const pb::WorkerExited& message) {
  const auto known = state.workers_by_id.find(message.worker_id());
  if (known == state.workers_by_id.end()) return;
  WorkerEntry& worker = state.get_worker(known->second);
  if (!worker.is_live() || worker.record.incarnation() != message.incarnation()) return;
  // The report may be as old as the scheduler's pause, and the worker may have restarted since. Its lease decides.
  if (state.was_recently_paused()) return;
  state.log_line(fmt::format("worker {} is lost: its process has exited", worker.get_name()));
  remove_worker(state, worker, false);
}

void check_sessions(State& state) {
  // No worker can report while the scheduler is paused.
  if (state.was_paused() && state.last_tick_at < state.no_submit_before) {
    state.no_submit_before += state.now - state.last_tick_at;
  }
  if (state.now < state.next_session_check_at && !state.was_paused()) return;
  extend_loss_deadline(state);
  // Losing a worker takes time in proportion to its replicas, so a mass loss is spread over several ticks.
  const WorkBudget budget(state.metrics, state.options, WorkBudget::kWorkerLoss);
  for (const WorkerIndex index : std::vector(state.live_workers)) {
    WorkerEntry& worker = state.get_worker(index);
    if (!budget.is_spent()) check_silence(state, worker);
    if (worker.health.exclusion != Exclusion::kNone && state.now >= worker.health.excluded_until) {
      // The handshake of an unreachable worker lists its replicas again.
      if (worker.is_unreachable()) {
        disconnect_worker(state, worker);
      } else {
        end_exclusion(state, worker);
      }
    } else if (worker.can_serve() && state.now >= worker.digest_due_at) {
      worker.digest_due_at = state.now + state.options.digest_interval_us;
      if (std::exchange(worker.is_digest_pending, true)) continue;
      worker.is_digest_comparable = true;
      state.outbox.add_message(worker)->mutable_check_digest()->set_digest(worker.digest);
    }
  }
  if (!budget.is_spent())
    state.next_session_check_at = state.now + get_worker_scan_interval(state.options, state.live_workers.size());
  // Once the leases of the previous process have expired, the configured lease is the longest.
  const auto lease_us = static_cast<uint64_t>(state.options.lease_us);
  if (state.cluster.lease_us() != lease_us && state.now > state.no_loss_before) {
    commit_record(
        state, [&](pb::JournalRecord& record) { (*record.mutable_cluster() = state.cluster).set_lease_us(lease_us); });
  }
}

}  // namespace handoff
