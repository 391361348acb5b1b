#include "job/input_matcher.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>

#include "job/job_error.h"
#include "job/job_limits.h"
#include "job/names.h"

namespace handoff {
namespace {

struct Binding {
  AxisId axis;
  NamePattern value;
};

struct MatchContext {
  const ExpandedArray& consumer;
  const ExpandedArrays& arrays;
  const AxisSpace& space;
  GraphBuilder& builder;
};

AxisList concatenate_axes(AxisList axes, const AxisList& more_axes) {
  for (const AxisId axis : more_axes) {
    if (!contains_axis(axes, axis)) axes.push_back(axis);
  }
  return axes;
}

// One element of `inputs`, for one producer. A match has two steps: the consumer's axes select the placeholders of the
// bindings, and then its axes and the bindings select the producer's axes and the placeholders of the output name.
class InputMatcher {
 public:
  // Without `output`, matches all outputs.
  InputMatcher(const MatchContext& context, size_t element, const ExpandedArray& producer, bool is_file,
               std::vector<Binding> bindings, std::optional<NamePattern> output)
      : context_(context),
        element_(element),
        producer_(producer),
        is_file_(is_file),
        bindings_(std::move(bindings)),
        output_(std::move(output)) {
    const AxisSpace& space = context.space;
    const AxisList target_axes = concatenate_axes(producer.axes, output_ ? output_->get_axes() : AxisList());
    AxisList binding_axes;
    AxisList placeholders;
    for (const Binding& binding : bindings_) {
      if (contains_axis(binding_axes, binding.axis))
        reject_job("axis {} has two bindings", quote_text(space.get_name(binding.axis)));
      if (space.select_related(target_axes, {binding.axis}).empty()) {
        reject_job("the binding of {} selects nothing, because {} does not vary with it",
                   quote_text(space.get_name(binding.axis)), quote_text(producer.name));
      }
      binding_axes.push_back(binding.axis);
      placeholders = concatenate_axes(placeholders, binding.value.get_axes());
    }
    // A binding selects other rows than the consumer's own, so in its table only the axes that both use are matched.
    AxisList matched_axes = context.consumer.axes;
    std::erase_if(matched_axes, [&](AxisId axis) {
      return contains_axis(binding_axes, axis) ||
             (!space.select_related(binding_axes, {axis}).empty() && !contains_axis(target_axes, axis));
    });
    bound_axes_ = concatenate_axes(binding_axes, matched_axes);
    placeholder_selection_.emplace(space, context.consumer.axes, placeholders);
    producer_selection_.emplace(space, bound_axes_, target_axes);
    for (size_t index = 0; index < producer.axes.size(); ++index) {
      const AxisId axis = producer.axes[index];
      if (!contains_axis(matched_axes, axis) && !is_row_attribute(axis)) mask_ |= 1 << index;
    }
  }

  size_t get_element() const { return element_; }
  AxisMask get_mask() const { return mask_; }
  std::string_view get_directory() const { return is_file_ ? kFilesName : producer_.name; }

  // Estimates the inputs of one task without enumerating them.
  uint64_t count_inputs(const Assignment& assignment) const {
    if (!bindings_.empty()) return placeholder_selection_->count_matches(assignment);
    const uint64_t output_count = output_ ? 1 : context_.builder.get_declared_output_count(producer_.first_task);
    return std::min(producer_selection_->count_matches(assignment), kMaxInputCount) * output_count;
  }

  // Calls function(producer task, object) for each input of `task`, whose axes are set in `assignment`.
  template <typename Function>
  void for_each_input(TaskIndex task, Assignment* assignment, const Function& function) {
    if (bindings_.empty()) return match_producers(task, assignment, function);
    const GraphData& data = context_.builder.get_data();
    if (placeholder_selection_->count_matches(*assignment) == 0) {
      reject_job("the tables have no value for a placeholder in a binding of task {}",
                 quote_text(data.get_task_name(task)));
    }
    placeholder_selection_->for_each_match(assignment, [&] {
      bound_assignment_ = *assignment;
      for (const Binding& binding : bindings_) {
        binding.value.render_text(*assignment, data, &text_);
        bound_assignment_[binding.axis] = context_.builder.intern_string(text_);
      }
      match_producers(task, &bound_assignment_, function);
    });
  }

 private:
  // Whether `axis` is a column such as a file's path, which the consumer's row determines and no array varies over.
  bool is_row_attribute(AxisId axis) const {
    const auto is_used = [&](const ExpandedArray& array) { return contains_axis(array.axes, axis); };
    return is_file_ && bindings_.empty() && std::ranges::none_of(context_.arrays.tasks, is_used) &&
           !context_.space.select_related(bound_axes_, {axis}).empty() &&
           Selection(context_.space, bound_axes_, {axis}).is_unique();
  }

  template <typename Function>
  void match_producers(TaskIndex task, Assignment* assignment, const Function& function) {
    const GraphBuilder& builder = context_.builder;
    bool is_matched = false;
    check_limit(producer_selection_->count_matches(*assignment), kMaxInputsPerTask, "inputs of one task");
    producer_selection_->for_each_match(assignment, [&] {
      const auto entry = producer_.tasks.find(select_values(*assignment, producer_.axes));
      if (entry == producer_.tasks.end()) return;
      const TaskIndex producer = entry->second;
      is_matched = true;
      if (!output_) {
        const uint32_t output_count = builder.get_declared_output_count(producer);
        if (output_count == 0)
          reject_job("task {} has no outputs", quote_text(builder.get_data().get_task_name(producer)));
        for (uint32_t index = 0; index < output_count; ++index)
          function(producer, builder.get_first_output(producer) + index);
        return;
      }
      output_->render_text(*assignment, builder.get_data(), &text_);
      const std::optional<ObjectIndex> object = builder.find_output(producer, text_);
      if (!object) reject_job("unknown input: {}", builder.describe_missing_output(producer, text_));
      function(producer, *object);
    });
    if (is_matched) return;
    const AxisList axes = context_.space.select_related(
        bound_axes_, concatenate_axes(producer_.axes, output_ ? output_->get_axes() : AxisList()));
    reject_job("task {} has an input that matches nothing: {} has no {} with {}",
               quote_text(builder.get_data().get_task_name(task)), quote_text(producer_.name),
               is_file_ ? "file" : "task", format_assignment(axes, *assignment, context_.space, builder.get_data()));
  }

  const MatchContext& context_;
  const size_t element_;
  const ExpandedArray& producer_;
  const bool is_file_;
  const std::vector<Binding> bindings_;
  const std::optional<NamePattern> output_;
  AxisList bound_axes_;
  std::optional<Selection> placeholder_selection_;
  std::optional<Selection> producer_selection_;
  AxisMask mask_ = 0;
  Assignment bound_assignment_;
  std::string text_;
};

std::string suggest_array(std::string_view name, const std::vector<ExpandedArray>& arrays,
                          std::vector<std::string_view> names = {}) {
  for (const ExpandedArray& array : arrays) names.push_back(array.name);
  return suggest_name(name, names);
}

void add_matchers(const MatchContext& context, std::string_view input, size_t element,
                  std::vector<InputMatcher>* matchers) {
  const ExpandedArrays& arrays = context.arrays;
  const InputReference reference = parse_input_reference(input);
  std::vector<Binding> bindings;
  for (const auto& [axis, value] : reference.bindings)
    bindings.push_back({context.space.find_axis(axis), NamePattern(value, context.space)});
  if (reference.producer != kFilesName) {
    const auto producer = arrays.tasks_by_name.find(reference.producer);
    if (producer == arrays.tasks_by_name.end()) {
      reject_job("unknown input {}: no array is named {}{}", quote_text(input), quote_text(reference.producer),
                 suggest_array(reference.producer, arrays.tasks, {kFilesName}));
    }
    std::optional<NamePattern> output;
    if (reference.output != "*") output.emplace(reference.output, context.space);
    matchers->emplace_back(context, element, *producer->second, false, bindings, output);
  } else if (reference.output == "*" && !arrays.files.empty()) {
    for (const ExpandedArray& file : arrays.files)
      matchers->emplace_back(context, element, file, true, bindings, std::nullopt);
  } else if (const auto file = arrays.files_by_name.find(reference.output); file != arrays.files_by_name.end()) {
    matchers->emplace_back(context, element, *file->second, true, bindings, std::nullopt);
  } else {
    reject_job("unknown input {}: [files] has no entry {}{}", quote_text(input), quote_text(reference.output),
               suggest_array(reference.output, arrays.files));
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

}  // namespace

void add_array_inputs(const ExpandedArray& consumer, const std::vector<std::string_view>& inputs,
                      const ExpandedArrays& arrays, const AxisSpace& space, GraphBuilder* builder) {
  const MatchContext context{consumer, arrays, space, *builder};
  const GraphData& data = builder->get_data();
  std::vector<InputMatcher> matchers;
  for (size_t element = 0; element < inputs.size(); ++element) {
    attribute_errors({"inputs", element}, [&] { add_matchers(context, inputs[element], element, &matchers); });
  }
  Assignment assignment(space.get_axis_count());
  const auto for_each_task = [&](const auto& function) {
    for (TaskIndex task = consumer.first_task; task < consumer.first_task + consumer.task_count; ++task) {
      const auto values = data.get_axis_values(task);
      for (size_t index = 0; index < values.size(); ++index) assignment[consumer.axes[index]] = values[index];
      function(task);
    }
  };
  uint64_t input_count = data.input_objects.size();
  for_each_task([&](TaskIndex) {
    for (const InputMatcher& matcher : matchers) {
      check_limit(input_count += matcher.count_inputs(assignment), kMaxInputCount, "or more inputs",
                  {"inputs", matcher.get_element()});
    }
  });
  const bool is_mixed = has_mixed_layouts(matchers);
  for_each_task([&](TaskIndex task) {
    SandboxPaths paths(*builder);
    for (InputMatcher& matcher : matchers) {
      attribute_errors({"inputs", matcher.get_element()}, [&] {
        matcher.for_each_input(task, &assignment, [&](TaskIndex producer, ObjectIndex object) {
          if (!is_mixed || paths.add_path(producer, object, matcher.get_mask()))
            builder->add_input(object, matcher.get_mask(), is_mixed);
        });
      });
    }
    paths.check_collisions();
    builder->finish_inputs();
  });
}

}  // namespace handoff
