// The keys that both job file formats share. TOML tables are converted to JSON values first.
#pragma once

#include <rapidjson/document.h>

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "job/graph_data.h"
#include "job/job_error.h"
#include "job/summary_rows.h"

namespace handoff {

enum class JobFormat { kToml, kJsonLines };

// The provisional TaskTemplate::speculate or constant_directory of `false`, which overrides the default of the job.
inline constexpr uint16_t kFlagDisabled = 2;

// What a task executes, and under which settings.
struct TaskCommand {
  std::string arguments;                 // A list, as in TaskTemplate, that includes the wrapper and bash.
  std::string environment;               // A list, sorted by name.
  std::string retry_memory;              // A list, as in TaskTemplate.
  std::string resources;                 // Likewise.
  std::optional<std::string> container;  // Empty for `false`.
  TaskTemplate settings;                 // Without its array and its strings, except `output_patterns`.
};

// In the next three structures, the views refer to the JSON value that they were parsed from.
struct TaskKeys {
  std::optional<std::string_view> name;                  // JSON Lines only.
  std::optional<std::string_view> array;                 // JSON Lines only.
  std::vector<std::string_view> axes;                    // TOML only: `for`.
  std::vector<std::string_view> conditions;              // TOML only: `where`.
  std::optional<std::vector<std::string_view>> columns;  // TOML only.
  std::vector<std::string_view> inputs;
  std::vector<std::string_view> optional_inputs;
  std::vector<std::string_view> outputs;
  std::vector<std::string_view> optional_outputs;
  std::vector<std::string_view> results;
  uint32_t max_concurrent = 0;
  std::optional<uint32_t> retries;
  TaskCommand command;
  // TOML only: the resource keys whose values have placeholders. `command` does not reflect them.
  std::vector<std::pair<std::string_view, const rapidjson::Value*>> column_resources;
  std::vector<JobError> warnings;
};

struct TableKeys {
  std::string_view path;
  std::vector<std::string_view> columns;  // Empty if the table has a header row.
  std::optional<bool> has_header;         // If set, it equals columns.empty().
  std::optional<std::string_view> section;
  bool is_partial = false;
  DeclaredValues values;
};

using FileEntries = std::vector<std::pair<std::string_view, std::string_view>>;  // Name, and path or URL.

struct JobKeys {
  std::optional<std::string_view> name;
  int32_t priority = 0;
  uint32_t max_failed_tasks = 0;
  uint64_t hold_on_failure_ms = 0;
  std::optional<std::string> store_url;  // Empty for `false`.
  std::optional<std::string> container;  // Likewise.
  bool speculate = false;
  bool constant_directory = false;
  FileEntries files;
  FileEntries external;
  bool has_external_table = false;  // It may be empty.
  std::vector<TableKeys> tables;    // TOML only.
  std::string environment;          // A list, sorted by name.
};

// These throw JobError. parse_task_keys overwrites `keys` and reuses its memory.
void parse_task_keys(const rapidjson::Value& object, JobFormat format, TaskKeys* keys);
JobKeys parse_job_keys(const rapidjson::Value& object, JobFormat format);
// Parses an element of keys->column_resources whose placeholders have been replaced.
void parse_resource_key(std::string_view key, const rapidjson::Value& value, TaskKeys* keys);

// Returns the variables of both lists, sorted by name. Those of `task_environment` override the job's.
std::string merge_environments(std::string_view job_environment, std::string_view task_environment);

// Whether a line of a JSON Lines file holds the keys of the job and not those of a task.
bool is_job_line(const rapidjson::Value& object);

}  // namespace handoff
