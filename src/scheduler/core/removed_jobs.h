#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "protocol/ids.h"

namespace handoff {

// The ids of the removed jobs, by the hash of the submit token. They stay forever, because a client may repeat a submit
// after any delay.
class RemovedJobs {
 public:
  struct Entry {
    uint64_t token_hash = 0;
    JobId id = 0;
  };
  using Chunks = std::vector<std::shared_ptr<const std::vector<Entry>>>;
  static constexpr size_t kChunkSize = 4096;

  void add_job(uint64_t token_hash, JobId id) {
    ids_[token_hash] = id;
    open_chunk_.push_back({token_hash, id});
    if (open_chunk_.size() == kChunkSize)
      full_chunks_.push_back(std::make_shared<const std::vector<Entry>>(std::exchange(open_chunk_, {})));
  }

  std::optional<JobId> find_job(uint64_t token_hash) const {
    const auto entry = ids_.find(token_hash);
    return entry == ids_.end() ? std::nullopt : std::optional(entry->second);
  }

  // Returns the entries in insertion order, for use on any thread. Copies fewer than kChunkSize of them.
  Chunks share_entries() const {
    Chunks chunks = full_chunks_;
    chunks.push_back(std::make_shared<const std::vector<Entry>>(open_chunk_));
    return chunks;
  }

 private:
  absl::btree_map<uint64_t, JobId> ids_;
  Chunks full_chunks_;
  std::vector<Entry> open_chunk_;
};

}  // namespace handoff
