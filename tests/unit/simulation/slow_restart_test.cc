// Restarts of the scheduler in which leases are renewed before the Welcome.
#include <gtest/gtest.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

// A worker freezes its task while it has no lease, which would delay the job's end.
TEST(SlowRestartTest, TaskRunsThroughARestoreOfSeveralLeases) {
  const auto graph = compile_json_lines(R"({"name":"t","command":["task","t","--sleep-ms","200000"]})").value().graph;
  for (const FaultKind kind : {FaultKind::kSchedulerCrash, FaultKind::kSchedulerFailover}) {
    for (uint64_t seed = 0; seed < 5; ++seed) {
      const SimulationResult result = run_simulation({.seed = seed,
                                                      .workers = {{}},
                                                      .jobs = {{.graph = graph}},
                                                      .faults = {{10 * kSecond, kind, 0, kSecond, 60 * kSecond}},
                                                      .deadline = 300 * kSecond});
      ASSERT_EQ(result.violation, "") << "seed=" << seed;
      EXPECT_LT(result.makespan_us, 202 * kSecond) << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace handoff::simulation
