// Compiles JSON Lines in two passes: the first adds the tasks, and the second resolves their inputs. Both do
// most of their work on several threads, one chunk of lines at a time.
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <future>

#include "job/graph_builder.h"
#include "job/job_error.h"
#include "job/job_file.h"
#include "job/json_lines_parser.h"
#include "job/names.h"
#include "job/toml_document.h"

namespace handoff {
namespace {

constexpr std::string_view kDefaultArrayName = "tasks";

// Calls consume(produce(index)) for each index below `count`, in order. Only `produce` runs on other threads.
template <typename Produce, typename Consume>
void run_pipeline(size_t count, const Produce& produce, const Consume& consume) {
  constexpr size_t kMaxThreadCount = 8;
  const auto policy = count > 1 ? std::launch::async : std::launch::deferred;
  std::deque<std::future<decltype(produce(0))>> pending;
  for (size_t index = 0; index < count || !pending.empty(); pending.pop_front()) {
    while (index < count && pending.size() < kMaxThreadCount) pending.push_back(std::async(policy, produce, index++));
    consume(pending.front().get());
  }
}

class JsonLinesCompiler {
 public:
  JsonLinesCompiler(std::string text, const CompileOptions& options, const std::string& path)
      : text_(std::move(text)), path_(path), builder_(path, options) {
    for (const std::string& assignment : options.overrides) overrides_.push_back(parse_override(assignment));
  }

  CompiledJob compile_job() && {
    builder_.reserve_string_bytes(text_.size() / 2);
    locate_errors([&](const KeyPath& key_path) { return locate_task(path_, line_, task_name_, key_path.key); },
                  [&] {
                    parse_lines();
                    add_job_keys();
                    check_nested_names();
                    resolve_inputs();
                  });
    task_indexes_ = {};
    std::string().swap(text_);
    return std::move(builder_).finish_graph([&](TaskIndex task) { return format_location(path_, tasks_[task].line); });
  }

 private:
  struct Task {
    std::string_view name;
    uint32_t line;
    uint32_t input_count;
    uint32_t optional_input_count;
  };

  struct ChunkInputs {
    TaskIndex first_task;
    size_t task_count;
    std::vector<const char*> names;  // Of all its tasks, in order.
  };

  struct ObjectRange {
    ObjectIndex first;
    uint32_t count;
    bool is_optional = false;
  };

  // The entries of "files" or of "external".
  struct FileSection {
    ObjectIndex first_object = 0;
    std::map<std::string_view, ObjectIndex> objects;  // Consecutive.
  };

  struct ResolvedInputs {
    std::vector<ObjectRange> ranges;
    std::vector<size_t> task_ends;  // Offsets in `ranges`.
  };

  void set_location(uint32_t line, std::string_view task_name = {}) {
    line_ = line;
    task_name_ = task_name;
  }

  void parse_lines() {
    const std::vector<TextChunk> chunks = split_into_chunks(&text_);
    const auto add_chunk = [&](ParsedChunk chunk) {
      for (auto& [line, document] : chunk.job_lines) {
        set_location(line);
        if (job_line_ != 0)
          reject_job("line {} already has the keys of the job, and a task needs \"command\"", job_line_);
        job_line_ = line;
        set_job_keys(std::move(document));
      }
      for (const JobError& warning : chunk.warnings) builder_.add_warning(warning.location, warning.message);
      input_count_ += chunk.inputs.size();
      chunk_inputs_.push_back({static_cast<TaskIndex>(tasks_.size()), chunk.tasks.size(), std::move(chunk.inputs)});
      for (const TaskLine& task : chunk.tasks) add_task(task);
    };
    run_pipeline(
        chunks.size(), [&](size_t index) { return parse_chunk(chunks[index], path_); }, add_chunk);
    if (job_line_ == 0) set_job_keys(rapidjson::Document(rapidjson::kObjectType));
  }

  void set_job_keys(rapidjson::Document document) {
    job_document_ = std::move(document);
    for (const toml::table& override_table : overrides_) apply_override(override_table, &job_document_);
    job_keys_ = parse_job_keys(job_document_, JobFormat::kJsonLines);
    builder_.set_job_keys(job_keys_, JobFormat::kJsonLines);
  }

  void add_task(const TaskLine& task) {
    set_location(task.line, task.name);
    if (const auto [entry, is_new] = task_indexes_.try_emplace(task.name, tasks_.size()); !is_new) {
      reject_job("duplicate task name {}, first used on line {}", quote_text(task.name), tasks_[entry->second].line);
    }
    const uint32_t array = builder_.add_array(task.array.value_or(kDefaultArrayName), task.max_concurrent);
    builder_.add_task(builder_.add_template(task.name, array, task.command), get_output_list(task), {});
    tasks_.push_back({task.name, task.line, task.input_count, task.optional_input_count});
  }

  // Most tasks repeat the output list of an earlier one.
  uint32_t get_output_list(const TaskLine& task) {
    const bool keep_logs = task.command.settings.keep_logs;
    const auto [entry, is_new] =
        output_lists_[{task.output_count, task.optional_output_count, keep_logs}].try_emplace(task.output_names);
    if (!is_new) return entry->second;
    std::string_view names = task.output_names;
    std::vector<OutputRecord> outputs;
    while (outputs.size() < task.output_count) outputs.push_back({builder_.intern_string(take_element(&names))});
    for (OutputRecord& output : std::span(outputs).last(task.optional_output_count)) output.is_optional = 1;
    std::vector<std::string_view> results;
    while (!names.empty()) results.push_back(take_element(&names));
    return entry->second = builder_.add_output_list(std::move(outputs), results, keep_logs);
  }

  void add_job_keys() {
    set_location(job_line_);
    builder_.add_job_environment(job_keys_.environment);
    add_files(job_keys_.files, &files_);
    if (!job_keys_.external.empty()) builder_.begin_external_entries();
    add_files(job_keys_.external, &external_);
  }

  void add_files(const FileEntries& entries, FileSection* section) {
    if (entries.empty()) return;
    const std::string location = format_location(path_, job_line_);
    const auto output_lists = builder_.add_file_output_lists(entries, [&](std::string_view) { return location; });
    const uint32_t template_index = builder_.add_file_template(0);
    for (size_t index = 0; index < output_lists.size(); ++index) {
      const auto& [name, path] = entries[index];
      const TaskIndex task = builder_.add_file(template_index, output_lists[index], {}, path, location);
      section->objects[name] = builder_.get_first_output(task);
      if (index == 0) section->first_object = builder_.get_first_output(task);
    }
  }

  // Returns the section that `producer` names in an input, or null if that is a task.
  const FileSection* find_section(std::string_view producer) const {
    if (producer == kFilesName) return &files_;
    return producer == kExternalName && !task_indexes_.contains(producer) ? &external_ : nullptr;
  }

  // The directory of task "a/b" must not be an output of task "a", or contain one.
  void check_nested_names() {
    absl::flat_hash_map<TaskIndex, absl::flat_hash_map<std::string_view, std::string_view>> outputs_by_first_component;
    for (const Task& task : tasks_) {
      for (size_t slash = 0; (slash = task.name.find('/', slash + 1)) != task.name.npos;) {
        const auto parent = task_indexes_.find(task.name.substr(0, slash));
        if (parent == task_indexes_.end()) continue;
        const auto [entry, is_new] = outputs_by_first_component.try_emplace(parent->second);
        for (const OutputRecord& output :
             is_new ? builder_.get_data().get_outputs(parent->second) : std::span<const OutputRecord>()) {
          const std::string_view name = builder_.get_data().get_string(output.name);
          entry->second.try_emplace(name.substr(0, name.find('/')), name);
        }
        const std::string_view rest = task.name.substr(slash + 1);
        if (const auto output = entry->second.find(rest.substr(0, rest.find('/'))); output != entry->second.end()) {
          set_location(task.line);
          reject_job("task name {} collides as a path with output {} of task {} on line {}", quote_text(task.name),
                     quote_text(output->second), quote_text(parent->first), tasks_[parent->second].line);
        }
      }
    }
  }

  void resolve_inputs() {
    builder_.reserve_inputs(input_count_);
    TaskIndex task = 0;
    const auto add_inputs = [&](const ResolvedInputs& inputs) {
      size_t index = 0;
      for (const size_t end : inputs.task_ends) {
        set_location(tasks_[task].line, tasks_[task].name);
        ++task;
        for (; index < end; ++index) {
          const auto [first, count, is_optional] = inputs.ranges[index];
          for (ObjectIndex object = first; object < first + count; ++object) {
            builder_.add_input(object, 0, is_optional);
            if (!is_optional) builder_.add_entry_match(object);
            if (!external_.objects.empty() && object >= external_.first_object)
              builder_.get_external_table().add_listing("", job_keys_.external[object - external_.first_object].first);
          }
          if (!is_optional) builder_.finish_entry();
        }
        builder_.finish_inputs();
      }
    };
    run_pipeline(
        chunk_inputs_.size(), [&](size_t index) { return resolve_chunk(std::move(chunk_inputs_[index])); }, add_inputs);
  }

  // Runs on other threads, and reads nothing that adding inputs writes.
  ResolvedInputs resolve_chunk(ChunkInputs chunk) const {
    ResolvedInputs inputs;
    inputs.ranges.reserve(chunk.names.size());
    auto name = chunk.names.begin();
    for (const Task& task : std::span(tasks_).subspan(chunk.first_task, chunk.task_count)) {
      for (uint32_t index = 0; index < task.input_count; ++index, ++name) {
        const bool is_optional = index >= task.input_count - task.optional_input_count;
        const std::string_view key = is_optional ? "optional_inputs" : "inputs";
        if (!resolve_input(*name, &inputs.ranges)) {
          locate_errors([&](const KeyPath&) { return locate_task(path_, task.line, task.name, key); },
                        [&] { reject_input(*name); });
        }
        inputs.ranges.back().is_optional = is_optional;
      }
      inputs.task_ends.push_back(inputs.ranges.size());
    }
    return inputs;
  }

  // Both task names and output names may contain slashes; check_nested_names leaves at most one reading.
  bool resolve_input(std::string_view input, std::vector<ObjectRange>* ranges) const {
    for (size_t slash = input.size(); slash > 0 && (slash = input.rfind('/', slash - 1)) != input.npos;) {
      const ObjectRange range = find_objects(input.substr(0, slash), input.substr(slash + 1));
      if (range.count == 0) continue;
      ranges->push_back(range);
      return true;
    }
    return false;
  }

  ObjectRange find_objects(std::string_view producer, std::string_view output) const {
    if (const FileSection* section = find_section(producer)) {
      if (output == "*") return {section->first_object, static_cast<uint32_t>(section->objects.size())};
      const auto file = section->objects.find(output);
      return file == section->objects.end() ? ObjectRange{} : ObjectRange{file->second, 1};
    }
    const auto entry = task_indexes_.find(producer);
    if (entry == task_indexes_.end()) return {};
    if (output == "*")
      return {builder_.get_first_output(entry->second), builder_.get_declared_output_count(entry->second)};
    const std::optional<ObjectIndex> object = builder_.find_output(entry->second, output);
    return object ? ObjectRange{*object, 1} : ObjectRange{};
  }

  [[noreturn]] void reject_input(std::string_view input) const {
    const size_t last_slash = input.rfind('/');
    if (last_slash == input.npos) reject_job("input {} must have the form PRODUCER/OUTPUT", quote_text(input));
    const auto reject_unknown = [&](const std::string& cause) {
      reject_job("unknown input {}: {}", quote_text(input), cause);
    };
    for (size_t slash = last_slash; slash != input.npos && slash > 0; slash = input.rfind('/', slash - 1)) {
      const std::string_view output = input.substr(slash + 1);
      if (const FileSection* section = find_section(input.substr(0, slash))) {
        std::vector<std::string_view> names;
        for (const auto& [name, object] : section->objects) names.push_back(name);
        reject_unknown(fmt::format("\"{}\" has no entry {}{}", input.substr(0, slash), quote_text(output),
                                   suggest_name(output, names)));
      }
      if (const auto entry = task_indexes_.find(input.substr(0, slash)); entry != task_indexes_.end()) {
        reject_unknown(builder_.describe_missing_output(entry->second, output));
      }
    }
    const std::string_view producer = input.substr(0, last_slash);
    SpellingSuggester suggester(producer);
    for (const Task& task : tasks_) suggester.add_candidate(task.name);
    reject_job("unknown input {}: no task is named {}{}", quote_text(input), quote_text(producer),
               suggester.format_suggestion());
  }

  std::string text_;
  const std::string& path_;
  GraphBuilder builder_;
  uint32_t line_ = 0;  // The line that errors refer to, and its task.
  std::string_view task_name_;
  uint32_t job_line_ = 0;
  std::vector<toml::table> overrides_;
  rapidjson::Document job_document_;
  JobKeys job_keys_;
  std::vector<Task> tasks_;
  std::vector<ChunkInputs> chunk_inputs_;
  uint64_t input_count_ = 0;
  absl::flat_hash_map<std::string_view, TaskIndex> task_indexes_;
  FileSection files_;
  FileSection external_;
  // By the two output counts and keep_logs, then by TaskLine::output_names.
  std::map<std::tuple<uint32_t, uint32_t, bool>, absl::flat_hash_map<std::string, uint32_t>> output_lists_;
};

}  // namespace

absl::StatusOr<CompiledJob> compile_json_lines(std::string text, const CompileOptions& options,
                                               const std::string& path) {
  return convert_errors([&] { return JsonLinesCompiler(std::move(text), options, path).compile_job(); });
}

}  // namespace handoff
