#include "store/replica_name.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <vector>

namespace handoff::worker {

std::string format_replica_name(const ReplicaName& name) {
  if (!name.digest) return fmt::format("{}.{}.partial", name.id.object, name.id.attempt);
  return fmt::format("{}.{}.{}.{}{}", name.id.object, name.id.attempt, name.digest->size_bytes,
                     format_checksum(name.digest->checksum), name.is_cache ? ".cache" : "");
}

std::optional<ReplicaName> parse_replica_name(JobId job, const std::string& text) {
  const std::vector<absl::string_view> fields = absl::StrSplit(text, '.');
  ReplicaName name{.id = {.job = job}};
  if (fields.size() < 3 || !absl::SimpleAtoi(fields[0], &name.id.object) ||
      !absl::SimpleAtoi(fields[1], &name.id.attempt)) {
    return std::nullopt;
  }
  uint64_t size_bytes = 0;
  absl::uint128 checksum;
  if (fields.size() >= 4 && absl::SimpleAtoi(fields[2], &size_bytes) && absl::SimpleHexAtoi(fields[3], &checksum)) {
    name.digest = FileDigest{size_bytes, {absl::Uint128Low64(checksum), absl::Uint128High64(checksum)}};
    name.is_cache = fields.size() > 4;
  }
  if (format_replica_name(name) != text) return std::nullopt;
  return name;
}

}  // namespace handoff::worker
