// The flat arrays that a JobGraph is stored as. Only src/job reads them directly.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/ids.h"

namespace handoff {

using StringId = uint32_t;
inline constexpr StringId kEmptyString = 0;
inline constexpr StringId kNoValue = UINT32_MAX;

enum class TemplateKind : uint8_t {
  kCommand,
  kFile,  // A [files] entry: an upload, or an import if it has an ImportRecord.
  kKept,  // A task that --resume or --only does not run. Its results that other tasks read are uploads.
};

// The key `background`: what happens to the processes that a command leaves.
enum class BackgroundMode : uint16_t { kWait, kKill, kUnchecked };

// What the tasks of one TOML array with equal resources share. A JSON Lines task has a template of its own.
// The lists are strings in which every element ends with a NUL byte.
struct TaskTemplate {
  uint64_t memory_bytes = 0;
  uint64_t disk_hint_bytes = 0;
  uint64_t timeout_ms = 0;
  StringId name = kEmptyString;
  StringId arguments = kEmptyString;       // A list.
  StringId environment = kEmptyString;     // A list of KEY=VALUE.
  StringId variable_names = kEmptyString;  // A list with one name per value of a task.
  uint32_t array = 0;
  uint32_t cpus = 1;
  uint32_t retries = 2;
  uint8_t axis_count = 0;  // The first values of a task are those of its axes.
  uint8_t rerun = 0;       // A RerunMode.
  uint8_t keep_logs = 0;
  TemplateKind kind = TemplateKind::kCommand;
  // Version 1 of the stored format ends here.
  StringId retry_memory = kEmptyString;  // A list of decimal byte counts: the values of `memory` after the first.
  StringId resources = kEmptyString;     // A list of NAME=COUNT, sorted by name.
  uint32_t retry_delay_ms = 0;
  uint16_t copy_inputs = 0;
  uint16_t has_wrapper = 0;
  // Version 2 of the stored format ends here.
  uint64_t background_timeout_ms = 0;  // 0: the default.
  BackgroundMode background = BackgroundMode::kWait;
  uint16_t wrapper_length = 0;              // As in TaskSpec. Always 0 in version 3.
  StringId output_patterns = kEmptyString;  // A list; see output_patterns.h.
  // Versions 3 and 4 of the stored format end here.
  uint32_t container = 0;  // One more than an index into GraphData::containers. 0: none.
  uint16_t speculate = 0;
  // Makes a tool that records its working directory reproducible. Off by default, because such a path is neither unique
  // nor valid outside the task. See journal/constant-directory.md.
  uint16_t constant_directory = 0;
};

struct TaskRecord {
  uint64_t fingerprint = 0;
  uint32_t template_index = 0;
  uint32_t index_in_array = 0;  // HANDOFF_TASK_INDEX.
  uint32_t first_value = 0;     // In GraphData::values.
  uint32_t output_list = 0;
};

struct OutputRecord {
  StringId name = kEmptyString;
  StringId label = kEmptyString;  // The tab-separated values of the axes that were expanded.
  uint16_t is_result = 0;
  uint16_t is_optional = 0;  // From `optional_outputs`. Always 0 up to version 4.
};

struct ArrayRecord {
  StringId name = kEmptyString;
  uint32_t max_concurrent = 0;
};

struct UploadRecord {
  uint64_t size_bytes = 0;
  Checksum checksum;
  ObjectIndex object = 0;
  uint16_t is_directory = 0;
  uint16_t is_absent = 0;  // Always 0 up to version 4.
  // Version 1 of the stored format ends here.
  int64_t modified_at_ns = 0;

  ObjectContent get_content() const {
    return {size_bytes, checksum, is_directory != 0, modified_at_ns, is_absent != 0};
  }
};

inline UploadRecord make_upload_record(ObjectIndex object, const ObjectContent& content) {
  return {content.size_bytes,   content.checksum,  object,
          content.is_directory, content.is_absent, content.modified_at_ns};
}

// The letter case of the variables that a column gives to the tasks of one step. Releases up to 0.5.0 also stored the
// state of absolute paths in these records.
struct SpellingRecord {
  uint64_t unused_size = 0;
  int64_t digest = 0;
  StringId key = kEmptyString;  // From make_spelling_key.
  uint32_t unused_checksum = 0;
};

// A path or URL of [external], as one or more tasks get it.
struct ExternalRecord {
  uint64_t path_hash = 0;            // Of the path as the job has it, which stays the same when the job moves.
  uint64_t version_hash = 0;         // 0: a required input that does not exist.
  StringId name = kEmptyString;      // Its path in in/external.
  StringId location = kEmptyString;  // An absolute path or a URL.
  StringId version = kEmptyString;   // As in pb::VersionedSource, or kAbsentVersion.
  uint32_t entry_offset = 0;         // Of the entry's own name in `name`.
};

// The source of a [files] entry that is a URL, as the submitter has seen it. The fields are those of VersionedSource.
struct ImportRecord {
  uint64_t size_bytes = 0;
  TaskIndex task = 0;
  StringId url = kEmptyString;
  StringId version = kEmptyString;
  uint32_t is_directory = 0;
};

// The image of the key `container`. The fields are those of ExternalRecord.
struct ContainerRecord {
  uint64_t path_hash = 0;
  StringId location = kEmptyString;
  StringId version = kEmptyString;
};

struct JobRecord {
  StringId name = kEmptyString;
  int32_t priority = 0;
  uint32_t max_failed_tasks = 0;
};

// Bit i is set if the value of the producer's axis i is a directory in the path of an input.
using AxisMask = uint8_t;
inline constexpr AxisMask kAllAxes = 0xff;

// Follows the objects of each condition in GraphData::skip_conditions.
inline constexpr ObjectIndex kEndOfCondition = UINT32_MAX;

// Row `index` of a table that is stored as `elements` and one more offset than it has rows.
template <typename Element>
std::span<const Element> get_row(const std::vector<uint32_t>& offsets, const std::vector<Element>& elements,
                                 uint32_t index) {
  return {elements.data() + offsets[index], elements.data() + offsets[index + 1]};
}

struct GraphData {
  uint32_t stored_version = 0;  // Of the encoding that it was decoded from. 0: it was compiled by this process.
  JobRecord job;
  std::vector<uint64_t> string_offsets = {0, 0};
  std::string string_bytes;
  std::vector<ArrayRecord> arrays;
  std::vector<TaskTemplate> templates;
  std::vector<TaskRecord> tasks;
  std::vector<StringId> values;  // kNoValue: the task's rows do not determine that column.
  // Tasks with equal outputs share an output list. Objects are numbered by task, then by position in the list.
  std::vector<uint32_t> output_offsets = {0};
  std::vector<OutputRecord> outputs;
  // One row per task, with one element per input path.
  std::vector<uint32_t> input_offsets = {0};
  std::vector<ObjectIndex> input_objects;
  std::vector<AxisMask> input_masks;
  std::vector<UploadRecord> uploads;       // Sorted by object.
  std::vector<uint64_t> expected_digests;  // Empty, or one per task.
  // Version 1 of the stored format ends here.
  std::vector<uint8_t> is_input_optional;      // Empty, or one per input path.
  std::vector<uint8_t> omits_index;            // Empty, or one per task: its fingerprint omits its index.
  std::vector<int64_t> output_time_limits_ns;  // Empty, or one per task.
  // Version 2 of the stored format ends here.
  std::vector<SpellingRecord> spellings;
  std::vector<uint64_t> hold_on_failure_ms;  // Empty, or one element.
  // These three describe a takeover; see HeldJobTakeover.
  std::string held_job_token;
  std::vector<TaskIndex> outdated_held_tasks;   // Sorted.
  std::vector<UploadRecord> delivered_results;  // Sorted by object.
  // Version 3 of the stored format ends here.
  std::string source_paths;  // A list: the absolute paths of the job file, the sheets and the sources of [files].
  // Version 4 of the stored format ends here.
  std::string store_url;                         // Without a trailing slash. Empty: the job has no store.
  std::string results_url;                       // Without a trailing slash. Empty: a collector fetches the results.
  std::vector<uint64_t> results_epoch;           // One element with `results_url`, and otherwise empty.
  std::vector<ImportRecord> imports;             // Sorted by task.
  std::vector<uint8_t> discards_replaced;        // Empty, or one element: exports keep no backup.
  std::vector<ExternalRecord> external_records;  // Their strings are the last ones that a compilation appends.
  std::vector<uint32_t> external_offsets;        // Empty, or one row per task.
  std::vector<uint32_t> external_inputs;         // Indexes into `external_records`.
  std::vector<uint64_t> external_listings;       // hash_external_listing for each entry that a TOML step lists.
  std::vector<ContainerRecord> containers;
  // A skip condition has the objects of one entry of `inputs`, each of which may be absent. See skip_conditions.h.
  std::vector<uint32_t> skip_condition_offsets;  // Empty, or one row per task.
  std::vector<ObjectIndex> skip_conditions;
  // Version 5 of the stored format ends here.
  // EnvironmentDigests::format_text of what the workers must have for the kept results to be current. Empty: anything.
  std::string expected_environment;
  std::string variable_choices;  // From format_choices. The ignored variables may differ from `expected_environment`.

  StringId append_string(std::string_view text) {
    string_bytes.append(text);
    string_offsets.push_back(string_bytes.size());
    return string_offsets.size() - 2;
  }
  std::span<const uint32_t> get_external_inputs(TaskIndex task) const {
    return external_offsets.empty() ? std::span<const uint32_t>() : get_row(external_offsets, external_inputs, task);
  }
  std::span<const ObjectIndex> get_skip_conditions(TaskIndex task) const {
    return skip_condition_offsets.empty() ? std::span<const ObjectIndex>()
                                          : get_row(skip_condition_offsets, skip_conditions, task);
  }
  std::string_view get_string(StringId id) const {
    return {string_bytes.data() + string_offsets[id], string_bytes.data() + string_offsets[id + 1]};
  }
  std::span<const OutputRecord> get_outputs(TaskIndex task) const {
    return get_row(output_offsets, outputs, tasks[task].output_list);
  }
  const TaskTemplate& get_template(TaskIndex task) const { return templates[tasks[task].template_index]; }
  std::span<const StringId> get_axis_values(TaskIndex task) const {
    return {values.data() + tasks[task].first_value, get_template(task).axis_count};
  }
  // The axis values that HANDOFF_INPUTS lists. A file's differ from those in its path, and follow them. A graph of an
  // earlier release has only the latter.
  std::span<const StringId> get_axis_labels(TaskIndex task) const {
    const TaskTemplate& source = get_template(task);
    const bool has_labels = source.kind == TemplateKind::kFile &&
                            get_string(source.variable_names) == std::string(size_t{2} * source.axis_count, '\0');
    return {get_axis_values(task).data() + (has_labels ? source.axis_count : 0), source.axis_count};
  }

  // Appends the template's name and the axis values that `mask` selects, separated by slashes.
  void append_task_path(TaskIndex task, AxisMask mask, std::string* path) const {
    path->append(get_string(get_template(task).name));
    for (const StringId value : get_axis_values(task)) {
      if (mask & 1) path->append(1, '/').append(get_string(value));
      mask >>= 1;
    }
  }
  void append_object_path(TaskIndex task, AxisMask mask, const OutputRecord& output, std::string* path) const {
    append_task_path(task, mask, path);
    path->append(1, '/').append(get_string(output.name));
  }
  std::string get_task_name(TaskIndex task) const {
    std::string name;
    if (get_template(task).kind == TemplateKind::kFile) {
      append_object_path(task, kAllAxes, get_outputs(task)[0], &name);
    } else {
      append_task_path(task, kAllAxes, &name);
    }
    return name;
  }
};

struct ResourceCount {
  std::string name;
  uint32_t count = 0;

  bool operator==(const ResourceCount&) const = default;
};

// These decode the lists of a TaskTemplate. They throw JobError.
std::vector<uint64_t> decode_retry_memory(std::string_view list);
std::vector<ResourceCount> decode_resources(std::string_view list);

inline constexpr uint32_t kGraphVersion = 6;

// An earlier `version` leaves out the later arrays and fields. Versions 1 and 2 cannot be encoded.
std::string encode_graph(const GraphData& data, uint32_t version = kGraphVersion);
// Checks the framing, every index and every name. JobGraph::create checks the rest.
absl::StatusOr<GraphData> decode_graph(std::string_view bytes);

}  // namespace handoff
