#include "job/job_error.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <span>

namespace handoff {
namespace {

// The case-insensitive edit distance, in which a transposition is one edit. Stops early at `limit`.
size_t get_edit_distance(std::string_view left, std::string_view right, size_t limit) {
  const auto is_equal = [](char a, char b) { return absl::ascii_tolower(a) == absl::ascii_tolower(b); };
  const size_t prefix_size = std::ranges::mismatch(left, right, is_equal).in1 - left.begin();
  left.remove_prefix(prefix_size);
  right.remove_prefix(prefix_size);
  if (left.empty() || right.empty()) return std::min(limit, left.size() + right.size());
  if (limit <= 1) return limit;
  size_t distance = std::min({get_edit_distance(left.substr(1), right, limit - 1),
                              get_edit_distance(left, right.substr(1), limit - 1),
                              get_edit_distance(left.substr(1), right.substr(1), limit - 1)});
  if (left.size() > 1 && right.size() > 1 && is_equal(left[0], right[1]) && is_equal(left[1], right[0])) {
    distance = std::min(distance, get_edit_distance(left.substr(2), right.substr(2), limit - 1));
  }
  return distance + 1;
}

}  // namespace

std::string quote_text(std::string_view text) {
  constexpr size_t kMaxQuotedBytes = 200;
  const std::string escaped = absl::Utf8SafeCHexEscape({text.data(), std::min(text.size(), kMaxQuotedBytes)});
  return fmt::format("\"{}{}\"", escaped, text.size() > kMaxQuotedBytes ? "..." : "");
}

void check_limit(uint64_t count, uint64_t limit, std::string_view description, KeyPath key_path) {
  if (count > limit) reject_key(key_path, "{} {} exceed the limit of {}", count, description, limit);
}

void SpellingSuggester::add_candidate(std::string_view candidate) {
  const size_t distance = get_edit_distance(name_, candidate, best_distance_);
  if (distance >= best_distance_) return;
  best_distance_ = distance;
  best_candidate_ = candidate;
}

std::string SpellingSuggester::format_suggestion(std::string_view fallback) const {
  return best_candidate_.empty() ? std::string(fallback)
                                 : fmt::format("; did you mean {}?", quote_text(best_candidate_));
}

std::string suggest_name(std::string_view name, const std::vector<std::string_view>& candidates) {
  constexpr size_t kMaxListedCount = 20;
  if (candidates.empty()) return "; none is defined";
  SpellingSuggester suggester(name);
  for (const std::string_view candidate : candidates) suggester.add_candidate(candidate);
  const auto listed = std::span(candidates).first(std::min(candidates.size(), kMaxListedCount));
  return suggester.format_suggestion(fmt::format("; expected one of: {}{}", fmt::join(listed, ", "),
                                                 listed.size() < candidates.size() ? ", ..." : ""));
}

}  // namespace handoff
