#include "job/toml_document.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>
#include <tuple>

#include "base/utf8.h"
#include "job/job_error.h"
#include "job/job_keys.h"
#include "job/job_limits.h"
#include "job/names.h"

namespace handoff {
namespace {

// TOML is UTF-8, so the value of --set passes the parser with each byte above 0x7F as one of U+10FF80 to U+10FFFF.
using Replacements = std::vector<std::pair<std::string, std::string>>;

Replacements list_byte_replacements(bool is_encoding) {
  Replacements replacements;
  for (int byte = 0x80; byte <= 0xff; ++byte) {
    auto& [from, to] = replacements.emplace_back(
        std::string(1, static_cast<char>(byte)),
        std::string{'\xf4', '\x8f', static_cast<char>(0xbc | (byte >> 6)), static_cast<char>(0x80 | (byte & 0x3f))});
    if (!is_encoding) from.swap(to);
  }
  return replacements;
}

// Only strings may have such bytes. A key must be valid UTF-8.
void restore_bytes(toml::node& node, const Replacements& replacements) {
  if (auto* text = node.as_string()) absl::StrReplaceAll(replacements, &text->get());
  if (toml::array* array = node.as_array()) {
    for (toml::node& element : *array) restore_bytes(element, replacements);
  }
  if (toml::table* table = node.as_table()) {
    for (auto&& [key, member] : *table) {
      if (key.str().find("\xf4\x8f") != std::string_view::npos)
        reject_at("--set", "a key in a value that is not UTF-8 must be ASCII");
      restore_bytes(member, replacements);
    }
  }
}

toml::table parse_assignment(std::string_view assignment, const std::string& option) {
  if (replace_invalid_utf8(assignment) == assignment) return toml::parse(assignment, option);
  const size_t value_start = assignment.find('=') + 1;
  const std::string value(assignment.substr(value_start));
  toml::table table = toml::parse(std::string(assignment.substr(0, value_start)) +
                                      absl::StrReplaceAll(value, list_byte_replacements(/*is_encoding=*/true)),
                                  option);
  restore_bytes(table, list_byte_replacements(/*is_encoding=*/false));
  return table;
}

// toml++ limits the nesting of values, but recurses without a limit over the parts of a dotted key.
void check_key_depth(std::string_view text, const std::string& path) {
  size_t line_number = 0;
  for (const std::string_view line : split_text(text, '\n')) {
    ++line_number;
    size_t depth = 1;
    char quote = 0;
    char previous = 0;  // The last character outside quotes that is not a space.
    bool is_after_space = false;
    bool is_escaped = false;
    for (const char character : line) {
      if (quote != 0 || absl::ascii_isblank(character)) {
        if (character == quote && !is_escaped) quote = 0;
        is_escaped = !is_escaped && quote == '"' && character == '\\';
        is_after_space = true;
        continue;
      }
      const bool is_quote = character == '"' || character == '\'';
      const bool is_key_character = is_quote || absl::ascii_isalnum(character) || character == '_' || character == '-';
      if (character == '.' ? previous == '.' : !is_key_character || (is_after_space && previous != '.')) depth = 0;
      if (character == '.' && ++depth > kMaxTomlKeyDepth) {
        reject_at(format_location(path, line_number), "a dotted key exceeds the limit of {} parts", kMaxTomlKeyDepth);
      }
      if (is_quote) quote = character;
      previous = character;
      is_after_space = false;
    }
  }
}

// Whether `node` is a table that a dotted key implies, as opposed to a value in braces.
bool is_implied_table(const toml::node& node) { return node.is_table() && !node.as_table()->is_inline(); }

// Rejects a misspelled axis, file or array, which would be added while the job keeps the value of the intended one.
template <typename ListNames>
void check_names_defined(const toml::table& override_table, const ListNames& list_names) {
  for (const char* section : {"axes", "external", "files", "tasks"}) {
    const toml::node* node = override_table.get(section);
    if (node == nullptr || !is_implied_table(*node)) continue;
    const std::vector<std::string_view> names = list_names(section);
    for (const auto& [name, value] : *node->as_table()) {
      if (std::ranges::count(names, name.str()) > 0) continue;
      reject_at(*override_table.source().path, "\"{}\" of the job has no {}{}", section, quote_text(name.str()),
                suggest_name(name.str(), names));
    }
  }
}

void merge_tables(toml::table* source, toml::table* target) {
  for (auto&& [key, node] : *source) {
    if (toml::table* table = target->get_as<toml::table>(key); table != nullptr && is_implied_table(node)) {
      merge_tables(node.as_table(), table);
    } else {
      target->insert_or_assign(key, std::move(node));
    }
  }
}

void merge_tables(const toml::table& source, rapidjson::Value* target, rapidjson::MemoryPoolAllocator<>& allocator) {
  for (const auto& [key, node] : source) {
    rapidjson::Value name(key.data(), key.length());
    const auto member = target->FindMember(name);
    if (member == target->MemberEnd()) {
      target->AddMember(name, convert_to_json(node, allocator), allocator);
    } else if (member->value.IsObject() && is_implied_table(node)) {
      merge_tables(*node.as_table(), &member->value, allocator);
    } else {
      member->value = convert_to_json(node, allocator);
    }
  }
}

}  // namespace

toml::table parse_toml(std::string_view text, const std::string& path) {
  check_key_depth(text, path);
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    reject_at(format_location(path, error.source().begin.line), "invalid TOML at column {}: {}",
              error.source().begin.column, error.description());
  }
}

toml::table parse_override(std::string_view assignment) {
  const std::string option = fmt::format("--set {}", assignment);
  constexpr std::string_view kExpectedForm =
      R"(expected KEY=VALUE in TOML, with text in quotes, as in --set 'env.REF="hg38"')";
  check_key_depth(assignment, "--set");
  try {
    toml::table table = parse_assignment(assignment, option);
    if (table.empty() || assignment.find('=') == assignment.npos) reject_at(option, "{}", kExpectedForm);
    return table;
  } catch (const toml::parse_error& error) {
    reject_at(option, "{} ({})", kExpectedForm, error.description());
  }
}

void apply_override(toml::table override_table, toml::table* job) {
  check_names_defined(override_table, [&](const char* section) {
    std::vector<std::string_view> names;
    if (const toml::table* table = job->get_as<toml::table>(section)) {
      for (const auto& [name, node] : *table) names.push_back(name.str());
    }
    return names;
  });
  merge_tables(&override_table, job);
}

void apply_override(const toml::table& override_table, rapidjson::Document* job) {
  locate_errors([&](const KeyPath&) { return *override_table.source().path; },
                [&] { parse_job_keys(convert_to_json(override_table, job->GetAllocator()), JobFormat::kJsonLines); });
  check_names_defined(override_table, [&](std::string_view section) {
    const JobKeys keys = parse_job_keys(*job, JobFormat::kJsonLines);
    std::vector<std::string_view> names;
    for (const auto& [name, path] : section == kFilesName ? keys.files : keys.external) names.push_back(name);
    return names;
  });
  merge_tables(override_table, job, job->GetAllocator());
}

std::string locate_node(const toml::node& node, const std::string& path) {
  return node.source().path ? *node.source().path : format_location(path, node.source().begin.line);
}

std::vector<TomlEntry> get_entries(const toml::table& table) {
  std::vector<TomlEntry> entries;
  for (const auto& [key, node] : table) entries.emplace_back(key.str(), &node);
  std::ranges::stable_sort(entries, {}, [&](const TomlEntry& entry) {
    const toml::source_region& source = table.find(entry.first)->first.source();
    return std::tuple(source.path != nullptr, source.begin.line, source.begin.column);
  });
  return entries;
}

rapidjson::Value convert_to_json(const toml::node& node, rapidjson::MemoryPoolAllocator<>& allocator) {
  const auto refer_to = [](std::string_view text) { return rapidjson::Value(text.data(), text.size()); };
  if (const auto* text = node.as_string()) return refer_to(text->get());
  if (const auto* integer = node.as_integer()) return rapidjson::Value(integer->get());
  if (const auto* boolean = node.as_boolean()) return rapidjson::Value(boolean->get());
  if (const toml::array* array = node.as_array()) {
    rapidjson::Value value(rapidjson::kArrayType);
    for (const toml::node& element : *array) value.PushBack(convert_to_json(element, allocator), allocator);
    return value;
  }
  if (const toml::table* table = node.as_table()) {
    rapidjson::Value value(rapidjson::kObjectType);
    for (const auto& [key, member] : get_entries(*table))
      value.AddMember(refer_to(key), convert_to_json(*member, allocator), allocator);
    return value;
  }
  return rapidjson::Value(node.value_or(double{NAN}));
}

}  // namespace handoff
