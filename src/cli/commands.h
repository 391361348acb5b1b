// The commands, apart from the parsing of their arguments. Each returns the exit code of the process, or an error,
// which main prints before it exits with kExitFailure.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "net/access_file.h"
#include "protocol/variable_choices.h"

namespace handoff {

class SchedulerClient;
struct CompiledJob;
struct PoolOptions;
namespace pb {
class AttemptReport;
class TaskSpec;
}  // namespace pb

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;  // The job failed or was cancelled, or the command could not do its work.
inline constexpr int kExitInvalid = 2;  // The job or the command line is invalid, and nothing was submitted.

using CommandResult = absl::StatusOr<int>;

struct CommonArguments {
  std::filesystem::path access_path;
  bool print_json = false;
};

// These fail with instructions if neither --access nor HANDOFF_ACCESS is set.
absl::StatusOr<std::filesystem::path> get_access_path(const CommonArguments& common);
absl::StatusOr<Access> load_access(const CommonArguments& common);

// ---- job_commands.cc ----

struct JobArguments {
  std::vector<std::string> job;  // The job file, or the command if `array` is set.
  std::string array;
  std::vector<std::string> selected_arrays;  // Empty: all.
  std::vector<std::string> overrides;
  std::optional<int32_t> priority;
  std::optional<uint32_t> max_failed_tasks;
  std::filesystem::path results_directory;
  bool resume = false;
  bool is_dry_run = false;
  bool verifies_results = false;
  bool discards_replaced = false;
  VariableChoices variable_choices;
  VariableChoices entry_choices;  // --keep-external as kIgnore, and --rerun-external.
  uint32_t local_worker_count = 0;
};

// Prints the job's warnings.
absl::StatusOr<CompiledJob> compile_job(const JobArguments& arguments, bool hash_files);
// Prints `error` and returns kExitInvalid.
int report_invalid_job(const absl::Status& error);
// Like run_run_command, with `job` instead of the one that `arguments` names.
CommandResult run_compiled_job(const CommonArguments& common, const JobArguments& arguments, CompiledJob job);

CommandResult run_validate_command(const CommonArguments& common, const JobArguments& arguments);
CommandResult run_run_command(const CommonArguments& common, const JobArguments& arguments);
CommandResult run_submit_command(const CommonArguments& common, const JobArguments& arguments);
CommandResult run_collect_command(const CommonArguments& common, uint32_t job, const JobArguments& arguments,
                                  bool overwrite);
CommandResult run_wait_command(const CommonArguments& common, uint32_t job);
CommandResult run_cancel_command(const CommonArguments& common, uint32_t job);

// ---- listing_commands.cc ----

struct ListArguments {
  std::string state;
  std::string name_prefix;
  uint64_t offset = 0;
  std::optional<uint64_t> limit;  // 0: no limit.
};

enum class Listing { kJobs, kWorkers, kTasks, kObjects, kEvents };

CommandResult run_status_command(const CommonArguments& common, uint32_t job);
// `job` is ignored for kJobs and kWorkers.
CommandResult run_list_command(const CommonArguments& common, Listing listing, uint32_t job,
                               const ListArguments& arguments);
CommandResult run_drain_command(const CommonArguments& common, const std::string& name,
                                std::optional<TimeUs> kill_after_us, bool wait);

// ---- usage_command.cc ----

CommandResult run_usage_command(const CommonArguments& common, uint32_t job);

// ---- reproduce_command.cc ----

struct ReproduceArguments {
  std::string task;
  std::filesystem::path directory;
  uint32_t failed_job = 0;  // The inputs are compared with those of the task's failed attempt there. 0: none.
};

CommandResult run_reproduce_command(const CommonArguments& common, const JobArguments& job_arguments,
                                    const ReproduceArguments& arguments);

// ---- task_commands.cc ----

// Returns the arguments of `spec` as a shell command.
std::string format_command(const pb::TaskSpec& spec);
// Returns kNotFound unless the last report of `task` is a failure.
absl::StatusOr<pb::AttemptReport> fetch_failure_report(SchedulerClient& client, uint32_t job, const std::string& task);

// Returns the reports of the first `max_count` tasks of `job` whose own commands failed, or kNotFound.
absl::StatusOr<std::string> describe_failures(SchedulerClient& client, uint32_t job, uint32_t max_count,
                                              bool includes_full_logs);

CommandResult run_explain_command(const CommonArguments& common, uint32_t job, const std::string& task);
// An `attempt` of 0 is the running or last one.
CommandResult run_logs_command(const CommonArguments& common, uint32_t job, const std::string& task, uint32_t attempt,
                               bool follow);

// ---- storage_commands.cc ----

enum class StorageOperation { kRead, kSize };

CommandResult run_storage_command(StorageOperation operation, const std::string& url);

// ---- pool_command.cc ----

CommandResult run_pool_command(const CommonArguments& common, PoolOptions options);

// ---- cluster_commands.cc ----

struct LocalClusterOptions {
  std::filesystem::path directory;
  uint32_t worker_count = 1;
  uint32_t scheduler_count = 0;  // 0: that of the existing access file, or else 1.
  uint32_t cpus = 0;             // Per worker. 0: an equal share of the machine's.
  std::vector<std::string> scheduler_arguments;
  std::vector<std::string> worker_arguments;
  std::map<std::string, uint32_t> resources;  // The first worker offers them all, so that no unit has two users.
};

// Takes the secret from the access file `secret_source`, unless that is empty.
CommandResult run_access_create_command(const CommonArguments& common, const std::vector<std::string>& schedulers,
                                        const std::filesystem::path& output,
                                        const std::filesystem::path& secret_source);
CommandResult run_schedulers_command(const CommonArguments& common);
CommandResult run_cluster_start_command(const CommonArguments& common, const LocalClusterOptions& options);
// An empty `directory` selects the cluster of the access file.
CommandResult run_cluster_stop_command(const CommonArguments& common, const std::filesystem::path& directory);

}  // namespace handoff
