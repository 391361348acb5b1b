#pragma once

#include <string>

namespace handoff {

// Returns `text` as one word of a shell command, in single quotes if it needs them.
std::string quote_for_shell(const std::string& text);

}  // namespace handoff
