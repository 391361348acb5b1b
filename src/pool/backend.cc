#include "pool/backend.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/file.h"

namespace handoff {

std::string describe_log(const std::filesystem::path& path) {
  constexpr uint64_t kMaxBytes = 600;
  constexpr ptrdiff_t kMaxLineCount = 3;
  const absl::StatusOr<FileDescriptor> file = open_file(path, O_RDONLY | O_NONBLOCK);
  if (!file.ok()) return "";
  const uint64_t size_bytes = get_file_size(file->get()).value_or(0);
  std::string text(std::min(size_bytes, kMaxBytes), '\0');
  text.resize(read_all_at(file->get(), text, size_bytes - text.size()).value_or(0));
  const std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipWhitespace());
  if (lines.empty()) return "";
  return fmt::format("{} ends with: {}", path.string(),
                     absl::StrJoin(lines.end() - std::min(std::ssize(lines), kMaxLineCount), lines.end(), " | "));
}

std::vector<std::string> copy_environment_without(std::initializer_list<std::string_view> prefixes) {
  std::vector<std::string> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    if (std::ranges::none_of(prefixes, [&](std::string_view prefix) { return text.starts_with(prefix); }))
      variables.emplace_back(text);
  }
  return variables;
}

}  // namespace handoff
