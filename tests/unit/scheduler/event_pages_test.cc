// The offsets of `events` while a job drops its oldest events.
#include "scheduler_fixture.h"

namespace handoff {
namespace {

TEST_F(SchedulerTest, EventOffsetStaysValidAfterEventsAreDropped) {
  const auto query_events = [&](uint64_t offset, uint32_t limit) {
    pb::ClientRequest request;
    request.mutable_events()->set_job(1);
    request.mutable_events()->set_offset(offset);
    request.mutable_events()->set_limit(limit);
    return scheduler_->answer_query(request);
  };
  // Each failure makes at least one event, of which a job keeps 5,000.
  const auto fail_attempts = [&](int count) {
    for (int index = 0; index < count; ++index) {
      for (int tick = 0; tick < 100 && assigned_attempts_[1].empty(); ++tick) advance_time(Scheduler::kTickIntervalUs);
      ASSERT_FALSE(assigned_attempts_[1].empty());
      send_attempt_finished(1, from_proto(assigned_attempts_[1].back()), pb::OUTCOME_FAILED);
      assigned_attempts_[1].pop_back();
    }
  };
  connect_worker(1, /*cpus=*/1000);
  submit_job(compile_plain_array("1-6000", {"true"})->graph);
  fail_attempts(5100);
  const pb::ClientReply first_page = query_events(0, 100);
  const pb::JobEvent expected_event = query_events(0, 101).events(100);
  fail_attempts(10);
  take_messages();
  ASSERT_NE(query_events(0, 1).events(0).task(), first_page.events(0).task());
  EXPECT_EQ(query_events(first_page.next_offset(), 1).events(0).DebugString(), expected_event.DebugString());
  restart_scheduler();
  EXPECT_EQ(query_events(first_page.next_offset(), 1).events(0).DebugString(), expected_event.DebugString());
}

}  // namespace
}  // namespace handoff
