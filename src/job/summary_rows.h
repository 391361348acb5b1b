// Refuses the rows of a sheet that have a label such as "Total". Nothing else tells a summary from a sample.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "job/sample_sheet.h"

namespace handoff {

// The key `values` of a table, by normalized column name.
using DeclaredValues = std::map<std::string, std::set<std::string>>;

// Rejects a row with a summary label in its first filled cell or in a column of `axis_names`, unless `values` lists it
// for that column. Also rejects a column of `values` that the sheet lacks. Throws JobError.
void check_summary_rows(const SampleSheet& sheet, const std::set<std::string>& axis_names, const DeclaredValues& values,
                        const std::string& path);

// Rejects `row` if it starts with a summary label in a column outside `positions`, which the sheet drops. Throws
// JobError.
void check_ignored_label(const SheetRow& row, const std::vector<size_t>& positions, const std::string& path);

// Returns the advice to list `value` of `column` in `values`.
std::string describe_declaration(std::string_view column, std::string_view value);

}  // namespace handoff
