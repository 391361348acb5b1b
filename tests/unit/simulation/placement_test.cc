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

}  // namespace
}  // namespace handoff::simulation
