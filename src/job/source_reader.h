// Reads the versions of paths and URLs for a submit, which must end even if a mount hangs.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "storage/source_version.h"

namespace handoff {

// Like read_source_versions, but child processes read the paths and file:// URLs. A thread would not do: one in an
// uninterruptible call, as on a FUSE mount, keeps its process from exiting.
std::vector<absl::StatusOr<pb::VersionedSource>> read_versions_for_submit(Storage& storage,
                                                                          std::span<const std::string> locations,
                                                                          TimeUs mount_timeout_us = kMountTimeoutUs,
                                                                          SourceUse use = SourceUse::kExternal);

}  // namespace handoff
