// The exit statuses of the processes that a command leaves in a PID namespace of its own, where the worker cannot reap
// them. See journal/bug-container-hides-writers.md.
#pragma once

#include <optional>

#include "runtime/background_waiter.h"
#include "runtime/sandbox.h"

namespace handoff::worker {

// Creates the program .handoff/reaper, which the ContainerShell starts, and the file for its records.
absl::Status install_container_reaper(const Sandbox& sandbox, const DiskClaim& claim_disk);

// Applies the rules of the BackgroundWaiter, as far as the records allow. To be called when the container has ended.
std::optional<TaskError> find_failed_container_orphan(const Sandbox& sandbox);

}  // namespace handoff::worker
