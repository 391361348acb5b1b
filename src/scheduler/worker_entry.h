// What the scheduler knows about one worker.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <queue>
#include <string>
#include <vector>

#include "job/job_graph.h"
#include "protocol/worker.pb.h"
#include "scheduler/effects.h"
#include "scheduler/ledger.h"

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

template <typename Value>
using MinHeap = std::priority_queue<Value, std::vector<Value>, std::greater<>>;

struct Replica {
  uint64_t size_bytes = 0;
  uint32_t attempt = 0;       // Names the replica on the worker.
  uint32_t upload_count = 0;  // Downloads that use it as their source now.
  uint32_t sent_count = 0;    // Downloads that ever did.
  bool is_present = false;    // Otherwise it has a Download.
  bool is_only_copy = false;  // Of a referenced object, so eviction skips it without a cache miss on the object.
};

// Download::source of an input file that the submitter pushes.
inline constexpr WorkerIndex kClientSource = kNone - 1;

struct Download {
  uint64_t fetch_id = 0;  // 0 until the worker has been told.
  WorkerIndex source = kNone;
  WorkerIndex avoided_source = kNone;  // It failed or was slow.
  uint32_t depth = 0;                  // Relays between a complete replica and this one.
  uint32_t slow_child_count = 0;
  uint32_t switch_count = 0;  // Source changes because of a low rate.
  uint64_t received_bytes = 0;
  TimeUs offered_at = 0;        // When it got its source or, if later, when that source became complete.
  uint64_t offered_offset = 0;  // received_bytes at that time.
  TimeUs retry_at = 0;
  TimeUs sampled_at = 0;  // Start of the current rate sample.
  uint64_t sampled_bytes = 0;
  bool is_slow = false;  // A poor source for others.

  void record_offer(TimeUs now) {
    offered_at = now;
    offered_offset = received_bytes;
  }
};

struct Attempt {
  uint64_t reserved_bytes = 0;          // Its share of WorkerEntry::used_bytes.
  uint64_t initial_reserved_bytes = 0;  // As assigned, or as estimated after a restart.
  TimeUs assigned_at = 0;
  uint32_t slot_count = 0;
  uint32_t absent_input_count = 0;  // Inputs without a complete replica on the worker.
  bool is_critical = false;         // The rest of its path takes longer than the rest of the job would.
  std::optional<TimeUs> retracted_at;
};

enum class SessionState : uint8_t {
  kLost,
  kAwaited,  // Live according to the journal, and not seen since the scheduler started.
  kDisconnected,
  kConnecting,  // Between Welcome and Ready.
  kActive,
};

struct WorkerTransfers {
  absl::flat_hash_map<Key, Download> downloads;
  std::deque<Key> urgent_queue;                     // Downloads without a source that attempts wait for.
  std::deque<Key> background_queue;                 // The other downloads without a source.
  MinHeap<std::pair<uint32_t, Key>> early_queue;    // Rank of a planned consumer, and its input.
  std::deque<std::pair<WorkerIndex, Key>> waiters;  // Downloads that wait for this worker's upload window.
  TimeUs avoided_until = 0;  // After a failed push from a client, uploads and copies go elsewhere until then.
  uint64_t download_weight = 0;
  uint64_t upload_weight = 0;
  uint32_t active_download_count = 0;
  // Lower bounds from finished downloads. Unlike the heartbeat's counters, they are current when a job ends.
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;

  uint64_t early_budget_bytes = 0;  // Disk space that the last claimed part leaves for early transfers.
  double bytes_per_second = 0;      // Measured while receiving. 0: unknown.
  bool is_dirty = false;

  struct FailurePeriod {
    TimeUs first_at = 0;
    TimeUs last_at = 0;
    uint32_t count = 0;             // 0: the next failure starts a new period.
    uint32_t suspension_count = 0;  // Of this worker for failures with this source, in all periods.
    TimeUs suspended_at = 0;        // The start of the last of them.
  };
  absl::btree_map<WorkerIndex, FailurePeriod> failed_sources;
  TimeUs last_success_at = 0;                 // Of a download from a peer.
  TimeUs last_served_at = 0;                  // When a peer last completed a download from it.
  TimeUs cannot_receive_until = 0;            // Until then it is suspended because its downloads fail.
  uint32_t consecutive_suspension_count = 0;  // For failed downloads, since its last download from a peer.
  uint32_t consecutive_quarantine_count = 0;  // Since a peer last downloaded from it.
  std::vector<Key> quarantined_replicas;      // They cannot be remade, and their consumers wait for the next handshake.
};

// Consecutive roots that took far longer than their estimates.
struct SlowRuns {
  uint32_t count = 0;
  double lost_seconds = 0;  // Their run times minus the estimates.
  bool follows_normal_run = false;
};

struct WorkerEntry {
  WorkerIndex index = 0;
  pb::WorkerRecord record;  // Journaled.
  std::string data_address;
  uint32_t cpus = 0;
  uint64_t memory_bytes = 0;
  uint64_t configured_capacity_bytes = 0;
  uint64_t capacity_bytes = 0;

  SessionState session = SessionState::kLost;
  ConnectionId connection = 0;
  pb::SchedulerFrame* frame = nullptr;  // Owned by the Outbox.
  TimeUs last_heard_at = 0;
  TimeUs no_loss_before = 0;      // Until then, another incarnation is expected to take over its replicas.
  bool is_ready_pending = false;  // Since its last Hello, even if that connection has closed.
  pb::Heartbeat last_heartbeat;
  pb::Heartbeat rate_sample;  // The heartbeat at which the current sample of the link rate began.
  uint64_t peak_bytes_stored = 0;
  TimeUs drain_deadline = 0;     // 0: running attempts may take any time.
  TimeUs suspended_until = 0;    // Non-zero: takes no tasks, because they or their downloads fail here.
  TimeUs unreachable_until = 0;  // Non-zero: peers cannot reach it, so its replicas count as lost.
  TimeUs straggler_until = 0;    // Until then it claims no parts, because it is far slower than its peers.
  SlowRuns slow_runs;
  bool is_absent = false;  // Silent or disconnected, and not yet lost.
  uint32_t suspension_count = 0;
  uint32_t quarantine_count = 0;
  uint32_t consecutive_failure_count = 0;
  uint32_t proven_failure_count = 0;  // Consecutive failures of tasks that then succeeded elsewhere.
  TimeUs digest_due_at = 0;
  bool is_digest_pending = false;
  bool is_digest_comparable = false;  // No replica was reported lost since CheckDigest was sent.

  absl::flat_hash_map<Key, Replica> replicas;
  uint64_t digest = 0;
  uint64_t used_bytes = 0;  // Replicas in any state, and the reservations of attempts.
  TimeUs next_eviction_at = 0;
  WorkerTransfers transfers;

  absl::btree_map<Key, Attempt> attempts;
  // Those whose reservation is a guess, because their class had no size estimate.
  std::vector<Key> unestimated_attempts;
  absl::flat_hash_map<Key, absl::InlinedVector<TaskIndex, 2>> input_users;  // The attempts that read each object.
  uint32_t runnable_slots = 0;                                              // Of attempts whose inputs are all present.
  uint32_t fetching_slots = 0;                                              // Of the others.
  uint32_t fetching_count = 0;
  uint32_t critical_count = 0;
  std::optional<double> mean_run_seconds;  // Of recent attempts.
  double slowness = 1;                     // Recent run times divided by their estimates.
  TimeUs last_progress_at = 0;             // An attempt ended, or one became runnable while a slot was free.
  TimeUs disk_blocked_at = 0;              // Non-zero: since then its next task has not fitted on its disk.
  TimeUs link_reserved_until = 0;          // By the transfers that stolen tasks cause.
  bool has_idle_claim = false;             // It claimed a part without a ready task, and has run nothing since.
  bool is_dirty = false;

  const std::string& get_name() const { return record.name(); }
  bool is_live() const { return session != SessionState::kLost; }
  bool can_serve() const { return session == SessionState::kActive && unreachable_until == 0; }
  // Whether its replicas are expected to stay, even if it is disconnected at the moment.
  bool keeps_replicas() const { return is_live() && unreachable_until == 0 && !record.is_draining(); }
  bool accepts_work() const { return can_serve() && !record.is_draining() && suspended_until == 0 && !is_absent; }
  bool can_fit(const TaskSettings& settings) const {
    return settings.cpus <= cpus && settings.memory_bytes <= memory_bytes;
  }
  uint64_t get_free_bytes() const { return capacity_bytes - std::min(capacity_bytes, used_bytes); }
  uint64_t get_capacity_share(double share) const {
    return static_cast<uint64_t>(share * static_cast<double>(capacity_bytes));
  }

  Replica* find_replica(Key key) {
    const auto entry = replicas.find(key);
    return entry == replicas.end() ? nullptr : &entry->second;
  }
  bool has_present_replica(Key key) const {
    const auto entry = replicas.find(key);
    return entry != replicas.end() && entry->second.is_present;
  }
  std::vector<Key> list_replicas() const { return list_sorted_keys(replicas); }
  std::vector<Key> list_downloads() const { return list_sorted_keys(transfers.downloads); }
  std::vector<Key> list_attempts() const { return list_sorted_keys(attempts); }
};

}  // namespace handoff
