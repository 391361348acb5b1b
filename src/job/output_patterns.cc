#include "job/output_patterns.h"

#include <algorithm>

namespace handoff {
namespace {

void append_escaped(std::string_view literal, std::string* pattern) {
  for (const char character : literal) {
    if (character == '*' || character == '?' || character == '[' || character == '\\') pattern->push_back('\\');
    pattern->push_back(character);
  }
}

}  // namespace

std::string encode_output_pattern(const NamePattern& output, const AxisList& task_axes) {
  std::string pattern;
  for (const auto& [literal, axis] : output.get_parts()) {
    append_escaped(literal, &pattern);
    const size_t index = std::ranges::find(task_axes, axis) - task_axes.begin();
    pattern += index < task_axes.size() ? std::string(1, static_cast<char>(index + 1)) : "?*";
  }
  append_escaped(output.get_suffix(), &pattern);
  return pattern;
}

std::string render_output_pattern(std::string_view stored_pattern, const GraphData& data, TaskIndex task) {
  const std::span<const StringId> values = data.get_axis_values(task);
  std::string pattern;
  for (const char character : stored_pattern) {
    if (const size_t index = static_cast<unsigned char>(character) - 1; index < values.size()) {
      append_escaped(data.get_string(values[index]), &pattern);
    } else {
      pattern.push_back(character);
    }
  }
  return pattern;
}

}  // namespace handoff
