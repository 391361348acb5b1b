// Finds the background commands of a Bash script.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace handoff::worker {

struct ShellJob {
  std::string_view text;         // The list before `&`, or the inside of `>(...)`. A part of the script.
  bool is_substitution = false;  // `>(...)`.
  bool is_nested = false;        // In a compound command or a function.
  bool has_operator = false;     // `|`, `&&` or `||`, outside its compound commands.
  bool is_captured = false;      // In `$(...)`, which waits for every process that has its stdout.
};

struct ShellScript {
  std::vector<ShellJob> jobs;                // In the order of their ends.
  std::vector<std::string_view> statements;  // The lists at the top level.
};

// Returns nullopt for a syntax error, and for `coproc` and extended patterns in `case`. The result refers to `text`.
std::optional<ShellScript> parse_shell_script(std::string_view text);

// Returns the job's text, followed by the statements that define its variables and functions.
std::string expand_job_text(const ShellScript& script, const ShellJob& job);

// Returns the offset of `word` in `text` where no letter, digit or underscore adjoins it, or npos.
size_t find_word(std::string_view text, std::string_view word, size_t offset = 0);
inline bool has_word(std::string_view text, std::string_view word) { return find_word(text, word) != text.npos; }

}  // namespace handoff::worker
