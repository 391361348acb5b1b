// The syntax of patterns and inputs in a TOML job. Parsing throws JobError.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "job/axis_space.h"

namespace handoff {

// Text with {AXIS} placeholders. "{{" and "}}" are literal braces.
class NamePattern {
 public:
  NamePattern(std::string_view text, const AxisSpace& space);

  // Distinct, in the order of their first use.
  const AxisList& get_axes() const { return axes_; }
  const std::vector<std::pair<std::string, AxisId>>& get_parts() const { return parts_; }
  const std::string& get_suffix() const { return suffix_; }
  // Overwrites `text`.
  void render_text(const Assignment& assignment, const GraphData& data, std::string* text) const;

 private:
  std::vector<std::pair<std::string, AxisId>> parts_;  // Each placeholder, with the literal text before it.
  std::string suffix_;
  AxisList axes_;
};

// COLUMN=VALUE or COLUMN!=VALUE, as views of the text.
struct Comparison {
  std::string_view column;
  std::string_view value;
  bool is_negated = false;
};

// Returns nothing if `text` has another operator or none.
std::optional<Comparison> parse_comparison(std::string_view text);

// PRODUCER/OUTPUT or PRODUCER[AXIS=VALUE,...]/OUTPUT, as views of the text.
struct InputReference {
  std::string_view producer;
  std::vector<Comparison> bindings;  // None is negated.
  std::string_view output;
};

InputReference parse_input_reference(std::string_view text);

}  // namespace handoff
