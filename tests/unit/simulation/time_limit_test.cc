// Workers that approach their --time-limit.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

// Each sample has a wide task that outlasts the time limit of the second worker, and narrow tasks that do not.
TEST(TimeLimitTest, WorkerRunsNarrowTasksBesideWideOnesThatOutlastItsLimit) {
  std::string text;
  for (int sample = 0; sample < 30; ++sample) {
    text += fmt::format(
        R"({{"name":"align/{0}","cpus":4,"outputs":["o"],"command":["task","align{0}","--sleep-ms","100000","o:1000"]}})"
        "\n",
        sample);
    for (int region = 0; region < 3; ++region) {
      text += fmt::format(
          R"({{"name":"call/{0}-{1}","inputs":["align/{0}/o"],"command":["task","call{0}{1}","--sleep-ms","5000"]}})"
          "\n",
          sample, region);
    }
  }
  const SimulationResult result =
      run_simulation({.workers = {{.cpus = 4}, {.cpus = 4, .time_limit_us = 300 * kSecond}},
                      .jobs = {{.graph = compile_json_lines(text).value().graph, .submit_time = kSecond}},
                      .deadline = 9000 * kSecond,
                      .is_checked = false});
  EXPECT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(0).state(), "finished");
  EXPECT_LT(result.metrics.lookup_count, 100'000);
}

}  // namespace
}  // namespace handoff::simulation
