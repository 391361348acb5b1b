// Keeps every output newer than its inputs across a resume. Tools compare the times of a file and its index.
#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "client/resume_plan.h"

namespace handoff {

struct ResultTimes {
  std::vector<int64_t> limits_ns;  // Empty, or JobGraph::get_output_time_limit_ns of each task.
  // By path, the new modification times of the kept results that an input has become newer than.
  std::map<std::filesystem::path, int64_t> raised_times_ns;
};

// Also raises the times in `kept_contents`, which has the results that `plan` keeps. Changes no file.
ResultTimes plan_result_times(const JobGraph& graph, const ResumePlan& plan,
                              const std::filesystem::path& results_directory,
                              std::map<ObjectIndex, ObjectContent>* kept_contents);

// Applies ResultTimes::raised_times_ns, also to the entries of directories.
void set_result_times(const std::map<std::filesystem::path, int64_t>& times_ns);

}  // namespace handoff
