// Modification times of files, in nanoseconds since 1970.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstdint>

namespace handoff {

inline constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

// The result is at least 1, because 0 stands for an unknown time, and saturates in the year 2262.
inline int64_t get_modification_time(const struct stat& status) {
  const int64_t seconds = std::clamp<int64_t>(status.st_mtim.tv_sec, -1, INT64_MAX / kNanosecondsPerSecond - 1);
  return std::max<int64_t>(seconds * kNanosecondsPerSecond + status.st_mtim.tv_nsec, 1);
}

// Returns the argument of utimensat(2) that sets the access and modification times. An unknown time changes neither.
inline std::array<timespec, 2> make_file_times(int64_t time_ns) {
  const timespec time = time_ns > 0 ? timespec{time_ns / kNanosecondsPerSecond, time_ns % kNanosecondsPerSecond}
                                    : timespec{0, UTIME_OMIT};
  return {time, time};
}

// These ignore errors: a file system may refuse to set times, and the bytes are right without them.
inline void set_modification_time(int descriptor, int64_t time_ns) {
  ::futimens(descriptor, make_file_times(time_ns).data());
}
inline void set_modification_time(const char* path, int64_t time_ns) {
  ::utimensat(AT_FDCWD, path, make_file_times(time_ns).data(), AT_SYMLINK_NOFOLLOW);
}

}  // namespace handoff
