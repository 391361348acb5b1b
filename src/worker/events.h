// What the host tells the worker's state machine. effects.h says which effect each event answers.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/ids.h"
#include "protocol/worker.pb.h"

namespace handoff::worker {

// Names one assignment within one worker process: 1, 2, ... Unlike an AttemptId, it is never reused.
using SandboxId = uint64_t;
// Names one storage order within one worker process: 1, 2, ...
using OrderKey = uint64_t;

struct Connected {
  std::string data_address;  // As in pb::Hello.
};

// Connect failed, or the connection broke.
struct Disconnected {};

struct FrameReceived {
  pb::SchedulerFrame frame;
};

struct IdentitySaved {};

struct AttemptPrepared {
  SandboxId sandbox = 0;
  uint64_t staged_bytes = 0;  // Of the copied and unpacked inputs and the path lists.
};

// The attempt has no process: its preparation failed, it could not be spawned, or its processes are gone.
// OUTCOME_SUCCEEDED means exit code 0. After KillAttempt the outcome is replaced by the reason for the kill.
struct AttemptExited {
  SandboxId sandbox = 0;
  pb::AttemptExit exit;
  TimeUs cpu_time_us = 0;
  uint64_t peak_memory_bytes = 0;
};

// A `handoff put` is stored and synced. At most once per output, and only before AttemptExited.
struct PutStored {
  SandboxId sandbox = 0;
  uint32_t output_index = 0;
  ObjectContent content;
};

struct OutputsStored {
  SandboxId sandbox = 0;
  std::vector<ObjectContent> outputs;  // Every output in declared order, including the puts.
  // Only with Assign.early_report_delay_us. A ReplicaSynced follows for each output that was not put.
  bool is_syncing = false;
};

// The host has left no replica of the attempt other than its puts.
struct OutputsFailed {
  SandboxId sandbox = 0;
  pb::Outcome outcome = pb::OUTCOME_MISSING_OUTPUT;  // Or DISK_FULL, or WORKER_ERROR.
  std::string message;
  pb::AttemptExit logs;  // Merged into AttemptExited::exit, which has only the short tails of a success.
};

// Optional, from PrepareAttempt until the outputs are stored.
struct UsageMeasured {
  SandboxId sandbox = 0;
  uint64_t disk_bytes = 0;  // Without puts and linked inputs.
  uint64_t put_bytes = 0;   // Of the puts that are stored or being stored.
  bool is_killed = false;   // The growth has exceeded the disk limit, and the host is killing the attempt.
};

// Optional. It may follow AttemptExited.
struct MemoryMeasured {
  SandboxId sandbox = 0;
  uint64_t memory_bytes = 0;
};

// Optional. The command has exited, and the attempt waits for `processes`. It may follow AttemptExited.
struct BackgroundProcessesChanged {
  SandboxId sandbox = 0;
  std::string processes;
};

// Optional, one at a time during PrepareAttempt and CollectOutputs, which wait for the answer: GrantDisk. The host is
// about to make a copy, with which the sandbox and the puts have `total_bytes`.
struct DiskRequested {
  SandboxId sandbox = 0;
  uint64_t total_bytes = 0;
  bool is_optional = false;  // The attempt can do without, so the request does not count towards its peak.
};

// Optional, like DiskRequested. The host would rather copy an input than link its replica. The scheduler has reserved
// no space for that, and the copy does not count towards the attempt's peak. It is charged until SandboxRemoved.
struct InputCopyRequested {
  SandboxId sandbox = 0;
  ObjectId input;
  uint64_t size_bytes = 0;
  uint64_t shared_copy_id = 0;  // Identifies a copy that is charged once for all its attempts. 0: a private copy.
  uint32_t space_divisor = 2;   // All copies may take 1/space_divisor of the unreserved space, and attempts the rest.
  uint64_t file_system_free_bytes = UINT64_MAX;  // Other programs may have left less than the disk limit.
};

// Optional. A task has changed the mode, owner or time of a replica that it has got as a link instead of a copy.
struct ReplicaAttributesChanged {
  ObjectId id;
};

// Optional. Another process has changed a linked input of this attempt, or has opened a replica for writing.
struct SharedInputWritten {
  SandboxId sandbox = 0;
};

struct SandboxRemoved {
  SandboxId sandbox = 0;
};

// Optional, at any rate.
struct DownloadProgressed {
  ObjectId id;
  uint64_t received_bytes = 0;
};

// Every byte has arrived and the checksum matches. The replica is not synced yet.
struct DownloadVerified {
  ObjectId id;
  bool is_stored = true;  // False if the file could not get its final name.
};

// The partial replica stays; after CAUSE_CORRUPT it is empty.
struct DownloadFailed {
  ObjectId id;
  uint64_t token = 0;  // From StartDownload. A failure with an outdated token is ignored.
  pb::FetchFailed::Cause cause = pb::FetchFailed::CAUSE_UNREACHABLE;
  std::string message;  // With StartDownload::source_url.
};

// The host no longer reads the order's replicas, and starts no further write for it.
struct OrderFinished {
  OrderKey order = 0;
  pb::StorageFinished::Failure failure = pb::StorageFinished::FAILURE_NONE;
  std::string message;
};

struct ProbeFinished {
  pb::ProbeFinished result;
};

struct ReplicaSynced {
  ObjectId id;
  bool succeeded = true;
  bool must_repeat = false;  // A promotion has lacked descriptors or space, and the cache copy is as it was.
};

// After a failure, the file may have either id.
struct ReplicaRenamed {
  ObjectId old_id;
  ObjectId id;
  bool succeeded = true;
  bool must_repeat = false;  // The file is as it was, under `old_id`.
};

// A complete replica is missing, unreadable, or fails its checksum. The state machine deletes and reports it.
struct ReplicaCorrupt {
  ObjectId id;
  // From VerifyReplica. The event is ignored if another download has replaced the replica since then. PrepareAttempt
  // needs none, because its inputs are pinned.
  std::optional<uint64_t> token;
  bool is_unreadable = false;  // The host keeps the file despite the delete, and reads it again.
};

struct StoredReplica {
  ObjectId id;
  ObjectContent content;
};

// Unreadable replicas have been verified after their deletes. The host repeats this until RestoreReplica.
struct ReplicasRecovered {
  std::vector<StoredReplica> replicas;
};

// The data port could not read a replica. The state machine has it verified.
struct ReplicaUnreadable {
  ObjectId id;
};

struct ReplicasDeleted {
  std::vector<ObjectId> ids;
};

struct JobDirectoryRemoved {
  JobId job = 0;
};

struct DiskScanned {
  std::vector<ObjectId> replicas;  // Complete and partial, as found at some time since ScanDisk.
  uint64_t stray_file_count = 0;   // Other files that the scan found and removed.
};

// Optional. The values go into the next heartbeat.
struct StatisticsUpdated {
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  uint64_t file_system_free_bytes = UINT64_MAX;
  uint64_t busy_us = 0;
  uint64_t removed_entry_count = 0;
};

// Optional. Replaces Config.environment.
struct EnvironmentChanged {
  std::string environment;
  uint64_t check_index = 0;  // Of the CheckEnvironment that it answers, if any.
};

// Optional. A periodic sync of a small file has started or returned.
struct DiskProbed {
  bool is_pending = false;
};

// SIGTERM, SIGINT or SIGHUP.
struct DrainRequested {};

// A line of --follow-time-limit.
struct TimeLimitChanged {
  TimeUs remaining_us = 0;
  bool starts_drain = false;  // The drain starts now, and may take all of `remaining_us`.
};

// With --follow-time-limit: the process was stopped for this long, which does not count towards its time limit.
struct ProcessResumed {
  TimeUs stopped_us = 0;
};

using Event = std::variant<Connected, Disconnected, FrameReceived, IdentitySaved, AttemptPrepared, AttemptExited,
                           PutStored, OutputsStored, OutputsFailed, UsageMeasured, MemoryMeasured, DiskRequested,
                           InputCopyRequested, ReplicaAttributesChanged, SharedInputWritten, SandboxRemoved,
                           DownloadProgressed, DownloadVerified, DownloadFailed, ReplicaSynced, ReplicaRenamed,
                           ReplicaCorrupt, ReplicaUnreadable, ReplicasDeleted, JobDirectoryRemoved, DiskScanned,
                           StatisticsUpdated, EnvironmentChanged, DiskProbed, DrainRequested, TimeLimitChanged,
                           ProcessResumed, BackgroundProcessesChanged, ProbeFinished, ReplicasRecovered, OrderFinished>;

}  // namespace handoff::worker
