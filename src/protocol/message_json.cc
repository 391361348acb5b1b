#include "protocol/message_json.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <rapidjson/stringbuffer.h>
#include <rapidjson/writer.h>

#include <algorithm>
#include <cmath>

#include "base/utf8.h"

namespace handoff {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using JsonWriter = rapidjson::Writer<rapidjson::StringBuffer>;

// Returns the value of `field`, or its element `index` if it is repeated.
FieldValue get_value(const Message& message, const FieldDescriptor* field, int index) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
#define HANDOFF_GET(Type) \
  (field->is_repeated() ? reflection.GetRepeated##Type(message, field, index) : reflection.Get##Type(message, field))
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return int64_t{HANDOFF_GET(Int32)};
    case FieldDescriptor::CPPTYPE_INT64:
      return HANDOFF_GET(Int64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return uint64_t{HANDOFF_GET(UInt32)};
    case FieldDescriptor::CPPTYPE_UINT64:
      return HANDOFF_GET(UInt64);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return HANDOFF_GET(Float);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return HANDOFF_GET(Double);
    case FieldDescriptor::CPPTYPE_BOOL:
      return HANDOFF_GET(Bool);
    case FieldDescriptor::CPPTYPE_STRING:
      return HANDOFF_GET(String);
    case FieldDescriptor::CPPTYPE_ENUM: {
      const std::string& name = HANDOFF_GET(Enum)->name();
      return absl::AsciiStrToLower(name.substr(name.find('_') + 1));
    }
    case FieldDescriptor::CPPTYPE_MESSAGE:
      break;
  }
  return &HANDOFF_GET(Message);
#undef HANDOFF_GET
}

struct JsonVisitor {
  JsonWriter& writer;

  void operator()(int64_t value) const { writer.Int64(value); }
  void operator()(uint64_t value) const { writer.Uint64(value); }
  void operator()(double value) const { writer.Double(std::isfinite(value) ? value : 0); }
  // As a double, it would get digits that it does not have.
  void operator()(float value) const {
    const std::string text = fmt::to_string(std::isfinite(value) ? value : 0);
    writer.RawValue(text.data(), text.size(), rapidjson::kNumberType);
  }
  void operator()(bool value) const { writer.Bool(value); }
  void operator()(const std::string& value) const {
    const std::string text = replace_invalid_utf8(value);
    writer.String(text.data(), text.size());
  }
  void operator()(const Message* message) const {
    writer.StartObject();
    const google::protobuf::Descriptor& descriptor = *message->GetDescriptor();
    for (int index = 0; index < descriptor.field_count(); ++index) {
      const FieldDescriptor* field = descriptor.field(index);
      writer.Key(field->name().data(), field->name().size());
      if (field->is_repeated()) writer.StartArray();
      for (const FieldValue& value : get_field_values(*message, field)) std::visit(*this, value);
      if (field->is_repeated()) writer.EndArray();
    }
    writer.EndObject();
  }
};

}  // namespace

std::vector<FieldValue> get_field_values(const Message& message, const FieldDescriptor* field) {
  std::vector<FieldValue> values(field->is_repeated() ? message.GetReflection()->FieldSize(message, field) : 1);
  for (size_t index = 0; index < values.size(); ++index) values[index] = get_value(message, field, index);
  return values;
}

std::string format_json(const Message& message) {
  rapidjson::StringBuffer buffer;
  JsonWriter writer(buffer);
  JsonVisitor{writer}(&message);
  return fmt::format("{}\n", buffer.GetString());
}

std::string format_json(const MessageList& messages) {
  rapidjson::StringBuffer buffer;
  JsonWriter writer(buffer);
  writer.StartArray();
  std::ranges::for_each(messages, JsonVisitor{writer});
  writer.EndArray();
  return fmt::format("{}\n", buffer.GetString());
}

}  // namespace handoff
