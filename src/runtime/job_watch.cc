#include "runtime/job_watch.h"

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
constexpr size_t kFirstJobDescriptor = 200;
constexpr size_t kJobDescriptorCount = 50;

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

}  // namespace

std::optional<std::string> insert_job_watches(std::string_view script, const std::string& log_path,
                                              const TextMatcher& names_output) {
  const std::optional<ShellScript> parsed = parse_shell_script(script);
  if (!parsed || parsed->jobs.empty()) return std::nullopt;
  // A trap finds no job to kill after a `wait` for all of them.
  const bool waits_for_all = has_word(script, "wait") && !has_argument(script, "wait", "-%$\"");
  const bool has_kill = std::ranges::any_of(parsed->statements, [&](std::string_view statement) {
    const bool is_cleanup = statement.starts_with("trap ") && waits_for_all &&
                            has_word({parsed->jobs.back().text.end(), script.end()}, "wait");
    return has_kill_command(statement) && !is_cleanup;
  });
  const bool tests_codes = has_tested_wait(script) || has_argument(script, "set", "+");
  const bool signals_any_job = has_any_word(script, {"jobs", "pkill", "disown"}) && has_kill;
  const bool signals_job_by_number = has_argument(script, "kill", "%");
  const bool redirects_own_output = has_argument(script, "exec", ">12") || script.find("exec &>") != script.npos;
  const bool reads_any_code = tests_codes && has_argument(script, "wait", "-%");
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
    const bool needs_own_id =
        signals_any_job || signals_job_by_number || (takes_id && (has_kill || last_wait_offset < end));
    const bool is_relevant = is_writer || last_wait_offset > end || !(job.is_nested || redirects_own_output);
    if (!job.is_substitution && (needs_own_id || job.is_captured || !is_relevant)) {
      has_unwatched_writer |= is_writer;
      continue;
    }
    const bool is_code_read = (reads_any_code && !job.is_substitution) || (takes_id && reads_code_by_id);
    const bool has_exec = has_word(job.text, "exec");  // It would discard the trap.
    const bool is_subshell = !has_exec && !job.is_substitution && !job.has_operator && job.text.starts_with('(') &&
                             !job.text.starts_with("((");
    const bool needs_braces = !job.is_substitution && !is_subshell;
    if (job.is_substitution && has_exec) {
      insertions[begin].insert(0, "( ");
      insertions[end].append(" )");
    }
    insertions[begin + is_subshell].insert(
        0, fmt::format("{}{}{} {}{} && :; {}", needs_braces ? " { " : "", kWatchCall,
                       kFirstJobDescriptor + index % kJobDescriptorCount, index, is_writer ? " 197" : "",
                       is_code_read ? "trap - EXIT; " : ""));
    if (needs_braces) insertions[end].insert(0, "; } ");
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
  const std::vector<std::string> words =
      absl::StrSplit(std::string(command), absl::ByAnyChar(" (\n"), absl::SkipEmpty());
  const auto program = std::ranges::find_if(words, [](const std::string& word) { return word.find('=') == word.npos; });
  return program != words.end() && kPrograms.contains(std::filesystem::path(*program).filename());
}

bool is_negative_answer(const JobFailure& failure, const ShellJob& job) {
  const std::vector<int>& codes = failure.pipeline_codes;
  if (failure.exit_code != 1 || std::ranges::count(codes, 0) + 1 != std::ssize(codes) || codes.back() != 1)
    return false;
  if (!job.is_substitution) return has_answer_code(failure.last_command);
  const bool is_one_pipeline = job.text.find_first_of(";\n") == job.text.npos && job.text.find("&&") == job.text.npos;
  const size_t pipe_offset = job.text.rfind("| ");
  if (!is_one_pipeline || (codes.size() > 1 && pipe_offset == job.text.npos)) return false;
  return has_answer_code(job.text.substr(codes.size() > 1 ? pipe_offset + 1 : 0));
}

bool has_kill_command(std::string_view text) { return has_any_word(text, {"kill", "pkill", "killall", "terminate"}); }

}  // namespace handoff::worker
