// Evidence that an external input has changed since a job that did not declare it. Blocks on I/O.
#pragma once

#include <string>

#include "client/outside_records.h"

namespace handoff {

// Returns the present state of `path` in the form that releases up to 0.5.0 recorded.
RecordedFile read_recorded_form(const std::string& path);

}  // namespace handoff
