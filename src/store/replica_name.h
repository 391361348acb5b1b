// The names of replica files within jobs/JOB/. They are the worker's only durable index.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/ids.h"

namespace handoff::worker {

struct ReplicaName {
  ObjectId id;
  std::optional<FileDigest> digest;  // Empty for a partial replica.
  bool is_cache = false;             // Requires a digest.

  bool operator==(const ReplicaName&) const = default;
};

// Returns OBJECT.ATTEMPT.SIZE.CHECKSUM, the same with .cache, or OBJECT.ATTEMPT.partial.
std::string format_replica_name(const ReplicaName& name);

// Accepts exactly the results of format_replica_name.
std::optional<ReplicaName> parse_replica_name(JobId job, const std::string& text);

}  // namespace handoff::worker
