#include "job/variable_use.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <string>
#include <vector>

#include "job/shell_scopes.h"

namespace handoff {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kCommandSeparators = "\0\n;&|()`"sv;
constexpr size_t kMaxCommandPrefixBytes = 1000;  // Bounds the search for the command that a word belongs to.

// Calls function(text before, text after) for each occurrence of the word `name`, until it returns false.
template <typename Function>
void for_each_occurrence(std::string_view text, std::string_view name, const Function& function) {
  for (size_t start = 0; (start = text.find(name, start)) != text.npos; start += name.size()) {
    const std::string_view before = text.substr(0, start);
    const std::string_view after = text.substr(start + name.size());
    if ((!before.empty() && is_word_character(before.back())) || (!after.empty() && is_word_character(after[0])))
      continue;
    if (!function(before, after)) return;
  }
}

bool is_expansion(std::string_view before) {
  return before.ends_with('$') || before.ends_with("${") || before.ends_with("${#") || before.ends_with("${!");
}

bool has_default(std::string_view before, std::string_view after) {
  if (after.starts_with(':')) after.remove_prefix(1);
  return before.ends_with("${") && !after.empty() && "-+="sv.find(after[0]) != std::string_view::npos;
}

std::string_view remove_trailing_characters(std::string_view text, std::string_view characters) {
  return text.substr(0, text.find_last_not_of(characters) + 1);
}

// Whether the word between `before` and `after` is a name that a program looks up in its environment.
bool is_environment_lookup(std::string_view before, std::string_view after) {
  constexpr std::string_view kQuotesAndBlanks = "\"'`\\ \t";
  // Those of awk, Perl, Python, R, Ruby, Julia, jq and the shell. \0 separates arguments.
  constexpr std::string_view kAccessors[] = {
      "ENVIRON[", "environ[", "environ.get(", "getenv(",  "getenv(x=",    "ENV{", "ENV[",   "ENV.fetch(", "(ENV,",
      "$ENV.",    "env.",     "env[",         "printenv", "printenv\0"sv, "[ -v", "[ ! -v", "test -v",    "test ! -v"};
  const std::string_view prefix = remove_trailing_characters(before, kQuotesAndBlanks);
  const auto is_accessor = [&](std::string_view accessor) {
    if (!prefix.ends_with(accessor)) return false;
    // Neither "pytest -v lane" nor a path such as "conda-env.lane" or "/env.lane" is a lookup.
    const std::string_view rest = prefix.substr(0, prefix.size() - accessor.size());
    if (rest.empty()) return true;
    return !(is_word_character(accessor[0]) && is_word_character(rest.back())) &&
           (accessor != "env." || "/-"sv.find(rest.back()) == rest.npos);
  };
  after.remove_prefix(std::min(after.size(), after.find_first_not_of(kQuotesAndBlanks)));
  return std::ranges::any_of(kAccessors, is_accessor) || after.starts_with("in ENVIRON") ||
         after.starts_with("in os.environ") || after.starts_with("not in os.environ");
}

// Whether the word after `before` is an operand in $(( )), where a variable needs no dollar sign.
bool is_arithmetic_operand(std::string_view before) {
  before.remove_prefix(before.size() - std::min(before.size(), kMaxCommandPrefixBytes));
  const size_t start = before.rfind("$((");
  return start != before.npos && before.find("))", start) == before.npos &&
         before.find_first_of("$`", start + 1) == before.npos;
}

bool is_one_of(const std::string& word, std::initializer_list<std::string_view> words) {
  return std::ranges::find(words, word) != words.end();
}

// Removes the quoted values of IFS, whose blanks and separators do not end a word.
std::string remove_field_separators(std::string_view text) {
  std::string result(text);
  for (const std::string_view start : {"IFS='"sv, "IFS=\""sv, "IFS=$'"sv}) {
    for (size_t position = 0; (position = result.find(start, position)) != result.npos;) {
      position += start.size() - 1;
      if (const size_t end = result.find(start.back(), position + 1); end != result.npos)
        result.erase(position, end + 1 - position);
    }
  }
  return result;
}

// Returns kNone unless the word between `before` and `after` gets a value that does not depend on its inherited one.
AssignmentKind classify_assignment(std::string_view before, std::string_view name, std::string_view after) {
  const std::string context =
      remove_field_separators(before.substr(before.size() - std::min(before.size(), kMaxCommandPrefixBytes)));
  before = context;
  std::string prefix(before.substr(before.find_last_of(kCommandSeparators) + 1));
  // The quoted text after `sh -c` starts a command.
  for (const std::string_view start : {"-c '"sv, "-c \""sv}) {
    if (const size_t position = prefix.rfind(start); position != prefix.npos) prefix.erase(0, position + start.size());
  }
  if (!prefix.empty() && !absl::ascii_isblank(prefix.back())) return AssignmentKind::kNone;
  const bool is_arithmetic = before.substr(0, before.size() - prefix.size()).ends_with("((");
  if (is_arithmetic && after.starts_with(" = ")) after.remove_prefix(1);
  std::vector<std::string> words = absl::StrSplit(prefix, absl::ByAnyChar(" \t"), absl::SkipEmpty());
  if (words.size() >= 2 && words[0] == "function") words.erase(words.begin(), words.begin() + 2);
  std::erase_if(words, [](const std::string& word) {
    return word.find('=') != word.npos || is_one_of(word, {"do", "then", "else", "if", "elif", "while", "until", "!",
                                                           "{", "time", "builtin", "command"});
  });

  // An assigned value without quotes or parentheses ends at a blank.
  std::string_view value = after.substr(0, after.find_first_of("\0\n;&"sv));
  if (const size_t end = value.find_first_of(" \t\"'(`{");
      after.starts_with('=') && end != value.npos && absl::ascii_isblank(value[end]))
    value = value.substr(0, end);
  bool reads_own_value = false;
  for_each_occurrence(value, name,
                      [&](std::string_view text, std::string_view) { return !(reads_own_value = is_expansion(text)); });
  const auto select_kind = [](bool is_assignment, AssignmentKind kind = AssignmentKind::kForScope) {
    return is_assignment ? kind : AssignmentKind::kNone;
  };
  const auto is_env = [](const std::string& word) { return word == "env" || word.ends_with("/env"); };
  if (after.starts_with('=') && std::ranges::any_of(words, is_env))
    return select_kind(!reads_own_value, AssignmentKind::kForCommand);
  if (words.empty()) return select_kind(after.starts_with('=') && !reads_own_value, AssignmentKind::kLeading);
  if (is_one_of(words[0], {"for", "select"})) return select_kind(words.size() == 1 && !reads_own_value);
  if (after.starts_with('=')) {
    if (words.back() == "-v") return select_kind(!reads_own_value, AssignmentKind::kForCommand);
    return select_kind(!reads_own_value &&
                       is_one_of(words[0], {"local", "export", "declare", "typeset", "readonly", "let"}));
  }
  // The name of a file or a prompt is no variable.
  if (words.back().find_first_of("<>") != std::string::npos || is_one_of(words.back(), {"-p", "-d", "-u"}))
    return AssignmentKind::kNone;
  return select_kind((words[0] == "printf" && words.back() == "-v") ||
                     is_one_of(words[0], {"read", "mapfile", "readarray", "getopts"}));
}

}  // namespace

VariableUse find_variable_use(std::string_view arguments, std::string_view name) {
  VariableUse use = VariableUse::kNone;
  ShellScopes scopes(arguments);
  for_each_occurrence(arguments, name, [&](std::string_view before, std::string_view after) {
    scopes.advance_to(before.size());
    if (!is_expansion(before)) {
      if (use != VariableUse::kNone) return true;
      if (const AssignmentKind kind = classify_assignment(before, name, after); kind != AssignmentKind::kNone) {
        scopes.add_assignment(kind);
      } else if (const bool is_lookup = is_environment_lookup(before, after);
                 (is_lookup || is_arithmetic_operand(before)) && !scopes.is_always_assigned(is_lookup)) {
        use = VariableUse::kWithDefault;
      }
      return true;
    }
    const bool is_escaped = before.substr(0, before.rfind('$')).ends_with('\\');
    // `set -u` does not excuse an assignment that may not run, because it fails only the present subshell.
    if (scopes.is_always_assigned(is_escaped)) return true;
    use = has_default(before, after) ? VariableUse::kWithDefault : VariableUse::kRequired;
    return use == VariableUse::kRequired;
  });
  return use;
}

}  // namespace handoff
