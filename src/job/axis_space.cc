#include "job/axis_space.h"

#include <absl/container/flat_hash_set.h>

#include <numeric>
#include <optional>

#include "job/job_error.h"
#include "job/job_limits.h"
#include "job/sample_sheet.h"

namespace handoff {
namespace {

// Returns the rows of `relation` by the axes for which they have a value. A row lacks those of a sheet in which it has
// no partner.
std::map<AxisList, std::vector<size_t>> group_by_present_axes(const Relation& relation) {
  std::map<AxisList, std::vector<size_t>> groups;
  AxisList present_axes;
  for (size_t row = 0; row < relation.get_row_count(); ++row) {
    present_axes.clear();
    for (size_t column = 0; column < relation.axes.size(); ++column) {
      if (relation.get_cells(row)[column] != kNoValue) present_axes.push_back(relation.axes[column]);
    }
    groups[present_axes].push_back(row);
  }
  return groups;
}

AxisList intersect_axes(AxisList axes, const AxisList& others) {
  std::erase_if(axes, [&](AxisId axis) { return !contains_axis(others, axis); });
  return axes;
}

// Whether rows of `relation` with `present_axes` may take the `shared_axes` that they lack from a partner with the same
// `key_axes`. That key must include the one under which such a column is missing: a sample without a kit may get its
// kit from another sheet of samples, but not every kit of its site.
bool can_complete_rows(const Relation& relation, const AxisList& present_axes, const AxisList& shared_axes,
                       const AxisList& key_axes) {
  return std::ranges::all_of(shared_axes, [&](AxisId axis) {
    return contains_axis(present_axes, axis) || std::ranges::any_of(relation.sheet_axes, [&](const AxisList& sheet) {
             const AxisList missing_key = intersect_axes(sheet, present_axes);
             return contains_axis(sheet, axis) && !missing_key.empty() &&
                    intersect_axes(missing_key, key_axes) == missing_key;
           });
  });
}

// Returns for each row of `left` its partners in `right`, in ascending order. Partners agree on each of `shared_axes`
// that both have, and one of those cells is not empty.
std::vector<std::vector<size_t>> match_rows(const Relation& left, const Relation& right, const AxisList& shared_axes) {
  std::vector<std::vector<size_t>> matches(left.get_row_count());
  uint64_t match_count = 0;
  const auto right_groups = group_by_present_axes(right);
  for (const auto& [left_axes, left_rows] : group_by_present_axes(left)) {
    for (const auto& [right_axes, right_rows] : right_groups) {
      const AxisList key_axes = intersect_axes(left_axes, right_axes);
      if (!can_complete_rows(left, left_axes, shared_axes, key_axes) ||
          !can_complete_rows(right, right_axes, shared_axes, key_axes))
        continue;
      const auto left_key = left.find_columns(key_axes);
      const auto right_key = right.find_columns(key_axes);
      TupleMap<std::vector<size_t>> rows_by_key;
      for (const size_t row : right_rows) {
        const Tuple key = select_values(right.get_cells(row), right_key);
        if (std::ranges::count(key, kEmptyString) < std::ssize(key)) rows_by_key[key].push_back(row);
      }
      for (const size_t row : left_rows) {
        const auto entry = rows_by_key.find(select_values(left.get_cells(row), left_key));
        if (entry == rows_by_key.end()) continue;
        check_limit(match_count += entry->second.size(), kMaxTaskCount,
                    "or more rows in the join of tables with shared columns");
        matches[row].insert(matches[row].end(), entry->second.begin(), entry->second.end());
      }
    }
  }
  for (std::vector<size_t>& rows : matches) std::ranges::sort(rows);
  return matches;
}

Relation join_relations(const Relation& left, const Relation& right) {
  Relation joined{.axes = left.axes, .sheet_axes = left.sheet_axes};
  std::ranges::copy(right.sheet_axes, std::back_inserter(joined.sheet_axes));
  AxisList shared_axes;
  for (const AxisId axis : right.axes) (contains_axis(left.axes, axis) ? shared_axes : joined.axes).push_back(axis);
  const auto right_columns = joined.find_columns(right.axes);
  const std::vector<std::vector<size_t>> matches = match_rows(left, right, shared_axes);
  uint64_t row_count = 0;
  for (const std::vector<size_t>& rows : matches) row_count += std::max<size_t>(1, rows.size());
  check_limit(row_count, kMaxTaskCount, "rows in the join of tables with shared columns");
  check_limit(row_count * joined.axes.size(), kMaxValueCount, "cells in the join of tables with shared columns");

  const auto add_row = [&](std::span<const StringId> left_cells, std::span<const StringId> right_cells) {
    const size_t start = joined.cells.size();
    joined.cells.insert(joined.cells.end(), left_cells.begin(), left_cells.end());
    joined.cells.resize(start + joined.axes.size(), kNoValue);
    for (size_t index = 0; index < right_cells.size(); ++index) {
      if (right_cells[index] != kNoValue) joined.cells[start + right_columns[index]] = right_cells[index];
    }
  };
  std::vector<bool> is_matched(right.get_row_count());
  for (size_t row = 0; row < left.get_row_count(); ++row) {
    if (matches[row].empty()) add_row(left.get_cells(row), {});
    for (const size_t right_row : matches[row]) {
      add_row(left.get_cells(row), right.get_cells(right_row));
      is_matched[right_row] = true;
    }
  }
  for (size_t row = 0; row < right.get_row_count(); ++row) {
    if (!is_matched[row]) add_row({}, right.get_cells(row));
  }
  return joined;
}

std::string locate_row(const AxisTable& table, size_t row) {
  return format_location(table.path, table.row_lines[std::min(row, table.row_lines.size() - 1)]);
}

using RowIndex = absl::flat_hash_map<absl::Span<const StringId>, size_t>;

// Returns the index of each row by its cells, which the result refers to. Rejects a duplicate row.
RowIndex index_rows(const AxisTable& table, const Relation& relation) {
  RowIndex rows;
  for (size_t row = 0; row < relation.get_row_count(); ++row) {
    const auto [entry, is_new] = rows.try_emplace(absl::MakeConstSpan(relation.get_cells(row)), row);
    if (is_new) continue;
    if (table.is_sheet)
      reject_at(locate_row(table, row), "the row is a duplicate of line {}", table.row_lines[entry->second]);
    reject_at(locate_row(table, row), "value {} of axis {} is a duplicate of value {}", row + 1,
              quote_text(table.column_names[0]), entry->second + 1);
  }
  return rows;
}

// Finds the row of one sheet that is part of a row of its join with others.
class JoinedSheet {
 public:
  JoinedSheet(const AxisTable& table, const Relation& relation)
      : table_(table), axes_(relation.axes), rows_(index_rows(table, relation)) {}

  const AxisTable& get_table() const { return table_; }
  const AxisList& get_axes() const { return axes_; }
  std::optional<size_t> find_row(const Assignment& assignment) const {
    const auto entry = rows_.find(select_values(assignment, axes_));
    return entry == rows_.end() ? std::nullopt : std::optional(entry->second);
  }

 private:
  const AxisTable& table_;
  const AxisList& axes_;
  RowIndex rows_;
};

// Returns FILE:LINE of the sheet row that contributed the value of `axis` to the joined row `assignment`.
std::string locate_joined_value(AxisId axis, const Assignment& assignment, const std::vector<JoinedSheet>& sheets) {
  for (const JoinedSheet& sheet : sheets) {
    const std::optional<size_t> row = sheet.find_row(assignment);
    if (row && contains_axis(sheet.get_axes(), axis)) return locate_row(sheet.get_table(), *row);
  }
  return "";
}

// Lists the keys of other sheets that `sheet` lacks, each with its location. Returns "" if there is none.
std::string list_missing_keys(const JoinedSheet& sheet, const std::vector<JoinedSheet>& sheets, const AxisSpace& space,
                              const GraphData& data) {
  constexpr size_t kMaxListedCount = 100;
  const Relation& joined = space.get_relation(sheet.get_axes()[0]);
  Assignment assignment(space.get_axis_count(), kNoValue);
  absl::flat_hash_set<Tuple> keys;
  std::string text;
  for (size_t row = 0; row < joined.get_row_count(); ++row) {
    for (size_t column = 0; column < joined.axes.size(); ++column)
      assignment[joined.axes[column]] = joined.get_cells(row)[column];
    if (sheet.find_row(assignment)) continue;
    AxisList key_axes = sheet.get_axes();
    std::erase_if(key_axes, [&](AxisId axis) { return assignment[axis] == kNoValue; });
    if (key_axes.empty() || !keys.insert(select_values(assignment, sheet.get_axes())).second) continue;
    if (keys.size() > kMaxListedCount) continue;
    text += fmt::format("{}{} ({})", text.empty() ? "" : ", ", format_assignment(key_axes, assignment, space, data),
                        locate_joined_value(key_axes[0], assignment, sheets));
  }
  return keys.size() > kMaxListedCount ? fmt::format("{} and {} more", text, keys.size() - kMaxListedCount) : text;
}

}  // namespace

std::vector<uint32_t> Relation::find_columns(const AxisList& selected_axes) const {
  std::vector<uint32_t> columns;
  for (const AxisId axis : selected_axes) columns.push_back(std::ranges::find(axes, axis) - axes.begin());
  return columns;
}

std::vector<uint32_t> Relation::select_rows(const RowFilter& filter) const {
  std::vector<uint32_t> rows(get_row_count());
  std::iota(rows.begin(), rows.end(), 0);
  for (const RowCondition& condition : filter) {
    if (!contains_axis(axes, condition.axis)) continue;
    const uint32_t column = find_columns({condition.axis})[0];
    std::erase_if(rows, [&](uint32_t row) {
      const StringId value = get_cells(row)[column];
      return ((value == kNoValue ? kEmptyString : value) == condition.value) == condition.is_negated;
    });
  }
  return rows;
}

AxisList concatenate_axes(AxisList axes, const AxisList& more_axes) {
  for (const AxisId axis : more_axes) {
    if (!contains_axis(axes, axis)) axes.push_back(axis);
  }
  return axes;
}

void AxisSpace::add_table(AxisTable table) {
  Relation relation{.cells = std::move(table.cells)};
  std::set<size_t> joined_relations;
  for (const std::string& name : table.column_names) {
    const auto [entry, is_new] = axis_ids_.try_emplace(normalize_axis_name(name), axes_.size());
    if (is_new) {
      axes_.push_back({name});
    } else if (table.is_sheet) {
      joined_relations.insert(axes_[entry->second].relation);
    } else {
      reject_job("axis {} is already defined, as an axis or a table column", quote_text(name));
    }
    relation.axes.push_back(entry->second);
  }
  check_limit(axes_.size(), kMaxSheetColumnCount, "axes and table columns");
  index_rows(table, relation);
  relation.sheet_axes = {relation.axes};
  tables_.emplace_back(std::move(table), relation);
  for (const size_t index : joined_relations) relation = join_relations(std::exchange(relations_[index], {}), relation);
  for (const AxisId axis : relation.axes) axes_[axis].relation = relations_.size();
  relations_.push_back(std::move(relation));
}

std::vector<JobError> AxisSpace::check_join_keys(const GraphData& data) const {
  std::vector<JobError> warnings;
  if (tables_.size() < 2) return warnings;
  std::vector<JoinedSheet> sheets;
  for (const auto& [table, relation] : tables_) sheets.emplace_back(table, relation);
  for (size_t index = 0; index < sheets.size(); ++index) {
    const AxisTable& table = sheets[index].get_table();
    const std::string keys = list_missing_keys(sheets[index], sheets, *this, data);
    if (keys.empty()) continue;
    const JobError problem{fmt::format("{} has no row for {}", table.path, keys), "", {"tables", index}};
    if (!table.is_partial) {
      reject_key(problem.key_path, "{}; correct the sheets, or give this table \"partial = true\"", problem.message);
    }
    warnings.push_back(problem);
  }
  return warnings;
}

std::vector<JobError> AxisSpace::find_unjoined_keys(const std::set<std::string>& used_columns) const {
  std::vector<JobError> warnings;
  if (std::ranges::all_of(axes_, [&](const Axis& axis) { return axis.relation == axes_[0].relation; })) return warnings;
  const auto is_used = [&](AxisId axis) { return used_columns.contains(normalize_axis_name(get_name(axis))); };
  absl::flat_hash_map<StringId, AxisId> used_axis_by_value;
  for (const auto& [table, relation] : tables_) {
    for (size_t column = 0; column < relation.axes.size(); ++column) {
      if (!is_used(relation.axes[column])) continue;
      for (size_t row = 0; row < relation.get_row_count(); ++row)
        used_axis_by_value.emplace(relation.get_cells(row)[column], relation.axes[column]);
    }
  }
  for (size_t index = 0; index < tables_.size(); ++index) {
    const auto& [table, relation] = tables_[index];
    for (size_t column = 0; column < relation.axes.size(); ++column) {
      const AxisId axis = relation.axes[column];
      if (is_used(axis)) continue;
      std::map<AxisId, absl::flat_hash_set<StringId>> shared_values;
      for (size_t row = 0; row < relation.get_row_count(); ++row) {
        const auto entry = used_axis_by_value.find(relation.get_cells(row)[column]);
        if (entry != used_axis_by_value.end() && !are_related(axis, entry->second))
          shared_values[entry->second].insert(entry->first);
      }
      for (const auto& [key, values] : shared_values) {
        if (values.size() < 2 || 2 * values.size() <= relation.get_row_count()) continue;
        warnings.push_back(
            {fmt::format(
                 "column {} of {} has the values of {} but another name, so the sheets are not joined and each row "
                 "is combined with all rows of the other; use one name to join them",
                 quote_text(get_name(axis)), table.path, quote_text(get_name(key))),
             "",
             {"tables", index}});
      }
    }
  }
  return warnings;
}

AxisId AxisSpace::find_axis(std::string_view name) const {
  const auto entry = axis_ids_.find(normalize_axis_name(name));
  if (entry != axis_ids_.end()) return entry->second;
  std::vector<std::string_view> names;
  for (const Axis& axis : axes_) names.push_back(axis.name);
  reject_job("{} is neither in [axes] nor a column of a table{}", quote_text(name), suggest_name(name, names));
}

AxisList AxisSpace::select_related(const AxisList& axes, const AxisList& others) const {
  AxisList related;
  for (const AxisId axis : axes) {
    if (std::ranges::any_of(others, [&](AxisId other) { return are_related(axis, other); })) related.push_back(axis);
  }
  return related;
}

bool AxisSpace::is_value_declared(AxisId axis, std::string_view value) const {
  const std::string column = normalize_axis_name(get_name(axis));
  return std::ranges::any_of(tables_, [&](const auto& entry) {
    const DeclaredValues& values = entry.first.declared_values;
    return values.contains(column) && values.at(column).contains(std::string(value));
  });
}

bool AxisSpace::is_sheet_column(AxisId axis) const {
  return std::ranges::any_of(
      tables_, [&](const auto& entry) { return entry.first.is_sheet && contains_axis(entry.second.axes, axis); });
}

std::string AxisSpace::locate_value(AxisId axis, StringId value) const {
  for (const auto& [table, relation] : tables_) {
    if (!contains_axis(relation.axes, axis)) continue;
    const uint32_t column = relation.find_columns({axis})[0];
    for (size_t row = 0; row < relation.get_row_count(); ++row) {
      if (relation.get_cells(row)[column] == value) return locate_row(table, row);
    }
  }
  return "";
}

std::string format_assignment(const AxisList& axes, const Assignment& assignment, const AxisSpace& space,
                              const GraphData& data) {
  std::vector<std::string> parts;
  for (const AxisId axis : axes)
    parts.push_back(fmt::format("{}={}", space.get_name(axis), quote_text(data.get_string(assignment[axis]))));
  return fmt::format("{}", fmt::join(parts, ", "));
}

Selection::Selection(const AxisSpace& space, const AxisList& bound_axes, const AxisList& target_axes,
                     const RowFilter& filter, const std::vector<RowGroups>* required_groups) {
  for (const AxisId axis : target_axes) {
    if (contains_axis(bound_axes, axis)) continue;
    auto factor = std::ranges::find_if(
        factors_, [&](const Factor& other) { return space.are_related(axis, other.free_axes[0]); });
    if (factor == factors_.end())
      factor = factors_.insert(factor, {.key_axes = space.select_related(bound_axes, {axis})});
    if (!contains_axis(factor->free_axes, axis)) factor->free_axes.push_back(axis);
  }
  for (Factor& factor : factors_) {
    const Relation& relation = space.get_relation(factor.free_axes[0]);
    AxisList axes = factor.key_axes;
    axes.insert(axes.end(), factor.free_axes.begin(), factor.free_axes.end());
    const std::vector<uint32_t> columns = relation.find_columns(axes);
    absl::flat_hash_set<Tuple> distinct_rows;
    std::vector<uint32_t> rows = relation.select_rows(filter);
    if (required_groups != nullptr) {
      for (const RowGroups& groups : *required_groups) groups.remove_other_rows(relation, &rows);
    }
    for (const uint32_t row : rows) {
      const Tuple tuple = select_values(relation.get_cells(row), columns);
      if (std::ranges::count(tuple, kNoValue) > 0) continue;
      if (relation.axes.size() > 1 && !distinct_rows.insert(tuple).second) continue;
      const auto key_end = tuple.begin() + factor.key_axes.size();
      std::vector<StringId>& values = factor.matches[Tuple(tuple.begin(), key_end)];
      values.insert(values.end(), key_end, tuple.end());
    }
  }
}

std::span<const StringId> Selection::Factor::find_values(const Assignment& assignment) const {
  const auto entry = matches.find(select_values(assignment, key_axes));
  return entry == matches.end() ? std::span<const StringId>() : entry->second;
}

uint64_t Selection::count_matches(const Assignment& assignment) const {
  double count = 1;
  for (const Factor& factor : factors_)
    count = std::min(1e18, count * (factor.find_values(assignment).size() / factor.free_axes.size()));
  return count;
}

bool Selection::is_unique() const {
  return std::ranges::all_of(factors_, [](const Factor& factor) {
    return std::ranges::all_of(factor.matches,
                               [&](const auto& entry) { return entry.second.size() == factor.free_axes.size(); });
  });
}

RowGroups::RowGroups(const AxisSpace& space, AxisList key_axes, const RowFilter& filter)
    : key_axes_(std::move(key_axes)) {
  const Relation& relation = space.get_relation(key_axes_[0]);
  const std::vector<uint32_t> key_columns = relation.find_columns(key_axes_);
  common_values_.axes = relation.axes;
  std::vector<StringId>& cells = common_values_.cells;
  for (const uint32_t row : relation.select_rows(filter)) {
    const auto values = relation.get_cells(row);
    const auto [group, is_new] = group_rows_.try_emplace(select_values(values, key_columns), group_rows_.size());
    if (is_new) cells.resize(cells.size() + values.size(), kNoValue);
    for (size_t column = 0; column < values.size(); ++column) {
      StringId& common_value = cells[group->second * values.size() + column];
      if (values[column] == kNoValue || values[column] == common_value) continue;
      common_value = common_value == kNoValue ? values[column] : kSeveralValues;
    }
  }
}

void RowGroups::remove_other_rows(const Relation& relation, std::vector<uint32_t>* rows) const {
  if (!contains_axis(relation.axes, key_axes_[0])) return;
  const std::vector<uint32_t> columns = relation.find_columns(key_axes_);
  std::erase_if(*rows,
                [&](uint32_t row) { return !group_rows_.contains(select_values(relation.get_cells(row), columns)); });
}

void RowGroups::assign_common_values(Assignment* assignment) const {
  const auto values = common_values_.get_cells(group_rows_.at(select_values(*assignment, key_axes_)));
  for (size_t column = 0; column < values.size(); ++column) (*assignment)[common_values_.axes[column]] = values[column];
}

}  // namespace handoff
