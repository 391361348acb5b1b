// The policy that the scheduler uses. docs/architecture.md describes it.
#pragma once

#include "scheduler/core/policy.h"
#include "scheduler/model/oracle.h"

namespace handoff {

// `oracle` must outlive the policy.
std::unique_ptr<Policy> make_default_policy(const Commands& commands, const Oracle* oracle = nullptr);

}  // namespace handoff
