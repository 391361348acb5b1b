#include "dashboard/eta_estimator.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

namespace handoff {
namespace {

struct Schedule {
  int slot_count = 0;
  int wave_count = 0;
  double task_seconds = 0;
  double stagger_seconds = 0;  // Between the first starts on two slots.

  double get_end_seconds() const { return wave_count * task_seconds + (slot_count - 1) * stagger_seconds; }

  pb::JobStatus get_status(double seconds) const {
    pb::JobStatus job;
    pb::ArrayStatus& array = *job.add_arrays();
    array.set_task_count(slot_count * wave_count);
    for (int slot = 0; slot < slot_count; ++slot) {
      const int wave = static_cast<int>(std::floor((seconds - slot * stagger_seconds) / task_seconds));
      array.set_finished(array.finished() + std::clamp(wave, 0, wave_count));
      array.set_running(array.running() + (wave >= 0 && wave < wave_count ? 1 : 0));
    }
    array.set_mean_run_seconds(array.finished() > 0 ? task_seconds : 0);
    job.mutable_task_counts()->set_running(array.running());
    job.mutable_task_counts()->set_ready(array.task_count() - array.finished() - array.running());
    return job;
  }
};

pb::JobView add_sample(EtaEstimator& estimator, double seconds, const pb::JobStatus& job) {
  estimator.add_sample(seconds, job);
  pb::JobView view;
  *view.mutable_status() = job;
  estimator.fill_view(view);
  return view;
}

TEST(EtaEstimatorTest, FallsDuringWavesAndIsCloseToTheRemainingTime) {
  for (const Schedule schedule : {Schedule{4, 5, 60, 0}, {8, 4, 600, 1}, {400, 3, 3600, 0.1}, {16, 2000, 0.3, 0.01}}) {
    SCOPED_TRACE(schedule.slot_count);
    EtaEstimator estimator;
    double previous_eta_seconds = INFINITY;
    for (int seconds = 0; seconds < schedule.get_end_seconds(); seconds += 2) {
      const pb::JobView view = add_sample(estimator, seconds, schedule.get_status(seconds));
      if (seconds < schedule.task_seconds) {
        EXPECT_LT(view.array_eta_seconds(0), 0);
        EXPECT_EQ(view.eta_seconds(), 0);
      } else if (seconds > 20) {
        const double remaining_seconds = schedule.get_end_seconds() - seconds;
        ASSERT_NEAR(view.eta_seconds(), remaining_seconds, 0.05 * schedule.get_end_seconds()) << seconds;
        ASSERT_LE(view.eta_seconds(), previous_eta_seconds + 0.015 * schedule.get_end_seconds()) << seconds;
        ASSERT_EQ(view.array_eta_seconds(0), view.eta_seconds());
        ASSERT_FALSE(view.is_eta_lower_bound());
        previous_eta_seconds = std::min(previous_eta_seconds, view.eta_seconds());
      }
    }
  }
}

TEST(EtaEstimatorTest, ArrayWithoutAFinishedTaskMakesTheJobsEtaALowerBound) {
  EtaEstimator estimator;
  pb::JobView view;
  for (int seconds = 0; seconds <= 90; seconds += 2) {
    pb::JobStatus job = Schedule{4, 5, 60}.get_status(seconds);
    pb::ArrayStatus& merge = *job.add_arrays();
    merge.set_name("merge");
    merge.set_task_count(1);
    job.mutable_task_counts()->set_waiting(1);
    view = add_sample(estimator, seconds, job);
  }
  EXPECT_DOUBLE_EQ(view.eta_seconds(), 210);
  EXPECT_TRUE(view.is_eta_lower_bound());
  EXPECT_LT(view.array_eta_seconds(1), 0);
}

TEST(EtaEstimatorTest, ArrayWithFewSlotsEndsNoLaterThanItsJob) {
  EtaEstimator estimator;
  pb::JobView view;
  for (int seconds = 0; seconds <= 60; seconds += 2) {
    pb::JobStatus job = Schedule{9, 2, 60}.get_status(seconds);
    pb::ArrayStatus& call = *job.add_arrays() = Schedule{1, 92, 60}.get_status(seconds).arrays(0);
    call.set_name("call");
    job.mutable_task_counts()->set_running(10);
    view = add_sample(estimator, seconds, job);
  }
  // 100 tasks remain for 10 slots.
  EXPECT_DOUBLE_EQ(view.eta_seconds(), 600);
  EXPECT_DOUBLE_EQ(view.array_eta_seconds(0), 60);
  EXPECT_DOUBLE_EQ(view.array_eta_seconds(1), 600);
}

TEST(EtaEstimatorTest, TasksThatFinishedBeforeTheFirstSampleDoNotCountAsFast) {
  EtaEstimator estimator;
  pb::JobView view;
  for (const int seconds : {120, 122}) view = add_sample(estimator, seconds, Schedule{4, 5, 60}.get_status(seconds));
  EXPECT_DOUBLE_EQ(view.eta_seconds(), 178);
}

}  // namespace
}  // namespace handoff
