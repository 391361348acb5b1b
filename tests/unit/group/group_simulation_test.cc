// Runs three members under seeded random faults. HANDOFF_GROUP_SEEDS=FIRST:COUNT selects other seeds.
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "base/file.h"
#include "base/log.h"
#include "base/random.h"
#include "simulated_member.h"
#include "simulation/violation.h"

namespace handoff::simulation {
namespace {

namespace fs = std::filesystem;

constexpr TimeUs kFaultPeriodUs = 90 * kSecond;
constexpr TimeUs kRecoveryTimeoutUs = 120 * kSecond;

class GroupSimulation {
 public:
  GroupSimulation(uint64_t seed, const fs::path& directory) : world_(seed) {
    for (size_t index = 0; index < kGroupSize; ++index) {
      world_.members.push_back(&members_.emplace_back(world_, index, directory / std::to_string(index)));
    }
  }

  void run() {
    for (SimulatedMember& member : members_) member.start_process();
    hold_elections();
    const TimeUs mean_gap_us = world_.random.draw_log_uniform(500 * kMillisecond, 10 * kSecond);
    while (world_.events.get_time() < kFaultPeriodUs) {
      const TimeUs fault_time = world_.events.get_time() + world_.random.draw_exponential(mean_gap_us);
      while (world_.events.get_time() < fault_time) world_.events.run_step();
      inject_fault();
    }
    while (world_.events.get_time() < last_fault_end_us_) world_.events.run_step();
    const size_t acknowledged_count = world_.acknowledged_ids.size();
    while (world_.acknowledged_ids.size() == acknowledged_count || !is_fully_replicated(acknowledged_count)) {
      SIMULATION_EXPECT(world_.events.get_time() < last_fault_end_us_ + kRecoveryTimeoutUs,
                        "the group does not recover");
      world_.events.run_step();
    }
    for (SimulatedMember& member : members_) member.stop_process();
    check_majority_on_disk();
  }

  const GroupWorld& get_world() const { return world_; }

 private:
  void hold_elections() {
    for (auto& [id, generation] : world_.generations) generation.hold_election(/*is_forced=*/false);
    world_.events.schedule_action(world_.random.draw_integer(0, kSecond), [this] { hold_elections(); });
  }

  bool is_fully_replicated(uint64_t position) const {
    return std::ranges::all_of(members_, [&](const SimulatedMember& member) {
      return member.is_alive() && member.get_status().is_current() &&
             member.get_status().journal().position() >= position;
    });
  }

  void inject_fault() {
    Random& random = world_.random;
    const size_t index = random.draw_integer(0, kGroupSize - 1);
    const TimeUs duration_us = random.draw_log_uniform(10 * kMillisecond, 20 * kSecond);
    const TimeUs end_us = world_.events.get_time() + duration_us;
    last_fault_end_us_ = std::max(last_fault_end_us_, end_us + 1);
    switch (random.draw_integer(0, 8)) {
      case 0:
        return restart_member(index, duration_us);
      case 1:
        for (SimulatedMember& member : members_) member.stop_process();
        if (!damaged_member_) check_majority_on_disk();
        for (size_t offset = 0; offset < kGroupSize; ++offset)
          restart_member((index + offset) % kGroupSize, duration_us);
        return;
      case 2:
        return members_[index].pause_process(duration_us);
      case 3:
        return members_[index].delay_disk(duration_us);
      case 4:
        for (auto& [id, generation] : world_.generations) generation.crash_participant(index);
        return;
      case 5:
        for (auto& [id, generation] : world_.generations) generation.hold_election(/*is_forced=*/true);
        return;
      default:  // Any subset of the member's links, by direction.
        for (size_t other = 0; other < kGroupSize; ++other) {
          if (random.draw_bool(0.7)) world_.blocked_until[index][other] = end_us;
          if (random.draw_bool(0.7)) world_.blocked_until[other][index] = end_us;
        }
    }
  }

  // At most one disk at a time is old or empty: until its member has caught up, no other is damaged.
  void restart_member(size_t index, TimeUs max_delay_us) {
    if (damaged_member_ && members_[*damaged_member_].is_alive()) {
      const pb::MemberStatus status = members_[*damaged_member_].get_status();
      if (status.is_current() && status.synced_revision() > kEmptyLogRevision) damaged_member_.reset();
    }
    SimulatedMember& member = members_[index];
    member.stop_process();
    const fs::path old_directory = member.get_directory().string() + ".old";
    // Before the first acknowledgement, an empty disk would make a second cluster, whose members refuse each other.
    if (world_.acknowledged_ids.empty() || world_.random.draw_bool(0.4)) {
      fs::remove_all(old_directory);
      if (!world_.acknowledged_ids.empty() && fs::exists(member.get_directory())) {
        fs::copy(member.get_directory(), old_directory, fs::copy_options::recursive);
      }
    } else if (damaged_member_.value_or(index) == index) {
      damaged_member_ = index;
      fs::remove_all(member.get_directory());
      if (fs::exists(old_directory)) fs::rename(old_directory, member.get_directory());
    }
    world_.events.schedule_action(world_.random.draw_integer(0, max_delay_us), [&member] { member.start_process(); });
  }

  void check_majority_on_disk() const {
    const std::vector<uint64_t>& acknowledged = world_.acknowledged_ids;
    const auto has_all_records = [&](const SimulatedMember& member) {
      const std::vector<uint64_t> ids = member.read_record_ids();
      return std::ranges::mismatch(acknowledged, ids).in1 == acknowledged.end();
    };
    SIMULATION_EXPECT(std::ranges::count_if(members_, has_all_records) >= 2, "an acknowledged record is on one disk");
  }

  GroupWorld world_;
  std::deque<SimulatedMember> members_;
  std::optional<size_t> damaged_member_;
  TimeUs last_fault_end_us_ = 0;
};

TEST(GroupSimulationTest, LosesNoAcknowledgedRecordAndRecoversFromRandomFaults) {
  const char* const selection = std::getenv("HANDOFF_GROUP_SEEDS");
  const std::pair<std::string, std::string> range = absl::StrSplit(selection != nullptr ? selection : "0:10", ':');
  const uint64_t first_seed = std::stoull(range.first);
  const uint64_t seed_count = std::stoull(range.second);
  if (seed_count > 1) set_log_level(LogLevel::kError);
  const fs::path directory = testing::TempDir() + "group-test-" + generate_random_hex(8);
  uint64_t term_count = 0;
  uint64_t generation_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    try {
      GroupSimulation simulation(seed, directory);
      simulation.run();
      term_count += simulation.get_world().term_count;
      generation_count += simulation.get_world().generations.size();
    } catch (const Violation& violation) {
      ADD_FAILURE() << "seed=" << seed << ": " << violation.what();
    }
    ASSERT_TRUE(remove_recursively(directory).ok());
  }
  fmt::print("seed_count={} term_count={} generation_count={}\n", seed_count, term_count, generation_count);
  EXPECT_GT(term_count, seed_count);
}

}  // namespace
}  // namespace handoff::simulation
