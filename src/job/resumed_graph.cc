#include "job/resumed_graph.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "job/external_table.h"
#include "job/graph_encoding.h"

namespace handoff {
namespace {

// Returns the index of the output list that ends with the last element of `data.outputs`.
uint32_t finish_output_list(GraphData& data) {
  data.output_offsets.push_back(data.outputs.size());
  return data.output_offsets.size() - 2;
}

std::span<const StringId> get_values(const GraphData& data, TaskIndex task) {
  const size_t end = task + 1 < data.tasks.size() ? data.tasks[task + 1].first_value : data.values.size();
  return std::span(data.values).first(end).subspan(data.tasks[task].first_value);
}

// Requires that `data` has the tasks and objects of `graph`, and that its uploads are sorted.
void separate_supplied_outputs(const JobGraph& graph, GraphData& data) {
  std::vector<bool> is_read(graph.get_object_count());
  for (const ObjectIndex input : data.input_objects) is_read[input] = true;
  absl::flat_hash_map<ObjectIndex, ObjectIndex> new_objects;
  std::optional<TaskIndex> previous_task;
  for (UploadRecord upload : std::vector(data.uploads)) {
    const TaskIndex task = graph.get_producer(upload.object);
    if (!is_read[upload.object] || std::exchange(previous_task, task) != task) continue;
    OutputRecord output = data.get_outputs(task)[upload.object - graph.get_first_output(task)];
    output.is_result = 0;  // The kept task counts it as a kept result.
    data.outputs.push_back(output);
    TaskRecord& record = data.tasks.emplace_back(TaskRecord(data.tasks[task]));
    record.output_list = finish_output_list(data);
    record.first_value = data.values.size();
    std::ranges::copy(get_values(graph.get_data(), task), std::back_inserter(data.values));
    upload.object = new_objects.emplace(upload.object, graph.get_object_count() + new_objects.size()).first->second;
    data.uploads.push_back(upload);
  }
  std::erase_if(data.uploads, [&](const UploadRecord& upload) { return new_objects.contains(upload.object); });
  for (std::vector<ObjectIndex>* inputs : {&data.input_objects, &data.skip_conditions}) {
    for (ObjectIndex& input : *inputs) {
      if (const auto entry = new_objects.find(input); entry != new_objects.end()) input = entry->second;
    }
  }
  if (!data.skip_condition_offsets.empty())
    data.skip_condition_offsets.resize(data.tasks.size() + 1, data.skip_conditions.size());
  data.input_offsets.resize(data.tasks.size() + 1, data.input_objects.size());
  if (!data.expected_digests.empty()) data.expected_digests.resize(data.tasks.size());
  if (!data.output_time_limits_ns.empty()) data.output_time_limits_ns.resize(data.tasks.size(), INT64_MAX);
  if (!data.omits_index.empty()) data.omits_index.resize(data.tasks.size());
  if (!data.external_offsets.empty()) data.external_offsets.resize(data.tasks.size() + 1, data.external_inputs.size());
}

}  // namespace

absl::StatusOr<std::shared_ptr<const JobGraph>> make_resumed_graph(
    const JobGraph& graph, const std::vector<bool>& is_kept,
    const std::map<ObjectIndex, ObjectContent>& supplied_contents, std::vector<uint64_t> expected_digests,
    std::vector<int64_t> output_time_limits_ns) {
  HANDOFF_CHECK(is_kept.size() == graph.get_task_count(), "is_kept has {} elements for {} tasks", is_kept.size(),
                graph.get_task_count());
  const GraphData& original = graph.get_data();
  const auto is_replaced = [&](TaskIndex task) {
    // An import whose consumers are all kept does not run in any case.
    return is_kept[task] && original.get_template(task).kind == TemplateKind::kCommand;
  };
  GraphData data = original;
  data.expected_digests = std::move(expected_digests);
  data.output_time_limits_ns = std::move(output_time_limits_ns);
  data.input_offsets = {0};
  data.input_objects.clear();
  data.input_masks.clear();
  data.is_input_optional.clear();
  data.skip_conditions.clear();
  absl::flat_hash_map<uint32_t, uint32_t> kept_templates;
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    if (is_replaced(task)) {
      uint32_t& template_index = data.tasks[task].template_index;
      const auto [entry, is_new] = kept_templates.try_emplace(template_index, data.templates.size());
      if (is_new) {
        TaskTemplate& kept = data.templates.emplace_back(original.templates[template_index]);
        kept.kind = TemplateKind::kKept;
        kept.keep_logs = 0;  // The logs are uploaded like any other output.
      }
      template_index = entry->second;
    } else {
      const auto copy_row = [&](const auto& source, auto* target) {
        const auto row = get_row(original.input_offsets, source, task);
        target->insert(target->end(), row.begin(), row.end());
      };
      copy_row(original.input_objects, &data.input_objects);
      copy_row(original.input_masks, &data.input_masks);
      if (!original.is_input_optional.empty()) copy_row(original.is_input_optional, &data.is_input_optional);
      std::ranges::copy(original.get_skip_conditions(task), std::back_inserter(data.skip_conditions));
    }
    if (!data.skip_condition_offsets.empty()) data.skip_condition_offsets[task + 1] = data.skip_conditions.size();
    data.input_offsets.push_back(data.input_objects.size());
  }
  for (const auto& [object, content] : supplied_contents) {
    if (is_replaced(graph.get_producer(object))) data.uploads.push_back(make_upload_record(object, content));
  }
  std::ranges::sort(data.uploads, {}, &UploadRecord::object);
  separate_supplied_outputs(graph, data);
  return JobGraph::create(std::move(data));
}

std::vector<bool> find_unneeded_tasks(const JobGraph& graph, std::vector<bool> is_target,
                                      const std::map<ObjectIndex, ObjectContent>& supplied_contents) {
  std::vector<bool> is_unneeded = std::move(is_target);
  is_unneeded.flip();
  for (const TaskIndex task : std::views::reverse(graph.get_topological_order())) {
    if (is_unneeded[task]) continue;
    for (const ObjectIndex input : graph.get_inputs(task)) {
      if (!supplied_contents.contains(input)) is_unneeded[graph.get_producer(input)] = false;
    }
  }
  return is_unneeded;
}

void add_kept_result_paths(const JobGraph& graph, const std::filesystem::path& results_directory,
                           std::map<ObjectIndex, std::string>* paths) {
  for (const UploadRecord& upload : graph.get_uploads()) {
    if (!graph.get_settings(graph.get_producer(upload.object)).is_kept || upload.is_absent) continue;
    paths->try_emplace(upload.object, results_directory / graph.get_object_name(upload.object));
  }
}

absl::StatusOr<std::shared_ptr<const JobGraph>> add_takeover(const JobGraph& graph, HeldJobTakeover takeover) {
  GraphData data = graph.get_data();
  data.held_job_token = std::move(takeover.token);
  data.outdated_held_tasks = std::move(takeover.outdated_tasks);
  for (const auto& [object, content] : takeover.delivered_results)
    data.delivered_results.push_back(make_upload_record(object, content));
  return JobGraph::create(std::move(data));
}

absl::StatusOr<std::shared_ptr<const JobGraph>> add_expected_environment(const JobGraph& graph,
                                                                         std::string expected_environment,
                                                                         std::string variable_choices) {
  GraphData data = graph.get_data();
  data.expected_environment = std::move(expected_environment);
  data.variable_choices = std::move(variable_choices);
  return JobGraph::create(std::move(data));
}

absl::StatusOr<std::shared_ptr<const JobGraph>> add_results_url(const JobGraph& graph, std::string url, uint64_t epoch,
                                                                bool discards_replaced) {
  GraphData data = graph.get_data();
  data.results_url = std::move(url);
  data.results_epoch = {epoch};
  if (discards_replaced) data.discards_replaced = {1};
  return JobGraph::create(std::move(data));
}

absl::StatusOr<std::shared_ptr<const JobGraph>> replace_results(const JobGraph& graph,
                                                                const std::vector<bool>& is_result) {
  GraphData data = graph.get_data();
  for (OutputRecord& output : data.outputs) output.is_result = 0;
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    if (std::ranges::none_of(graph.get_outputs(task), [&](ObjectIndex object) { return is_result[object]; })) continue;
    ObjectIndex object = graph.get_first_output(task);
    for (const OutputRecord& output : graph.get_data().get_outputs(task)) {
      data.outputs.emplace_back(output).is_result = is_result[object++];
    }
    data.tasks[task].output_list = finish_output_list(data);
  }
  return JobGraph::create(std::move(data));
}

absl::StatusOr<std::shared_ptr<const JobGraph>> copy_fingerprints(const JobGraph& source, const JobGraph& graph) {
  GraphData data = graph.get_data();
  for (TaskIndex task = 0; task < source.get_task_count(); ++task)
    data.tasks[task].fingerprint = source.get_fingerprint(task);
  return JobGraph::create(std::move(data));
}

absl::StatusOr<std::shared_ptr<const JobGraph>> limit_retry_memory(std::shared_ptr<const JobGraph> graph,
                                                                   uint64_t max_bytes) {
  const GraphData& original = graph->get_data();
  if (std::ranges::count(original.templates, kEmptyString, &TaskTemplate::retry_memory) ==
      std::ssize(original.templates))
    return graph;
  GraphData data = original;
  for (TaskTemplate& task_template : data.templates) {
    for (const uint64_t bytes : decode_retry_memory(original.get_string(task_template.retry_memory))) {
      if (bytes <= max_bytes) data.string_bytes.append(std::to_string(bytes)).push_back('\0');
    }
    task_template.retry_memory = kEmptyString;
    if (data.string_bytes.size() == data.string_offsets.back()) continue;
    task_template.retry_memory = data.string_offsets.size() - 1;
    data.string_offsets.push_back(data.string_bytes.size());
  }
  return JobGraph::create(std::move(data));
}

uint64_t hash_job_definition(const JobGraph& graph) {
  const GraphData& data = graph.get_data();
  uint64_t external_hash = 0;
  if (!data.external_records.empty()) {
    // The encoding then has no fingerprints, so those without the versions replace them.
    graph.recompute_fingerprints([&](TaskIndex task, uint64_t base_fingerprint) {
      std::vector<uint64_t> hashes;
      for (const uint32_t index : data.get_external_inputs(task))
        hashes.push_back(hash_external_input(data, data.external_records[index], /*version_hash=*/0));
      const uint64_t fingerprint = add_external_hashes(base_fingerprint, hashes);
      external_hash += mix_bits(fingerprint + task);
      return fingerprint;
    });
  }
  // Version 3 of the encoding lacks these flags. The fingerprints cover the other later fields of a template.
  for (size_t index = 0; index < data.templates.size(); ++index) {
    if (data.templates[index].speculate) external_hash += mix_bits(index + 1);
    if (data.templates[index].constant_directory) external_hash += mix_bits(~index);
  }
  // These strings are the last ones, and depend on the release and on the files.
  absl::flat_hash_set<StringId> appended_strings;
  for (const SpellingRecord& spelling : data.spellings) appended_strings.insert(spelling.key);
  for (const ExternalRecord& record : data.external_records)
    appended_strings.insert({record.name, record.location, record.version});
  for (size_t index = 0; index < data.values.size() && !appended_strings.empty(); ++index)
    appended_strings.erase(data.values[index]);
  size_t string_count = data.string_offsets.size() - 1;
  while (appended_strings.contains(string_count - 1)) --string_count;
  // A job that has moved is the same job, and the claims of release 0.4.0 have the digest of version 3.
  return hash_definition_encoding(data, string_count) + external_hash;
}

}  // namespace handoff
