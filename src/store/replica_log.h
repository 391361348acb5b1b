// A write-ahead log that makes a batch of small replicas durable with one sync. See journal/output-syncing.md.
//
// A segment is the file jobs/JOB/RANDOM.log. Each record is the line "JOB/REPLICA_NAME" and then the replica's bytes,
// whose size and checksum are part of that name.
#pragma once

#include <list>
#include <span>
#include <string>
#include <vector>

#include "store/replica_store.h"

namespace handoff::worker {

inline constexpr std::string_view kLogSuffix = ".log";

// Not thread-safe.
class ReplicaLog {
 public:
  // The segments never have more than `capacity_bytes` in total.
  ReplicaLog(ReplicaStore& store, uint64_t capacity_bytes) : store_(store), capacity_bytes_(capacity_bytes) {}

  // Makes the small replicas among `ids` durable. Returns the others, including those that could not be logged.
  std::vector<ObjectId> append_replicas(std::span<const ObjectId> ids);

  // Removes the segments that are old or in excess, or all of them, after syncing the replicas that still exist.
  // If that sync fails for a replica, its segment stays until the replica is deleted.
  void checkpoint_segments(bool includes_all);

  bool is_empty() const { return segments_.empty(); }

 private:
  struct Segment {
    JobId job = 0;
    std::string path;
    FileDescriptor file;  // Closed once the segment takes no more records.
    TimeUs created_at_us = 0;
    uint64_t size_bytes = 0;
    std::vector<ObjectId> ids;
    bool has_failed_sync = false;  // Of `ids`, which then lists only the replicas that the segment must outlive.
  };

  // Appends the record unless the replica is large or unreadable, or the log is full.
  bool encode_record(const ObjectId& id, std::string& records);
  // Returns whether every replica of the segment is synced or deleted.
  bool sync_segment_replicas(Segment& segment);
  absl::StatusOr<Segment*> get_open_segment(JobId job);
  absl::Status append_records(JobId job, const std::string& records, std::span<const ObjectId> ids);

  ReplicaStore& store_;
  const uint64_t capacity_bytes_;
  uint64_t size_bytes_ = 0;      // Of the segments and of the records that are encoded for them.
  std::list<Segment> segments_;  // Oldest first.
};

// Rewrites the replicas of a segment in its directory, without a sync. Stops at the first damaged record, which was
// never reported as durable. Adds to `unwritten_records` those for which the file system has no space.
absl::Status replay_log_segment(JobId job, const std::filesystem::path& path, LogRecords& unwritten_records);

}  // namespace handoff::worker
