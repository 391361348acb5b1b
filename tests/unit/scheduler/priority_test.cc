#include <fmt/format.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

// The parameter is the number of urgent tasks that become ready while 7 slots are free.
class PriorityTest : public SchedulerTest, public testing::WithParamInterface<int> {};

TEST_P(PriorityTest, WideAttemptIsRetractedOnlyIfHigherPriorityNeedsItsSlots) {
  connect_worker(1, 16);
  std::string job_text = R"({"name":"urgent","priority":1}
{"name":"split","command":"true","outputs":["x"]}
{"name":"long","command":"true"})";
  for (int index = 0; index < GetParam(); ++index) {
    job_text += fmt::format(
        "\n"
        R"({{"name":"read-{}","command":"true","disk":"1kB","inputs":["split/x"]}})",
        index);
  }
  submit_job(compile_json_lines(job_text).value().graph);
  submit_job(compile_json_lines(R"({"name":"wide","command":"true","cpus":8,"disk":"1kB"})").value().graph);
  advance_time(kSecond);
  ASSERT_EQ(assigned_attempts_[1].back().job(), 2);

  send_attempt_succeeded(1, {1, 0, 1}, {1});
  const bool is_retracted = std::ranges::any_of(advance_time(kSecond), [](const pb::SchedulerMessage& message) {
    return message.kill_attempt().id().job() == 2 && message.kill_attempt().only_if_queued();
  });
  EXPECT_EQ(is_retracted, GetParam() > 7);
}

INSTANTIATE_TEST_SUITE_P(TaskCounts, PriorityTest, testing::Values(7, 8));

}  // namespace
}  // namespace handoff
