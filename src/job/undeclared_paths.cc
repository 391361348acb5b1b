#include "job/undeclared_paths.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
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

bool is_in(char character, std::string_view characters) { return characters.find(character) != characters.npos; }

// Whether a word or a value starts after `before`. A quote that closes, as in "$directory"/file, starts none.
bool precedes_word(std::string_view before) {
  while (!before.empty() && (is_in(before.back(), kQuotes) || before.back() == '\\')) before.remove_suffix(1);
  if (before.empty() || before.ends_with(":-")) return true;
  return is_in(before.back(), kSeparators) || (is_in(before.back(), kWordEnds) && before.back() != ')');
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
    } else if (slash + 1 == text.size() || !precedes_word(text.substr(0, slash)) ||
               !(absl::ascii_isalnum(text[slash + 1]) || !absl::ascii_isascii(text[slash + 1]) ||
                 is_in(text[slash + 1], "._$"))) {
      continue;
    }
    std::string_view word = text.substr(start, text.find_first_of(kWordEnds, slash) - start);
    if (!has_scheme) word = word.substr(0, word.find_first_of(",:"));
    if (word.find('{') == word.npos) word = word.substr(0, word.find('}'));
    if (!word.starts_with("/dev/")) locations.push_back(word);
    slash = start + word.size() - 1;
  }
  return locations;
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
    const std::string path = describe_url(remove_expansions(location));
    std::string_view file_name = std::string_view(path).substr(0, path.find_last_not_of('/') + 1);
    file_name.remove_prefix(file_name.rfind('/') + 1);
    suggestion->add_input(step, variable.empty() ? file_name : variable, path);
  }
}

void add_cells(const GraphData& data, TableSuggestion* suggestion) {
  // By string: whether it is known not to count.
  std::vector<bool> is_exempt(data.string_offsets.size());
  const auto is_command = [&](TaskIndex task) { return data.get_template(task).arguments != kEmptyString; };
  for (TaskIndex task = 0; task < data.tasks.size(); ++task) {
    if (is_command(task)) continue;
    for (const StringId value : data.get_axis_labels(task)) is_exempt[value] = true;
  }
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
      } else if (task_values.insert(value).second && added_columns.emplace(step.name, index).second) {
        suggestion->add_input(data.get_string(step.name), name, fmt::format("{{{}}}", name));
      }
    }
  }
}

}  // namespace

std::string suggest_external_table(const GraphData& data, JobFormat format) {
  TableSuggestion suggestion;
  add_cells(data, &suggestion);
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
