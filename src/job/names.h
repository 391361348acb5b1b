// Names of tasks and outputs, which become paths in sandboxes and in the results directory.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace handoff {

inline constexpr std::string_view kFilesName = "files";
inline constexpr std::string_view kExternalName = "external";
inline constexpr std::string_view kIndexVariable = "HANDOFF_TASK_INDEX";

// These return why the argument is invalid, as a predicate such as "is empty", or nullptr if it is valid.
const char* find_text_problem(std::string_view text);       // One line of UTF-8; tabs are allowed.
const char* find_component_problem(std::string_view name);  // One file name.
const char* find_path_problem(std::string_view name);       // File names, separated by slashes.

bool is_valid_utf8(std::string_view text);

// Returns two of `paths` that are equal, or of which the first is a directory of the second.
std::optional<std::pair<std::string_view, std::string_view>> find_path_collision(std::vector<std::string_view> paths);

std::vector<std::string_view> split_text(std::string_view text, char separator);
// Removes ASCII white space and no-break spaces from both ends.
std::string_view trim_text(std::string_view text);
std::string_view remove_byte_order_mark(std::string_view text);

// Removes and returns the first element of `list`, in which every element ends with a NUL byte.
inline std::string_view take_element(std::string_view* list) {
  const std::string_view element(list->data());
  list->remove_prefix(element.size() + 1);
  return element;
}

inline void append_element(std::string_view element, std::string* list) {
  list->append(element);
  list->push_back('\0');
}

}  // namespace handoff
