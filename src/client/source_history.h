// Evidence that an external input has not changed since a job that did not declare it. Blocks on I/O.
#pragma once

#include <cstdint>
#include <string>

#include "client/outside_records.h"

namespace handoff {

class Storage;

// Returns the latest time, since 1970, at which `location` may have got its present content or have been deleted, or
// INT64_MAX if that is unknown. For a path, it covers the symbolic links that lead there, and everything below it.
int64_t read_source_change_time_ns(Storage& storage, const std::string& location);

// Returns the present state of `path` in the form that releases up to 0.5.0 recorded.
RecordedFile read_recorded_form(const std::string& path);

}  // namespace handoff
