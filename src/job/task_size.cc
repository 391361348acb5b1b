#include "job/task_size.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "job/job_error.h"
#include "job/job_limits.h"
#include "job/names.h"

namespace handoff {
namespace {

// Upper bounds of the tags, lengths and separators of an element, and for an input also of its index and its checksum.
constexpr uint64_t kElementOverheadBytes = 8;
constexpr uint64_t kInputOverheadBytes = 48;
constexpr size_t kMaxQuotedStartBytes = 40;

uint64_t count_name_bytes(const GraphData& data, TaskIndex task) {
  uint64_t size_bytes = data.get_string(data.get_template(task).name).size();
  for (const auto values : {data.get_axis_values(task), data.get_axis_labels(task)}) {
    for (const StringId value : values) size_bytes += data.get_string(value).size() + 1;
  }
  return size_bytes;
}

uint64_t count_output_bytes(const GraphData& data, const OutputRecord& output) {
  return data.get_string(output.name).size() + data.get_string(output.label).size() + kElementOverheadBytes;
}

uint64_t count_list_bytes(std::string_view list) {
  return list.size() + std::ranges::count(list, '\0') * kElementOverheadBytes;
}

}  // namespace

std::optional<OversizedTask> find_oversized_task(const JobGraph& graph) {
  const GraphData& data = graph.get_data();
  absl::flat_hash_map<uint32_t, uint64_t> list_bytes_by_template;
  uint64_t max_name_bytes = 0;
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    max_name_bytes = std::max(max_name_bytes, count_name_bytes(data, task));
  }
  uint64_t max_output_bytes = 0;
  for (const OutputRecord& output : data.outputs) {
    max_output_bytes = std::max(max_output_bytes, count_output_bytes(data, output));
  }

  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    const TaskTemplate& source = data.get_template(task);
    const std::array lists = {source.arguments, source.environment, source.variable_names, source.resources,
                              source.output_patterns};
    uint64_t max_list_bytes = 0;
    for (const StringId list : lists) max_list_bytes += data.get_string(list).size() * (1 + kElementOverheadBytes);
    uint64_t size_bytes = 0;
    const size_t value_end = task + 1 < data.tasks.size() ? data.tasks[task + 1].first_value : data.values.size();
    for (size_t index = data.tasks[task].first_value; index < value_end; ++index) {
      if (data.values[index] != kNoValue) size_bytes += data.get_string(data.values[index]).size();
    }
    for (const uint32_t index : data.get_external_inputs(task)) {
      const ExternalRecord& record = data.external_records[index];
      size_bytes += kInputOverheadBytes;
      for (const StringId id : {record.name, record.location, record.version}) size_bytes += data.get_string(id).size();
    }
    const auto inputs = get_row(data.input_offsets, data.input_objects, task);
    const auto outputs = data.get_outputs(task);
    size_bytes += inputs.size() * kInputOverheadBytes;
    // The longest names give a bound that spares almost every task the loops over its lists and paths.
    const uint64_t max_path_bytes = (inputs.size() + outputs.size()) * (max_name_bytes + max_output_bytes);
    if (size_bytes + max_list_bytes + max_path_bytes <= kMaxTaskBytes) continue;
    const auto [list_bytes, is_new] = list_bytes_by_template.try_emplace(data.tasks[task].template_index);
    if (is_new) {
      for (const StringId list : lists) list_bytes->second += count_list_bytes(data.get_string(list));
    }
    size_bytes += list_bytes->second;
    for (const OutputRecord& output : outputs) size_bytes += count_output_bytes(data, output);
    for (const ObjectIndex object : inputs) {
      const TaskIndex producer = graph.get_producer(object);
      size_bytes += count_name_bytes(data, producer) +
                    count_output_bytes(data, data.get_outputs(producer)[object - graph.get_first_output(producer)]);
    }
    if (size_bytes <= kMaxTaskBytes) continue;
    return OversizedTask{task, fmt::format("the command, variables and paths of task {}, which has {} inputs and {} "
                                           "outputs, take {} bytes and exceed the limit of {}",
                                           quote_text(graph.get_task_name(task)), inputs.size(), outputs.size(),
                                           size_bytes, kMaxTaskBytes)};
  }
  return std::nullopt;
}

std::optional<OversizedTask> find_unexecutable_task(const JobGraph& graph) {
  const GraphData& data = graph.get_data();
  std::string problem;
  // Returns what a string takes on the stack of a new program, with its terminator and its pointer.
  const auto count_string_bytes = [&](std::string_view start, uint64_t size_bytes) {
    if (size_bytes > kMaxArgumentBytes) {
      problem = fmt::format("its argument or variable {} has {} bytes and exceeds the limit of {}",
                            quote_text(start.substr(0, kMaxQuotedStartBytes)), size_bytes, kMaxArgumentBytes);
    }
    return size_bytes + 1 + sizeof(char*);
  };
  std::vector<std::optional<uint64_t>> template_bytes(data.templates.size());
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    std::optional<uint64_t>& common_bytes = template_bytes[data.tasks[task].template_index];
    if (!common_bytes) {
      common_bytes = 0;
      for (const StringId id : {data.get_template(task).arguments, data.get_template(task).environment}) {
        for (std::string_view list = data.get_string(id); !list.empty();) {
          const std::string_view element = take_element(&list);
          *common_bytes += count_string_bytes(element, element.size());
        }
      }
    }
    uint64_t size_bytes = *common_bytes;
    graph.for_each_column(task, [&](std::string_view name, std::string_view value) {
      size_bytes += count_string_bytes(name, name.size() + 1 + value.size());
    });
    if (size_bytes > kMaxCommandBytes) {
      problem = fmt::format("its arguments and variables take {} bytes and exceed the limit of {}", size_bytes,
                            kMaxCommandBytes);
    }
    if (problem.empty()) continue;
    return OversizedTask{task,
                         fmt::format("task {} cannot be executed, because {}; pass long text in a file, and leave "
                                     "a long column out of \"columns\"",
                                     quote_text(graph.get_task_name(task)), problem)};
  }
  return std::nullopt;
}

}  // namespace handoff
