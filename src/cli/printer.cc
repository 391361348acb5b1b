#include "cli/printer.h"

#include <absl/strings/str_join.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <variant>

#include "base/check.h"
#include "base/file.h"
#include "base/units.h"

namespace handoff {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

struct CellVisitor {
  std::string_view field_name;

  std::string operator()(int64_t value) const {
    return field_name.ends_with("unix_ms") ? fmt::format("{:%F %T}", fmt::localtime(value / 1000))
                                           : fmt::to_string(value);
  }
  std::string operator()(uint64_t value) const {
    return field_name.find("bytes") != std::string_view::npos ? format_size(value) : fmt::to_string(value);
  }
  std::string operator()(double value) const {
    return field_name.ends_with("seconds") ? format_duration(std::llround(value * kSecond))
                                           : fmt::format("{:.2f}", value);
  }
  std::string operator()(float value) const { return (*this)(double{value}); }
  std::string operator()(bool value) const { return value ? "yes" : "no"; }
  std::string operator()(const std::string& value) const { return value; }
  std::string operator()(const Message* message) const { return message->ShortDebugString(); }
};

std::string format_cell(const Message& message, std::string_view path, bool hides_zero) {
  const std::string name(path.substr(0, path.find('.')));
  const FieldDescriptor* field = message.GetDescriptor()->FindFieldByName(name);
  HANDOFF_CHECK(field != nullptr, "unknown field={}", name);
  if (name != path)
    return format_cell(message.GetReflection()->GetMessage(message, field), path.substr(name.size() + 1), hides_zero);
  if (hides_zero && !message.GetReflection()->HasField(message, field)) return "-";
  // Every row is padded to the longest cell, and an object may have thousands of holders.
  constexpr size_t kMaxElementCount = 10;
  const std::vector<FieldValue> values = get_field_values(message, field);
  const size_t count = std::min(values.size(), kMaxElementCount);
  std::string cell =
      absl::StrJoin(values.data(), values.data() + count, ",",
                    [&](std::string* text, const FieldValue& value) { *text += std::visit(CellVisitor{name}, value); });
  if (count < values.size()) cell += fmt::format(",+{}", values.size() - count);
  return cell.empty() ? "-" : cell;
}

}  // namespace

void JsonListPrinter::print_elements(const MessageList& messages) {
  if (messages.empty()) return;
  std::string text = format_json(messages);
  if (std::exchange(has_element_, true)) text.front() = ',';
  print_output(std::string_view(text).substr(0, text.rfind(']')));
}

void JsonListPrinter::finish_list() const { print_output(has_element_ ? "]\n" : "[]\n"); }

std::string format_table(const MessageList& messages, const std::vector<Column>& columns) {
  std::vector<std::string> lines(messages.size() + 1);
  std::vector<std::string> cells(lines.size());
  for (const Column& column : columns) {
    cells[0] = column.title;
    std::ranges::transform(messages, cells.begin() + 1, [&](const Message* message) {
      return format_cell(*message, column.field, column.hides_zero);
    });
    const size_t width = std::ranges::max_element(cells, {}, &std::string::size)->size() + 2;
    for (size_t row = 0; row < lines.size(); ++row) {
      lines[row] += &column == &columns.back() ? cells[row] + "\n" : fmt::format("{:{}}", cells[row], width);
    }
  }
  return absl::StrJoin(lines, "");
}

std::string format_fields(const Message& message, const std::vector<Column>& columns) {
  size_t width = 0;
  for (const Column& column : columns) width = std::max(width, column.title.size() + 2);
  std::string text;
  for (const Column& column : columns) {
    text += fmt::format("{:{}}{}\n", fmt::format("{}:", column.title), width,
                        format_cell(message, column.field, column.hides_zero));
  }
  return text;
}

void print_output(std::string_view text) {
  const absl::Status status = write_all(STDOUT_FILENO, text);
  if (status.ok()) return;
  if (get_errno(status) != EPIPE) print_notice(get_message(add_context(status, "cannot write to stdout")));
  _exit(1);
}

void print_notice(std::string_view message) {
  write_all(STDERR_FILENO, fmt::format("handoff: {}\n", message)).IgnoreError();
}

}  // namespace handoff
