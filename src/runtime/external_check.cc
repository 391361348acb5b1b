#include "runtime/external_check.h"

#include <fmt/format.h>

#include "base/shortage.h"
#include "protocol/task_spec.h"
#include "storage/container_image.h"
#include "storage/source_version.h"
#include "storage/url.h"

namespace handoff::worker {
namespace {

std::optional<pb::AttemptExit> check_directory_image(const pb::VersionedSource& image, std::string_view phase) {
  const absl::StatusOr<std::string> version = read_image_version(image.location());
  if (version.ok() && *version == image.version()) return std::nullopt;
  pb::AttemptExit exit;
  if (version.ok()) {
    exit.set_outcome(pb::OUTCOME_SOURCE_CHANGED);
    exit.set_message(fmt::format("container {} has changed since the submit: it has version={} {} instead of {}",
                                 image.location(), *version, phase, image.version()));
  } else {
    exit.set_outcome(absl::IsUnavailable(version.status()) || is_shortage(version.status())
                         ? pb::OUTCOME_STORAGE_UNAVAILABLE
                         : pb::OUTCOME_CONTAINER_UNAVAILABLE);
    exit.set_message(fmt::format("cannot use container {}: {}", image.location(), get_message(version.status())));
  }
  return exit;
}

}  // namespace

std::optional<pb::AttemptExit> check_external_inputs(Storage& storage, const pb::TaskSpec& spec,
                                                     std::string_view phase) {
  if (is_directory_image(spec.container())) {
    if (std::optional<pb::AttemptExit> exit = check_directory_image(spec.container(), phase)) return exit;
  }
  if (spec.external_inputs().empty()) return std::nullopt;
  std::vector<std::string> locations;
  for (const pb::ExternalInput& input : spec.external_inputs()) locations.push_back(input.source().location());
  const std::vector<absl::StatusOr<pb::VersionedSource>> sources = read_source_versions(storage, locations);
  for (int index = 0; index < spec.external_inputs_size(); ++index) {
    const pb::ExternalInput& input = spec.external_inputs(index);
    const absl::StatusOr<pb::VersionedSource>& source = sources[index];
    const std::string version = source.ok() ? format_external_version(*source) : std::string(kAbsentVersion);
    pb::AttemptExit exit;
    if (!source.ok() && !absl::IsNotFound(source.status())) {
      exit.set_outcome(absl::IsUnavailable(source.status()) ? pb::OUTCOME_STORAGE_UNAVAILABLE : pb::OUTCOME_FAILED);
      exit.set_message(
          fmt::format("cannot check input external/{} {}: {}", input.name(), phase, get_message(source.status())));
      return exit;
    }
    // The graphs of release 0.6.0 have an ETag without the size.
    if (version == input.source().version() || (source.ok() && source->version() == input.source().version())) continue;
    exit.set_outcome(pb::OUTCOME_SOURCE_CHANGED);
    exit.set_message(fmt::format("input external/{} has changed since the submit: {} has version={} {} instead of {}",
                                 input.name(), describe_url(locations[index]), version, phase,
                                 input.source().version()));
    return exit;
  }
  return std::nullopt;
}

}  // namespace handoff::worker
