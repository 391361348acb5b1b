// As much of XML as the replies of S3 need: elements and their text.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace handoff {

struct XmlElement {
  std::string name;
  std::string text;
  std::vector<XmlElement> children;

  // Returns the text of the first child with `child_name`, or an empty string.
  std::string_view get_text(std::string_view child_name) const;
};

// Returns the root element, or nothing if `text` is malformed.
std::optional<XmlElement> parse_xml(std::string_view text);

// Whether XML 1.0 can hold the UTF-8 `text`. It has no escape for most control characters.
bool is_xml_text(std::string_view text);
std::string escape_xml_text(std::string_view text);

}  // namespace handoff
