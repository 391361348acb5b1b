// Compiles JSON Lines in two passes: the first adds the tasks, and the second resolves their inputs.
#include <absl/container/flat_hash_map.h>
#include <rapidjson/error/en.h>

#include <algorithm>
#include <deque>

#include "job/graph_builder.h"
#include "job/job_error.h"
#include "job/job_file.h"
#include "job/names.h"

namespace handoff {
namespace {

constexpr std::string_view kDefaultArrayName = "tasks";

// Strings are decoded in place, so views of them stay valid as long as the text.
class JsonLinesCompiler {
 public:
  JsonLinesCompiler(std::string text, const CompileOptions& options, const std::string& path)
      : text_(std::move(text)), path_(path), builder_(path, options) {}

  CompiledJob compile_job() && {
    builder_.reserve_string_bytes(text_.size() / 2);
    locate_errors([&](const KeyPath&) { return format_location(path_, line_); },
                  [&] {
                    parse_lines();
                    add_files();
                    check_nested_names();
                    resolve_inputs();
                  });
    task_indexes_ = {};
    inputs_ = {};
    std::string().swap(text_);
    return std::move(builder_).finish_graph([&](TaskIndex task) { return format_location(path_, tasks_[task].line); });
  }

 private:
  struct Task {
    std::string_view name;
    uint32_t line;
    uint32_t input_count;
  };

  void parse_lines() {
    std::vector<char> buffer(1 << 20);
    rapidjson::MemoryPoolAllocator<> allocator(buffer.data(), buffer.size());
    rapidjson::Document document(&allocator);
    for (size_t start = 0, end = 0; start < text_.size(); start = end + 1) {
      end = std::min(text_.find('\n', start), text_.size());
      ++line_;
      const std::string_view line =
          trim_text(remove_byte_order_mark(std::string_view(text_).substr(start, end - start)));
      if (line.empty()) continue;
      if (line.find('\0') != line.npos) reject_job("the line contains a NUL byte; save the file as UTF-8");
      const size_t offset = line.data() - text_.data();
      text_[offset + line.size()] = '\0';
      allocator.Clear();
      // The iterative parser uses no stack space for nesting.
      if (document.ParseInsitu<rapidjson::kParseIterativeFlag>(&text_[offset]).HasParseError()) {
        reject_job("invalid JSON at column {}: {} Each line must be one JSON object.",
                   offset - start + document.GetErrorOffset() + 1, GetParseError_En(document.GetParseError()));
      }
      if (!document.IsObject()) reject_job("each line must be one JSON object");
      if (!is_job_line(document)) {
        add_task(document);
      } else if (job_line_ != 0) {
        reject_job("line {} already has the keys of the job, and a task needs \"command\"", job_line_);
      } else {
        job_line_ = line_;
        job_keys_ = parse_job_keys(document, JobFormat::kJsonLines);
        builder_.set_job_keys(job_keys_);
      }
    }
  }

  void add_task(const rapidjson::Value& object) {
    parse_task_keys(object, JobFormat::kJsonLines, &keys_);
    if (!keys_.name) reject_job("the required key \"name\" is missing");
    check_task_name(*keys_.name);
    if (const auto [entry, is_new] = task_indexes_.try_emplace(*keys_.name, tasks_.size()); !is_new) {
      reject_job("duplicate task name {}, first used on line {}", quote_text(*keys_.name), tasks_[entry->second].line);
    }
    if (keys_.max_concurrent != 0 && !keys_.array) reject_job("\"max_concurrent\" needs the key \"array\"");
    if (keys_.array == kFilesName) reject_job("array name \"files\" is reserved");
    const uint32_t array = builder_.add_array(keys_.array.value_or(kDefaultArrayName), keys_.max_concurrent);
    builder_.add_task(builder_.add_template(*keys_.name, array, keys_), get_output_list(), {});
    tasks_.push_back({*keys_.name, line_, static_cast<uint32_t>(keys_.inputs.size())});
    for (const std::string_view input : keys_.inputs) inputs_.push_back(input.data());
  }

  // Returns the output list of `keys_`. Most tasks repeat that of an earlier one.
  uint32_t get_output_list() {
    output_list_key_.clear();
    append_element(fmt::format_int(keys_.outputs.size() * 2 + keys_.settings.keep_logs).c_str(), &output_list_key_);
    for (const std::string_view name : keys_.outputs) append_element(name, &output_list_key_);
    for (const std::string_view name : keys_.results) append_element(name, &output_list_key_);
    const auto [entry, is_new] = output_lists_.try_emplace(output_list_key_);
    if (is_new) {
      std::vector<OutputRecord> outputs;
      for (const std::string_view name : keys_.outputs) outputs.push_back({builder_.intern_string(name)});
      entry->second = builder_.add_output_list(std::move(outputs), keys_.results, keys_.settings.keep_logs);
    }
    return entry->second;
  }

  void add_files() {
    if (job_keys_.files.empty()) return;
    const std::string location = format_location(path_, line_ = job_line_);
    const auto output_lists = builder_.add_file_output_lists(job_keys_, [&](std::string_view) { return location; });
    const uint32_t template_index = builder_.add_file_template(0);
    for (size_t index = 0; index < output_lists.size(); ++index) {
      const auto& [name, path] = job_keys_.files[index];
      files_[name] =
          builder_.get_first_output(builder_.add_file(template_index, output_lists[index], {}, path, location));
    }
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
          line_ = task.line;
          reject_job("task name {} collides as a path with output {} of task {} on line {}", quote_text(task.name),
                     quote_text(output->second), quote_text(parent->first), tasks_[parent->second].line);
        }
      }
    }
  }

  void resolve_inputs() {
    builder_.reserve_inputs(inputs_.size());
    for (const Task& task : tasks_) {
      line_ = task.line;
      for (uint32_t index = 0; index < task.input_count; ++index, inputs_.pop_front()) {
        if (!add_input(inputs_.front())) reject_input(inputs_.front());
      }
      builder_.finish_inputs();
    }
  }

  // Both task names and output names may contain slashes; check_nested_names leaves at most one reading.
  bool add_input(std::string_view input) {
    for (size_t slash = input.size(); slash > 0 && (slash = input.rfind('/', slash - 1)) != input.npos;) {
      const std::string_view producer = input.substr(0, slash);
      const std::string_view output = input.substr(slash + 1);
      if (producer == kFilesName) return add_file_input(output);
      const auto entry = task_indexes_.find(producer);
      if (entry == task_indexes_.end()) continue;
      if (output == "*") {
        const uint32_t output_count = builder_.get_declared_output_count(entry->second);
        for (uint32_t index = 0; index < output_count; ++index)
          builder_.add_input(builder_.get_first_output(entry->second) + index, 0);
        return output_count > 0;
      }
      if (const auto object = builder_.find_output(entry->second, output)) {
        builder_.add_input(*object, 0);
        return true;
      }
    }
    return false;
  }

  bool add_file_input(std::string_view name) {
    if (name == "*") {
      for (const auto& [file_name, object] : files_) builder_.add_input(object, 0);
      return !files_.empty();
    }
    const auto file = files_.find(name);
    if (file != files_.end()) builder_.add_input(file->second, 0);
    return file != files_.end();
  }

  [[noreturn]] void reject_input(std::string_view input) const {
    const size_t last_slash = input.rfind('/');
    if (last_slash == input.npos) reject_job("input {} must have the form PRODUCER/OUTPUT", quote_text(input));
    const auto reject_unknown = [&](const std::string& cause) {
      reject_job("unknown input {}: {}", quote_text(input), cause);
    };
    for (size_t slash = last_slash; slash != input.npos && slash > 0; slash = input.rfind('/', slash - 1)) {
      const std::string_view output = input.substr(slash + 1);
      if (input.substr(0, slash) == kFilesName) {
        std::vector<std::string_view> names;
        for (const auto& [name, object] : files_) names.push_back(name);
        reject_unknown(fmt::format("\"files\" has no entry {}{}", quote_text(output), suggest_name(output, names)));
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
  uint32_t line_ = 0;  // The line that errors refer to.
  uint32_t job_line_ = 0;
  JobKeys job_keys_;
  TaskKeys keys_;
  std::vector<Task> tasks_;
  std::deque<const char*> inputs_;  // Of all tasks, in order.
  absl::flat_hash_map<std::string_view, TaskIndex> task_indexes_;
  std::map<std::string_view, ObjectIndex> files_;
  std::string output_list_key_;
  absl::flat_hash_map<std::string, uint32_t> output_lists_;
};

}  // namespace

absl::StatusOr<CompiledJob> compile_json_lines(std::string text, const CompileOptions& options,
                                               const std::string& path) {
  return convert_errors([&] { return JsonLinesCompiler(std::move(text), options, path).compile_job(); });
}

}  // namespace handoff
