#include "job/variable_use.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <string>
#include <vector>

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

bool is_one_of(const std::string& word, std::initializer_list<std::string_view> words) {
  return std::ranges::find(words, word) != words.end();
}

// Whether the word between `before` and `after` gets a value that does not depend on its inherited one.
bool is_assignment(std::string_view before, std::string_view name, std::string_view after) {
  before.remove_prefix(before.size() - std::min(before.size(), kMaxCommandPrefixBytes));
  std::string prefix(before.substr(before.find_last_of(kCommandSeparators) + 1));
  // The quoted text after `sh -c` starts a command.
  for (const std::string_view start : {"-c '"sv, "-c \""sv}) {
    if (const size_t position = prefix.rfind(start); position != prefix.npos) prefix.erase(0, position + start.size());
  }
  if (!prefix.empty() && !absl::ascii_isblank(prefix.back())) return false;
  const bool is_arithmetic = before.substr(0, before.size() - prefix.size()).ends_with("((");
  if (is_arithmetic && after.starts_with(" = ")) after.remove_prefix(1);
  std::vector<std::string> words = absl::StrSplit(prefix, absl::ByAnyChar(" \t"), absl::SkipEmpty());
  std::erase_if(words, [](const std::string& word) {
    return word.find('=') != word.npos || is_one_of(word, {"do", "then", "else", "if", "while", "until", "!", "{"});
  });

  // An assigned value without quotes or parentheses ends at a blank.
  std::string_view value = after.substr(0, after.find_first_of("\0\n;&"sv));
  if (const size_t end = value.find_first_of(" \t\"'(`{");
      after.starts_with('=') && end != value.npos && absl::ascii_isblank(value[end]))
    value = value.substr(0, end);
  bool reads_own_value = false;
  for_each_occurrence(value, name,
                      [&](std::string_view text, std::string_view) { return !(reads_own_value = is_expansion(text)); });
  if (!words.empty() && is_one_of(words.back(), {"for", "select"})) return !reads_own_value;
  if (after.starts_with('=')) {
    return !reads_own_value && (words.empty() || words.back() == "-v" ||
                                is_one_of(words[0], {"local", "export", "declare", "typeset", "readonly"}));
  }
  if (words.empty() || is_one_of(words[0], {"echo", "#"})) return false;
  return (words[0] == "printf" && words.back() == "-v") || std::ranges::any_of(words, [](const std::string& word) {
           return is_one_of(word, {"read", "mapfile", "readarray", "getopts"});
         });
}

}  // namespace

VariableUse find_variable_use(std::string_view arguments, std::string_view name) {
  VariableUse use = VariableUse::kNone;
  for_each_occurrence(arguments, name, [&](std::string_view before, std::string_view after) {
    if (!is_expansion(before)) return use != VariableUse::kNone || !is_assignment(before, name, after);
    use = has_default(before, after) ? VariableUse::kWithDefault : VariableUse::kRequired;
    return use == VariableUse::kRequired;
  });
  return use;
}

}  // namespace handoff
