// The policy that the scheduler uses. docs/architecture.md describes it.
#pragma once

#include "scheduler/core/policy.h"

namespace handoff {

std::unique_ptr<Policy> make_default_policy(const Commands& commands);

}  // namespace handoff
