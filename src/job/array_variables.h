// The environment variables of the tasks of a TOML array. Everything here throws JobError.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "job/task_array.h"

namespace handoff {

// The axes of a task, and those columns of their tables on which its rows agree and that `columns` does not exclude.
class ArrayVariables {
 public:
  ArrayVariables(const ExpandedArray& array, const TaskKeys& keys, const AxisSpace& space);

  // A list, as in TaskTemplate.
  const std::string& get_names() const { return names_; }
  size_t get_count() const { return slot_axes_.size(); }

  // Rejects the job unless the rows of every task agree on `axis`, which the value of `key` uses.
  void require_column(AxisId axis, std::string_view key);
  // Sets the columns of the task's tables in `assignment`, and returns one value per name.
  Tuple select_task_values(Assignment* assignment, const GraphData& data) const;

 private:
  struct RequiredColumn {
    AxisId axis;
    std::string_view key;  // That uses it.
    bool allows_no_value = false;
  };

  std::string format_other_use_hint(AxisId axis) const;
  AxisList parse_columns(const std::vector<std::string_view>& names) const;
  void check_related(AxisId axis) const;
  bool is_available_name(const std::string& name) const;
  bool add_variable(std::string_view name, AxisId axis);
  void add_slot(std::string_view name, AxisId axis);

  const ExpandedArray& array_;
  const AxisSpace& space_;
  std::set<std::string> used_names_;
  std::string names_;
  AxisList slot_axes_;
  std::vector<RequiredColumn> required_columns_;
  std::vector<RowGroups> groups_;
};

// Warns of each {COLUMN} in the command, the wrapper and `env`, where it is literal text.
void warn_of_literal_placeholders(const AxisSpace& space, TaskKeys* keys);

}  // namespace handoff
