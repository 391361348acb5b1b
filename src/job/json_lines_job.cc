// Compiles JSON Lines in two passes. The first adds the tasks and resolves the inputs that name an output of an earlier
// line, after which it needs their text no more. The second resolves the others. Both do most of their work on several
// threads, one chunk of lines at a time.
#include "job/json_lines_job.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>

#include "base/parallel.h"
#include "job/graph_builder.h"
#include "job/job_error.h"
#include "job/job_limits.h"
#include "job/json_lines_parser.h"
#include "job/names.h"
#include "job/ordered_pipeline.h"
#include "job/toml_document.h"

namespace handoff {
namespace {

constexpr std::string_view kDefaultArrayName = "tasks";

// The first pass resolves this many chunks at a time. It then waits for the slowest thread, which takes long on a busy
// machine.
constexpr size_t kResolvedChunkCount = 64;

// Stands for an input that the second pass resolves.
constexpr ObjectIndex kDeferredInput = UINT32_MAX;

// Abseil's string_view is not the standard one here, and std::hash is several times slower.
struct NameHash {
  size_t operator()(std::string_view name) const { return absl::Hash<absl::string_view>()({name.data(), name.size()}); }
};

class JsonLinesCompiler {
 public:
  JsonLinesCompiler(LineReader reader, const CompileOptions& options)
      : reader_(std::move(reader)), path_(reader_.get_path()), builder_(path_, options) {
    for (const std::string& assignment : options.overrides) overrides_.push_back(parse_override(assignment));
  }

  CompiledJob compile_job() && {
    builder_.reserve_string_bytes(reader_.get_expected_bytes() / 2);
    locate_errors([&](const KeyPath& key_path) { return locate_task(path_, line_, task_name_, key_path.key); },
                  [&] {
                    parse_lines();
                    add_job_keys();
                    check_nested_names();
                    resolve_inputs();
                  });
    std::vector<uint32_t> lines(tasks_.size());
    std::ranges::transform(tasks_, lines.begin(), &Task::line);
    std::exchange(task_indexes_, {});
    std::exchange(tasks_, {});
    chunks_.clear();
    return std::move(builder_).finish_graph([&](TaskIndex task) { return format_location(path_, lines[task]); });
  }

 private:
  struct Task {
    std::string_view name;
    uint32_t line;
    uint32_t input_count;
    uint32_t optional_input_count;
  };

  // What the first pass keeps of a chunk.
  struct Chunk {
    TaskIndex first_task;
    size_t task_count;
    std::string task_names;           // Concatenated.
    std::vector<ObjectIndex> inputs;  // One per entry of `inputs` and `optional_inputs` of all its tasks, in order.
    std::string deferred_names;       // A list with the entry of each kDeferredInput.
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
    const auto add_chunk = [&](ParsedChunk parsed) {
      // An error may refer to the text after this call has ended.
      ParsedChunk& chunk = unresolved_chunks_.emplace_back(std::move(parsed));
      for (auto& [line, document] : chunk.job_lines) {
        set_location(line);
        if (job_line_ != 0)
          reject_job("line {} already has the keys of the job, and a task needs \"command\"", job_line_);
        job_line_ = line;
        set_job_keys(std::move(document));
      }
      for (const JobError& warning : chunk.warnings) builder_.add_warning(warning.location, warning.message);
      input_count_ += chunk.inputs.size();
      add_tasks(chunk);
      if (unresolved_chunks_.size() == kResolvedChunkCount) resolve_known_inputs();
    };
    run_ordered_pipeline([&] { return reader_.read_chunk(); },
                         [&](TextChunk chunk) { return parse_chunk(std::move(chunk), path_); }, add_chunk);
    resolve_known_inputs();
    if (job_line_ == 0) set_job_keys(rapidjson::Document(rapidjson::kObjectType));
  }

  void set_job_keys(rapidjson::Document document) {
    job_document_ = std::move(document);
    for (const toml::table& override_table : overrides_) apply_override(override_table, &job_document_);
    job_keys_ = parse_job_keys(job_document_, JobFormat::kJsonLines);
    builder_.set_job_keys(job_keys_, JobFormat::kJsonLines);
  }

  void add_tasks(ParsedChunk& parsed) {
    // A vector that grows by doubling would copy the templates, and hold them twice for a moment.
    if (chunks_.empty() && !parsed.tasks.empty()) {
      const uint64_t chunk_count = reader_.get_expected_bytes() / parsed.text.size();
      builder_.reserve_tasks(std::min<uint64_t>(2 * chunk_count * parsed.tasks.size(), kMaxTaskCount));
    }
    Chunk& chunk = chunks_.emplace_back(Chunk{static_cast<TaskIndex>(tasks_.size()), parsed.tasks.size()});
    for (const TaskLine& task : parsed.tasks) chunk.task_names += task.name;
    std::string_view names = chunk.task_names;
    for (TaskLine& task : parsed.tasks) {
      task.name = names.substr(0, task.name.size());
      names.remove_prefix(task.name.size());
      add_task(task);
    }
  }

  // Fills the inputs of the last chunks, and frees their text.
  void resolve_known_inputs() {
    run_in_parallel(unresolved_chunks_.size(), kPipelineThreadCount, [&](size_t index) {
      ParsedChunk parsed = std::move(unresolved_chunks_[index]);
      Chunk& chunk = chunks_[chunks_.size() - unresolved_chunks_.size() + index];
      chunk.inputs.reserve(parsed.inputs.size());
      for (const std::string_view name : parsed.inputs) {
        const ObjectRange range = resolve_input(name);
        chunk.inputs.push_back(range.count == 1 ? range.first : kDeferredInput);
        if (range.count != 1) append_element(name, &chunk.deferred_names);
      }
      if (!parsed.job_lines.empty()) job_text_ = std::move(parsed.text);
    });
    unresolved_chunks_.clear();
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
    run_ordered_pipeline(
        chunks_.size(), [&](size_t index) { return resolve_chunk(chunks_[index]); }, add_inputs);
  }

  // Runs on other threads, and reads nothing that adding inputs writes.
  ResolvedInputs resolve_chunk(Chunk& chunk) const {
    ResolvedInputs inputs;
    const std::vector<ObjectIndex> objects = std::move(chunk.inputs);
    const std::string deferred_names = std::move(chunk.deferred_names);
    inputs.ranges.reserve(objects.size());
    std::string_view names = deferred_names;
    for (const Task& task : std::span(tasks_).subspan(chunk.first_task, chunk.task_count)) {
      for (uint32_t index = 0; index < task.input_count; ++index) {
        const bool is_optional = index >= task.input_count - task.optional_input_count;
        const std::string_view key = is_optional ? "optional_inputs" : "inputs";
        const ObjectIndex object = objects[inputs.ranges.size()];
        const std::string_view name = object == kDeferredInput ? take_element(&names) : "";
        inputs.ranges.push_back(object == kDeferredInput ? resolve_input(name) : ObjectRange{object, 1});
        if (inputs.ranges.back().count == 0) {
          locate_errors([&](const KeyPath&) { return locate_task(path_, task.line, task.name, key); },
                        [&] { reject_input(name); });
        }
        inputs.ranges.back().is_optional = is_optional;
      }
      inputs.task_ends.push_back(inputs.ranges.size());
    }
    return inputs;
  }

  // Both task names and output names may contain slashes; check_nested_names leaves at most one reading.
  ObjectRange resolve_input(std::string_view input) const {
    for (size_t slash = input.size(); slash > 0 && (slash = input.rfind('/', slash - 1)) != input.npos;) {
      const ObjectRange range = find_objects(input.substr(0, slash), input.substr(slash + 1));
      if (range.count > 0) return range;
    }
    return {};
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

  LineReader reader_;
  const std::string& path_;
  GraphBuilder builder_;
  uint32_t line_ = 0;  // The line that errors refer to, and its task.
  std::string_view task_name_;
  uint32_t job_line_ = 0;
  std::vector<toml::table> overrides_;
  std::vector<char> job_text_;  // The strings of `job_document_` refer to it.
  rapidjson::Document job_document_;
  JobKeys job_keys_;
  std::vector<Task> tasks_;
  std::deque<Chunk> chunks_;
  std::vector<ParsedChunk> unresolved_chunks_;  // Those of the last elements of `chunks_`.
  uint64_t input_count_ = 0;
  absl::flat_hash_map<std::string_view, TaskIndex, NameHash> task_indexes_;
  FileSection files_;
  FileSection external_;
  // By the two output counts and keep_logs, then by TaskLine::output_names.
  std::map<std::tuple<uint32_t, uint32_t, bool>, absl::flat_hash_map<std::string, uint32_t>> output_lists_;
};

}  // namespace

CompiledJob compile_lines(LineReader reader, const CompileOptions& options) {
  return JsonLinesCompiler(std::move(reader), options).compile_job();
}

absl::StatusOr<CompiledJob> compile_json_lines(std::string text, const CompileOptions& options,
                                               const std::string& path) {
  size_t offset = 0;
  const auto read_bytes = [&](std::span<char> buffer) {
    const size_t count = text.copy(buffer.data(), buffer.size(), offset);
    offset += count;
    return count;
  };
  return convert_errors([&] { return compile_lines({path, text.size(), read_bytes}, options); });
}

}  // namespace handoff
