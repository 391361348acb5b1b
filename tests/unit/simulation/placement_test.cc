#include <gtest/gtest.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

// The first stage reveals the workers' speeds only as the tasks of the second become ready.
TEST(PlacementTest, ReadyTaskWithSmallInputsStartsOnTheFasterIdleWorker) {
  std::string text;
  for (int chain = 0; chain < 8; ++chain) {
    text += fmt::format(
        R"({{"name":"short{0}","outputs":["o"],"command":["task","short{0}","--sleep-ms","1000","o:1000"]}})"
        "\n"
        R"({{"name":"long{0}","inputs":["short{0}/o"],"command":["task","long{0}","--sleep-ms","100000"]}})"
        "\n",
        chain);
  }
  const SimulationResult result =
      run_simulation({.workers = {{.cpus = 8}, {.cpus = 8, .slowdown = 1.5}},
                      .jobs = {{.graph = compile_json_lines(text, {}).value().graph, .submit_time = kSecond}},
                      .deadline = 1000 * kSecond});
  EXPECT_EQ(result.violation, "");
  EXPECT_LT(result.makespan_us, 110 * kSecond);
}

TEST(PlacementTest, InputsArePrefetchedOnlyForATaskThatCannotBeSkipped) {
  // The two large inputs are on different workers, and one takes 10 s to send.
  const auto run_job = [](int absent_percent) {
    const std::string text =
        fmt::format(R"({{"name":"a","outputs":["o"],"command":["task","a","--sleep-ms","1000","o:1000000000"]}})"
                    "\n"
                    R"({{"name":"b","outputs":["o"],"command":["task","b","--sleep-ms","1000","o:1000000000"]}})"
                    "\n"
                    R"({{"name":"gate","optional_outputs":["o"],)"
                    R"("command":["task","gate","--sleep-ms","20000","--absent-percent","{}","o:0"]}})"
                    "\n"
                    R"({{"name":"slow","outputs":["o"],"command":["task","slow","--sleep-ms","60000","o:0"]}})"
                    "\n"
                    R"({{"name":"consumer","inputs":["a/o","b/o","gate/o","slow/o"],"command":["task","consumer"]}})"
                    "\n",
                    absent_percent);
    const WorkerSettings worker = {.cpus = 1, .link_bytes_per_second = 1e8};
    return run_simulation({.workers = {worker, worker, worker, worker},
                           .jobs = {{.graph = compile_json_lines(text, {}).value().graph, .submit_time = kSecond}},
                           .deadline = 1000 * kSecond});
  };
  const SimulationResult skipped = run_job(100);
  EXPECT_EQ(skipped.violation, "");
  EXPECT_EQ(skipped.job_statuses.at(0).bytes_transferred(), 0);
  const SimulationResult passed = run_job(0);
  EXPECT_EQ(passed.violation, "");
  EXPECT_LT(passed.makespan_us, 65 * kSecond);
}

}  // namespace
}  // namespace handoff::simulation
