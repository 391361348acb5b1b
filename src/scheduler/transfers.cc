#include "scheduler/transfers.h"

#include "scheduler/commit.h"
#include "scheduler/directory.h"
#include "scheduler/health.h"
#include "scheduler/queues.h"
#include "scheduler/sources.h"
#include "scheduler/work_budget.h"

namespace handoff {
namespace {

// A transfer weighs its size within these bounds, so a window holds at least 4 and at most 256 transfers.
constexpr uint64_t kWindowWeight = 32 << 20;
constexpr uint64_t kMinWeight = kWindowWeight / 256;
constexpr uint64_t kMaxWeight = kWindowWeight / 4;
// Early transfers wait for a source in this number per worker, which lets the worker use whichever source is free.
constexpr size_t kMaxWaitingDownloads = 16;
// Early transfers fill a disk only up to this share.
constexpr double kEarlyTransferDiskShare = 0.75;

bool is_download_window_open(const WorkerEntry& worker) { return worker.transfers.download_weight < kWindowWeight; }
bool is_upload_window_open(const WorkerEntry& worker) { return worker.transfers.upload_weight < kWindowWeight; }

void queue_download(State& state, WorkerEntry& worker, Key key) {
  (worker.input_users.contains(key) ? worker.transfers.urgent_queue : worker.transfers.background_queue)
      .push_front(key);
  state.request_transfers(worker);
}

// Attaches the download if it still lacks a source, or else leaves it where it will be tried again.
// Returns the source that it now waits for, if any.
WorkerIndex try_download(State& state, WorkerEntry& worker, Key key) {
  ++state.metrics.lookup_count;
  const auto entry = worker.transfers.downloads.find(key);
  if (entry == worker.transfers.downloads.end() || entry->second.source != kNone) return kNone;
  if (!is_download_window_open(worker)) {
    queue_download(state, worker, key);
    return kNone;
  }
  // A broadcast compares every holder for each of its receivers.
  constexpr size_t kHoldersPerLookup = 8;
  state.metrics.lookup_count += state.get_job(key).objects[get_index(key)].holders.size() / kHoldersPerLookup;
  const SourceChoice choice = entry->second.retry_at > state.now ? SourceChoice{} : choose_source(state, worker, key);
  if (choice.source == kNone) {
    state.worklists.download_retries.emplace_back(worker.index, key);
    return kNone;
  }
  WorkerEntry& source = state.get_worker(choice.source);
  if (choice.is_saturated || !is_upload_window_open(source)) {
    auto& waiters = source.transfers.waiters;
    waiters.emplace(worker.input_users.contains(key) ? waiters.begin() : waiters.end(), worker.index, key);
    return source.index;
  }
  attach_download(state, worker, key, source.index);
  return kNone;
}

// Turns the next planned input into a download. Returns false if there is none or it does not fit.
bool admit_early_transfer(State& state, WorkerEntry& worker, const WorkBudget& budget) {
  WorkerTransfers& transfers = worker.transfers;
  if (!worker.accepts_work() || transfers.downloads.size() >= transfers.active_download_count + kMaxWaitingDownloads) {
    return false;
  }
  // A hot object that an idle worker waits for has the link to itself.
  if (worker.runnable_slots == 0 && worker.fetching_count > 0 && transfers.downloads.size() == 1) {
    const Key key = transfers.downloads.begin()->first;
    if (state.get_job(key).is_hot(get_index(key))) return false;
  }
  // Transfers need CPU time. Without any to spare, an early one would only delay the tasks that others wait for.
  if (worker.last_heartbeat.are_cpus_saturated() && worker.runnable_slots >= worker.cpus) return false;
  for (; !transfers.early_queue.empty() && !budget.is_spent(); transfers.early_queue.pop()) {
    ++state.metrics.lookup_count;
    const auto [rank, key] = transfers.early_queue.top();
    Job* job = state.find_live_job(get_job_id(key));
    if (job == nullptr || worker.replicas.contains(key) || !job->objects[get_index(key)].is_available) continue;
    const TaskIndex consumer = job->plan->task_order[rank];
    if (job->ledger.tasks[consumer].state != TaskState::kPending || get_planned_worker(*job, consumer) != worker.index)
      continue;
    if (worker.used_bytes + job->get_size(get_index(key)) > worker.get_capacity_share(kEarlyTransferDiskShare)) {
      return false;
    }
    // While roots still fill the disk, a copy beyond the budget would be evicted before its use.
    if (!get_ready_queue(*job, worker.index).get_lane(Lane::kRoot).empty()) {
      if (transfers.early_budget_bytes < job->get_size(get_index(key))) return false;
      transfers.early_budget_bytes -= job->get_size(get_index(key));
    }
    request_download(state, *job, get_index(key), worker, false);
    return true;
  }
  return false;
}

void start_worker_transfers(State& state, WorkerEntry& worker, const WorkBudget& budget) {
  WorkerTransfers& transfers = worker.transfers;
  for (size_t count = transfers.waiters.size(); count > 0 && (is_upload_window_open(worker) || !worker.can_serve());
       --count) {
    if (budget.is_spent()) return;
    const auto [destination, key] = transfers.waiters.front();
    transfers.waiters.pop_front();
    if (try_download(state, state.get_worker(destination), key) == worker.index) break;
  }
  while (worker.can_serve() && is_download_window_open(worker) && !budget.is_spent()) {
    auto& queue = transfers.urgent_queue.empty() ? transfers.background_queue : transfers.urgent_queue;
    if (queue.empty()) {
      if (!admit_early_transfer(state, worker, budget)) return;
      continue;
    }
    const Key key = queue.front();
    queue.pop_front();
    try_download(state, worker, key);
  }
}

}  // namespace

uint64_t get_transfer_weight(const Replica& replica) { return std::clamp(replica.size_bytes, kMinWeight, kMaxWeight); }

void request_download(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, bool is_urgent) {
  const Key key = make_key(job.get_id(), object);
  const Replica* replica = worker.find_replica(key);
  if (replica != nullptr && (replica->is_present || !is_urgent)) return;
  if (replica == nullptr) add_incoming_replica(state, job, object, worker);
  (is_urgent ? worker.transfers.urgent_queue : worker.transfers.background_queue).push_back(key);
  state.request_transfers(worker);
}

void start_transfers(State& state) {
  const WorkBudget budget(state, WorkBudget::kTransfers);
  for (auto& list = state.worklists.transfer_workers; !list.empty(); list.pop_front()) {
    WorkerEntry& worker = state.get_worker(list.front());
    start_worker_transfers(state, worker, budget);
    if (budget.is_spent()) return;
    worker.transfers.is_dirty = false;
  }
}

void retry_downloads(State& state) {
  auto retries = std::exchange(state.worklists.download_retries, {});
  std::ranges::sort(retries);
  retries.erase(std::unique(retries.begin(), retries.end()), retries.end());
  for (const auto& [index, key] : retries) queue_download(state, state.get_worker(index), key);
}

void attach_download(State& state, WorkerEntry& worker, Key key, WorkerIndex source) {
  const Job& job = state.get_job(key);
  const Replica& replica = worker.replicas.at(key);
  const ObjectId id = {job.get_id(), get_index(key), replica.attempt};
  Download& download = worker.transfers.downloads.at(key);
  if (download.fetch_id == 0) {
    download.fetch_id = state.next_fetch_id++;
    worker.digest += get_digest_term(id);
  }
  download.source = source;
  download.record_offer(state.now);
  download.sampled_at = 0;
  download.depth = 0;
  worker.transfers.download_weight += get_transfer_weight(replica);
  ++worker.transfers.active_download_count;

  pb::Fetch* fetch = state.outbox.add_message(worker)->mutable_fetch();
  to_proto(id, fetch->mutable_id());
  fetch->set_fetch_id(download.fetch_id);
  to_proto(job.ledger.objects[id.object].get_content(), fetch->mutable_content());
  if (source == kClientSource) return;
  WorkerEntry& holder = state.get_worker(source);
  Replica& source_replica = holder.replicas.at(key);
  ++source_replica.upload_count;
  ++source_replica.sent_count;
  holder.transfers.upload_weight += get_transfer_weight(replica);
  if (!source_replica.is_present) download.depth = holder.transfers.downloads.at(key).depth + 1;
  fetch->set_source_address(holder.data_address);
  fetch->set_source_worker_id(holder.record.worker_id());
}

void detach_download(State& state, WorkerEntry& worker, Key key) {
  const WorkerIndex source = std::exchange(worker.transfers.downloads.at(key).source, kNone);
  if (source == kNone) return;
  const uint64_t weight = get_transfer_weight(worker.replicas.at(key));
  worker.transfers.download_weight -= weight;
  --worker.transfers.active_download_count;
  state.request_transfers(worker);
  if (source == kClientSource) {
    state.get_job(key).uploads.in_flight.erase(get_index(key));
    return;
  }
  WorkerEntry& holder = state.get_worker(source);
  --holder.replicas.at(key).upload_count;
  holder.transfers.upload_weight -= weight;
  state.request_transfers(holder);
  if (holder.disk_blocked_at != 0) state.request_dispatch(holder);  // Its replica may be spare now.
}

void reroute_download(State& state, WorkerEntry& worker, Key key) {
  Download& download = worker.transfers.downloads.at(key);
  download.avoided_source = download.source;
  detach_download(state, worker, key);
  queue_download(state, worker, key);
}

std::vector<WorkerIndex> list_children(const State& state, const Job& job, ObjectIndex object, WorkerIndex source) {
  const Key key = make_key(job.get_id(), object);
  const size_t child_count = state.get_worker(source).replicas.at(key).upload_count;
  std::vector<WorkerIndex> children;
  for (const WorkerIndex holder : job.objects[object].holders) {
    if (children.size() == child_count) break;
    const auto& downloads = state.get_worker(holder).transfers.downloads;
    if (const auto entry = downloads.find(key); entry != downloads.end() && entry->second.source == source) {
      children.push_back(holder);
    }
  }
  return children;
}

void reroute_children(State& state, Job& job, ObjectIndex object, const WorkerEntry& source) {
  for (const WorkerIndex child : list_children(state, job, object, source.index)) {
    reroute_download(state, state.get_worker(child), make_key(job.get_id(), object));
  }
}

Download* find_download(WorkerEntry& worker, const pb::ObjectId& id, uint64_t fetch_id) {
  const auto entry = worker.transfers.downloads.find(make_key(id.job(), id.object()));
  const bool is_current =
      entry != worker.transfers.downloads.end() && fetch_id != 0 && entry->second.fetch_id == fetch_id;
  return is_current ? &entry->second : nullptr;
}

void request_verification(State& state, WorkerEntry& holder, Key key) {
  if (!holder.has_present_replica(key)) return;
  to_proto(ObjectId{get_job_id(key), get_index(key), holder.replicas.at(key).attempt},
           state.outbox.add_message(holder)->mutable_verify_replica()->mutable_id());
}

void handle_fetch_finished(State& state, WorkerEntry& worker, const pb::FetchFinished& message) {
  const Download* download = find_download(worker, message.id(), message.fetch_id());
  if (download == nullptr) return;
  Job& job = *state.find_live_job(message.id().job());
  const ObjectIndex object = message.id().object();
  const TaskIndex producer = job.graph->get_producer(object);
  if (job.is_upload(producer)) job.uploads.last_progress_at = state.now;
  if (download->source == kClientSource) {
    state.worklists.under_replicated.push_back(make_key(job.get_id(), object));
  } else {
    record_transfer_success(state, worker, download->source);
    job.ledger.totals.set_bytes_transferred(job.ledger.totals.bytes_transferred() + job.get_size(object));
    job.are_totals_dirty = true;
    ++state.metrics.transfer_count;
    worker.transfers.received_bytes += job.get_size(object);
    const bool had_one_source =
        download->source != kNone && download->avoided_source == kNone && download->received_bytes == 0;
    if (had_one_source) state.get_worker(download->source).transfers.sent_bytes += job.get_size(object);
  }
  for (const WorkerIndex child : list_children(state, job, object, worker.index)) {
    state.get_worker(child).transfers.downloads.at(make_key(job.get_id(), object)).record_offer(state.now);
  }
  complete_replica(state, job, object, worker);
  finish_saving(state, job, producer);
}

void handle_fetch_failed(State& state, WorkerEntry& worker, const pb::FetchFailed& message) {
  Download* download = find_download(worker, message.id(), message.fetch_id());
  if (download == nullptr || download->source == kNone) return;
  const Key key = make_key(message.id().job(), message.id().object());
  if (download->source == kClientSource || message.cause() == pb::FetchFailed::CAUSE_LOCAL_DISK) {
    delete_replica(state, state.get_job(key), get_index(key), worker);
    if (message.cause() == pb::FetchFailed::CAUSE_LOCAL_DISK)
      suspend_worker(state, worker, "a download failed on its disk");
    return;
  }
  WorkerEntry& source = state.get_worker(download->source);
  if (source.record.worker_id() != message.source_worker_id()) return;
  if (message.cause() != pb::FetchFailed::CAUSE_UNREACHABLE) {
    request_verification(state, source, key);
  } else if (download->received_bytes > download->offered_offset) {
    record_transfer_progress(worker, source.index);
  }
  // Another source is tried at once, and the same one after a pause.
  if (download->avoided_source != kNone) download->retry_at = state.now + state.options.lease_us / 20;
  reroute_download(state, worker, key);
  record_transfer_failure(state, worker, source, message.cause());
}

}  // namespace handoff
