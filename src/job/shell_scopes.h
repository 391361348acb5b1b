// Follows the quotes, comments, subshells and here-documents of shell text, to know how far an assignment reaches.
#pragma once

#include <string_view>
#include <vector>

#include "job/shell_branches.h"

namespace handoff {

enum class AssignmentKind {
  kNone,
  kForScope,    // It lasts until the end of the enclosing subshell, quoted text, comment or here-document.
  kLeading,     // NAME=VALUE at the start of a command: kForCommand if a program follows, and otherwise kForScope.
  kForCommand,  // Only the program of the present command gets the value, as with `awk -v`.
};

// Tracks one variable. Quoted text may be a script for another shell, so it is scanned like the rest.
class ShellScopes {
 public:
  // `arguments` is a list, as in TaskTemplate. An assignment in one element reaches the later ones, as a wrapper's
  // does.
  explicit ShellScopes(std::string_view arguments) : text_(arguments), scopes_{{.end = arguments.size()}} {}

  // `position` must not decrease.
  void advance_to(size_t position);
  void add_assignment(AssignmentKind kind);
  // Whether an expansion at the present position gets an assigned value, whichever branches have run. `is_escaped` is
  // for \$NAME.
  bool is_always_assigned(bool is_escaped) const;

 private:
  enum class ScopeKind {
    kScript,
    kComment,
    kExpandedText,  // The enclosing shell expands its variables: double quotes, or a here-document without quotes.
    kExpression,    // ((...)) or ${...}, whose assignments belong to the enclosing scope.
  };

  struct Scope {
    size_t end = 0;                 // It ends here at the latest.
    char closing_character = '\0';  // Ends it earlier. NUL: none.
    ScopeKind kind = ScopeKind::kScript;
    bool is_assigned = false;
    ShellBranches branches{};
    bool is_assigned_for_program = false;  // By an enclosing command, for text that only its program expands.
    AssignmentKind command_assignment = AssignmentKind::kNone;
    std::string_view document_delimiter;  // Of a here-document that starts after this line.
    bool is_document_quoted = false;
    bool is_in_document = false;
    bool is_single_quoted = false;
    bool is_assigned_in_word = false;  // By single-quoted text of the present word, whose later parts continue it.
    bool is_always_assigned_in_word = false;
    int case_depth = 0;  // In a `case` command, a closing parenthesis ends a pattern.
  };

  // Whether an expansion at the present position may get an assigned value.
  bool is_assigned(bool is_escaped) const;
  void scan_character();
  void end_command();
  void track_case_commands(std::string_view before, std::string_view word);
  void open_scope(ScopeKind kind, size_t end, char closing_character, bool is_literal = false);
  void parse_document_delimiter(std::string_view rest);
  void open_document();

  const std::string_view text_;
  size_t position_ = 0;
  std::vector<Scope> scopes_;
};

}  // namespace handoff
