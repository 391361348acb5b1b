// Runs three members under seeded random faults. HANDOFF_GROUP_SEEDS=FIRST:COUNT selects other seeds.
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "base/log.h"
#include "group_simulation.h"
#include "simulation/violation.h"

namespace handoff::simulation {
namespace {

constexpr TimeUs kFaultPeriodUs = 90 * kSecond;
constexpr size_t kMaxBackupsPerMember = 3;

enum class FaultKind {
  kRestart,
  kPowerLoss,
  kPause,
  kHungDisk,
  kHungThread,
  kConsensusCrash,
  kElection,
  kDelayedStatuses,
  kBlockedLinks,
};

class RandomFaults {
 public:
  // Each seed has its own mix of faults, so that some runs are not dominated by restarts.
  explicit RandomFaults(GroupSimulation& simulation) : simulation_(simulation), world_(simulation.get_world()) {
    for (int kind = 0; kind <= static_cast<int>(FaultKind::kBlockedLinks); ++kind) {
      fault_kinds_.insert(fault_kinds_.end(), world_.random.draw_integer(0, 2), static_cast<FaultKind>(kind));
    }
    fault_kinds_.push_back(FaultKind::kBlockedLinks);
  }

  void run() {
    const TimeUs mean_gap_us = world_.random.draw_log_uniform(500 * kMillisecond, 10 * kSecond);
    while (world_.events.get_time() < kFaultPeriodUs) {
      simulation_.run_for(world_.random.draw_exponential(mean_gap_us));
      confirm_journal_if_needed();
      inject_fault();
    }
    simulation_.run_for(last_fault_end_us_ - world_.events.get_time());
    confirm_journal_if_needed();
    simulation_.wait_for_recovery();
    simulation_.stop_members();
    simulation_.check_majority_on_disk();
  }

  uint64_t get_confirmation_count() const { return confirmation_count_; }

 private:
  // Acts as the operator, after checking by the records themselves that the members were right to wait.
  void confirm_journal_if_needed() {
    if (!simulation_.needs_confirmation()) return;
    SIMULATION_EXPECT(damaged_member_, "the members wait for a confirmation although no disk is old or empty");
    const std::vector<uint64_t> ids = simulation_.get_member(*damaged_member_).read_record_ids();
    const size_t first = (*damaged_member_ + 1) % kGroupSize;
    const size_t second = (*damaged_member_ + 2) % kGroupSize;
    const std::vector<uint64_t> first_ids = simulation_.get_member(first).read_record_ids();
    const std::vector<uint64_t> second_ids = simulation_.get_member(second).read_record_ids();
    const bool is_first_longer = first_ids.size() > second_ids.size();
    const std::vector<uint64_t>& longer_ids = is_first_longer ? first_ids : second_ids;
    const auto [end, longer_end] = std::ranges::mismatch(ids, longer_ids);
    const bool has_diverged = end != ids.end() && longer_end != longer_ids.end();
    // A survivor without records differs from a new member only by the number of its generation.
    const auto has_generation = [&](size_t index) {
      return simulation_.get_member(index).get_status().journal().generation() != 0;
    };
    const int empty_count = ids.empty() + first_ids.empty() + second_ids.empty();
    const int joined_count = has_generation(*damaged_member_) + has_generation(first) + has_generation(second);
    const bool has_single_survivor = empty_count == 2 || (empty_count == 3 && joined_count == 1);
    SIMULATION_EXPECT(has_diverged || has_single_survivor, "the members wait although one journal contains the others");
    simulation_.confirm_journal(is_first_longer ? first : second);
    ++confirmation_count_;
  }

  void inject_fault() {
    Random& random = world_.random;
    const size_t index = random.draw_integer(0, kGroupSize - 1);
    const TimeUs duration_us =
        random.draw_log_uniform(random.draw_bool(0.5) ? 10 * kMillisecond : 2 * kSecond, 20 * kSecond);
    const TimeUs end_us = world_.events.get_time() + duration_us;
    last_fault_end_us_ = std::max(last_fault_end_us_, end_us + 1);
    SimulatedMember& member = simulation_.get_member(index);
    const FaultKind kind = fault_kinds_[random.draw_integer(0, fault_kinds_.size() - 1)];
    log_info("time_us={}: fault kind={} index={} duration_us={}", end_us - duration_us, static_cast<int>(kind), index,
             duration_us);
    switch (kind) {
      case FaultKind::kRestart:
        return restart_member(index, duration_us);
      case FaultKind::kPowerLoss:
        restart_all_members(index, duration_us);
        // A further power loss interrupts the founding of the next generation.
        while (random.draw_bool(0.4) && wait_for_founding(duration_us + 2 * kSecond)) {
          simulation_.run_for(random.draw_log_uniform(kMillisecond, kSecond));
          restart_all_members(random.draw_integer(0, kGroupSize - 1), 0);
        }
        return;
      case FaultKind::kPause:
        return member.pause_process(duration_us);
      case FaultKind::kHungDisk:
        return member.hang_disk(duration_us);
      case FaultKind::kHungThread:
        return member.hang_scheduler_thread(duration_us);
      case FaultKind::kConsensusCrash:
        return member.crash_consensus();
      case FaultKind::kElection:
        for (auto& [id, generation] : world_.generations) generation.hold_election();
        return;
      case FaultKind::kDelayedStatuses:
        return member.delay_statuses((index + random.draw_integer(1, kGroupSize - 1)) % kGroupSize, duration_us);
      case FaultKind::kBlockedLinks:  // Any subset of the member's links, by direction.
        for (size_t other = 0; other < kGroupSize; ++other) {
          if (random.draw_bool(0.7)) world_.block_link(index, other, duration_us);
          if (random.draw_bool(0.7)) world_.block_link(other, index, duration_us);
        }
    }
  }

  bool wait_for_founding(TimeUs timeout_us) {
    return simulation_.run_until([&, count = world_.generations.size()] { return world_.generations.size() > count; },
                                 timeout_us);
  }

  void restart_all_members(size_t first_index, TimeUs max_delay_us) {
    update_damaged_member();
    simulation_.stop_members();
    if (!damaged_member_) simulation_.check_majority_on_disk();
    for (size_t offset = 0; offset < kGroupSize; ++offset) {
      restart_member((first_index + offset) % kGroupSize, max_delay_us);
    }
  }

  // At most one disk at a time is old or empty: until its member has caught up, no other is damaged.
  void update_damaged_member() {
    if (!damaged_member_ || !simulation_.get_member(*damaged_member_).is_alive()) return;
    const pb::MemberStatus status = simulation_.get_member(*damaged_member_).get_status();
    if (status.is_current() && status.synced_revision() > kEmptyLogRevision) damaged_member_.reset();
  }

  void restart_member(size_t index, TimeUs max_delay_us) {
    update_damaged_member();
    SimulatedMember& member = simulation_.get_member(index);
    member.stop_process();
    // Before the first acknowledgement, an empty disk would make a second cluster, whose members refuse each other.
    if (!world_.acknowledged_ids.empty()) back_up_and_damage_disk(index);
    world_.events.schedule_action(world_.random.draw_integer(0, max_delay_us), [&member] { member.start_process(); });
  }

  // The disk that a member loses is a backup too, so it may return later.
  void back_up_and_damage_disk(size_t index) {
    std::filesystem::path backup = simulation_.back_up_disk(index);
    std::swap(backup, backups_[index][world_.random.draw_integer(0, kMaxBackupsPerMember - 1)]);
    if (damaged_member_.value_or(index) == index && world_.random.draw_bool(0.6)) {
      damaged_member_ = index;
      simulation_.restore_disk(index, backup);
    } else if (!backup.empty()) {
      std::filesystem::remove_all(backup);
    }
  }

  GroupSimulation& simulation_;
  GroupWorld& world_;
  std::vector<FaultKind> fault_kinds_;
  std::array<std::array<std::filesystem::path, kMaxBackupsPerMember>, kGroupSize> backups_;
  std::optional<size_t> damaged_member_;
  TimeUs last_fault_end_us_ = 0;
  uint64_t confirmation_count_ = 0;
};

TEST(GroupSimulationTest, LosesNoAcknowledgedRecordAndAnswersUnderRandomFaults) {
  const char* const selection = std::getenv("HANDOFF_GROUP_SEEDS");
  const std::pair<std::string, std::string> range = absl::StrSplit(selection != nullptr ? selection : "0:40", ':');
  const uint64_t first_seed = std::stoull(range.first);
  const uint64_t seed_count = std::stoull(range.second);
  if (seed_count > 1) set_log_level(LogLevel::kError);
  uint64_t term_count = 0;
  uint64_t generation_count = 0;
  uint64_t confirmation_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    try {
      GroupSimulation simulation(seed);
      RandomFaults faults(simulation);
      faults.run();
      confirmation_count += faults.get_confirmation_count();
      term_count += simulation.get_world().term_count;
      generation_count += simulation.get_world().generations.size();
    } catch (const Violation& violation) {
      ADD_FAILURE() << "seed=" << seed << ": " << violation.what();
    }
  }
  fmt::print("seed_count={} term_count={} generation_count={} confirmation_count={}\n", seed_count, term_count,
             generation_count, confirmation_count);
  EXPECT_GT(term_count, seed_count);
}

}  // namespace
}  // namespace handoff::simulation
