#include "client/input_layouts.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <span>

#include "base/checksum.h"
#include "client/external_fingerprints.h"
#include "job/digest_keys.h"
#include "job/external_table.h"
#include "job/resumed_graph.h"

namespace handoff {
namespace {

using LayoutList = std::vector<const InputLayout*>;  // Of one step.

uint64_t hash_layout_key(const InputLayout& layout) {
  return hash_bytes(fmt::format("{}\t{}\t{}\t{}", layout.step, layout.entry, layout.column, layout.command_hash)).low;
}

uint64_t get_layout_bit(bool has_directory) { return has_directory ? 2 : 1; }

// Returns the union of get_layout_bit for the submits with this step, command, entry and column.
uint64_t get_submitted_bits(const Manifest& manifest, const InputLayout& layout) {
  const auto recorded = manifest.outside.layouts.find(hash_layout_key(layout));
  return recorded == manifest.outside.layouts.end() ? 0 : recorded->second;
}

// Returns for each task whether none of its own and its descendants' results is in `manifest`.
std::vector<bool> find_tasks_without_results(const JobGraph& graph, const Manifest& manifest) {
  std::vector<bool> has_result(graph.get_task_count());
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (!graph.is_result(object)) continue;
    const auto record = manifest.results.find(graph.get_object_name(object));
    if (record != manifest.results.end() && !record->second.content.is_absent)
      has_result[graph.get_producer(object)] = true;
  }
  return find_unneeded_tasks(graph, std::move(has_result));
}

// For a task without a digest, the manifest has only its submit.
bool has_run(const JobGraph& graph, const Manifest& manifest, TaskIndex task) {
  const std::optional<uint64_t> key = find_digest_key(graph, task);
  return key ? manifest.digests.contains(*key) : manifest.outside.indexes.contains(graph.get_fingerprint(task));
}

// Returns the path in in/external that `record` has without the present state of each of `layouts`.
std::string format_toggled_name(const GraphData& data, const ExternalRecord& record, const LayoutList& layouts) {
  const std::string_view entry_name = get_entry_name(data, record);
  const std::vector<StringId>* values = nullptr;
  AxisMask mask = 0;
  for (const InputLayout* layout : layouts) {
    const auto entry = layout->external_values.find(record.path_hash);
    if (entry == layout->external_values.end() || layout->entry.substr(layout->entry.find('/') + 1) != entry_name)
      continue;
    mask = (values == nullptr ? layout->input_mask : mask) ^ layout->column_mask;
    values = &entry->second;
  }
  if (values == nullptr) return std::string(data.get_string(record.name));
  std::string name;
  for (size_t index = 0; index < values->size(); ++index) {
    if ((mask >> index & 1) != 0) name.append(data.get_string((*values)[index])).append(1, '/');
  }
  return name.append(entry_name);
}

// Returns a copy of `graph` in which `tasks` have the opposite InputLayout::has_directory for each of `layouts`.
absl::StatusOr<std::shared_ptr<const JobGraph>> toggle_layouts(const JobGraph& graph, std::span<const TaskIndex> tasks,
                                                               const LayoutList& layouts) {
  GraphData data = graph.get_data();
  for (const TaskIndex task : tasks) {
    for (uint32_t input = data.input_offsets[task]; input < data.input_offsets[task + 1]; ++input) {
      const TaskIndex producer = graph.get_producer(data.input_objects[input]);
      for (const InputLayout* layout : layouts) {
        if (producer - layout->first_producer < layout->producer_count) data.input_masks[input] ^= layout->column_mask;
      }
    }
    if (data.external_offsets.empty()) continue;
    for (uint32_t input = data.external_offsets[task]; input < data.external_offsets[task + 1]; ++input) {
      ExternalRecord record = data.external_records[data.external_inputs[input]];
      const std::string name = format_toggled_name(data, record, layouts);
      record.entry_offset = name.size() - get_entry_name(data, record).size();
      record.name = data.append_string(name);
      data.external_inputs[input] = data.external_records.size();
      data.external_records.push_back(record);
    }
  }
  HANDOFF_ASSIGN_OR_RETURN(const std::shared_ptr<const JobGraph> toggled, JobGraph::create(std::move(data)));
  // With external inputs, resolve_fingerprints computes them.
  if (!toggled->get_data().external_records.empty()) return toggled;
  return toggled->recompute_fingerprints([](TaskIndex, uint64_t base_fingerprint) { return base_fingerprint; });
}

// Returns the sets of layouts that a change of the rows may have toggled: each one alone, and all that are in the same
// state, as those of paired reads are.
std::vector<LayoutList> list_toggle_candidates(const LayoutList& layouts) {
  std::vector<LayoutList> candidates;
  for (const bool has_directory : {true, false}) {
    LayoutList group;
    std::ranges::copy_if(layouts, std::back_inserter(group),
                         [&](const InputLayout* layout) { return layout->has_directory == has_directory; });
    if (group.size() > 1) candidates.push_back(std::move(group));
  }
  for (const InputLayout* layout : layouts) candidates.push_back({layout});
  return candidates;
}

absl::Status describe_moved_paths(const InputLayout& layout) {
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

}  // namespace

std::string format_layout_lines(const CompiledJob& job, const Manifest& manifest) {
  std::string lines;
  for (const InputLayout& layout : job.input_layouts) {
    const uint64_t bits = get_submitted_bits(manifest, layout);
    if (const uint64_t new_bits = bits | get_layout_bit(layout.has_directory); new_bits != bits)
      lines += fmt::format("layout\t{:x}\t{:x}\tend\n", hash_layout_key(layout), new_bits);
  }
  return lines;
}

absl::Status check_input_layouts(const CompiledJob& job, const Manifest& manifest,
                                 const VariableChoices& entry_choices) {
  if (job.input_layouts.empty() || manifest.results.empty()) return absl::OkStatus();
  const auto resolve_graph = [&](CompiledJob copy) -> absl::StatusOr<std::shared_ptr<const JobGraph>> {
    HANDOFF_RETURN_IF_ERROR(resolve_fingerprints(manifest, std::nullopt, entry_choices, &copy).status());
    return copy.graph;
  };
  HANDOFF_ASSIGN_OR_RETURN(const std::shared_ptr<const JobGraph> graph,
                           resolve_graph({.graph = job.complete_graph ? job.complete_graph : job.graph,
                                          .has_resolved_fingerprints = job.has_resolved_fingerprints}));
  const std::vector<bool> lacks_results = find_tasks_without_results(*graph, manifest);
  std::map<std::string_view, LayoutList> layouts_by_step;
  for (const InputLayout& layout : job.input_layouts) layouts_by_step[layout.step].push_back(&layout);
  for (const auto& [step, layouts] : layouts_by_step) {
    std::vector<TaskIndex> tasks(layouts[0]->task_count);
    std::iota(tasks.begin(), tasks.end(), layouts[0]->first_task);
    const bool has_any_run = std::erase_if(tasks, [&](TaskIndex task) { return has_run(*graph, manifest, task); }) > 0;
    std::erase_if(tasks, [&](TaskIndex task) { return lacks_results[task]; });
    if (tasks.empty()) continue;
    // This also finds a move that comes with another change, such as a new reference.
    for (const InputLayout* layout : layouts) {
      if (!has_any_run && get_submitted_bits(manifest, *layout) == get_layout_bit(!layout->has_directory))
        return describe_moved_paths(*layout);
    }
    // Several sheets may share the directory, and releases up to 0.6.0 wrote no `layout` line. But a fingerprint covers
    // the input paths.
    for (const LayoutList& candidate : list_toggle_candidates(layouts)) {
      HANDOFF_ASSIGN_OR_RETURN(std::shared_ptr<const JobGraph> toggled, toggle_layouts(*graph, tasks, candidate));
      HANDOFF_ASSIGN_OR_RETURN(toggled, resolve_graph({.graph = toggled}));
      if (std::ranges::any_of(tasks, [&](TaskIndex task) { return has_run(*toggled, manifest, task); }))
        return describe_moved_paths(*candidate[0]);
    }
  }
  return absl::OkStatus();
}

}  // namespace handoff
