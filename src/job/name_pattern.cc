#include "job/name_pattern.h"

#include "job/job_error.h"
#include "job/names.h"

namespace handoff {

NamePattern::NamePattern(std::string_view text, const AxisSpace& space) {
  for (std::string_view rest = text; !rest.empty();) {
    if (rest.starts_with("{{") || rest.starts_with("}}") || (rest[0] != '{' && rest[0] != '}')) {
      suffix_ += rest[0];
      rest.remove_prefix(rest[0] == '{' || rest[0] == '}' ? 2 : 1);
      continue;
    }
    const size_t end = rest.find('}');
    if (end == rest.npos || end == 0)
      reject_job("{} has an unmatched brace; double it for a literal one", quote_text(text));
    const AxisId axis = space.find_axis(rest.substr(1, end - 1));
    parts_.emplace_back(std::exchange(suffix_, {}), axis);
    if (!contains_axis(axes_, axis)) axes_.push_back(axis);
    rest.remove_prefix(end + 1);
  }
}

void NamePattern::render_text(const Assignment& assignment, const GraphData& data, std::string* text) const {
  text->clear();
  for (const auto& [literal, axis] : parts_) text->append(literal).append(data.get_string(assignment[axis]));
  text->append(suffix_);
}

std::optional<Comparison> parse_comparison(std::string_view text) {
  const size_t equals = text.find('=');
  if (equals == text.npos) return std::nullopt;
  Comparison comparison{trim_text(text.substr(0, equals)), trim_text(text.substr(equals + 1))};
  comparison.is_negated = comparison.column.ends_with('!');
  comparison.column.remove_suffix(comparison.is_negated);
  // Column names ignore punctuation, so "age>" would be the column "age".
  const std::string_view column = trim_text(comparison.column);
  if (column.empty() || std::string_view("<>~^$*!+-").find(column.back()) != text.npos ||
      std::string_view("!~-").find(column.front()) != text.npos || comparison.value.starts_with('=')) {
    return std::nullopt;
  }
  return comparison;
}

InputReference parse_input_reference(std::string_view text) {
  const auto require_syntax = [&](bool condition) {
    if (!condition)
      reject_job("input {} must have the form PRODUCER/OUTPUT or PRODUCER[AXIS=VALUE,...]/OUTPUT", quote_text(text));
  };
  size_t position = text.find_first_of("[/");
  require_syntax(position != text.npos);
  InputReference reference{.producer = text.substr(0, position)};
  if (text[position] == '[') {
    const size_t end = text.find("]/", position);
    require_syntax(end != text.npos);
    for (const std::string_view binding : split_text(text.substr(position + 1, end - position - 1), ',')) {
      const std::optional<Comparison> comparison = parse_comparison(binding);
      require_syntax(comparison && !comparison->is_negated);
      reference.bindings.push_back(*comparison);
    }
    position = end + 1;
  }
  reference.output = text.substr(position + 1);
  return reference;
}

}  // namespace handoff
