// Reads a table whose columns the job names, such as a BED file or a plain list.
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <functional>

#include "job/job_error.h"
#include "job/names.h"
#include "job/sheet_rows.h"
#include "job/summary_rows.h"

namespace handoff {
namespace {

// A value may start with "track" or "browser" too, but has none of the settings that BED puts behind these words.
bool is_bed_header(std::string_view line) {
  if (line.starts_with("track ") || line.starts_with("track\t")) return line.find('=') != line.npos;
  constexpr std::string_view kBrowserLines[] = {"browser position ", "browser hide ",   "browser dense ",
                                                "browser pack ",     "browser squish ", "browser full "};
  return std::ranges::any_of(kBrowserLines, [&](std::string_view start) { return line.starts_with(start); });
}

// A spreadsheet quotes a comment that contains its separator. Without the space after "#", the line may be a value.
bool is_indented_or_quoted_comment(std::string_view line) {
  line.remove_prefix(std::min(line.size(), line.find_first_not_of(' ')));
  if (line.starts_with('"')) {
    const size_t end = line.rfind('"');
    if (end == 0 || line.find_first_not_of(",;\t\r\n ", end + 1) != line.npos) return false;
    line = line.substr(1, end - 1);
    if (absl::StrReplaceAll(std::string(line), {{"\"\"", ""}}).find('"') != std::string::npos) return false;
  }
  return line.starts_with("# ") || line.starts_with("##");
}

// Empties the comments, Excel's "sep=" line and the "track" and "browser" lines of BED. Line numbers stay the same.
std::string remove_comment_lines(std::string_view text) {
  std::string data;
  while (!text.empty()) {
    const std::string_view line = remove_byte_order_mark(take_line(&text));
    const bool is_comment = line.starts_with('#') || is_indented_or_quoted_comment(line);
    data += is_comment || line.starts_with("sep=") || is_bed_header(line) ? " \n" : line;
  }
  return data;
}

// Any separator but a tab may also be part of the last value, so only tabs allow for further cells.
bool has_column_count(const SheetRow& row, size_t column_count, char separator) {
  return row.cells.size() >= column_count &&
         (separator == '\t' ||
          std::all_of(row.cells.begin() + column_count, row.cells.end(), std::mem_fn(&std::string::empty)));
}

// No value has a tab. Otherwise only one separator may give each of the first rows its cells.
char find_separator(std::string_view text, size_t column_count, const std::string& path) {
  std::string splitting_separators;
  std::string valid_separators;
  for (const char separator : std::string_view("\t,;|")) {
    const std::vector<SheetRow> rows = parse_first_rows(text, separator);
    if (std::ranges::none_of(rows, [](const SheetRow& row) { return row.cells.size() > 1; })) continue;
    if (separator == '\t') return separator;
    const bool is_valid =
        std::ranges::all_of(rows, [&](const SheetRow& row) { return has_column_count(row, column_count, separator); });
    if (is_valid) valid_separators += separator;
    // Semicolons and "|" also occur in the values of a table with one column, such as sequence names.
    if (column_count > 1 || separator == ',') splitting_separators += separator;
    if (valid_separators.size() < 2) continue;
    reject_at(
        format_location(path, rows[0].line),
        "both \"{}\" and \"{}\" may separate the cells; save the file with tabs, or put the values in double quotes",
        valid_separators[0], valid_separators[1]);
  }
  return (valid_separators + splitting_separators + '\t')[0];
}

size_t count_column_names(const SheetRow& row, const std::vector<std::string>& names) {
  size_t name_count = 0;
  for (size_t index = 0; index < names.size(); ++index)
    name_count += normalize_header_cell(row.cells[index]) == names[index];
  return name_count;
}

// Replaces each run of digits with "0".
std::string mask_numbers(std::string_view text) {
  std::string masked;
  for (const char character : text) {
    if (!absl::ascii_isdigit(character)) {
      masked += character;
    } else if (!masked.ends_with('0')) {
      masked += '0';
    }
  }
  return masked;
}

// Returns whether the first cells of the first row and of a later row differ only in numbers, as S1 and S12 do.
bool is_first_row_in_series(const std::vector<SheetRow>& rows) {
  const std::string& first_cell = rows[0].cells[0];
  const std::string masked = mask_numbers(first_cell);
  return std::ranges::any_of(
      rows, [&](const SheetRow& row) { return row.cells[0] != first_cell && mask_numbers(row.cells[0]) == masked; });
}

// Rejects a first row that may be a title or a header with other names than `names`. `rows` have the named columns, and
// `has_first_row_number` also covers the ignored ones.
void check_first_row_is_data(const std::vector<SheetRow>& rows, const std::vector<std::string>& names,
                             bool has_first_row_number, const std::string& path) {
  const size_t name_count = count_column_names(rows[0], names);
  if (name_count == names.size()) return;
  const size_t numeric_row_count = std::ranges::count_if(rows, has_number);
  const bool is_text_above_numbers = !has_number(rows[0]) && 2 * numeric_row_count >= rows.size();
  if (name_count == 0 && !is_text_above_numbers && (has_first_row_number || is_first_row_in_series(rows))) return;
  reject_at(format_location(path, rows[0].line),
            "the row that starts with {} may be a header, a title or data; if it is data, add header = false beside "
            "\"columns\", and otherwise delete it or put \"#\" before it",
            quote_text(rows[0].cells[0]));
}

// Removes the rows that have exactly the names of the columns. In a list, such a row may also be a value, unless it is
// the first one or a copy of it.
void remove_headers(const std::vector<std::string>& names, bool is_first_row_data, const std::string& path,
                    std::vector<SheetRow>* rows) {
  const std::string first_cell = rows->front().cells[0];
  std::erase_if(*rows, [&](const SheetRow& row) {
    if (count_column_names(row, names) < names.size()) return false;
    if (names.size() > 1 || (!is_first_row_data && row.cells[0] == first_cell)) return true;
    reject_at(format_location(path, row.line), "{} may be a value or a header; delete the row, or rename the column",
              quote_text(row.cells[0]));
  });
}

}  // namespace

SampleSheet parse_headerless_table(std::string_view text, const std::string& path,
                                   const std::vector<std::string_view>& column_names, bool is_first_row_data) {
  const SheetRow header{.cells = {column_names.begin(), column_names.end()}};
  const std::vector<size_t> positions = find_named_columns(header);
  const std::string data = remove_comment_lines(text);
  const char separator = find_separator(data, column_names.size(), path);
  SampleSheet sheet{select_cells(header, positions), parse_all_rows(data, separator, path)};
  std::erase_if(sheet.rows, [&](const SheetRow& row) {
    return locate_errors([&](const KeyPath&) { return format_location(path, row.line); },
                         [&] { return is_comment_among_data(row, column_names.size()); });
  });
  if (sheet.rows.empty()) reject_at(format_location(path, 1), "the sheet has only comments");
  const bool has_first_row_number = has_number(sheet.rows[0]);
  for (SheetRow& row : sheet.rows) {
    if (row.cells.size() < column_names.size()) {
      reject_at(format_location(path, row.line),
                "the row has {} cells, but \"columns\" names {}; separate the cells with tabs or commas",
                row.cells.size(), column_names.size());
    }
    if (!has_column_count(row, column_names.size(), separator)) {
      reject_at(format_location(path, row.line),
                "the row has {} cells, but \"columns\" names {}; put a value that contains \"{}\" in double quotes, or "
                "add \"\" to \"columns\" for each cell to ignore",
                row.cells.size(), column_names.size(), separator);
    }
    check_ignored_label(row, positions, path);
    row = select_cells(row, positions);
  }
  const std::vector<std::string> names = normalize_cells(sheet.header);
  if (!is_first_row_data) check_first_row_is_data(sheet.rows, names, has_first_row_number, path);
  remove_headers(names, is_first_row_data, path, &sheet.rows);
  if (sheet.rows.empty()) reject_at(format_location(path, 1), "the sheet has no rows below its header");
  check_row_count(sheet.rows, path);
  return sheet;
}

}  // namespace handoff
