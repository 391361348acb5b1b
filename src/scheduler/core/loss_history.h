// How often workers are lost, and how many at once. It is learned, and journaled so that it survives a restart.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstddef>
#include <vector>

#include "protocol/journal.pb.h"
#include "scheduler/core/worker_entry.h"

namespace handoff {

// Persistent and ephemeral workers are counted apart. Each has a memory of an hour, which follows a change of the rate,
// and one of a day, which remembers rare bursts. All rates are per worker and second.
class LossHistory {
 public:
  void decode(const pb::ClusterRecord& record);
  void encode(pb::ClusterRecord* record) const;

  // `worker_count` workers of one kind have been alive for `seconds`.
  void add_time(bool is_ephemeral, size_t worker_count, double seconds);
  // `burst_share` is as in pb::LossSums.
  void add_loss(bool is_ephemeral, double burst_share);
  void add_notice(bool is_ephemeral);

  bool is_empty() const;
  // The rate at which workers are lost with their replicas.
  double get_loss_rate(bool is_ephemeral) const;
  // The rate of losses and notices together, as if `excluded_count` of them had not happened.
  double get_exit_rate(bool is_ephemeral, double excluded_count) const;
  // The probability that a given other worker is lost in the same burst as a lost one. `prior_share` has the weight
  // of one loss.
  double get_burst_share(double prior_share) const;

 private:
  struct Sums {
    double worker_seconds = 0;
    double loss_count = 0;
    double notice_count = 0;
    double burst_share = 0;
  };
  static constexpr std::array<double, 2> kMemorySeconds = {3600, 86400};

  std::array<std::array<Sums, kMemorySeconds.size()>, 2> sums_;  // By is_ephemeral, and then by memory.
};

// The losses within one loss timeout after a first one.
struct LossBurst {
  TimeUs started_at = 0;
  uint32_t other_worker_count = 1;  // The live workers beside the first lost one.
  uint32_t loss_count = 0;
  uint32_t bystander_count = 0;  // Lost workers whose tasks were under no suspicion.
  TimeUs last_bystander_at = 0;
  TimeUs excuses_before = 0;  // The earlier losses explain that of an attempt which had started by this time.
  std::vector<Key> suspects;  // Tasks whose loss they did not explain. A later loss may.
};

// The attempts of one task that have ended with their workers, since its last commit.
struct Interruptions {
  uint32_t loss_count = 0;
  uint32_t burst_loss_count = 0;  // The part of `loss_count` that had a common cause with other losses.
  uint32_t signal_count = 0;
  TimeUs max_run_time_us = 0;  // Includes attempts that a drain has ended.
};

// See loss_evidence.h.
struct Losses {
  LossHistory history;
  TimeUs uncounted_us = 0;  // Time that `history` lacks.
  TimeUs journaled_at = 0;
  LossBurst burst;
  absl::btree_map<Key, Interruptions> interruptions;  // By task.
};

}  // namespace handoff
