// The immutable task graph of one job, as compiled from a job file.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "job/graph_data.h"
#include "protocol/ids.h"

namespace handoff {

enum class RerunMode : uint8_t { kConsistent, kEquivalent, kNever };

// The keys that scheduling depends on. Tasks with equal settings share one instance.
struct TaskSettings {
  uint32_t cpus = 1;
  uint64_t memory_bytes = 0;
  uint64_t disk_hint_bytes = 0;
  uint32_t retries = 2;
  RerunMode rerun = RerunMode::kConsistent;
  // The submitter pushes the outputs that have consumers: a [files] entry, or a task that --resume keeps.
  // Such a task has no inputs and no results, and its `rerun` is kNever.
  bool is_upload = false;
  // A worker copies the one output from a URL of [files]. Such a task has no inputs, no command and cpus=0. One whose
  // output nothing needs is an upload without consumers instead, so that it never runs.
  bool is_import = false;
  bool is_kept = false;  // By --resume. Its outputs are in the results directory, and can be uploaded at any time.
  uint32_t array = 0;    // Index for get_array.
  bool copy_inputs = false;
  bool speculate = false;
  TimeUs retry_delay_us = 0;                 // Before the first retry. It doubles with each further one.
  std::vector<uint64_t> retry_memory_bytes;  // The values of `memory` after the first. Non-decreasing.
  std::vector<ResourceCount> resources;      // Sorted by name. Every count is positive.

  // The value of a `memory` list with the index `step`, or its last one.
  uint64_t get_memory_bytes(size_t step) const {
    step = std::min(step, retry_memory_bytes.size());
    return step == 0 ? memory_bytes : retry_memory_bytes[step - 1];
  }
  // The wait after `failure_count` attempts of a task have failed. Requires failure_count > 0.
  TimeUs get_retry_delay_us(uint32_t failure_count) const;
};

// A partial task ran without an optional input whose producer had failed, or descends from such a task. Its results
// and its digest are recorded under this fingerprint, so that --resume never takes them for complete ones.
inline uint64_t make_partial_fingerprint(uint64_t fingerprint) { return ~fingerprint; }

// Separates the modification times that a resume assigns. A double of seconds since 1970 resolves it.
inline constexpr int64_t kOutputTimeStepNs = 1000;

struct TaskArray {
  std::string name;
  uint32_t max_concurrent = 0;  // 0: no limit.
};

// Acyclic; task indexes are in no particular order. Thread-safe. Accessors take constant time unless noted.
class JobGraph {
 public:
  // Validates `bytes` completely, so that no accessor can fail afterwards.
  static absl::StatusOr<std::shared_ptr<const JobGraph>> parse(std::string_view bytes);
  // Like parse, but requires that every index and name in `data` is valid.
  static absl::StatusOr<std::shared_ptr<const JobGraph>> create(GraphData data);
  std::string serialize() const;

  const std::string& get_name() const { return name_; }
  int32_t get_priority() const { return data_.job.priority; }
  // The job fails as soon as this many tasks have failed by their own commands. 0: no limit.
  uint32_t get_max_failed_tasks() const { return data_.job.max_failed_tasks; }
  // How long the job is held instead of failing. 0: it fails at once.
  uint64_t get_hold_on_failure_ms() const { return data_.hold_on_failure_ms.empty() ? 0 : data_.hold_on_failure_ms[0]; }
  // These three return the fields of GraphData. The epoch requires a results URL.
  const std::string& get_store_url() const { return data_.store_url; }
  const std::string& get_results_url() const { return data_.results_url; }
  uint64_t get_results_epoch() const { return data_.results_epoch[0]; }
  bool discards_replaced() const { return !data_.discards_replaced.empty(); }
  // These three return the fields of a HeldJobTakeover. The last two take logarithmic time.
  const std::string& get_held_job_token() const { return data_.held_job_token; }
  bool is_outdated_in_held_job(TaskIndex task) const {
    return std::ranges::binary_search(data_.outdated_held_tasks, task);
  }
  std::optional<ObjectContent> find_delivered_content(ObjectIndex object) const;

  uint32_t get_task_count() const { return data_.tasks.size(); }
  uint32_t get_object_count() const { return producers_.size(); }
  uint32_t get_array_count() const { return arrays_.size(); }
  const TaskArray& get_array(uint32_t array) const { return arrays_[array]; }

  const TaskSettings& get_settings(TaskIndex task) const { return settings_[settings_indexes_[task]]; }
  // 0: no limit.
  uint64_t get_timeout_ms(TaskIndex task) const { return data_.get_template(task).timeout_ms; }
  // Distinct objects, including the optional ones.
  std::span<const ObjectIndex> get_inputs(TaskIndex task) const {
    return distinct_input_offsets_.empty() ? get_row(data_.input_offsets, data_.input_objects, task)
                                           : get_row(distinct_input_offsets_, distinct_inputs_, task);
  }
  // Whether `task` reads `object` through optional_inputs only. Takes logarithmic time.
  bool is_optional_input(TaskIndex task, ObjectIndex object) const {
    return std::ranges::binary_search(optional_inputs_, std::pair(task, object));
  }
  // Whether the job has an optional output. No object of any other job is absent, and none of its tasks is skipped.
  bool has_optional_outputs() const { return has_optional_outputs_; }
  bool is_optional_output(ObjectIndex object) const {
    return data_.outputs[get_output_record_index(object)].is_optional != 0;
  }
  // Takes time linear in the outputs of `task`.
  bool has_optional_outputs(TaskIndex task) const {
    return has_optional_outputs_ && std::ranges::any_of(data_.get_outputs(task), &OutputRecord::is_optional);
  }
  // Whether an entry of the task's `inputs` may match only absent outputs.
  bool may_be_skipped(TaskIndex task) const { return !data_.get_skip_conditions(task).empty(); }
  // Returns the objects of the first entry of the task's `inputs` for all of which `is_absent` is true, or nothing.
  std::span<const ObjectIndex> find_absent_entry(TaskIndex task, absl::FunctionRef<bool(ObjectIndex)> is_absent) const;
  ObjectIndex get_first_output(TaskIndex task) const { return first_outputs_[task]; }
  uint32_t get_output_count(TaskIndex task) const { return first_outputs_[task + 1] - first_outputs_[task]; }
  // Returns the object indexes of the outputs of `task`.
  auto get_outputs(TaskIndex task) const { return std::views::iota(first_outputs_[task], first_outputs_[task + 1]); }
  // Covers the command, the environment, the input paths, the content of uploads, the URL and the version of imports
  // and of external inputs, the container, the skip conditions, and the producers' fingerprints.
  uint64_t get_fingerprint(TaskIndex task) const { return data_.tasks[task].fingerprint; }
  // The digest of outputs that `task` must reproduce, because --resume keeps results that descend from them. 0: any.
  uint64_t get_expected_digest(TaskIndex task) const {
    return data_.expected_digests.empty() ? 0 : data_.expected_digests[task];
  }
  // The latest modification time of the outputs of `task`, which keeps them older than the kept results made from them.
  int64_t get_output_time_limit_ns(TaskIndex task) const {
    return data_.output_time_limits_ns.empty() ? INT64_MAX : data_.output_time_limits_ns[task];
  }
  // The outputs that precede the kept stdout and stderr.
  uint32_t get_declared_output_count(TaskIndex task) const {
    return get_output_count(task) - (data_.get_template(task).keep_logs ? 2 : 0);
  }
  // Whether another task reads the stdout.log or stderr.log of `task`.
  bool has_consumed_log(TaskIndex task) const;
  // Whether get_kept_result_count includes `object`.
  bool is_kept_result(ObjectIndex object) const {
    const TaskIndex task = get_producer(object);
    return get_settings(task).is_kept && data_.get_outputs(task)[object - get_first_output(task)].is_result != 0;
  }

  TaskIndex get_producer(ObjectIndex object) const { return producers_[object]; }
  // Distinct tasks, in ascending order.
  std::span<const TaskIndex> get_consumers(ObjectIndex object) const {
    return get_row(consumer_offsets_, consumers_, object);
  }
  bool is_result(ObjectIndex object) const { return is_result_[object]; }
  // The results of the tasks that --resume keeps, for which is_result is false.
  uint32_t get_kept_result_count() const { return kept_result_count_; }
  // Requires that the producer is an upload and that `object` has consumers. Takes logarithmic time.
  ObjectContent get_upload_content(ObjectIndex object) const;
  std::span<const UploadRecord> get_uploads() const { return data_.uploads; }
  // Returns the source of a [files] entry that is a URL, whether or not it is needed. Takes logarithmic time.
  std::optional<pb::VersionedSource> find_import_source(TaskIndex task) const;
  // Returns the image in which the command of `task` runs.
  std::optional<pb::VersionedSource> find_container(TaskIndex task) const;
  // Every task after all of its producers.
  std::span<const TaskIndex> get_topological_order() const { return topological_order_; }
  // The tasks that have neither results nor consumers, so that only their success matters. Without uploads. Ascending.
  std::span<const TaskIndex> get_checks() const { return checks_; }

  // These are lists, as in TaskTemplate.
  std::string_view get_argument_list(TaskIndex task) const {
    return data_.get_string(data_.get_template(task).arguments);
  }
  std::string_view get_environment_list(TaskIndex task) const {
    return data_.get_string(data_.get_template(task).environment);
  }
  // Calls function(name, value) for each variable of `task` that is an axis or a column of a table.
  void for_each_column(TaskIndex task, absl::FunctionRef<void(std::string_view, std::string_view)> function) const;

  std::string get_task_name(TaskIndex task) const;
  // Returns TASK/OUTPUT, or only TASK for a [files] entry, whose task is named files/[AXIS VALUES/]NAME.
  std::string get_object_name(ObjectIndex object) const;
  // Takes at most a few milliseconds for 200,000 tasks.
  std::optional<TaskIndex> find_task(std::string_view name) const;

  // Fills `spec`, and appends the object of each of its input_paths to `input_objects`. Leaves out the objects for
  // which `is_left_out` is true.
  void build_task_spec(TaskIndex task, pb::TaskSpec* spec, google::protobuf::RepeatedField<uint32_t>* input_objects,
                       const std::function<bool(ObjectIndex)>& is_left_out = nullptr) const;

  const GraphData& get_data() const { return data_; }

  // Returns the fingerprint of a task, given the one that it would have without its own external inputs.
  using ExternalHasher = absl::FunctionRef<uint64_t(TaskIndex task, uint64_t base_fingerprint)>;
  // Returns a copy with the fingerprints that follow from `add_external_inputs`, which is called in topological order.
  // Requires a graph as it was compiled from a job file.
  std::shared_ptr<const JobGraph> recompute_fingerprints(ExternalHasher add_external_inputs) const;

 private:
  friend class GraphBuilder;

  // Requires that every index in `data` is in range. Fills every member but `topological_order_`.
  explicit JobGraph(GraphData data);
  void index_settings();
  void index_outputs();
  void index_edges();
  void index_imports();
  void index_optional_inputs();
  void remove_repeated_inputs();
  absl::Status check_uploads() const;
  // Returns the tasks of a cycle, each an input of the one before it, or nothing if there is no cycle.
  std::vector<TaskIndex> sort_topologically();
  // Removes the skip conditions with an object that is never absent. Requires `topological_order_`.
  void prune_skip_conditions();
  // Sets GraphData::omits_index. `does_object_name_index` is empty or has one element per object.
  void find_index_users(const std::vector<bool>& does_object_name_index);
  void compute_fingerprints(ExternalHasher add_external_inputs);

  // An index into GraphData::outputs.
  uint32_t get_output_record_index(ObjectIndex object) const;
  const UploadRecord* find_upload(ObjectIndex object) const;

  GraphData data_;
  std::string name_;
  std::vector<TaskArray> arrays_;
  std::vector<TaskSettings> settings_;
  std::vector<uint32_t> settings_indexes_;
  std::vector<ObjectIndex> first_outputs_;
  std::vector<TaskIndex> producers_;
  std::vector<bool> is_result_;
  uint32_t kept_result_count_ = 0;
  bool has_optional_outputs_ = false;
  // Empty unless a task reads one object under two paths.
  std::vector<uint32_t> distinct_input_offsets_;
  std::vector<ObjectIndex> distinct_inputs_;
  std::vector<uint32_t> consumer_offsets_;
  std::vector<TaskIndex> consumers_;
  std::vector<TaskIndex> topological_order_;
  std::vector<std::pair<TaskIndex, ObjectIndex>> optional_inputs_;  // Sorted.
  std::vector<TaskIndex> checks_;
};

}  // namespace handoff
