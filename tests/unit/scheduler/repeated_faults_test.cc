// How long an output with rerun=never waits for a peer that has failed before.
#include "scheduler/core/absences.h"
#include "scheduler_fixture.h"

namespace handoff {
namespace {

constexpr uint64_t kReceiverId = 1;
constexpr uint64_t kHolderId = 2;
const TimeUs kLeaseUs = SchedulerOptions().lease_us;
const TimeUs kAbsenceTimeoutUs = get_absence_timeout({});

// The parameter is the cause with which the receiver's downloads fail.
class RepeatedFaultTest : public SchedulerTest, public testing::WithParamInterface<pb::FetchFailed::Cause> {
 protected:
  void SetUp() override {
    SchedulerTest::SetUp();
    responsive_worker_ids_ = {kReceiverId, kHolderId};
    connect_worker(kReceiverId);
    connect_worker(kHolderId, 2);
  }

  // The job's first task fits only the holder, and its consumer fits no worker.
  void produce_output(JobId job) {
    submit_job(compile_json_lines(R"({"name":"make","command":"true","cpus":2,"rerun":"never","outputs":["x"]}
{"name":"read","command":"true","cpus":64,"inputs":["make/x"]})")
                   .value()
                   .graph);
    advance_time(kSecond);
    send_attempt_succeeded(kHolderId, {job, 0, 1}, {1000});
  }

  // Each download that is ordered within `duration_us` fails `delay_us` later.
  void fail_downloads(TimeUs duration_us, TimeUs delay_us = 0) {
    for (const TimeUs end = now_ + duration_us; now_ < end;) {
      for (const pb::SchedulerMessage& order : advance_time(kSecond)) {
        if (!order.has_fetch()) continue;
        advance_time(delay_us);
        pb::WorkerMessage message;
        pb::FetchFailed& failure = *message.mutable_fetch_failed();
        *failure.mutable_id() = order.fetch().id();
        failure.set_fetch_id(order.fetch().fetch_id());
        failure.set_source_worker_id(order.fetch().source_worker_id());
        failure.set_cause(GetParam());
        send_message(kReceiverId, message);
      }
    }
  }

  bool is_output_saved(JobId job) const { return query_status(job).job_status().task_counts().finished() == 1; }
};

TEST_P(RepeatedFaultTest, EarlierFaultDoesNotShortenTheWaitForASecondCopy) {
  produce_output(1);
  fail_downloads(2 * kLeaseUs);
  cancel_job(1);
  advance_time(2 * kAbsenceTimeoutUs);
  produce_output(2);
  fail_downloads(2 * kAbsenceTimeoutUs);
  EXPECT_FALSE(is_output_saved(2));
}

class RepeatedDiskFaultTest : public RepeatedFaultTest {};

TEST_P(RepeatedDiskFaultTest, OutputIsNotSavedIfEachDownloadIsSlowToFail) {
  produce_output(1);
  fail_downloads(kAbsenceTimeoutUs / 2, 5 * kLeaseUs);
  EXPECT_FALSE(is_output_saved(1));
  fail_downloads(kAbsenceTimeoutUs, 5 * kLeaseUs);
  EXPECT_FALSE(is_output_saved(1));
}

INSTANTIATE_TEST_SUITE_P(Causes, RepeatedFaultTest,
                         testing::Values(pb::FetchFailed::CAUSE_LOCAL_DISK, pb::FetchFailed::CAUSE_CORRUPT));
INSTANTIATE_TEST_SUITE_P(Causes, RepeatedDiskFaultTest, testing::Values(pb::FetchFailed::CAUSE_LOCAL_DISK));

}  // namespace
}  // namespace handoff
