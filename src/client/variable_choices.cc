#include "client/variable_choices.h"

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

}  // namespace handoff
