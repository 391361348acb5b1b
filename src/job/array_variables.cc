#include "job/array_variables.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "job/job_error.h"
#include "job/names.h"
#include "job/sample_sheet.h"
#include "job/variable_use.h"

namespace handoff {
namespace {

// Variables that change how bash, the loader or common tools behave. A table must not be able to set them.
bool is_reserved_variable(std::string_view name) {
  constexpr std::string_view kNames[] = {"CDPATH", "ENV",   "HOME",      "IFS",    "LANG", "PATH", "PS4",
                                         "PWD",    "SHELL", "SHELLOPTS", "TMPDIR", "TZ",   "USER"};
  constexpr std::string_view kPrefixes[] = {"BASH", "HANDOFF_", "LC_", "LD_", "PYTHON"};
  return std::ranges::count(kNames, name) > 0 ||
         std::ranges::any_of(kPrefixes, [&](std::string_view prefix) { return name.starts_with(prefix); });
}

// Variables that bash sets itself.
bool is_set_by_shell(std::string_view name) {
  constexpr std::string_view kNames[] = {"EPOCHREALTIME", "EPOCHSECONDS", "EUID",   "GROUPS",  "HISTCMD",
                                         "LINENO",        "OLDPWD",       "OPTERR", "OPTIND",  "PPID",
                                         "RANDOM",        "SECONDS",      "SHLVL",  "SRANDOM", "UID"};
  return std::ranges::count(kNames, name) > 0;
}

// Whether `text` has {NAME} without a preceding dollar sign.
bool has_bare_placeholder(std::string_view text, std::string_view name) {
  const std::string placeholder = fmt::format("{{{}}}", name);
  for (size_t start = 0; (start = text.find(placeholder, start)) != text.npos; ++start) {
    if (!text.substr(0, start).ends_with('$')) return true;
  }
  return false;
}

}  // namespace

ArrayVariables::ArrayVariables(const ExpandedArray& array, const TaskKeys& keys, const AxisSpace& space)
    : array_(array), space_(space) {
  const AxisList& axes = array.axes;
  for (std::string_view list = keys.command.environment; !list.empty();) {
    const std::string_view variable = take_element(&list);
    used_names_.emplace(variable.substr(0, variable.find('=')));
  }
  for (size_t index = 0; index < axes.size(); ++index) {
    if (!add_variable(keys.axes[index], axes[index])) add_slot("", axes[index]);
  }
  const AxisList listed_axes = keys.columns ? concatenate_axes(axes, parse_columns(*keys.columns)) : AxisList();
  for (const AxisId axis : listed_axes) {
    if (!contains_axis(axes, axis)) require_column(axis, "columns");
  }
  for (AxisId axis = 0; axis < space.get_axis_count(); ++axis) {
    if (space.select_related(axes, {axis}).empty()) continue;
    if (axis == space.get_relation(axis).axes[0])
      groups_.emplace_back(space, space.select_related(axes, {axis}), array.filter);
    for (const std::string& name : {normalize_axis_name(space.get_name(axis)), space.get_name(axis)}) {
      const VariableUse use = find_variable_use(keys.command.arguments, name);
      const bool is_used = use != VariableUse::kNone;
      if (!keys.columns || contains_axis(listed_axes, axis)) {
        if (is_set_by_shell(name) && is_used) {
          reject_key({"command"}, "bash sets ${} itself; write ${} for column {}", name, normalize_axis_name(name),
                     quote_text(name));
        }
        // A command that also uses the column's own variable means the worker's by the reserved name.
        if (is_reserved_variable(name) && is_used && !used_names_.contains(name) &&
            find_variable_use(keys.command.arguments, normalize_axis_name(name)) == VariableUse::kNone) {
          reject_key({"command"},
                     "${0} is the worker's variable, and not column \"{0}\"; write ${1} for the column, or else rename "
                     "the column or leave it out of \"columns\"",
                     name, normalize_axis_name(name));
        }
        if (add_variable(name, axis) && is_used)
          required_columns_.push_back({axis, "command", /*allows_no_value=*/use == VariableUse::kWithDefault});
      } else if (is_available_name(name) && is_used) {
        reject_key({"columns"}, "the command uses column {}, which is not in \"columns\"{}", quote_text(name),
                   format_other_use_hint(axis));
      }
    }
  }
}

std::string ArrayVariables::format_other_use_hint(AxisId axis) const {
  return fmt::format("; if ${0} means something else there, set env.{0} = \"\"",
                     normalize_axis_name(space_.get_name(axis)));
}

AxisList ArrayVariables::parse_columns(const std::vector<std::string_view>& names) const {
  AxisList axes;
  for (const std::string_view name : names) {
    attribute_errors({"columns", axes.size()}, [&] { check_related(axes.emplace_back(space_.find_axis(name))); });
  }
  return axes;
}

void ArrayVariables::check_related(AxisId axis) const {
  if (space_.select_related(array_.axes, {axis}).empty())
    reject_job("no axis in \"for\" is in a table with column {}", quote_text(space_.get_name(axis)));
}

void ArrayVariables::require_column(AxisId axis, std::string_view key) {
  attribute_errors({key}, [&] { check_related(axis); });
  required_columns_.push_back({axis, key});
}

Tuple ArrayVariables::select_task_values(Assignment* assignment, const GraphData& data) const {
  for (const RowGroups& groups : groups_) groups.assign_common_values(assignment);
  for (const auto& [axis, key, allows_no_value] : required_columns_) {
    const StringId value = (*assignment)[axis];
    if (value != kSeveralValues && (value != kNoValue || allows_no_value)) continue;
    reject_key({key}, "the {} uses column {}, but the table rows with {} have {} distinct values for it{}",
               key == "command" ? std::string(key) : "value of " + quote_text(key), quote_text(space_.get_name(axis)),
               format_assignment(space_.select_related(array_.axes, {axis}), *assignment, space_, data),
               Selection(space_, array_.axes, {axis}, array_.filter).count_matches(*assignment),
               key == "command" ? format_other_use_hint(axis) : "");
  }
  Tuple values = select_values(*assignment, slot_axes_);
  std::ranges::replace(values, kSeveralValues, kNoValue);
  return values;
}

bool ArrayVariables::is_available_name(const std::string& name) const {
  return std::ranges::all_of(name, is_word_character) && !is_reserved_variable(name) && !is_set_by_shell(name) &&
         !used_names_.contains(name);
}

bool ArrayVariables::add_variable(std::string_view name, AxisId axis) {
  if (!is_available_name(std::string(name))) return false;
  used_names_.emplace(name);
  add_slot(name, axis);
  return true;
}

void ArrayVariables::add_slot(std::string_view name, AxisId axis) {
  append_element(name, &names_);
  slot_axes_.push_back(axis);
}

void warn_of_literal_placeholders(const AxisSpace& space, TaskKeys* keys) {
  for (AxisId axis = 0; axis < space.get_axis_count(); ++axis) {
    const std::string variable = normalize_axis_name(space.get_name(axis));
    for (const auto& [key, text] :
         {std::pair("command", &keys->command.arguments), {"env", &keys->command.environment}}) {
      if (!has_bare_placeholder(*text, variable) && !has_bare_placeholder(*text, space.get_name(axis))) continue;
      keys->warnings.push_back(
          {fmt::format(
               "{{{0}}} is literal text in \"{1}\", which has no placeholders; the value is in the variable ${0}",
               variable, key),
           "",
           {key}});
    }
  }
}

}  // namespace handoff
