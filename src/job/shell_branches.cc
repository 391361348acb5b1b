#include "job/shell_branches.h"

#include <algorithm>
#include <utility>

#include "job/variable_use.h"

namespace handoff {
namespace {

using namespace std::string_view_literals;

std::string_view remove_trailing(std::string_view text, std::string_view characters) {
  return text.substr(0, text.find_last_not_of(characters) + 1);
}

bool ends_with_one_of(std::string_view text, std::string_view characters) {
  return !text.empty() && characters.find(text.back()) != characters.npos;
}

// Whether `before` ends with `NAME()` or `function NAME`.
bool ends_with_function_header(std::string_view before) {
  before = remove_trailing(before, " \t\n");
  if (before.ends_with(')')) return remove_trailing(before.substr(0, before.size() - 1), " ").ends_with('(');
  return ends_with_word(before.substr(0, before.find_last_of(" \t\n;") + 1), "function");
}

}  // namespace

bool starts_with_word(std::string_view text, std::string_view word) {
  return text.starts_with(word) &&
         (text.size() == word.size() || ends_with_one_of(text.substr(0, word.size() + 1), "\0\n\t ;&|)<>`"sv));
}

bool ends_with_word(std::string_view text, std::string_view word) {
  text = remove_trailing(text, " \t");
  return text.ends_with(word) &&
         (text.size() == word.size() || !is_word_character(text[text.size() - word.size() - 1]));
}

bool is_command_start(std::string_view before) {
  before = remove_trailing(before, " \t");
  constexpr std::string_view kKeywords[] = {"do", "then", "else", "if", "elif", "while", "until", "time"};
  return before.empty() || ends_with_one_of(before, "\0\n;&|(){'`!"sv) ||
         std::ranges::any_of(kKeywords, [&](std::string_view word) { return ends_with_word(before, word); });
}

ShellBranches::ShellBranches(bool is_assigned) : is_assigned_(is_assigned) { open_block(BlockKind::kScript); }

void ShellBranches::scan_character(std::string_view before, std::string_view text) {
  if (before.empty() || !is_word_character(before.back())) scan_keyword(before, text);
  scan_operator(before, text);
  if (" \t\n#\\"sv.find(text[0]) == std::string_view::npos) follows_operator_ = text[0] == '|' || text[0] == '&';
}

void ShellBranches::scan_keyword(std::string_view before, std::string_view text) {
  const auto opens_with = [&](std::string_view word) {
    return starts_with_word(text, word) && is_command_start(before);
  };
  // In `echo $(date) done`, the word is an argument.
  const auto continues_with = [&](std::string_view word) {
    return starts_with_word(text, word) && ends_with_one_of(remove_trailing(before, " \t"), "\n;&");
  };
  Block& block = blocks_.back();
  if (starts_with_word(text, "{") && ends_with_function_header(before)) {
    open_block(BlockKind::kFunction);
  } else if (opens_with("{")) {
    open_block(BlockKind::kGroup);
  } else if (opens_with("if")) {
    open_block(BlockKind::kIf);
  } else if (opens_with("case")) {
    open_block(BlockKind::kCase);
  } else if (opens_with("for") || opens_with("while") || opens_with("until") || opens_with("select")) {
    open_block(BlockKind::kLoop);
    blocks_.back().is_condition_negated = opens_with("until");
  } else if (opens_with("exit") || opens_with("return") || opens_with("break") || opens_with("continue")) {
    // After a substitution or quoted text, the word is an argument. Outside a branch of `case`, it is a pattern.
    const std::string_view prefix = remove_trailing(before, " \t");
    if (ends_with_one_of(prefix, ")`'") && prefix.size() != block.pattern_end) return;
    is_assigned_ |= block.kind != BlockKind::kCase || block.is_in_branch;
  } else if ((block.kind == BlockKind::kIf && opens_with("then")) ||
             (block.kind == BlockKind::kLoop && opens_with("do"))) {
    start_branch();
  } else if (block.kind == BlockKind::kIf && continues_with("elif")) {
    end_branch();
  } else if (block.kind == BlockKind::kIf && continues_with("else")) {
    end_branch();
    start_branch();
    block.has_default_branch = true;
  } else if (continues_with("}")) {
    close_block(BlockKind::kGroup);
  } else if (continues_with("fi")) {
    close_block(BlockKind::kIf);
  } else if (continues_with("esac")) {
    close_block(BlockKind::kCase);
  } else if (continues_with("done")) {
    close_block(BlockKind::kLoop);
  }
}

void ShellBranches::scan_operator(std::string_view before, std::string_view text) {
  Block& block = blocks_.back();
  List& list = block.list;
  const char character = text[0];
  if (character == ')' && block.kind == BlockKind::kCase && !block.is_in_branch) {
    start_branch();
    block.pattern_end = before.size() + 1;
    block.has_default_branch |=
        before.ends_with('*') && ends_with_one_of(before.substr(0, before.size() - 1), " \t\n;|");
  } else if (character == '|' || character == '&') {
    // It is the second character of an operator, or part of a redirection.
    if (ends_with_one_of(before, "|&<>;") || text.starts_with("&>")) return;
    if (text.starts_with("||") || text.starts_with("&&")) return end_pipeline(character);
    is_assigned_ = character == '|' ? list.is_assigned_at_pipeline_start : list.is_assigned_at_start;
    list.has_pipe = true;
    if (character == '&') start_list();
  } else if (character == ';' || (character == '\n' && !follows_operator_)) {
    end_pipeline(';');
    if (block.kind == BlockKind::kCase && (text.starts_with(";;") || text.starts_with(";&"))) end_branch();
  }
}

void ShellBranches::open_block(BlockKind kind) {
  blocks_.push_back({.kind = kind});
  start_list();
  if (kind == BlockKind::kFunction) start_branch();
}

// Text of another language can have keywords that do not match.
void ShellBranches::close_block(BlockKind kind) {
  const Block& block = blocks_.back();
  if ((block.kind == BlockKind::kFunction ? BlockKind::kGroup : block.kind) != kind) return;
  end_branch();
  is_assigned_ = block.is_assigned_before_first_branch.value_or(is_assigned_) ||
                 (block.has_default_branch && block.is_assigned_in_all_branches);
  blocks_.pop_back();
}

void ShellBranches::start_branch() {
  Block& block = blocks_.back();
  block.is_assigned_before_branch = is_assigned_;
  if (!block.is_assigned_before_first_branch) block.is_assigned_before_first_branch = is_assigned_;
  block.is_in_branch = true;
  if (block.kind != BlockKind::kCase && !block.is_condition_negated)
    is_assigned_ |= block.list.is_assigned_on_previous_success;
  start_list();
}

void ShellBranches::end_branch() {
  Block& block = blocks_.back();
  if (!std::exchange(block.is_in_branch, false)) return;
  block.is_assigned_in_all_branches &= std::exchange(is_assigned_, block.is_assigned_before_branch);
  start_list();
}

void ShellBranches::start_list() { blocks_.back().list = {is_assigned_, is_assigned_}; }

// `next_operator` is the first character of &&, || or ;.
void ShellBranches::end_pipeline(char next_operator) {
  List& list = blocks_.back().list;
  if (std::exchange(list.has_pipe, false)) is_assigned_ = list.is_assigned_at_pipeline_start;
  const bool is_assigned_on_success = is_assigned_ && list.is_assigned_on_earlier_success;
  const bool is_assigned_on_failure = is_assigned_ && list.is_assigned_on_earlier_failure;
  if (next_operator == ';') {
    is_assigned_ = is_assigned_on_success && is_assigned_on_failure;
    start_list();
    list.is_assigned_on_previous_success = is_assigned_on_success;
    return;
  }
  const bool is_and = next_operator == '&';
  list.is_assigned_at_pipeline_start = is_assigned_ = is_and ? is_assigned_on_success : is_assigned_on_failure;
  list.is_assigned_on_earlier_success = is_and || is_assigned_on_success;
  list.is_assigned_on_earlier_failure = !is_and || is_assigned_on_failure;
}

}  // namespace handoff
