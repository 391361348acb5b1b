// Client requests that change the state or wait for it: submit, upload, collect, cancel, drain and pool.
#pragma once

#include "scheduler/api/pool_registry.h"
#include "scheduler/core/core.h"

namespace handoff {

class RequestHandler {
 public:
  // `core` must outlive the handler.
  explicit RequestHandler(Core& core) : core_(core), view_(core.get_view()), pools_(core) {}

  const PoolRegistry& get_pools() const { return pools_; }

  void handle_submit(ConnectionId connection, const std::string& token, std::shared_ptr<Job> job);
  void handle_request(ConnectionId connection, const pb::ClientRequest& request);
  void handle_disconnect(ConnectionId connection);
  void answer_pending_submits();
  void answer_environment_requests();
  // Replies to the waiting requests whose job has changed or whose time has come.
  void answer_pending_requests(const absl::btree_set<JobId>& changed_jobs);

 private:
  // It waits for results or for the end of its job.
  struct PendingRequest {
    pb::ClientRequest request;
    JobId job = 0;
    TimeUs received_at = 0;
    TimeUs deadline = 0;
    TimeUs check_at = 0;
  };

  // It waits for the workers' reports after a restart.
  struct PendingSubmit {
    ConnectionId connection = 0;
    std::string token;
    std::shared_ptr<Job> job;
    TimeUs takeover_deadline = 0;  // Until then, it may wait for the held job to restore its copies.
    TimeUs next_check_at = 0;
  };

  // It waits until the workers have resolved their search paths again.
  struct PendingEnvironmentRequest {
    pb::ClientRequest request;
    uint64_t check_index = 0;
    TimeUs deadline = 0;
  };

  bool is_submit_due(PendingSubmit& submit) const;
  void answer_submit(PendingSubmit submit);
  void add_pending_request(ConnectionId connection, const pb::ClientRequest& request);
  void remove_pending_request(ConnectionId connection);
  // Returns whether it sent the reply.
  bool try_answer(ConnectionId connection, const PendingRequest& pending);
  void handle_drain(const pb::DrainWorkerRequest& request, pb::ClientReply* reply);

  Core& core_;
  const CoreView view_;
  PoolRegistry pools_;
  std::deque<PendingSubmit> pending_submits_;
  absl::btree_map<ConnectionId, PendingEnvironmentRequest> environment_requests_;
  absl::flat_hash_map<ConnectionId, PendingRequest> pending_requests_;
  absl::btree_set<std::pair<JobId, ConnectionId>> requests_by_job_;
  absl::btree_set<std::pair<TimeUs, ConnectionId>> requests_by_time_;
};

}  // namespace handoff
