#include "job/graph_builder.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <filesystem>

#include "base/parallel.h"
#include "job/imports.h"
#include "job/job_error.h"
#include "job/job_limits.h"
#include "job/local_files.h"
#include "job/names.h"
#include "job/outside_state.h"
#include "job/summary_task.h"
#include "job/task_size.h"
#include "job/undeclared_paths.h"
#include "storage/url.h"

namespace handoff {
namespace {

constexpr std::string_view kLogOutputNames[] = {"stdout.log", "stderr.log"};

std::string describe_cycle(const JobGraph& graph, const std::vector<TaskIndex>& cycle) {
  constexpr size_t kMaxListedCount = 20;
  std::string text;
  for (const TaskIndex task : std::span(cycle).first(std::min(cycle.size(), kMaxListedCount))) {
    text += graph.get_task_name(task) + " -> ";
  }
  if (cycle.size() > kMaxListedCount) text += fmt::format("({} more tasks) -> ", cycle.size() - kMaxListedCount);
  return text + graph.get_task_name(cycle.front());
}

std::string describe_collision(std::string_view kind, const std::pair<std::string_view, std::string_view>& names) {
  if (names.first == names.second) return fmt::format("duplicate {} {}", kind, quote_text(names.first));
  return fmt::format("{0} {1} collides with {0} {2}, which needs a directory of that name", kind,
                     quote_text(names.first), quote_text(names.second));
}

// Returns why an output of the summary `task` cannot be at the top of the results location, or nothing.
std::optional<std::string> find_summary_problem(const JobGraph& graph, TaskIndex task) {
  for (const ObjectIndex output : graph.get_outputs(task)) {
    const std::string name = graph.get_object_name(output);
    if (name.starts_with(".handoff")) return fmt::format("output name {} is reserved", quote_text(name));
    for (TaskIndex other = 0; other < graph.get_task_count(); ++other) {
      if (const std::string other_name = graph.get_task_name(other); other_name.substr(0, other_name.find('/')) == name)
        return fmt::format("output {} collides with the results of task {}", quote_text(name), quote_text(other_name));
    }
  }
  return std::nullopt;
}

}  // namespace

void check_task_name(std::string_view name) {
  if (const char* problem = find_path_problem(name)) reject_job("task name {} {}", quote_text(name), problem);
  if (name.substr(0, name.find('/')) == kFilesName || name.starts_with(".handoff")) {
    reject_job("task name {} is reserved: it must not be \"files\" or start with \"files/\" or \".handoff\"",
               quote_text(name));
  }
}

GraphBuilder::GraphBuilder(std::string job_path, const CompileOptions& options)
    : job_path_(std::move(job_path)), options_(options), string_ids_{{"", kEmptyString}} {
  const std::string stem = std::filesystem::path(job_path_).stem();
  data_.job.name = intern_string(find_component_problem(stem) ? "job" : stem);
  data_.store_url = get_default_store_url(options.results_directory);
}

StringId GraphBuilder::intern_string(std::string_view text) {
  if (text.empty()) return kEmptyString;
  const auto [entry, is_new] = string_ids_.try_emplace(absl::string_view(text.data(), text.size()));
  if (is_new) entry->second = data_.append_string(text);
  return entry->second;
}

std::optional<StringId> GraphBuilder::find_string(std::string_view text) const {
  const auto entry = string_ids_.find(absl::string_view(text.data(), text.size()));
  return entry == string_ids_.end() ? std::nullopt : std::optional(entry->second);
}

void GraphBuilder::set_job_keys(const JobKeys& keys, JobFormat format) {
  if (!keys.has_external_table) suggestion_format_ = format;
  if (keys.name) {
    check_limit(keys.name->size(), kMaxNameComponentBytes, "bytes in the job name", {"name"});
    if (const char* problem = find_text_problem(*keys.name))
      reject_key({"name"}, "job name {} {}", quote_text(*keys.name), problem);
    data_.job.name = intern_string(*keys.name);
  }
  data_.job.priority = keys.priority;
  container_table_.set_default(keys.container, &data_);
  speculates_ = keys.speculate;
  has_constant_directory_ = keys.constant_directory;
  if (keys.store_url) data_.store_url = *keys.store_url;
  data_.job.max_failed_tasks = keys.max_failed_tasks;
  if (keys.hold_on_failure_ms > 0) data_.hold_on_failure_ms = {keys.hold_on_failure_ms};
}

void GraphBuilder::add_warning(std::string_view location, std::string_view message) {
  constexpr size_t kMaxWarningCount = 20;
  const auto has_message = [&](const std::string& warning) { return warning.ends_with(message); };
  if (warnings_.size() < kMaxWarningCount && std::ranges::none_of(warnings_, has_message))
    warnings_.push_back(fmt::format("{}: {}", location, message));
}

uint32_t GraphBuilder::add_array(std::string_view name, uint32_t max_concurrent) {
  const auto [entry, is_new] = array_indexes_.try_emplace(intern_string(name), data_.arrays.size());
  if (is_new) {
    if (const char* problem = find_path_problem(name)) reject_job("array name {} {}", quote_text(name), problem);
    data_.arrays.push_back({entry->first});
    array_sizes_.push_back(0);
  }
  uint32_t& limit = data_.arrays[entry->second].max_concurrent;
  if (max_concurrent != 0 && limit != 0 && max_concurrent != limit) {
    reject_job("array {} has max_concurrent={} here and {} on an earlier line", quote_text(name), max_concurrent,
               limit);
  }
  limit = std::max(limit, max_concurrent);
  return entry->second;
}

TaskTemplate GraphBuilder::make_template(const TaskCommand& command) {
  TaskTemplate task_template = command.settings;
  task_template.retry_memory = intern_string(command.retry_memory);
  task_template.resources = intern_string(command.resources);
  task_template.container = container_table_.add_image(command.container, &data_);
  return task_template;
}

uint32_t GraphBuilder::add_template(std::string_view name, uint32_t array, const TaskCommand& command,
                                    size_t axis_count, std::string_view variable_names) {
  TaskTemplate task_template = make_template(command);
  task_template.name = data_.append_string(name);
  task_template.arguments = data_.append_string(command.arguments);
  task_template.environment = intern_string(command.environment);
  task_template.variable_names = intern_string(variable_names);
  task_template.array = array;
  task_template.axis_count = axis_count;
  data_.templates.push_back(task_template);
  return data_.templates.size() - 1;
}

uint32_t GraphBuilder::add_template_variant(uint32_t original, const TaskCommand& command) {
  TaskTemplate variant = make_template(command);
  for (const auto field : {&TaskTemplate::name, &TaskTemplate::arguments, &TaskTemplate::environment,
                           &TaskTemplate::variable_names, &TaskTemplate::array}) {
    variant.*field = data_.templates[original].*field;
  }
  variant.axis_count = data_.templates[original].axis_count;
  data_.templates.push_back(variant);
  return data_.templates.size() - 1;
}

void GraphBuilder::add_job_environment(std::string_view environment) {
  if (environment.empty()) return;
  absl::flat_hash_map<StringId, StringId> merged_ids;
  const size_t original_bytes = data_.string_bytes.size();
  for (TaskTemplate& task_template : data_.templates) {
    const auto [entry, is_new] = merged_ids.try_emplace(task_template.environment);
    if (is_new) entry->second = data_.append_string(merge_environments(environment, data_.get_string(entry->first)));
    task_template.environment = entry->second;
    check_limit(data_.string_bytes.size() - original_bytes, kMaxJsonLinesBytes,
                "or more bytes of \"env\" in all tasks");
  }
}

uint32_t GraphBuilder::add_file_template(size_t axis_count) {
  const std::string_view name = external_table_.has_begun() ? kExternalName : kFilesName;
  data_.templates.push_back({.name = intern_string(name),
                             .variable_names = intern_string(std::string(2 * axis_count, '\0')),
                             .array = add_array(name, 0),
                             .axis_count = static_cast<uint8_t>(axis_count),
                             .kind = TemplateKind::kFile});
  return data_.templates.size() - 1;
}

uint32_t GraphBuilder::add_output_list(std::vector<OutputRecord> outputs,
                                       std::span<const std::string_view> result_names, bool keep_logs) {
  if (keep_logs) {
    for (const std::string_view name : kLogOutputNames)
      outputs.push_back({.name = intern_string(name), .is_result = true});
  }
  check_limit(outputs.size(), kMaxOutputsPerTask, "outputs of one task", {"outputs"});
  const uint32_t output_list = data_.output_offsets.size() - 1;
  std::vector<std::string_view> names;
  for (const OutputRecord& output : outputs) {
    const std::string_view name = data_.get_string(output.name);
    if (output.is_optional) data_.skip_condition_offsets = {0};
    if (const char* problem = find_path_problem(name))
      reject_key({output.is_optional ? "optional_outputs" : "outputs"}, "output name {} {}", quote_text(name), problem);
    output_positions_.try_emplace({output_list, output.name}, names.size());
    names.push_back(name);
  }
  if (const auto collision = find_path_collision(names)) {
    reject_key({"outputs"}, "{}{}", describe_collision("output", *collision),
               keep_logs ? " (keep_logs adds stdout.log and stderr.log)" : "");
  }
  for (const std::string_view name : result_names) {
    const auto position = output_positions_.find({output_list, find_string(name).value_or(kNoValue)});
    if (position != output_positions_.end()) {
      outputs[position->second].is_result = true;
    } else if (name == "*" && !outputs.empty()) {
      for (OutputRecord& output : outputs) output.is_result = true;
    } else {
      reject_key({"results"}, "result {} is not in \"outputs\"{}", quote_text(name), suggest_name(name, names));
    }
  }
  data_.outputs.insert(data_.outputs.end(), outputs.begin(), outputs.end());
  data_.output_offsets.push_back(data_.outputs.size());
  return output_list;
}

std::vector<uint32_t> GraphBuilder::add_file_output_lists(
    const FileEntries& entries, const std::function<std::string(std::string_view)>& get_location) {
  std::vector<uint32_t> output_lists;
  std::vector<std::string_view> names;
  for (const auto& [name, path] : entries) {
    if (const char* problem = find_path_problem(name))
      reject_at(get_location(name), "file name {} {}", quote_text(name), problem);
    output_lists.push_back(add_output_list({{intern_string(name)}}, {}, false));
    names.push_back(name);
    if (external_table_.has_begun()) external_table_.add_entry(name, get_location(name));
  }
  if (const auto collision = find_path_collision(names)) {
    reject_at(get_location(collision->second), "{}", describe_collision("file", *collision));
  }
  return output_lists;
}

void GraphBuilder::begin_external_entries() {
  for (const TaskTemplate& source : data_.templates) {
    const std::string_view name = data_.get_string(source.name);
    if (name.substr(0, name.find('/')) != kExternalName) continue;
    reject_key({kExternalName}, "task name {} is reserved in a job with entries in \"external\"; rename that task",
               quote_text(name));
  }
  external_table_.begin_entries(data_, first_outputs_.back());
}

TaskIndex GraphBuilder::add_task(uint32_t template_index, uint32_t output_list, std::span<const StringId> values,
                                 std::optional<uint32_t> index_in_array) {
  const TaskIndex task = data_.tasks.size();
  const uint32_t position = array_sizes_[data_.templates[template_index].array]++;
  data_.tasks.push_back(
      {0, template_index, index_in_array.value_or(position), static_cast<uint32_t>(data_.values.size()), output_list});
  data_.values.insert(data_.values.end(), values.begin(), values.end());
  first_outputs_.push_back(first_outputs_.back() + data_.get_outputs(task).size());
  check_limit(data_.tasks.size(), kMaxTaskCount, "tasks");
  check_limit(first_outputs_.back(), kMaxObjectCount, "outputs");
  return task;
}

void GraphBuilder::add_input_layout(InputLayout layout) {
  for (TaskIndex task = layout.first_producer; task < layout.first_producer + layout.producer_count; ++task) {
    const auto path_hash = external_path_hashes_.find(task);
    if (path_hash == external_path_hashes_.end()) break;
    const auto values = data_.get_axis_values(task);
    layout.external_values[path_hash->second].assign(values.begin(), values.end());
  }
  input_layouts_.push_back(std::move(layout));
}

TaskIndex GraphBuilder::add_file(uint32_t template_index, uint32_t output_list, std::span<const StringId> values,
                                 std::string_view path, std::string location) {
  const TaskIndex task = add_task(template_index, output_list, values);
  if (external_table_.has_begun()) {
    external_path_hashes_[task] = hash_bytes(path).low;
    external_table_.add_path(job_path_, path, std::move(location));
    return task;
  }
  File file{first_outputs_[task], resolve_path(job_path_, path), std::move(location)};
  if (is_url(path)) {
    file.path = path;
    file.is_import = true;
    file.status = parse_url(path).status();
  } else if (const auto known = options_.known_contents.find(std::string(path));
             known != options_.known_contents.end()) {
    file.known_content = known->second;
  } else {
    file.status = path.empty() ? absl::InvalidArgumentError("the path is empty") : check_upload(file.path);
  }
  files_.push_back(std::move(file));
  return task;
}

uint32_t GraphBuilder::get_declared_output_count(TaskIndex task) const {
  return data_.get_outputs(task).size() - (data_.get_template(task).keep_logs ? std::size(kLogOutputNames) : 0);
}

std::optional<ObjectIndex> GraphBuilder::find_output(TaskIndex task, std::string_view name) const {
  const auto position = output_positions_.find({data_.tasks[task].output_list, find_string(name).value_or(kNoValue)});
  return position == output_positions_.end() ? std::nullopt : std::optional(first_outputs_[task] + position->second);
}

std::string GraphBuilder::describe_missing_output(TaskIndex task, std::string_view name) const {
  std::vector<std::string_view> names;
  for (const OutputRecord& output : data_.get_outputs(task)) names.push_back(data_.get_string(output.name));
  return fmt::format("task {} has no output {}{}", quote_text(data_.get_task_name(task)), quote_text(name),
                     suggest_name(name, names));
}

void GraphBuilder::reserve_inputs(uint64_t input_count) {
  check_limit(input_count, kMaxInputCount, "inputs");
  data_.input_objects.reserve(input_count);
  data_.input_masks.reserve(input_count);
  is_current_input_.resize(first_outputs_.back());
}

void GraphBuilder::add_input(ObjectIndex object, AxisMask mask, bool is_optional, bool is_distinct_path) {
  if (is_current_input_[object] && !is_distinct_path) return;
  is_current_input_[object] = true;
  current_inputs_.objects.push_back(object);
  current_inputs_.masks.push_back(mask);
  if (!is_optional) return;
  data_.is_input_optional.resize(data_.input_objects.size() + current_inputs_.objects.size());
  data_.is_input_optional.back() = 1;
}

void GraphBuilder::add_entry_match(ObjectIndex object) {
  if (!data_.skip_condition_offsets.empty()) data_.skip_conditions.push_back(object);
}

void GraphBuilder::finish_entry() {
  if (data_.skip_condition_offsets.empty()) return;
  add_entry_match(kEndOfCondition);
  check_limit(data_.skip_conditions.size(), 2 * kMaxInputCount, "entries of \"inputs\" and their matches", {"inputs"});
}

void GraphBuilder::finish_inputs() {
  if (!data_.skip_condition_offsets.empty()) data_.skip_condition_offsets.push_back(data_.skip_conditions.size());
  auto& [objects, masks] = current_inputs_;
  check_limit(objects.size(), kMaxInputsPerTask, "inputs of one task", {"inputs"});
  data_.input_objects.insert(data_.input_objects.end(), objects.begin(), objects.end());
  data_.input_masks.insert(data_.input_masks.end(), masks.begin(), masks.end());
  check_limit(data_.input_objects.size(), kMaxInputCount, "inputs", {"inputs"});
  for (const ObjectIndex object : objects) is_current_input_[object] = false;
  objects.clear();
  masks.clear();
  data_.input_offsets.push_back(data_.input_objects.size());
}

void GraphBuilder::add_imports() {
  if (std::ranges::none_of(files_, &File::is_import)) return;
  std::vector<bool> is_read(first_outputs_.back());
  for (const ObjectIndex input : data_.input_objects) is_read[input] = true;
  std::vector<File*> imported_files;
  std::vector<std::string> urls;
  for (File& file : files_) {
    if (!file.is_import || !file.status.ok() || !is_read[file.object]) continue;
    imported_files.push_back(&file);
    urls.push_back(file.path);
  }
  const std::vector<absl::StatusOr<pb::VersionedSource>> sources = read_import_sources(urls, options_);
  for (size_t index = 0; index < sources.size(); ++index) {
    File& file = *imported_files[index];
    if (file.status = sources[index].status(); !file.status.ok()) continue;
    const auto task =
        static_cast<TaskIndex>(std::ranges::upper_bound(first_outputs_, file.object) - first_outputs_.begin() - 1);
    data_.imports.push_back({sources[index]->size_bytes(), task, data_.append_string(file.path),
                             data_.append_string(sources[index]->version()), sources[index]->is_directory()});
  }
}

// A file of a row that no task reads need not exist, unless no task reads any file of its entry.
std::vector<const GraphBuilder::File*> GraphBuilder::list_used_files(const JobGraph& graph) {
  const GraphData& data = graph.get_data();
  const auto get_entry_name = [&](const File& file) {
    return data.get_outputs(graph.get_producer(file.object))[0].name;
  };
  const auto is_used = [&](const File& file) { return !graph.get_consumers(file.object).empty(); };
  absl::flat_hash_set<StringId> used_entries;
  for (const File& file : files_) {
    if (is_used(file)) used_entries.insert(get_entry_name(file));
  }
  std::vector<const File*> used_files;
  for (const File& file : files_) {
    if (!is_used(file) && used_entries.contains(get_entry_name(file))) continue;
    if (!file.status.ok())
      reject_at(file.location, "cannot read {}: {}", graph.get_object_name(file.object), get_message(file.status));
    if (is_used(file)) {
      if (!file.is_import) used_files.push_back(&file);
    } else {
      add_warning(file.location, fmt::format("no task gets file \"{0}\"; add \"files/{0}\" to \"inputs\"",
                                             data.get_string(get_entry_name(file))));
    }
  }
  return used_files;
}

std::vector<bool> GraphBuilder::find_index_readers(std::span<const File* const> files) const {
  constexpr size_t kMaxThreadCount = 8;
  std::vector<uint8_t> is_reader(files.size());
  run_in_parallel(files.size(), kMaxThreadCount, [&](size_t index) {
    const File& file = *files[index];
    is_reader[index] =
        options_.hash_files && !file.known_content && does_upload_contain_text(file.path, kIndexVariable);
  });
  std::vector<bool> readers;
  for (size_t index = 0; index < files.size(); ++index) {
    if (!is_reader[index]) continue;
    readers.resize(first_outputs_.back());
    readers[files[index]->object] = true;
  }
  return readers;
}

void GraphBuilder::add_uploads(std::span<const File* const> files, JobGraph* graph, CompiledJob* job) const {
  std::vector<std::string> hashed_paths;
  const auto is_hashed = [&](const File& file) { return options_.hash_files && !file.known_content; };
  for (const File* file : files) {
    if (is_hashed(*file)) hashed_paths.push_back(file->path);
  }
  const std::vector<absl::StatusOr<ObjectContent>> hashes = hash_uploads(hashed_paths);
  auto next_hash = hashes.begin();
  for (const File* file : files) {
    const absl::StatusOr<ObjectContent> content =
        is_hashed(*file) ? *next_hash++ : file->known_content.value_or(ObjectContent());
    if (!content.ok()) {
      reject_at(file->location, "cannot read {}: {}", graph->get_object_name(file->object),
                get_message(content.status()));
    }
    graph->data_.uploads.push_back(make_upload_record(file->object, *content));
    job->upload_paths.emplace(file->object, file->path);
  }
}

void GraphBuilder::add_source_path(const std::string& path) { append_source_path(path, &data_); }

CompiledJob GraphBuilder::finish_graph(const std::function<std::string(TaskIndex)>& get_location) && {
  if (data_.tasks.size() == files_.size()) reject_at(format_location(job_path_, 1), "the job has no tasks");
  data_.job.priority = options_.priority.value_or(data_.job.priority);
  data_.job.max_failed_tasks = options_.max_failed_tasks.value_or(data_.job.max_failed_tasks);
  data_.input_offsets.resize(data_.tasks.size() + 1, data_.input_objects.size());
  if (!data_.is_input_optional.empty()) data_.is_input_optional.resize(data_.input_objects.size());
  if (!is_plain_array_) add_source_path(job_path_);
  container_table_.apply_default(&data_);
  const auto resolve_flag = [](uint16_t flag, bool job_default) {
    return flag == 0 ? job_default : flag != kFlagDisabled;
  };
  for (TaskTemplate& step : data_.templates) {
    const bool can_rerun = step.kind == TemplateKind::kCommand && step.rerun != static_cast<uint8_t>(RerunMode::kNever);
    step.speculate = can_rerun && resolve_flag(step.speculate, speculates_);
    step.constant_directory = step.kind == TemplateKind::kCommand && step.has_wrapper == 0 &&
                              resolve_flag(step.constant_directory, has_constant_directory_);
  }
  add_imports();
  if (options_.hash_files) add_spellings(&data_);
  external_table_.extract_inputs(std::bind_front(&GraphBuilder::add_warning, this), &data_);
  if (!data_.skip_condition_offsets.empty())
    data_.skip_condition_offsets.resize(data_.tasks.size() + 1, data_.skip_conditions.size());
  const std::shared_ptr<JobGraph> graph(new JobGraph(std::move(data_)));
  if (const std::vector<TaskIndex> cycle = graph->sort_topologically(); !cycle.empty()) {
    reject_at(get_location(cycle.front()), "dependency cycle, in which each task reads an output of the next: {}",
              describe_cycle(*graph, cycle));
  }
  graph->prune_skip_conditions();
  for (const auto find_task : {find_oversized_task, find_unexecutable_task}) {
    if (const std::optional<OversizedTask> oversized = find_task(*graph))
      reject_at(get_location(oversized->task), "{}", oversized->message);
  }
  for (TaskIndex task = 0; task < graph->get_task_count(); ++task) {
    if (graph->get_settings(task).rerun != RerunMode::kEquivalent || !graph->has_consumed_log(task)) continue;
    reject_at(get_location(task),
              "a log of task {} cannot be an input, because with rerun = \"equivalent\" a rerun would deliver another "
              "log than the one that was read. Write the text to an output, as with `2> out/log`",
              graph->get_task_name(task));
  }
  if (const std::optional<TaskIndex> task = graph->find_task(kSummaryTaskName)) {
    if (const auto problem = find_summary_problem(*graph, *task)) reject_at(get_location(*task), "{}", *problem);
  }
  const std::vector<const File*> used_files = list_used_files(*graph);
  CompiledJob job{.graph = graph, .warnings = std::move(warnings_), .input_layouts = std::move(input_layouts_)};
  if (suggestion_format_) job.external_suggestion = suggest_external_table(*graph, *suggestion_format_);
  add_uploads(used_files, graph.get(), &job);
  for (const File& file : files_) {
    if (file.is_import) {
      const absl::StatusOr<Url> url = parse_url(file.path);
      if (url.ok() && url->scheme == UrlScheme::kFile) append_source_path(url->path, &graph->data_);
      continue;
    }
    append_source_path(file.path, &graph->data_);
  }
  graph->find_index_users(find_index_readers(used_files));
  graph->compute_fingerprints(std::bind_front(add_present_versions, std::cref(graph->data_)));
  // The graphs of earlier releases have this, and an attach compares with them.
  if (is_plain_array_) std::ranges::fill(graph->data_.omits_index, 0);
  return job;
}

}  // namespace handoff
