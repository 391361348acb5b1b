// The scheduler as a deterministic state machine without I/O.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "job/job_graph.h"
#include "protocol/client.pb.h"
#include "protocol/worker.pb.h"
#include "scheduler/effects.h"
#include "scheduler/options.h"

namespace handoff {

struct Job;
struct State;

// Plans `graph` and allocates the job's tables. Slow for a large graph; callable on any thread.
std::shared_ptr<Job> prepare_job(std::shared_ptr<const JobGraph> graph);

// Cumulative since the process started.
struct SchedulerMetrics {
  uint64_t attempt_count = 0;
  uint64_t commit_count = 0;
  uint64_t failed_attempt_count = 0;
  uint64_t rerun_count = 0;
  uint64_t location_update_count = 0;   // Replicas added or removed.
  uint64_t reference_update_count = 0;  // Reference counts changed.
  uint64_t transfer_count = 0;
  uint64_t eviction_count = 0;
  uint64_t stolen_task_count = 0;
  uint64_t lost_worker_count = 0;
  uint64_t digest_mismatch_count = 0;
  uint64_t lookup_count = 0;  // Table entries that placement and the worklists examined.

  // Each unit costs about one cache miss.
  uint64_t get_work_count() const { return location_update_count + reference_update_count + lookup_count; }
};

// Not thread-safe. The host restores it, calls `start`, and then repeats: set_time, any number of handle_* calls,
// take_effects.
class Scheduler {
 public:
  using GraphLoader = std::function<absl::StatusOr<std::shared_ptr<const JobGraph>>(const std::string& token)>;
  static constexpr TimeUs kTickIntervalUs = 50 * kMillisecond;

  explicit Scheduler(const SchedulerOptions& options);
  ~Scheduler();

  // Restores the latest snapshot, if there is one, and then each later batch in order.
  absl::Status restore_snapshot(std::string_view snapshot, uint64_t journal_position);
  absl::Status replay_batch(std::string_view journal_batch);
  // Call set_time first. `new_cluster_id` is random and non-zero, and is used only if nothing was restored.
  // Stored graphs that `load_graph` is not asked for are garbage.
  absl::Status start(uint64_t new_cluster_id, const GraphLoader& load_graph);

  // `unix_ms` only labels events, so it may jump.
  void set_time(TimeUs now, int64_t unix_ms);
  void handle_tick();
  void handle_worker_frame(ConnectionId connection, const pb::WorkerFrame& frame);
  // Any request except `submit`.
  void handle_client_request(ConnectionId connection, const pb::ClientRequest& request);
  // Requires that the graph is stored durably under `token`.
  void handle_submit(ConnectionId connection, const std::string& token, std::shared_ptr<Job> job);
  void handle_disconnect(ConnectionId connection);

  // Places work, and returns everything that accumulated since the last call.
  Effects take_effects();

  bool is_snapshot_due() const;
  // Call directly after take_effects: the snapshot covers exactly that journal_position. Copies the state and returns
  // a function that encodes the copy on any thread.
  std::function<std::string()> take_snapshot();

  // Answers a read-only request at once, for the dashboard.
  pb::ClientReply answer_query(const pb::ClientRequest& request) const;
  uint64_t get_cluster_id() const;
  const SchedulerMetrics& get_metrics() const;
  // Recomputes the derived state and compares it with the incremental one. Linear in the whole state; for tests.
  absl::Status check_invariants() const;

 private:
  std::unique_ptr<State> state_;
};

}  // namespace handoff
