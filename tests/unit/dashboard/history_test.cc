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

  Sample sample_;
  History history_;
};

TEST_F(HistoryTest, DerivesRatesAcrossWorkerRestart) {
  pb::WorkerStatus& worker = add_worker("a");
  for (const uint64_t sent_kib : {1000, 1020, 1020, 8}) {
    worker.set_bytes_sent(sent_kib << 10);
    add_sample();
  }
  EXPECT_THAT(history_.build_view(0).workers(0).sent_kib_per_second(), ElementsAre(0, 10, 0, 4));
}

TEST_F(HistoryTest, KeepsPeakDiskAndMeanRateInCoarsePoints) {
  pb::WorkerStatus& worker = add_worker("a");
  add_sample();
  worker.set_bytes_stored(5 << 20);
  worker.set_bytes_received(300 << 10);
  add_sample();
  worker.set_bytes_stored(1 << 20);
  for (int count = 0; count < 14; ++count) add_sample();
  const pb::WorkerView view = history_.build_view(1).workers(0);
  EXPECT_THAT(view.stored_mib(), ElementsAre(5, 1));
  EXPECT_THAT(view.received_kib_per_second(), ElementsAre(10, 0));
}

TEST_F(HistoryTest, KeepsOnlyLatestPoints) {
  pb::WorkerStatus& worker = add_worker("a");
  for (uint64_t stored_mib = 1000; stored_mib > 0; --stored_mib) {
    worker.set_bytes_stored(stored_mib << 20);
    add_sample();
  }
  const pb::WorkerView view = history_.build_view(0).workers(0);
  ASSERT_EQ(view.stored_mib_size(), History::kPointCount);
  EXPECT_EQ(view.stored_mib(0), History::kPointCount);
  EXPECT_EQ(view.stored_mib(History::kPointCount - 1), 1);
}

TEST_F(HistoryTest, SeparatesWorkersWithEqualNamesAndDropsRemovedOnes) {
  add_worker("a").set_bytes_stored(1 << 20);
  add_worker("a").set_bytes_stored(2 << 20);
  add_worker("b");
  add_sample();
  sample_.workers.RemoveLast();
  add_sample();
  const pb::DashboardView view = history_.build_view(0);
  ASSERT_EQ(view.workers_size(), 2);
  EXPECT_THAT(view.workers(0).stored_mib(), ElementsAre(1, 1));
  EXPECT_THAT(view.workers(1).stored_mib(), ElementsAre(2, 2));
}

TEST_F(HistoryTest, EstimatesArrayFromItsOwnStart) {
  pb::ArrayStatus& array = *add_job("running").add_arrays();
  array.set_task_count(100);
  add_sample();
  array.set_running(10);
  add_sample();
  EXPECT_THAT(history_.build_view(0).jobs(0).eta_seconds(), ElementsAre(-1));
  array.set_finished(20);
  add_sample();
  EXPECT_THAT(history_.build_view(0).jobs(0).eta_seconds(), ElementsAre(8));
}

TEST_F(HistoryTest, ListsLiveJobsAndLatestEndedOnes) {
  add_job("running");
  for (int count = 0; count < 50; ++count) add_job("finished");
  add_sample();
  const pb::DashboardView view = history_.build_view(0);
  ASSERT_EQ(view.jobs_size(), History::kMaxEndedJobCount + 1);
  EXPECT_EQ(view.jobs(0).status().id(), 51);
  EXPECT_EQ(view.jobs().rbegin()->status().id(), 1);
}

}  // namespace
}  // namespace handoff
