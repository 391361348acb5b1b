#include "job/sheet_rows.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <csv.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>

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
      if (!is_empty) rows_.push_back(std::move(row_));
      row_ = {.follows_empty_row = is_empty};
    }
    return parser_.quoted != 0 ? kUnbalancedQuote : nullptr;
  }

  uint32_t get_error_line() const { return row_.line; }
  std::vector<SheetRow> take_rows() { return std::move(rows_); }

 private:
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

// Returns `cell` without a unit, as in "3 Gb" or "30x", and an empty string for a missing value such as NA or a
// spreadsheet's error.
std::string remove_unit(const std::string& cell) {
  constexpr std::string_view kMissingValues[] = {"na",      "n/a",  "nan",   "null",  "none",
                                                 "#div/0!", "#n/a", "#num!", "#ref!", "#value!"};
  if (std::ranges::count(kMissingValues, absl::AsciiStrToLower(cell)) > 0) return "";
  const auto last_digit = std::find_if(cell.rbegin(), cell.rend(), absl::ascii_isdigit);
  const std::string unit(last_digit.base(), cell.end());
  const bool is_unit = unit.starts_with(' ') ? std::ranges::all_of(unit.substr(1), absl::ascii_isalpha)
                                             : unit.find_first_not_of("kKMGTibBpxX") == unit.npos;
  return is_unit && last_digit != cell.rend() ? std::string(cell.begin(), last_digit.base()) : cell;
}

bool is_summary_value(const std::string& cell) { return has_only_number_characters(remove_unit(cell)); }

bool is_summary_label(std::string_view cell) {
  constexpr std::string_view kLabels[] = {"total", "totals",  "subtotal", "grand_total",
                                          "sum",   "average", "mean",     "median"};
  return std::ranges::count(kLabels, normalize_axis_name(cell)) > 0;
}

// Unlike "sum" and "mean", it names no method.
bool is_total_label(const std::string& cell) { return absl::AsciiStrToLower(cell).find("total") != cell.npos; }

// These may also name a sample, so they count only next to a summary label.
bool is_statistic_label(std::string_view cell) {
  constexpr std::string_view kLabels[] = {"avg",      "count",  "max",   "maximum", "min",
                                          "minimum",  "n",      "sd",    "se",      "sem",
                                          "std",      "stddev", "stdev", "std_dev", "standard_deviation",
                                          "variance", "cv",     "iqr",   "range",   "rsd",
                                          "stderr",   "var"};
  return std::ranges::count(kLabels, normalize_axis_name(cell)) > 0;
}

// The numbers of one column in some rows.
struct ColumnSum {
  double sum = 0;
  size_t count = 0;
  std::optional<double> first_number;
  bool has_distinct_numbers = false;

  void add_number(double number) {
    sum += number;
    ++count;
    if (!first_number) first_number = number;
    has_distinct_numbers |= number != *first_number;
  }

  // Whether `number`, which is rounded by up to `tolerance`, is the sum or the mean.
  bool is_summarized_by(double number, double tolerance) const {
    const auto is_near = [&](double value) { return std::abs(value - number) <= tolerance; };
    return count >= 2 && number != 0 &&
           (is_near(sum) || (has_distinct_numbers && is_near(sum / static_cast<double>(count))));
  }
};

// Returns the number in `cell` and its largest rounding error. A comma before three digits separates thousands.
std::optional<std::pair<double, double>> parse_rounded_number(std::string cell) {
  if (!has_only_number_characters(cell)) return std::nullopt;
  std::erase_if(cell, [](char character) { return character == '%' || character == ' '; });
  const size_t comma = cell.rfind(',');
  if (comma != cell.npos && cell.find('.') == cell.npos && cell.size() - comma != 4) cell[comma] = '.';
  std::erase(cell, ',');
  double number = 0;
  if (!absl::SimpleAtod(cell, &number)) return std::nullopt;
  const size_t decimal_count = cell.size() - std::min(cell.find('.'), cell.size() - 1) - 1;
  return std::pair(number, 0.501 * std::pow(10, -static_cast<double>(decimal_count)));
}

// Rejects a row that has only a label such as "Total" and numbers, of which one is the sum or the mean of the rows
// above it. That identifies a summary whichever rows follow.
void check_no_computed_summary(std::span<const SheetRow> rows, const std::string& path) {
  std::map<size_t, ColumnSum> sums;  // By column.
  for (const SheetRow& row : rows) {
    const auto label = std::ranges::find_if_not(row.cells, &std::string::empty);
    if (label == row.cells.end() || is_statistic_label(*label)) continue;
    const bool may_be_summary = is_summary_label(*label) && std::all_of(label + 1, row.cells.end(), is_summary_value);
    for (size_t column = 0; column < row.cells.size(); ++column) {
      const auto number = parse_rounded_number(remove_unit(row.cells[column]));
      if (!number) continue;
      // A parameter is often a multiple of an earlier value, and "sum" may name a method.
      const bool is_conclusive = sums[column].has_distinct_numbers || is_total_label(*label);
      if (may_be_summary && is_conclusive && sums[column].is_summarized_by(number->first, number->second)) {
        reject_at(format_location(path, row.line),
                  "the row starts with {} and {} is the sum or mean of the rows above, so it may be a summary; delete "
                  "it, or move it to the top if it is data",
                  quote_text(*label), quote_text(row.cells[column]));
      }
      sums[column].add_number(number->first);
    }
  }
}

// Whether `row` lacks a number that one of `rows` has, and only repeats the other numbers of the first, as the method
// in "mean,NA,1" does after "knn,5,1".
bool is_without_parameters(const SheetRow& row, std::span<const SheetRow> rows) {
  bool has_number = false;
  bool lacks_number = false;
  bool has_missing_value = false;
  for (size_t column = 0; column < row.cells.size(); ++column) {
    const std::string& cell = row.cells[column];
    const auto has_number_in_column = [&](const SheetRow& other) {
      return column < other.cells.size() && parse_rounded_number(remove_unit(other.cells[column]));
    };
    if (has_number_in_column(row)) {
      if (!has_number_in_column(rows[0]) || cell != rows[0].cells[column]) return false;
      has_number = true;
    } else if (!cell.empty() && remove_unit(cell).empty()) {
      has_missing_value = true;
      lacks_number |= std::ranges::any_of(rows, has_number_in_column);
    }
  }
  return has_number ? lacks_number : has_missing_value;
}

// Rejects a row whose first filled cell is a label such as "Total", if it has fewer filled cells than another row, or
// if no other row has that label and it is among the last rows, which have only such a label and numbers.
void check_no_summary(std::span<const SheetRow> rows, const std::string& path) {
  const auto find_label = [](const SheetRow& row) { return std::ranges::find_if_not(row.cells, &std::string::empty); };
  size_t max_filled_count = 0;
  for (const SheetRow& row : rows) max_filled_count = std::max(max_filled_count, count_filled_cells(row));
  std::map<std::string, size_t> label_counts;
  for (const SheetRow& row : rows) {
    const auto label = find_label(row);
    if (label == row.cells.end() || !is_summary_label(*label)) continue;
    ++label_counts[*label];
    if (count_filled_cells(row) < max_filled_count) {
      reject_at(format_location(path, row.line),
                "the row starts with {} and has empty cells, so it may be a summary; delete it or fill its cells",
                quote_text(*label));
    }
  }
  const auto is_labelled = [&](const SheetRow& row) {
    const auto label = find_label(row);
    return label != row.cells.end() && (is_summary_label(*label) || is_statistic_label(*label)) &&
           std::all_of(label + 1, row.cells.end(), is_summary_value);
  };
  if (std::ranges::all_of(rows, is_labelled) && !rows.empty()) {
    // The labels are the values of a parameter, unless the last row has the only summary label.
    if (label_counts.size() != 1 || !is_summary_label(*find_label(rows.back()))) return;
  }
  bool precedes_method = false;  // The row, or a later one, is a method without parameters.
  for (size_t count = rows.size(); count > 1 && is_labelled(rows[count - 1]); --count) {
    const SheetRow& row = rows[count - 1];
    const auto label = find_label(row);
    precedes_method |= !is_total_label(*label) && is_without_parameters(row, rows);
    if (precedes_method && !is_total_label(*label)) continue;
    if (label_counts[*label] == 1) {
      reject_at(format_location(path, row.line),
                "the row starts with {} and no sample follows, so it may be a summary; delete it, or move it up if it "
                "is data",
                quote_text(*label));
    }
  }
  // A label that several rows have is a value, except for subtotals.
  if (std::ranges::any_of(label_counts, [](const auto& entry) {
        return entry.second == 1 || normalize_axis_name(entry.first) == "subtotal";
      }))
    check_no_computed_summary(rows, path);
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

void check_data_rows(std::span<const SheetRow> rows, const std::string& path) {
  if (rows.size() > kMaxTaskCount)
    reject_at(format_location(path, 1), "{} rows exceed the limit of {}", rows.size(), kMaxTaskCount);
  check_no_summary(rows, path);
}

}  // namespace handoff
