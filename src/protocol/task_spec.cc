#include "protocol/task_spec.h"

#include <absl/strings/ascii.h>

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

bool contains_word(std::string_view text, std::string_view word) {
  const auto is_letter = [&](size_t index) { return index < text.size() && absl::ascii_isalpha(text[index]); };
  for (size_t start = 0; (start = text.find(word, start)) != std::string_view::npos; ++start) {
    if (!is_letter(start - 1) && !is_letter(start + word.size())) return true;
  }
  return false;
}

}  // namespace

bool names_program(const pb::TaskSpec& spec, std::span<const std::string_view> programs) {
  return std::ranges::any_of(spec.arguments(), [&](const std::string& argument) {
    return std::ranges::any_of(programs, [&](std::string_view program) { return contains_word(argument, program); });
  });
}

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
      {"HANDOFF_TASK_INDEX", std::to_string(spec.index())},
      {"HANDOFF_CPUS", std::to_string(std::max(spec.cpus(), 1U))}};
  if (spec.memory_bytes() > 0) variables.emplace_back("HANDOFF_MEMORY", std::to_string(spec.memory_bytes()));
  return variables;
}

}  // namespace handoff
