// Compiles job files into task graphs. docs/job-files.md describes the formats.
//
// Every error is InvalidArgument, with a message of the form "FILE:LINE: cause".
#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "job/job_graph.h"

namespace handoff {

// An input of a step whose paths have a directory for a column only if some task has several values of that column.
struct InputLayout {
  std::string step;
  std::string entry;  // Such as files/reads.
  std::string column;
  uint64_t command_hash = 0;  // Also of the names in `for`.
  bool has_directory = false;
  std::string gathering_task;  // With `has_directory`, one that has several values, if that is known.
  TaskIndex first_task = 0;    // Of the step.
  uint32_t task_count = 0;
  TaskIndex first_producer = 0;  // Of the entry. Those of [external] are no tasks of the finished graph.
  uint32_t producer_count = 0;
  AxisMask input_mask = 0;   // The entry's axes that are directories in this step.
  AxisMask column_mask = 0;  // The bit of `column` in such a mask.
  // For an entry of [external], the axis values of each path by ExternalRecord::path_hash.
  std::map<uint64_t, std::vector<StringId>> external_values;
};

struct CompiledJob {
  std::shared_ptr<const JobGraph> graph;
  // The local file or directory of each [files] object that has consumers.
  std::map<ObjectIndex, std::string> upload_paths;
  // Likely mistakes that do not make the job invalid, each of the form "FILE:LINE: cause".
  std::vector<std::string> warnings;
  // Unless it is empty, the job has paths or URLs but no [external] table, and this says what to add.
  std::string external_suggestion;
  std::vector<InputLayout> input_layouts;
  bool has_resolved_fingerprints = false;  // By resolve_fingerprints.
  // Set by select_arrays: the graph before it, which has the same indexes, and for each task whether its results or its
  // success are requested.
  std::shared_ptr<const JobGraph> complete_graph;
  std::vector<bool> is_selected;
};

struct CompileOptions {
  // If false, [files] entries are checked but not read, so their contents and all fingerprints are meaningless.
  bool hash_files = true;
  // Contents by path or URL as the job spells it. These are not looked up.
  std::map<std::string, ObjectContent> known_contents;
  // These override the keys of the job file.
  std::optional<int32_t> priority;
  std::optional<uint32_t> max_failed_tasks;
  std::vector<std::string> overrides;  // KEY=VALUE in TOML, applied in order before the two above.
  std::string results_directory;       // A URL gives the default of `store`.
};

// Reads JSON Lines if `path` ends with .jsonl, .ndjson or .json, and TOML otherwise. Paths in the job are relative to
// the directory of `path`.
absl::StatusOr<CompiledJob> load_job_file(const std::string& path, const CompileOptions& options = {});

// Compiles `text` as if it were the file `path`. One line without `command`, and with a key other than `name`, may
// hold the job's own keys:
//
//   {"name":"job","priority":1,"max_failed_tasks":3,"files":{"ref":"data/ref.fa"}}
//   {"name":"align","command":"true","inputs":["files/ref"],"outputs":["bam"],"results":["bam"]}
//
// Tasks are numbered in the order of their lines, followed by the files.
absl::StatusOr<CompiledJob> compile_json_lines(std::string text, const CompileOptions& options = {},
                                               const std::string& path = "job.jsonl");
absl::StatusOr<CompiledJob> compile_toml(std::string_view text, const CompileOptions& options = {},
                                         const std::string& path = "job.toml");

// One task array/INDEX per index of `ranges`, such as "1-1000" or "0-90:10,95", with HANDOFF_TASK_INDEX set to INDEX.
// `command` is executed directly.
absl::StatusOr<CompiledJob> compile_plain_array(std::string_view ranges, const std::vector<std::string>& command,
                                                const CompileOptions& options = {});

}  // namespace handoff
