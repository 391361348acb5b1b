// The pages in which the scheduler sums the usage of a job.
#include "scheduler_fixture.h"

namespace handoff {
namespace {

TEST_F(SchedulerTest, UsagePagesCountEachTaskOnce) {
  constexpr int kArrayCount = 10'500;
  std::string text;
  for (int task = 0; task < 2 * kArrayCount; ++task) {
    text += fmt::format(R"({{"name":"t{}","array":"a{}","command":"true","cpus":{}}})"
                        "\n",
                        task, task % kArrayCount, 1 + task / kArrayCount);
  }
  submit_job(compile_json_lines(text).value().graph);
  pb::ClientRequest request;
  request.mutable_usage()->set_job(1);
  request.mutable_usage()->set_sums_tasks(true);
  std::map<std::string, std::vector<uint32_t>> cpus_by_array;
  do {
    const pb::ClientReply page = scheduler_->answer_query(request);
    ASSERT_LE(page.array_usage_size(), 10'000);
    ASSERT_TRUE(page.task_usage().empty() && !page.has_only_totals());
    for (const pb::ArrayUsage& array : page.array_usage()) {
      ASSERT_EQ(array.task_count(), 1);
      cpus_by_array[array.name()].push_back(array.requested().cpus());
    }
    request.mutable_usage()->set_offset(page.next_offset());
  } while (request.usage().offset() != 0);
  EXPECT_EQ(cpus_by_array.size(), kArrayCount);
  for (const auto& [name, cpus] : cpus_by_array) ASSERT_EQ(cpus, (std::vector<uint32_t>{1, 2})) << name;
}

}  // namespace
}  // namespace handoff
