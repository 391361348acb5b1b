// A Protocol Buffers message does not parse if one of its string fields is not UTF-8.
#pragma once

#include <string>
#include <string_view>

namespace handoff {

// Replaces each byte that is not part of a valid UTF-8 sequence by U+FFFD.
std::string replace_invalid_utf8(std::string_view bytes);

}  // namespace handoff
