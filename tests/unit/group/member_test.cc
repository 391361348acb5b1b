#include "group/member.h"

#include <gtest/gtest.h>

#include "consensus_model.h"

namespace handoff::simulation {
namespace {

// Member 0 with an empty journal. Its peers exist only as the statuses that a test sends.
class MemberTest : public testing::Test, public MemberHost {
 protected:
  void send_waiting_statuses(uint64_t seen_incarnation, TimeUs age_us = 0) {
    for (const size_t index : {1, 2}) {
      pb::MemberStatus status;
      status.set_incarnation(index);
      status.set_is_stalled(are_peers_stalled_);
      status.mutable_journal()->set_generation(1);
      status.mutable_journal()->set_epoch_id(1);
      status.mutable_journal()->set_position(10 * index);
      for (const uint64_t incarnation : {seen_incarnation, 1UL, 2UL}) status.add_seen_incarnations(incarnation);
      status.mutable_seen_times_us()->Resize(kGroupSize, get_time() - age_us);
      member_.handle_peer_status(index, status);
    }
    member_.handle_tick();
  }

  TimeUs get_time() const override { return network_.events.get_time(); }
  uint64_t generate_id() override { return network_.random.draw_bits() | 4; }
  std::unique_ptr<Consensus> start_consensus(const pb::Generation& /*generation*/, bool is_founder) override {
    return model_.start_participant(0, std::make_shared<Process>(network_.events), is_founder);
  }
  void queue_copy_command(CopyCommand /*command*/) override { ++queued_command_count_; }
  void publish_status(const pb::MemberStatus& /*status*/) override {}
  void begin_term(uint64_t /*position*/) override {}
  void report_term_progress(const LeaderProgress& /*progress*/, bool /*is_checkpoint_requested*/) override {}
  void end_term() override {}
  void report_failure(const absl::Status& cause) override { failure_.Update(cause); }
  void TearDown() override { EXPECT_EQ(failure_, absl::OkStatus()); }

  // Runs a tick with responsive peers, on a disk that completes each command at once unless it hangs.
  void run_tick(uint64_t seen_incarnation, bool is_disk_hung = false) {
    if (!is_disk_hung && queued_command_count_ > 0)
      member_.handle_copy_progress({}, std::exchange(queued_command_count_, 0));
    member_.handle_scheduler_progress();
    send_waiting_statuses(seen_incarnation);
  }

  absl::Status failure_;
  size_t queued_command_count_ = 0;
  bool are_peers_stalled_ = false;
  GroupNetwork network_{1};
  ConsensusModel model_{network_};
  Member member_{0, {}, *this};
};

TEST_F(MemberTest, ComparesOnlyStatusesThatAreLaterThanItsOwnIncarnation) {
  const uint64_t incarnation = member_.get_status().incarnation();
  send_waiting_statuses(incarnation + 1);
  EXPECT_EQ(member_.get_generation_id(), 0);
  send_waiting_statuses(incarnation);
  EXPECT_EQ(member_.get_status().generation().base().position(), 20);
}

TEST_F(MemberTest, IgnoresStatusesThatHaveWaitedInABuffer) {
  const uint64_t incarnation = member_.get_status().incarnation();
  send_waiting_statuses(incarnation, 2 * kSecond);
  EXPECT_EQ(member_.get_generation_id(), 0);
  send_waiting_statuses(incarnation, kSecond / 2);
  EXPECT_NE(member_.get_generation_id(), 0);
}

TEST_F(MemberTest, FailsOnlyIfOneStepOfItsCopyExceedsTheDiskTimeout) {
  const auto run_ticks = [this](TimeUs duration_us) {
    for (; duration_us > 0; duration_us -= Member::kTickIntervalUs) member_.handle_tick();
  };
  member_.handle_damaged_graph("token");  // The command stays pending.
  for (int step = 0; step < 3; ++step) {
    member_.handle_copy_step();
    run_ticks(Member::kDiskTimeoutUs);
  }
  EXPECT_EQ(failure_, absl::OkStatus());
  run_ticks(Member::kTickIntervalUs);
  EXPECT_TRUE(absl::IsUnavailable(std::exchange(failure_, {})));
}

TEST_F(MemberTest, StaysInItsGenerationWhileItsConsensusDownloads) {
  const uint64_t incarnation = member_.get_status().incarnation();
  send_waiting_statuses(incarnation);
  const uint64_t generation_id = member_.get_generation_id();
  const auto run_ticks = [&](uint64_t bytes_per_tick) {
    for (const TimeUs end_us = get_time() + 60 * kSecond; get_time() < end_us; network_.events.run_step()) {
      model_.add_downloaded_bytes(bytes_per_tick);
      run_tick(incarnation);
      if (member_.get_generation_id() != generation_id) return false;
    }
    return true;
  };
  EXPECT_TRUE(run_ticks(100'000));
  EXPECT_FALSE(run_ticks(0));
}

// The consensus delivers no entry, as if it were blocked on the same disk.
TEST_F(MemberTest, StaysInItsGenerationAndThenFailsWhileItsIdleDiskHangs) {
  const uint64_t incarnation = member_.get_status().incarnation();
  send_waiting_statuses(incarnation);
  const uint64_t generation_id = member_.get_generation_id();
  const auto run_hung_ticks = [&](TimeUs duration_us) {
    for (; duration_us > 0; duration_us -= Member::kTickIntervalUs) run_tick(incarnation, /*is_disk_hung=*/true);
  };
  run_tick(incarnation);
  run_hung_ticks(5 * kSecond);
  EXPECT_TRUE(member_.get_status().is_stalled());
  run_hung_ticks(50 * kSecond);
  run_tick(incarnation);
  EXPECT_EQ(member_.get_generation_id(), generation_id);
  EXPECT_FALSE(member_.get_status().is_stalled());
  EXPECT_EQ(failure_, absl::OkStatus());
  run_hung_ticks(Member::kDiskTimeoutUs + 5 * kSecond);
  EXPECT_TRUE(absl::IsUnavailable(std::exchange(failure_, {})));
}

TEST_F(MemberTest, OutlastsTheHangOfAnIdleDiskThatAllMembersShare) {
  const uint64_t incarnation = member_.get_status().incarnation();
  send_waiting_statuses(incarnation);
  const uint64_t generation_id = member_.get_generation_id();
  run_tick(incarnation);
  for (TimeUs elapsed_us = 0; elapsed_us < 3 * Member::kDiskTimeoutUs; elapsed_us += Member::kTickIntervalUs) {
    are_peers_stalled_ = member_.get_status().is_stalled();
    run_tick(incarnation, /*is_disk_hung=*/true);
  }
  are_peers_stalled_ = false;
  run_tick(incarnation);
  EXPECT_EQ(member_.get_generation_id(), generation_id);
  EXPECT_EQ(failure_, absl::OkStatus());
}

TEST_F(MemberTest, LeavesADeadlockedGenerationAlthoughEachProbeStallsAllMembers) {
  const uint64_t incarnation = member_.get_status().incarnation();
  send_waiting_statuses(incarnation);
  const uint64_t generation_id = member_.get_generation_id();
  run_tick(incarnation);
  int stall_count = 0;
  for (TimeUs elapsed_us = 0; elapsed_us < 30 * kSecond && member_.get_generation_id() == generation_id;
       elapsed_us += Member::kTickIntervalUs) {
    // A command returns one tick after the member has reported the stall.
    are_peers_stalled_ = member_.get_status().is_stalled();
    stall_count += are_peers_stalled_ ? 1 : 0;
    run_tick(incarnation, /*is_disk_hung=*/!are_peers_stalled_);
  }
  EXPECT_GT(stall_count, 0);
  EXPECT_NE(member_.get_generation_id(), generation_id);
}

}  // namespace
}  // namespace handoff::simulation
