// Reads sample sheets as spreadsheets save them and as people type them.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace handoff {

struct SheetRow {
  uint32_t line = 0;
  std::vector<std::string> cells;  // Trimmed UTF-8 text.
  bool follows_empty_row = false;
};

// Has at least one row, and every row has one cell per column. Columns without a name are left out.
struct SampleSheet {
  SheetRow header;
  std::vector<SheetRow> rows;
};

// The form in which axis and column names are compared: lower case, with one underscore for each run of characters that
// are not letters, digits or underscores, except at the ends. "Sample ID" becomes "sample_id".
std::string normalize_axis_name(std::string_view name);

// Checks the encoding of a file, and returns the text of its table for one of the next two functions. In a file with
// [Section] lines, that is the section `name`, or without a name the only one that is not of Illumina's settings. Line
// numbers stay the same. Throws JobError.
std::string extract_table_text(std::string_view text, const std::string& path, std::optional<std::string_view> name);

// Whether one of the first rows has one of `known_columns`, which are normalized.
bool has_known_column(std::string_view text, const std::set<std::string>& known_columns);

// Returns the only valid reading whose header has one of `known_columns`. If no row has one, the widest row stands for
// the header, so that the caller can name the sheet's columns in its error. Throws JobError.
SampleSheet parse_sample_sheet(std::string_view text, const std::string& path,
                               const std::set<std::string>& known_columns);

// Reads a table without a header row, such as BED, whose first cells are `column_names`. Unless
// `is_first_row_data` is set, rejects a first row that may be a title or another header. Throws JobError.
SampleSheet parse_headerless_table(std::string_view text, const std::string& path,
                                   const std::vector<std::string_view>& column_names, bool is_first_row_data);

// Gives spellings of one value, such as "Tumor" and "tumor" or "1.0" and "1", the same text. Only for diagnostics.
std::string normalize_value(std::string_view value);

}  // namespace handoff
