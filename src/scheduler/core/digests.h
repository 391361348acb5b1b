// Digests of tasks' outputs, by which --resume detects that a task has not reproduced an earlier job's bytes.
#pragma once

#include "protocol/client.pb.h"
#include "scheduler/core/state.h"

namespace handoff {

// Requires that `report` has every output of `task`.
bool matches_expected_digest(const Job& job, TaskIndex task, const pb::AttemptFinished& report);

// Adds the environment of `worker` to that of the job, which the collector records with its results.
void record_environment(State& state, Job& job, const WorkerEntry& worker);
// Does that for an EnvironmentDigests::format_text.
void add_environment(State& state, Job& job, std::string_view digests);

// Returns the sentence that ends a message about a rerun with other bytes. It is empty unless setting
// `constant_directory` would change the task's working directory.
std::string format_directory_hint(const JobGraph& graph, TaskIndex task);

// Fails `task` without a retry, and lists its fingerprint in the job's status for the collector.
// With a `never_descendant`, the cause is that of find_contradicted_task instead.
void fail_unreproduced_task(State& state, Job& job, TaskIndex task, std::optional<TaskIndex> never_descendant);

// Adds the digests of the producers of `reply->locations()` and of their ancestors, unless `connection` has them.
// If they exceed one reply, removes the locations, which a later request lists again.
void add_ancestor_digests(Job& job, ConnectionId connection, pb::ClientReply* reply);

// Fills in the digests of `task` and of its ancestors, except those that only the receipts of other tasks lead to.
void add_receipt_digests(State& state, const Job& job, TaskIndex task, pb::CommitReceipt* receipt);

// Whether the check `task` has succeeded, and none of its ancestors has changed its outputs since. Like the next two
// functions, it also works for an ended job that has its graph.
bool is_current_check(const Job& job, TaskIndex task);

// Adds the digests of the ancestors of `checks`.
void add_check_digests(const Job& job, const std::vector<TaskIndex>& checks, pb::ClientReply* reply);

// Answers ClientRequest.deliveries.
void list_deliveries(const Job& job, pb::ClientReply* reply);

// Journals what those three need. Call just before the job ends.
void record_final_digests(State& state, Job& job, bool is_finished);

// Call after the outputs of `task` have changed, so that add_ancestor_digests reaches it again.
void invalidate_sent_digests(Job& job, TaskIndex task);

// Returns the digest of the outputs that `task` has committed.
uint64_t compute_committed_digest(const Job& job, TaskIndex task);
// Returns the digest under make_presence_fingerprint. The job may have ended.
uint64_t compute_presence_digest(const Job& job, TaskIndex task);

}  // namespace handoff
