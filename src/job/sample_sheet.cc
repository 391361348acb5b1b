#include "job/sample_sheet.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <csv.h>

#include <algorithm>
#include <functional>
#include <map>
#include <span>

#include "job/job_error.h"
#include "job/job_limits.h"
#include "job/names.h"

namespace handoff {
namespace {

constexpr char kSeparators[] = {',', '\t', ';', '|'};
constexpr size_t kMaxHeaderRowCount = 100;  // The header is among this many non-empty rows.
constexpr size_t kMaxSectionCount = 1000;
constexpr std::string_view kPadding = ",\t;|\" \r\n\u00a0\ufeff";  // The bytes of empty cells and rows.

size_t count_filled_cells(const SheetRow& row) { return row.cells.size() - std::ranges::count(row.cells, ""); }

// Removes and returns the first line of `text` with its terminator: LF, CRLF or CR.
std::string_view take_line(std::string_view* text) {
  const size_t end = std::min(text->find_first_of("\r\n"), text->size());
  const std::string_view line = text->substr(0, end + (text->substr(end).starts_with("\r\n") ? 2 : 1));
  text->remove_prefix(line.size());
  return line;
}

struct CsvRows {
  std::vector<SheetRow> rows;  // Without empty ones.
  uint32_t error_line = 0;     // The first line of a row with invalid quotes, at which parsing stopped.
};

CsvRows parse_rows(std::string_view text, char separator, size_t max_row_count) {
  struct State {
    CsvRows result;
    SheetRow row;
  } state;
  const auto add_cell = [](void* bytes, size_t size_bytes, void* state) {
    std::vector<std::string>& cells = static_cast<State*>(state)->row.cells;
    if (cells.size() <= kMaxSheetColumnCount) cells.emplace_back(trim_text({static_cast<char*>(bytes), size_bytes}));
  };
  const auto finish_row = [](int, void* pointer) {
    auto& [result, row] = *static_cast<State*>(pointer);
    if (count_filled_cells(row) > 0) result.rows.push_back(std::move(row));
    row = {};
  };
  csv_parser parser;
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(&parser, separator);
  bool is_valid = true;
  for (uint32_t line_number = 1; is_valid && !text.empty() && state.result.rows.size() < max_row_count; ++line_number) {
    const std::string_view line = take_line(&text);
    if (state.row.line == 0) state.row.line = line_number;
    is_valid = csv_parse(&parser, line.data(), line.size(), add_cell, finish_row, &state) == line.size();
  }
  if (!is_valid || csv_fini(&parser, add_cell, finish_row, &state) != 0) state.result.error_line = state.row.line;
  csv_free(&parser);
  return std::move(state.result);
}

void check_encoding(std::string_view text, const std::string& path) {
  for (uint32_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = take_line(&text);
    if (line.find('\0') != line.npos || !is_valid_utf8(line)) {
      reject_at(format_location(path, line_number), "the sheet is not UTF-8 text; save it as \"CSV UTF-8\"");
    }
  }
}

struct Layout {
  char separator = kSeparators[0];
  size_t header_index = 0;
};

Layout detect_layout(std::string_view text, const std::set<std::string>& expected_columns) {
  Layout best_layout;
  std::pair<size_t, size_t> best_score;
  for (const char separator : kSeparators) {
    const std::vector<SheetRow> rows = parse_rows(text, separator, kMaxHeaderRowCount).rows;
    for (size_t index = 0; index < rows.size(); ++index) {
      const size_t match_count = std::ranges::count_if(rows[index].cells, [&](const std::string& cell) {
        return expected_columns.contains(normalize_axis_name(cell));
      });
      const std::pair score(match_count, count_filled_cells(rows[index]));
      if (score <= best_score) continue;
      best_score = score;
      best_layout = {separator, index};
    }
  }
  return best_layout;
}

struct Section {
  std::string_view name;
  uint32_t line = 0;  // That of the name.
  std::string_view text;
};

// Returns NAME if the only filled cell of `line` is [NAME], and otherwise "".
std::string_view parse_section_name(std::string_view line) {
  line.remove_prefix(std::min(line.find_first_not_of(kPadding), line.size()));
  if (!line.starts_with('[')) return "";
  line = line.substr(1, line.find_last_not_of(kPadding));
  if (!line.ends_with(']') || line.find_first_of("],\t;|") != line.size() - 1) return "";
  return trim_text(line.substr(0, line.size() - 1));
}

std::vector<Section> split_sections(std::string_view text) {
  std::vector<Section> sections;
  bool is_in_quotes = false;
  for (uint32_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = take_line(&text);
    if (const std::string_view name = parse_section_name(line); !name.empty() && !is_in_quotes) {
      sections.push_back({name, line_number, text.substr(0, 0)});
      check_limit(sections.size(), kMaxSectionCount, "or more sections of a sheet");
    } else if (!sections.empty()) {
      sections.back().text = {sections.back().text.begin(), line.end()};
    }
    is_in_quotes ^= std::ranges::count(line, '"') % 2 != 0;
  }
  return sections;
}

// These sections of an Illumina sample sheet hold no table. `name` is normalized.
bool is_settings_section(std::string_view name) {
  return name == "header" || name == "reads" || name == "manifests" || name.ends_with("settings");
}

// Returns the positions of the columns that have a name.
std::vector<size_t> find_named_columns(const SheetRow& header) {
  check_limit(header.cells.size(), kMaxSheetColumnCount, "or more columns");
  std::vector<size_t> positions;
  std::map<std::string, size_t> positions_by_name;
  for (size_t position = 0; position < header.cells.size(); ++position) {
    const std::string name = normalize_axis_name(header.cells[position]);
    if (name.empty()) continue;
    if (const auto [entry, is_new] = positions_by_name.emplace(name, position); !is_new) {
      reject_job("columns {} and {} are both named {}", entry->second + 1, position + 1, quote_text(name));
    }
    positions.push_back(position);
  }
  if (positions.empty()) reject_job("the header has no column name with an ASCII letter or digit");
  return positions;
}

bool has_only_number_characters(const std::string& cell) {
  return cell.find_first_not_of("0123456789.,+-eE% ") == cell.npos;
}

bool is_summary_label(std::string_view cell) {
  constexpr std::string_view kLabels[] = {"total", "totals", "subtotal", "grand_total", "sum", "average", "mean"};
  return std::ranges::count(kLabels, normalize_axis_name(cell)) > 0;
}

// Rejects a row whose first filled cell is a label such as "Total", if it has fewer filled cells than another row, or
// if it is the last row, has the only such label and has only numbers besides.
void check_no_summary(std::span<const SheetRow> rows, const std::string& path) {
  size_t max_filled_count = 0;
  for (const SheetRow& row : rows) max_filled_count = std::max(max_filled_count, count_filled_cells(row));
  size_t label_count = 0;
  for (const SheetRow& row : rows) {
    const auto label = std::ranges::find_if_not(row.cells, &std::string::empty);
    if (label == row.cells.end() || !is_summary_label(*label)) continue;
    if (count_filled_cells(row) < max_filled_count) {
      reject_at(format_location(path, row.line),
                "the row starts with {} and has empty cells, so it may be a summary; delete it or fill its cells",
                quote_text(*label));
    }
    if (++label_count == 1 && &row == &rows.back() && rows.size() > 1 &&
        std::all_of(label + 1, row.cells.end(), has_only_number_characters)) {
      reject_at(
          format_location(path, row.line),
          "the row starts with {} and is the last one, so it may be a summary; delete it, or move it up if it is data",
          quote_text(*label));
    }
  }
}

// Folds the spellings of a header cell. Unlike normalize_axis_name, it keeps "CD4+" distinct from "cd4".
std::string normalize_header_cell(std::string_view cell) {
  cell = remove_byte_order_mark(cell);
  std::string name(cell.substr(std::min(cell.find_first_not_of("# "), cell.size())));
  std::erase(name, '"');  // The quotes of a cell remain after a byte order mark.
  absl::AsciiStrToLower(&name);
  std::ranges::replace_if(
      name, [](char character) { return character == ' ' || character == '-' || character == '.'; }, '_');
  return name;
}

// Leaves out the unnamed cells at the end.
std::vector<std::string> normalize_cells(const SheetRow& row) {
  std::vector<std::string> names;
  for (const std::string& cell : row.cells) names.push_back(normalize_header_cell(cell));
  while (!names.empty() && names.back().empty()) names.pop_back();
  return names;
}

// The header of an appended sheet may have a byte order mark or another letter case. Rejects one with another order.
bool is_repeated_header(const SheetRow& row, const std::vector<std::string>& column_names) {
  if (std::ranges::count(column_names, normalize_header_cell(row.cells[0])) == 0) return false;
  const std::vector<std::string> names = normalize_cells(row);
  if (names != column_names && std::ranges::is_permutation(names, column_names))
    reject_job("the row repeats the header in another order; give all rows the same order of columns");
  return names == column_names;
}

// Returns whether `row` has a cell for each of the first `column_count` columns, and no filled cell beyond the
// header's.
bool fits_header(const SheetRow& row, const SheetRow& header, size_t column_count) {
  const auto is_filled = [](const std::string& cell) { return !cell.empty(); };
  const size_t header_width = header.cells.rend() - std::find_if(header.cells.rbegin(), header.cells.rend(), is_filled);
  return row.cells.size() >= column_count &&
         std::none_of(row.cells.begin() + std::min(header_width, row.cells.size()), row.cells.end(), is_filled);
}

// Rejects a row above the header that has the shape of the data, as in a sheet that was sorted with its header.
// `min_filled_count` is the least number of filled cells in a data row, and `has_spaces_in_keys` is whether a value of
// the first column has a space.
void check_title(const SheetRow& row, const SheetRow& header, size_t column_count, size_t min_filled_count,
                 bool has_spaces_in_keys) {
  const std::string& text = *std::ranges::find_if_not(row.cells, &std::string::empty);
  if (text.starts_with('#') || text.starts_with("sep=") || text.ends_with(':') ||
      !fits_header(row, header, column_count))
    return;
  const size_t filled_count = count_filled_cells(row);
  const bool is_phrase = !has_spaces_in_keys && text.find(' ') != text.npos;
  if (filled_count == 1 ? is_phrase || min_filled_count > 1 : 2 * filled_count < min_filled_count) return;
  reject_job(
      "the row that starts with {} is above the header on line {}, so it may be a title or data; move it below "
      "the header, or put \"#\" before it",
      quote_text(text), header.line);
}

// Returns false for a comment or a repeated header.
bool check_data_row(const SheetRow& row, const SheetRow& header, const std::vector<std::string>& column_names,
                    size_t column_count) {
  if (is_repeated_header(row, column_names)) {
    if (column_count == 1 && remove_byte_order_mark(row.cells[0]) != header.cells[0]) {
      reject_job("{} may be a value or a repeated header; delete the row, or rename the column",
                 quote_text(row.cells[0]));
    }
    return false;
  }
  if (row.cells[0].starts_with('#')) {
    if (column_count > 1 && count_filled_cells(row) == 1) return false;
    reject_job("the row starts with {}, so it may be data or a comment; delete the row or the \"#\"",
               quote_text(row.cells[0]));
  }
  if (!fits_header(row, header, column_count)) {
    reject_job("the row has {} cells, but the header on line {} names {} columns{}", row.cells.size(), header.line,
               column_count,
               row.cells.size() < column_count ? "" : "; put a value that contains the separator in double quotes");
  }
  return true;
}

SheetRow select_cells(SheetRow row, const std::vector<size_t>& positions) {
  for (size_t index = 0; index < positions.size(); ++index) row.cells[index].swap(row.cells[positions[index]]);
  row.cells.resize(positions.size());
  return row;
}

// Returns all non-empty rows, of which there is at least one.
std::vector<SheetRow> parse_all_rows(std::string_view text, char separator, const std::string& path) {
  auto [rows, error_line] = parse_rows(text, separator, kMaxTaskCount + 1);
  if (error_line != 0) {
    reject_at(format_location(path, error_line),
              "unbalanced double quote; put the whole cell in double quotes and double those inside it");
  }
  if (rows.size() > kMaxTaskCount)
    reject_at(format_location(path, 1), "{} or more rows exceed the limit of {}", rows.size(), kMaxTaskCount);
  if (rows.empty()) reject_at(format_location(path, 1), "the sheet is empty");
  return std::move(rows);
}

// Empties the comments, Excel's "sep=" line and the "track" and "browser" lines of BED. Line numbers stay the same.
std::string remove_comment_lines(std::string_view text) {
  std::string data;
  while (!text.empty()) {
    const std::string_view line = remove_byte_order_mark(take_line(&text));
    const bool is_track = line.starts_with("track ") || (line.starts_with("track\t") && line.find('=') != line.npos);
    data +=
        line.starts_with('#') || is_track || line.starts_with("sep=") || line.starts_with("browser ") ? " \n" : line;
  }
  return data;
}

// Semicolons and "|" also occur in the values of a table with one column, such as sequence names.
char detect_headerless_separator(std::string_view text, size_t column_count) {
  for (const char separator : std::string_view(column_count == 1 ? "\t," : "\t,;|")) {
    const std::vector<SheetRow> rows = parse_rows(text, separator, kMaxHeaderRowCount).rows;
    if (std::ranges::any_of(rows, [](const SheetRow& row) { return row.cells.size() > 1; })) return separator;
  }
  return '\t';
}

bool has_number(const SheetRow& row) {
  return std::ranges::any_of(row.cells, [](const std::string& cell) {
    return has_only_number_characters(cell) && std::ranges::any_of(cell, absl::ascii_isdigit);
  });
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

}  // namespace

std::string normalize_axis_name(std::string_view name) {
  std::string normalized;
  bool is_after_gap = false;
  for (const char character : name) {
    const bool is_word_character = absl::ascii_isalnum(character) || character == '_';
    if (is_word_character && is_after_gap && !normalized.empty()) normalized += '_';
    if (is_word_character) normalized += absl::ascii_tolower(character);
    is_after_gap = !is_word_character;
  }
  return normalized;
}

std::string normalize_value(std::string_view value) {
  if (value.ends_with(".0")) value.remove_suffix(2);
  return absl::AsciiStrToLower({value.data(), value.size()});
}

std::string extract_table_text(std::string_view text, const std::string& path, std::optional<std::string_view> name) {
  text = remove_byte_order_mark(text);
  check_encoding(text, path);
  std::vector<Section> sections = split_sections(text);
  if (sections.empty()) {
    if (name) reject_job("\"section\" is set, but {} has no [Section] lines", path);
    return std::string(text);
  }
  const Section& first = sections[0];
  const bool has_rows_above =
      std::string_view(text.begin(), first.name.begin()).find_first_not_of(std::string(kPadding) + '[') != text.npos;
  if (!name && has_rows_above && normalize_axis_name(first.name) != "header") {
    reject_at(format_location(path, first.line),
              "[{}] may be a value or start a section; delete the row, or set \"section\"", first.name);
  }
  std::vector<std::string> names;
  for (const Section& section : sections) names.push_back(quote_text(section.name));
  std::erase_if(sections, [&](const Section& section) {
    const std::string normalized = normalize_axis_name(section.name);
    return name ? normalized != normalize_axis_name(*name) : is_settings_section(normalized);
  });
  if (sections.size() != 1) {
    reject_job("{} has {} {}; set \"section\" to one of its sections: {}", path, sections.size(),
               name ? "sections named " + quote_text(*name) : "tables", absl::StrJoin(names, ", "));
  }
  return std::string(sections[0].line, '\n').append(sections[0].text);
}

SampleSheet parse_sample_sheet(std::string_view text, const std::string& path,
                               const std::set<std::string>& expected_columns) {
  const Layout layout = detect_layout(text, expected_columns);
  std::vector<SheetRow> rows = parse_all_rows(text, layout.separator, path);
  uint32_t line = 1;
  return locate_errors([&](const KeyPath&) { return format_location(path, line); },
                       [&] {
                         const SheetRow& header = rows[layout.header_index];
                         line = header.line;
                         const std::vector<size_t> positions = find_named_columns(header);
                         const std::vector<std::string> column_names = normalize_cells(header);
                         SampleSheet sheet{select_cells(header, positions)};
                         const size_t column_count = positions.back() + 1;
                         size_t min_filled_count = SIZE_MAX;
                         bool has_spaces_in_keys = false;
                         for (SheetRow& row : std::span(rows).subspan(layout.header_index + 1)) {
                           line = row.line;
                           if (!check_data_row(row, header, column_names, column_count)) continue;
                           min_filled_count = std::min(min_filled_count, count_filled_cells(row));
                           sheet.rows.push_back(select_cells(std::move(row), positions));
                           has_spaces_in_keys |= sheet.rows.back().cells[0].find(' ') != std::string::npos;
                         }
                         if (sheet.rows.empty()) reject_job("the sheet has no rows below its header");
                         for (const SheetRow& row : std::span(rows).first(layout.header_index)) {
                           line = row.line;
                           check_title(row, header, column_count, min_filled_count, has_spaces_in_keys);
                         }
                         check_no_summary(sheet.rows, path);
                         return sheet;
                       });
}

SampleSheet parse_headerless_table(std::string_view text, const std::string& path,
                                   const std::vector<std::string_view>& column_names, bool is_first_row_data) {
  const SheetRow header{.cells = {column_names.begin(), column_names.end()}};
  const std::vector<size_t> positions = find_named_columns(header);
  const std::string data = remove_comment_lines(text);
  const char separator = detect_headerless_separator(data, column_names.size());
  SampleSheet sheet{select_cells(header, positions), parse_all_rows(data, separator, path)};
  const bool has_first_row_number = has_number(sheet.rows[0]);
  for (SheetRow& row : sheet.rows) {
    if (row.cells.size() < column_names.size()) {
      reject_at(format_location(path, row.line),
                "the row has {} cells, but \"columns\" names {}; separate the cells with tabs or commas",
                row.cells.size(), column_names.size());
    }
    // Any separator but a tab may also be part of the last value.
    if (separator != '\t' &&
        !std::all_of(row.cells.begin() + column_names.size(), row.cells.end(), std::mem_fn(&std::string::empty))) {
      reject_at(format_location(path, row.line),
                "the row has {} cells, but \"columns\" names {}; put a value that contains \"{}\" in double quotes, or "
                "add \"\" to \"columns\" for each cell to ignore",
                row.cells.size(), column_names.size(), separator);
    }
    row = select_cells(std::move(row), positions);
  }
  const std::vector<std::string> names = normalize_cells(sheet.header);
  if (!is_first_row_data) check_first_row_is_data(sheet.rows, names, has_first_row_number, path);
  std::erase_if(sheet.rows, [&](const SheetRow& row) { return count_column_names(row, names) == names.size(); });
  if (sheet.rows.empty()) reject_at(format_location(path, 1), "the sheet has no rows below its header");
  check_no_summary(sheet.rows, path);
  return sheet;
}

}  // namespace handoff
