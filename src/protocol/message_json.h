// Converts Protocol Buffers messages to JSON, by reflection. The library's converter would encode `bytes` fields in
// Base64, and all text in the protocol has that type.
#pragma once

#include <google/protobuf/message.h>

#include <string>
#include <variant>
#include <vector>

namespace handoff {

using FieldValue = std::variant<int64_t, uint64_t, float, double, bool, std::string, const google::protobuf::Message*>;

// Returns the elements of a repeated `field`, or the only value of another.
std::vector<FieldValue> get_field_values(const google::protobuf::Message& message,
                                         const google::protobuf::FieldDescriptor* field);

using MessageList = std::vector<const google::protobuf::Message*>;

// One line of JSON, with a final newline. Keys are field names, every field is present, integers are numbers, enums are
// lowercase names without their type's prefix, and bytes that are not UTF-8 become U+FFFD.
std::string format_json(const google::protobuf::Message& message);
std::string format_json(const MessageList& messages);

}  // namespace handoff
