#include "runtime/environment_monitor.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/file.h"
#include "protocol/environment.h"

namespace handoff::worker {
namespace {

namespace fs = std::filesystem;

struct SearchDirectory {
  std::string_view variable;
  std::string path;
  // The next three keep their values while the directory is missing.
  std::string real_path;
  fs::file_time_type listed_time;  // The modification time at the last listing.
  std::set<std::string> names;     // Of every entry that it has had, because `rm -r` deletes those first.
  bool exists = false;
  bool existed_at_start = false;
  bool existed_at_report = false;
};

// Returns whether another real path has replaced that of `directory`.
bool update_directory(SearchDirectory& directory) {
  std::error_code error;
  const std::string real_path = fs::canonical(directory.path, error);
  directory.exists = !error;
  if (error) return false;
  const std::string previous = std::exchange(directory.real_path, real_path);
  // A file that is created in the clock tick of a listing does not change the time again.
  const fs::file_time_type time = fs::last_write_time(real_path, error);
  const bool is_recent = !error && std::chrono::abs(fs::file_time_type::clock::now() - time) < std::chrono::seconds(2);
  if (std::exchange(directory.listed_time, time) != time || is_recent || previous != real_path) {
    for (std::string& name : list_directory(real_path).value_or(std::vector<std::string>()))
      directory.names.insert(std::move(name));
  }
  return !previous.empty() && previous != real_path;
}

// Whether a task may get another program or library without the first of `directories`, instead of failing.
bool has_fallback(std::span<const SearchDirectory> directories) {
  const SearchDirectory& first = directories.front();
  // The loader also searches directories that no variable lists.
  if (first.variable != "PATH") return !first.names.empty();
  return std::ranges::any_of(directories, [&](const SearchDirectory& later) {
    return later.variable == first.variable && later.real_path != first.real_path &&
           std::ranges::any_of(first.names, [&](const std::string& name) { return later.names.contains(name); });
  });
}

std::vector<SearchDirectory> list_search_directories() {
  std::vector<SearchDirectory> directories;
  for (const char* name : {"PATH", "LD_LIBRARY_PATH"}) {
    const char* const value = std::getenv(name);
    for (const absl::string_view path : absl::StrSplit(value != nullptr ? value : "", ':')) {
      if (path.empty() || path[0] != '/') continue;
      SearchDirectory& directory = directories.emplace_back();
      directory.variable = name;
      directory.path = std::string(path);
      update_directory(directory);
      directory.existed_at_start = directory.existed_at_report = directory.exists;
    }
  }
  return directories;
}

// Returns whether the change of `directories` needs a report. The outage of one without a fallback does not.
bool update_directories(std::vector<SearchDirectory>& directories) {
  bool has_changed = false;
  for (SearchDirectory& directory : directories) has_changed |= update_directory(directory);
  for (size_t index = 0; index < directories.size(); ++index) {
    const SearchDirectory& directory = directories[index];
    // The report of another directory may have included the outage of this one.
    has_changed |=
        directory.exists != directory.existed_at_report &&
        (directory.exists == directory.existed_at_start || has_fallback(std::span(directories).subspan(index)));
  }
  if (!has_changed) return false;
  for (SearchDirectory& directory : directories) directory.existed_at_report = directory.exists;
  return true;
}

}  // namespace

EnvironmentMonitor::EnvironmentMonitor(EventLoop& loop, std::string environment)
    : thread_([this, &loop, environment = std::move(environment)](const std::stop_token& stop_token) {
        watch_directories(stop_token, loop, environment);
      }) {}

void EnvironmentMonitor::request_check(uint64_t check_index) {
  const std::scoped_lock lock(mutex_);
  check_index_ = check_index;
  check_requested_.notify_one();
}

void EnvironmentMonitor::watch_directories(const std::stop_token& stop_token, EventLoop& loop,
                                           std::string environment) {
  constexpr auto kInterval = std::chrono::milliseconds(250);
  std::vector<SearchDirectory> directories = list_search_directories();
  uint64_t check_index = 0;
  // The first comparison covers the time since `environment` was hashed.
  for (bool has_changed = true;; has_changed = update_directories(directories)) {
    const std::string present = has_changed ? EnvironmentDigests::hash_own_environment().format_text() : environment;
    if (std::exchange(environment, present) != present || check_index != 0)
      loop.post_event(EnvironmentChanged{present, check_index});
    std::unique_lock lock(mutex_);
    check_requested_.wait_for(lock, stop_token, kInterval, [this] { return check_index_ != 0; });
    if (stop_token.stop_requested()) return;
    check_index = std::exchange(check_index_, 0);
  }
}

}  // namespace handoff::worker
