// The contents of one simulated worker directory.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>

#include "protocol/ids.h"
#include "worker/effects.h"

namespace handoff::simulation {

// A checksum stands for the bytes that have it.
struct ReplicaFile {
  ObjectContent content;
  uint64_t stored_bytes = 0;
  bool is_complete = false;
  bool is_synced = false;
  bool is_corrupt = false;
  bool is_cache = false;  // Stored as a cache copy and not promoted.
};

struct WorkerDisk {
  // Returns a file with the bytes of `content`, preferably a complete one, or null.
  const ReplicaFile* find_file(JobId job, ObjectIndex object, const ObjectContent& content) const {
    const ReplicaFile* found = nullptr;
    for (auto entry = files.lower_bound({job, object, 0});
         entry != files.end() && entry->first.job == job && entry->first.object == object; ++entry) {
      if (entry->second.content == content && (!found || entry->second.is_complete)) found = &entry->second;
    }
    return found;
  }

  worker::Identity identity;
  absl::btree_map<ObjectId, ReplicaFile> files;
  absl::btree_set<JobId> job_directories;
};

}  // namespace handoff::simulation
