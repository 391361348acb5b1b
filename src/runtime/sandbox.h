// The directory of one attempt, and the blocking operations on it.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/process_launcher.h"
#include "runtime/sandbox_pool.h"
#include "store/input_linker.h"
#include "worker/effects.h"

namespace handoff::worker {

// The state machine orders the operations on one sandbox, so only the atomic members and `process` are used by two
// threads at once.
struct Sandbox {
  const pb::TaskSpec& get_spec() const { return assign->spec(); }
  ObjectId get_output_id(uint32_t index) const;
  // The outputs that the command writes, which excludes kept logs.
  int get_declared_output_count() const { return get_spec().output_names_size() - (get_spec().keep_logs() ? 2 : 0); }

  std::string get_working_directory() const { return path + "/work"; }
  std::string get_stdout_path() const { return path + "/stdout"; }
  std::string get_stderr_path() const { return path + "/stderr"; }
  std::string get_input_list_path() const { return path + "/inputs.tsv"; }
  std::string get_output_list_path() const { return path + "/outputs.tsv"; }

  SandboxId id = 0;
  std::shared_ptr<const pb::Assign> assign;
  std::vector<ObjectId> inputs;
  std::string path;  // Empty until the pool has provided it.
  bool may_reuse_directory = false;
  std::atomic<uint64_t> reported_bytes = 0;  // In the last UsageMeasured.
  std::atomic<bool> was_killed_at_disk_limit = false;
  InputLinks links;
  ProcessHandle process;
  std::map<uint32_t, ObjectContent> puts;  // By output index.
};

// Creates the directories, the input and output lists, and the verified inputs. If an input is the cause of an error,
// `failed_input` receives its id.
absl::Status build_sandbox(Sandbox& sandbox, SandboxPool& pool, InputLinker& linker,
                           std::optional<ObjectId>& failed_input);

// Stores every output that was not put, without a sync, and returns the contents of all outputs. `stored_ids` receives
// the new replicas, also after an error. An output that is absent or has an unsupported type is kInvalidArgument.
absl::StatusOr<std::vector<ObjectContent>> store_outputs(const Sandbox& sandbox, ReplicaStore& store,
                                                         const DiskClaim& claim_disk,
                                                         std::vector<ObjectId>& stored_ids);

// Returns the bytes that the sandbox adds to the disk.
uint64_t measure_sandbox(const Sandbox& sandbox);

// Returns at most the last `max_bytes` of a file, or nothing after an error.
std::string read_tail(const std::string& path, size_t max_bytes);

}  // namespace handoff::worker
