// Measures the rates between pairs of workers with probes, from which the ZoneModel learns.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "scheduler/policy/state.h"

namespace handoff::policy {

// A survey probes each worker with up to eight peers, twice. One pair at a time shows the limits of a single path. All
// pairs at once show a link that many paths share. The result with the larger difference between zones is used.
class ZoneSurvey {
 public:
  explicit ZoneSurvey(PolicyState& state) : state_(state) {}

  void handle_change(const Change& change);
  // Call in every turn.
  void advance_survey();
  // Whether tasks should wait, because the first claims of a job decide its layout and would disturb the probes.
  bool should_delay_tasks() const {
    return (!workers_.empty() || clustering_count_ > 0) && state_.core.get_time() < delay_end_;
  }

 private:
  enum Phase : uint8_t { kSerial, kConcurrent };

  void record_probe(const Change& change);
  void start_survey();
  // Starts the probes of the pairs of `round`, in which each worker has at most one peer.
  void start_probes(size_t round, Phase phase);
  void finish_survey();

  PolicyState& state_;
  std::array<std::vector<RateSample>, 2> samples_;  // By phase.
  absl::btree_set<WorkerIndex> measured_workers_;   // The workers of earlier surveys whose samples are kept.
  bool has_new_workers_ = false;
  TimeUs joined_at_ = 0;    // When the latest new worker joined.
  TimeUs busy_at_ = 0;      // The last time at which a job was live.
  TimeUs outdated_at_ = 0;  // From then on, an idle cluster that has had a job is surveyed again.
  TimeUs finished_at_ = 0;
  TimeUs delay_end_ = 0;
  int clustering_count_ = 0;  // Calls of find_zones that run in the background.

  // The survey in progress.
  std::vector<WorkerIndex> workers_;  // Shuffled. Empty: there is none.
  std::vector<uint32_t> round_sums_;  // One for each serial round.
  size_t started_round_count_ = 0;
  TimeUs round_deadline_ = 0;
  // By the worker and its source: the result of count_idle_link_bytes at the start of the probe.
  absl::flat_hash_map<std::pair<WorkerIndex, WorkerIndex>, std::optional<double>> awaited_probes_;
};

}  // namespace handoff::policy
