// The decisions of a pool, as a deterministic state machine without I/O. docs/pools.md states the rules.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "pool/allocation.h"
#include "protocol/pool.pb.h"

namespace handoff {

struct PoolLimits {
  uint32_t max_workers = 0;
  TimeUs start_timeout_us = 0;  // For which an allocation may run without a worker.
  TimeUs drain_timeout_us = 0;  // The --drain-timeout of its workers.
};

struct StartFailure {
  std::string id;
  std::string cause;  // A predicate, such as "has ended before its worker joined".
};

struct PoolActions {
  uint32_t start_count = 0;                // The caller reports each start, and stops at the first that fails.
  std::vector<std::string> cancelled_ids;  // An ID is repeated each minute until its allocation has ended.
  std::vector<std::string> ended_ids;
  std::vector<StartFailure> failures;
  bool has_changed_workers = false;  // So the list of allocations may be outdated.
};

// It stores nothing. After a restart, it continues from the backend's allocations and the scheduler's workers.
class PoolState {
 public:
  // Without a `shape`, the pool learns it from its first worker.
  PoolState(const PoolLimits& limits, std::optional<pb::WorkerShape> shape);

  // `allocations` are all that exist. No allocation starts before the first call, or between a failed start and the
  // next call, because a request whose reply was lost may have created one.
  void handle_allocations(TimeUs now, std::span<const Allocation> allocations);
  PoolActions handle_demand(TimeUs now, const pb::PoolDemand& demand);
  void handle_start(TimeUs now, const std::string& id);
  void handle_failed_start(TimeUs now);
  // The next handle_demand cancels the allocations without a worker, and drains at once what the jobs do not need.
  void handle_stop() { is_stopping_ = true; }

  // Sets the fields that follow from this state.
  void fill_request(pb::PoolRequest* request) const;

  size_t get_allocation_count() const { return entries_.size(); }
  // The workers that are not draining and have not been chosen to.
  size_t count_active_workers() const;
  // Whether a start has failed since a worker last joined.
  bool is_failing() const { return is_failing_; }
  TimeUs get_next_start_time() const { return next_start_at_; }

 private:
  struct Entry {
    Allocation::State state = Allocation::State::kQueued;
    bool is_listed = true;    // By the backend.
    bool is_adopted = false;  // From an earlier process.
    TimeUs requested_at = 0;
    TimeUs started_at = 0;  // Only if `is_adopted`.
    std::optional<TimeUs> joined_at;
    std::optional<TimeUs> cancelled_at;
    std::optional<TimeUs> blocked_since;   // Its worker is silent, or drains without an attempt.
    std::optional<pb::PoolWorker> worker;  // While the scheduler counts it as live.
    TimeUs absent_us = 0;                  // For which it has been running without a worker.
    bool is_proven = false;                // Its end is no failed start.
    bool is_ending = false;                // It is due for a successor.
    bool is_draining = false;              // By its own decision or by the pool's.

    bool is_pending() const { return !joined_at && !cancelled_at && state != Allocation::State::kSuspended; }
    bool is_active() const { return worker && !is_draining && !cancelled_at; }
    bool is_supply() const { return is_pending() || (is_active() && !is_ending); }
  };

  template <typename Predicate>
  uint32_t count_entries(Predicate predicate) const;
  void update_workers(const pb::PoolDemand& demand, PoolActions& actions);
  void handle_join(Entry& entry, const pb::PoolWorker& worker);
  void mark_ending_workers();
  uint32_t count_needed_workers(const pb::PoolDemand& demand) const;
  void record_need(uint32_t needed_count);
  // The most workers that were needed within the last `duration_us`.
  uint32_t get_recent_need(TimeUs duration_us) const;
  TimeUs get_surplus_timeout() const;
  void review_allocations(TimeUs elapsed_us, uint32_t needed_count, PoolActions& actions);
  void record_failure(TimeUs requested_at);
  void cancel_allocation(const std::string& id, PoolActions& actions);
  void cancel_surplus_requests(bool has_live_jobs, PoolActions& actions);
  void drain_surplus_workers();
  uint32_t count_starts(uint32_t needed_count) const;

  const PoolLimits limits_;
  std::optional<pb::WorkerShape> shape_;
  std::map<std::string, Entry> entries_;  // By ID.
  // Each count was needed until its time. The counts descend and the times ascend.
  std::deque<std::pair<TimeUs, uint32_t>> needs_;
  TimeUs now_ = 0;                        // Of the last handle_demand.
  std::optional<TimeUs> start_delay_us_;  // From a request until its worker joins. Absent until one has.
  uint32_t failure_count_ = 0;            // Since a worker has last proven itself.
  TimeUs failed_at_ = 0;
  TimeUs next_start_at_ = 0;
  bool is_failing_ = false;
  bool knows_allocations_ = false;
  bool is_stopping_ = false;
};

}  // namespace handoff
