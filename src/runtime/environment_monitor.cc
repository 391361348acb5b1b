#include "runtime/environment_monitor.h"

#include <absl/strings/str_split.h>

#include <cstdlib>
#include <filesystem>
#include <map>
#include <utility>

#include "base/sleep.h"
#include "protocol/environment.h"

namespace handoff::worker {
namespace {

// Updates the last real path of each directory of the search paths, and returns whether one has replaced another. A
// directory that is missing keeps its entry, so that an outage of a file system is no change.
bool update_real_paths(std::map<std::string, std::string>& real_paths) {
  bool has_changed = false;
  for (const char* name : {"PATH", "LD_LIBRARY_PATH"}) {
    const char* const value = std::getenv(name);
    for (const absl::string_view directory : absl::StrSplit(value != nullptr ? value : "", ':')) {
      if (directory.empty() || directory[0] != '/') continue;
      std::error_code error;
      const std::string real_path = std::filesystem::canonical(std::string(directory), error);
      if (error) continue;
      const std::string previous = std::exchange(real_paths[std::string(directory)], real_path);
      has_changed |= !previous.empty() && previous != real_path;
    }
  }
  return has_changed;
}

}  // namespace

std::jthread start_environment_monitor(EventLoop& loop, std::string environment) {
  return std::jthread([&loop, environment = std::move(environment)](const std::stop_token& stop_token) mutable {
    constexpr TimeUs kIntervalUs = 250 * kMillisecond;
    std::map<std::string, std::string> real_paths;
    update_real_paths(real_paths);
    // The first comparison covers the time since `environment` was hashed.
    for (bool has_changed = true;; has_changed = update_real_paths(real_paths)) {
      const std::string present = has_changed ? EnvironmentDigests::hash_own_environment().format_text() : environment;
      if (std::exchange(environment, present) != present) loop.post_event(EnvironmentChanged{present});
      if (!sleep_unless_stopped(stop_token, kIntervalUs)) return;
    }
  });
}

}  // namespace handoff::worker
