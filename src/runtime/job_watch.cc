#include "runtime/job_watch.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <set>
#include <sstream>

#include "base/file.h"

namespace handoff::worker {
namespace {

constexpr size_t kMaxArgumentBytes = 128 << 10;  // MAX_ARG_STRLEN.
// Scripts choose round numbers for their own descriptors, as in `flock 200`.
constexpr size_t kFirstJobDescriptor = 151;
constexpr size_t kJobDescriptorCount = 46;

// It has no newline, so that the script keeps its line numbers. The function's arguments are a descriptor, the job's
// index and optionally a second descriptor. It preserves $?. A record is PROCESS INDEX CODE PIPESTATUS...:COMMAND.
constexpr std::string_view kPrologue =
    R"sh(handoff_watch=handoff_watch; handoff_report() { [[ $1 == 0 || $- != *e* ]] || )sh"
    R"sh({ local IFS=' '; printf '%s\0' "$BASHPID $handoff_job $*" >> "$handoff_log"; } || :; }; )sh"
    R"sh(handoff_watch() { local code=$?; handoff_job=$2; eval "exec $1</ ${3-$1}</"; )sh"
    R"sh(trap 'handoff_report "$?" "${PIPESTATUS[@]}" ":$BASH_COMMAND"' EXIT; return "$code"; }; )sh";
// An exported function may run in a shell without the prologue.
constexpr std::string_view kWatchCall = "${handoff_watch-:} ";

bool has_any_word(std::string_view text, std::initializer_list<std::string_view> words) {
  return std::ranges::any_of(words, [&](std::string_view word) { return has_word(text, word); });
}

// Whether `command` occurs with an argument that starts with one of `first_characters`.
bool has_argument(std::string_view text, std::string_view command, std::string_view first_characters) {
  for (size_t offset = 0; (offset = find_word(text, command, offset)) != text.npos; ++offset) {
    const std::string_view arguments = text.substr(offset, text.find_first_of(";&|#\n", offset) - offset);
    for (const char character : first_characters) {
      if (arguments.find(std::string{' ', character}) != text.npos) return true;
    }
  }
  return false;
}

// Whether the script tests the code of a `wait`. An untested failure would end the script anyway.
bool has_tested_wait(std::string_view script) {
  for (size_t offset = 0; (offset = find_word(script, "wait", offset)) != script.npos; ++offset) {
    std::string_view before = script.substr(0, offset);
    before.remove_prefix(before.find_last_of(";&|\n") + 1);
    const std::string_view after = script.substr(offset, script.find_first_of(";\n", offset) - offset);
    if (has_any_word(before, {"if", "elif", "while", "until"}) || before.find('!') != script.npos ||
        after.find("||") != script.npos || after.find("&&") != script.npos) {
      return true;
    }
  }
  return false;
}

// Whether the script needs the process id of a job's program, and not that of a subshell.
bool has_process_inspection(std::string_view script) {
  static const std::set<std::string> kPrograms = {"ps", "top", "pidstat", "psrecord", "pmap", "renice", "prlimit"};
  const std::vector<std::string> words = absl::StrSplit(std::string(script), absl::ByAnyChar(" \t\n;&|(`"));
  return std::ranges::any_of(words, [](const std::string& word) {
    return kPrograms.contains(word) || word.find('$', word.find("/proc/")) != word.npos;
  });
}

// Whether the script has `set +e` in any spelling.
bool disables_errexit(std::string_view script) {
  const std::vector<std::string> words = absl::StrSplit(std::string(script), absl::ByAnyChar(" ;\n"));
  return has_argument(script, "set", "+") && std::ranges::any_of(words, [](const std::string& word) {
           return word == "errexit" || (word.starts_with('+') && word.find('e') != word.npos);
         });
}

// Replaces quoted text, escapes and substitutions with '_', and line continuations and comments with spaces.
std::string mask_literals(std::string_view text) {
  std::string result(text);
  char quote = 0;
  int depth = 0;  // Of parentheses in a substitution.
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '\\' && quote != '\'' && index + 1 < text.size()) {
      result.replace(index, 2, text[index + 1] == '\n' ? "  " : "__");
      ++index;
    } else if (quote != 0 || character == '\'' || character == '"') {
      if (quote == 0 || quote == character) quote = quote == 0 ? character : '\0';
      result[index] = '_';
    } else if (character == '#' && (index == 0 || absl::ascii_isspace(text[index - 1]))) {
      const size_t size = std::min(text.find('\n', index), text.size()) - index;
      result.replace(index, size, size, ' ');
      index += size - 1;
    } else if (depth > 0 ||
               (character == '(' && index > 0 && std::string_view("$<>").find(text[index - 1]) != text.npos)) {
      depth += (character == '(') - (character == ')');
      result[index] = '_';
    } else if (character == '\n' && index > 0) {
      const size_t previous = result.find_last_not_of(" \t", index - 1);
      if (previous != text.npos && (result[previous] == '|' || result[previous] == '&')) result[index] = ' ';
    }
  }
  return result;
}

std::vector<std::string> split_commands(const std::string& text, const char* separators) {
  return absl::StrSplit(absl::StrReplaceAll(text, {{">&", ">"}, {"&>", ">"}, {"|&", "|"}}), absl::ByAnyChar(separators),
                        absl::SkipWhitespace());
}

// Returns the masked statements of the job, or of the group or the function that it consists of.
std::vector<std::string> list_job_statements(const ShellScript& script, const ShellJob& job) {
  std::string text = mask_literals(job.text);
  absl::StripAsciiWhitespace(&text);
  if (job.has_operator) return split_commands(text, ";\n");
  const bool is_simple_command = split_commands(text, ";\n&|").size() == 1;
  std::string name = text.substr(std::min(text.find_first_not_of("( "), text.size()));
  name = name.substr(0, name.find_first_of(" <>)"));
  for (const std::string_view statement : script.statements) {
    const bool is_definition = statement.starts_with(name + "()") || statement.starts_with(name + " ()") ||
                               statement.starts_with("function " + name + " ") ||
                               statement.starts_with("function " + name + "(");
    if (is_definition && statement.ends_with('}') && is_simple_command)
      text = mask_literals(statement.substr(std::min(statement.find('{'), statement.size())));
  }
  if (text.starts_with('{') || (text.starts_with('(') && !text.starts_with("(("))) {
    // The closing brace of a group follows a separator, unlike that of ${name}.
    text = absl::StrReplaceAll(text, {{"\n}", " }"}, {";}", " }"}, {"\t}", " }"}});
    text = text.substr(1, text.rfind(text.starts_with('{') ? " }" : ")") - 1);
  }
  return split_commands(text, ";\n");
}

}  // namespace

std::optional<std::string> insert_job_watches(std::string_view script, const std::string& log_path,
                                              const TextMatcher& names_output) {
  const std::optional<ShellScript> parsed = parse_shell_script(script);
  if (!parsed || parsed->jobs.empty()) return std::nullopt;
  // A trap finds no job to kill after a `wait` for all of them.
  const bool waits_for_all = !has_argument(script, "wait", "-%$\"") &&
                             std::ranges::any_of(parsed->statements, [&](std::string_view statement) {
                               const auto begin =
                                   std::clamp(parsed->jobs.back().text.end(), statement.begin(), statement.end());
                               return !statement.starts_with("trap ") && !statement.starts_with('(') &&
                                      has_word({begin, statement.end()}, "wait");
                             });
  const bool has_kill = std::ranges::any_of(parsed->statements, [&](std::string_view statement) {
    const bool is_cleanup = statement.starts_with("trap ") && waits_for_all;
    return has_kill_command(statement) && !is_cleanup;
  });
  const bool tests_codes =
      has_tested_wait(absl::StrReplaceAll(std::string(script), {{"\\\n", " "}})) || disables_errexit(script);
  const bool inspects_processes = has_process_inspection(script);
  const bool signals_any_job = has_any_word(script, {"jobs", "pkill", "disown"}) && has_kill;
  const bool signals_job_by_number = has_argument(script, "kill", "%");
  const bool redirects_own_output = has_argument(script, "exec", ">12") || script.find("exec &>") != script.npos;
  const bool reads_any_code =
      tests_codes &&
      has_argument(script, "wait", has_word(script, "in $(jobs") || has_word(script, "in `jobs") ? "-%$\"" : "-%");
  const bool reads_code_by_id = tests_codes && has_argument(script, "wait", "$\"");
  const size_t last_wait_offset = [&] {
    size_t result = 0;
    for (size_t offset = 0; (offset = find_word(script, "wait", offset)) != script.npos; ++offset) result = offset;
    return result;
  }();

  std::map<size_t, std::string> insertions;  // By offset.
  bool has_unwatched_writer = false;
  for (size_t index = 0; index < parsed->jobs.size(); ++index) {
    const ShellJob& job = parsed->jobs[index];
    const size_t begin = job.text.data() - script.data();
    const size_t end = begin + job.text.size();
    const auto next_end = index + 1 < parsed->jobs.size() ? parsed->jobs[index + 1].text.end() : script.end();
    const bool takes_id = std::string_view(job.text.end(), next_end).find("$!") != script.npos ||
                          std::string_view(job.text.end(), next_end).find("${!}") != script.npos;
    const std::string text = expand_job_text(*parsed, job);
    const bool is_writer = names_output(text);
    // A trap needs a subshell. It would receive the signals for the job, and keep the pipes of a daemon's caller
    // open.
    const bool needs_own_id = signals_any_job || signals_job_by_number ||
                              (takes_id && (has_kill || inspects_processes || last_wait_offset < end));
    const bool is_relevant = is_writer || last_wait_offset > end || !(job.is_nested || redirects_own_output);
    if (!job.is_substitution && (needs_own_id || job.is_captured || !is_relevant)) {
      has_unwatched_writer |= is_writer;
      continue;
    }
    const bool is_code_read = (reads_any_code && !job.is_substitution) || (takes_id && reads_code_by_id);
    const bool discards_trap = has_any_word(text, {"exec", "trap"});
    const bool is_subshell = !discards_trap && !job.is_substitution && !job.has_operator && job.text.starts_with('(') &&
                             !job.text.starts_with("((");
    const bool needs_braces = !job.is_substitution && !is_subshell;
    if (discards_trap) insertions[begin].insert(0, "( ");
    if (discards_trap && job.is_substitution) insertions[end].append(" )");
    insertions[begin + is_subshell].insert(
        0, fmt::format("{}{}{} {}{} && :; {}", needs_braces ? " { " : "", kWatchCall,
                       kFirstJobDescriptor + index % kJobDescriptorCount, index, is_writer ? " 197" : "",
                       is_code_read ? "trap - EXIT; " : ""));
    // Bash gives a background command /dev/null unless it redirects its stdin.
    const bool keeps_stdin = job.text.find("<&0") != script.npos;
    if (needs_braces)
      insertions[end].insert(0, fmt::format("{}; }} {}", discards_trap ? " )" : "", keeps_stdin ? "<&0 " : ""));
  }

  std::string result =
      fmt::format("{}handoff_log={}'{}'; {}", has_unwatched_writer ? "exec 197</; " : "",
                  log_path.starts_with('/') ? "" : "$PWD/", absl::StrReplaceAll(log_path, {{"'", "'\\''"}}), kPrologue);
  size_t copied_size = 0;
  for (const auto& [offset, text] : insertions) {
    result.append(script.substr(copied_size, offset - copied_size)).append(text);
    copied_size = offset;
  }
  result.append(script.substr(copied_size));
  return result.size() < kMaxArgumentBytes ? std::optional(result) : std::nullopt;
}

std::string_view skip_prologue(std::string_view script) {
  const size_t offset = script.find(kPrologue);
  return offset == script.npos ? script : script.substr(offset + kPrologue.size());
}

std::optional<int> find_job_descriptor(const ShellJob& job) {
  const std::string_view text = job.text.substr(std::min(job.text.find_first_not_of("{( "), job.text.size()));
  if (!text.starts_with(kWatchCall)) return std::nullopt;
  int descriptor = 0;
  std::from_chars(text.begin() + kWatchCall.size(), text.end(), descriptor);
  return descriptor;
}

std::vector<JobFailure> read_job_failures(const std::string& log_path) {
  const std::vector<std::string> records = absl::StrSplit(read_file(log_path).value_or(""), '\0', absl::SkipEmpty());
  std::vector<JobFailure> failures;
  for (const std::string& record : records) {
    std::istringstream stream(record);
    JobFailure failure;
    if (!(stream >> failure.process >> failure.job_index >> failure.exit_code)) continue;
    failure.pipeline_codes.assign(std::istream_iterator<int>(stream), {});
    failure.last_command = record.substr(record.find(':') + 1);
    failures.push_back(failure);
  }
  return failures;
}

bool has_answer_code(std::string_view command) {
  static const std::set<std::string> kPrograms = {"[", "[[", "test", "grep", "egrep", "fgrep", "zgrep", "diff", "cmp"};
  static const std::set<std::string> kKeywords = {"do", "then", "else", "time", "{"};
  const std::vector<std::string> words =
      absl::StrSplit(std::string(command), absl::ByAnyChar(" \t(\n"), absl::SkipEmpty());
  if (absl::StripLeadingAsciiWhitespace({command.data(), command.size()}).substr(0, 2) == "((") return true;
  const auto program = std::ranges::find_if(
      words, [](const std::string& word) { return word.find('=') == word.npos && !kKeywords.contains(word); });
  return program != words.end() && kPrograms.contains(std::filesystem::path(*program).filename());
}

bool is_negative_answer(const JobFailure& failure, const ShellScript& script) {
  const ShellJob& job = script.jobs[failure.job_index];
  const std::vector<int>& codes = failure.pipeline_codes;
  std::vector<std::string> statements = list_job_statements(script, job);
  while (!statements.empty() && find_word(statements.back(), "fi") == statements.back().find_first_not_of(" \t"))
    statements.pop_back();
  if (failure.exit_code != 1 || statements.empty() || std::ranges::count(codes, 1) == 0) return false;
  const std::string& last_statement = statements.back();
  if (statements.size() == 1 && last_statement.find("&&") == std::string::npos &&
      last_statement.find("||") == std::string::npos) {
    return std::ranges::equal(codes, split_commands(last_statement, "|"), [](int code, const std::string& command) {
      return code == 0 || (code == 1 && has_answer_code(command));
    });
  }
  // At the end of any statement but the last, code 1 makes `set -e` skip the rest of the job.
  const auto has_answer = [](const std::string& text) {
    return std::ranges::any_of(split_commands(text, "&|"), has_answer_code);
  };
  const bool may_have_aborted = std::any_of(statements.begin(), statements.end() - 1, [&](const std::string& text) {
    return has_answer(text.substr(std::max(text.rfind("&&") + 1, text.rfind("||") + 1)));
  });
  if (may_have_aborted || std::ranges::none_of(statements, has_answer)) return false;
  // A process substitution does not update BASH_COMMAND.
  return !job.is_substitution && codes.back() == 1 && std::ranges::count(codes, 0) + 1 == std::ssize(codes) &&
         has_answer_code(failure.last_command);
}

bool has_kill_command(std::string_view text) { return has_any_word(text, {"kill", "pkill", "killall", "terminate"}); }

}  // namespace handoff::worker
