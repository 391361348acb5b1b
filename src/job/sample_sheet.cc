// Reads a sheet with a header. It is accepted only if exactly one choice of separator and header row is valid.
#include "job/sample_sheet.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <span>
#include <tuple>

#include "job/job_error.h"
#include "job/names.h"
#include "job/sheet_rows.h"
#include "job/summary_rows.h"

namespace handoff {
namespace {

// A cell such as "Sample;;" was split at the wrong separator, although its normalized form is a name.
size_t count_known_names(const SheetRow& row, const std::set<std::string>& known_columns) {
  const auto is_separator = [](char character) { return kSheetSeparators.find(character) != std::string_view::npos; };
  return std::ranges::count_if(row.cells, [&](const std::string& cell) {
    return !cell.empty() && !is_separator(cell.front()) && !is_separator(cell.back()) && cell.find('\t') == cell.npos &&
           known_columns.contains(normalize_axis_name(cell));
  });
}

const std::string& get_first_text(const SheetRow& row) {
  return *std::ranges::find_if_not(row.cells, &std::string::empty);
}

bool is_comment(const SheetRow& row) { return get_first_text(row).starts_with('#'); }

bool is_marked_as_title(const SheetRow& row) {
  const std::string& text = get_first_text(row);
  return text.starts_with('#') || text.starts_with("sep=") || text.ends_with(':');
}

struct Layout {
  char separator = kSheetSeparators[0];
  size_t header_index = 0;
  uint32_t header_line = 0;
  // Of the next row that is not marked as a title. Unset if this row is a label or a plain comment.
  uint32_t first_data_line = UINT32_MAX;
  // Orders the layouts for the choice of an error message, and never decides between valid ones.
  std::tuple<size_t, bool, size_t> plausibility;
};

// Returns the layouts whose header has at least `min_name_count` of `known_columns`, the most plausible first.
std::vector<Layout> list_layouts(std::string_view text, const std::set<std::string>& known_columns,
                                 size_t min_name_count) {
  std::vector<Layout> layouts;
  for (const char separator : kSheetSeparators) {
    const std::vector<SheetRow> rows = parse_first_rows(text, separator);
    for (size_t index = 0; index < rows.size(); ++index) {
      const SheetRow& row = rows[index];
      const size_t name_count = count_known_names(row, known_columns);
      // A header without any separator is that of a CSV file with one column.
      if (name_count < min_name_count || (row.cells.size() == 1 && separator != kSheetSeparators[0])) continue;
      const auto data_row = std::ranges::find_if_not(rows.begin() + index + 1, rows.end(), is_marked_as_title);
      // A comment is a header too if the next row has cells for it.
      const bool has_data = data_row != rows.end() && !get_first_text(row).ends_with(':') &&
                            (!get_first_text(row).starts_with("# ") ||
                             count_filled_cells(*data_row) >= std::min<size_t>(count_filled_cells(row), 2));
      layouts.push_back({separator,
                         index,
                         row.line,
                         has_data ? data_row->line : UINT32_MAX,
                         {name_count, !is_comment(row), count_filled_cells(row)}});
    }
  }
  std::ranges::stable_sort(layouts, [](const Layout& left, const Layout& right) {
    return std::tie(left.plausibility, right.header_line) > std::tie(right.plausibility, left.header_line);
  });
  return layouts;
}

// Reads `rows` with one of them as the header. Throws JobError if that reading is not valid.
class SheetReader {
 public:
  SheetReader(std::span<const SheetRow> rows, size_t header_index, const std::set<std::string>& known_columns,
              const std::string& path)
      : rows_above_(rows.first(header_index)),
        header_(rows[header_index]),
        rows_below_(rows.subspan(header_index + 1)),
        known_columns_(known_columns),
        path_(path) {}

  SampleSheet read_sheet() {
    uint32_t line = header_.line;
    return locate_errors([&](const KeyPath&) { return format_location(path_, line); },
                         [&] {
                           positions_ = find_named_columns(header_);
                           column_count_ = positions_.back() + 1;
                           spellings_ = normalize_cells(header_);
                           for (const size_t position : positions_)
                             names_.insert({spellings_[position], normalize_axis_name(header_.cells[position])});
                           for (size_t index = 0; index < rows_above_.size(); ++index) {
                             line = rows_above_[index].line;
                             check_title(rows_above_[index], is_set_apart(index));
                           }
                           SampleSheet sheet{select_cells(header_, positions_)};
                           width_ = header_.cells.size();
                           for (const SheetRow& row : rows_below_) {
                             line = row.line;
                             if (!check_data_row(row)) continue;
                             check_ignored_label(row, positions_, path_);
                             sheet.rows.push_back(select_cells(row, positions_));
                           }
                           line = header_.line;
                           if (sheet.rows.empty()) reject_job("the sheet has no rows below its header");
                           check_row_count(sheet.rows, path_);
                           return sheet;
                         });
  }

 private:
  // Whether `row` has a cell for each named column, and no filled cell beyond the header's.
  bool fits_header(const SheetRow& row) const {
    const auto is_filled = [](const std::string& cell) { return !cell.empty(); };
    const size_t width = header_.cells.rend() - std::find_if(header_.cells.rbegin(), header_.cells.rend(), is_filled);
    return row.cells.size() >= column_count_ &&
           std::none_of(row.cells.begin() + std::min(width, row.cells.size()), row.cells.end(), is_filled);
  }

  // Whether the first filled cell of `row` has a space, which no value in its column has.
  bool starts_with_phrase(const SheetRow& row) const {
    const size_t position = std::ranges::find_if_not(row.cells, &std::string::empty) - row.cells.begin();
    const auto has_space = [&](const SheetRow& other) {
      return position < other.cells.size() && other.cells[position].find(' ') != std::string::npos;
    };
    const auto is_value_with_space = [&](const SheetRow& other) {
      return has_space(other) && !is_comment(other) && other.cells[position] != header_.cells[position];
    };
    return has_space(row) && std::ranges::none_of(rows_below_, is_value_with_space);
  }

  // Whether an empty row lies between that row and the header. Sorting leaves none there, but some files have one after
  // every row.
  bool is_set_apart(size_t index) const {
    const auto follows_empty_row = &SheetRow::follows_empty_row;
    return (header_.follows_empty_row || std::ranges::any_of(rows_above_.subspan(index + 1), follows_empty_row)) &&
           !std::ranges::all_of(rows_below_, follows_empty_row);
  }

  // Rejects a row above the header that can be data, as in a sheet that was sorted with its header, or the real header.
  void check_title(const SheetRow& row, bool is_above_empty_row) const {
    if (is_marked_as_title(row)) return;
    const size_t filled_count = count_filled_cells(row);
    const size_t name_count = count_known_names(row, known_columns_);
    const bool may_be_header =
        filled_count >= positions_.size() && name_count > 0 && name_count >= count_known_names(header_, known_columns_);
    if (!may_be_header) {
      if (!fits_header(row)) return;
      // A spreadsheet pads a title with empty cells.
      if (filled_count < positions_.size() && is_above_empty_row) return;
      if (filled_count == 1 && starts_with_phrase(row)) return;
    }
    reject_job(
        "the row that starts with {} is above the header on line {}, so it may be a title or data; move it below "
        "the header, or put \"#\" before it",
        quote_text(get_first_text(row)), header_.line);
  }

  // The header of an appended sheet may have a byte order mark or another letter case. Rejects any other header.
  bool is_repeated_header(const SheetRow& row) const {
    const std::vector<std::string> cells = normalize_cells(row);
    if (cells == spellings_) {
      if (positions_.size() == 1 && row.cells[positions_[0]] != header_.cells[positions_[0]]) {
        reject_job("{} may be a value or a repeated header; delete the row, or rename the column",
                   quote_text(row.cells[positions_[0]]));
      }
      return true;
    }
    std::set<std::string_view> names;
    bool has_moved_name = false;
    for (size_t position = 0; position < cells.size(); ++position) {
      if (!names_.contains(cells[position])) continue;
      names.insert(cells[position]);
      has_moved_name |= position >= spellings_.size() || cells[position] != spellings_[position];
    }
    if (names.empty() || is_comment(row)) return false;
    if (std::ranges::is_permutation(cells, spellings_))
      reject_job("the row repeats the header in another order; give all rows the same order of columns");
    // A value may equal the name of its column, as "control" often does, or of one other column.
    const size_t key = positions_[0];
    const bool has_key_name = key < cells.size() && cells[key] == normalize_axis_name(header_.cells[key]);
    const bool has_mostly_names = names.size() > 1 && 2 * names.size() >= count_filled_cells(row);
    if (!(has_key_name && !has_number(row)) && !(has_mostly_names && (has_key_name || has_moved_name))) return false;
    reject_job(
        "the row has names of the header on line {}, so it may be data or another header; give all rows one header, or "
        "rename those columns",
        header_.line);
  }

  // Returns false for a comment or a repeated header.
  bool check_data_row(const SheetRow& row) {
    if (is_repeated_header(row)) {
      width_ = row.cells.size();
      return false;
    }
    if (is_comment_among_data(row, column_count_)) return false;
    // An extra separator shifts the later cells, also if the last one is empty. With one column, nothing can shift.
    const size_t cell_count = row.cells.size();
    if (fits_header(row) && (cell_count == width_ || cell_count == column_count_ || column_count_ == 1)) return true;
    reject_job("the row has {} cells, but the header on line {} names {} columns{}", cell_count, header_.line,
               column_count_,
               cell_count < column_count_
                   ? ""
                   : "; put a value that contains the separator in double quotes, or delete the extra separator");
  }

  const std::span<const SheetRow> rows_above_;
  const SheetRow& header_;
  const std::span<const SheetRow> rows_below_;
  const std::set<std::string>& known_columns_;
  const std::string& path_;
  std::vector<size_t> positions_;       // Of the named columns.
  size_t column_count_ = 0;             // Up to the last named column.
  size_t width_ = 0;                    // The cells of the latest header, with its padding.
  std::vector<std::string> spellings_;  // The normalized cells of the header.
  std::set<std::string> names_;         // Those, and the names of the axes.
};

bool has_same_cells(const SampleSheet& left, const SampleSheet& right) {
  return std::ranges::equal(left.header.cells, right.header.cells, {}, normalize_axis_name, normalize_axis_name) &&
         std::ranges::equal(left.rows, right.rows, {}, &SheetRow::cells, &SheetRow::cells);
}

// Whether `sheet` reads a comment or a title as its header, given that `other` is valid too: it has only some of the
// known columns of `other`, or splits no line although `other` does.
bool is_inferior(const SampleSheet& sheet, const SampleSheet& other, const std::set<std::string>& known_columns) {
  const auto list_known_names = [&](const SheetRow& header) {
    std::set<std::string> names;
    for (const std::string& cell : header.cells) {
      if (known_columns.contains(normalize_axis_name(cell))) names.insert(normalize_axis_name(cell));
    }
    return names;
  };
  const std::set<std::string> names = list_known_names(sheet.header);
  const std::set<std::string> other_names = list_known_names(other.header);
  return (names != other_names && std::ranges::includes(other_names, names)) ||
         (sheet.header.cells.size() == 1 && other.header.cells.size() > 1);
}

std::string describe_layout(const Layout& layout) {
  return fmt::format("on line {} with the separator {}", layout.header_line, quote_text({&layout.separator, 1}));
}

// A header with rows of its own is no title, whatever its width and separator.
void check_no_earlier_table(const Layout& chosen, const std::vector<Layout>& layouts, const std::string& path) {
  for (const Layout& layout : layouts) {
    if (layout.first_data_line >= chosen.header_line) continue;
    reject_at(format_location(path, chosen.header_line),
              "the row may be a second header that differs from the one {}; give all rows one header, or put \"# \" "
              "before each row of a title",
              describe_layout(layout));
  }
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

bool has_known_column(std::string_view text, const std::set<std::string>& known_columns) {
  return !list_layouts(text, known_columns, /*min_name_count=*/1).empty();
}

SampleSheet parse_sample_sheet(std::string_view text, const std::string& path,
                               const std::set<std::string>& known_columns) {
  std::vector<Layout> layouts = list_layouts(text, known_columns, /*min_name_count=*/1);
  if (layouts.empty()) {
    layouts = list_layouts(text, known_columns, /*min_name_count=*/0);
    layouts.resize(1);
  }
  std::map<char, std::vector<SheetRow>> rows_by_separator;
  std::optional<JobError> first_error;
  std::optional<std::pair<Layout, SampleSheet>> reading;
  for (const Layout& layout : layouts) {
    SampleSheet sheet;
    try {
      const auto [entry, is_new] = rows_by_separator.try_emplace(layout.separator);
      std::vector<SheetRow>& rows = entry->second;
      if (is_new) rows = parse_all_rows(text, layout.separator, path);
      if (rows.empty()) continue;  // The quotes are invalid with this separator.
      sheet = SheetReader(rows, layout.header_index, known_columns, path).read_sheet();
    } catch (JobError& error) {
      if (!first_error) first_error = std::move(error);
      continue;
    }
    if (!reading || is_inferior(reading->second, sheet, known_columns)) {
      reading.emplace(layout, std::move(sheet));
    } else if (!has_same_cells(reading->second, sheet) && !is_inferior(sheet, reading->second, known_columns)) {
      reject_at(format_location(path, std::min(reading->first.header_line, layout.header_line)),
                "the header may be {} or {}; make the header the first line, without \"#\"",
                describe_layout(reading->first), describe_layout(layout));
    }
  }
  if (!reading) reject_at(first_error->location, "{}", first_error->message);
  check_no_earlier_table(reading->first, layouts, path);
  return std::move(reading->second);
}

}  // namespace handoff
