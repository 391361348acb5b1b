// Splits the text of a sheet into rows, and checks what sheets with and without a header have in common.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "job/sample_sheet.h"

namespace handoff {

inline constexpr std::string_view kSheetSeparators = ",\t;|";
inline constexpr size_t kMaxHeaderRowCount = 100;  // The header is among this many non-empty rows.

// Removes and returns the first line of `text` with its terminator: LF, CRLF or CR.
std::string_view take_line(std::string_view* text);

// Returns the first non-empty rows, up to one with invalid quotes.
std::vector<SheetRow> parse_first_rows(std::string_view text, char separator);
// Returns all non-empty rows, of which there is at least one. Throws JobError.
std::vector<SheetRow> parse_all_rows(std::string_view text, char separator, const std::string& path);

size_t count_filled_cells(const SheetRow& row);
bool has_number(const SheetRow& row);
// Throws JobError if `row` starts with "#", and may be either a comment or data of a table with `column_count` columns.
bool is_comment_among_data(const SheetRow& row, size_t column_count);
SheetRow select_cells(const SheetRow& row, const std::vector<size_t>& positions);

// Returns the positions of the columns that have a name. Throws JobError.
std::vector<size_t> find_named_columns(const SheetRow& header);
// Folds the spellings of a header cell. Unlike normalize_axis_name, it keeps "CD4+" distinct from "cd4".
std::string normalize_header_cell(std::string_view cell);
// Leaves out the unnamed cells at the end.
std::vector<std::string> normalize_cells(const SheetRow& row);

// Rejects too many rows. Throws JobError.
void check_row_count(std::span<const SheetRow> rows, const std::string& path);

}  // namespace handoff
