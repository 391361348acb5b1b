// Compares the external inputs of a task with the versions that its fingerprint covers.
#pragma once

#include <optional>
#include <string_view>

#include "protocol/common.pb.h"

namespace handoff {
class Storage;
}

namespace handoff::worker {

// Returns the exit of an attempt of `spec` if an input or an image directory has another version, or if that cannot be
// found out. `phase`, such as "before the command", is for the message. Blocks, and a CancellationScope cancels it.
std::optional<pb::AttemptExit> check_external_inputs(Storage& storage, const pb::TaskSpec& spec,
                                                     std::string_view phase);

}  // namespace handoff::worker
