#pragma once

#include <stop_token>

#include "fleet.h"

namespace handoff {

// Confirms the results of every job as they appear, without downloading them, until a stop is requested.
void run_emulated_collector(std::stop_token stop_token, const Fleet& fleet);

}  // namespace handoff
