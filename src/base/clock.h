#pragma once

#include <time.h>

#include <cstdint>

namespace handoff {

using TimeUs = int64_t;  // Microseconds on a monotonic clock that counts suspended time.

inline constexpr TimeUs kMillisecond = 1000;
inline constexpr TimeUs kSecond = 1000 * kMillisecond;

inline double to_seconds(TimeUs duration_us) { return static_cast<double>(duration_us) / kSecond; }
inline TimeUs to_microseconds(double seconds) { return static_cast<TimeUs>(seconds * kSecond); }

inline TimeUs read_clock_us(clockid_t clock) {
  timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec / 1000;
}

// Reads CLOCK_BOOTTIME, which all processes of a machine share.
inline TimeUs get_time_us() { return read_clock_us(CLOCK_BOOTTIME); }

// Reads the wall clock, which can jump. For display only.
inline int64_t get_unix_time_ms() { return read_clock_us(CLOCK_REALTIME) / kMillisecond; }

}  // namespace handoff
