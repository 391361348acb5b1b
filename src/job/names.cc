#include "job/names.h"

#include <absl/strings/ascii.h>
#include <rapidjson/encodings.h>
#include <rapidjson/memorystream.h>

#include <algorithm>

#include "job/job_limits.h"

namespace handoff {

bool is_valid_utf8(std::string_view text) {
  struct DiscardingStream {
    void Put(char) {}
  } output;
  rapidjson::MemoryStream input(text.data(), text.size());
  while (input.Tell() < text.size()) {
    if (!rapidjson::UTF8<>::Validate(input, output)) return false;
  }
  return true;
}

const char* find_text_problem(std::string_view text) {
  bool is_ascii = true;
  for (const unsigned char byte : text) {
    if (absl::ascii_iscntrl(byte) && byte != '\t') return "contains a control character";
    is_ascii &= byte < 0x80;
  }
  return is_ascii || is_valid_utf8(text) ? nullptr : "is not valid UTF-8";
}

const char* find_component_problem(std::string_view name) {
  if (name.empty()) return "is empty";
  if (name == "." || name == "..") return "is \".\" or \"..\", which would escape its directory";
  if (name == "*") return "is \"*\", which selects all outputs";
  if (name.size() > kMaxNameComponentBytes) return "is longer than the limit of 255 bytes per file name";
  if (name.find('/') != name.npos) return "contains \"/\"";
  if (name.find('\t') != name.npos) return "contains a tab";
  return find_text_problem(name);
}

const char* find_path_problem(std::string_view name) {
  if (name.size() > kMaxNameBytes) return "is longer than the limit of 1024 bytes";
  if (name.find('/') == name.npos) return find_component_problem(name);
  if (name.front() == '/') return "is an absolute path, which would escape the sandbox";
  for (const std::string_view component : split_text(name, '/')) {
    if (component.empty()) return "has an empty path component";
    if (component == "." || component == "..") return "has a \".\" or \"..\" component, which could escape the sandbox";
    if (const char* problem = find_component_problem(component)) return problem;
  }
  return nullptr;
}

std::optional<std::pair<std::string_view, std::string_view>> find_path_collision(std::vector<std::string_view> paths) {
  // With the slash as the smallest character, the contents of a directory directly follow its name.
  const auto get_rank = [](char character) { return character == '/' ? 0 : static_cast<unsigned char>(character); };
  std::ranges::sort(paths, [&](std::string_view left, std::string_view right) {
    return std::ranges::lexicographical_compare(left, right, {}, get_rank, get_rank);
  });
  const auto first = std::ranges::adjacent_find(paths, [](std::string_view left, std::string_view right) {
    return right.starts_with(left) && (right.size() == left.size() || right[left.size()] == '/');
  });
  if (first == paths.end()) return std::nullopt;
  return std::pair(first[0], first[1]);
}

std::vector<std::string_view> split_text(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (size_t end; (end = text.find(separator)) != text.npos; text.remove_prefix(end + 1)) {
    parts.push_back(text.substr(0, end));
  }
  parts.push_back(text);
  return parts;
}

std::string_view trim_text(std::string_view text) {
  constexpr std::string_view kNoBreakSpace = "\u00a0";
  while (!text.empty()) {
    if (absl::ascii_isspace(text.front())) {
      text.remove_prefix(1);
    } else if (absl::ascii_isspace(text.back())) {
      text.remove_suffix(1);
    } else if (text.starts_with(kNoBreakSpace)) {
      text.remove_prefix(kNoBreakSpace.size());
    } else if (text.ends_with(kNoBreakSpace)) {
      text.remove_suffix(kNoBreakSpace.size());
    } else {
      break;
    }
  }
  return text;
}

std::string_view remove_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\ufeff";
  return text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text;
}

}  // namespace handoff
