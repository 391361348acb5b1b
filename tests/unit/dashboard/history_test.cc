#include "dashboard/history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace handoff {
namespace {

using testing::ElementsAre;

class HistoryTest : public testing::Test {
 protected:
  pb::WorkerStatus& add_worker(const std::string& name) {
    pb::WorkerStatus& worker = *sample_.workers.Add();
    worker.set_name(name);
    worker.set_state("active");
    return worker;
  }

  pb::JobStatus& add_job(const std::string& state) {
    pb::JobStatus& job = *sample_.jobs.Add();
    job.set_id(sample_.jobs.size());
    job.set_state(state);
    return job;
  }

  void add_sample() {
    sample_.time_us += History::kSampleIntervalUs;
    history_.add_sample(sample_);
  }

  pb::DashboardView build_view(size_t range_index) const { return history_.build_view(range_index, sample_.time_us); }

  Sample sample_;
  History history_;
};

TEST_F(HistoryTest, DerivesRatesAcrossWorkerRestart) {
  pb::WorkerStatus& worker = add_worker("a");
  for (const uint64_t sent_bytes : {1000, 1020, 1020, 8}) {
    worker.set_bytes_sent(sent_bytes);
    add_sample();
  }
  EXPECT_THAT(build_view(0).workers(0).sent_bytes_per_second(), ElementsAre(0, 10, 0, 4));
}

TEST_F(HistoryTest, KeepsPeakDiskAndMeanRateInCoarsePoints) {
  pb::WorkerStatus& worker = add_worker("a");
  add_sample();
  worker.set_bytes_stored(5);
  worker.set_bytes_received(300);
  add_sample();
  worker.set_bytes_stored(1);
  for (int count = 0; count < 14; ++count) add_sample();
  const pb::WorkerView view = build_view(1).workers(0);
  EXPECT_THAT(view.stored_bytes(), ElementsAre(5, 1));
  EXPECT_THAT(view.received_bytes_per_second(), ElementsAre(10, 0));
}

TEST_F(HistoryTest, KeepsOnlyLatestPoints) {
  pb::WorkerStatus& worker = add_worker("a");
  for (uint64_t stored_bytes = 1000; stored_bytes > 0; --stored_bytes) {
    worker.set_bytes_stored(stored_bytes);
    add_sample();
  }
  const pb::WorkerView view = build_view(0).workers(0);
  ASSERT_EQ(view.stored_bytes_size(), History::kPointCount);
  EXPECT_EQ(view.stored_bytes(0), History::kPointCount);
  EXPECT_EQ(view.stored_bytes(History::kPointCount - 1), 1);
}

TEST_F(HistoryTest, SeparatesWorkersWithEqualNamesAndDropsRemovedOnes) {
  add_worker("a").set_bytes_stored(1);
  add_worker("a").set_bytes_stored(2);
  add_worker("b");
  add_sample();
  sample_.workers.RemoveLast();
  add_sample();
  const pb::DashboardView view = build_view(0);
  ASSERT_EQ(view.workers_size(), 2);
  EXPECT_THAT(view.workers(0).stored_bytes(), ElementsAre(1, 1));
  EXPECT_THAT(view.workers(1).stored_bytes(), ElementsAre(2, 2));
}

TEST_F(HistoryTest, ReportsCurrentRatesInEveryRange) {
  pb::WorkerStatus& worker = add_worker("a");
  for (const uint64_t sent_bytes : {0, 1'000'000, 1'000'010}) {
    worker.set_bytes_sent(sent_bytes);
    add_sample();
  }
  for (size_t range_index = 0; range_index < History::kResolutions.size(); ++range_index) {
    EXPECT_EQ(build_view(range_index).workers(0).current_sent_bytes_per_second(), 5);
  }
}

TEST_F(HistoryTest, ListsLiveJobsAndThoseThatEndedLast) {
  add_job("running");
  add_job("failed").set_elapsed_seconds(100);
  for (int count = 0; count < 50; ++count) add_job("finished").set_submitted_at_unix_ms(1000 * count);
  add_sample();
  const pb::DashboardView view = build_view(0);
  std::vector<JobId> ids;
  for (const pb::JobView& job : view.jobs()) ids.push_back(job.status().id());
  EXPECT_THAT(ids, ElementsAre(1, 2, 52, 51, 50, 49, 48, 47, 46, 45, 44));
  EXPECT_EQ(view.omitted_job_count(), 41);
}

}  // namespace
}  // namespace handoff
