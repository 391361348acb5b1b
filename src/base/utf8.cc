#include "base/utf8.h"

#include <rapidjson/encodings.h>
#include <rapidjson/memorystream.h>

namespace handoff {

std::string replace_invalid_utf8(std::string_view bytes) {
  std::string text;
  while (!bytes.empty()) {
    rapidjson::MemoryStream stream(bytes.data(), bytes.size());
    unsigned code_point = 0;
    const bool is_valid = rapidjson::UTF8<>::Decode(stream, &code_point);
    text += is_valid ? bytes.substr(0, stream.Tell()) : "\uFFFD";
    bytes.remove_prefix(is_valid ? stream.Tell() : 1);
  }
  return text;
}

}  // namespace handoff
