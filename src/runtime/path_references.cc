#include "runtime/path_references.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/file.h"
#include "runtime/job_watch.h"
#include "runtime/process_tree.h"
#include "runtime/shell_script.h"

namespace handoff::worker {
namespace {

constexpr off_t kMaxScriptBytes = 1 << 20;
constexpr size_t kMaxScriptCount = 32;
constexpr size_t kMaxPathCount = 4096;

bool is_name_character(char character) {
  return absl::ascii_isalnum(character) || character == '_' || character == '.' || character == '-';
}

// Returns "" unless the path leads to a small text file.
std::string read_script(const std::string& path) {
  struct stat status;
  if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return "";
  // The files of /proc have size 0, and reading one may block.
  if (status.st_size == 0 || status.st_size > kMaxScriptBytes) return "";
  std::string text = read_file(path).value_or("");
  return text.find('\0') == text.npos ? text : "";
}

// Returns the background commands of `text` that the subshell may be running.
std::string select_jobs(pid_t subshell, std::string_view text) {
  const std::optional<ShellScript> script = parse_shell_script(text);
  if (!script) return std::string(text);
  std::string own_text;
  std::string unwatched_text;
  for (const ShellJob& job : script->jobs) {
    const std::optional<int> descriptor = find_job_descriptor(job);
    if (descriptor && ::access(fmt::format("/proc/{}/fd/{}", subshell, *descriptor).c_str(), F_OK) != 0) continue;
    (descriptor ? own_text : unwatched_text) += expand_job_text(*script, job) + "\n";
  }
  // The expansion of an empty job has the statements that may start others, such as `eval`.
  return own_text.empty() ? unwatched_text + expand_job_text(*script, {}) : own_text;
}

}  // namespace

bool names_output(std::string_view text, std::string_view output_name) {
  constexpr std::string_view kDirectory = "out";
  for (size_t offset = 0; (offset = find_word(text, kDirectory, offset)) != text.npos; ++offset) {
    std::string_view command = text.substr(0, offset);
    command.remove_prefix(command.find_last_of("\n;&|>") + 1);
    if (has_word(command, "tail") || command.ends_with('.') || command.ends_with('-')) continue;
    const std::string_view rest = text.substr(offset + kDirectory.size());
    if (rest.starts_with('/')) {
      const std::string_view prefix(rest.begin() + 1,
                                    std::find_if_not(rest.begin() + 1, rest.end(), is_name_character));
      if (output_name.starts_with(prefix) || prefix == ".") return true;
    } else if (!command.empty() && (rest.empty() || !is_name_character(rest[0]))) {
      // It is the directory and not the English word if it is quoted, or the argument of an option or a file command.
      const auto has_command = [&](std::string_view word) { return has_word(command, word); };
      if (std::string_view("\"'=/").find(command.back()) != text.npos || command.find(" -") != text.npos ||
          std::ranges::any_of(std::array{"cd", "pushd", "cp", "mv", "ln"}, has_command)) {
        return true;
      }
    }
  }
  return has_word(text, "HANDOFF_OUTPUTS");
}

bool search_text_and_scripts(std::string_view text, const PathResolver& resolve_path, const TextMatcher& matches) {
  std::vector<std::string> texts = {std::string(text)};
  std::set<std::string> paths;
  for (size_t index = 0; index < texts.size(); ++index) {
    if (matches(texts[index])) return true;
    const std::vector<std::string> words =
        absl::StrSplit(texts[index], absl::ByAnyChar(" \t\n;&|()<>\"'`=,"), absl::SkipEmpty());
    for (const std::string& word : words) {
      // The second form is a Python module.
      for (const std::string& path : {word, word + ".py"}) {
        if (texts.size() > kMaxScriptCount || paths.size() > kMaxPathCount || !paths.insert(path).second) continue;
        if (std::string script = read_script(resolve_path(path)); !script.empty()) texts.push_back(std::move(script));
      }
    }
  }
  return false;
}

bool search_program(pid_t process, const TextMatcher& matches) {
  const std::vector<std::string> arguments = read_process_strings(process, "cmdline");
  if (arguments.empty()) return false;
  const auto resolve_path = [&](const std::string& path) {
    return fmt::format("/proc/{}/{}/{}", process, path.starts_with('/') ? "root" : "cwd", path);
  };
  std::string text = "'" + absl::StrJoin(arguments, "' '") + "'";
  if (arguments[0].ends_with("sh") && is_fork_without_exec(process)) {
    const auto option = std::ranges::find(arguments, "-c");
    if (arguments.end() - option > 1) {
      text = select_jobs(process, skip_prologue(option[1]));
    } else if (const std::string script = arguments.size() > 1 ? read_script(resolve_path(arguments[1])) : "";
               !script.empty()) {
      text = select_jobs(process, script);
    }
    // The script's own arguments.
    const auto first =
        arguments.end() - option > 1 ? option + 2 : arguments.begin() + std::min<size_t>(2, arguments.size());
    text += "\n'" + absl::StrJoin(first, arguments.end(), "' '") + "'";
  }
  text += "\n" + read_script(fmt::format("/proc/{}/fd/0", process));
  const std::vector<std::string> directory_parts = absl::StrSplit(read_working_directory(process) + "/", "/work/");
  if (directory_parts.size() > 1) text += "\n" + directory_parts.back();
  const std::vector<std::string> environment = read_process_strings(process, "environ");
  return search_text_and_scripts(text, resolve_path, [&](std::string_view script) {
    return matches(script) || std::ranges::any_of(environment, [&](std::string_view assignment) {
             return matches(assignment) && has_word(script, assignment.substr(0, assignment.find('=')));
           });
  });
}

}  // namespace handoff::worker
