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
  if (spec.has_import_source()) return {.output_sizes = {spec.import_source().size_bytes()}};
  int index = 2;
  for (; index + 1 < spec.arguments_size() && spec.arguments(index).starts_with("--"); index += 2) {
    const std::string& option = spec.arguments(index);
    const std::string& value = spec.arguments(index + 1);
    if (option == "--sleep-ms") command.sleep_us = parse_number(value) * kMillisecond;
    if (option == "--fail-attempts") command.fail_attempts = parse_number(value);
    if (option == "--random-outputs") command.random_outputs = parse_number(value);
    if (option == "--put-count") command.put_count = parse_number(value);
    if (option == "--absent-percent") command.absent_percent = parse_number(value);
    if (option == "--memory-gib") command.memory_bytes = parse_number(value) << 30;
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

JobCosts compute_costs(const JobGraph& graph, const HardwareSettings& hardware) {
  JobCosts costs = {std::vector<double>(graph.get_task_count()), std::vector<uint64_t>(graph.get_object_count())};
  double sleep_seconds = 0, total_seconds = 0;
  for (const UploadRecord& upload : graph.get_uploads()) {
    if (!graph.get_consumers(upload.object).empty()) {
      costs.object_bytes[upload.object] = graph.get_upload_content(upload.object).size_bytes;
    }
  }
  for (const TaskIndex task : graph.get_topological_order()) {
    if (graph.get_settings(task).is_upload) continue;
    const TaskCommand command = parse_task_command(graph, task);
    std::ranges::copy(command.output_sizes, costs.object_bytes.begin() + graph.get_first_output(task));
    double& seconds = costs.run_seconds[task] = (command.sleep_us + hardware.spawn_us / 2) / 1e6;
    for (const ObjectIndex input : graph.get_inputs(task)) {
      seconds += costs.object_bytes[input] / hardware.read_bytes_per_second;
    }
    for (const uint64_t size_bytes : command.output_sizes) seconds += size_bytes / hardware.write_bytes_per_second;
    sleep_seconds += command.sleep_us / 1e6;
    total_seconds += seconds;
  }
  if (total_seconds > 0) costs.sleep_share = sleep_seconds / total_seconds;
  return costs;
}

}  // namespace handoff::simulation
