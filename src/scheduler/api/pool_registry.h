// The pools that are connected to this scheduler.
#pragma once

#include "scheduler/api/ready_index.h"
#include "scheduler/core/core.h"

namespace handoff {

// Nothing of it is journaled: each request repeats all that the scheduler has to know about its pool.
class PoolRegistry {
 public:
  // `core` must outlive the registry, and must handle no event after its destruction.
  explicit PoolRegistry(Core& core);
  PoolRegistry(const PoolRegistry&) = delete;

  void handle_request(ConnectionId connection, const pb::PoolRequest& request, pb::ClientReply* reply);
  void handle_disconnect(ConnectionId connection);
  // Tells the running jobs of `reply` which workers have been requested, and why none starts.
  void add_notes(pb::ClientReply* reply) const;

 private:
  struct Pool {
    pb::PoolRequest request;  // The last one.
    ConnectionId connection = 0;
    TimeUs heard_at = 0;
    absl::btree_map<JobId, std::string> unserved_tasks;  // From describe_unserved_tasks, at that time.
  };

  bool is_responsive(const Pool& pool) const;

  Core& core_;
  const CoreView view_;
  ReadyIndex ready_index_;
  absl::btree_map<std::string, Pool> pools_;  // By name.
};

}  // namespace handoff
