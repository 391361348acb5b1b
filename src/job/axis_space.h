// The axes of a TOML job, and the combinations of their values that its tables allow.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "job/graph_data.h"
#include "job/job_error.h"
#include "job/summary_rows.h"

namespace handoff {

using AxisId = uint32_t;
using AxisList = std::vector<AxisId>;
using Assignment = std::vector<StringId>;  // A value for each axis, by AxisId.
using Tuple = absl::InlinedVector<StringId, 4>;

inline constexpr StringId kSeveralValues = kNoValue - 1;

// These two are several times faster for a few values than the defaults, which call memcmp and hash bytes.
struct TupleHash {
  size_t operator()(const Tuple& tuple) const {
    uint64_t hash = 0;
    for (const StringId value : tuple) hash = (hash + value + 1) * 0x9e3779b97f4a7c15;
    return absl::Hash<uint64_t>()(hash);
  }
};
struct TupleEqual {
  bool operator()(const Tuple& left, const Tuple& right) const {
    return std::ranges::equal(left, right, std::equal_to());
  }
};

template <typename Value>
using TupleMap = absl::flat_hash_map<Tuple, Value, TupleHash, TupleEqual>;

// Returns values[position] for each of `positions`.
inline Tuple select_values(std::span<const StringId> values, std::span<const uint32_t> positions) {
  Tuple tuple(positions.size());
  for (size_t index = 0; index < positions.size(); ++index) tuple[index] = values[positions[index]];
  return tuple;
}

inline bool contains_axis(const AxisList& axes, AxisId axis) { return std::ranges::find(axes, axis) != axes.end(); }

// Returns `axes`, followed by those of `more_axes` that it lacks.
AxisList concatenate_axes(AxisList axes, const AxisList& more_axes);

// An element of `where`. A row without a value for `axis` has the empty one.
struct RowCondition {
  AxisId axis = 0;
  StringId value = kEmptyString;
  bool is_negated = false;

  bool operator==(const RowCondition&) const = default;
};
using RowFilter = std::vector<RowCondition>;

// Rows of values for some axes.
struct Relation {
  AxisList axes;
  std::vector<StringId> cells;       // By row. kNoValue where a row of one table has no match in another.
  std::vector<AxisList> sheet_axes;  // Of the tables that it joins.

  size_t get_row_count() const { return cells.size() / axes.size(); }
  std::span<const StringId> get_cells(size_t row) const {
    return std::span(cells).subspan(row * axes.size(), axes.size());
  }
  // Returns the column of each of `selected_axes`.
  std::vector<uint32_t> find_columns(const AxisList& selected_axes) const;
  // Returns the rows that meet those conditions of `filter` whose axes the relation has.
  std::vector<uint32_t> select_rows(const RowFilter& filter) const;
};

// A sample sheet, or an entry of [axes] as a table with one column.
struct AxisTable {
  std::string path;
  std::vector<std::string> column_names;
  std::vector<StringId> cells;
  std::vector<uint32_t> row_lines;  // The last one also stands for any further rows.
  DeclaredValues declared_values;
  bool is_sheet = false;
  bool is_partial = false;  // Whether it may lack keys of the sheets that it is joined with.
};

// Every axis belongs to one relation. Sheets that share a column form one relation: their full outer join. Different
// relations are independent. Methods throw JobError.
class AxisSpace {
 public:
  void add_table(AxisTable table);
  // Rejects a key that a sheet lacks although it is joined with a sheet that has it. For a partial sheet, returns a
  // warning instead. Call it after the last sheet is added.
  std::vector<JobError> check_join_keys(const GraphData& data) const;
  // Warns of each column that is not in `used_columns` although it looks like a key of a sheet that is not joined with
  // its own: most of its rows have distinct values of one of `used_columns` there. The names are normalized.
  std::vector<JobError> find_unjoined_keys(const std::set<std::string>& used_columns) const;

  size_t get_axis_count() const { return axes_.size(); }
  AxisId find_axis(std::string_view name) const;
  // As the table that introduced the axis spells it.
  const std::string& get_name(AxisId axis) const { return axes_[axis].name; }
  const Relation& get_relation(AxisId axis) const { return relations_[axes_[axis].relation]; }
  bool are_related(AxisId left, AxisId right) const { return axes_[left].relation == axes_[right].relation; }
  // Returns those of `axes` that share a relation with one of `others`.
  AxisList select_related(const AxisList& axes, const AxisList& others) const;
  // Whether some row has `value` for `axis`.
  bool has_value(AxisId axis, StringId value) const { return !get_relation(axis).select_rows({{axis, value}}).empty(); }
  // Whether the key `values` of a table lists `value` for `axis`.
  bool is_value_declared(AxisId axis, std::string_view value) const;
  // Whether `axis` is a column of a sheet, and not an entry of [axes].
  bool is_sheet_column(AxisId axis) const;
  // Returns FILE:LINE of the first row that has `value` for `axis`.
  std::string locate_value(AxisId axis, StringId value) const;

 private:
  struct Axis {
    std::string name;
    size_t relation = 0;
  };

  std::vector<Axis> axes_;
  std::map<std::string, AxisId> axis_ids_;  // By normalized name.
  std::vector<Relation> relations_;         // Those that were joined into a later one are empty.
  std::vector<std::pair<AxisTable, Relation>> tables_;
};

// Returns text such as `sample="S1", lane="L001"`.
std::string format_assignment(const AxisList& axes, const Assignment& assignment, const AxisSpace& space,
                              const GraphData& data);

class RowGroups;

// Enumerates the distinct values of `target_axes` that occur together with given values of `bound_axes`. Within a
// relation they come in row order; the relation of the first target axis varies slowest. Rows that do not meet
// `filter` are left out, and so are those without a group in an element of `required_groups` for their relation.
class Selection {
 public:
  Selection(const AxisSpace& space, const AxisList& bound_axes, const AxisList& target_axes,
            const RowFilter& filter = {}, const std::vector<RowGroups>* required_groups = nullptr);

  // Calls `function` with each match written to `assignment`. Target axes that are also bound keep their values.
  template <typename Function>
  void for_each_match(Assignment* assignment, const Function& function, size_t factor_index = 0) const {
    if (factor_index == factors_.size()) return function();
    const Factor& factor = factors_[factor_index];
    for (auto values = factor.find_values(*assignment); !values.empty();
         values = values.subspan(factor.free_axes.size())) {
      for (size_t index = 0; index < factor.free_axes.size(); ++index)
        (*assignment)[factor.free_axes[index]] = values[index];
      for_each_match(assignment, function, factor_index + 1);
    }
  }

  // Saturates at 10^18.
  uint64_t count_matches(const Assignment& assignment) const;
  // Whether no values of the bound axes have more than one match.
  bool is_unique() const;

 private:
  // The part of the selection that lies in one relation.
  struct Factor {
    AxisList key_axes;
    AxisList free_axes;
    TupleMap<std::vector<StringId>> matches;  // Concatenated values of `free_axes`, by the values of `key_axes`.

    std::span<const StringId> find_values(const Assignment& assignment) const;
  };

  std::vector<Factor> factors_;
};

// The rows of one relation that meet `filter`, grouped by the values of `key_axes`, which must be non-empty and belong
// to it.
class RowGroups {
 public:
  RowGroups(const AxisSpace& space, AxisList key_axes, const RowFilter& filter);

  bool has_group(const Assignment& assignment) const {
    return group_rows_.contains(select_values(assignment, key_axes_));
  }
  const AxisList& get_key_axes() const { return key_axes_; }
  // Removes those of `rows` of `relation` whose key has no group.
  void remove_other_rows(const Relation& relation, std::vector<uint32_t>* rows) const;
  // Sets each axis of the relation to the value on which the rows of the assignment's group agree, to kNoValue if they
  // have none, or to kSeveralValues. Requires that the group exists.
  void assign_common_values(Assignment* assignment) const;

 private:
  AxisList key_axes_;
  TupleMap<size_t> group_rows_;
  Relation common_values_;  // One row per group.
};

}  // namespace handoff
