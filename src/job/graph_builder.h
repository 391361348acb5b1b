// Assembles a GraphData for the compilers of both job file formats.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/populate.h"
#include "job/container_table.h"
#include "job/external_table.h"
#include "job/job_file.h"
#include "job/job_keys.h"

namespace handoff {

// Call order: every add_task and add_file; then, for each task in order, its inputs and finish_inputs
// (trailing tasks without inputs may be left out); then finish_graph. Methods throw JobError. Not thread-safe.
class GraphBuilder {
 public:
  // `job_path` gives the default name of the job and the directory that relative paths start from.
  GraphBuilder(std::string job_path, const CompileOptions& options);

  // Views of its strings are invalidated by every non-const method.
  const GraphData& get_data() const { return data_; }
  void reserve_string_bytes(size_t size_bytes) { reserve_huge_pages(data_.string_bytes, size_bytes); }
  // For that many tasks with a template each.
  void reserve_tasks(size_t task_count) {
    reserve_huge_pages(data_.tasks, task_count);
    reserve_huge_pages(data_.templates, task_count);
  }
  // Equal strings get equal ids.
  StringId intern_string(std::string_view text);
  std::optional<StringId> find_string(std::string_view text) const;

  void set_job_keys(const JobKeys& keys, JobFormat format);
  // The name of each task has its index, and the job has no file.
  void mark_plain_array() { is_plain_array_ = true; }
  // Keeps the first few warnings with distinct messages.
  void add_warning(std::string_view location, std::string_view message);
  // Records that the job is read from `path`, so that no result replaces that file.
  void add_source_path(const std::string& path);
  // Sets InputLayout::external_values.
  void add_input_layout(InputLayout layout);
  // Returns the index of the array, which may exist already.
  uint32_t add_array(std::string_view name, uint32_t max_concurrent);
  // `variable_names` is a list, as in TaskTemplate.
  uint32_t add_template(std::string_view name, uint32_t array, const TaskCommand& command, size_t axis_count = 0,
                        std::string_view variable_names = "");
  // Adds a template with the name, the command and the variables of `original`, and the settings of `command`.
  uint32_t add_template_variant(uint32_t original, const TaskCommand& command);
  // Adds the job's `env` to every template so far.
  void add_job_environment(std::string_view environment);
  // A file has two values per axis: first those in its path, and then its labels.
  uint32_t add_file_template(size_t axis_count);
  // Marks `result_names` ("*" for all) as results and appends the log outputs.
  uint32_t add_output_list(std::vector<OutputRecord> outputs, std::span<const std::string_view> result_names,
                           bool keep_logs);
  TaskIndex add_task(uint32_t template_index, uint32_t output_list, std::span<const StringId> values,
                     std::optional<uint32_t> index_in_array = {});
  // `path` may be a URL. `location` is that of the entry, for errors in reading the file.
  TaskIndex add_file(uint32_t template_index, uint32_t output_list, std::span<const StringId> values,
                     std::string_view path, std::string location);
  // Returns one output list for each of the files, whose errors get the location get_location(NAME).
  std::vector<uint32_t> add_file_output_lists(const FileEntries& entries,
                                              const std::function<std::string(std::string_view)>& get_location);
  // From now on, the three methods for files add the entries of [external]. No other task may follow.
  void begin_external_entries();
  ExternalTable& get_external_table() { return external_table_; }

  ObjectIndex get_first_output(TaskIndex task) const { return first_outputs_[task]; }
  // The number of outputs that PRODUCER/* selects: all but the logs.
  uint32_t get_declared_output_count(TaskIndex task) const;
  std::optional<ObjectIndex> find_output(TaskIndex task, std::string_view name) const;
  // Returns a message such as `task "a" has no output "b"; did you mean "c"?`.
  std::string describe_missing_output(TaskIndex task, std::string_view name) const;

  // Must precede the first add_input. `input_count` is an estimate for the whole job.
  void reserve_inputs(uint64_t input_count);
  // Ignores an object that the current task reads already, unless `mask` is known to give it a distinct path. The
  // required inputs of a task must precede its optional ones.
  void add_input(ObjectIndex object, AxisMask mask, bool is_optional, bool is_distinct_path = false);
  // Call these for each entry of `inputs`: the first for each object that it matches, also a repeated one, and then the
  // second.
  void add_entry_match(ObjectIndex object);
  void finish_entry();
  void finish_inputs();

  // get_location(task) is the location of an error in the inputs of `task`.
  CompiledJob finish_graph(const std::function<std::string(TaskIndex)>& get_location) &&;

 private:
  struct File {
    ObjectIndex object;
    std::string path;
    std::string location;
    std::optional<ObjectContent> known_content;
    absl::Status status;     // Of check_upload, or of reading the version of a URL.
    bool is_import = false;  // `path` is a URL.
  };

  TaskTemplate make_template(const TaskCommand& command);
  // Reads the versions of the URLs that tasks read. Requires all inputs.
  void add_imports();
  // Returns the files that the submitter has to upload.
  std::vector<const File*> list_used_files(const JobGraph& graph);
  void add_uploads(std::span<const File* const> files, JobGraph* graph, CompiledJob* job) const;
  // Returns for each object whether it is a script that names HANDOFF_TASK_INDEX, or nothing if none is.
  std::vector<bool> find_index_readers(std::span<const File* const> files) const;

  const std::string job_path_;
  const CompileOptions& options_;
  GraphData data_;
  bool speculates_ = false;              // The default of the job.
  bool has_constant_directory_ = false;  // Likewise.
  absl::flat_hash_map<std::string, StringId> string_ids_;
  absl::flat_hash_map<StringId, uint32_t> array_indexes_;
  std::vector<uint32_t> array_sizes_;
  absl::flat_hash_map<std::pair<uint32_t, StringId>, uint32_t> output_positions_;  // By output list and name.
  std::vector<ObjectIndex> first_outputs_ = {0};
  std::vector<bool> is_current_input_;  // By object.
  // Other threads read `data_` meanwhile, so each input that was appended to it would invalidate their cache lines.
  struct alignas(128) {
    std::vector<ObjectIndex> objects;
    std::vector<AxisMask> masks;
  } current_inputs_;
  std::vector<File> files_;
  std::vector<std::string> warnings_;
  std::vector<InputLayout> input_layouts_;
  absl::flat_hash_map<TaskIndex, uint64_t> external_path_hashes_;  // By provisional task.
  ExternalTable external_table_;
  ContainerTable container_table_{job_path_};
  std::optional<JobFormat> suggestion_format_;  // Set if the job file has no [external] table.
  bool is_plain_array_ = false;
};

// Rejects a name that cannot be the first part of a path in a sandbox and in the results directory.
void check_task_name(std::string_view name);

}  // namespace handoff
