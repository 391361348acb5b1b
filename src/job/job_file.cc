#include "job/job_file.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <filesystem>

#include "job/graph_builder.h"
#include "job/job_error.h"
#include "job/job_limits.h"
#include "job/json_lines_job.h"
#include "job/local_files.h"
#include "job/names.h"

namespace handoff {
namespace {

// Appends the indexes of FIRST, FIRST-LAST or FIRST-LAST:STEP.
void append_range(std::string_view range, std::vector<uint32_t>* indexes) {
  const auto parse_number = [&](std::string_view text) {
    uint32_t number = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
    if (error != std::errc() || end != text.end()) {
      reject_job("range {} must be FIRST, FIRST-LAST or FIRST-LAST:STEP, with integers from 0 to {}", quote_text(range),
                 UINT32_MAX);
    }
    return uint64_t{number};
  };
  const size_t colon = range.find(':');
  const std::string_view bounds = range.substr(0, colon);
  const size_t dash = bounds.find('-');
  const uint64_t first = parse_number(trim_text(bounds.substr(0, dash)));
  const uint64_t last = dash == bounds.npos ? first : parse_number(trim_text(bounds.substr(dash + 1)));
  const uint64_t step = colon == range.npos ? 1 : parse_number(trim_text(range.substr(colon + 1)));
  if (first > last || step == 0) reject_job("range {} must have FIRST <= LAST and STEP > 0", quote_text(range));
  check_limit(indexes->size() + (last - first) / step + 1, kMaxTaskCount, "tasks");
  for (uint64_t index = first; index <= last; index += step) indexes->push_back(index);
}

CompiledJob build_plain_array(std::string_view ranges, const std::vector<std::string>& command,
                              const CompileOptions& options) {
  std::vector<uint32_t> indexes;
  for (const std::string_view range : split_text(ranges, ',')) append_range(range, &indexes);
  std::ranges::sort(indexes);
  if (const auto index = std::ranges::adjacent_find(indexes); index != indexes.end())
    reject_job("duplicate index {}", *index);
  if (command.empty() || command.front().empty()) reject_job("the command is empty");

  GraphBuilder builder(command.front(), options);
  builder.mark_plain_array();
  TaskCommand task_command;
  for (const std::string& argument : command) append_element(argument, &task_command.arguments);
  // The axis has an empty name, so it is no environment variable.
  const uint32_t template_index =
      builder.add_template("array", builder.add_array("array", 0), task_command, 1, std::string(1, '\0'));
  const uint32_t output_list = builder.add_output_list({}, {}, false);
  for (const uint32_t index : indexes) {
    builder.add_task(template_index, output_list, {{builder.intern_string(std::to_string(index))}}, index);
  }
  return std::move(builder).finish_graph([](TaskIndex) { return "--array"; });
}

}  // namespace

absl::StatusOr<CompiledJob> load_job_file(const std::string& path, const CompileOptions& options) {
  const std::string extension = absl::AsciiStrToLower(std::filesystem::path(path).extension().string());
  if (extension == ".jsonl" || extension == ".ndjson" || extension == ".json")
    return convert_errors([&] { return compile_lines(LineReader::open_file(path), options); });
  const absl::StatusOr<std::string> text = read_limited_file(path, kMaxTomlBytes);
  if (!text.ok()) return absl::InvalidArgumentError(text.status().message());
  return compile_toml(*text, options, path);
}

absl::StatusOr<CompiledJob> compile_plain_array(std::string_view ranges, const std::vector<std::string>& command,
                                                const CompileOptions& options) {
  return convert_errors([&] {
    return locate_errors([](const KeyPath&) { return "--array"; },
                         [&] { return build_plain_array(ranges, command, options); });
  });
}

}  // namespace handoff
