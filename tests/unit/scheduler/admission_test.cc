// The order in which jobs take turns on one disk of 1,074 MB.
#include "scheduler_fixture.h"

namespace handoff {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;

// The test assigns the tasks. Job 1 holds 10 MB and needs 900 MB more, according to its hints.
class JobOrderTest : public ManualPolicyTest {
 protected:
  void SetUp() override {
    ManualPolicyTest::SetUp();
    connect_worker(1);
    start_job(1,
              compile_json_lines(R"({"name":"small","command":"true","outputs":["x"],"disk":10000000}
{"name":"large","command":"true","inputs":["small/x"],"outputs":["x"],"disk":900000000})")
                  .value()
                  .graph,
              10 * kMegabyte);
  }

  // Submits job `id`, whose first task then writes `output_bytes`.
  void start_job(JobId id, const std::shared_ptr<const JobGraph>& graph, uint64_t output_bytes) {
    submit_job(graph);
    take_messages();
    ASSERT_EQ(commands_->assign_task(make_key(id, 0), 0), Refusal::kNone);
    send_attempt_succeeded(1, {id, 0, 1}, {output_bytes});
    advance_time(Scheduler::kTickIntervalUs);
  }
};

// One sample of 50 MB suggests that job 2 needs only 550 MB more.
TEST_F(JobOrderTest, JobWithOneSampleDoesNotOvertakeAJobWithHints) {
  start_job(2,
            compile_toml(R"(
[axes]
sample = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"]
[tasks.map]
for = ["sample"]
outputs = ["x"]
command = "true"
[tasks.merge]
inputs = ["map/x"]
command = "true"
)")
                .value()
                .graph,
            50 * kMegabyte);
  EXPECT_EQ(commands_->find_leading_job(), 1);
}

// Job 2 needs 600 MB more. Its task without a hint adds no margin to that.
TEST_F(JobOrderTest, HintedBytesGetNoMargin) {
  start_job(2,
            compile_json_lines(R"({"name":"small","command":"true","outputs":["x"],"disk":10000000}
{"name":"large","command":"true","inputs":["small/x"],"outputs":["x"],"disk":600000000}
{"name":"unhinted","command":"true","inputs":["large/x"],"outputs":["x"]})")
                .value()
                .graph,
            10 * kMegabyte);
  EXPECT_EQ(commands_->find_leading_job(), 2);
}

}  // namespace
}  // namespace handoff
