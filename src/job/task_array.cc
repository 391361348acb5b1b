#include "job/task_array.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "job/job_error.h"
#include "job/job_limits.h"
#include "job/names.h"
#include "job/sample_sheet.h"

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

bool is_word_character(char character) { return absl::ascii_isalnum(character) || character == '_'; }

// Whether `script` expands $NAME or ${NAME} and has no other use of the word, such as an assignment or a default.
bool requires_variable(std::string_view script, std::string_view name) {
  bool is_expanded = false;
  for (size_t start = 0; (start = script.find(name, start)) != script.npos; start += name.size()) {
    const std::string_view before = script.substr(0, start);
    const std::string_view after = script.substr(start + name.size());
    if ((!before.empty() && is_word_character(before.back())) || (!after.empty() && is_word_character(after[0])))
      continue;
    if (!before.ends_with('$') && !(before.ends_with("${") && after.starts_with('}'))) return false;
    is_expanded = true;
  }
  return is_expanded;
}

void check_axis_value(AxisId axis, StringId value, const char* problem, const AxisSpace& space, const GraphData& data) {
  if (problem == nullptr) return;
  reject_at(space.locate_value(axis, value), "value {} of {} cannot be part of a name, because it {}",
            quote_text(data.get_string(value)), quote_text(space.get_name(axis)), problem);
}

// Calls check_limits(combinations, assignment), and then add_task(assignment) for each combination of array->axes.
template <typename CheckLimits, typename AddTask>
void add_tasks(const AxisSpace& space, const GraphData& data, ExpandedArray* array, const CheckLimits& check_limits,
               const AddTask& add_task) {
  check_limit(array->axes.size(), kMaxAxesPerArray, "axes", {"for"});
  const Selection combinations(space, {}, array->axes);
  Assignment assignment(space.get_axis_count());
  const uint64_t task_count = combinations.count_matches(assignment);
  if (task_count == 0) reject_key({"for"}, "no table row has a value for each of the axes");
  check_limit(data.tasks.size() + task_count, kMaxTaskCount, "tasks", {"for"});
  array->first_task = data.tasks.size();
  array->task_count = task_count;
  check_limits(combinations, &assignment);
  array->tasks.reserve(task_count);
  combinations.for_each_match(&assignment, [&] {
    array->tasks.emplace(select_values(assignment, array->axes), data.tasks.size());
    add_task(&assignment);
  });
}

// The environment variables of an array's tasks: their axes, and the columns on which the rows of a task agree.
class ArrayVariables {
 public:
  ArrayVariables(const AxisList& axes, const TaskKeys& keys, const AxisSpace& space) : axes_(axes), space_(space) {
    for (std::string_view list = keys.command.environment; !list.empty();) {
      const std::string_view variable = take_element(&list);
      used_names_.emplace(variable.substr(0, variable.find('=')));
    }
    for (size_t index = 0; index < axes.size(); ++index) {
      if (!add_variable(keys.axes[index], axes[index])) add_slot("", axes[index]);
    }
    for (AxisId axis = 0; axis < space.get_axis_count(); ++axis) {
      if (space.select_related(axes, {axis}).empty()) continue;
      bool is_required = false;
      for (const std::string& name : {normalize_axis_name(space.get_name(axis)), space.get_name(axis)}) {
        if (add_variable(name, axis)) is_required |= requires_variable(keys.script, name);
      }
      if (is_required) required_axes_.push_back(axis);
      if (axis == space.get_relation(axis).axes[0]) groups_.emplace_back(space, space.select_related(axes, {axis}));
    }
  }

  const std::string& get_names() const { return names_; }
  size_t get_count() const { return slot_axes_.size(); }

  // Returns one value per name.
  Tuple select_task_values(Assignment* assignment, const GraphData& data) const {
    for (const RowGroups& groups : groups_) groups.assign_common_values(assignment);
    for (const AxisId axis : required_axes_) {
      if ((*assignment)[axis] != kNoValue) continue;
      reject_key({"command"}, "the command uses column {}, but the table rows with {} have {} distinct values for it",
                 quote_text(space_.get_name(axis)),
                 format_assignment(space_.select_related(axes_, {axis}), *assignment, space_, data),
                 Selection(space_, axes_, {axis}).count_matches(*assignment));
    }
    return select_values(*assignment, slot_axes_);
  }

 private:
  bool add_variable(std::string_view name, AxisId axis) {
    const bool is_new =
        std::ranges::all_of(name, is_word_character) && !is_reserved_variable(name) && used_names_.emplace(name).second;
    if (is_new) add_slot(name, axis);
    return is_new;
  }

  void add_slot(std::string_view name, AxisId axis) {
    append_element(name, &names_);
    slot_axes_.push_back(axis);
  }

  const AxisList& axes_;
  const AxisSpace& space_;
  std::set<std::string> used_names_;
  std::string names_;
  AxisList slot_axes_;
  AxisList required_axes_;
  std::vector<RowGroups> groups_;
};

// The output lists of an array's tasks.
class ArrayOutputs {
 public:
  ArrayOutputs(const AxisList& axes, const TaskKeys& keys, const AxisSpace& space, GraphBuilder* builder)
      : space_(space), builder_(*builder), keep_logs_(keys.command.settings.keep_logs) {
    AxisList placeholders;
    const auto parse_patterns = [&](std::string_view key, const std::vector<std::string_view>& texts) {
      std::vector<Expansion> expansions;
      for (const std::string_view text : texts) {
        const NamePattern pattern =
            attribute_errors({key, expansions.size()}, [&] { return NamePattern(text, space); });
        AxisList free_axes = pattern.get_axes();
        placeholders.insert(placeholders.end(), free_axes.begin(), free_axes.end());
        std::erase_if(free_axes, [&](AxisId axis) { return contains_axis(axes, axis); });
        expansions.push_back({pattern, Selection(space, axes, free_axes), free_axes});
      }
      return expansions;
    };
    outputs_ = parse_patterns("outputs", keys.outputs);
    results_ = parse_patterns("results", keys.results);
    key_axes_ = space.select_related(axes, placeholders);
  }

  uint64_t count_outputs(const Assignment& assignment) const { return count_names(outputs_, assignment, "outputs"); }

  uint32_t get_output_list(Assignment* assignment) {
    const auto [entry, is_new] = output_lists_.try_emplace(select_values(*assignment, key_axes_));
    if (!is_new) return entry->second;
    count_names(results_, *assignment, "results");
    std::vector<OutputRecord> outputs;
    for_each_name(outputs_, assignment, [&](const Expansion& expansion, const std::string& name) {
      std::vector<std::string_view> values;
      for (const AxisId axis : expansion.free_axes)
        values.push_back(builder_.get_data().get_string((*assignment)[axis]));
      const std::string label = fmt::format("{}", fmt::join(values, "\t"));
      outputs.push_back({builder_.intern_string(name), builder_.intern_string(label)});
    });
    std::vector<std::string> result_names;
    for_each_name(results_, assignment,
                  [&](const Expansion&, const std::string& name) { result_names.push_back(name); });
    const std::vector<std::string_view> result_views(result_names.begin(), result_names.end());
    return entry->second = builder_.add_output_list(std::move(outputs), result_views, keep_logs_);
  }

 private:
  struct Expansion {
    NamePattern pattern;
    Selection selection;
    AxisList free_axes;
  };

  static uint64_t count_names(const std::vector<Expansion>& expansions, const Assignment& assignment,
                              std::string_view key) {
    uint64_t count = 0;
    for (const Expansion& expansion : expansions) {
      count += expansion.selection.count_matches(assignment);
      check_limit(count, kMaxOutputsPerTask, "outputs of one task", {key});
    }
    return count;
  }

  template <typename Function>
  void for_each_name(const std::vector<Expansion>& expansions, Assignment* assignment, const Function& function) const {
    std::string name;
    for (const Expansion& expansion : expansions) {
      expansion.selection.for_each_match(assignment, [&] {
        const GraphData& data = builder_.get_data();
        for (const AxisId axis : expansion.pattern.get_axes()) {
          const StringId value = (*assignment)[axis];
          check_axis_value(axis, value, find_path_problem(data.get_string(value)), space_, data);
        }
        expansion.pattern.render_text(*assignment, data, &name);
        function(expansion, name);
      });
    }
  }

  const AxisSpace& space_;
  GraphBuilder& builder_;
  const bool keep_logs_;
  std::vector<Expansion> outputs_;
  std::vector<Expansion> results_;
  AxisList key_axes_;  // The axes of a task on which its output names depend.
  TupleMap<uint32_t> output_lists_;
};

// A placeholder of a file's path may hold a whole path. Returns a file name that stands for it.
std::string encode_as_component(std::string_view value) {
  std::string encoded;
  for (const char character : value)
    encoded += character == '/' ? "%2F" : character == '%' ? "%25" : std::string(1, character);
  return find_component_problem(encoded) ? format_checksum(hash_bytes(value)) : encoded;
}

}  // namespace

ExpandedArray expand_task_array(std::string_view name, const TaskKeys& keys, const AxisSpace& space,
                                GraphBuilder* builder) {
  const GraphData& data = builder->get_data();
  ExpandedArray array{name};
  for (const std::string_view axis_name : keys.axes) {
    const KeyPath key_path{"for", array.axes.size()};
    const AxisId axis = attribute_errors(key_path, [&] { return space.find_axis(axis_name); });
    if (contains_axis(array.axes, axis)) reject_key(key_path, "\"for\" has {} twice", quote_text(axis_name));
    array.axes.push_back(axis);
  }
  const ArrayVariables variables(array.axes, keys, space);
  ArrayOutputs outputs(array.axes, keys, space, builder);
  const uint32_t template_index = builder->add_template(name, builder->add_array(name, keys.max_concurrent),
                                                        keys.command, array.axes.size(), variables.get_names());

  // The limits are checked before any task is added, so that an oversized array is refused quickly.
  const auto check_limits = [&](const Selection& combinations, Assignment* assignment) {
    uint64_t object_count = builder->get_first_output(data.tasks.size());
    check_limit(data.values.size() + array.task_count * variables.get_count(), kMaxValueCount, "variables of tasks",
                {"for"});
    combinations.for_each_match(assignment, [&] {
      check_limit(object_count += outputs.count_outputs(*assignment), kMaxObjectCount, "or more outputs", {"outputs"});
    });
  };
  add_tasks(space, data, &array, check_limits, [&](Assignment* assignment) {
    for (const AxisId axis : array.axes) {
      const StringId value = (*assignment)[axis];
      check_axis_value(axis, value, find_component_problem(data.get_string(value)), space, data);
    }
    const Tuple values = variables.select_task_values(assignment, data);
    builder->add_task(template_index, outputs.get_output_list(assignment), values);
  });
  return array;
}

ExpandedArray expand_file_array(std::string_view name, std::string_view path, uint32_t output_list,
                                const std::string& location, const AxisSpace& space, GraphBuilder* builder) {
  const GraphData& data = builder->get_data();
  const NamePattern pattern(path, space);
  ExpandedArray array{name, pattern.get_axes()};
  const uint32_t template_index = builder->add_file_template(array.axes.size());
  add_tasks(
      space, data, &array, [](const Selection&, Assignment*) {},
      [&](Assignment* assignment) {
        Tuple values;
        for (const AxisId axis : array.axes) {
          const StringId value = (*assignment)[axis];
          if (value == kEmptyString) {
            reject_at(space.locate_value(axis, value), "{} is empty, but the path {} of file {} needs it",
                      quote_text(space.get_name(axis)), quote_text(path), quote_text(name));
          }
          values.push_back(builder->intern_string(encode_as_component(data.get_string(value))));
        }
        std::string local_path;
        pattern.render_text(*assignment, data, &local_path);
        builder->add_file(template_index, output_list, values, local_path, location);
      });
  return array;
}

std::string format_assignment(const AxisList& axes, const Assignment& assignment, const AxisSpace& space,
                              const GraphData& data) {
  std::vector<std::string> parts;
  for (const AxisId axis : axes)
    parts.push_back(fmt::format("{}={}", space.get_name(axis), quote_text(data.get_string(assignment[axis]))));
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace handoff
