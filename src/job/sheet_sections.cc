// Finds the table in a file with [Section] lines, such as an Illumina sample sheet.
#include <absl/strings/str_join.h>

#include "job/job_error.h"
#include "job/names.h"
#include "job/sheet_rows.h"

namespace handoff {
namespace {

constexpr size_t kMaxSectionCount = 1000;
constexpr std::string_view kPadding = ",\t;|\" \r\n\u00a0\ufeff";  // The bytes of empty cells and rows.

void check_encoding(std::string_view text, const std::string& path) {
  for (uint32_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = take_line(&text);
    if (line.find('\0') != line.npos || !is_valid_utf8(line)) {
      reject_at(format_location(path, line_number), "the sheet is not UTF-8 text; save it as \"CSV UTF-8\"");
    }
  }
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

// Returns whether a quoted cell continues after `line`. A quote opens one only after a separator, or if it is doubled.
bool ends_in_quotes(std::string_view line, bool is_in_quotes) {
  if (!is_in_quotes && line.starts_with('#')) return false;
  bool can_open = true;
  for (const char character : line) {
    if (character == '"' && (is_in_quotes || can_open)) {
      is_in_quotes = !is_in_quotes;
      can_open = true;
    } else if (character != ' ') {
      can_open = kSheetSeparators.find(character) != std::string_view::npos;
    }
  }
  return is_in_quotes;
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
    is_in_quotes = ends_in_quotes(line, is_in_quotes);
  }
  return sections;
}

// These sections of an Illumina sample sheet hold no table. `name` is normalized.
bool is_settings_section(std::string_view name) {
  return name == "header" || name == "reads" || name == "manifests" || name.ends_with("settings");
}

}  // namespace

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

}  // namespace handoff
