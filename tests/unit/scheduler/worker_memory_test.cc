// The memory that the scheduler keeps for a worker that has left.
#include <fmt/format.h>
#include <malloc.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

class WorkerMemoryTest : public SchedulerTest {
 protected:
  // The worker starts to download the inputs of the task `read`, and then its process exits.
  void join_and_exit(uint64_t worker_id) {
    connect_worker(worker_id, 2);
    pb::WorkerMessage message;
    message.mutable_environment_changed()->set_environment(std::string(10'000, 'x'));
    send_message(worker_id, message);
    advance_time(kSecond);
    exit_worker(worker_id);
    advance_time(kSecond);
    journal_.clear();
  }

  static size_t get_allocated_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }
};

TEST_F(WorkerMemoryTest, DepartedWorkerKeepsNeitherItsEnvironmentNorItsTables) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "mallinfo2 does not count the allocations of a sanitizer";
#endif
  constexpr size_t kOutputCount = 200;
  constexpr uint64_t kWorkerCount = 64;
  std::vector<std::string> outputs, inputs;
  for (size_t index = 0; index < kOutputCount; ++index) {
    outputs.push_back(fmt::format(R"("o{}")", index));
    inputs.push_back(fmt::format(R"("make/o{}")", index));
  }
  connect_worker(1);
  submit_job(compile_json_lines(fmt::format(R"({{"name":"make","command":"true","outputs":[{}]}}
{{"name":"read","command":"true","cpus":2,"inputs":[{}]}})",
                                            fmt::join(outputs, ","), fmt::join(inputs, ",")))
                 .value()
                 .graph);
  advance_time(kSecond);
  send_attempt_succeeded(1, {1, 0, 1}, std::vector<uint64_t>(kOutputCount, 1));
  join_and_exit(2);
  const size_t initial_bytes = get_allocated_bytes();
  for (uint64_t index = 0; index < kWorkerCount; ++index) join_and_exit(3 + index);
  const size_t bytes_per_worker = (get_allocated_bytes() - initial_bytes) / kWorkerCount;
  EXPECT_GT(bytes_per_worker, 0U);  // The journaled record stays.
  EXPECT_LT(bytes_per_worker, 4000U);
}

}  // namespace
}  // namespace handoff
