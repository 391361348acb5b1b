#include "transfer/swarm_table.h"

namespace handoff {
namespace {

// A member claims again only when one of its ranges has arrived, which takes seconds on a slow link.
constexpr TimeUs kIdleTimeoutUs = 15 * kSecond;
constexpr size_t kMaxAnswerBytes = kMaxChunkBytes;

}  // namespace

std::string SwarmTable::claim_ranges(const pb::ClaimRanges& claim, TimeUs now_us) {
  Swarm& swarm = swarms_[{claim.job(), claim.object()}];
  swarm.claimed_at_us = now_us;
  std::string lines;
  uint32_t claimed_count = 0;
  for (uint64_t index = claim.offset() / kRangeBytes;
       index * kRangeBytes < claim.end_offset() && lines.size() < kMaxAnswerBytes; ++index) {
    if (!swarm.owners.contains(index) && claimed_count++ == claim.max_count()) break;
    lines += swarm.owners.try_emplace(index, claim.address()).first->second + '\n';
  }
  return lines;
}

void SwarmTable::expire_swarms(TimeUs now_us) {
  std::erase_if(swarms_, [&](const auto& entry) { return now_us - entry.second.claimed_at_us > kIdleTimeoutUs; });
}

}  // namespace handoff
