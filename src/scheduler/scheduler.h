// The scheduler as a deterministic state machine without I/O.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/snapshot_encoder.h"
#include "plan/job_plan.h"
#include "protocol/client.pb.h"
#include "protocol/worker.pb.h"
#include "scheduler/core/effects.h"
#include "scheduler/core/journaled_sessions.h"
#include "scheduler/core/metrics.h"
#include "scheduler/core/options.h"

namespace handoff {

struct Job;
class Core;
class RequestHandler;

// Plans `graph` and allocates the job's tables. Slow for a large graph; callable on any thread.
std::shared_ptr<Job> prepare_job(std::shared_ptr<const JobGraph> graph);
// `get_plan` returns build_job_plan(*graph). It is called once the tables are allocated, so the two can overlap.
std::shared_ptr<Job> prepare_job(std::shared_ptr<const JobGraph> graph, absl::FunctionRef<JobPlan()> get_plan);

// Not thread-safe. The host restores it, calls `start`, and then repeats: set_time, any number of handle_* calls,
// take_effects.
class Scheduler {
 public:
  using GraphLoader = std::function<absl::StatusOr<PlannedGraph>(const std::string& token)>;
  static constexpr TimeUs kTickIntervalUs = 50 * kMillisecond;

  explicit Scheduler(const SchedulerOptions& options);
  ~Scheduler();

  // Restores the latest snapshot, if there is one, and then each later batch in order.
  absl::Status restore_snapshot(std::string_view snapshot, uint64_t journal_position);
  absl::Status replay_batch(std::string_view journal_batch);
  // Call set_time first. `new_cluster_id` is random and non-zero, and is used only if nothing was restored.
  // Stored graphs that `load_graph` is not asked for are garbage.
  absl::Status start(uint64_t new_cluster_id, const GraphLoader& load_graph);

  // Between the last replay_batch and the end of `start`, the host may renew the leases of these sessions. It must then
  // call set_time and record_renewal_of_all_leases, before any other event.
  JournaledSessions copy_sessions() const;
  void record_renewal_of_all_leases();
  // For a heartbeat that follows `hello` on its connection, while the host has not passed on `hello` yet. Returns the
  // epoch of the journaled session whose lease the host may renew, or 0.
  uint64_t renew_awaited_lease(const pb::Hello& hello);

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

  bool is_snapshot_due() const { return bytes_since_snapshot_ >= snapshot_due_bytes_; }
  // Call directly after take_effects: the snapshot covers exactly that journal_position. Copies the state.
  SnapshotEncoder take_snapshot();

  // Answers a read-only request at once, for the dashboard.
  pb::ClientReply answer_query(const pb::ClientRequest& request) const;
  // Likewise for a few failed attempts of each array; see api/failures.h.
  std::vector<pb::TaskFailure> list_failures(uint32_t job_id) const;
  // Whether the workers, including any that the journal lacks, have had the time to show that it is an outdated copy.
  bool has_waited_for_workers() const;
  uint64_t get_cluster_id() const;
  const SchedulerMetrics& get_metrics() const;
  // Recomputes the derived state and compares it with the incremental one. Linear in the whole state; for tests.
  absl::Status check_invariants() const;

 private:
  std::unique_ptr<Core> core_;
  std::unique_ptr<RequestHandler> requests_;
  uint64_t bytes_since_snapshot_ = 0;
  uint64_t snapshot_due_bytes_;
};

}  // namespace handoff
