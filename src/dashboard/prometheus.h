#pragma once

#include <string>

#include "dashboard/sample.h"

namespace handoff {

// Returns `sample` in the Prometheus text format, version 0.0.4. Only live jobs have series of their own.
std::string format_prometheus_metrics(const Sample& sample);

}  // namespace handoff
