#include "protocol/environment.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/checksum.h"
#include "protocol/exempt_variables.h"

namespace handoff {
namespace {

// Bounds the size of a variable that differs on every worker.
constexpr size_t kMaxDigestCount = 64;
// The first word of a text that release 0.3.0 has not contributed to.
constexpr std::string_view kCompleteMarker = "+";
// Follows the digests of a variable that release 0.3.0 would have left out.
constexpr char kFormerlyExemptMarker[] = "x";

bool is_search_path(std::string_view name) { return name == "PATH" || name == "LD_LIBRARY_PATH"; }

// Returns the real paths of the existing absolute directories in `value`, each once. The others select no program.
std::string resolve_search_path(std::string_view value) {
  std::vector<std::string> directories;
  for (const absl::string_view entry : absl::StrSplit(absl::string_view(value.data(), value.size()), ':')) {
    if (entry.empty() || entry[0] != '/') continue;
    std::error_code error;
    const std::string directory = std::filesystem::canonical(std::string(entry), error);
    if (!error && std::ranges::count(directories, directory) == 0) directories.push_back(directory);
  }
  return fmt::to_string(fmt::join(directories, ":"));
}

// A proxy is [SCHEME://][USER:PASSWORD@]HOST[:PORT]. With a digest, anyone could test guesses of the password.
std::string remove_proxy_credentials(const std::string& name, std::string value) {
  const size_t at_index = value.rfind('@');
  if (at_index == value.npos || !absl::EndsWithIgnoreCase(name, "_proxy")) return value;
  const size_t scheme_length = value.find("://");
  const size_t user_index = scheme_length < at_index ? scheme_length + 3 : 0;
  return value.erase(user_index, at_index + 1 - user_index);
}

}  // namespace

EnvironmentDigests EnvironmentDigests::hash_assignments(const std::vector<std::string_view>& assignments,
                                                        bool resolves_search_paths) {
  std::map<std::string, std::string_view> values;
  for (const std::string_view assignment : assignments) {
    if (const size_t separator = assignment.find('='); separator != assignment.npos)
      values[std::string(assignment.substr(0, separator))] = assignment.substr(separator + 1);
  }
  EnvironmentDigests environment;
  environment.is_known_ = true;
  for (const auto& [name, original_value] : values) {
    const std::string value = resolves_search_paths && is_search_path(name) ? resolve_search_path(original_value)
                                                                            : std::string(original_value);
    if (is_search_path(name) ? value.empty() : is_exempt_variable(name)) continue;
    std::string printable_name = name;
    std::ranges::replace_if(
        printable_name, [](char character) { return !absl::ascii_isgraph(character); }, '?');
    const auto digest =
        static_cast<uint32_t>(hash_bytes(fmt::format("{}={}", name, remove_proxy_credentials(name, value))).low);
    environment.variables_[printable_name].insert(std::max(digest, 1U));
    if (was_exempt_variable(name, values)) environment.formerly_exempt_names_.insert(printable_name);
  }
  return environment;
}

EnvironmentDigests EnvironmentDigests::hash_own_environment() {
  std::vector<std::string_view> assignments;
  for (char** variable = environ; *variable != nullptr; ++variable) assignments.emplace_back(*variable);
  return hash_assignments(assignments, /*resolves_search_paths=*/true);
}

EnvironmentDigests EnvironmentDigests::parse_text(std::string_view text) {
  EnvironmentDigests environment;
  environment.is_known_ = !text.empty();
  environment.is_incomplete_ = environment.is_known_ && text.substr(0, text.find(' ')) != kCompleteMarker;
  for (const absl::string_view variable : absl::StrSplit(absl::string_view(text.data(), text.size()), ' ')) {
    const std::pair<std::string, absl::string_view> parts = absl::StrSplit(variable, '=');
    for (const absl::string_view digits : absl::StrSplit(parts.second, ',')) {
      if (uint32_t digest = 0; absl::SimpleHexAtoi(digits, &digest)) environment.variables_[parts.first].insert(digest);
      if (digits == kFormerlyExemptMarker) environment.formerly_exempt_names_.insert(parts.first);
    }
  }
  return environment;
}

std::string EnvironmentDigests::format_text() const {
  if (!is_known_) return "";
  std::string text(is_incomplete_ ? "-" : kCompleteMarker);
  for (const auto& [name, digests] : variables_) {
    text += fmt::format(" {}={:x}", name, fmt::join(digests, ","));
    if (formerly_exempt_names_.contains(name)) text += fmt::format(",{}", kFormerlyExemptMarker);
  }
  return text;
}

EnvironmentDigests::Digests EnvironmentDigests::get_digests(const std::string& name) const {
  if (const auto entry = variables_.find(name); entry != variables_.end()) return entry->second;
  return is_known_ ? Digests{0} : Digests();
}

std::set<std::string> EnvironmentDigests::merge_names(const EnvironmentDigests& other) const {
  std::set<std::string> names;
  for (const EnvironmentDigests* environment : {this, &other}) {
    for (const auto& [name, digests] : environment->variables_) names.insert(name);
  }
  return names;
}

void EnvironmentDigests::add_workers(const EnvironmentDigests& other) {
  for (const std::string& name : merge_names(other)) {
    Digests digests = get_digests(name);
    if (digests.size() < kMaxDigestCount) digests.merge(other.get_digests(name));
    variables_[name] = std::move(digests);
  }
  is_known_ |= other.is_known_;
  is_incomplete_ |= other.is_incomplete_;
  formerly_exempt_names_.insert(other.formerly_exempt_names_.begin(), other.formerly_exempt_names_.end());
}

bool EnvironmentDigests::may_omit_variable(const std::string& name, const EnvironmentDigests& other) const {
  return is_incomplete_ && (variables_.contains(name) ? *this : other).formerly_exempt_names_.contains(name);
}

std::set<std::string> EnvironmentDigests::list_changes(const EnvironmentDigests& present) const {
  if (!present.is_known_) return {};
  const auto has_several_values = [](const Digests& digests) { return digests.size() - digests.count(0) > 1; };
  std::set<std::string> names = merge_names(present);
  // Up to release 0.4.0, a worker recorded no search path.
  if (get_digests("PATH").contains(0) || present.get_digests("PATH").contains(0)) std::erase_if(names, is_search_path);
  std::erase_if(names, [&](const std::string& name) {
    const Digests digests = get_digests(name);
    const Digests present_digests = present.get_digests(name);
    return std::ranges::includes(present_digests, digests) ||
           (has_several_values(digests) && has_several_values(present_digests)) || may_omit_variable(name, present) ||
           present.may_omit_variable(name, *this);
  });
  return names;
}

}  // namespace handoff
