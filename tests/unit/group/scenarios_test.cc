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

  GroupSimulation simulation_{GetParam()};
};

TEST_P(GroupScenarioTest, DiskFromAnInterruptedFoundingDoesNotOutrankLaterRecords) {
  simulation_.wait_for_recovery();
  for (const size_t index : {1, 2}) simulation_.get_member(index).delay_disk(60 * kSecond);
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
  for (const size_t index : {1, 2}) simulation_.get_member(index).delay_disk(0);
  simulation_.start_members();
  ASSERT_GT(unacknowledged.position(), get_version(1).position());
  simulation_.wait_for_recovery();
  simulation_.stop_members();

  simulation_.restore_disk(0, backup);
  simulation_.start_members();
  simulation_.wait_for_recovery();
}

INSTANTIATE_TEST_SUITE_P(Seeds, GroupScenarioTest, testing::Range<uint64_t>(0, 3));

}  // namespace
}  // namespace handoff::simulation
