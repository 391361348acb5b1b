#include "job/sheet_rows.h"

#include <absl/strings/ascii.h>
#include <csv.h>

#include <algorithm>
#include <map>

#include "job/job_error.h"
#include "job/job_limits.h"
#include "job/names.h"

namespace handoff {
namespace {

class RowParser {
 public:
  explicit RowParser(char separator) : separator_(separator) {
    csv_init(&parser_, 0);
    csv_set_delim(&parser_, separator);
  }
  RowParser(const RowParser&) = delete;
  RowParser& operator=(const RowParser&) = delete;
  ~RowParser() { csv_free(&parser_); }

  // Returns the error at which parsing stopped, or nullptr.
  const char* parse_rows(std::string_view text, size_t max_row_count) {
    constexpr const char* kUnbalancedQuote =
        "unbalanced double quote; put the whole cell in double quotes and double those inside it";
    std::string_view first_line;
    for (uint32_t line_number = 1; !text.empty() && rows_.size() < max_row_count; ++line_number) {
      const std::string_view line = remove_byte_order_mark(take_line(&text));
      if (row_.line == 0) {
        row_.line = line_number;
        first_line = line;
      }
      const bool is_first_line = row_.line == line_number;
      if (is_first_line && line.starts_with('#') && !is_whole_row(line)) {
        std::string comment(line);
        std::erase(comment, '"');
        parse_line(comment);
      } else if (!parse_line(line)) {
        return kUnbalancedQuote;
      }
      if (parser_.quoted != 0) continue;
      // Between two ditto marks, whole rows would become one cell.
      const auto has_all_cells = [&](std::string_view physical_line) {
        return std::ranges::count(physical_line, separator_) + 1 >= std::ssize(row_.cells);
      };
      if (!is_first_line && has_all_cells(first_line) && has_all_cells(line)) {
        return "double quotes join this line and the next into one row, but each may also be a row of its own; replace "
               "a ditto mark with its value, or remove the line break from the cell";
      }
      const bool is_empty = count_filled_cells(row_) == 0;
      if (!is_empty && !is_markdown_rule(row_)) rows_.push_back(std::move(row_));
      row_ = {.follows_empty_row = is_empty};
    }
    return parser_.quoted != 0 ? kUnbalancedQuote : nullptr;
  }

  uint32_t get_error_line() const { return row_.line; }
  std::vector<SheetRow> take_rows() { return std::move(rows_); }

 private:
  // Whether `row` is the line below the header of a Markdown table, such as "--- | :---:".
  static bool is_markdown_rule(const SheetRow& row) {
    return std::ranges::all_of(row.cells, [](const std::string& cell) {
      return cell.empty() || (cell.find("---") != cell.npos && cell.find_first_not_of("-:| ") == cell.npos);
    });
  }

  bool is_whole_row(std::string_view line) const {
    RowParser parser(separator_);
    return parser.parse_line(line) && parser.parser_.quoted == 0;
  }

  // A double quote is special only in a cell that starts with one, so only there is libcsv strict about it.
  bool parse_line(std::string_view line) {
    const bool has_terminator = line.ends_with('\n') || line.ends_with('\r');
    while (!line.empty()) {
      const bool is_quote = line[0] == '"';
      const std::string_view part = line.substr(0, is_quote ? 1 : line.find('"'));
      if (!parse_text(part, /*is_strict=*/!is_quote || parser_.quoted != 0)) return false;
      line.remove_prefix(part.size());
    }
    return has_terminator || parse_text("\n", /*is_strict=*/true);
  }

  bool parse_text(std::string_view text, bool is_strict) {
    const auto add_cell = [](void* bytes, size_t size_bytes, void* row) {
      std::vector<std::string>& cells = static_cast<SheetRow*>(row)->cells;
      if (cells.size() <= kMaxSheetColumnCount) cells.emplace_back(trim_text({static_cast<char*>(bytes), size_bytes}));
    };
    csv_set_opts(&parser_, is_strict ? CSV_STRICT : 0);
    return csv_parse(&parser_, text.data(), text.size(), add_cell, nullptr, &row_) == text.size();
  }

  const char separator_;
  csv_parser parser_;
  SheetRow row_;
  std::vector<SheetRow> rows_;  // Without empty ones.
};

bool has_only_number_characters(const std::string& cell) {
  return cell.find_first_not_of("0123456789.,+-eE% ") == cell.npos;
}

}  // namespace

std::string_view take_line(std::string_view* text) {
  const size_t end = std::min(text->find_first_of("\r\n"), text->size());
  const std::string_view line = text->substr(0, end + (text->substr(end).starts_with("\r\n") ? 2 : 1));
  text->remove_prefix(line.size());
  return line;
}

std::vector<SheetRow> parse_first_rows(std::string_view text, char separator) {
  RowParser parser(separator);
  parser.parse_rows(text, kMaxHeaderRowCount);
  return parser.take_rows();
}

std::vector<SheetRow> parse_all_rows(std::string_view text, char separator, const std::string& path) {
  constexpr size_t kMaxRowCount = kMaxTaskCount + kMaxHeaderRowCount;
  RowParser parser(separator);
  if (const char* error = parser.parse_rows(text, kMaxRowCount + 1))
    reject_at(format_location(path, parser.get_error_line()), "{}", error);
  std::vector<SheetRow> rows = parser.take_rows();
  if (rows.size() > kMaxRowCount)
    reject_at(format_location(path, 1), "{} or more rows exceed the limit of {}", rows.size(), kMaxTaskCount);
  if (rows.empty()) reject_at(format_location(path, 1), "the sheet is empty");
  return rows;
}

size_t count_filled_cells(const SheetRow& row) { return row.cells.size() - std::ranges::count(row.cells, ""); }

bool is_comment_among_data(const SheetRow& row, size_t column_count) {
  const std::string& text = row.cells[0];
  if (!text.starts_with('#')) return false;
  const bool is_padded_comment = text.starts_with("# ") || text.starts_with("##") || text == "#";
  if (column_count > 1 && count_filled_cells(row) == 1 && (row.cells.size() < column_count || is_padded_comment))
    return true;
  reject_job("the row starts with {}, so it may be data or a comment; delete the row or the \"#\"", quote_text(text));
}

bool has_number(const SheetRow& row) {
  return std::ranges::any_of(row.cells, [](const std::string& cell) {
    return has_only_number_characters(cell) && std::ranges::any_of(cell, absl::ascii_isdigit);
  });
}

SheetRow select_cells(const SheetRow& row, const std::vector<size_t>& positions) {
  SheetRow selected{row.line};
  selected.cells.reserve(positions.size());
  for (const size_t position : positions) selected.cells.push_back(row.cells[position]);
  return selected;
}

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

std::string normalize_header_cell(std::string_view cell) {
  std::string name(cell.substr(std::min(cell.find_first_not_of("# "), cell.size())));
  absl::AsciiStrToLower(&name);
  std::ranges::replace_if(
      name, [](char character) { return character == ' ' || character == '-' || character == '.'; }, '_');
  return name;
}

std::vector<std::string> normalize_cells(const SheetRow& row) {
  std::vector<std::string> names;
  for (const std::string& cell : row.cells) names.push_back(normalize_header_cell(cell));
  while (!names.empty() && names.back().empty()) names.pop_back();
  return names;
}

void check_row_count(std::span<const SheetRow> rows, const std::string& path) {
  if (rows.size() > kMaxTaskCount)
    reject_at(format_location(path, 1), "{} rows exceed the limit of {}", rows.size(), kMaxTaskCount);
}

}  // namespace handoff
