#include "client/input_layouts.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "job/resumed_graph.h"

namespace handoff {
namespace {

uint64_t hash_layout_key(const InputLayout& layout) {
  return hash_bytes(fmt::format("{}\t{}\t{}", layout.step, layout.entry, layout.column)).low;
}

// The lowest bit is InputLayout::has_directory.
uint64_t hash_layout_value(const InputLayout& layout) {
  return layout.command_hash << 1 | (layout.has_directory ? 1 : 0);
}

bool leads_to_recorded_result(const JobGraph& graph, const Manifest& manifest, std::string_view step) {
  std::vector<bool> has_result(graph.get_task_count());
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (!graph.is_result(object)) continue;
    const auto record = manifest.results.find(graph.get_object_name(object));
    if (record != manifest.results.end() && !record->second.content.is_absent)
      has_result[graph.get_producer(object)] = true;
  }
  const std::vector<bool> is_unrelated = find_unneeded_tasks(graph, std::move(has_result));
  const GraphData& data = graph.get_data();
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    if (!is_unrelated[task] && data.get_string(data.get_template(task).name) == step) return true;
  }
  return false;
}

}  // namespace

std::string format_layout_lines(const CompiledJob& job, const Manifest& manifest) {
  std::string lines;
  for (const InputLayout& layout : job.input_layouts) {
    const auto recorded = manifest.outside.layouts.find(hash_layout_key(layout));
    if (recorded == manifest.outside.layouts.end() || recorded->second != hash_layout_value(layout))
      lines += fmt::format("layout\t{:x}\t{:x}\tend\n", hash_layout_key(layout), hash_layout_value(layout));
  }
  return lines;
}

absl::Status check_input_layouts(const CompiledJob& job, const Manifest& manifest) {
  for (const InputLayout& layout : job.input_layouts) {
    const auto recorded = manifest.outside.layouts.find(hash_layout_key(layout));
    if (recorded == manifest.outside.layouts.end() || (recorded->second ^ hash_layout_value(layout)) != 1 ||
        !leads_to_recorded_result(job.complete_graph ? *job.complete_graph : *job.graph, manifest, layout.step))
      continue;
    const std::string cause =
        layout.has_directory
            ? fmt::format("task {} has several values of column {}, which adds a directory to",
                          layout.gathering_task.empty() ? layout.step : layout.gathering_task, layout.column)
            : fmt::format("no task has several values of column {} any more, which removes a directory from",
                          layout.column);
    return absl::FailedPreconditionError(fmt::format(
        "{} the path of input {} in every task of step {}, whose command is unchanged. To keep the results, undo that "
        "change of the rows. To recompute them, edit the command so that it finds the new paths; if it already does, "
        "add a comment to it",
        cause, layout.entry, layout.step));
  }
  return absl::OkStatus();
}

}  // namespace handoff
