#include "job/job_graph.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "base/check.h"
#include "base/checksum.h"
#include "base/populate.h"
#include "base/preload.h"
#include "base/status.h"
#include "job/imports.h"
#include "job/job_limits.h"
#include "job/names.h"
#include "job/output_patterns.h"
#include "job/skip_conditions.h"
#include "job/summary_task.h"
#include "job/task_size.h"

namespace handoff {
namespace {

constexpr TaskIndex kNoTask = UINT32_MAX;

// Calls function(name, value) for each axis and table column that `task` has a value for.
template <typename Function>
void for_each_variable(const GraphData& data, TaskIndex task, const Function& function) {
  std::string_view names = data.get_string(data.get_template(task).variable_names);
  for (uint32_t index = data.tasks[task].first_value; !names.empty(); ++index) {
    const std::string_view name = take_element(&names);
    if (!name.empty() && data.values[index] != kNoValue) function(name, data.get_string(data.values[index]));
  }
}

void add_elements(std::string_view list, google::protobuf::RepeatedPtrField<std::string>* field) {
  while (!list.empty()) field->Add()->assign(take_element(&list));
}

class Fingerprint {
 public:
  Fingerprint& add_number(uint64_t number) {
    value_ = mix_bits(value_ + number) + 1;
    return *this;
  }
  Fingerprint& add_text(std::string_view text) { return add_number(hash_bytes(text).low); }
  uint64_t get_value() const { return value_; }

 private:
  uint64_t value_ = 0;
};

}  // namespace

TimeUs TaskSettings::get_retry_delay_us(uint32_t failure_count) const {
  const double delay_us = std::ldexp(retry_delay_us, static_cast<int>(failure_count) - 1);
  return static_cast<TimeUs>(std::min<double>(delay_us, kMaxRetryDelayMs * kMillisecond));
}

absl::StatusOr<std::shared_ptr<const JobGraph>> JobGraph::parse(std::string_view bytes) {
  HANDOFF_ASSIGN_OR_RETURN(GraphData data, decode_graph(bytes));
  return create(std::move(data));
}

absl::StatusOr<std::shared_ptr<const JobGraph>> JobGraph::create(GraphData data) {
  std::shared_ptr<JobGraph> graph(new JobGraph(std::move(data)));
  HANDOFF_RETURN_IF_ERROR(graph->check_uploads());
  if (!graph->sort_topologically().empty()) return absl::InvalidArgumentError("job graph has a dependency cycle");
  if (const std::optional<OversizedTask> oversized = find_oversized_task(*graph)) {
    return absl::InvalidArgumentError(oversized->message);
  }
  return graph;
}

std::string JobGraph::serialize() const { return encode_graph(data_); }

JobGraph::JobGraph(GraphData data) : data_(std::move(data)), name_(data_.get_string(data_.job.name)) {
  for (const ArrayRecord& array : data_.arrays) {
    arrays_.push_back({std::string(data_.get_string(array.name)), array.max_concurrent});
  }
  index_settings();
  index_outputs();
  index_edges();
  index_imports();
  index_optional_inputs();
  const auto is_used = [&](ObjectIndex object) { return is_result(object) || !get_consumers(object).empty(); };
  for (TaskIndex task = 0; task < get_task_count(); ++task) {
    if (!get_settings(task).is_upload && std::ranges::none_of(get_outputs(task), is_used)) checks_.push_back(task);
  }
}

void JobGraph::index_settings() {
  const auto make_key = [](const TaskTemplate& source) {
    return std::tuple(source.cpus, source.memory_bytes, source.disk_hint_bytes, source.retries, source.rerun,
                      source.kind, source.array, source.copy_inputs, source.speculate, source.retry_delay_ms,
                      source.retry_memory, source.resources);
  };
  absl::flat_hash_map<decltype(make_key({})), uint32_t> indexes;
  std::vector<uint32_t> indexes_by_template;
  indexes_by_template.reserve(data_.templates.size());
  for (const TaskTemplate& source : data_.templates) {
    const auto [entry, is_new] = indexes.try_emplace(make_key(source), settings_.size());
    indexes_by_template.push_back(entry->second);
    if (!is_new) continue;
    const bool is_upload = source.kind != TemplateKind::kCommand;
    settings_.push_back({.cpus = source.cpus,
                         .memory_bytes = source.memory_bytes,
                         .disk_hint_bytes = source.disk_hint_bytes,
                         .retries = source.retries,
                         .rerun = is_upload ? RerunMode::kNever : static_cast<RerunMode>(source.rerun),
                         .is_upload = is_upload,
                         .is_kept = source.kind == TemplateKind::kKept,
                         .array = source.array,
                         .copy_inputs = source.copy_inputs != 0,
                         .speculate = source.speculate != 0,
                         .retry_delay_us = source.retry_delay_ms * kMillisecond,
                         .retry_memory_bytes = decode_retry_memory(data_.get_string(source.retry_memory)),
                         .resources = decode_resources(data_.get_string(source.resources))});
  }
  settings_indexes_.reserve(data_.tasks.size());
  for (const TaskRecord& task : data_.tasks) settings_indexes_.push_back(indexes_by_template[task.template_index]);
}

void JobGraph::index_outputs() {
  first_outputs_.resize(get_task_count() + 1);
  for (TaskIndex task = 0; task < get_task_count(); ++task) {
    first_outputs_[task + 1] = first_outputs_[task] + data_.get_outputs(task).size();
  }
  has_optional_outputs_ = std::ranges::any_of(data_.outputs, &OutputRecord::is_optional);
  resize_and_populate(producers_, first_outputs_.back());
  is_result_.resize(first_outputs_.back());
  for (TaskIndex task = 0; task < get_task_count(); ++task) {
    ObjectIndex object = first_outputs_[task];
    for (const OutputRecord& output : data_.get_outputs(task)) {
      if (output.is_result && !get_settings(task).is_upload) is_result_[object] = true;
      if (output.is_result && data_.get_template(task).kind == TemplateKind::kKept) ++kept_result_count_;
      producers_[object++] = task;
    }
  }
}

void JobGraph::index_edges() {
  remove_repeated_inputs();
  // A counting sort that fills each row from its end, which leaves the offsets at the starts of the rows.
  resize_and_populate(consumer_offsets_, get_object_count() + 1);
  for (TaskIndex task = 0; task < get_task_count(); ++task) {
    for (const ObjectIndex object : get_inputs(task)) ++consumer_offsets_[object];
  }
  std::partial_sum(consumer_offsets_.begin(), consumer_offsets_.end(), consumer_offsets_.begin());
  resize_and_populate(consumers_, consumer_offsets_.back());
  for (TaskIndex task = get_task_count(); task-- > 0;) {
    for (const ObjectIndex object : get_inputs(task)) consumers_[--consumer_offsets_[object]] = task;
  }
}

void JobGraph::index_imports() {
  absl::flat_hash_map<uint64_t, uint32_t> indexes_by_hint;
  for (const ImportRecord& import : data_.imports) {
    const ObjectIndex output = get_first_output(import.task);
    is_result_[output] = data_.get_outputs(import.task)[0].is_result != 0;  // Only for `handoff reproduce`.
    if (get_consumers(output).empty() && !is_result(output)) continue;
    const uint64_t hint_bytes = compute_import_disk_bytes(import);
    const auto [entry, is_new] = indexes_by_hint.try_emplace(hint_bytes, settings_.size());
    if (is_new) {
      settings_.push_back(
          {.cpus = 0, .disk_hint_bytes = hint_bytes, .is_import = true, .array = get_settings(import.task).array});
    }
    settings_indexes_[import.task] = entry->second;
  }
}

void JobGraph::index_optional_inputs() {
  if (data_.is_input_optional.empty()) return;
  std::vector<std::pair<ObjectIndex, uint8_t>> inputs;
  for (TaskIndex task = 0; task < get_task_count(); ++task) {
    const auto flags = get_row(data_.input_offsets, data_.is_input_optional, task);
    if (std::ranges::all_of(flags, std::logical_not())) continue;
    inputs.clear();
    for (const ObjectIndex object : get_row(data_.input_offsets, data_.input_objects, task))
      inputs.emplace_back(object, flags[inputs.size()]);
    // A required path of an object sorts before its optional ones.
    std::ranges::sort(inputs);
    for (size_t index = 0; index < inputs.size(); ++index) {
      const auto [object, is_optional] = inputs[index];
      if (is_optional && (index == 0 || inputs[index - 1].first != object)) optional_inputs_.emplace_back(task, object);
    }
  }
}

void JobGraph::remove_repeated_inputs() {
  std::vector<bool> is_listed(get_object_count());
  const auto for_each_distinct_input = [&](TaskIndex task, const auto& function) {
    const auto inputs = get_row(data_.input_offsets, data_.input_objects, task);
    for (const ObjectIndex object : inputs) {
      if (!is_listed[object]) function(object);
      is_listed[object] = true;
    }
    for (const ObjectIndex object : inputs) is_listed[object] = false;
  };
  size_t distinct_count = 0;
  for (TaskIndex task = 0; task < get_task_count(); ++task) {
    for_each_distinct_input(task, [&](ObjectIndex) { ++distinct_count; });
  }
  if (distinct_count == data_.input_objects.size()) return;
  distinct_input_offsets_ = {0};
  distinct_inputs_.reserve(distinct_count);
  for (TaskIndex task = 0; task < get_task_count(); ++task) {
    for_each_distinct_input(task, [&](ObjectIndex object) { distinct_inputs_.push_back(object); });
    distinct_input_offsets_.push_back(distinct_inputs_.size());
  }
}

absl::Status JobGraph::check_uploads() const {
  for (TaskIndex task = 0; task < get_task_count(); ++task) {
    if (!get_settings(task).is_upload) continue;
    for (ObjectIndex object = first_outputs_[task]; object < first_outputs_[task + 1]; ++object) {
      if (!get_consumers(object).empty() && find_upload(object) == nullptr) {
        return absl::InvalidArgumentError("job graph has no content for upload " + get_object_name(object));
      }
    }
  }
  return absl::OkStatus();
}

std::vector<TaskIndex> JobGraph::sort_topologically() {
  enum class State : uint8_t { kUnvisited, kOnStack, kSorted };
  struct Frame {
    TaskIndex task;
    std::span<const ObjectIndex> remaining_inputs;
  };
  std::vector<State> states(get_task_count(), State::kUnvisited);
  std::vector<Frame> stack;
  const auto push_task = [&](TaskIndex task) {
    states[task] = State::kOnStack;
    stack.push_back({task, get_inputs(task)});
  };
  topological_order_.reserve(get_task_count());
  for (TaskIndex root = 0; root < get_task_count(); ++root) {
    if (states[root] == State::kUnvisited) push_task(root);
    while (!stack.empty()) {
      auto& [task, inputs] = stack.back();
      TaskIndex producer = kNoTask;
      while (!inputs.empty() && states[producer = producers_[inputs.front()]] == State::kSorted) {
        inputs = inputs.subspan(1);
      }
      if (inputs.empty()) {
        states[task] = State::kSorted;
        topological_order_.push_back(task);
        stack.pop_back();
      } else if (states[producer] == State::kUnvisited) {
        push_task(producer);
      } else {
        std::vector<TaskIndex> cycle;
        for (const Frame& frame : std::span(std::ranges::find(stack, producer, &Frame::task), stack.end())) {
          cycle.push_back(frame.task);
        }
        return cycle;
      }
    }
  }
  return {};
}

void JobGraph::prune_skip_conditions() {
  if (data_.skip_condition_offsets.empty()) return;
  std::vector<bool> is_skippable(get_task_count());
  // The inputs from [external] have left the graph, and their indexes are out of range.
  const auto may_be_absent = [&](ObjectIndex object) {
    return object < get_object_count() && (is_skippable[producers_[object]] || is_optional_output(object));
  };
  for (const TaskIndex task : topological_order_) is_skippable[task] = !find_absent_entry(task, may_be_absent).empty();
  std::vector<uint32_t> offsets = {0};
  std::vector<ObjectIndex> conditions;
  for (TaskIndex task = 0; task < get_task_count(); ++task) {
    for (std::span<const ObjectIndex> row = data_.get_skip_conditions(task); !row.empty();) {
      const std::span<const ObjectIndex> objects = take_skip_condition(&row);
      if (!std::ranges::all_of(objects, may_be_absent)) continue;
      conditions.insert(conditions.end(), objects.begin(), objects.end());
      conditions.push_back(kEndOfCondition);
    }
    offsets.push_back(conditions.size());
  }
  data_.skip_condition_offsets = std::move(offsets);
  data_.skip_conditions = std::move(conditions);
}

std::span<const ObjectIndex> JobGraph::find_absent_entry(TaskIndex task,
                                                         absl::FunctionRef<bool(ObjectIndex)> is_absent) const {
  for (std::span<const ObjectIndex> row = data_.get_skip_conditions(task); !row.empty();) {
    if (const std::span<const ObjectIndex> objects = take_skip_condition(&row); std::ranges::all_of(objects, is_absent))
      return objects;
  }
  return {};
}

// Nothing that changes when an unrelated task is added may enter a fingerprint. So it covers HANDOFF_TASK_INDEX only if
// the task's command, `env` or an input file names that variable.
void JobGraph::find_index_users(const std::vector<bool>& does_object_name_index) {
  const auto list_names_index = [&](StringId list) {
    return data_.get_string(list).find(kIndexVariable) != std::string::npos;
  };
  std::vector<bool> uses_index;
  for (const TaskTemplate& source : data_.templates)
    uses_index.push_back(list_names_index(source.arguments) || list_names_index(source.environment));
  const auto names_index = [&](ObjectIndex input) { return does_object_name_index[input]; };
  for (TaskIndex task = 0; task < get_task_count(); ++task) {
    data_.omits_index.push_back(
        !uses_index[data_.tasks[task].template_index] &&
        (does_object_name_index.empty() || std::ranges::none_of(get_inputs(task), names_index)));
  }
}

std::shared_ptr<const JobGraph> JobGraph::recompute_fingerprints(ExternalHasher add_external_inputs) const {
  const auto graph = std::make_shared<JobGraph>(*this);
  graph->compute_fingerprints(add_external_inputs);
  return graph;
}

void JobGraph::compute_fingerprints(ExternalHasher add_external_inputs) {
  std::vector<uint64_t> template_hashes;
  for (const TaskTemplate& source : data_.templates) {
    template_hashes.push_back(Fingerprint()
                                  .add_text(data_.get_string(source.name))
                                  .add_text(data_.get_string(source.arguments))
                                  .add_text(data_.get_string(source.environment))
                                  .get_value());
    // Killing a background writer, or ignoring its failure, changes the outputs.
    template_hashes.back() += static_cast<uint64_t>(source.background);
    if (source.container == 0) continue;
    const ContainerRecord& container = data_.containers[source.container - 1];
    template_hashes.back() = Fingerprint()
                                 .add_number(template_hashes.back())
                                 .add_number(container.path_hash)
                                 .add_text(data_.get_string(container.version))
                                 .get_value();
  }
  std::vector<uint64_t> name_hashes;
  for (const OutputRecord& output : data_.outputs)
    name_hashes.push_back(hash_bytes(data_.get_string(output.name)).low + output.is_optional);

  // The fingerprint of an object's producer, combined with the object's name.
  std::vector<uint64_t> object_hashes(get_object_count());
  std::vector<uint64_t> variable_hashes;
  for (const TaskIndex task : topological_order_) {
    TaskRecord& record = data_.tasks[task];
    Fingerprint fingerprint;
    fingerprint.add_number(template_hashes[record.template_index]);
    if (!data_.omits_index[task]) fingerprint.add_number(record.index_in_array);
    for (const StringId value : data_.get_axis_values(task)) {
      const std::string_view text = data_.get_string(value);
      // Stored fingerprints cover the leading dot of a file's path without its encoding.
      if (text.starts_with("%2E") && data_.get_template(task).kind == TemplateKind::kFile) {
        fingerprint.add_text(std::string(".").append(text.substr(3)));
      } else {
        fingerprint.add_text(text);
      }
    }
    // The order of a table's columns does not matter. GraphData::spellings has the letter case of its header.
    variable_hashes.clear();
    for_each_variable(data_, task, [&](std::string_view name, std::string_view value) {
      variable_hashes.push_back(
          Fingerprint().add_text(absl::AsciiStrToLower({name.data(), name.size()})).add_text(value).get_value());
    });
    std::ranges::sort(variable_hashes);
    variable_hashes.erase(std::unique(variable_hashes.begin(), variable_hashes.end()), variable_hashes.end());
    for (const uint64_t hash : variable_hashes) fingerprint.add_number(hash);
    const auto output_hashes = get_row(data_.output_offsets, name_hashes, record.output_list);
    const size_t log_count = data_.get_template(task).keep_logs ? 2 : 0;
    for (const uint64_t hash : output_hashes.first(output_hashes.size() - log_count)) fingerprint.add_number(hash);
    for (uint32_t input = data_.input_offsets[task]; input < data_.input_offsets[task + 1]; ++input) {
      fingerprint.add_number(object_hashes[data_.input_objects[input]] + data_.input_masks[input]);
    }
    for (const ObjectIndex object : data_.get_skip_conditions(task))
      fingerprint.add_number(object == kEndOfCondition ? 0 : object_hashes[object]);
    if (const UploadRecord* upload = get_settings(task).is_upload ? find_upload(first_outputs_[task]) : nullptr) {
      fingerprint.add_number(upload->checksum.low).add_number(upload->checksum.high).add_number(upload->is_directory);
    }
    if (const std::optional<pb::VersionedSource> source = find_import_source(task))
      fingerprint.add_text(source->location()).add_text(source->version()).add_number(source->size_bytes());
    record.fingerprint = add_external_inputs(task, fingerprint.get_value());
    ObjectIndex object = first_outputs_[task];
    for (const uint64_t hash : output_hashes) object_hashes[object++] = mix_bits(record.fingerprint + hash);
  }
}

bool JobGraph::has_consumed_log(TaskIndex task) const {
  return std::ranges::any_of(get_outputs(task) | std::views::drop(get_declared_output_count(task)),
                             [&](ObjectIndex log) { return !get_consumers(log).empty(); });
}

uint32_t JobGraph::get_output_record_index(ObjectIndex object) const {
  const TaskIndex producer = producers_[object];
  return data_.output_offsets[data_.tasks[producer].output_list] + (object - first_outputs_[producer]);
}

const UploadRecord* JobGraph::find_upload(ObjectIndex object) const {
  const auto upload = std::ranges::lower_bound(data_.uploads, object, {}, &UploadRecord::object);
  return upload != data_.uploads.end() && upload->object == object ? &*upload : nullptr;
}

std::optional<ObjectContent> JobGraph::find_delivered_content(ObjectIndex object) const {
  const auto result = std::ranges::lower_bound(data_.delivered_results, object, {}, &UploadRecord::object);
  if (result == data_.delivered_results.end() || result->object != object) return std::nullopt;
  return result->get_content();
}

ObjectContent JobGraph::get_upload_content(ObjectIndex object) const {
  const UploadRecord* upload = find_upload(object);
  HANDOFF_CHECK(upload != nullptr, "object={} is not an upload with consumers", object);
  return upload->get_content();
}

std::optional<pb::VersionedSource> JobGraph::find_import_source(TaskIndex task) const {
  const auto import = std::ranges::lower_bound(data_.imports, task, {}, &ImportRecord::task);
  if (import == data_.imports.end() || import->task != task) return std::nullopt;
  pb::VersionedSource source;
  source.set_location(std::string(data_.get_string(import->url)));
  source.set_version(std::string(data_.get_string(import->version)));
  source.set_size_bytes(import->size_bytes);
  source.set_is_directory(import->is_directory != 0);
  return source;
}

std::optional<pb::VersionedSource> JobGraph::find_container(TaskIndex task) const {
  const uint32_t number = data_.get_template(task).container;
  if (number == 0) return std::nullopt;
  pb::VersionedSource source;
  source.set_location(std::string(data_.get_string(data_.containers[number - 1].location)));
  source.set_version(std::string(data_.get_string(data_.containers[number - 1].version)));
  return source;
}

void JobGraph::for_each_column(TaskIndex task,
                               absl::FunctionRef<void(std::string_view, std::string_view)> function) const {
  for_each_variable(data_, task, function);
}

std::string JobGraph::get_task_name(TaskIndex task) const { return data_.get_task_name(task); }

std::string JobGraph::get_object_name(ObjectIndex object) const {
  std::string name;
  data_.append_object_path(producers_[object], kAllAxes, data_.outputs[get_output_record_index(object)], &name);
  // No other task's name starts like this.
  if (name.starts_with(kSummaryTaskName)) name.erase(0, kSummaryTaskName.size() + 1);
  return name;
}

std::optional<TaskIndex> JobGraph::find_task(std::string_view name) const {
  for (TaskIndex task = 0; task < get_task_count(); ++task) {
    const std::string_view prefix = data_.get_string(data_.get_template(task).name);
    if (!name.starts_with(prefix)) continue;
    const auto values = data_.get_axis_values(task);
    if (!values.empty() && name.find(data_.get_string(values[0]), prefix.size()) != prefix.size() + 1) continue;
    if (get_task_name(task) == name) return task;
  }
  return std::nullopt;
}

void JobGraph::build_task_spec(TaskIndex task, pb::TaskSpec* spec,
                               google::protobuf::RepeatedField<uint32_t>* input_objects,
                               const std::function<bool(ObjectIndex)>& is_left_out) const {
  const TaskTemplate& source = data_.get_template(task);
  spec->Clear();
  spec->set_name(get_task_name(task));
  spec->set_index(data_.tasks[task].index_in_array);
  spec->set_cpus(get_settings(task).cpus);
  if (get_settings(task).is_import) *spec->mutable_import_source() = *find_import_source(task);
  if (source.container != 0) *spec->mutable_container() = *find_container(task);
  spec->set_memory_bytes(source.memory_bytes);
  spec->set_timeout_ms(source.timeout_ms);
  spec->set_keep_logs(source.keep_logs);
  spec->set_copy_inputs(source.copy_inputs);
  spec->set_constant_directory(source.constant_directory);
  spec->set_has_wrapper(source.has_wrapper);
  spec->set_wrapper_length(source.wrapper_length);
  spec->set_kills_background(source.background == BackgroundMode::kKill);
  spec->set_ignores_background_exits(source.background == BackgroundMode::kUnchecked);
  spec->set_background_timeout_ms(source.background_timeout_ms);
  for (std::string_view list = data_.get_string(source.output_patterns); !list.empty();) {
    spec->add_output_patterns(render_output_pattern(take_element(&list), data_, task));
  }
  for (const uint32_t index : data_.get_external_inputs(task)) {
    const ExternalRecord& record = data_.external_records[index];
    pb::ExternalInput& input = *spec->add_external_inputs();
    input.mutable_name()->assign(data_.get_string(record.name));
    input.mutable_source()->mutable_location()->assign(data_.get_string(record.location));
    input.mutable_source()->mutable_version()->assign(data_.get_string(record.version));
  }
  for (const auto& [name, count] : get_settings(task).resources) {
    pb::ResourceCount& resource = *spec->add_resources();
    resource.set_name(name);
    resource.set_count(count);
  }
  add_elements(data_.get_string(source.arguments), spec->mutable_arguments());
  for_each_variable(data_, task, [&](std::string_view name, std::string_view value) {
    spec->add_environment()->append(name).append(1, '=').append(value);
  });
  add_elements(data_.get_string(source.environment), spec->mutable_environment());

  // Labels are empty or one per path, so the first non-empty label adds the empty ones before it.
  const auto pad_labels = [](google::protobuf::RepeatedPtrField<std::string>* labels, int count) {
    while (labels->size() < count) labels->Add();
    return &(*labels)[count - 1];
  };
  const auto objects = get_row(data_.input_offsets, data_.input_objects, task);
  const auto masks = get_row(data_.input_offsets, data_.input_masks, task);
  // Each step from an object to the strings of its path would otherwise be a cache miss that waits for the last one.
  const auto get_name = [&](ObjectIndex object) { return data_.get_template(producers_[object]).name; };
  preload_in_stages(
      objects,
      [&](ObjectIndex object) {
        preload_value(data_.tasks[producers_[object]]);
        preload_value(first_outputs_[producers_[object]]);
      },
      [&](ObjectIndex object) {
        preload_value(data_.get_template(producers_[object]));
        preload_value(data_.outputs[get_output_record_index(object)]);
      },
      [&](ObjectIndex object) { preload_value(data_.string_offsets[get_name(object)]); },
      [&](ObjectIndex object) { preload_value(*data_.get_string(get_name(object)).data()); });
  input_objects->Reserve(input_objects->size() + objects.size());
  spec->mutable_input_paths()->Reserve(objects.size());
  for (size_t index = 0; index < objects.size(); ++index) {
    if (is_left_out && is_left_out(objects[index])) continue;
    input_objects->Add(objects[index]);
    const TaskIndex producer = producers_[objects[index]];
    const OutputRecord& output = data_.outputs[get_output_record_index(objects[index])];
    data_.append_object_path(producer, masks[index], output, spec->add_input_paths());
    const auto add_label = [&](StringId value) {
      std::string* label = pad_labels(spec->mutable_input_labels(), spec->input_paths_size());
      label->append(label->empty() ? 0 : 1, '\t').append(data_.get_string(value));
    };
    std::ranges::for_each(data_.get_axis_labels(producer), add_label);
    if (output.label != kEmptyString) add_label(output.label);
  }
  if (!spec->input_labels().empty()) pad_labels(spec->mutable_input_labels(), spec->input_paths_size());

  spec->mutable_output_names()->Reserve(get_output_count(task));
  for (const OutputRecord& output : data_.get_outputs(task)) {
    if (output.is_optional) spec->add_optional_outputs(spec->output_names_size());
    spec->add_output_names()->assign(data_.get_string(output.name));
    if (output.label == kEmptyString) continue;
    pad_labels(spec->mutable_output_labels(), spec->output_names_size())->assign(data_.get_string(output.label));
  }
  if (!spec->output_labels().empty()) pad_labels(spec->mutable_output_labels(), spec->output_names_size());
}

}  // namespace handoff
