#include "protocol/confirmation_code.h"

#include <fmt/format.h>

#include "base/checksum.h"

namespace handoff {

std::string compute_confirmation_code(const pb::ClusterRecord& cluster) {
  const std::string mark = fmt::format("{} {} {} {}", cluster.cluster_id(), cluster.conflicting_worker_id(),
                                       cluster.conflict_position(), cluster.outdated_error());
  return fmt::format("{:08x}", static_cast<uint32_t>(hash_bytes(mark).low));
}

}  // namespace handoff
