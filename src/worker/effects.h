// What the worker's state machine asks its host to do. The host begins the effects in order. Their answers may take
// any time and arrive in any order: the state machine never overlaps two operations that conflict.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "worker/events.h"

namespace handoff::worker {

// The durable state of a worker directory, apart from its replicas.
struct Identity {
  uint64_t worker_id = 0;
  uint64_t cluster_id = 0;  // 0 until the directory has joined a cluster.
  uint64_t journal_position = 0;
  std::map<JobId, std::string> job_tokens;  // Of the live jobs.
  uint64_t confirmation_count = 0;          // From the last Welcome.
  uint64_t peak_usable_disk_bytes = 0;      // So that a restart on a full file system does not make the disk small.

  bool operator==(const Identity&) const = default;
};

// Opens a connection to the scheduler. Answer: Connected or Disconnected.
struct Connect {};

// Closes the connection or aborts Connect. The host delivers no further event of that connection.
struct Disconnect {};

struct SendFrame {
  std::string payload;  // A serialized WorkerFrame.
};

// Writes the identity atomically and durably. Answer: IdentitySaved.
struct SaveIdentity {
  Identity identity;
};

// Tasks may run while now < deadline_us, which is initially 0. From the deadline on, the host keeps the tasks frozen,
// even if the state machine receives no further call.
struct SetLease {
  TimeUs deadline_us = 0;
  TimeUs serving_deadline_us = 0;  // For the data port and for new attempts: 0 during the cleanup after a Welcome.

  bool operator==(const SetLease&) const = default;
};

// Builds the sandbox and verifies the inputs. Answer: AttemptPrepared, or AttemptExited. For a bad input the answer is
// ReplicaCorrupt and then AttemptExited with OUTCOME_NOT_STARTED.
struct PrepareAttempt {
  SandboxId sandbox = 0;
  std::shared_ptr<const pb::Assign> assign;
  std::vector<ObjectId> inputs;  // The local replica for each of spec.input_paths.
};

// Spawns the command of a prepared attempt, or starts its import. Answer: any number of PutStored, then AttemptExited.
struct StartAttempt {
  SandboxId sandbox = 0;
};

// Kills the processes of a started attempt, frozen or not, which hastens its AttemptExited. That event may already be
// on its way. Also cancels the attempt's disk operations: a preparation then ends with AttemptExited, and a collection
// with OutputsFailed, unless it is complete.
struct KillAttempt {
  SandboxId sandbox = 0;
};

// The attempt's reservation. It is a refusal if it is less than was requested.
struct GrantDisk {
  SandboxId sandbox = 0;
  uint64_t reserved_bytes = 0;
  bool is_copy_granted = false;  // The answer to an InputCopyRequested.
};

// Lets the `handoff put` return.
struct AcknowledgePut {
  SandboxId sandbox = 0;
  uint32_t output_index = 0;
};

// Stores and syncs each output i that was not put as the replica {job, first_output_object + i, attempt}.
// Answer: OutputsStored or OutputsFailed.
struct CollectOutputs {
  SandboxId sandbox = 0;
};

// The last effect for every sandbox that had a PrepareAttempt. Answer: SandboxRemoved.
struct RemoveSandbox {
  SandboxId sandbox = 0;
};

// Starts a download, resumes a failed one, or moves a running one to another source at its present offset. No effect
// if DownloadVerified is already on its way. Answer: DownloadVerified or DownloadFailed.
struct StartDownload {
  ObjectId id;
  uint64_t token = 0;
  ObjectContent content;
  std::string source_address;  // Empty, like `source_url`: a client will push the bytes.
  uint64_t source_worker_id = 0;
  bool is_cache = false;   // Without a SyncReplica, the host does not list the replica after a restart.
  std::string source_url;  // As in pb::Fetch, like the next field.
  bool is_source_result = false;
};

// Lets a running download take bytes from further holders for a short time. The host may ignore it. No answer.
struct OfferSources {
  ObjectId id;
  std::vector<std::string> addresses;
};

// As in pb::JoinSwarm. The host may ignore it. No answer.
struct JoinSwarm {
  ObjectId id;
  std::string origin_address;
  std::string own_address;
};

// Measures the rate from a peer. Answer: ProbeFinished.
struct StartProbe {
  pb::Probe probe;
};

// Makes a verified download durable. One that was stored as a cache copy is also verified again, from the disk.
// Answer: ReplicaSynced.
struct SyncReplica {
  ObjectId id;
  bool is_durable = false;  // It needs no sync, and is only verified.
};

// Gives a complete replica another id, without copying it. Answer: ReplicaRenamed.
struct RenameReplica {
  ObjectId old_id;
  ObjectId id;
  bool is_cache = false;  // Otherwise the new name is synced before the answer.
};

// Makes a replica of ReplicasRecovered complete again.
struct RestoreReplica {
  ObjectId id;
};

// Rehashes a complete replica. Answer: ReplicaCorrupt, or nothing if it is intact.
struct VerifyReplica {
  ObjectId id;
  uint64_t token = 0;
};

// Cancels the downloads of these replicas and deletes their files, if any; the host retries until it succeeds.
// Answer: ReplicasDeleted, in one event or several. Only ReplicaCorrupt and ReplicaUnreadable may follow that.
struct DeleteReplicas {
  std::vector<ObjectId> ids;
};

// Removes jobs/JOB, which holds no known replica or sandbox, with whatever it contains. The host creates that
// directory on demand. Answer: JobDirectoryRemoved.
struct RemoveJobDirectory {
  JobId job = 0;
};

// Lists the replicas on disk. Answer: DiskScanned.
struct ScanDisk {};

// Resolves the search paths now. Answer: EnvironmentChanged.
struct CheckEnvironment {
  uint64_t check_index = 0;
};

// Writes a replica to `url`, as pb::StoreCopy says. Answer: OrderFinished.
struct StoreCopy {
  OrderKey order = 0;
  ObjectId id;
  ObjectContent content;
  std::string url;
};

// As pb::DeleteStored says. Answer: OrderFinished.
struct DeleteStored {
  OrderKey order = 0;
  std::vector<std::string> urls;
  std::string prefix_url;
  bool is_stray_copy = false;  // The one URL is that of a cancelled StoreCopy, and its incomplete upload goes too.
  std::string results_url;
  uint64_t results_epoch = 0;
};

// As pb::ExportResults says. Answer: OrderFinished.
struct ExportResults {
  OrderKey order = 0;
  std::shared_ptr<const pb::ExportResults> request;
  std::vector<ObjectId> replicas;  // The local replica for each of request->results() that is not absent.
  TimeUs lease_us = 0;             // The export waits this long after it has fenced another one.
};

// Hastens the OrderFinished of a StoreCopy or an ExportResults, even during an outage. It may already be on its way.
struct CancelOrder {
  OrderKey order = 0;
};

// For the operator.
struct Log {
  std::string line;
};

// The last effect: the host kills any remaining task and ends the process.
struct Exit {
  int exit_code = 0;
  std::string message;
};

using Effect =
    std::variant<Connect, Disconnect, SendFrame, SaveIdentity, SetLease, PrepareAttempt, StartAttempt, KillAttempt,
                 GrantDisk, AcknowledgePut, CollectOutputs, RemoveSandbox, StartDownload, SyncReplica, VerifyReplica,
                 DeleteReplicas, RemoveJobDirectory, ScanDisk, Log, Exit, OfferSources, RenameReplica, JoinSwarm,
                 StartProbe, CheckEnvironment, StoreCopy, DeleteStored, ExportResults, CancelOrder, RestoreReplica>;

}  // namespace handoff::worker
