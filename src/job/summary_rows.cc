#include "job/summary_rows.h"

#include <algorithm>

#include "job/job_error.h"
#include "job/names.h"
#include "job/sheet_rows.h"

namespace handoff {
namespace {

// Whether `cell` is a label such as "Sub-total", or a phrase with one as a word, such as "Batch 1 Total".
bool is_summary_label(std::string_view cell) {
  constexpr std::string_view kLabels[] = {"total", "totals",  "subtotal", "grandtotal",
                                          "sum",   "average", "mean",     "median"};
  return std::ranges::any_of(split_text(cell, ' '), [&](std::string_view word) {
    std::string letters = normalize_axis_name(word);
    std::erase(letters, '_');
    return std::ranges::count(kLabels, letters) > 0;
  });
}

size_t find_first_filled_cell(const SheetRow& row) {
  return std::ranges::find_if_not(row.cells, &std::string::empty) - row.cells.begin();
}

}  // namespace

void check_summary_rows(const SampleSheet& sheet, const std::set<std::string>& axis_names, const DeclaredValues& values,
                        const std::string& path) {
  for (const auto& [column, listed] : values) {
    if (std::ranges::count(sheet.header.cells, column, normalize_axis_name) > 0) continue;
    reject_job("\"values\" names {}, which is not a column of {}{}", quote_text(column), path,
               suggest_name(column, {sheet.header.cells.begin(), sheet.header.cells.end()}));
  }
  const std::vector<std::string> columns = normalize_cells(sheet.header);
  for (const SheetRow& row : sheet.rows) {
    const size_t first_index = find_first_filled_cell(row);
    for (size_t index = first_index; index < row.cells.size(); ++index) {
      const std::string& cell = row.cells[index];
      if ((index != first_index && !axis_names.contains(columns[index])) || !is_summary_label(cell)) continue;
      const auto declared = values.find(columns[index]);
      if (declared != values.end() && declared->second.contains(cell)) continue;
      reject_at(format_location(path, row.line),
                "the row {} {}, so it may be a summary; delete it, or if it is data, {}",
                index == first_index ? "starts with" : "has " + columns[index] + " =", quote_text(cell),
                describe_declaration(columns[index], cell));
    }
  }
}

void check_ignored_label(const SheetRow& row, const std::vector<size_t>& positions, const std::string& path) {
  const size_t index = find_first_filled_cell(row);
  if (index == row.cells.size() || std::ranges::binary_search(positions, index) || !is_summary_label(row.cells[index]))
    return;
  reject_at(format_location(path, row.line),
            "the row starts with {} in a column without a name, so it may be a summary; delete it, or if it is data, "
            "name that column",
            quote_text(row.cells[index]));
}

std::string describe_declaration(std::string_view column, std::string_view value) {
  return fmt::format(R"(write its element of "tables" as {{ path = ..., values = {{ {} = [{}] }} }})",
                     normalize_axis_name(column), quote_text(value));
}

}  // namespace handoff
