#include "base/shell_quote.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

namespace handoff {

std::string quote_for_shell(const std::string& text) {
  const bool is_plain = std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("/._-").find(character) != std::string_view::npos;
  });
  return is_plain && !text.empty() ? text : fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", R"('\'')"}}));
}

}  // namespace handoff
