#include "job/input_matcher.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <memory>
#include <optional>

#include "base/checksum.h"
#include "job/input_scope.h"
#include "job/job_error.h"
#include "job/job_limits.h"
#include "job/names.h"
#include "job/ordered_pipeline.h"

namespace handoff {
namespace {

// A thread matches the tasks for about this many inputs at a time.
constexpr uint64_t kRangeInputCount = 1 << 16;

struct MatchContext {
  const ExpandedArray& consumer;
  const ExpandedArrays& arrays;
  const AxisSpace& space;
  GraphBuilder& builder;
};

enum class ProducerKind { kTasks, kNamedFile, kAnyFile };

// How the placeholders of an input's output name relate to the outputs that its producer declares.
enum class PatternKind {
  kReference,  // They name outputs that are declared over other columns, as {control}.fq does for {sample}.fq.
  kDeclared,   // The producer declares these outputs over them.
  kBoth,       // It does, and another of its outputs may have such a name too.
};

PatternKind classify_pattern(const NamePattern& input, const ExpandedArray& producer) {
  bool is_declared = false;
  bool is_reference = false;
  for (const NamePattern& output : producer.output_patterns) {
    const std::string& input_prefix = input.get_parts()[0].first;
    const std::string& input_suffix = input.get_suffix();
    const std::string& prefix = output.get_parts().empty() ? output.get_suffix() : output.get_parts()[0].first;
    const std::string& suffix = output.get_suffix();
    // Either may have fixed text where the other has a placeholder.
    const bool is_narrower = input_prefix.starts_with(prefix) && input_suffix.ends_with(suffix);
    const AxisList axes = concatenate_axes(producer.axes, output.get_axes());
    if (is_narrower && !output.get_axes().empty() && concatenate_axes(axes, input.get_axes()) == axes) {
      is_declared = true;
    } else {
      is_reference |= (input_prefix.starts_with(prefix) || prefix.starts_with(input_prefix)) &&
                      (input_suffix.ends_with(suffix) || suffix.ends_with(input_suffix));
    }
  }
  return !is_declared ? PatternKind::kReference : is_reference ? PatternKind::kBoth : PatternKind::kDeclared;
}

void assign_axis_values(const MatchContext& context, TaskIndex task, Assignment* assignment) {
  const auto values = context.builder.get_data().get_axis_values(task);
  for (size_t index = 0; index < values.size(); ++index) (*assignment)[context.consumer.axes[index]] = values[index];
}

// One InputElement, for one producer. A match has two steps: the consumer's axes select the placeholders of the
// bindings, and then its InputScope and the bindings select the producer's axes and the placeholders of the output
// name.
class InputMatcher {
 public:
  // Without `output`, matches all outputs. A file has a `section`.
  InputMatcher(const MatchContext& context, const InputElement& element, const ExpandedArray& producer,
               ProducerKind kind, const Brackets& brackets, std::optional<NamePattern> output,
               const FileSection* section = nullptr)
      : context_(context),
        element_(element),
        producer_(producer),
        kind_(kind),
        section_(section),
        has_brackets_(!brackets.named_axes.empty()),
        bindings_(brackets.bindings),
        output_(std::move(output)),
        target_axes_(concatenate_axes(producer.axes, output_ ? output_->get_axes() : AxisList())) {
    const AxisSpace& space = context.space;
    for (const AxisId axis : brackets.named_axes) {
      if (space.select_related(target_axes_, {axis}).empty()) {
        reject_job("the binding of {} selects nothing, because {} does not vary with it",
                   quote_text(space.get_name(axis)), quote_text(producer.name));
      }
    }
    AxisList binding_axes;
    for (const Binding& binding : bindings_) {
      binding_axes.push_back(binding.axis);
      placeholders_ = concatenate_axes(placeholders_, binding.value.get_axes());
    }
    scope_ = find_input_scope(context.consumer, element, target_axes_, brackets, space);
    bound_axes_ = concatenate_axes(binding_axes, scope_.matched_axes);
    placeholder_selection_ =
        std::make_shared<Selection>(space, context.consumer.axes, placeholders_, context.consumer.filter);
    if (!is_file() && !producer.filter.empty()) apply_producer_filter();
    producer_selection_ =
        std::make_shared<Selection>(space, bound_axes_, target_axes_, scope_.filter, declared_rows_.get());
    for (const AxisId axis : binding_axes) {
      if (space.select_related(binding_axes, {axis})[0] == axis)
        bound_rows_->emplace_back(space, space.select_related(bound_axes_, {axis}), scope_.filter);
    }
    for (size_t index = 0; index < producer.axes.size(); ++index) {
      const AxisId axis = producer.axes[index];
      if (contains_axis(scope_.matched_axes, axis)) continue;
      if (!is_row_attribute(axis) || !has_unique_values(axis)) mask_ |= 1 << index;
    }
  }

  const InputElement& get_element() const { return element_; }
  AxisMask get_mask() const { return mask_; }
  // Whether matching adds strings to the builder.
  bool has_bindings() const { return !bindings_.empty(); }
  bool is_file() const { return kind_ != ProducerKind::kTasks; }
  bool is_last_of_element() const { return kind_ != ProducerKind::kAnyFile || &producer_ == &section_->entries.back(); }
  std::string_view get_directory() const { return is_file() ? section_->name : producer_.name; }

  // Passes the builder each column whose directory depends on the rows of the consumer's other tasks.
  void add_layouts(uint64_t command_hash) const {
    for (size_t index = 0; index < producer_.axes.size(); ++index) {
      const AxisId axis = producer_.axes[index];
      if (contains_axis(scope_.matched_axes, axis) || !is_row_attribute(axis)) continue;
      const bool has_directory = (mask_ >> index & 1) != 0;
      context_.builder.add_input_layout(
          {std::string(context_.consumer.name), fmt::format("{}/{}", section_->name, producer_.name),
           std::string(context_.space.get_name(axis)), command_hash, has_directory,
           has_directory ? find_gathering_task(axis) : "", context_.consumer.first_task, context_.consumer.task_count,
           producer_.first_task, producer_.task_count, mask_, static_cast<AxisMask>(1 << index)});
    }
  }

  // Whether the consumer's `condition` affects the matches.
  bool uses_condition(const RowCondition& condition) const {
    const AxisList related_targets = context_.space.select_related(target_axes_, {condition.axis});
    return !context_.space.select_related(placeholders_, {condition.axis}).empty() ||
           (!related_targets.empty() && std::ranges::count(scope_.filter, condition.axis, &RowCondition::axis) > 0);
  }

  // Estimates the inputs of one task without enumerating them.
  uint64_t count_inputs(const Assignment& assignment) {
    if (!placeholders_.empty()) return placeholder_selection_->count_matches(assignment);
    if (producer_.task_count == 0) return 0;
    const uint64_t match_count = count_producers(has_brackets_ ? bind_values(assignment) : assignment);
    const uint64_t output_count = output_ ? 1 : context_.builder.get_declared_output_count(producer_.first_task);
    return std::min(match_count, kMaxInputCount) * output_count;
  }

  // Calls function(producer task, object) for each input of `task`, whose axes are set in `assignment`.
  template <typename Function>
  void for_each_input(TaskIndex task, Assignment* assignment, const Function& function) {
    if (!has_brackets_) return match_producers(task, assignment, function);
    const GraphData& data = context_.builder.get_data();
    if (placeholder_selection_->count_matches(*assignment) == 0 && !element_.is_optional) {
      reject_job("the tables have no value for a placeholder in a binding of task {}",
                 quote_text(data.get_task_name(task)));
    }
    placeholder_selection_->for_each_match(assignment, [&] {
      // Two rows with an empty cell, such as two samples without a family, have nothing in common.
      for (const AxisId axis : placeholders_) {
        if ((*assignment)[axis] != kEmptyString) continue;
        if (element_.is_optional) return;
        reject_job("input {} needs {}, which is empty in a row of task {}; use \"where\" or \"optional_inputs\"",
                   quote_text(element_.text), quote_text(context_.space.get_name(axis)),
                   quote_text(data.get_task_name(task)));
      }
      bind_values(*assignment);
      for (const Binding& binding : bindings_) {
        if (element_.is_optional) check_reference(binding, *assignment);
      }
      match_producers(task, &bound_assignment_, function);
    });
  }

  // Takes over what `copy` has seen in its calls of for_each_input. Requires !has_bindings().
  void merge_findings(const InputMatcher& copy) {
    has_found_output_ |= copy.has_found_output_;
    if (missing_output_.empty()) missing_output_ = copy.missing_output_;
  }

  // Rejects a binding value or an output name of an optional input that exists for no task. Call it after the last
  // for_each_input.
  void check_names_known() const {
    for (const auto& [axis, is_known] : has_known_value_) {
      if (is_known) continue;
      reject_key(element_.key_path, "input {} matches nothing: no table row has that value of {}",
                 quote_text(element_.text), quote_text(context_.space.get_name(axis)));
    }
    if (!has_found_output_ && !missing_output_.empty())
      reject_key(element_.key_path, "unknown input: {}", missing_output_);
  }

  // Returns the value of a gathered axis that starts a part of the path of `object` with a dot, or "".
  std::string_view find_hidden_value(TaskIndex producer, ObjectIndex object) const {
    const GraphData& data = context_.builder.get_data();
    const auto values = data.get_axis_values(producer);
    for (size_t index = 0; index < values.size(); ++index) {
      if ((mask_ >> index & 1) != 0 && data.get_string(values[index]).starts_with('.'))
        return data.get_string(values[index]);
    }
    const auto is_matched = [&](AxisId axis) { return contains_axis(scope_.matched_axes, axis); };
    if (output_ && std::ranges::all_of(output_->get_axes(), is_matched)) return "";
    const OutputRecord& output = data.get_outputs(producer)[object - context_.builder.get_first_output(producer)];
    if (data.get_string(output.label).find('.') == std::string_view::npos) return "";
    const std::string path = fmt::format("/{}", data.get_string(output.name));
    for (const std::string_view value : split_text(data.get_string(output.label), '\t')) {
      if (value.starts_with('.') && path.find(fmt::format("/{}", value)) != path.npos) return value;
    }
    return "";
  }

 private:
  using RowGroupList = std::vector<RowGroups>;

  // Returns, for each table of `axes`, the values of those axes in the rows that meet the producer's `where`.
  std::vector<RowGroups> group_declared_rows(const AxisList& axes) const {
    std::vector<RowGroups> groups;
    for (const AxisId axis : axes) {
      const AxisList table_axes = context_.space.select_related(axes, {axis});
      if (table_axes[0] == axis) groups.emplace_back(context_.space, table_axes, producer_.filter);
    }
    return groups;
  }

  // The producer's `where` decides which objects exist. It does not restrict the consumer's rows.
  void apply_producer_filter() {
    const bool has_placeholder = output_ && !output_->get_axes().empty();
    const PatternKind kind = has_placeholder ? classify_pattern(*output_, producer_) : PatternKind::kReference;
    if (kind == PatternKind::kBoth) *expected_rows_ = group_declared_rows(target_axes_);
    for (RowGroups& rows : group_declared_rows(kind == PatternKind::kDeclared ? target_axes_ : producer_.axes)) {
      const auto is_bound = [&](AxisId axis) { return contains_axis(bound_axes_, axis); };
      (std::ranges::all_of(rows.get_key_axes(), is_bound) ? bound_rows_ : declared_rows_)->push_back(std::move(rows));
    }
  }

  uint64_t count_producers(const Assignment& assignment) const {
    const auto has_group = [&](const RowGroups& rows) { return rows.has_group(assignment); };
    return std::ranges::all_of(*bound_rows_, has_group) ? producer_selection_->count_matches(assignment) : 0;
  }

  // Sets and returns bound_assignment_, which is `assignment` with the values of the bindings.
  const Assignment& bind_values(const Assignment& assignment) {
    bound_assignment_ = assignment;
    for (const Binding& binding : bindings_) {
      binding.value.render_text(assignment, context_.builder.get_data(), &text_);
      bound_assignment_[binding.axis] = context_.builder.intern_string(text_);
    }
    return bound_assignment_;
  }

  // Whether a row has the value that `assignment` has for `axis`.
  bool has_row(AxisId axis, const Assignment& assignment) {
    return rows_by_value_.try_emplace(axis, context_.space, AxisList{axis}, RowFilter())
        .first->second.has_group(assignment);
  }

  // Whether every filled cell of `column` is a value of `key`, as a control is a sample.
  bool refers_to(AxisId column, AxisId key) {
    const auto [entry, is_new] = is_reference_by_columns_.try_emplace({column, key}, true);
    if (!is_new) return entry->second;
    Assignment assignment(context_.space.get_axis_count());
    Selection(context_.space, {}, {column}, {{column, kEmptyString, /*is_negated=*/true}})
        .for_each_match(&assignment, [&] {
          assignment[key] = assignment[column];
          entry->second &= has_row(key, assignment);
        });
    return entry->second;
  }

  // Whether `value` of the placeholder `column` may stand for a value of `key`: some row has it, or this is a reverse
  // lookup such as control={sample}, which finds nothing for most samples.
  bool is_valid_reference(AxisId column, StringId value, AxisId key) {
    reference_assignment_.resize(context_.space.get_axis_count());
    reference_assignment_[key] = value;
    return has_row(key, reference_assignment_) ||
           (contains_axis(context_.consumer.axes, column) && refers_to(key, column));
  }

  // A misspelled cell, such as a tumor's control, would otherwise look like a sample without a partner.
  [[noreturn]] void reject_reference(AxisId column, StringId value, std::string_view cause) const {
    const AxisSpace& space = context_.space;
    reject_job("{}={} in {} {}; correct it, or leave the cell empty to run without input {}", space.get_name(column),
               quote_text(context_.builder.get_data().get_string(value)), space.locate_value(column, value), cause,
               quote_text(element_.text));
  }

  void check_reference(const Binding& binding, const Assignment& assignment) {
    const AxisList& columns = binding.value.get_axes();
    const StringId value = bound_assignment_[binding.axis];
    const bool is_cell = columns.size() == 1 && assignment[columns[0]] == value;
    if (is_cell && !is_valid_reference(columns[0], value, binding.axis))
      reject_reference(columns[0], value, "is no value of " + quote_text(context_.space.get_name(binding.axis)));
    has_known_value_[binding.axis] |= is_cell || has_row(binding.axis, bound_assignment_);
  }

  // Checks the placeholders of an optional output name that the matched producer does not have.
  void check_output_references(const Assignment& assignment) {
    const AxisList& columns = output_->get_axes();
    // Without a placeholder in its outputs, the producer has no list of the values that are valid.
    if (producer_.output_axes.empty() || std::ranges::count(select_values(assignment, columns), kEmptyString) > 0)
      return;
    const AxisList keys = concatenate_axes(producer_.axes, producer_.output_axes);
    for (const AxisId column : columns) {
      const auto is_valid_key = [&](AxisId key) { return is_valid_reference(column, assignment[column], key); };
      if (std::ranges::none_of(keys, is_valid_key))
        reject_reference(column, assignment[column],
                         "is an unknown input: it names no output of " + quote_text(producer_.name));
    }
  }

  // Whether `axis` is a column such as a file's path, which is in the consumer's rows and no array varies over.
  bool is_row_attribute(AxisId axis) const {
    const auto is_used = [&](const ExpandedArray& array) { return contains_axis(array.axes, axis); };
    return is_file() && !has_brackets_ && std::ranges::none_of(context_.arrays.tasks, is_used) &&
           !context_.space.select_related(bound_axes_, {axis}).empty();
  }

  Selection select_attribute(AxisId axis) const {
    RowFilter filter = scope_.filter;
    std::ranges::copy(producer_.filter, std::back_inserter(filter));  // A row with an empty cell has no file.
    return Selection(context_.space, bound_axes_, {axis}, filter);
  }

  bool has_unique_values(AxisId axis) const { return select_attribute(axis).is_unique(); }

  // Returns the name of a consumer that has several values of `axis`, or an empty string.
  std::string find_gathering_task(AxisId axis) const {
    const Selection selection = select_attribute(axis);
    Assignment assignment(context_.space.get_axis_count());
    for (uint32_t index = 0; index < context_.consumer.task_count; ++index) {
      const TaskIndex task = context_.consumer.first_task + index;
      assign_axis_values(context_, task, &assignment);
      if (selection.count_matches(assignment) > 1) return context_.builder.get_data().get_task_name(task);
    }
    return "";
  }

  template <typename Function>
  void match_producers(TaskIndex task, Assignment* assignment, const Function& function) {
    bool is_matched = false;
    const auto match_producer = [&] {
      if (const auto entry = producer_.tasks.find(select_values(*assignment, producer_.axes));
          entry != producer_.tasks.end()) {
        is_matched |= match_outputs(entry->second, *assignment, function);
      } else if (is_file()) {
        is_matched = true;
        if (kind_ == ProducerKind::kNamedFile && !element_.is_optional) reject_empty_cell(task, *assignment);
      }
    };
    if (const uint64_t match_count = count_producers(*assignment); match_count > 0) {
      check_limit(match_count, kMaxInputsPerTask, "inputs of one task");
      producer_selection_->for_each_match(assignment, match_producer);
    }
    if (is_matched || element_.is_optional) return;
    const GraphData& data = context_.builder.get_data();
    const AxisList axes = context_.space.select_related(bound_axes_, target_axes_);
    std::string hint = scope_.filter.empty() ? "" : " in the rows that meet \"where\"";
    if (!scope_.implicit_axes.empty()) {
      hint += "; to select among all rows, write " +
              format_wildcard_input(element_.text, scope_.implicit_axes, context_.space);
    }
    reject_job("task {} has an input that matches nothing: {} has no {}{}{}{}", quote_text(data.get_task_name(task)),
               quote_text(producer_.name),
               is_file()                        ? "file"
               : target_axes_ != producer_.axes ? "task or output"
                                                : "task",
               axes.empty() ? "" : " with ", format_assignment(axes, *assignment, context_.space, data), hint);
  }

  // Returns whether there is one.
  template <typename Function>
  bool match_outputs(TaskIndex producer, const Assignment& assignment, const Function& function) {
    const GraphBuilder& builder = context_.builder;
    if (!output_) {
      const uint32_t output_count = builder.get_declared_output_count(producer);
      if (output_count == 0)
        reject_job("task {} has no outputs", quote_text(builder.get_data().get_task_name(producer)));
      for (uint32_t index = 0; index < output_count; ++index)
        function(producer, builder.get_first_output(producer) + index);
      return true;
    }
    output_->render_text(assignment, builder.get_data(), &text_);
    if (const std::optional<ObjectIndex> object = builder.find_output(producer, text_)) {
      has_found_output_ = true;
      function(producer, *object);
      return true;
    }
    if (!std::ranges::all_of(*expected_rows_, [&](const RowGroups& rows) { return rows.has_group(assignment); }))
      return false;
    if (!element_.is_optional || output_->get_axes().empty())
      reject_job("unknown input: {}", builder.describe_missing_output(producer, text_));
    check_output_references(assignment);
    if (missing_output_.empty()) missing_output_ = builder.describe_missing_output(producer, text_);
    return false;
  }

  [[noreturn]] void reject_empty_cell(TaskIndex task, const Assignment& assignment) const {
    const AxisId axis = *std::ranges::find(producer_.axes, kEmptyString, [&](AxisId id) { return assignment[id]; });
    reject_job("task {} needs file {}, but column {} is empty in one of its rows; use \"optional_inputs\" or \"where\"",
               quote_text(context_.builder.get_data().get_task_name(task)), quote_text(producer_.name),
               quote_text(context_.space.get_name(axis)));
  }

  const MatchContext& context_;
  const InputElement element_;
  const ExpandedArray& producer_;
  const ProducerKind kind_;
  const FileSection* const section_;  // Null for ProducerKind::kTasks.
  const bool has_brackets_;
  const std::vector<Binding> bindings_;
  const std::optional<NamePattern> output_;
  const AxisList target_axes_;
  AxisList placeholders_;  // Of the bindings.
  InputScope scope_;
  AxisList bound_axes_;
  // The copies of a matcher share the next five, which grow with the sheets and only change in the constructor.
  std::shared_ptr<const Selection> placeholder_selection_;
  std::shared_ptr<const Selection> producer_selection_;
  // These must have the bound values. A Selection does not look at a table in which all target axes are bound.
  std::shared_ptr<RowGroupList> bound_rows_ = std::make_shared<RowGroupList>();
  // The other tables in which the producer's `where` applies.
  std::shared_ptr<RowGroupList> declared_rows_ = std::make_shared<RowGroupList>();
  // With PatternKind::kBoth, a name that these lack need not exist.
  std::shared_ptr<RowGroupList> expected_rows_ = std::make_shared<RowGroupList>();
  std::map<AxisId, RowGroups> rows_by_value_;
  std::map<std::pair<AxisId, AxisId>, bool> is_reference_by_columns_;
  std::map<AxisId, bool> has_known_value_;  // By the axis of a binding.
  bool has_found_output_ = false;
  std::string missing_output_;  // Describes the first one.
  AxisMask mask_ = 0;
  Assignment bound_assignment_;
  Assignment reference_assignment_;
  std::string text_;
};

std::string suggest_array(std::string_view name, const std::vector<ExpandedArray>& arrays,
                          std::vector<std::string_view> names = {}) {
  for (const ExpandedArray& array : arrays) names.push_back(array.name);
  return suggest_name(name, names);
}

Brackets parse_brackets(const InputReference& reference, const MatchContext& context) {
  const AxisSpace& space = context.space;
  Brackets brackets;
  for (const Comparison& binding : reference.bindings) {
    const AxisId axis = space.find_axis(binding.column);
    if (contains_axis(brackets.named_axes, axis))
      reject_job("axis {} has two bindings", quote_text(space.get_name(axis)));
    brackets.named_axes.push_back(axis);
    if (binding.value != "*") {
      check_value_spelling(axis, binding.value, space, context.builder.get_data());
      brackets.bindings.push_back({axis, NamePattern(binding.value, space)});
    } else if (const StringId asterisk = context.builder.intern_string("*"); space.has_value(axis, asterisk)) {
      reject_job("{}=* may mean any value or the value \"*\" in {}; replace that value", space.get_name(axis),
                 space.locate_value(axis, asterisk));
    }
  }
  return brackets;
}

void add_matchers(const MatchContext& context, const InputElement& element, std::vector<InputMatcher>* matchers) {
  const std::string_view input = element.text;
  const ExpandedArrays& arrays = context.arrays;
  const InputReference reference = parse_input_reference(input);
  const Brackets brackets = parse_brackets(reference, context);
  const FileSection* const section = arrays.find_section(reference.producer);
  if (section == nullptr) {
    const auto producer = arrays.tasks_by_name.find(reference.producer);
    if (producer == arrays.tasks_by_name.end()) {
      reject_job("unknown input {}: no array is named {}{}", quote_text(input), quote_text(reference.producer),
                 suggest_array(reference.producer, arrays.tasks, {kFilesName}));
    }
    std::optional<NamePattern> output;
    if (reference.output != "*") output.emplace(reference.output, context.space);
    matchers->emplace_back(context, element, *producer->second, ProducerKind::kTasks, brackets, output);
    return;
  }
  const auto add_entry = [&](const ExpandedArray& entry, ProducerKind kind) {
    matchers->emplace_back(context, element, entry, kind, brackets, std::nullopt, section);
    if (section == &arrays.external)
      context.builder.get_external_table().add_listing(context.consumer.name, entry.name);
  };
  if (reference.output == "*" && !section->entries.empty()) {
    for (const ExpandedArray& entry : section->entries) add_entry(entry, ProducerKind::kAnyFile);
  } else if (const auto entry = section->entries_by_name.find(reference.output);
             entry != section->entries_by_name.end()) {
    add_entry(*entry->second, ProducerKind::kNamedFile);
  } else {
    reject_job("unknown input {}: [{}] has no entry {}{}", quote_text(input), section->name,
               quote_text(reference.output), suggest_array(reference.output, section->entries));
  }
}

// Paths can collide, and an object can have two, only if inputs gather different axes into one directory.
bool has_mixed_layouts(const std::vector<InputMatcher>& matchers) {
  absl::flat_hash_map<std::string_view, AxisMask> masks;
  return std::ranges::any_of(matchers, [&](const InputMatcher& matcher) {
    return masks.try_emplace(matcher.get_directory(), matcher.get_mask()).first->second != matcher.get_mask();
  });
}

// The input paths of one task.
class SandboxPaths {
 public:
  explicit SandboxPaths(const GraphBuilder& builder) : builder_(builder) {}

  // Returns false if `object` is at that path already.
  bool add_path(TaskIndex producer, ObjectIndex object, AxisMask mask) {
    const GraphData& data = builder_.get_data();
    std::string path = "in/";
    data.append_object_path(producer, mask, data.get_outputs(producer)[object - builder_.get_first_output(producer)],
                            &path);
    const auto [entry, is_new] = objects_.try_emplace(path, object);
    if (entry->second != object) reject_job("two different inputs have the path {}", quote_text(path));
    return is_new;
  }

  void check_collisions() const {
    std::vector<std::string_view> paths;
    for (const auto& [path, object] : objects_) paths.push_back(path);
    if (const auto collision = find_path_collision(std::move(paths))) {
      reject_key({"inputs"}, "input {} collides with input {}, which needs a directory of that name",
                 quote_text(collision->first), quote_text(collision->second));
    }
  }

 private:
  const GraphBuilder& builder_;
  absl::flat_hash_map<std::string, ObjectIndex> objects_;
};

// Rejects a gathered name that starts with a dot, because a command's `*` would silently skip it.
void check_not_hidden(const InputMatcher& matcher, TaskIndex producer, ObjectIndex object) {
  const std::string_view value = matcher.find_hidden_value(producer, object);
  if (value.empty()) return;
  reject_job(
      "input {} has the file or directory {}, which * does not match because it starts with a dot; change that value, "
      "or read the inputs from $HANDOFF_INPUTS in the command",
      quote_text(matcher.get_element().text), quote_text(value));
}

void check_conditions_used(const ExpandedArray& array, const std::vector<InputMatcher>& matchers,
                           const AxisSpace& space) {
  for (size_t index = 0; index < array.filter.size(); ++index) {
    const RowCondition& condition = array.filter[index];
    if (!space.select_related(concatenate_axes(array.axes, array.output_axes), {condition.axis}).empty() ||
        std::ranges::any_of(matchers, [&](const InputMatcher& matcher) { return matcher.uses_condition(condition); })) {
      continue;
    }
    reject_key({"where", index}, "the condition on {} selects nothing, because no axis, input or output varies with it",
               quote_text(space.get_name(condition.axis)));
  }
}

// Has GraphBuilder's methods for inputs, so that another thread can record their calls.
class InputRecorder {
 public:
  InputRecorder() { calls_.reserve(3 * kRangeInputCount); }

  void add_input(ObjectIndex object, AxisMask mask, bool is_optional, bool is_distinct_path) {
    calls_.emplace_back() = {object, Method::kAddInput, mask, is_optional, is_distinct_path};
  }
  void add_entry_match(ObjectIndex object) { calls_.emplace_back() = {object, Method::kAddEntryMatch}; }
  void finish_entry() { calls_.push_back({.method = Method::kFinishEntry}); }
  void finish_inputs() { calls_.push_back({.method = Method::kFinishInputs}); }

  void replay_calls(GraphBuilder* builder) const {
    for (const auto& [object, method, mask, is_optional, is_distinct_path] : calls_) {
      if (method == Method::kAddInput) builder->add_input(object, mask, is_optional, is_distinct_path);
      if (method == Method::kAddEntryMatch) builder->add_entry_match(object);
      if (method == Method::kFinishEntry) builder->finish_entry();
      if (method == Method::kFinishInputs) builder->finish_inputs();
    }
  }

 private:
  enum class Method : uint8_t { kAddInput, kAddEntryMatch, kFinishEntry, kFinishInputs };

  struct Call {
    ObjectIndex object = 0;
    Method method = Method::kAddInput;
    AxisMask mask = 0;
    bool is_optional = false;
    bool is_distinct_path = false;
  };

  std::vector<Call> calls_;
};

// All inputs of the tasks of one array. Each thread needs a copy of its own.
struct ArrayMatcher {
  const MatchContext& context;
  std::vector<InputMatcher> matchers;
  bool reads_input_list = false;
  bool is_mixed = has_mixed_layouts(matchers);
  std::vector<bool> has_matched = std::vector<bool>(matchers.size());

  // Passes the inputs of the tasks from `first_task` to before `end_task` to a GraphBuilder or an InputRecorder.
  template <typename Receiver>
  void match_tasks(TaskIndex first_task, TaskIndex end_task, Receiver* receiver) {
    Assignment assignment(context.space.get_axis_count());
    for (TaskIndex task = first_task; task < end_task; ++task) {
      assign_axis_values(context, task, &assignment);
      match_task(task, &assignment, receiver);
    }
  }

  template <typename Receiver>
  void match_task(TaskIndex task, Assignment* assignment, Receiver* receiver) {
    SandboxPaths paths(context.builder);
    bool has_input = false;  // For the current element. `files/*` has one matcher per entry.
    for (InputMatcher& matcher : matchers) {
      const InputElement& element = matcher.get_element();
      attribute_errors(element.key_path, [&] {
        matcher.for_each_input(task, assignment, [&](TaskIndex producer, ObjectIndex object) {
          has_input = has_matched[&matcher - matchers.data()] = true;
          if (!reads_input_list) check_not_hidden(matcher, producer, object);
          if (!element.is_optional) receiver->add_entry_match(object);
          if (!is_mixed || paths.add_path(producer, object, matcher.get_mask()))
            receiver->add_input(object, matcher.get_mask(), element.is_optional, is_mixed);
        });
      });
      if (!matcher.is_last_of_element()) continue;
      if (!element.is_optional) receiver->finish_entry();
      if (std::exchange(has_input, false) || element.is_optional) continue;
      reject_key(element.key_path,
                 "task {} has an input that matches nothing: each file of {} has an empty cell in its rows; use "
                 "\"optional_inputs\" or \"where\"",
                 quote_text(context.builder.get_data().get_task_name(task)), quote_text(element.text));
    }
    paths.check_collisions();
    receiver->finish_inputs();
  }

  // Like match_tasks for the builder, with one range of tasks between two `boundaries` per thread.
  void match_in_parallel(const std::vector<TaskIndex>& boundaries) {
    std::vector<ArrayMatcher> copies(kPipelineThreadCount, *this);
    const auto record_range = [&](size_t index) {
      InputRecorder recorder;
      copies[index % copies.size()].match_tasks(boundaries[index], boundaries[index + 1], &recorder);
      return recorder;
    };
    run_ordered_pipeline(boundaries.size() - 1, record_range,
                         [&](const InputRecorder& recorder) { recorder.replay_calls(&context.builder); });
    for (const ArrayMatcher& copy : copies) {
      for (size_t index = 0; index < matchers.size(); ++index) {
        matchers[index].merge_findings(copy.matchers[index]);
        if (copy.has_matched[index]) has_matched[index] = true;
      }
    }
  }
};

// Checks the limit of inputs, and returns the boundaries of ranges of the array's tasks with similar numbers of them.
std::vector<TaskIndex> split_by_inputs(const MatchContext& context, std::vector<InputMatcher>& matchers) {
  const TaskIndex end_task = context.consumer.first_task + context.consumer.task_count;
  std::vector<TaskIndex> boundaries = {context.consumer.first_task};
  Assignment assignment(context.space.get_axis_count());
  uint64_t input_count = context.builder.get_data().input_objects.size();
  uint64_t range_end_count = input_count + kRangeInputCount;
  for (TaskIndex task = boundaries.front(); task < end_task; ++task) {
    if (input_count >= range_end_count) {
      boundaries.push_back(task);
      range_end_count = input_count + kRangeInputCount;
    }
    assign_axis_values(context, task, &assignment);
    for (InputMatcher& matcher : matchers) {
      check_limit(input_count += matcher.count_inputs(assignment), kMaxInputCount, "or more inputs",
                  matcher.get_element().key_path);
    }
  }
  boundaries.push_back(end_task);
  return boundaries;
}

}  // namespace

void add_array_inputs(const ExpandedArray& consumer, TaskKeys* keys, const ExpandedArrays& arrays,
                      const AxisSpace& space, GraphBuilder* builder) {
  const MatchContext context{consumer, arrays, space, *builder};
  std::vector<InputMatcher> matchers;
  for (const bool is_optional : {false, true}) {
    const std::vector<std::string_view>& texts = is_optional ? keys->optional_inputs : keys->inputs;
    for (size_t index = 0; index < texts.size(); ++index) {
      const InputElement element{{is_optional ? "optional_inputs" : "inputs", index}, texts[index], is_optional};
      attribute_errors(element.key_path, [&] { add_matchers(context, element, &matchers); });
    }
  }
  check_conditions_used(consumer, matchers, space);
  const std::vector<TaskIndex> boundaries = split_by_inputs(context, matchers);
  ArrayMatcher array{context, std::move(matchers), keys->command.arguments.find("HANDOFF_INPUTS") != std::string::npos};
  // The order in which bindings add their strings is part of the job's definition.
  if (boundaries.size() > kPipelineThreadCount && std::ranges::none_of(array.matchers, &InputMatcher::has_bindings)) {
    array.match_in_parallel(boundaries);
  } else {
    array.match_tasks(boundaries.front(), boundaries.back(), builder);
  }
  uint64_t command_hash = hash_bytes(keys->command.arguments).low;
  for (const AxisId axis : consumer.axes) command_hash = mix_bits(command_hash) + hash_bytes(space.get_name(axis)).low;
  for (size_t index = 0; index < array.matchers.size(); ++index) {
    const InputMatcher& matcher = array.matchers[index];
    matcher.check_names_known();
    matcher.add_layouts(command_hash);
    if (array.has_matched[index] || matcher.is_file() || consumer.task_count == 0) continue;
    const InputElement& element = matcher.get_element();
    keys->warnings.push_back(
        {fmt::format("optional input {} exists for no task", quote_text(element.text)), "", element.key_path});
  }
}

}  // namespace handoff
