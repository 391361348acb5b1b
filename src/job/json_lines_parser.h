// Parses the lines of a JSON Lines job in chunks, each of which is independent of the others.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "job/job_keys.h"
#include "job/line_reader.h"

namespace handoff {

struct TaskLine {
  uint32_t line = 0;
  uint32_t input_count = 0;  // Including the optional ones, which come last.
  uint32_t optional_input_count = 0;
  uint32_t output_count = 0;  // Likewise.
  uint32_t optional_output_count = 0;
  uint32_t max_concurrent = 0;
  std::string_view name;
  std::optional<std::string_view> array;
  std::string output_names;  // A list of `output_count` outputs and then the results.
  TaskCommand command;
};

struct ParsedChunk {
  std::vector<char> text;  // The views and pointers of the other members refer to it.
  std::vector<TaskLine> tasks;
  std::vector<const char*> inputs;                                  // Of all its tasks, in order.
  std::vector<std::pair<uint32_t, rapidjson::Document>> job_lines;  // With their line numbers.
  std::vector<JobError> warnings;
};

// Returns the location of an error in a line, such as `job.jsonl:3: in task "a", key "cpus"`. `task_name` and `key` may
// be empty.
std::string locate_task(const std::string& path, uint32_t line, std::string_view task_name, std::string_view key);

// Decodes strings in place. Throws JobError.
ParsedChunk parse_chunk(TextChunk chunk, const std::string& path);

}  // namespace handoff
