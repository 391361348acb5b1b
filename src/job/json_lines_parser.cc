#include "job/json_lines_parser.h"

#include <rapidjson/error/en.h>

#include <algorithm>

#include "job/graph_builder.h"
#include "job/job_error.h"
#include "job/job_limits.h"
#include "job/names.h"
#include "job/summary_task.h"

namespace handoff {
namespace {

constexpr size_t kDocumentBufferBytes = 64 << 10;

// RapidJSON refuses an unpaired high surrogate, but encodes a low one as three bytes that the writer never meant.
void check_surrogates(std::string_view json) {
  const auto is_escape = [&](size_t offset, std::string_view second_digits) {
    const std::string_view text = json.substr(offset);
    return text.size() > 3 && text[1] == 'u' && (text[2] == 'd' || text[2] == 'D') &&
           second_digits.find(text[3]) != text.npos;
  };
  for (size_t offset = 0; (offset = json.find('\\', offset)) != json.npos;
       offset += is_escape(offset, "89abAB") ? 12 : 2) {
    if (is_escape(offset, "cdefCDEF"))
      reject_job("the escape {} is an unpaired surrogate, which is no character", json.substr(offset, 6));
  }
}

// The method names are RapidJSON's.
// NOLINTBEGIN(readability-identifier-naming)
struct ValueCounter : rapidjson::BaseReaderHandler<rapidjson::UTF8<>, ValueCounter> {
  bool Default() { return ++value_count <= kMaxJsonLineValueCount; }
  static bool Key(const char*, rapidjson::SizeType, bool) { return true; }
  uint64_t value_count = 0;
};
// NOLINTEND(readability-identifier-naming)

// A document takes up to 16 times the bytes of its text, so the values of a long line are counted before it is built.
void check_value_count(const char* json) {
  ValueCounter counter;
  rapidjson::StringStream stream(json);
  rapidjson::Reader().Parse<rapidjson::kParseIterativeFlag>(stream, counter);
  if (counter.value_count > kMaxJsonLineValueCount)
    reject_job("the line exceeds the limit of {} values; write one task per line", kMaxJsonLineValueCount);
}

// Returns false if the line is empty. Overwrites at most the byte after `line`.
bool parse_line(std::span<char> line, rapidjson::Document* document) {
  check_line_length(line.size());
  const std::string_view json = trim_text(remove_byte_order_mark({line.data(), line.size()}));
  if (json.empty()) return false;
  if (json.find('\0') != json.npos) reject_job("the line contains a NUL byte; save the file as UTF-8");
  check_surrogates(json);
  const size_t offset = json.data() - line.data();
  line.data()[offset + json.size()] = '\0';
  if (json.size() > kMaxJsonLineValueCount) check_value_count(&line[offset]);
  document->GetAllocator().Clear();
  // The iterative parser uses no stack space for nesting.
  if (document->ParseInsitu<rapidjson::kParseIterativeFlag>(&line[offset]).HasParseError()) {
    reject_job("invalid JSON at column {}: {} Each line must be one JSON object.",
               offset + document->GetErrorOffset() + 1, GetParseError_En(document->GetParseError()));
  }
  if (!document->IsObject()) reject_job("each line must be one JSON object");
  return true;
}

void add_task_line(const TaskKeys& keys, uint32_t line, ParsedChunk* chunk) {
  if (!keys.name) reject_job("the required key \"name\" is missing");
  if (*keys.name != kSummaryTaskName) check_task_name(*keys.name);
  if (keys.max_concurrent != 0 && !keys.array) reject_job("\"max_concurrent\" needs the key \"array\"");
  if (keys.array == kFilesName) reject_job("array name \"files\" is reserved");
  TaskLine task{.line = line,
                .input_count = static_cast<uint32_t>(keys.inputs.size() + keys.optional_inputs.size()),
                .optional_input_count = static_cast<uint32_t>(keys.optional_inputs.size()),
                .output_count = static_cast<uint32_t>(keys.outputs.size() + keys.optional_outputs.size()),
                .optional_output_count = static_cast<uint32_t>(keys.optional_outputs.size()),
                .max_concurrent = keys.max_concurrent,
                .name = *keys.name,
                .array = keys.array,
                .command = keys.command};
  for (const std::string_view name : keys.outputs) append_element(name, &task.output_names);
  for (const std::string_view name : keys.optional_outputs) append_element(name, &task.output_names);
  for (const std::string_view name : keys.results) append_element(name, &task.output_names);
  chunk->tasks.push_back(std::move(task));
  for (const std::string_view input : keys.inputs) chunk->inputs.push_back(input.data());
  for (const std::string_view input : keys.optional_inputs) chunk->inputs.push_back(input.data());
}

}  // namespace

std::string locate_task(const std::string& path, uint32_t line, std::string_view task_name, std::string_view key) {
  if (task_name.empty()) return format_location(path, line);
  return fmt::format("{}: in task {}{}{}", format_location(path, line), quote_text(task_name),
                     key.empty() ? "" : ", key ", key.empty() ? "" : quote_text(key));
}

ParsedChunk parse_chunk(TextChunk chunk, const std::string& path) {
  std::vector<char> buffer(kDocumentBufferBytes);
  rapidjson::MemoryPoolAllocator<> allocator(buffer.data(), buffer.size());
  rapidjson::Document document(&allocator);
  TaskKeys keys;
  ParsedChunk parsed;
  const std::string_view text(chunk.text.data(), chunk.text.size());
  uint32_t line = chunk.first_line;
  std::string_view task_name;
  const auto get_location = [&](const KeyPath& key_path) { return locate_task(path, line, task_name, key_path.key); };
  locate_errors(get_location, [&] {
    for (size_t start = 0, end = 0; start < text.size(); start = end + 1, ++line) {
      end = std::min(text.find('\n', start), text.size());
      task_name = {};
      if (!parse_line(std::span(chunk.text).subspan(start, end - start), &document)) continue;
      if (is_job_line(document)) {
        parse_job_keys(document, JobFormat::kJsonLines);  // Limits the nesting, over which CopyFrom recurses.
        rapidjson::Document& copy = parsed.job_lines.emplace_back(line, rapidjson::Document()).second;
        copy.CopyFrom(document, copy.GetAllocator());
        continue;
      }
      if (const auto name = document.FindMember("name"); name != document.MemberEnd() && name->value.IsString())
        task_name = name->value.GetString();
      parse_task_keys(document, JobFormat::kJsonLines, &keys);
      add_task_line(keys, line, &parsed);
      for (JobError& warning : keys.warnings)
        parsed.warnings.push_back({std::move(warning.message), get_location(warning.key_path)});
    }
  });
  parsed.text = std::move(chunk.text);
  return parsed;
}

}  // namespace handoff
