#include "job/task_array.h"

#include <algorithm>

#include "base/checksum.h"
#include "job/array_variables.h"
#include "job/job_error.h"
#include "job/job_limits.h"
#include "job/names.h"
#include "job/output_patterns.h"
#include "job/sample_sheet.h"
#include "storage/url.h"

namespace handoff {
namespace {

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
  const Selection combinations(space, {}, array->axes, array->filter);
  Assignment assignment(space.get_axis_count());
  const uint64_t task_count = combinations.count_matches(assignment);
  if (task_count == 0 && array->filter.empty()) reject_key({"for"}, "no table row has a value for each of the axes");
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

// The output lists of an array's tasks.
class ArrayOutputs {
 public:
  ArrayOutputs(ExpandedArray* array, const TaskKeys& keys, const AxisSpace& space, GraphBuilder* builder)
      : space_(space), builder_(*builder), keep_logs_(keys.command.settings.keep_logs) {
    const AxisList& axes = array->axes;
    AxisList& placeholders = array->output_axes;
    const auto parse_patterns = [&](std::string_view key, const std::vector<std::string_view>& texts) {
      std::vector<Expansion> expansions;
      for (const std::string_view text : texts) {
        const NamePattern pattern =
            attribute_errors({key, expansions.size()}, [&] { return NamePattern(text, space); });
        AxisList free_axes = pattern.get_axes();
        placeholders.insert(placeholders.end(), free_axes.begin(), free_axes.end());
        std::erase_if(free_axes, [&](AxisId axis) { return contains_axis(axes, axis); });
        expansions.push_back({pattern, Selection(space, axes, free_axes, array->filter), free_axes});
      }
      return expansions;
    };
    outputs_ = parse_patterns("outputs", keys.outputs);
    for (Expansion& output : parse_patterns("optional_outputs", keys.optional_outputs))
      outputs_.emplace_back(std::move(output)).is_optional = true;
    for (const Expansion& output : outputs_) array->output_patterns.push_back(output.pattern);
    results_ = parse_patterns("results", keys.results);
    key_axes_ = space.select_related(axes, placeholders);
  }

  // Returns TaskTemplate::output_patterns.
  StringId intern_patterns(const AxisList& task_axes) {
    std::string patterns;
    for (const Expansion& output : outputs_) {
      if (!output.free_axes.empty()) append_element(encode_output_pattern(output.pattern, task_axes), &patterns);
    }
    return builder_.intern_string(patterns);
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
      outputs.push_back({builder_.intern_string(name), builder_.intern_string(label), 0, expansion.is_optional});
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
    bool is_optional = false;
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

// The templates of an array's tasks: one for each combination of the columns that its resource keys use.
class ArrayTemplates {
 public:
  ArrayTemplates(std::string_view name, TaskKeys* keys, const AxisSpace& space, ArrayVariables* variables,
                 GraphBuilder* builder)
      : name_(name), keys_(*keys), space_(space), variables_(*variables), builder_(*builder) {
    for (const auto& [key, value] : keys->column_resources) {
      rapidjson::Value copy(*value, allocator_);
      for_each_text(copy, [&](const rapidjson::Value& text) {
        const NamePattern pattern = attribute_errors({key}, [&] { return NamePattern(text.GetString(), space); });
        for (const AxisId axis : pattern.get_axes()) variables->require_column(axis, key);
        axes_ = concatenate_axes(axes_, pattern.get_axes());
      });
    }
  }

  uint32_t get_template(const Assignment& assignment) {
    if (templates_.empty()) {
      original_ = builder_.add_template(name_, builder_.add_array(name_, keys_.max_concurrent), keys_.command,
                                        keys_.axes.size(), variables_.get_names());
    }
    const auto [entry, is_new] = templates_.try_emplace(select_values(assignment, axes_), original_);
    if (is_new && !keys_.column_resources.empty()) entry->second = add_variant(assignment);
    return entry->second;
  }

 private:
  template <typename Function>
  static void for_each_text(rapidjson::Value& value, const Function& function) {
    if (value.IsString()) {
      function(value);
    } else if (value.IsArray()) {
      for (rapidjson::Value& element : value.GetArray()) for_each_text(element, function);
    } else if (value.IsObject()) {
      for (auto& member : value.GetObject()) for_each_text(member.value, function);
    }
  }

  uint32_t add_variant(const Assignment& assignment) {
    const GraphData& data = builder_.get_data();
    TaskKeys variant{.retries = keys_.retries, .command = keys_.command};
    allocator_.Clear();
    std::string rendered;
    for (const auto& [key, value] : keys_.column_resources) {
      rapidjson::Value copy(*value, allocator_);
      for_each_text(copy, [&](rapidjson::Value& text) {
        NamePattern(text.GetString(), space_).render_text(assignment, data, &rendered);
        text.SetString(rendered.data(), rendered.size(), allocator_);
      });
      try {
        parse_resource_key(key, copy, &variant);
      } catch (JobError& error) {
        error.message += ", in the table rows with " + format_assignment(axes_, assignment, space_, data);
        throw;
      }
    }
    if (keys_.warnings.empty()) keys_.warnings = std::move(variant.warnings);
    return builder_.add_template_variant(original_, variant.command);
  }

  const std::string_view name_;
  TaskKeys& keys_;
  const AxisSpace& space_;
  const ArrayVariables& variables_;
  GraphBuilder& builder_;
  rapidjson::MemoryPoolAllocator<> allocator_;
  AxisList axes_;  // The placeholders of the resource keys.
  uint32_t original_ = 0;
  TupleMap<uint32_t> templates_;  // By the values of `axes_`.
};

[[noreturn]] void reject_absent_value(AxisId axis, std::string_view value, const AxisSpace& space,
                                      const GraphData& data) {
  constexpr size_t kMaxListedCount = 10;
  std::vector<std::string> values;
  Assignment assignment(space.get_axis_count());
  Selection(space, {}, {axis}).for_each_match(&assignment, [&] {
    if (values.size() > kMaxListedCount) return;
    values.push_back(values.size() < kMaxListedCount ? quote_text(data.get_string(assignment[axis])) : "...");
  });
  const std::string& column = space.get_name(axis);
  const std::string advice =
      space.is_sheet_column(axis) ? ". If the sheet may lack this value, " + describe_declaration(column, value) : "";
  reject_job("no table row has {}={}, which \"where\" compares as literal text; the rows have {}{}", column,
             quote_text(value), fmt::format("{}", fmt::join(values, ", ")), advice);
}

RowCondition parse_condition(std::string_view text, const AxisSpace& space, GraphBuilder* builder) {
  const std::optional<Comparison> comparison = parse_comparison(text);
  if (!comparison) reject_job("condition {} must have the form COLUMN=VALUE or COLUMN!=VALUE", quote_text(text));
  const RowCondition condition{space.find_axis(comparison->column), builder->intern_string(comparison->value),
                               comparison->is_negated};
  check_value_spelling(condition.axis, comparison->value, space, builder->get_data());
  if (condition.value != kEmptyString && !space.has_value(condition.axis, condition.value) &&
      !space.is_value_declared(condition.axis, comparison->value)) {
    reject_absent_value(condition.axis, comparison->value, space, builder->get_data());
  }
  return condition;
}

// A placeholder of a file's path may hold a whole path. Returns a file name that stands for it, and that a
// shell's `*` matches.
std::string encode_as_component(std::string_view value) {
  std::string encoded;
  for (const char character : value)
    encoded += character == '/' ? "%2F" : character == '%' ? "%25" : std::string(1, character);
  if (encoded.starts_with('.') && !find_component_problem(encoded)) encoded.replace(0, 1, "%2E");
  return find_component_problem(encoded) ? format_checksum(hash_bytes(value)) : encoded;
}

// Escapes the values of `axes` for an HTTP URL, in which a `?`, `#` or `%` of a cell would otherwise be syntax. A value
// with which `url` starts, and which has its scheme, is a URL already.
Assignment escape_values(const AxisList& axes, Assignment assignment, std::string_view url, GraphBuilder* builder) {
  for (const AxisId axis : axes) {
    const std::string_view value = builder->get_data().get_string(assignment[axis]);
    if (!is_url(value) || !url.starts_with(value))
      assignment[axis] = builder->intern_string(escape_url_text(value, "/:"));
  }
  return assignment;
}

}  // namespace

ExpandedArray expand_task_array(std::string_view name, TaskKeys* keys, const AxisSpace& space, GraphBuilder* builder) {
  const GraphData& data = builder->get_data();
  ExpandedArray array{name};
  for (const std::string_view axis_name : keys->axes) {
    const KeyPath key_path{"for", array.axes.size()};
    const AxisId axis = attribute_errors(key_path, [&] { return space.find_axis(axis_name); });
    if (contains_axis(array.axes, axis)) reject_key(key_path, "\"for\" has {} twice", quote_text(axis_name));
    array.axes.push_back(axis);
  }
  for (const std::string_view text : keys->conditions) {
    array.filter.push_back(
        attribute_errors({"where", array.filter.size()}, [&] { return parse_condition(text, space, builder); }));
  }
  warn_of_literal_placeholders(space, keys);
  ArrayVariables variables(array, *keys, space);
  ArrayOutputs outputs(&array, *keys, space, builder);
  keys->command.settings.output_patterns = outputs.intern_patterns(array.axes);
  ArrayTemplates templates(name, keys, space, &variables, builder);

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
    const uint32_t template_index = templates.get_template(*assignment);
    builder->add_task(template_index, outputs.get_output_list(assignment), values);
  });
  if (array.task_count == 0)
    keys->warnings.push_back(
        {fmt::format("no table row meets \"where\", so {} has no tasks", quote_text(name)), "", {"where"}});
  return array;
}

ExpandedArray expand_file_array(std::string_view name, std::string_view path, uint32_t output_list,
                                const std::string& location, const AxisSpace& space, GraphBuilder* builder) {
  const GraphData& data = builder->get_data();
  const NamePattern pattern(path, space);
  ExpandedArray array{name, pattern.get_axes()};
  for (const AxisId axis : array.axes) array.filter.push_back({axis, kEmptyString, /*is_negated=*/true});
  const uint32_t template_index = builder->add_file_template(array.axes.size());
  add_tasks(
      space, data, &array, [](const Selection&, Assignment*) {},
      [&](Assignment* assignment) {
        Tuple values;
        for (const AxisId axis : array.axes)
          values.push_back(builder->intern_string(encode_as_component(data.get_string((*assignment)[axis]))));
        for (size_t index = 0; index < array.axes.size(); ++index) {
          // A line of HANDOFF_INPUTS cannot hold a tab or a line break.
          const StringId value = (*assignment)[array.axes[index]];
          const bool fits_line = data.get_string(value).find_first_of("\t\r\n") == std::string_view::npos;
          values.push_back(fits_line ? value : StringId{values[index]});
        }
        std::string source;
        pattern.render_text(*assignment, data, &source);
        if (is_http_url(source)) {
          const Assignment escaped = escape_values(array.axes, *assignment, source, builder);
          source.clear();
          pattern.render_text(escaped, data, &source);
        }
        builder->add_file(template_index, output_list, values, source, location);
      });
  return array;
}

void check_value_spelling(AxisId axis, std::string_view value, const AxisSpace& space, const GraphData& data) {
  const std::string normalized = normalize_value(value);
  const Relation& relation = space.get_relation(axis);
  const uint32_t column = relation.find_columns({axis})[0];
  for (const uint32_t row : relation.select_rows({{axis, kEmptyString, /*is_negated=*/true}})) {
    const StringId cell = relation.get_cells(row)[column];
    if (data.get_string(cell) == value || normalize_value(data.get_string(cell)) != normalized) continue;
    reject_job("{} in {} does not match {}={}, because values are compared exactly; use one spelling",
               quote_text(data.get_string(cell)), space.locate_value(axis, cell), space.get_name(axis),
               quote_text(value));
  }
}

}  // namespace handoff
