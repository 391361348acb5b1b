#include "scheduler/model/job_model.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "job/job_file.h"
#include "scheduler/scheduler.h"

namespace handoff {
namespace {

TEST(JobModelTest, RefreshInSlicesEqualsRefreshAtOnce) {
  constexpr uint32_t kTaskCount = 200;
  std::string job_text = R"({"name":"t0","command":"true","outputs":["o"]})";
  for (uint32_t index = 1; index < kTaskCount; ++index) {
    job_text +=
        "\n" + fmt::format(R"({{"name":"t{}","command":"true","inputs":["t{}/o"],"outputs":["o"]}})", index, index / 2);
  }
  const std::shared_ptr<Job> job = prepare_job(compile_json_lines(job_text, {}).value().graph);
  JobModel whole_model(*job);
  JobModel sliced_model(*job);
  for (JobModel* model : {&whole_model, &sliced_model}) model->start_refresh(0, {.worker_count = 4, .cpu_count = 16});

  ASSERT_TRUE(whole_model.continue_refresh(100 * kTaskCount));
  uint32_t slice_count = 1;
  for (; !sliced_model.continue_refresh(10); ++slice_count) ASSERT_LT(slice_count, 100 * kTaskCount);

  EXPECT_GE(slice_count, kTaskCount / 10);
  EXPECT_EQ(sliced_model.get_bottom_level(0), 9);  // The longest path has nine tasks, and each is estimated at 1 s.
  for (TaskIndex task = 0; task < kTaskCount; ++task) {
    EXPECT_EQ(sliced_model.get_bottom_level(task), whole_model.get_bottom_level(task)) << "task=" << task;
    EXPECT_EQ(sliced_model.get_priority(task), whole_model.get_priority(task)) << "task=" << task;
  }
}

}  // namespace
}  // namespace handoff
