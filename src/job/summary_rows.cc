#include "job/summary_rows.h"

#include <algorithm>
#include <optional>

#include "job/job_error.h"

namespace handoff {
namespace {

// Returns the index of the first filled cell of `row`, if that cell is a summary label.
std::optional<size_t> find_summary_label(const SheetRow& row) {
  constexpr std::string_view kLabels[] = {"total", "totals",  "subtotal", "grand_total",
                                          "sum",   "average", "mean",     "median"};
  const auto cell = std::ranges::find_if_not(row.cells, &std::string::empty);
  if (cell == row.cells.end() || std::ranges::count(kLabels, normalize_axis_name(*cell)) == 0) return std::nullopt;
  return cell - row.cells.begin();
}

}  // namespace

void check_summary_rows(const SampleSheet& sheet, const DeclaredValues& values, const std::string& path) {
  for (const auto& [column, listed] : values) {
    if (std::ranges::count(sheet.header.cells, column, normalize_axis_name) > 0) continue;
    reject_job("\"values\" names {}, which is not a column of {}{}", quote_text(column), path,
               suggest_name(column, {sheet.header.cells.begin(), sheet.header.cells.end()}));
  }
  for (const SheetRow& row : sheet.rows) {
    const std::optional<size_t> index = find_summary_label(row);
    if (!index) continue;
    const std::string& column = sheet.header.cells[*index];
    const std::string& label = row.cells[*index];
    const auto declared = values.find(normalize_axis_name(column));
    if (declared != values.end() && declared->second.contains(label)) continue;
    reject_at(format_location(path, row.line),
              "the row starts with {}, so it may be a summary; delete it, or if it is data, {}", quote_text(label),
              describe_declaration(column, label));
  }
}

void check_ignored_label(const SheetRow& row, const std::vector<size_t>& positions, const std::string& path) {
  const std::optional<size_t> index = find_summary_label(row);
  if (!index || std::ranges::binary_search(positions, *index)) return;
  reject_at(format_location(path, row.line),
            "the row starts with {} in a column without a name, so it may be a summary; delete it, or if it is data, "
            "name that column",
            quote_text(row.cells[*index]));
}

std::string describe_declaration(std::string_view column, std::string_view value) {
  return fmt::format(R"(write its element of "tables" as {{ path = ..., values = {{ {} = [{}] }} }})",
                     normalize_axis_name(column), quote_text(value));
}

}  // namespace handoff
