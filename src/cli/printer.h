// Prints Protocol Buffers messages for programs and for people, by reflection.
#pragma once

#include <google/protobuf/message.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/shell_quote.h"
#include "protocol/message_json.h"

namespace handoff {

// Prints what format_json returns for a list, a few elements at a time.
class JsonListPrinter {
 public:
  void print_elements(const MessageList& messages);
  void finish_list() const;

 private:
  bool has_element_ = false;
};

struct Column {
  std::string_view title;
  std::string_view field;   // A field name, or a path such as "task_counts.failed".
  bool hides_zero = false;  // 0 means that the field is not set.
};

// Aligned columns below a title row. A field's name selects its format: sizes, durations and times are human-readable.
// A list shows its first ten elements and the number of the others.
std::string format_table(const MessageList& messages, const std::vector<Column>& columns);

// One "TITLE: value" line per column.
std::string format_fields(const google::protobuf::Message& message, const std::vector<Column>& columns);

template <typename Range>
MessageList list_messages(const Range& messages) {
  MessageList list;
  for (const auto& message : messages) list.push_back(&message);
  return list;
}

// Writes to stdout and flushes. Exits if stdout is closed or full.
void print_output(std::string_view text);

// Writes "handoff: MESSAGE" and a newline to stderr.
void print_notice(std::string_view message);

}  // namespace handoff
