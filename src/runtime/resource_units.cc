#include "runtime/resource_units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

namespace handoff::worker {
namespace {

constexpr char kGpuResource[] = "gpu";
constexpr char kGpuVariable[] = "CUDA_VISIBLE_DEVICES";
constexpr uint32_t kMaxUnitCount = 65536;

bool is_resource_name(const std::string& name) {
  return !name.empty() && absl::ascii_islower(name[0]) && std::ranges::all_of(name, [](char character) {
    return absl::ascii_islower(character) || absl::ascii_isdigit(character) || character == '_';
  });
}

}  // namespace

absl::StatusOr<ResourceCounts> parse_resource_counts(const std::vector<std::string>& assignments) {
  ResourceCounts counts;
  for (const std::string& assignment : assignments) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(assignment, absl::MaxSplits('=', 1));
    uint32_t count = 0;
    if (!is_resource_name(parts.first) || !absl::SimpleAtoi(parts.second, &count) || count > kMaxUnitCount) {
      return absl::InvalidArgumentError(
          fmt::format("--resource {} is not NAME=COUNT, with a name that matches [a-z][a-z0-9_]* and a count up to {}",
                      assignment, kMaxUnitCount));
    }
    if (!counts.emplace(parts.first, count).second) {
      return absl::InvalidArgumentError(fmt::format("--resource {} is given twice", parts.first));
    }
  }
  std::erase_if(counts, [](const auto& entry) { return entry.second == 0; });
  return counts;
}

absl::StatusOr<ResourceUnits> ResourceUnits::create(const ResourceCounts& counts) {
  ResourceUnits result;
  for (const auto& [resource, count] : counts) {
    std::vector<std::string> names;
    if (const char* devices = std::getenv(kGpuVariable); devices != nullptr && resource == kGpuResource) {
      names = absl::StrSplit(devices, ',', absl::SkipEmpty());
      if (names.size() < count) {
        return absl::InvalidArgumentError(
            fmt::format("--resource gpu={} exceeds the devices in {}={}", count, kGpuVariable, devices));
      }
    }
    for (uint32_t index = 0; index < count; ++index) {
      result.units_[resource].push_back({names.empty() ? std::to_string(index) : names[index]});
    }
  }
  return result;
}

std::map<std::string, std::string> ResourceUnits::acquire_units(SandboxId owner, const pb::TaskSpec& spec) {
  std::map<std::string, std::string> variables;
  // A task that has not asked for a GPU must not use that of another.
  if (units_.contains(kGpuResource)) variables[kGpuVariable] = "";
  for (const pb::ResourceCount& request : spec.resources()) {
    std::vector<std::string_view> names;
    for (Unit& unit : units_.at(request.name())) {
      if (unit.owner != 0 || names.size() == request.count()) continue;
      unit.owner = owner;
      names.push_back(unit.name);
    }
    const std::string value = fmt::format("{}", fmt::join(names, ","));
    variables["HANDOFF_RESOURCE_" + absl::AsciiStrToUpper(request.name())] = value;
    if (request.name() == kGpuResource) variables[kGpuVariable] = value;
  }
  return variables;
}

void ResourceUnits::release_units(SandboxId owner) {
  for (auto& [resource, units] : units_) {
    for (Unit& unit : units) unit.owner = unit.owner == owner ? 0 : unit.owner;
  }
}

}  // namespace handoff::worker
