// Finds out whether the shell text of a command reads a variable that it inherits.
#pragma once

#include <absl/strings/ascii.h>

#include <string_view>

namespace handoff {

enum class VariableUse {
  kNone,         // Not expanded, or assigned before its first expansion.
  kWithDefault,  // Each use may allow for an unset variable, as ${NAME:-text} and awk's ENVIRON["NAME"] do.
  kRequired,
};

inline bool is_word_character(char character) { return absl::ascii_isalnum(character) || character == '_'; }

// `arguments` is a list, as in TaskTemplate. Any element may be shell text, as the one after `sh -c` is.
VariableUse find_variable_use(std::string_view arguments, std::string_view name);

}  // namespace handoff
