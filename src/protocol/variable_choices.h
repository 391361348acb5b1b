// The user's decisions on whether a changed variable outdates results: --ignore-env and --rerun-env. Those on new
// entries of [external] have the same form.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace handoff {

enum class VariableChoice : uint8_t { kNone, kIgnore, kRerun };

// By the name of a variable, or by an fnmatch(3) pattern.
using VariableChoices = std::map<std::string, VariableChoice, std::less<>>;

bool is_variable_pattern(std::string_view text);

// `choices` overrides `earlier_choices`.
VariableChoices merge_choices(VariableChoices choices, const VariableChoices& earlier_choices);

// Returns the choice for `name` itself, or else that of the longest pattern that matches it.
VariableChoice find_variable_choice(const VariableChoices& choices, const std::string& name);

// Returns the names and patterns that have `choice`, in ascending order.
std::vector<std::string> list_chosen_variables(const VariableChoices& choices, VariableChoice choice);

// Names and patterns are separated by commas. The prefix of one to rerun for is "=", which no variable's name contains.
std::string format_choices(const VariableChoices& choices);
VariableChoices parse_choices(std::string_view text);

// Removes the variables that `choices` ignores from `names`.
void erase_ignored_variables(const VariableChoices& choices, std::set<std::string>* names);

}  // namespace handoff
