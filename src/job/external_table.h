// The [external] table of a job: files, directories and URLs that tasks read in place.
//
// While a job is compiled, each of its paths is a provisional task after all others, so that inputs match it exactly
// like a file. extract_inputs removes those tasks, and the scheduler never sees them.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "job/graph_data.h"

namespace handoff {

// Methods throw JobError. Not thread-safe.
class ExternalTable {
 public:
  using WarningSink = std::function<void(std::string_view location, std::string_view message)>;

  // Every task and output list that is added to `data` from now on belongs to the table. Such a task has one output,
  // and the first of those is `first_object`.
  void begin_entries(const GraphData& data, ObjectIndex first_object);
  bool has_begun() const { return has_begun_; }
  // `error_location` is FILE:LINE.
  void add_entry(std::string_view name, std::string error_location);
  // Describes the next provisional task. `path` is as the job has it, and relative to the directory of `job_path`.
  void add_path(const std::string& job_path, std::string_view path, std::string error_location);
  // Records that the inputs of `step_name` name the entry, even if that matches no path. A task of JSON Lines has an
  // empty `step_name`.
  void add_listing(std::string_view step_name, std::string_view entry_name);

  // Moves the inputs of `data` that are provisional outputs to its external arrays, removes the provisional tasks, and
  // reads the version of each path that a task has. Appends no string but those of the external records.
  void extract_inputs(const WarningSink& add_warning, GraphData* data) const;

 private:
  struct Path {
    std::string text;
    std::string location;  // An absolute path or a URL.
    std::string error_location;
  };

  struct Input {
    const Path* path;
    std::string name;
    uint32_t entry_offset;
    bool is_optional;
  };

  // Returns one element per external record that `data` needs.
  std::vector<Input> move_inputs(GraphData* data) const;
  void remove_tasks(GraphData* data) const;

  bool has_begun_ = false;
  TaskIndex first_task_ = 0;
  ObjectIndex first_object_ = 0;
  size_t template_count_ = 0;
  size_t array_count_ = 0;
  size_t value_count_ = 0;
  size_t output_list_count_ = 0;
  std::map<std::string, std::string, std::less<>> unlisted_entries_;  // The error location by name.
  std::vector<Path> paths_;                                           // By provisional task.
  std::vector<uint64_t> listing_hashes_;
};

// Returns the name of the entry of `record`, without the directories of gathered values.
inline std::string_view get_entry_name(const GraphData& data, const ExternalRecord& record) {
  return data.get_string(record.name).substr(record.entry_offset);
}

// Returns the element of GraphData::external_listings for an entry that a step lists.
uint64_t hash_external_listing(std::string_view step_name, std::string_view entry_name);

// Identifies an input of a task by its name, its path and `version_hash`, which is as in ExternalRecord.
uint64_t hash_external_input(const GraphData& data, const ExternalRecord& record, uint64_t version_hash);

// ExternalRecord::version_hash has the strong ETag of an HTTP URL without the size, as in release 0.6.0. This returns a
// hash of both, or 0 if `record` has another kind of version.
uint64_t hash_sized_version(const GraphData& data, const ExternalRecord& record);

// Among the sizes that submits have seen for one URL and ETag. The values are part of the manifest's format.
enum class RecordedSize { kFirst = 1, kLast = 2 };

// Returns the key under which that hash is recorded in place of a path_hash.
uint64_t make_size_key(const ExternalRecord& record, uint64_t version_hash, RecordedSize size);

// Returns the fingerprint of a task that has `base_fingerprint` without its external inputs. `input_hashes` are from
// hash_external_input, in any order.
uint64_t add_external_hashes(uint64_t base_fingerprint, std::span<const uint64_t> input_hashes);

// Does that for the versions that `data` has for the inputs of `task`.
uint64_t add_present_versions(const GraphData& data, TaskIndex task, uint64_t base_fingerprint);

}  // namespace handoff
