// The immutable task graph of one job, as compiled from a job file.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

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
  // The submitter pushes the outputs that have consumers: a [files] entry, or a task that --resume skips.
  // Such a task has no inputs and no results, and its `rerun` is kNever.
  bool is_upload = false;
  uint32_t array = 0;  // Index for get_array.
};

struct TaskArray {
  std::string name;
  uint32_t max_concurrent = 0;  // 0: no limit.
};

// Acyclic; task indexes are in no particular order. Thread-safe. Accessors take constant time unless noted.
class JobGraph {
 public:
  // Validates `bytes` completely, so that no accessor can fail afterwards.
  static absl::StatusOr<std::shared_ptr<const JobGraph>> parse(std::string_view bytes);
  std::string serialize() const;

  const std::string& get_name() const;
  int32_t get_priority() const;
  // The job fails as soon as this many tasks have failed by their own commands. 0: no limit.
  uint32_t get_max_failed_tasks() const;

  uint32_t get_task_count() const;
  uint32_t get_object_count() const;
  uint32_t get_array_count() const;
  const TaskArray& get_array(uint32_t array) const;

  const TaskSettings& get_settings(TaskIndex task) const;
  // Distinct objects.
  std::span<const ObjectIndex> get_inputs(TaskIndex task) const;
  ObjectIndex get_first_output(TaskIndex task) const;
  uint32_t get_output_count(TaskIndex task) const;
  // Covers the command, the environment, the input paths, the content of uploads and the producers' fingerprints.
  uint64_t get_fingerprint(TaskIndex task) const;

  TaskIndex get_producer(ObjectIndex object) const;
  // Distinct tasks.
  std::span<const TaskIndex> get_consumers(ObjectIndex object) const;
  bool is_result(ObjectIndex object) const;
  // Requires that the producer is an upload and that `object` has consumers.
  ObjectContent get_upload_content(ObjectIndex object) const;
  // Every task after all of its producers.
  std::span<const TaskIndex> get_topological_order() const;

  std::string get_task_name(TaskIndex task) const;
  // Returns TASK/OUTPUT.
  std::string get_object_name(ObjectIndex object) const;
  // Takes at most a few milliseconds for 200,000 tasks.
  std::optional<TaskIndex> find_task(std::string_view name) const;

  // Fills `spec`, and appends the object of each of its input_paths to `input_objects`.
  void build_task_spec(TaskIndex task, pb::TaskSpec* spec,
                       google::protobuf::RepeatedField<uint32_t>* input_objects) const;
};

}  // namespace handoff
