#include "simulation/task_command.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/check.h"
#include "protocol/worker.pb.h"

namespace handoff::simulation {
namespace {

uint64_t parse_number(const std::string& text) {
  uint64_t number = 0;
  HANDOFF_CHECK(absl::SimpleAtoi(text, &number), "expected a number in a task's command, got '{}'", text);
  return number;
}

}  // namespace

TaskCommand parse_task_command(const pb::TaskSpec& spec) {
  TaskCommand command;
  int index = 2;
  for (; index + 1 < spec.arguments_size() && spec.arguments(index).starts_with("--"); index += 2) {
    const std::string& option = spec.arguments(index);
    const std::string& value = spec.arguments(index + 1);
    if (option == "--sleep-ms") command.sleep_us = parse_number(value) * kMillisecond;
    if (option == "--fail-attempts") command.fail_attempts = parse_number(value);
    if (option == "--random-outputs") command.random_outputs = parse_number(value);
    if (option == "--put-count") command.put_count = parse_number(value);
  }
  const auto& names = spec.output_names();
  command.output_sizes.resize(names.size());
  for (int output = 0; index < spec.arguments_size(); ++index, ++output) {
    const std::string& argument = spec.arguments(index);
    const size_t separator = argument.rfind(':');
    const std::string_view name = std::string_view(argument).substr(0, separator);
    if (output >= names.size() || names[output] != name) output = std::ranges::find(names, name) - names.begin();
    HANDOFF_CHECK(separator != std::string::npos && output < names.size(),
                  "task {}: expected OUTPUT:BYTES with a declared output, got '{}'", spec.name(), argument);
    command.output_sizes[output] = parse_number(argument.substr(separator + 1));
  }
  return command;
}

TaskCommand parse_task_command(const JobGraph& graph, TaskIndex task) {
  pb::Assign assign;
  graph.build_task_spec(task, assign.mutable_spec(), assign.mutable_input_objects());
  return parse_task_command(assign.spec());
}

}  // namespace handoff::simulation
