#pragma once

#include <map>
#include <string>

#include "transfer/disk_block.h"
#include "transfer/wire.h"

namespace handoff {

// A large object is requested in aligned ranges of this size.
inline constexpr uint64_t kRangeBytes = 2 * kMaxBlockBytes;

// What the origin of a swarm knows: the first member to claim a range is its owner, which downloads it from the origin
// and serves it to the others. A slow member falls behind, and so owns nothing. Not thread-safe.
class SwarmTable {
 public:
  // Returns the answer that pb::ClaimRanges describes.
  std::string claim_ranges(const pb::ClaimRanges& claim, TimeUs now_us);
  // Forgets the swarms without a recent claim, whose members may have deleted their replicas.
  void expire_swarms(TimeUs now_us);

 private:
  struct Swarm {
    std::map<uint64_t, std::string> owners;  // By offset / kRangeBytes.
    TimeUs claimed_at_us = 0;
  };

  std::map<std::pair<JobId, ObjectIndex>, Swarm> swarms_;
};

}  // namespace handoff
