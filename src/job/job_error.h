// Errors in job files. They are exceptions inside src/job; the functions of job_file.h return them as absl::Status.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace handoff {

// A key of the task or job that is being compiled, and optionally an element of its list or a member of its
// table.
struct KeyPath {
  std::string_view key;
  std::optional<size_t> element;
  std::string_view member;
};

struct JobError {
  std::string message;
  std::string location;  // FILE:LINE. If empty, an enclosing locate_errors fills it in.
  KeyPath key_path;
};

template <typename... Values>
[[noreturn]] void reject_at(std::string location, fmt::format_string<const Values&...> format,
                            const Values&... values) {
  throw JobError{fmt::format(format, values...), std::move(location)};
}

template <typename... Values>
[[noreturn]] void reject_key(KeyPath key_path, fmt::format_string<const Values&...> format, const Values&... values) {
  throw JobError{fmt::format(format, values...), "", key_path};
}

template <typename... Values>
[[noreturn]] void reject_job(fmt::format_string<const Values&...> format, const Values&... values) {
  throw JobError{fmt::format(format, values...)};
}

// Calls `function`, and gives its errors that have no location the result of get_location(key_path).
template <typename GetLocation, typename Function>
auto locate_errors(const GetLocation& get_location, const Function& function) {
  try {
    return function();
  } catch (JobError& error) {
    if (error.location.empty()) error.location = get_location(error.key_path);
    throw;
  }
}

// Calls `function`, and attributes its errors to `key_path`.
template <typename Function>
auto attribute_errors(const KeyPath& key_path, const Function& function) {
  try {
    return function();
  } catch (JobError& error) {
    error.key_path = key_path;
    throw;
  }
}

template <typename Function>
auto convert_errors(const Function& function) -> absl::StatusOr<decltype(function())> {
  try {
    return function();
  } catch (const JobError& error) {
    return absl::InvalidArgumentError(error.location.empty() ? error.message : error.location + ": " + error.message);
  }
}

inline std::string format_location(std::string_view path, size_t line) { return fmt::format("{}:{}", path, line); }

// Returns `text` in double quotes, with control characters escaped and long text truncated.
std::string quote_text(std::string_view text);

// Rejects the job if `count` exceeds `limit`. `description` is the plural of what is counted.
void check_limit(uint64_t count, uint64_t limit, std::string_view description, KeyPath key_path = {});

// Finds the candidate that is most similar to a misspelled name.
class SpellingSuggester {
 public:
  explicit SpellingSuggester(std::string_view name) : name_(name) {}

  void add_candidate(std::string_view candidate);
  // Returns `; did you mean "CANDIDATE"?`, or `fallback` if no candidate is similar.
  std::string format_suggestion(std::string_view fallback = "") const;

 private:
  std::string_view name_;
  std::string best_candidate_;
  size_t best_distance_ = name_.size() < 5 ? 2 : 3;  // Exclusive until there is a candidate.
};

// Suggests one of `candidates` for `name`, or else lists them.
std::string suggest_name(std::string_view name, const std::vector<std::string_view>& candidates);

}  // namespace handoff
