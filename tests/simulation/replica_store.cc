#include "simulation/replica_store.h"

#include <algorithm>

#include "simulation/worker_host.h"

namespace handoff::simulation {
namespace {

constexpr TimeUs kProgressIntervalUs = 200 * kMillisecond;  // As in src/transfer.

}  // namespace

ReplicaStore::ReplicaStore(WorkerHost& host) : host_(host), world_(host.world), disk_(host.machine.disk) {
  for (const auto& [id, file] : disk_.files) {
    stored_bytes_ += file.stored_bytes;
    if (file.is_synced && !file.is_corrupt) world_.observer->observe_sync(id, file.content);  // By the start.
  }
  admitted_bytes_ = stored_bytes_;
}

ReplicaFile& ReplicaStore::create_file(const ObjectId& id, const ObjectContent& content) {
  const auto [entry, is_new] = disk_.files.try_emplace(id, ReplicaFile{content});
  SIMULATION_EXPECT(is_new && !deleting_ids_.contains(id), "{} creates {}, which exists or is being deleted",
                    host_.machine.name, id);
  disk_.job_directories.insert(id.job);
  admitted_bytes_ += content.size_bytes;
  return entry->second;
}

void ReplicaStore::remove_file(const ObjectId& id) {
  const auto entry = disk_.files.find(id);
  if (entry == disk_.files.end()) return;
  stored_bytes_ -= entry->second.stored_bytes;
  admitted_bytes_ -= entry->second.content.size_bytes;
  disk_.files.erase(entry);
  unanswered_ids_.erase(id);
  unlisted_ids_.erase(id);
}

void ReplicaStore::add_output(const ObjectId& id, const ObjectContent& content, bool is_synced) {
  create_file(id, content) = {content, content.size_bytes, /*is_complete=*/true, is_synced};
  if (is_synced) world_.observer->observe_sync(id, content);
  stored_bytes_ += content.size_bytes;
  host_.check_disk_usage();
}

void ReplicaStore::run_effect(const worker::StartDownload& effect) {
  const ObjectId id = effect.id;
  SIMULATION_EXPECT(!deleting_ids_.contains(id), "{} downloads {} during its delete", host_.machine.name, id);
  if (!disk_.files.contains(id)) {
    create_file(id, effect.content).is_cache = effect.is_cache;
    if (effect.content.size_bytes > 0) host_.check_disk_admission();
  }
  const ReplicaFile& file = disk_.files.at(id);
  SIMULATION_EXPECT(file.content == effect.content, "{} resumes {} with another checksum", host_.machine.name, id);
  if (file.is_complete) return;
  cancel_download(id);
  downloads_[id] = {effect.token, world_.get_time() + kProgressIntervalUs};
  if (!effect.source_url.empty()) {
    return start_transfer(id, world_.network.get_store_node(), [this, effect] {
      return world_.object_store.get_source_state(host_.machine.node, effect.source_url, effect.content);
    });
  }
  if (effect.source_address.empty()) return;
  const WorkerMachine& source = world_.get_worker(effect.source_address);
  start_transfer(id, source.node, [&source, node = host_.machine.node, id, content = effect.content] {
    return source.get_source_state(node, id, content);
  });
}

bool ReplicaStore::accept_push(const ObjectId& id, std::shared_ptr<Process> submitter) {
  if (!downloads_.contains(id) || downloads_.at(id).transfer) return false;
  start_transfer(id, kClientNode, [this, submitter, size_bytes = disk_.files.at(id).content.size_bytes] {
    if (!world_.network.can_reach_data_port(kClientNode, host_.machine.node)) return SourceState{SourceState::kSilent};
    return SourceState{submitter->is_alive() ? SourceState::kServing : SourceState::kRefused, size_bytes};
  });
  return true;
}

bool ReplicaStore::is_receiving(const ObjectId& id) const {
  return downloads_.contains(id) && downloads_.at(id).transfer;
}

void ReplicaStore::cancel_download(const ObjectId& id) {
  const auto entry = downloads_.find(id);
  if (entry == downloads_.end()) return;
  if (entry->second.transfer) entry->second.transfer->cancel();
  downloads_.erase(entry);
}

void ReplicaStore::start_transfer(const ObjectId& id, NodeId source, std::function<SourceState()> get_source_state) {
  const ReplicaFile& file = disk_.files.at(id);
  downloads_.at(id).transfer = Transfer::start_transfer(
      world_,
      {.source = source,
       .target = host_.machine.node,
       .receiver = host_.process,
       .offset = file.stored_bytes,
       .size_bytes = file.content.size_bytes,
       .get_source_state = std::move(get_source_state),
       .on_chunk = [this, id](uint64_t size_bytes, bool is_corrupt) { store_chunk(id, size_bytes, is_corrupt); },
       .on_end = [this, id](std::optional<pb::FetchFailed::Cause> failure) { finish_download(id, failure); }});
}

void ReplicaStore::store_chunk(const ObjectId& id, uint64_t size_bytes, bool is_corrupt) {
  if (world_.get_time() < host_.machine.failing_disk_until) {
    return finish_download(id, pb::FetchFailed::CAUSE_LOCAL_DISK);
  }
  ReplicaFile& file = disk_.files.at(id);
  file.stored_bytes += size_bytes;
  file.is_corrupt |= is_corrupt || world_.get_time() < host_.machine.corrupt_transfers_until;
  stored_bytes_ += size_bytes;
  host_.check_disk_usage();
  if (TimeUs& due_time = downloads_.at(id).next_progress_time; world_.get_time() >= due_time) {
    due_time = world_.get_time() + kProgressIntervalUs;
    host_.deliver_event(worker::DownloadProgressed{id, file.stored_bytes});
  }
}

void ReplicaStore::finish_download(const ObjectId& id, std::optional<pb::FetchFailed::Cause> failure) {
  const uint64_t token = downloads_.at(id).token;
  cancel_download(id);
  ReplicaFile& file = disk_.files.at(id);
  if (!failure && file.is_corrupt) {
    failure = pb::FetchFailed::CAUSE_CORRUPT;
    stored_bytes_ -= file.stored_bytes;
    file = {.content = file.content, .is_cache = file.is_cache};
  }
  if (failure) return host_.deliver_event(worker::DownloadFailed{id, token, *failure});
  file.is_complete = true;
  host_.update_statistics();
  host_.deliver_event(worker::DownloadVerified{id});
}

void ReplicaStore::run_effect(const worker::SyncReplica& effect) {
  SIMULATION_EXPECT(disk_.files.contains(effect.id), "{} syncs {}, which it lacks", host_.machine.name, effect.id);
  host_.machine.sync_bytes(disk_.files.at(effect.id).stored_bytes, [this, effect] {
    if (!effect.is_durable) return finish_sync(effect.id);
    host_.deliver_event(worker::ReplicaSynced{effect.id, !disk_.files.at(effect.id).is_corrupt});
  });
}

void ReplicaStore::finish_sync(const ObjectId& id) {
  SIMULATION_EXPECT(disk_.files.contains(id), "{} deleted {} during its sync", host_.machine.name, id);
  ReplicaFile& file = disk_.files.at(id);
  // The promotion of a cache copy also verifies it.
  file.is_synced = world_.get_time() >= host_.machine.failing_disk_until && !(file.is_cache && file.is_corrupt);
  if (file.is_synced) file.is_cache = false;
  file.is_corrupt |= !file.is_synced;
  if (file.is_synced) world_.observer->observe_sync(id, file.content);
  host_.deliver_event(worker::ReplicaSynced{id, file.is_synced});
}

void ReplicaStore::run_effect(const worker::RenameReplica& effect) {
  host_.process->schedule_action(host_.machine.draw_disk_duration(world_.scenario.hardware.delete_us), [this, effect] {
    const bool succeeded = disk_.files.contains(effect.old_id) && world_.get_time() >= host_.machine.failing_disk_until;
    if (succeeded) {
      const ReplicaFile file = disk_.files.at(effect.old_id);
      remove_file(effect.old_id);
      create_file(effect.id, file.content) = file;
      stored_bytes_ += file.stored_bytes;
      if (file.is_synced) world_.observer->observe_sync(effect.id, file.content);
    }
    const worker::ReplicaRenamed event{effect.old_id, effect.id, succeeded, disk_.files.contains(effect.old_id)};
    if (!event.must_repeat) return host_.deliver_event(event);
    host_.process->schedule_action(kSecond, [this, event] { host_.deliver_event(event); });
  });
}

void ReplicaStore::run_effect(const worker::VerifyReplica& effect) {
  const auto entry = disk_.files.find(effect.id);
  // Like the real store, it does not judge an id that it does not know yet, such as that of a pending rename.
  if (entry == disk_.files.end() || !entry->second.is_corrupt) return;
  host_.process->schedule_action(host_.machine.draw_disk_duration(kMillisecond), [this, effect] {
    host_.deliver_event(worker::ReplicaCorrupt{effect.id, effect.token});
  });
}

void ReplicaStore::run_effect(const worker::DeleteReplicas& effect) {
  for (const ObjectId& id : effect.ids) {
    world_.observer->observe_delete(host_.machine.index, id);
    cancel_download(id);
    deleting_ids_.insert(id);
  }
  const TimeUs duration_us = host_.machine.draw_disk_duration(world_.scenario.hardware.delete_us);
  host_.process->schedule_action(duration_us, [this, ids = effect.ids] {
    for (const ObjectId& id : ids) {
      remove_file(id);
      deleting_ids_.erase(id);
    }
    host_.deliver_event(worker::ReplicasDeleted{ids});
  });
}

void ReplicaStore::run_effect(const worker::RemoveJobDirectory& effect) {
  const TimeUs duration_us = host_.machine.draw_disk_duration(world_.scenario.hardware.delete_us);
  host_.process->schedule_action(duration_us, [this, job = effect.job] {
    const auto entry = disk_.files.lower_bound({job, 0, 0});
    SIMULATION_EXPECT(entry == disk_.files.end() || entry->first.job != job,
                      "{} removes the directory of job={}, which holds {}", host_.machine.name, job, entry->first);
    disk_.job_directories.erase(job);
    host_.deliver_event(worker::JobDirectoryRemoved{job});
  });
}

void ReplicaStore::run_effect(const worker::ScanDisk&) {
  worker::DiskScanned event;
  for (const auto& [id, file] : disk_.files) event.replicas.push_back(id);
  host_.process->schedule_action(host_.machine.draw_disk_duration(10 * kMillisecond),
                                 [this, event = std::move(event)] { host_.deliver_event(event); });
}

void ReplicaStore::record_inventory(const pb::Hello& hello) {
  unanswered_ids_.clear();
  for (const pb::InventoryEntry& entry : hello.replicas()) {
    const ObjectId id = from_proto(entry.id());
    const auto file = disk_.files.find(id);
    SIMULATION_EXPECT(entry.is_cache() || file == disk_.files.end() || file->second.is_synced,
                      "{} lists {} as durable, and it is not synced", host_.machine.name, id);
    unanswered_ids_.insert(id);
  }
}

void ReplicaStore::mark_unlisted_replicas(const pb::Welcome& welcome) {
  for (const pb::ObjectId& id : welcome.kept_replicas()) unanswered_ids_.erase(from_proto(id));
  unlisted_ids_.merge(unanswered_ids_);
  for (const auto& [id, file] : disk_.files) {
    if (std::ranges::count(welcome.live_jobs(), id.job) == 0) unlisted_ids_.insert(id);
  }
}

std::optional<ObjectId> ReplicaStore::find_unlisted_replica() const {
  return unlisted_ids_.empty() ? std::nullopt : std::optional(*unlisted_ids_.begin());
}

}  // namespace handoff::simulation
