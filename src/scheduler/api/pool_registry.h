// The pools that are connected to this scheduler.
#pragma once

#include "scheduler/api/overlong_tasks.h"
#include "scheduler/api/ready_index.h"
#include "scheduler/core/core.h"

namespace handoff {

// Nothing of it is journaled: each request repeats what the scheduler has to know, and overlong tasks are found again.
class PoolRegistry {
 public:
  // `core` must outlive the registry, and must handle no event after its destruction.
  explicit PoolRegistry(Core& core);
  PoolRegistry(const PoolRegistry&) = delete;

  void handle_request(ConnectionId connection, const pb::PoolRequest& request, pb::ClientReply* reply);
  void handle_disconnect(ConnectionId connection);
  // Raises the demand to at least one worker for a few seconds, for a client that needs the workers' environment.
  void request_worker();
  // Whether a pool may start workers.
  bool has_active_pool() const;
  // Tells the running jobs of `reply` which workers have been requested, and why none starts.
  void add_notes(pb::ClientReply* reply) const;

 private:
  struct Pool {
    pb::PoolRequest request;  // The last one.
    ConnectionId connection = 0;
    TimeUs heard_at = 0;
    OverlongTasks overlong_tasks;
    absl::btree_map<JobId, std::string> unserved_tasks;  // The tasks for which it starts no worker, and why.
  };

  bool is_responsive(const Pool& pool) const;

  // Decides which workers can confirm the environment of each job that awaits that, and returns whether the pool of
  // `request` has to start one.
  bool assign_environment_checks(const pb::PoolRequest& request);

  Core& core_;
  const CoreView view_;
  ReadyIndex ready_index_;
  TimeUs worker_requested_until_ = 0;
  absl::btree_map<std::string, Pool> pools_;  // By name.
};

}  // namespace handoff
