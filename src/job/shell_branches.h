// Follows the branches, loops, functions, pipelines and lists of one shell script, to know whether an assignment has
// certainly run in that shell.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

namespace handoff {

// Whether `text` starts with `word` and a character that ends a word.
bool starts_with_word(std::string_view text, std::string_view word);
// Ignores the blanks at the end of `text`.
bool ends_with_word(std::string_view text, std::string_view word);
bool is_command_start(std::string_view before);

// Tracks one variable.
class ShellBranches {
 public:
  explicit ShellBranches(bool is_assigned = false);

  // Takes each character of the script outside quotes, comments and subshells. It is the first of `text`.
  void scan_character(std::string_view before, std::string_view text);
  void add_assignment() { is_assigned_ = true; }
  // Whether every path to the present position has an assignment. That is also true if there is none, as after `exit`.
  bool is_assigned() const { return is_assigned_; }

 private:
  enum class BlockKind { kScript, kGroup, kFunction, kIf, kCase, kLoop };

  // Pipelines that are joined by && and ||. Each `is_assigned` member is the value of is_assigned() at that point.
  struct List {
    bool is_assigned_at_start = false;
    bool is_assigned_at_pipeline_start = false;
    bool is_assigned_on_earlier_success = true;  // On the paths that skip the present pipeline. True if there is none.
    bool is_assigned_on_earlier_failure = true;
    bool has_pipe = false;
    bool is_assigned_on_previous_success = false;  // Of the list before this one.
  };

  struct Block {
    BlockKind kind = BlockKind::kScript;
    std::optional<bool> is_assigned_before_first_branch{};
    bool is_assigned_before_branch = false;
    bool is_assigned_in_all_branches = true;
    bool is_in_branch = false;
    bool has_default_branch = false;
    bool is_condition_negated = false;  // By `until`.
    size_t pattern_end = 0;             // The position after the latest pattern of `case`.
    List list;
  };

  void scan_keyword(std::string_view before, std::string_view text);
  void scan_operator(std::string_view before, std::string_view text);
  void open_block(BlockKind kind);
  void close_block(BlockKind kind);
  void start_branch();
  void end_branch();
  void start_list();
  void end_pipeline(char next_operator);

  bool is_assigned_;
  bool follows_operator_ = false;  // Only blanks and comments follow |, && or ||, so a newline continues the list.
  std::vector<Block> blocks_;
};

}  // namespace handoff
