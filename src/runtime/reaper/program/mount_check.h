// Verifies that a container has the worker's files at its mount points. See journal/bug-container-has-other-mounts.md.
#pragma once

#include "runtime/reaper/protocol.h"

namespace handoff::reaper {

// Returns a mount point that differs from `mounts`, or null. `paths` has one element for each of those.
const char* find_unexpected_mount(std::span<const ExpectedMount> mounts, const char* const* paths);

}  // namespace handoff::reaper
