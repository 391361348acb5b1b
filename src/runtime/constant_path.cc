#include "runtime/constant_path.h"

namespace handoff::worker {

std::string get_constant_path(const pb::TaskSpec& spec) {
  // With more, $TMPDIR would exceed kMaxPathBytes of temporary_directory.cc.
  constexpr size_t kDigitCount = 11;
  std::string path(kConstantPathRoot);
  for (const char digit : format_checksum(hash_bytes(spec.name())).substr(0, kDigitCount)) path += {'/', digit};
  return path;
}

std::vector<ConstantPathEntry> list_constant_path_entries(std::string_view constant_path, std::string root) {
  std::vector<ConstantPathEntry> entries = {{root}};
  for (const char own_digit : constant_path.substr(kConstantPathRoot.size())) {
    if (own_digit == '/') continue;
    root += '/';
    for (const char digit : std::string_view("0123456789abcdef"))
      entries.push_back({root + digit, digit == own_digit ? "" : std::string(1, own_digit)});
    root += own_digit;
  }
  return entries;
}

}  // namespace handoff::worker
