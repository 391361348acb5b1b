#include "protocol/variable_choices.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <fnmatch.h>

#include <algorithm>

namespace handoff {

bool is_variable_pattern(std::string_view text) { return text.find_first_of("*?[") != std::string_view::npos; }

VariableChoices merge_choices(VariableChoices choices, const VariableChoices& earlier_choices) {
  choices.insert(earlier_choices.begin(), earlier_choices.end());
  return choices;
}

VariableChoice find_variable_choice(const VariableChoices& choices, const std::string& name) {
  if (const auto entry = choices.find(name); entry != choices.end()) return entry->second;
  // Of two patterns with one length, kRerun wins, because it cannot keep a wrong result.
  std::pair<size_t, VariableChoice> best_match = {0, VariableChoice::kNone};
  for (const auto& [pattern, choice] : choices) {
    if (fnmatch(pattern.c_str(), name.c_str(), 0) == 0) best_match = std::max(best_match, {pattern.size(), choice});
  }
  return best_match.second;
}

std::vector<std::string> list_chosen_variables(const VariableChoices& choices, VariableChoice choice) {
  std::vector<std::string> names;
  for (const auto& [name, own_choice] : choices) {
    if (own_choice == choice) names.push_back(name);
  }
  return names;
}

std::string format_choices(const VariableChoices& choices) {
  std::vector<std::string> names;
  for (const auto& [name, choice] : choices) names.push_back(choice == VariableChoice::kRerun ? "=" + name : name);
  return fmt::to_string(fmt::join(names, ","));
}

VariableChoices parse_choices(std::string_view text) {
  VariableChoices choices;
  for (absl::string_view name : absl::StrSplit(absl::string_view(text.data(), text.size()), ',', absl::SkipEmpty())) {
    const bool is_rerun = absl::ConsumePrefix(&name, "=");
    choices[std::string(name)] = is_rerun ? VariableChoice::kRerun : VariableChoice::kIgnore;
  }
  return choices;
}

void erase_ignored_variables(const VariableChoices& choices, std::set<std::string>* names) {
  std::erase_if(*names,
                [&](const auto& name) { return find_variable_choice(choices, name) == VariableChoice::kIgnore; });
}

}  // namespace handoff
