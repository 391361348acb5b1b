#include "protocol/task_spec.h"

#include <algorithm>

namespace handoff {
namespace {

using Strings = google::protobuf::RepeatedPtrField<std::string>;

std::string format_path_list(std::string_view prefix, const Strings& paths, int count, const Strings& labels) {
  std::string text;
  for (int index = 0; index < count; ++index) {
    text.append(prefix).append(paths[index]);
    if (index < labels.size() && !labels[index].empty()) text.append("\t").append(labels[index]);
    text.push_back('\n');
  }
  return text;
}

}  // namespace

std::string format_input_list(const pb::TaskSpec& spec) {
  return format_path_list("in/", spec.input_paths(), spec.input_paths_size(), spec.input_labels());
}

std::string format_output_list(const pb::TaskSpec& spec) {
  return format_path_list("out/", spec.output_names(), count_declared_outputs(spec), spec.output_labels());
}

std::vector<std::pair<const char*, std::string>> list_task_variables(const pb::TaskSpec& spec,
                                                                     const pb::AttemptId& id) {
  std::vector<std::pair<const char*, std::string>> variables = {
      {"HANDOFF_JOB_ID", std::to_string(id.job())},
      {"HANDOFF_ATTEMPT", std::to_string(id.attempt())},
      {"HANDOFF_TASK_NAME", spec.name()},
      {"HANDOFF_CPUS", std::to_string(std::max(spec.cpus(), 1U))}};
  if (!spec.hides_index()) variables.emplace_back("HANDOFF_TASK_INDEX", std::to_string(spec.index()));
  if (spec.memory_bytes() > 0) variables.emplace_back("HANDOFF_MEMORY", std::to_string(spec.memory_bytes()));
  return variables;
}

}  // namespace handoff
