// Sequences of faults that random faults rarely produce. A Violation fails the test.
#include <gtest/gtest.h>

#include "base/log.h"
#include "group_simulation.h"

namespace handoff::simulation {
namespace {

class GroupScenarioTest : public testing::TestWithParam<uint64_t> {
 protected:
  GroupScenarioTest() { set_log_level(LogLevel::kError); }

  pb::JournalVersion get_version(size_t index) { return simulation_.get_member(index).get_status().journal(); }

  // Returns the leader and then the followers.
  std::array<size_t, kGroupSize> wait_for_all_members() {
    simulation_.wait_for_recovery();
    simulation_.run_for(2 * kSecond);
    size_t leader = 0;
    while (simulation_.get_member(leader).get_status().term() == 0 && leader + 1 < kGroupSize) ++leader;
    return {leader, (leader + 1) % kGroupSize, (leader + 2) % kGroupSize};
  }

  void block_link(size_t index, size_t other, TimeUs duration_us) {
    simulation_.get_world().block_link(index, other, duration_us);
    simulation_.get_world().block_link(other, index, duration_us);
  }

  GroupSimulation simulation_{GetParam()};
};

TEST_P(GroupScenarioTest, DiskFromAnInterruptedFoundingNeedsOneConfirmation) {
  simulation_.wait_for_recovery();
  for (const size_t index : {1, 2}) simulation_.get_member(index).hang_disk(60 * kSecond);
  simulation_.run_for(30 * kSecond);
  for (const size_t index : {1, 2}) simulation_.get_member(index).stop_process(/*loses_queued_writes=*/true);
  simulation_.stop_members();

  // Only member 0, which has unacknowledged records, writes anything in the second generation.
  simulation_.start_members();
  const pb::JournalVersion unacknowledged = get_version(0);
  simulation_.run_for(5 * kSecond);
  for (const size_t index : {1, 2}) simulation_.get_member(index).stop_process(/*loses_queued_writes=*/true);
  simulation_.stop_members();
  const std::filesystem::path backup = simulation_.back_up_disk(0);

  simulation_.restore_disk(0, {});
  for (const size_t index : {1, 2}) simulation_.get_member(index).hang_disk(0);
  simulation_.start_members();
  ASSERT_GT(unacknowledged.position(), get_version(1).position());
  simulation_.wait_for_recovery();
  simulation_.stop_members();

  simulation_.restore_disk(0, backup);
  simulation_.start_members();
  simulation_.run_for(20 * kSecond);
  ASSERT_TRUE(simulation_.needs_confirmation());

  // The confirmation outlasts a power cut that precedes the replacement of the old disk's journal.
  const pb::JournalVersion confirmed = get_version(1);
  simulation_.get_member(0).hang_disk(60 * kSecond);
  simulation_.confirm_journal(1);
  ASSERT_TRUE(simulation_.run_until([&] { return get_version(1).position() > confirmed.position(); }, 20 * kSecond));
  simulation_.get_member(0).stop_process(/*loses_queued_writes=*/true);
  simulation_.stop_members();
  simulation_.get_member(0).hang_disk(0);
  simulation_.start_members();
  ASSERT_EQ(get_version(0).position(), unacknowledged.position());
  simulation_.wait_for_recovery();
}

TEST_P(GroupScenarioTest, SingleSurvivorNeedsAConfirmation) {
  wait_for_all_members();
  simulation_.stop_members();
  const size_t survivor = simulation_.has_acknowledged_records(simulation_.get_member(0)) ? 0 : 1;
  for (const size_t offset : {1, 2}) simulation_.restore_disk((survivor + offset) % kGroupSize, {});
  simulation_.start_members();
  simulation_.run_for(20 * kSecond);
  ASSERT_TRUE(simulation_.needs_confirmation());
  simulation_.confirm_journal(survivor);
  simulation_.wait_for_recovery();
}

TEST_P(GroupScenarioTest, NewGroupAcknowledgesNothingWhileAMemberLooksNew) {
  const auto is_founded = [&] { return simulation_.get_member(0).get_status().has_generation(); };
  ASSERT_TRUE(simulation_.run_until(is_founded, 20 * kSecond));
  simulation_.get_member(2).hang_disk(15 * kSecond);
  simulation_.run_for(10 * kSecond);
  ASSERT_EQ(get_version(2).generation(), 0);
  ASSERT_NE(get_version(0).generation(), 0);
  EXPECT_EQ(simulation_.get_world().acknowledged_ids.size(), 0);
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::MemberStatus status = simulation_.get_member(index).get_status();
    EXPECT_EQ(status.term(), 0);
    EXPECT_TRUE(status.is_cut_off());
  }
  simulation_.wait_for_recovery();
}

TEST_P(GroupScenarioTest, BackupFromManyGenerationsAgoNeedsNoConfirmation) {
  simulation_.wait_for_recovery();
  simulation_.stop_members();
  const std::filesystem::path backup = simulation_.back_up_disk(0);
  for (int count = 0; count < 20; ++count) {
    simulation_.start_members();
    simulation_.wait_for_recovery();
    simulation_.stop_members();
  }
  simulation_.restore_disk(0, backup);
  simulation_.start_members();
  wait_for_all_members();
  for (const auto& entry : std::filesystem::directory_iterator(simulation_.get_member(0).get_directory())) {
    EXPECT_FALSE(entry.path().filename().string().starts_with("journal-replaced-"));
  }
  const pb::MemberStatus status = simulation_.get_member(0).get_status();
  EXPECT_EQ(status.journal().earlier_epochs_size() + status.generation().base().earlier_epochs_size(), 0);
}

TEST_P(GroupScenarioTest, PausedFollowerStaysInItsGenerationWhenTheOtherHasCrashed) {
  const auto [leader, paused, crashed] = wait_for_all_members();
  simulation_.get_member(paused).pause_process(15 * kSecond);
  simulation_.run_for(kSecond);
  simulation_.get_member(crashed).stop_process();
  simulation_.run_for(60 * kSecond);
}

TEST_P(GroupScenarioTest, ElectedMemberWithHungDiskTransfersTheLeadership) {
  const auto [leader, hung, healthy] = wait_for_all_members();
  simulation_.get_member(hung).hang_disk(40 * kSecond);
  simulation_.get_member(leader).pause_process(3 * kSecond);
  ASSERT_TRUE(simulation_.get_world().generations.begin()->second.elect_leader(hung));
  simulation_.run_for(20 * kSecond);
}

TEST_P(GroupScenarioTest, LeaderWithHungSchedulerThreadTransfersTheLeadership) {
  simulation_.get_member(wait_for_all_members()[0]).hang_scheduler_thread(40 * kSecond);
  simulation_.run_for(20 * kSecond);
}

TEST_P(GroupScenarioTest, CutOffMemberDoesNotReportFollower) {
  const auto [leader, cut_off, healthy] = wait_for_all_members();
  for (const size_t other : {leader, healthy}) block_link(cut_off, other, 40 * kSecond);
  simulation_.run_for(20 * kSecond);
}

TEST_P(GroupScenarioTest, LeaderWithHungDiskLeadsOnlyWhileItReachesBothFollowers) {
  const auto [leader, follower, cut_off] = wait_for_all_members();
  const uint64_t term_count = simulation_.get_world().term_count;
  simulation_.get_member(leader).hang_disk(40 * kSecond);
  simulation_.run_for(10 * kSecond);
  EXPECT_EQ(simulation_.get_world().term_count, term_count);
  block_link(leader, cut_off, 40 * kSecond);
  simulation_.run_for(20 * kSecond);
}

TEST_P(GroupScenarioTest, ReelectedLeaderKeepsItsTermUnlessTheElectionDropsAnEntry) {
  constexpr uint64_t kElectionCount = 20;
  const size_t leader = wait_for_all_members()[0];
  GroupWorld& world = simulation_.get_world();
  const uint64_t earlier_term_count = world.term_count;
  for (uint64_t count = 0; count < kElectionCount; ++count) {
    ASSERT_TRUE(world.generations.begin()->second.elect_leader(leader));
    simulation_.run_for(3 * kSecond);
  }
  EXPECT_LT(world.term_count - earlier_term_count, kElectionCount / 2);
}

TEST_P(GroupScenarioTest, LeaderThatReceivesNoStatusTransfersTheLeadership) {
  for (const size_t offset : {1, 2}) {  // The consensus may also fail to reach one of the followers.
    const size_t leader = wait_for_all_members()[0];
    for (const size_t other : {1, 2})
      simulation_.get_member((leader + other) % kGroupSize).delay_statuses(leader, 20 * kSecond);
    block_link(leader, (leader + offset) % kGroupSize, 20 * kSecond);
    simulation_.run_for(25 * kSecond);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, GroupScenarioTest, testing::Range<uint64_t>(0, 3));

}  // namespace
}  // namespace handoff::simulation
