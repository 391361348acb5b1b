#include "job/undeclared_paths.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <set>
#include <vector>

#include "job/job_error.h"
#include "job/names.h"
#include "storage/url.h"

namespace handoff {
namespace {

using namespace std::string_view_literals;

constexpr size_t kMaxEntryCount = 30;
constexpr size_t kMaxStepCount = 30;
constexpr std::string_view kQuotes = "\"'";
constexpr std::string_view kWordEnds = "\0\t\n \"'`;&|()<>\\"sv;
// These separate paths within a word, as in --ref=/a and -B /a:/b,/c.
constexpr std::string_view kSeparators = "=,:";
constexpr std::string_view kHomeReferences[] = {"~", "$HOME", "${HOME}", "$HOME\"", "${HOME}\""};

bool is_in(char character, std::string_view characters) { return characters.find(character) != characters.npos; }

// Whether a word or a value starts after `before`. A quote that closes, as in "$directory"/file, starts none.
bool precedes_word(std::string_view before) {
  while (!before.empty() && (is_in(before.back(), kQuotes) || before.back() == '\\')) before.remove_suffix(1);
  if (before.empty() || before.ends_with(":-")) return true;
  return is_in(before.back(), kSeparators) || (is_in(before.back(), kWordEnds) && before.back() != ')');
}

// Whether `before` ends with something that a path may follow without a separator, as in -f/a and @/a.
bool ends_with_path_prefix(std::string_view before) {
  while (!before.empty() && is_in(before.back(), kQuotes)) before.remove_suffix(1);
  const size_t size = before.size();
  while (!before.empty() && absl::ascii_isalpha(before.back())) before.remove_suffix(1);
  return before.ends_with(before.size() < size ? '-' : '@') && precedes_word(before.substr(0, before.size() - 1));
}

// Returns the length of the reference to the home directory with which `before` ends, or 0.
size_t measure_home_reference(std::string_view before) {
  for (const std::string_view reference : kHomeReferences) {
    if (!before.ends_with(reference)) continue;
    const std::string_view rest = before.substr(0, before.size() - reference.size());
    if (precedes_word(rest) || ends_with_path_prefix(rest)) return reference.size();
  }
  return 0;
}

// Whether `text`, which starts with a slash, looks like a path and not like an operator or a regular expression.
bool starts_with_path(std::string_view text) {
  if (text.starts_with("//") && text.substr(0, text.find_first_of(kWordEnds)).find('/', 3) != text.npos)
    text.remove_prefix(1);
  return text.size() > 1 && (absl::ascii_isalnum(text[1]) || !absl::ascii_isascii(text[1]) || is_in(text[1], "._$"));
}

// Returns the absolute paths and URLs in `text`, up to the end of their words.
std::vector<std::string_view> find_locations(std::string_view text) {
  std::vector<std::string_view> locations;
  for (size_t slash = 0; (slash = text.find('/', slash)) != text.npos; ++slash) {
    size_t start = slash;
    const bool has_scheme = text.substr(0, slash).ends_with(':') && text.substr(slash).starts_with("//");
    if (has_scheme) {
      for (start = slash - 1; start > 0 && absl::ascii_isalnum(text[start - 1]);) --start;
      if (start == slash - 1) continue;
    } else if (const size_t home_length = measure_home_reference(text.substr(0, slash)); home_length > 0) {
      if (!starts_with_path(text.substr(slash))) continue;
      start -= home_length;
    } else if (!starts_with_path(text.substr(slash)) ||
               !(precedes_word(text.substr(0, slash)) || ends_with_path_prefix(text.substr(0, slash)))) {
      continue;
    }
    std::string_view word = text.substr(start, text.find_first_of(kWordEnds, slash) - start);
    if (!has_scheme) word = word.substr(0, word.find_first_of(",:"));
    if (word.find('{', slash - start) == word.npos) word = word.substr(0, word.find('}', slash - start));
    if (!word.starts_with("/dev/")) locations.push_back(word);
    slash = start + word.size() - 1;
  }
  return locations;
}

// The path of an entry has no expansions.
std::string expand_home_reference(std::string_view location) {
  if (!location.starts_with('~') && !location.starts_with('$')) return std::string(location);
  const char* home = std::getenv("HOME");
  return fmt::format("{}{}", home == nullptr ? "/HOME" : home, location.substr(location.find('/')));
}

// Returns the path of an entry that covers `location`. One that the shell computes gives its fixed directory.
std::string_view remove_expansions(std::string_view location) {
  const size_t expansion = location.find_first_of(is_url(location) ? "${" : "$*?[{");
  return expansion == location.npos ? location : location.substr(0, location.rfind('/', expansion) + 1);
}

// The entries and the steps that list them, up to the limits.
class TableSuggestion {
 public:
  bool is_empty() const { return paths_by_name_.empty(); }

  void add_input(std::string_view step, std::string_view name_hint, std::string_view path) {
    auto entry = names_by_path_.find(path);
    if (entry == names_by_path_.end() && names_by_path_.size() < kMaxEntryCount)
      entry = names_by_path_.emplace(path, add_entry(name_hint, path)).first;
    if (entry == names_by_path_.end() || (inputs_by_step_.size() == kMaxStepCount && !inputs_by_step_.contains(step))) {
      is_truncated_ = true;
    } else {
      inputs_by_step_[step].insert(fmt::format("\"external/{}\"", entry->second));
    }
  }

  std::string format_text(JobFormat format) const {
    std::vector<std::string> entries;
    for (const auto& [name, path] : paths_by_name_) {
      entries.push_back(format == JobFormat::kToml ? fmt::format("{} = {:?}", name, path)
                                                   : fmt::format("\"{}\":{:?}", name, path));
    }
    std::string text = format == JobFormat::kToml ? fmt::format("[external]\n{}", fmt::join(entries, "\n"))
                                                  : fmt::format("{{\"external\":{{{}}}}}", fmt::join(entries, ","));
    for (const auto& [step, inputs] : inputs_by_step_)
      text += fmt::format("\n# In the inputs of {}: {}", step, fmt::join(inputs, ", "));
    return is_truncated_ ? text + "\n# The job has further paths or steps." : text;
  }

 private:
  // Returns a name that is a bare key in TOML.
  std::string add_entry(std::string_view name_hint, std::string_view path) {
    std::string stem;
    for (const char character : name_hint) stem += absl::ascii_isalnum(character) ? character : '_';
    if (stem.empty()) stem = "path";
    std::string name = stem;
    for (size_t number = 2; !paths_by_name_.emplace(name, path).second; ++number)
      name = fmt::format("{}_{}", stem, number);
    return name;
  }

  std::map<std::string, std::string, std::less<>> names_by_path_;
  std::map<std::string, std::string> paths_by_name_;
  std::map<std::string_view, std::set<std::string>> inputs_by_step_;
  bool is_truncated_ = false;
};

void add_text(std::string_view step, std::string_view variable, std::string_view text, TableSuggestion* suggestion) {
  for (const std::string_view location : find_locations(text)) {
    // The query of a URL may be a credential.
    const std::string path = describe_url(remove_expansions(expand_home_reference(location)));
    std::string_view file_name = std::string_view(path).substr(0, path.find_last_not_of('/') + 1);
    file_name.remove_prefix(file_name.rfind('/') + 1);
    suggestion->add_input(step, variable.empty() ? file_name : variable, path);
  }
}

// Tells whether the file of a cell is upstream of a step, whose fingerprints then cover its content.
class UploadedCells {
 public:
  explicit UploadedCells(const JobGraph& graph) : graph_(graph), data_(graph.get_data()) {}

  bool is_upstream(StringId value, TaskIndex task) {
    if (!std::exchange(has_index_, true)) build_index();
    const auto entries = entries_by_value_.find(value);
    if (entries == entries_by_value_.end()) return false;
    const auto& ancestors = list_ancestors(get_node(task));
    return std::ranges::any_of(entries->second, [&](Node entry) { return ancestors.contains(entry); });
  }

 private:
  // The name of a step, or the name of a [files] entry after `true`.
  using Node = std::pair<bool, StringId>;

  Node get_node(TaskIndex task) const {
    const TaskTemplate& source = data_.get_template(task);
    return source.arguments == kEmptyString ? Node(true, data_.get_outputs(task)[0].name) : Node(false, source.name);
  }

  void build_index() {
    for (TaskIndex task = 0; task < data_.tasks.size(); ++task) {
      const Node node = get_node(task);
      if (node.first) {
        for (const StringId value : data_.get_axis_labels(task)) entries_by_value_[value].insert(node);
      }
      std::set<Node>& producers = producers_[node];
      for (const ObjectIndex input : graph_.get_inputs(task)) producers.insert(get_node(graph_.get_producer(input)));
    }
  }

  const std::set<Node>& list_ancestors(Node step) {
    const auto [entry, is_new] = ancestors_.try_emplace(step);
    for (std::vector<Node> stack(is_new ? 1 : 0, step); !stack.empty();) {
      const Node node = stack.back();
      stack.pop_back();
      for (const Node& producer : producers_[node]) {
        if (entry->second.insert(producer).second) stack.push_back(producer);
      }
    }
    return entry->second;
  }

  const JobGraph& graph_;
  const GraphData& data_;
  bool has_index_ = false;
  absl::flat_hash_map<StringId, std::set<Node>> entries_by_value_;
  absl::flat_hash_map<Node, std::set<Node>> producers_;
  absl::flat_hash_map<Node, std::set<Node>> ancestors_;
};

void add_cells(const JobGraph& graph, TableSuggestion* suggestion) {
  const GraphData& data = graph.get_data();
  UploadedCells uploaded_cells(graph);
  // By string: whether it is known to have no location.
  std::vector<bool> is_exempt(data.string_offsets.size());
  const auto is_command = [&](TaskIndex task) { return data.get_template(task).arguments != kEmptyString; };
  absl::flat_hash_set<std::pair<StringId, uint32_t>> added_columns;  // The step's name and the index of the variable.
  for (TaskIndex task = 0; task < data.tasks.size(); ++task) {
    const TaskTemplate& step = data.get_template(task);
    std::string_view names = is_command(task) ? data.get_string(step.variable_names) : "";
    absl::flat_hash_set<StringId> task_values;  // A column can have two variables.
    for (uint32_t index = 0; !names.empty(); ++index) {
      const std::string_view name = take_element(&names);
      const StringId value = data.values[data.tasks[task].first_value + index];
      if (value == kNoValue || is_exempt[value] || name.empty()) continue;
      if (find_locations(data.get_string(value)).empty()) {
        is_exempt[value] = true;
      } else if (!uploaded_cells.is_upstream(value, task) && task_values.insert(value).second &&
                 added_columns.emplace(step.name, index).second) {
        suggestion->add_input(data.get_string(step.name), name, fmt::format("{{{}}}", name));
      }
    }
  }
}

}  // namespace

std::string suggest_external_table(const JobGraph& graph, JobFormat format) {
  const GraphData& data = graph.get_data();
  TableSuggestion suggestion;
  add_cells(graph, &suggestion);
  StringId previous_arguments = kEmptyString;  // The templates of one step are adjacent.
  for (const TaskTemplate& step : data.templates) {
    if (step.arguments == kEmptyString || std::exchange(previous_arguments, step.arguments) == step.arguments) continue;
    const std::string_view step_name = data.get_string(step.name);
    for (std::string_view list = data.get_string(step.environment); !list.empty();) {
      const std::string_view assignment = take_element(&list);
      add_text(step_name, assignment.substr(0, assignment.find('=')), assignment, &suggestion);
    }
    add_text(step_name, "", data.get_string(step.arguments), &suggestion);
  }
  if (suggestion.is_empty()) return "";
  return fmt::format(
      "the job has absolute paths or URLs, and no table \"external\" that says which of them tasks read. Add the lines "
      "below, without what a step does not read, or add {} if nothing needs tracking:\n{}",
      format == JobFormat::kToml ? "`external = {}` at the top" : "`\"external\":{}` to the job's line",
      suggestion.format_text(format));
}

}  // namespace handoff
