#include "scheduler/model/run_time_regression.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>

#include "job/job_file.h"

namespace handoff {
namespace {

class RunTimeRegressionTest : public testing::Test {
 protected:
  void add_sample(const std::string& task, float seconds) {
    samples_.log_seconds[graph_->find_task(task).value()] = std::log(seconds);
  }
  // Returns the ratio of the predicted run times of two tasks.
  float predict_ratio(const std::string& task, const std::string& other_task) const {
    const std::vector<float> factors = predict_run_time_factors(*graph_, build_job_plan(*graph_), samples_);
    return factors[graph_->find_task(task).value()] / factors[graph_->find_task(other_task).value()];
  }

  // The values of the two axes overlap, and must not be confused.
  const std::shared_ptr<const JobGraph> graph_ = compile_toml(R"(
[axes]
sample = ["0", "1", "2", "3", "4", "5"]
interval = ["0", "1", "2", "3"]
[tasks.align]
for = ["sample"]
outputs = ["bam"]
command = "true"
[tasks.call]
for = ["sample", "interval"]
inputs = ["align/bam"]
command = "true"
)")
                                                     .value()
                                                     .graph;
  TaskSamples samples_ = {std::vector(graph_->get_task_count(), NAN), std::vector(graph_->get_task_count(), NAN)};
};

TEST_F(RunTimeRegressionTest, IntervalThatWasSlowIsSlowForTheNextSample) {
  for (int sample = 0; sample < 3; ++sample) {
    for (int interval = 0; interval < 4; ++interval)
      add_sample(fmt::format("call/{}/{}", sample, interval), interval == 3 ? 10 : 1);
  }
  EXPECT_NEAR(predict_ratio("call/4/3", "call/4/0"), 10, 5);
  EXPECT_NEAR(predict_ratio("call/3/0", "call/4/0"), 1, 0.01);
}

TEST_F(RunTimeRegressionTest, SampleThatWasSlowIsSlowInTheNextStep) {
  for (int sample = 0; sample < 6; ++sample) add_sample(fmt::format("align/{}", sample), sample == 5 ? 4 : 1);
  EXPECT_NEAR(predict_ratio("call/5/0", "call/0/0"), 3, 1.5);
}

TEST_F(RunTimeRegressionTest, LearnsThatStepDoesNotDependOnItsProducer) {
  for (int sample = 0; sample < 6; ++sample) {
    add_sample(fmt::format("align/{}", sample), sample % 2 == 1 ? 9 : 1);
    for (int interval = 0; interval < 3; ++interval) add_sample(fmt::format("call/{}/{}", sample, interval), 1);
  }
  EXPECT_NEAR(predict_ratio("call/1/3", "call/0/3"), 1, 0.3);
}

}  // namespace
}  // namespace handoff
