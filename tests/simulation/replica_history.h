// Which replicas the scheduler has been told about, and which workers it has had no reason to doubt.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <ranges>
#include <set>
#include <vector>

#include "protocol/worker.pb.h"
#include "simulation/world.h"

namespace handoff::simulation {

// Derived from the messages on the wire, the injected faults and the disks.
class ReplicaHistory {
 public:
  using DeleteHandler = std::function<void(const ObjectId& id, const ObjectContent& content, bool is_cache)>;
  using ReplicaPredicate = std::function<bool(const ObjectId& id)>;
  using KeptReplicaPredicate = std::function<bool(const ObjectId& id, const pb::Welcome& welcome)>;

  // `is_saved` tells the outputs of committed attempts from those that a running attempt has put.
  ReplicaHistory(const World& world, KeptReplicaPredicate is_saved);

  // Of the directory that the machine has now.
  uint64_t get_worker_id(uint32_t worker) const;

  // A reported replica is listed until the scheduler orders its deletion, or learns that it is gone.
  void list_replica(uint64_t worker_id, const ObjectId& id, const ObjectContent& content);
  void mark_unsynced(uint64_t worker_id, const ObjectId& id) { listings_[worker_id].cache_ids.insert(id); }
  void apply_arrivals(const ReceivedFrame& received, TimeUs turn_time);
  void record_disconnect(ConnectionId connection, TimeUs time);
  // Ends the turn: unlists the replicas that the frames of apply_arrivals reported as lost.
  void apply_losses(uint64_t worker_id);
  // Calls `on_delete` after unlisting each replica that the frame deletes.
  void apply_orders(uint64_t worker_id, const pb::SchedulerFrame& frame, const DeleteHandler& on_delete);
  // From now on, the replicas of the object that have `content` count as `new_id`.
  void rename_object(JobId job, ObjectIndex object, const ObjectContent& content, const ObjectId& new_id);
  void unlist_worker(uint64_t worker_id);
  // Its replicas stay listed until the turn ends.
  void record_loss(uint64_t worker_id) { listings_[worker_id].is_lost = true; }
  bool is_listed(uint64_t worker_id, const ObjectId& id) const {
    return listings_.contains(worker_id) && listings_.at(worker_id).replicas.contains(id);
  }
  bool has_listed_replica(uint64_t worker_id, const ReplicaPredicate& predicate) const {
    return std::ranges::any_of(listings_.at(worker_id).replicas | std::views::keys, predicate);
  }
  // Whether a Hello that no Welcome has answered yet lists these bytes.
  bool has_reported_copy(JobId job, ObjectIndex object, const ObjectContent& content) const;
  // Returns the workers that list a durable replica with these bytes, also in a directory that has been replaced.
  std::vector<uint32_t> list_durable_holders(JobId job, ObjectIndex object, const ObjectContent& content) const;
  uint32_t get_worker_index(uint64_t worker_id) const { return listings_.at(worker_id).worker; }
  bool has_listed_copy(JobId job, ObjectIndex object, const ObjectContent& content, bool accepts_cache) const;
  // Whether a worker lists these bytes that was reachable at the time `since`, or has served a download after it.
  bool has_reachable_copy(JobId job, ObjectIndex object, const ObjectContent& content, TimeUs since) const;

  // Returns when the scheduler last heard a worker with a listed replica.
  std::optional<TimeUs> find_last_contact(JobId job, ObjectIndex object, const ObjectContent& content) const;
  // Likewise, without the replicas that the scheduler may have dropped without a message: those of a worker that no
  // peer could reach, and of one that had no connection at `last_delete_time`.
  std::optional<TimeUs> find_last_certain_contact(JobId job, ObjectIndex object, const ObjectContent& content,
                                                  TimeUs last_delete_time) const;

  void record_fault(const Fault& fault);
  // Whether no fault could have made the worker look lost or unusable at `time`.
  bool is_healthy(uint32_t worker, TimeUs time) const;
  // Returns the healthy workers that are connected and have sent Ready.
  std::vector<uint32_t> list_healthy_workers(TimeUs time) const;
  // Returns a healthy worker that has an intact, listed replica with these bytes, and of which the scheduler has
  // handled a frame after `heard_after`.
  std::optional<uint32_t> find_healthy_holder(JobId job, ObjectIndex object, const ObjectContent& content, TimeUs time,
                                              TimeUs heard_after = -1) const;
  // Returns the healthy workers that have an intact, listed and durable replica with these bytes.
  std::vector<uint32_t> list_healthy_holders(JobId job, ObjectIndex object, const ObjectContent& content,
                                             TimeUs time) const;
  // Whether a fault so far could have cost the worker a replica.
  bool is_affected(uint32_t worker) const;
  size_t count_affected_workers() const;
  // When the last fault so far that can delay the worker's cleanup ends.
  TimeUs get_recovery_time(uint32_t worker) const { return workers_[worker].recovery_time; }

 private:
  // Of one worker directory.
  struct Listing {
    uint32_t worker = 0;  // The index of its machine.
    std::map<ObjectId, ObjectContent> replicas;
    std::set<ObjectId> cache_ids;           // Those that were last reported as not synced.
    std::map<ObjectId, pb::Fetch> fetches;  // The unfinished downloads.
    std::set<uint64_t> finished_fetch_ids;  // In the current turn.
    std::map<ObjectId, ObjectContent> last_inventory;
    std::set<ObjectId> last_inventory_cache_ids;
    std::set<ObjectId> reported_losses;  // In the current turn. They stay listed until it ends.
    TimeUs last_hello_time = 0;
    TimeUs last_frame_time = 0;
    TimeUs last_turn_time = 0;              // The end of the turn that handled that frame.
    ConnectionId connection = 0;            // Of its last Hello.
    std::optional<TimeUs> disconnect_time;  // Of that connection.
    std::map<uint64_t, TimeUs>
        first_failure_times;  // Of the downloads from it since a success, by the receiver's worker_id.
    // When a peer's downloads from it had failed for 1.5 leases. Reset once any download from it finishes.
    std::optional<TimeUs> unreachable_since;
    // The next Welcome resets these.
    bool is_ready = false;
    bool has_sent_hello = false;
    bool is_lost = false;
    bool may_be_unreachable = false;  // The downloads of one peer have failed for 1.5 leases.

    std::vector<ObjectId> find_ids(JobId job, ObjectIndex object, const ObjectContent& content) const;
  };
  // Of one machine.
  struct WorkerHistory {
    TimeUs fault_end_time = -1;
    TimeUs data_fault_end_time = -1;  // The scheduler may avoid the worker until its next session.
    TimeUs recovery_time = 0;
    bool has_had_corruption = false;
  };

  // Returns the id that a replica of the last inventory has after the takeovers so far.
  ObjectId get_renamed_id(const Listing& listing, const ObjectId& id) const;

  const World& world_;
  const KeptReplicaPredicate is_saved_;
  std::map<uint64_t, Listing> listings_;  // By worker_id.
  std::vector<WorkerHistory> workers_;
  std::map<std::pair<JobId, ObjectIndex>, std::pair<ObjectId, ObjectContent>> renames_;
};

}  // namespace handoff::simulation
