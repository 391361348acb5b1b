// Decides which tasks of a job --resume runs, and why.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "client/manifest.h"
#include "job/job_graph.h"

namespace handoff {

struct ResumeOptions {
  EnvironmentDigests environment;  // Of the present workers. If it is unknown, that of the latest results is assumed.
  std::vector<std::string> ignored_patterns;  // Of the variables whose changes outdate nothing.
  bool explains_tasks = false;
};

// A result is current if the manifest has its producer's fingerprint and its bytes match the manifest, and a check
// (JobGraph::get_checks) if the manifest records its success. Each task either runs or has all the outputs that are
// read supplied from one earlier attempt, so no consumer mixes two attempts of a producer. A task that runs again must
// reproduce the outputs that current results and checks descend from; if it has failed to before, those are outdated.
// So is everything that workers with another environment have made.
class ResumePlan {
 public:
  // Reads every result. `graph` and `manifest` must outlive the plan.
  ResumePlan(const JobGraph& graph, const Manifest& manifest, const std::filesystem::path& results_directory,
             const ResumeOptions& options);

  // By task. False for [files] entries.
  const std::vector<bool>& get_skipped_tasks() const { return is_skipped_; }
  bool is_kept(ObjectIndex object) const {
    return is_skipped_[graph_.get_producer(object)] && results_[object].state == State::kCurrent;
  }
  // Requires is_kept(object).
  ObjectContent get_content(ObjectIndex object) const;
  // Returns a task that runs and reads `object`, if there is one.
  std::optional<TaskIndex> find_remaining_consumer(ObjectIndex object) const;
  // Returns for each task the digest that it must reproduce, or 0 unless it runs and something current descends from
  // it.
  std::vector<uint64_t> list_expected_digests() const;
  // Returns why `task`, which is not skipped, runs.
  std::string explain_task(TaskIndex task) const;
  // Returns the inherited variables whose changes have outdated a result or a check.
  std::set<std::string> list_changed_variables() const;
  // The token of the job whose environment replaced an unknown ResumeOptions::environment. 0: none.
  uint64_t get_assumed_token() const { return assumed_token_; }

 private:
  enum class State : uint8_t {
    kNone,
    kCurrent,
    kMissing,
    kUnrecorded,
    kPartial,
    kOtherFingerprint,
    kOtherEnvironment,
    kModified,
    kChangedAncestor
  };

  struct Result {
    const ResultRecord* record = nullptr;
    int64_t modified_at_ns = 0;
    State state = State::kNone;
  };

  void find_records(const std::filesystem::path& results_directory);
  void compare_environments(const ResumeOptions& options);
  void verify_results(const std::filesystem::path& results_directory);
  // Returns nothing for a task whose outputs may differ between runs without affecting its descendants.
  std::optional<DigestRecord> find_digest(TaskIndex task) const;
  // Returns an output for which `task` must run. Requires that `is_skipped_` is final for its consumers.
  std::optional<ObjectIndex> find_required_output(TaskIndex task) const;
  bool mark_changed_ancestors();
  bool is_new_or_changed(TaskIndex task) const;
  std::string describe_change(TaskIndex task) const;
  std::string describe_environment_change(uint64_t token) const;

  const JobGraph& graph_;
  const Manifest& manifest_;
  std::vector<Result> results_;      // By object.
  std::vector<State> check_states_;  // By task.
  std::vector<bool> is_skipped_;
  std::map<uint64_t, std::set<std::string>> changed_variables_;  // By the token of an earlier job.
  uint64_t assumed_token_ = 0;
};

}  // namespace handoff
