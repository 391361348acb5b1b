// Keeps every output newer than its inputs across a resume. Tools compare the times of a file and its index.
#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "client/resume_plan.h"

namespace handoff {

struct ResultTimes {
  std::vector<int64_t> limits_ns;  // Empty, or JobGraph::get_output_time_limit_ns of each task.
  // By TASK/OUTPUT, the new modification times of the kept results that an input has become newer than.
  std::map<std::string, int64_t> raised_times_ns;
};

// Also raises the times in `kept_contents`, which has the results that `plan` keeps. Changes no file.
// Without a `results_directory`, only the copies on the workers get the raised times.
ResultTimes plan_result_times(const JobGraph& graph, const ResumePlan& plan,
                              const std::filesystem::path& results_directory,
                              std::map<ObjectIndex, ObjectContent>* kept_contents);

// Applies ResultTimes::raised_times_ns, also to the entries of directories. That changes the versions of those results,
// so it returns the line that replaces those which `manifest` knows.
std::string set_result_times(const std::filesystem::path& results_directory, const Manifest& manifest,
                             const std::map<std::string, int64_t>& times_ns);

}  // namespace handoff
