// What the core knows about one worker.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "job/job_graph.h"
#include "protocol/worker.pb.h"
#include "scheduler/core/effects.h"
#include "scheduler/core/journaled_job.h"

namespace handoff {

// A job id in the high half, and an object index or a task index in the low half.
using Key = uint64_t;
inline Key make_key(JobId job, uint32_t index) { return uint64_t{job} << 32 | index; }
inline JobId get_job_id(Key key) { return key >> 32; }
inline uint32_t get_index(Key key) { return static_cast<uint32_t>(key); }

// Sorted, so that behaviour does not depend on the hash order.
template <typename Map>
std::vector<Key> list_sorted_keys(const Map& map) {
  std::vector<Key> keys;
  keys.reserve(map.size());
  for (const auto& [key, value] : map) keys.push_back(key);
  std::sort(keys.begin(), keys.end());
  return keys;
}

// transitions.h lists the changes between these.
enum class ReplicaState : uint8_t {
  kAbsent,
  kIncoming,  // It has a Download.
  kCache,     // Verified and not synced. Tasks and peers may read it, and no promise rests on it.
  kSyncing,   // A new output that is being synced, or a cache copy that is being promoted.
  kDurable,
};

struct Replica {
  uint64_t size_bytes = 0;
  uint32_t attempt = 0;       // Names the replica on the worker.
  uint16_t upload_count = 0;  // Downloads that use it as their source now.
  ReplicaState state = ReplicaState::kAbsent;
  bool is_only_copy = false;  // Of a referenced object, so eviction skips it without a cache miss on the object.

  bool is_present() const { return state >= ReplicaState::kCache; }
};

// The rehashing of a durable replica that a drain is about to leave as the only copy.
struct Verification {
  uint64_t session_epoch = 0;  // In which it was requested.
  bool is_intact = false;
};

// Lower goes first: whether the object has a copy that stays, the negated value of a further one, and the object. The
// outputs of one task have the same value and adjacent keys, and only all of them together avoid its rerun.
using CopyOrder = std::tuple<bool, float, Key>;

// Download::source of an input file that the submitter pushes.
inline constexpr WorkerIndex kClientSource = kNone - 1;
// Download::source of a download from the object's stored copy.
inline constexpr WorkerIndex kStoreSource = kNone - 2;

struct Download {
  uint64_t fetch_id = 0;
  WorkerIndex source = kNone;  // kNone: interrupted. The worker keeps the bytes that it has.
  uint32_t depth = 0;          // Relays between a complete replica and this one.
  uint64_t received_bytes = 0;
  TimeUs changed_at = 0;        // When `source` was set.
  uint64_t changed_offset = 0;  // received_bytes at that time.
  bool is_durable = false;
  uint8_t switch_count = 0;    // Times that the policy has replaced a working source.
  bool is_redirected = false;  // It has had more than one source.
  bool was_corrupt = false;
  bool may_have_peer_bytes = false;  // A peer has been its source since it last started at offset 0.
  bool uses_source_link = false;     // It is counted in WorkerEntry::outgoing of `source`.
};

struct Attempt {
  uint64_t reserved_bytes = 0;  // As the worker was told, or as estimated after a restart.
  TimeUs assigned_at = 0;
  TimeUs started_at = 0;  // 0: its command has not started.
  uint32_t slot_count = 0;
  uint32_t assignment_bytes = 0;  // Its term in WorkerEntry::unstarted_assignment_bytes.
  bool is_exclusive = false;
  bool is_guessed = false;  // No size was known for its reservation.
  bool is_retracted = false;
  bool is_forced = false;  // A stall has started it on a draining worker.
  // The report of a speculative rerun that failed or wrote other bytes. It waits for the verdict on the silent worker.
  std::shared_ptr<const pb::AttemptFinished> deferred_report;
};

enum class SessionState : uint8_t {
  kLost,
  kAwaited,  // Live according to the journal, and not seen since the scheduler started.
  kDisconnected,
  kConnecting,  // Between Welcome and Ready.
  kActive,
};

// The transfers in one direction of a worker's link.
struct LinkLoad {
  uint32_t transfer_count = 0;
  uint64_t active_bytes = 0;
  uint64_t finished_bytes = 0;  // Unlike the heartbeat's counter, it is current when a job ends.
};

// Failed downloads of one worker from one source, without progress in between.
struct FailurePeriod {
  TimeUs first_at = 0;
  TimeUs last_at = 0;
  uint32_t count = 0;             // 0: the next failure starts a new period.
  uint32_t suspension_count = 0;  // Of the receiver for failures with this source, in all periods.
  TimeUs suspended_at = 0;        // The start of the last of them.
};

// A worker that is connected, but whose tasks or transfers fail, is excluded for a time that doubles with each repeat.
enum class Exclusion : uint8_t {
  kNone,
  kFailingTasks,      // It gets no tasks.
  kFailingDownloads,  // It gets no tasks and no second copies.
  kUnreachable,       // Its replicas and attempts count as lost.
};

struct WorkerHealth {
  Exclusion exclusion = Exclusion::kNone;
  TimeUs excluded_until = 0;
  TimeUs first_excluded_at = 0;           // For failing transfers, without a success since.
  uint32_t task_exclusion_count = 0;      // Since its last successful attempt.
  uint32_t download_exclusion_count = 0;  // Since its last download from a peer.
  uint32_t unreachable_count = 0;         // Since a peer last downloaded from it.
  uint32_t disk_error_count = 0;          // Downloads that failed on its disk, since a restart or a durable one.
  TimeUs disk_errors_expire_at = 0;       // Afterwards the disk may have been repaired.
  uint32_t consecutive_failure_count = 0;
  uint32_t proven_failure_count = 0;  // Consecutive failures of tasks that then succeeded elsewhere.
  TimeUs last_received_at = 0;        // From a peer, as is the next.
  TimeUs last_served_at = 0;
  TimeUs last_failed_to_serve_at = 0;
  TimeUs push_failed_until = 0;  // After a failed transfer with a client, uploads and copies go elsewhere until then.
  TimeUs next_self_probe_at = 0;
  bool has_failed_self_probe = false;  // Its last connection to its own data port has failed.
  bool may_be_failed_source = false;   // If false, no worker has this one in its `failed_sources`.
  absl::btree_map<WorkerIndex, FailurePeriod> failed_sources;
  std::vector<Key> unreachable_replicas;  // They may be irreplaceable, so their loss waits for the next handshake.

  bool has_failing_disk(TimeUs now) const { return disk_error_count >= 3 && now < disk_errors_expire_at; }
};

// What an attempt needs of a worker, besides disk space.
struct Demand {
  uint32_t cpus = 1;
  uint64_t memory_bytes = 0;
  std::span<const ResourceCount> resources;
  bool is_exclusive = false;  // No other attempt may share its worker.
};

using ResourceCounts = absl::btree_map<std::string, uint64_t>;

// What a worker does for a job outside the cluster. Each kind has its own queue and its own failures.
enum class StorageKind : uint8_t {
  kCopy,      // StoreCopy.
  kExport,    // ExportResults.
  kDownload,  // A Fetch from a URL. It is a Download, and no StorageOrder.
  kDelete,    // DeleteStored.
};

// A message that awaits its StorageFinished.
struct StorageOrder {
  StorageKind kind = StorageKind::kCopy;
  Key key = 0;                       // Of the copied object or the exported task.
  uint32_t attempt = 0;              // ObjectRow::attempt of the copied object.
  uint64_t size_bytes = 0;           // Of `objects`.
  std::vector<ObjectIndex> objects;  // The replicas that it reads.
  std::string url;                   // Of the copy, or the prefix in which it deletes.
};

struct WorkerStorage {
  absl::btree_map<uint64_t, StorageOrder> orders;  // By id.
  absl::flat_hash_map<Key, uint32_t> read_counts;  // Of the orders that read each replica.
  std::vector<std::string> cancelled_urls;         // Of the copies of a closed connection. It may still write them.
};

struct WorkerEntry {
  WorkerIndex index = 0;
  pb::WorkerRecord record;  // Journaled: only apply_record changes it.
  std::string data_address;
  uint64_t machine_id = 0;
  std::string zone_name;     // Hello.zone.
  std::string machine_zone;  // The one zone that protection assumes for all live workers of its machine.
  std::string allocation;    // Hello.allocation.
  std::string environment;   // Hello.environment.
  uint64_t environment_hash = 0;
  uint32_t cpus = 0;
  uint64_t memory_bytes = 0;
  ResourceCounts resources;
  uint64_t configured_capacity_bytes = 0;
  uint64_t capacity_bytes = 0;
  bool has_small_disk = false;  // Below SchedulerOptions::min_shared_disk_bytes.

  SessionState session = SessionState::kLost;
  ConnectionId connection = 0;
  pb::SchedulerFrame* frame = nullptr;  // Owned by the Outbox.
  TimeUs last_heard_at = 0;
  TimeUs silence_handled_at = -1;  // Before last_heard_at, unless its present silence has been handled.
  TimeUs no_loss_before = 0;       // Until then, another incarnation is expected to take over its replicas.
  TimeUs copy_refused_at = 0;      // Of the last Hello of another incarnation that was refused.
  TimeUs copy_returned_at = 0;     // Of the first such Hello after a gap, in its present or an earlier silence.
  bool is_ready_pending = false;   // Since its last Hello, even if that connection has closed.
  bool is_silent = false;          // For 0.7 leases. Its needed outputs are recomputed speculatively.
  bool is_changed = false;         // It is listed in State::changed_workers.
  pb::Heartbeat last_heartbeat;
  uint64_t peak_bytes_stored = 0;
  TimeUs drain_deadline = 0;                     // 0: running attempts may take any time.
  std::optional<TimeUs> lifetime_end;            // When its --time-limit ends the running attempts.
  std::optional<uint64_t> stopping_incarnation;  // That process has started a drain itself, and exits at its timeout.
  bool was_signaled = false;                     // The cause of that drain.
  bool leaves_with_replicas = false;             // As its last Shutdown said.
  WorkerHealth health;
  WorkerStorage storage;
  TimeUs digest_due_at = 0;
  bool is_digest_pending = false;
  bool is_digest_comparable = false;  // No replica was reported lost since CheckDigest was sent.

  absl::flat_hash_map<Key, Replica> replicas;
  absl::flat_hash_map<Key, Download> downloads;
  uint64_t digest = 0;
  uint64_t used_bytes = 0;  // Replicas in any state, and the reservations of attempts.
  uint32_t syncing_count = 0;
  LinkLoad incoming;
  LinkLoad outgoing;
  absl::btree_map<Key, Verification> verifications;  // Since the latest drain of any worker started.
  TimeUs next_drain_scan_at = 0;                     // Until then, its drain does not queue all its replicas again.
  absl::btree_set<CopyOrder> waiting_copies;         // Mandatory copies that wait for its upload window.

  absl::btree_map<Key, Attempt> attempts;
  absl::flat_hash_map<Key, uint32_t> input_user_counts;  // Of the attempts that read each object.
  uint32_t used_slots = 0;
  ResourceCounts used_resources;
  uint32_t guessed_attempt_count = 0;
  uint32_t exclusive_attempt_count = 0;
  uint64_t unstarted_assignment_bytes = 0;  // The size of the Assign messages that may still be on their way.

  const std::string& get_name() const { return record.name(); }
  bool is_live() const { return session != SessionState::kLost; }
  bool is_unreachable() const { return health.exclusion == Exclusion::kUnreachable; }
  bool can_serve() const { return session == SessionState::kActive && !is_unreachable(); }
  // Whether its replicas are expected to stay, even if it is disconnected at the moment.
  bool keeps_replicas() const { return is_live() && !is_unreachable() && !record.is_draining(); }
  bool is_stopping() const { return stopping_incarnation == record.incarnation(); }
  bool is_restart_expected() const { return is_stopping() && was_signaled && !record.is_ephemeral(); }
  bool accepts_work() const { return can_serve() && !record.is_draining() && health.exclusion == Exclusion::kNone; }
  // Assignments must not fill the connection's queue, behind which the acknowledgements of heartbeats wait.
  bool can_take_attempt() const {
    constexpr uint64_t kMaxUnstartedAssignmentBytes = 8 << 20;
    return exclusive_attempt_count == 0 && unstarted_assignment_bytes < kMaxUnstartedAssignmentBytes;
  }
  bool can_fit(const Demand& demand) const {
    return demand.cpus <= cpus && demand.memory_bytes <= memory_bytes && has_resources(demand, {});
  }
  bool has_resources(const Demand& demand, const ResourceCounts& used) const {
    const auto get_count = [](const ResourceCounts& counts, const std::string& name) {
      return counts.contains(name) ? counts.at(name) : 0;
    };
    return std::ranges::all_of(demand.resources, [&](const ResourceCount& resource) {
      return get_count(used, resource.name) + resource.count <= get_count(resources, resource.name);
    });
  }
  // A task occupies the larger of its shares of the CPUs and of the memory.
  uint32_t count_slots(const Demand& demand) const {
    if (demand.is_exclusive) return cpus;
    if (demand.memory_bytes == 0 || memory_bytes == 0) return demand.cpus;
    const double memory_share = static_cast<double>(demand.memory_bytes) / static_cast<double>(memory_bytes);
    return std::max(demand.cpus, static_cast<uint32_t>(std::ceil(memory_share * cpus)));
  }
  uint64_t get_free_bytes() const { return capacity_bytes - std::min(capacity_bytes, used_bytes); }

  // A few streams fill a link. Small objects need more of them, to cover the round trips.
  bool is_window_open(const LinkLoad& load) const {
    constexpr uint32_t kMinCount = 4;
    constexpr uint32_t kMaxCount = 256;
    constexpr uint64_t kWindowBytes = 32 << 20;
    return load.transfer_count < kMinCount || (load.transfer_count < kMaxCount && load.active_bytes < kWindowBytes);
  }

  const Replica* find_replica(Key key) const {
    const auto entry = replicas.find(key);
    return entry == replicas.end() ? nullptr : &entry->second;
  }
  ReplicaState get_replica_state(Key key) const {
    const Replica* replica = find_replica(key);
    return replica == nullptr ? ReplicaState::kAbsent : replica->state;
  }
  bool has_present_replica(Key key) const { return get_replica_state(key) >= ReplicaState::kCache; }
  const Download* find_download(Key key) const {
    const auto entry = downloads.find(key);
    return entry == downloads.end() ? nullptr : &entry->second;
  }
  std::vector<Key> list_replicas() const { return list_sorted_keys(replicas); }
  // Evicting large replicas first spares the second copies of small outputs, which protect the most work per byte.
  void sort_largest_first(std::vector<Key>& keys) const {
    std::ranges::sort(keys, {}, [&](Key key) { return std::pair(~replicas.at(key).size_bytes, key); });
  }
  std::vector<Key> list_downloads() const { return list_sorted_keys(downloads); }
  std::vector<Key> list_attempts() const { return list_sorted_keys(attempts); }
};

}  // namespace handoff
