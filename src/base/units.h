// Sizes and durations as users type and read them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/status.h"

namespace handoff {

// Parses "6GiB", "1.5 gb" or "4096" into bytes. KB, MB, GB, TB and PB are powers of 1000; KiB to PiB and the bare
// letters K to P are powers of 1024. Letter case is ignored.
absl::StatusOr<uint64_t> parse_size(std::string_view text);

// Parses "90s", "1.5h" or "1h30m" into microseconds. The units are ms, s, m (or min), h and d. A bare number is
// seconds.
absl::StatusOr<TimeUs> parse_duration(std::string_view text);

// Returns text such as "512 B" or "6.0 GiB".
std::string format_size(uint64_t size_bytes);

// Returns text such as "250ms", "12.5s", "3m05s" or "2h10m".
std::string format_duration(TimeUs duration_us);

}  // namespace handoff
