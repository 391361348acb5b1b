// Lists the absolute paths that a task has in its cells, its `env` and its command.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "job/external_inputs.h"
#include "job/job_graph.h"

namespace handoff {

class NamedPaths {
 public:
  explicit NamedPaths(const JobGraph& graph) : graph_(graph) {}

  // Calls function(variable, path, is_column), as in ExternalChange, for each absolute path that `task` gets.
  void for_each_path(TaskIndex task, absl::FunctionRef<void(std::string_view, std::string_view, bool)> function) {
    graph_.for_each_column(task, [&](std::string_view name, std::string_view value) {
      if (value.starts_with('/')) function(name, value, true);
    });
    for_each_environment_path(graph_.get_environment_list(task),
                              [&](std::string_view name, std::string_view path) { function(name, path, false); });
    const auto [entry, is_new] = command_paths_.try_emplace(graph_.get_data().get_template(task).arguments);
    if (is_new) entry->second = list_command_paths(graph_.get_argument_list(task));
    for (const std::string_view path : entry->second) function(path, path, false);
  }

 private:
  const JobGraph& graph_;
  absl::flat_hash_map<StringId, std::set<std::string_view>> command_paths_;  // By TaskTemplate::arguments.
};

}  // namespace handoff
