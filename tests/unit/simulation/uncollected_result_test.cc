// A result of one byte that is not collected delays no job for which the disk has space.
#include <gmock/gmock.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

constexpr TimeUs kWaitUs = 900 * kSecond;

// Runs `text` on a disk of 100 MB, of which a job that waits for a wider worker holds `held_bytes`.
void expect_prompt_finish(const std::string& text, int held_bytes) {
  const auto make_job = [](const std::string& job_text, TimeUs submit_time) {
    return JobScenario{.graph = compile_json_lines(job_text).value().graph, .submit_time = submit_time};
  };
  std::vector<JobScenario> jobs = {
      make_job(R"({"name":"write","outputs":["o"],"results":["o"],"command":["task","write","o:1"]})", kSecond),
      make_job(fmt::format(R"({{"name":"make","outputs":["o"],"disk":{0},"command":["task","make","o:{0}"]}}
{{"name":"wide","inputs":["make/o"],"cpus":8,"command":["task","wide"]}})",
                           held_bytes),
               10 * kSecond),
      make_job(text, 20 * kSecond)};
  jobs[0].collector_delay_us = kWaitUs;
  const SimulationResult result =
      run_simulation({.workers = {{.disk_limit_bytes = 100'000'000}, {.cpus = 8, .start_time = kWaitUs}},
                      .jobs = std::move(jobs),
                      .deadline = 2 * kWaitUs});
  ASSERT_EQ(result.violation, "");
  for (const pb::JobStatus& status : result.job_statuses) EXPECT_EQ(status.state(), "finished");
  EXPECT_LT(result.job_statuses.at(2).elapsed_seconds(), 60);
}

TEST(UncollectedResultTest, JobWithGenerousHintsFinishes) {
  expect_prompt_finish(R"({"name":"a","outputs":["o"],"disk":46000000,"command":["task","a","o:1"]}
{"name":"b","inputs":["a/o"],"outputs":["o"],"disk":46000000,"command":["task","b","o:1"]})",
                       10'000'000);
}

TEST(UncollectedResultTest, JobWithoutHintsFinishesOnADiskThatIsOverHalfFull) {
  expect_prompt_finish(R"({"name":"a","outputs":["o"],"command":["task","a","o:1000000"]}
{"name":"b","inputs":["a/o"],"outputs":["o"],"command":["task","b","o:1000000"]})",
                       60'000'000);
}

}  // namespace
}  // namespace handoff::simulation
