// A rerun that fits only without the last copy of an output with rerun=never, which its rollback would read.
#include <gmock/gmock.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

// The larger worker loses the output `large` while `finish` reads it, and returns after 900 s.
pb::JobStatus run_job(int random_output_count, bool has_fixed_workers, const std::string& job_line = "") {
  const std::string text =
      job_line +
      fmt::format(
          R"({{"name":"fetch","outputs":["o"],"disk":10000000,"rerun":"never","command":["task","fetch","o:10000000"]}}
{{"name":"split","outputs":["small","large"],"disk":12001000,"command":["task","split","--random-outputs","{}","small:1000","large:12000000"]}}
{{"name":"join","inputs":["fetch/o","split/small"],"outputs":["o"],"disk":1,"resources":{{"small":1}},"command":["task","join","o:1"]}}
{{"name":"finish","inputs":["join/o","split/large"],"command":["task","finish","--sleep-ms","100000"]}})",
          random_output_count);
  const SimulationResult result = run_simulation(
      {.scheduler_options = {.has_fixed_workers = has_fixed_workers},
       .workers = {{.disk_limit_bytes = 19'000'000, .resource_counts = {{"small", 1}}},
                   {.disk_limit_bytes = 60'000'000}},
       .jobs = {{.graph = compile_json_lines(text).value().graph, .submit_time = kSecond, .may_exceed_disks = true}},
       .faults = {{30 * kSecond, FaultKind::kEmptyDisk, 1, 900 * kSecond}},
       .deadline = 2000 * kSecond});
  EXPECT_EQ(result.violation, "");
  return result.job_statuses.at(0);
}

TEST(RollbackInputTest, JobWaitsForSpaceAndKeepsTheLastCopy) {
  const pb::JobStatus status = run_job(/*random_output_count=*/1, /*has_fixed_workers=*/false);
  EXPECT_THAT(status.errors(), testing::IsEmpty());
  EXPECT_EQ(status.state(), "finished");
  EXPECT_EQ(status.rerun_count(), 2);
}

TEST(RollbackInputTest, JobFailsForSpaceIfNoWorkerCanJoin) {
  const pb::JobStatus status = run_job(/*random_output_count=*/0, /*has_fixed_workers=*/true);
  EXPECT_TRUE(has_failed_for_disk_space(status));
  EXPECT_LT(status.elapsed_seconds(), 600);
}

TEST(RollbackInputTest, JobWithAStoreDoesNotWait) {
  for (const bool has_fixed_workers : {false, true}) {
    const pb::JobStatus status =
        run_job(/*random_output_count=*/1, has_fixed_workers, "{\"store\":\"file:///store\"}\n");
    EXPECT_EQ(status.state(), "finished");
    EXPECT_LT(status.elapsed_seconds(), 600);
  }
}

}  // namespace
}  // namespace handoff::simulation
