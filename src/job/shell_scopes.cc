#include "job/shell_scopes.h"

#include <algorithm>
#include <utility>

#include "job/variable_use.h"

namespace handoff {
namespace {

using namespace std::string_view_literals;

bool is_in(char character, std::string_view characters) { return characters.find(character) != characters.npos; }

// Whether `word` follows a leading assignment as the name of a program.
bool starts_program(std::string_view word) {
  if (word.empty() || is_in(word[0], "\0\n\t ;&|)}#<>\\"sv)) return false;
  const auto name_end = std::ranges::find_if_not(word, is_word_character);
  return name_end == word.end() || !is_in(*name_end, "=<>");
}

}  // namespace

void ShellScopes::advance_to(size_t position) {
  while (position_ < position) {
    scan_character();
    for (; scopes_.size() > 1 && position_ >= scopes_.back().end; scopes_.pop_back()) {
      if (const Scope& scope = scopes_.back(); scope.is_single_quoted) {
        Scope& enclosing = scopes_[scopes_.size() - 2];
        enclosing.is_assigned_in_word = scope.is_assigned || scope.command_assignment == AssignmentKind::kLeading;
        enclosing.is_always_assigned_in_word =
            scope.branches.is_assigned() || scope.command_assignment == AssignmentKind::kLeading;
      }
      if (position_ == scopes_.back().end && text_.substr(position_).starts_with('\'')) ++position_;
    }
  }
}

void ShellScopes::add_assignment(AssignmentKind kind) {
  auto enclosing = scopes_.rbegin();
  for (; enclosing->kind == ScopeKind::kExpression; ++enclosing) {
    enclosing->is_assigned = true;
    enclosing->branches.add_assignment();
    kind = AssignmentKind::kForScope;
  }
  Scope& scope = *enclosing;
  if (scope.kind == ScopeKind::kExpandedText) {
    scope.is_assigned_for_program = true;
  } else if (kind == AssignmentKind::kForScope) {
    scope.is_assigned = true;
    scope.branches.add_assignment();
  } else {
    scope.command_assignment = kind;
  }
}

bool ShellScopes::is_assigned(bool is_escaped) const {
  const Scope& scope = scopes_.back();
  return scope.is_assigned || scope.command_assignment == AssignmentKind::kLeading ||
         (is_escaped && (scope.is_assigned_for_program || scope.command_assignment != AssignmentKind::kNone));
}

bool ShellScopes::is_always_assigned(bool is_escaped) const {
  const Scope& scope = scopes_.back();
  // Text after `exit` can still run, as the command of a wrapper does.
  return (scope.is_assigned && scope.branches.is_assigned()) || scope.command_assignment == AssignmentKind::kLeading ||
         (is_escaped && (scope.is_assigned_for_program || scope.command_assignment != AssignmentKind::kNone));
}

void ShellScopes::end_command() {
  if (std::exchange(scopes_.back().command_assignment, AssignmentKind::kNone) == AssignmentKind::kLeading)
    add_assignment(AssignmentKind::kForScope);
}

// `word` is the text from the present character on.
void ShellScopes::track_case_commands(std::string_view before, std::string_view word) {
  int& depth = scopes_.back().case_depth;
  if (starts_with_word(word, "case") && is_command_start(before)) ++depth;
  if (depth > 0 && starts_with_word(word, "esac") && is_command_start(before)) --depth;
}

void ShellScopes::open_scope(ScopeKind kind, size_t end, char closing_character, bool is_literal) {
  scopes_.push_back({.end = std::min(end, scopes_.back().end),
                     .closing_character = closing_character,
                     .kind = kind,
                     .is_assigned = is_assigned(is_literal),
                     .branches = ShellBranches(is_always_assigned(is_literal)),
                     .is_assigned_for_program = is_always_assigned(/*is_escaped=*/true),
                     .is_in_document = scopes_.back().is_in_document});
}

// `rest` follows the operator <<.
void ShellScopes::parse_document_delimiter(std::string_view rest) {
  rest.remove_prefix(std::min(rest.find_first_not_of("- \t"), rest.size()));
  Scope& scope = scopes_.back();
  scope.is_document_quoted = !rest.empty() && is_in(rest[0], "'\"\\");
  rest.remove_prefix(scope.is_document_quoted ? 1 : 0);
  scope.document_delimiter = rest.substr(0, rest.find_first_of("\0\n\t ;&|()<>'\"`"sv));
}

void ShellScopes::open_document() {
  Scope& scope = scopes_.back();
  const std::string_view delimiter = std::exchange(scope.document_delimiter, {});
  size_t end = position_;
  while (end < scope.end) {
    const size_t line_end = std::min(text_.find('\n', end), scope.end);
    const std::string_view line = text_.substr(end, line_end - end);
    if (line.substr(std::min(line.find_first_not_of('\t'), line.size())) == delimiter) break;
    end = line_end + 1;
  }
  open_scope(scope.is_document_quoted ? ScopeKind::kScript : ScopeKind::kExpandedText, end, '\0',
             scope.is_document_quoted);
  scopes_.back().is_in_document = true;
}

void ShellScopes::scan_character() {
  const char previous = position_ == 0 ? '\0' : text_[position_ - 1];
  const char character = text_[position_++];
  Scope& scope = scopes_.back();
  const std::string_view rest = text_.substr(position_, scope.end - position_);
  const bool is_script = scope.kind == ScopeKind::kScript;
  const std::string_view before = text_.substr(0, position_ - 1);
  if (is_script) track_case_commands(before, text_.substr(before.size()));
  if (is_in(character, "\n\t ;&|")) scope.is_assigned_in_word = scope.is_always_assigned_in_word = false;
  if (is_script && is_in(character, "\n;&|")) end_command();
  if (is_script) scope.branches.scan_character(before, text_.substr(before.size()));
  if (character == '\0') {
    scopes_.resize(1);
    scopes_[0] = {.end = text_.size(),
                  .is_assigned = is_assigned(/*is_escaped=*/true),
                  .branches = ShellBranches(is_always_assigned(/*is_escaped=*/true))};
  } else if (scope.kind == ScopeKind::kComment) {
    return;
  } else if (character == scope.closing_character && (character != ')' || scope.case_depth == 0)) {
    scopes_.pop_back();
  } else if (character == '\\') {
    if (!rest.empty() && rest[0] != '\0') ++position_;
  } else if (character == '`') {
    open_scope(ScopeKind::kScript, scope.end, '`');
  } else if (character == '{' && previous == '$') {
    open_scope(ScopeKind::kExpression, scope.end, '}');
  } else if (character == '(' && (scope.kind != ScopeKind::kExpandedText || previous == '$')) {
    // awk's `for (` corresponds to the shell's `for ((`.
    const bool is_arithmetic = rest.starts_with('(') || ends_with_word(before, "for") ||
                               (scope.kind == ScopeKind::kExpression && previous != '$');
    open_scope(is_arithmetic ? ScopeKind::kExpression : ScopeKind::kScript, scope.end, ')');
  } else if (character == '"' && scope.kind != ScopeKind::kExpandedText) {
    open_scope(ScopeKind::kExpandedText, scope.end, '"');
  } else if (!is_script) {
    return;
  } else if (character == '\'') {
    const bool is_assigned_in_word = scope.is_assigned_in_word;
    const bool is_always_assigned_in_word = scope.is_always_assigned_in_word;
    open_scope(ScopeKind::kScript, text_.find_first_of("'\0"sv, position_), '\0', /*is_literal=*/true);
    scopes_.back().is_single_quoted = true;
    scopes_.back().is_assigned |= is_assigned_in_word;
    if (is_always_assigned_in_word) scopes_.back().branches.add_assignment();
  } else if (character == '#' && is_in(previous, "\0\n\t ;"sv)) {
    open_scope(ScopeKind::kComment, text_.find('\n', position_), '\0');
  } else if (character == '<' && previous == '<' && !scope.is_in_document &&
             !text_.substr(0, position_).ends_with("<<<")) {
    parse_document_delimiter(rest);
  } else if (character == '\n' && !scope.document_delimiter.empty()) {
    open_document();
  } else if (is_in(character, " \t") && scope.command_assignment == AssignmentKind::kLeading && starts_program(rest)) {
    scope.command_assignment = AssignmentKind::kForCommand;
  }
}

}  // namespace handoff
