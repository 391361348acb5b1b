#include "worker/replica_table.h"

#include <algorithm>
#include <utility>

namespace handoff::worker {
namespace {

constexpr TimeUs kProgressIntervalUs = 200 * kMillisecond;

template <typename Map>
auto* find_value(Map& map, const ObjectId& id) {
  const auto entry = map.find(id);
  return entry == map.end() ? nullptr : &entry->second;
}

template <typename Map>
bool contains_job(const Map& map, JobId job) {
  const auto entry = map.lower_bound({job, 0, 0});
  return entry != map.end() && entry->first.job == job;
}

}  // namespace

void ReplicaTable::add_replica(const ObjectId& id, const ObjectContent& content, SandboxId owner) {
  const Replica replica{.content = content, .state = State::kComplete, .has_file = true, .owner = owner};
  if (replicas_.emplace(id, replica).second) context_.disk.stored_bytes += content.size_bytes;
}

void ReplicaTable::await_sync(const ObjectId& id) {
  Replica& replica = replicas_.at(id);
  replica.is_cache = replica.is_promoting = true;
  pin_replica(id);
}

bool ReplicaTable::clear_owner(const ObjectId& id) {
  Replica* replica = find_value(replicas_, id);
  if (replica != nullptr) replica->owner = 0;
  return replica != nullptr;
}

std::optional<ObjectId> ReplicaTable::find_input(JobId job, ObjectIndex object, const ObjectContent& content) const {
  for (auto entry = replicas_.lower_bound({job, object, 0});
       entry != replicas_.end() && entry->first.job == job && entry->first.object == object; ++entry) {
    const auto& [id, replica] = *entry;
    if (replica.state >= State::kSyncing && replica.content.checksum == content.checksum) return id;
  }
  return std::nullopt;
}

void ReplicaTable::unpin_replica(const ObjectId& id) {
  const auto entry = pin_counts_.find(id);
  if (entry == pin_counts_.end() || --entry->second > 0) return;
  pin_counts_.erase(entry);
  if (deletions_.contains(id)) unissued_deletes_.push_back(id);
}

void ReplicaTable::delete_file(const ObjectId& id, uint64_t size_bytes) {
  context_.disk.releasing_bytes += size_bytes;
  const auto [entry, is_new] = deletions_.emplace(id, Deletion{.started_at_us = context_.now_us});
  entry->second.size_bytes += size_bytes;
  if (is_new && !pin_counts_.contains(id)) unissued_deletes_.push_back(id);
}

void ReplicaTable::mark_overdue_deletes() {
  constexpr TimeUs kDeleteTimeoutUs = 5 * kSecond;
  for (auto& [id, deletion] : deletions_) {
    if (context_.now_us - deletion.started_at_us < kDeleteTimeoutUs) continue;
    context_.disk.overdue_bytes += deletion.size_bytes - deletion.overdue_bytes;
    deletion.overdue_bytes = deletion.size_bytes;
  }
}

void ReplicaTable::release_file(const ObjectId& id, Replica& replica) {
  if (std::exchange(replica.has_file, false)) delete_file(id, replica.content.size_bytes);
  replica.received_bytes = 0;
}

void ReplicaTable::rename_replica(const ObjectId& old_id, const ObjectId& id) {
  const Replica* replica = find_value(replicas_, old_id);
  if (replica == nullptr || replica->state != State::kComplete || replicas_.contains(id) || deletions_.contains(id) ||
      context_.is_removing_directory(id.job)) {
    return;
  }
  const bool is_cache = replica->is_cache;
  const bool is_busy = replica->is_promoting || replica->is_renaming;
  replicas_.emplace(id, Replica{.content = replica->content,
                                .state = State::kComplete,
                                .has_file = true,
                                .is_cache = is_cache,
                                .is_renaming = true});
  replicas_.erase(old_id);
  pin_replica(id);
  pin_replica(old_id);
  delete_file(old_id, 0);
  deferred_renames_[old_id] = {old_id, id, is_cache};
  if (!is_busy) resume_rename(old_id, /*is_intact=*/true, /*has_synced=*/false);
}

void ReplicaTable::resume_rename(const ObjectId& old_id, bool is_intact, bool has_synced) {
  const auto node = deferred_renames_.extract(old_id);
  if (!node) return;
  RenameReplica& rename = node.mapped();
  if (!is_intact) return handle_event(ReplicaRenamed{old_id, rename.id, /*succeeded=*/false});
  if (has_synced) {
    rename.is_cache = false;
    if (Replica* replica = find_value(replicas_, rename.id)) replica->is_cache = false;
  }
  context_.effects.emplace_back(rename);
}

void ReplicaTable::remove_replica(const ObjectId& id) {
  const auto entry = replicas_.find(id);
  if (entry == replicas_.end()) return;
  release_file(id, entry->second);
  set_scratch_bytes(entry->second, 0);
  downloading_ids_.erase(id);
  replicas_.erase(entry);
}

template <typename Predicate>
void ReplicaTable::remove_matching(Predicate predicate) {
  std::vector<ObjectId> ids;
  for (const auto& [id, replica] : replicas_) {
    if (predicate(id, replica)) ids.push_back(id);
  }
  for (const ObjectId& id : ids) remove_replica(id);
}

void ReplicaTable::remove_job(JobId job) {
  while (contains_job(replicas_, job)) remove_replica(ObjectId(replicas_.lower_bound({job, 0, 0})->first));
}

void ReplicaTable::keep_only(const std::set<ObjectId>& kept_ids, const std::set<ObjectId>& download_ids) {
  remove_matching([&](const ObjectId& id, const Replica& replica) {
    return replica.owner == 0 && !kept_ids.contains(id) && !download_ids.contains(id);
  });
  for (const ObjectId& id : kept_ids) {
    if (!replicas_.contains(id)) report_loss(id);
  }
  for (const ObjectId& id : std::exchange(unreadable_ids_, {})) {
    if (context_.jobs.contains(id.job) && !replicas_.contains(id)) report_loss(id, /*is_unreadable=*/true);
  }
}

void ReplicaTable::report_loss(const ObjectId& id, bool is_unreadable) {
  pb::ReplicaLost* report = context_.add_report()->mutable_replica_lost();
  to_proto(id, report->mutable_id());
  report->set_is_unreadable(is_unreadable);
  if (is_unreadable) unreadable_ids_.insert(id);
}

bool ReplicaTable::restore_replica(const StoredReplica& replica) {
  if (replicas_.contains(replica.id) || deletions_.contains(replica.id)) return false;
  unreadable_ids_.erase(replica.id);
  add_replica(replica.id, replica.content, 0);
  context_.effects.emplace_back(RestoreReplica{replica.id});
  return true;
}

void ReplicaTable::set_scratch_bytes(Replica& replica, uint64_t size_bytes) {
  context_.disk.reserved_bytes += size_bytes - std::exchange(replica.scratch_bytes, size_bytes);
}

void ReplicaTable::set_state(const ObjectId& id, Replica& replica, State state) {
  set_scratch_bytes(replica, state == State::kDownloading ? replica.get_tree_bytes() : 0);
  if (state != State::kDownloading) {
    downloading_ids_.erase(id);
  } else if (replica.state != State::kDownloading) {
    if (downloading_ids_.empty()) next_progress_us_ = context_.now_us + kProgressIntervalUs;
    downloading_ids_.insert(id);
    replica.started_at_us = context_.now_us;
  }
  replica.state = state;
}

void ReplicaTable::handle_fetch(const pb::Fetch& fetch) {
  const ObjectId id = from_proto(fetch.id());
  const auto [entry, is_new] =
      replicas_.try_emplace(id, Replica{.content = from_proto(fetch.content()), .is_cache = fetch.is_cache()});
  Replica& replica = entry->second;
  const bool is_repeat = std::exchange(replica.fetch_id, fetch.fetch_id()) == fetch.fetch_id();
  if (!fetch.is_cache() && replica.is_cache) {
    replica.owes_fetch_report = true;
    require_durability(id, replica);
  } else if (replica.state == State::kComplete && !is_repeat) {
    report_completion(id, replica);
  }
  if (replica.state >= State::kSyncing) return;
  replica.source_address = fetch.source_address();
  replica.source_url = fetch.source_url();
  replica.is_source_result = fetch.is_source_result();
  replica.source_worker_id = fetch.source_worker_id();
  if (replica.has_file) {
    start_download(id, replica);
  } else if (is_new || replica.state == State::kFailed) {
    set_state(id, replica, State::kWaiting);
    waiting_ids_.push_back(id);
  }
}

void ReplicaTable::handle_sync_request(const ObjectId& id) {
  Replica* replica = find_value(replicas_, id);
  if (replica == nullptr) return report_loss(id);
  replica->owes_sync_report = true;
  if (replica->is_cache) return require_durability(id, *replica);
  if (replica->state != State::kComplete || std::exchange(replica->is_promoting, true)) return;
  pin_replica(id);
  context_.effects.emplace_back(SyncReplica{id, /*is_durable=*/true});
}

void ReplicaTable::report_when_synced(const ObjectId& id) {
  Replica* replica = find_value(replicas_, id);
  if (replica == nullptr) return report_loss(id);
  replica->owes_sync_report = true;
  if (replica->is_cache) return require_durability(id, *replica);
  if (replica->state == State::kComplete) send_owed_reports(id, *replica);
}

void ReplicaTable::require_durability(const ObjectId& id, Replica& replica) {
  if (replica.state != State::kComplete) {
    replica.is_cache = false;
  } else if (!std::exchange(replica.is_promoting, true)) {
    start_sync(id);
  }
}

void ReplicaTable::start_sync(const ObjectId& id) {
  pin_replica(id);
  context_.effects.emplace_back(SyncReplica{id});
}

void ReplicaTable::send_owed_reports(const ObjectId& id, Replica& replica) {
  if (std::exchange(replica.owes_fetch_report, false)) report_completion(id, replica);
  if (std::exchange(replica.owes_sync_report, false)) {
    to_proto(id, context_.add_report()->mutable_replica_synced()->mutable_id());
  }
}

void ReplicaTable::start_download(const ObjectId& id, Replica& replica) {
  if (!std::exchange(replica.has_file, true)) context_.disk.stored_bytes += replica.content.size_bytes;
  set_state(id, replica, State::kDownloading);
  replica.token = ++last_token_;
  context_.effects.emplace_back(StartDownload{id, replica.token, replica.content, replica.source_address,
                                              replica.source_worker_id, replica.is_cache, replica.source_url,
                                              replica.is_source_result});
}

void ReplicaTable::admit_downloads() {
  std::erase_if(waiting_ids_, [&](const ObjectId& id) {
    Replica* replica = find_value(replicas_, id);
    if (replica == nullptr || replica->state != State::kWaiting) return true;
    const bool has_space = context_.has_disk_space(replica->content.size_bytes);
    const bool has_tree_space = context_.has_disk_space(replica->content.size_bytes + replica->get_tree_bytes());
    if (deletions_.contains(id) || context_.is_removing_directory(id.job) ||
        (!has_tree_space && context_.may_gain_disk_space())) {
      return false;
    }
    if (!has_space) {
      fail_download(id, *replica, pb::FetchFailed::CAUSE_LOCAL_DISK);
    } else {
      start_download(id, *replica);
    }
    return true;
  });
}

void ReplicaTable::fail_download(const ObjectId& id, Replica& replica, pb::FetchFailed::Cause cause,
                                 const std::string& message) {
  set_state(id, replica, State::kFailed);
  if (cause == pb::FetchFailed::CAUSE_CORRUPT) replica.received_bytes = 0;
  pb::FetchFailed* report = context_.add_report()->mutable_fetch_failed();
  to_proto(id, report->mutable_id());
  report->set_fetch_id(replica.fetch_id);
  report->set_cause(cause);
  if (!message.empty()) report->set_message(message);
  report->set_source_worker_id(replica.source_worker_id);
  report->set_received_bytes(replica.received_bytes);
}

void ReplicaTable::report_completion(const ObjectId& id, const Replica& replica) {
  pb::FetchFinished* report = context_.add_report()->mutable_fetch_finished();
  to_proto(id, report->mutable_id());
  report->set_fetch_id(replica.fetch_id);
  report->set_is_cache(replica.is_cache);
}

void ReplicaTable::report_progress() {
  if (context_.now_us < get_next_deadline()) return;
  next_progress_us_ = context_.now_us + kProgressIntervalUs;
  for (const ObjectId& id : downloading_ids_) {
    const Replica& replica = replicas_.at(id);
    if (context_.now_us - replica.started_at_us < kProgressIntervalUs) continue;
    pb::FetchProgress* report = context_.add_report()->mutable_fetch_progress();
    to_proto(id, report->mutable_id());
    report->set_fetch_id(replica.fetch_id);
    report->set_received_bytes(replica.received_bytes);
  }
}

void ReplicaTable::handle_event(const DownloadProgressed& event) {
  Replica* replica = find_value(replicas_, event.id);
  if (replica != nullptr && replica->state == State::kDownloading) replica->received_bytes = event.received_bytes;
}

void ReplicaTable::handle_event(const DownloadVerified& event) {
  Replica* replica = find_value(replicas_, event.id);
  if (replica == nullptr || !replica->has_file || replica->state >= State::kSyncing) return;
  if (!event.is_stored) {
    release_file(event.id, *replica);
    fail_download(event.id, *replica, pb::FetchFailed::CAUSE_LOCAL_DISK);
  } else if (replica->is_cache) {
    set_state(event.id, *replica, State::kComplete);
    report_completion(event.id, *replica);
  } else {
    set_state(event.id, *replica, State::kSyncing);
    replica->owes_fetch_report = true;
    start_sync(event.id);
  }
}

void ReplicaTable::handle_event(const DownloadFailed& event) {
  Replica* replica = find_value(replicas_, event.id);
  if (replica == nullptr || replica->state != State::kDownloading || replica->token != event.token) return;
  fail_download(event.id, *replica, event.cause, event.message);
}

void ReplicaTable::handle_event(const ReplicaSynced& event) {
  unpin_replica(event.id);
  resume_rename(event.id, event.succeeded || event.must_repeat, event.succeeded);
  Replica* replica = find_value(replicas_, event.id);
  if (replica == nullptr || (replica->state != State::kSyncing && !replica->is_promoting)) return;
  if (event.must_repeat) return start_sync(event.id);
  if (!event.succeeded) {
    drop_corrupt_replica({event.id});
    return;
  }
  set_state(event.id, *replica, State::kComplete);
  replica->is_cache = replica->is_promoting = false;
  send_owed_reports(event.id, *replica);
}

void ReplicaTable::handle_event(const ReplicaRenamed& event) {
  // The pins keep the old job's directory, so the repeats end once a Welcome omits the replica.
  if (event.must_repeat) {
    ObjectId latest_id = event.id;
    while (const RenameReplica* later_rename = find_value(deferred_renames_, latest_id)) latest_id = later_rename->id;
    if (const Replica* replica = find_value(replicas_, latest_id)) {
      context_.effects.emplace_back(RenameReplica{event.old_id, event.id, replica->is_cache});
      return;
    }
  }
  unpin_replica(event.old_id);
  unpin_replica(event.id);
  if (Replica* replica = find_value(replicas_, event.id)) replica->is_renaming = false;
  if (!event.succeeded) drop_corrupt_replica({event.id});
  resume_rename(event.id, event.succeeded, /*has_synced=*/false);
}

void ReplicaTable::handle_event(const ReplicasDeleted& event) {
  for (const ObjectId& id : event.ids) {
    const auto entry = deletions_.find(id);
    if (entry == deletions_.end()) continue;
    context_.disk.stored_bytes -= entry->second.size_bytes;
    context_.disk.releasing_bytes -= entry->second.size_bytes;
    context_.disk.overdue_bytes -= entry->second.overdue_bytes;
    deletions_.erase(entry);
    if (is_scanning_) deleted_during_scan_.insert(id);
  }
}

void ReplicaTable::verify_replica(const ObjectId& id) {
  const Replica* replica = find_value(replicas_, id);
  if (replica == nullptr || replica->state < State::kSyncing) return;
  context_.effects.emplace_back(VerifyReplica{id, replica->token});
}

SandboxId ReplicaTable::drop_corrupt_replica(const ReplicaCorrupt& event) {
  const auto& [id, token, is_unreadable] = event;
  Replica* replica = find_value(replicas_, id);
  if (replica == nullptr || replica->state < State::kSyncing || (token && token != replica->token)) return 0;
  if (replica->state == State::kSyncing) {
    release_file(id, *replica);
    fail_download(id, *replica, pb::FetchFailed::CAUSE_LOCAL_DISK);
    return 0;
  }
  const SandboxId owner = replica->owner;
  remove_replica(id);
  if (owner == 0) report_loss(id, is_unreadable);
  return owner;
}

void ReplicaTable::start_scan() {
  if (std::exchange(is_scanning_, true)) return;
  for (auto& [id, replica] : replicas_) replica.predates_scan = replica.state == State::kComplete;
  context_.effects.emplace_back(ScanDisk{});
}

uint64_t ReplicaTable::finish_scan(std::span<const ObjectId> found_ids) {
  std::vector<ObjectId> unlisted_ids;
  std::vector<ObjectId> missed_ids;
  auto next = found_ids.begin();
  for (const auto& [id, replica] : replicas_) {
    while (next != found_ids.end() && *next < id) unlisted_ids.push_back(*next++);
    if (next != found_ids.end() && *next == id) {
      ++next;
    } else if (replica.predates_scan && replica.owner == 0) {
      missed_ids.push_back(id);
    }
  }
  unlisted_ids.insert(unlisted_ids.end(), next, found_ids.end());
  uint64_t orphan_count = 0;
  for (const ObjectId& id : unlisted_ids) {
    if (deletions_.contains(id) || deleted_during_scan_.contains(id)) continue;
    delete_file(id, 0);
    ++orphan_count;
  }
  for (const ObjectId& id : missed_ids) verify_replica(id);
  is_scanning_ = false;
  deleted_during_scan_.clear();
  return orphan_count;
}

void ReplicaTable::issue_effects() {
  if (!unissued_deletes_.empty()) context_.effects.emplace_back(DeleteReplicas{std::exchange(unissued_deletes_, {})});
  admit_downloads();
  report_progress();
}

void ReplicaTable::list_inventory(pb::Hello* hello) const {
  for (const auto& [id, replica] : replicas_) {
    if (replica.state != State::kComplete) continue;
    pb::InventoryEntry* entry = hello->add_replicas();
    to_proto(id, entry->mutable_id());
    to_proto(replica.content, entry->mutable_content());
    entry->set_is_cache(replica.is_cache);
  }
}

uint64_t ReplicaTable::compute_digest() const {
  uint64_t digest = 0;
  for (const auto& [id, replica] : replicas_) {
    if (replica.owner == 0) digest += get_digest_term(id);
  }
  return digest;
}

bool ReplicaTable::has_verified_replicas() const {
  return std::ranges::any_of(replicas_, [](const auto& entry) { return entry.second.state >= State::kSyncing; });
}

bool ReplicaTable::has_files(JobId job) const { return contains_job(replicas_, job) || contains_job(deletions_, job); }

}  // namespace handoff::worker
