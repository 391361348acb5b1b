// The trace lines for a worker's events and effects.
#pragma once

#include <string>

#include "worker/effects.h"

namespace handoff::simulation {

std::string describe_event(const worker::Event& event);
std::string describe_effect(const worker::Effect& effect);

}  // namespace handoff::simulation
