#include "job/json_lines_parser.h"

#include <rapidjson/error/en.h>

#include <algorithm>

#include "job/graph_builder.h"
#include "job/job_error.h"
#include "job/names.h"

namespace handoff {
namespace {

constexpr size_t kChunkBytes = 1 << 20;
constexpr size_t kDocumentBufferBytes = 64 << 10;

// Returns false if the line is empty. Overwrites at most the byte after `line`.
bool parse_line(std::span<char> line, rapidjson::Document* document) {
  const std::string_view json = trim_text(remove_byte_order_mark({line.data(), line.size()}));
  if (json.empty()) return false;
  if (json.find('\0') != json.npos) reject_job("the line contains a NUL byte; save the file as UTF-8");
  const size_t offset = json.data() - line.data();
  line.data()[offset + json.size()] = '\0';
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
  check_task_name(*keys.name);
  if (keys.max_concurrent != 0 && !keys.array) reject_job("\"max_concurrent\" needs the key \"array\"");
  if (keys.array == kFilesName) reject_job("array name \"files\" is reserved");
  TaskLine task{.line = line,
                .input_count = static_cast<uint32_t>(keys.inputs.size()),
                .output_count = static_cast<uint32_t>(keys.outputs.size()),
                .max_concurrent = keys.max_concurrent,
                .name = *keys.name,
                .array = keys.array,
                .command = keys.command};
  for (const std::string_view name : keys.outputs) append_element(name, &task.output_names);
  for (const std::string_view name : keys.results) append_element(name, &task.output_names);
  chunk->tasks.push_back(std::move(task));
  for (const std::string_view input : keys.inputs) chunk->inputs.push_back(input.data());
}

}  // namespace

std::vector<TextChunk> split_into_chunks(std::string* text) {
  std::vector<TextChunk> chunks;
  uint32_t line = 1;
  for (size_t start = 0, end = 0; start < text->size(); start = end) {
    const uint32_t first_line = line;
    for (; end < text->size() && end - start < kChunkBytes; ++line)
      end = std::min(text->find('\n', end), text->size() - 1) + 1;
    chunks.push_back({std::span(*text).subspan(start, end - start), first_line});
  }
  return chunks;
}

ParsedChunk parse_chunk(const TextChunk& chunk, const std::string& path) {
  std::vector<char> buffer(kDocumentBufferBytes);
  rapidjson::MemoryPoolAllocator<> allocator(buffer.data(), buffer.size());
  rapidjson::Document document(&allocator);
  TaskKeys keys;
  ParsedChunk parsed;
  const std::string_view text(chunk.text.data(), chunk.text.size());
  uint32_t line = chunk.first_line;
  locate_errors([&](const KeyPath&) { return format_location(path, line); },
                [&] {
                  for (size_t start = 0, end = 0; start < text.size(); start = end + 1, ++line) {
                    end = std::min(text.find('\n', start), text.size());
                    if (!parse_line(chunk.text.subspan(start, end - start), &document)) continue;
                    if (is_job_line(document)) {
                      parsed.job_lines.emplace_back(line, parse_job_keys(document, JobFormat::kJsonLines));
                    } else {
                      parse_task_keys(document, JobFormat::kJsonLines, &keys);
                      add_task_line(keys, line, &parsed);
                    }
                  }
                });
  parsed.inputs.shrink_to_fit();
  return parsed;
}

}  // namespace handoff
