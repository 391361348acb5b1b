#include "client/result_times.h"

#include <algorithm>
#include <chrono>
#include <ranges>

#include "base/file_time.h"
#include "client/result_store.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

// A task that runs again must stay older than the kept results that descend from it, though newer than its own inputs.
std::vector<int64_t> compute_time_limits(const JobGraph& graph, const ResumePlan& plan,
                                         const std::map<ObjectIndex, ObjectContent>& kept_contents,
                                         const std::vector<int64_t>& min_limits_ns) {
  std::vector<int64_t> limits_ns(graph.get_task_count(), INT64_MAX);
  bool has_limit = false;
  for (const TaskIndex task : std::views::reverse(graph.get_topological_order())) {
    int64_t& limit_ns = limits_ns[task];
    limit_ns = std::max(limit_ns, min_limits_ns[task]);
    int64_t oldest_ns = INT64_MAX;
    if (limit_ns != INT64_MAX) {
      has_limit |= !plan.get_kept_tasks()[task] && !graph.get_settings(task).is_upload;
      oldest_ns = limit_ns - graph.get_output_count(task) * kOutputTimeStepNs;
    }
    for (const ObjectIndex object : graph.get_outputs(task)) {
      if (plan.is_kept(object) && !kept_contents.at(object).is_absent)
        oldest_ns = std::min(oldest_ns, kept_contents.at(object).modified_at_ns - kOutputTimeStepNs);
    }
    for (const ObjectIndex input : graph.get_inputs(task)) {
      int64_t& producer_limit_ns = limits_ns[graph.get_producer(input)];
      producer_limit_ns = std::min(producer_limit_ns, oldest_ns);
    }
  }
  if (!has_limit) limits_ns.clear();
  return limits_ns;
}

// Returns the birth time of the result `path`, which chmod, chown and ln leave unchanged, or 0 if the file system lacks
// it.
int64_t get_delivery_time_ns(const fs::path& path) {
  struct statx status;
  if (::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BTIME, &status) != 0 ||
      !(status.stx_mask & STATX_BTIME)) {
    return 0;
  }
  return status.stx_btime.tv_sec * kNanosecondsPerSecond + status.stx_btime.tv_nsec;
}

}  // namespace

ResultTimes plan_result_times(const JobGraph& graph, const ResumePlan& plan, const fs::path& results_directory,
                              std::map<ObjectIndex, ObjectContent>* kept_contents) {
  ResultTimes times;
  // The time of an upload or a kept result, and the earliest possible one of any other object.
  std::vector<int64_t> object_times_ns(graph.get_object_count());
  // A result that followed an input into the future would stay newer than those that are made from it later.
  const int64_t now_ns = std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  for (const UploadRecord& upload : graph.get_uploads())
    object_times_ns[upload.object] = std::min(upload.modified_at_ns, now_ns);
  std::vector<int64_t> min_limits_ns(graph.get_task_count());
  std::vector<std::pair<int64_t, ObjectIndex>> kept_outputs;
  for (const TaskIndex task : graph.get_topological_order()) {
    if (graph.get_settings(task).is_upload) continue;
    int64_t previous_ns = 0;
    for (const ObjectIndex input : graph.get_inputs(task)) previous_ns = std::max(previous_ns, object_times_ns[input]);
    previous_ns = std::min(previous_ns, INT64_MAX / 2);  // Prevents overflow.
    min_limits_ns[task] = previous_ns + graph.get_output_count(task) * kOutputTimeStepNs;
    kept_outputs.clear();
    for (const ObjectIndex object : graph.get_outputs(task)) {
      object_times_ns[object] = min_limits_ns[task];
      if (plan.is_kept(object) && !kept_contents->at(object).is_absent)
        kept_outputs.emplace_back(kept_contents->at(object).modified_at_ns, object);
    }
    std::ranges::sort(kept_outputs);
    for (auto [time_ns, object] : kept_outputs) {
      if (time_ns < previous_ns) {
        // A result that was older already at its delivery got its time from its task, as by tar.
        const std::string path = graph.get_object_name(object);
        if (results_directory.empty() || get_delivery_time_ns(results_directory / path) <= previous_ns) {
          time_ns = previous_ns += kOutputTimeStepNs;
          times.raised_times_ns[path] = kept_contents->at(object).modified_at_ns = time_ns;
        }
      }
      object_times_ns[object] = time_ns;
    }
  }
  times.limits_ns = compute_time_limits(graph, plan, *kept_contents, min_limits_ns);
  return times;
}

std::string set_result_times(const fs::path& results_directory, const Manifest& manifest,
                             const std::map<std::string, int64_t>& times_ns) {
  std::vector<uint64_t> versions;
  for (const auto& [name, time_ns] : times_ns) {
    const fs::path path = results_directory / name;
    const auto record = manifest.results.find(name);
    if (record == manifest.results.end()) continue;
    const auto hash_present_version = [&] {
      return hash_version(read_file_version(path).value_or(FileVersion{}).stamp, record->second.content);
    };
    const bool is_known = manifest.versions.contains(hash_present_version());
    set_modification_time(path.c_str(), time_ns);
    std::error_code error;
    for (fs::recursive_directory_iterator entry(path, error); entry != end(entry); entry.increment(error))
      set_modification_time(entry->path().c_str(), time_ns);
    if (is_known) versions.push_back(hash_present_version());
  }
  return format_versions_line(std::move(versions));
}

}  // namespace handoff
