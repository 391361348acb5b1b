// A takeover adopts a task with rerun=never whose output has been spilled, and a rollback follows.
#include <gmock/gmock.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

// `grow` and `grow2` each fit only without fetch/o. The correction lets `last` succeed, and edits `edited`, which
// reruns `root`.
std::shared_ptr<const JobGraph> compile_job(bool is_corrected) {
  const std::string text = fmt::format(
      R"({{"hold_on_failure":60,"store":"file:///store"}}
{{"name":"fetch","outputs":["o"],"disk":10000000,"rerun":"never","command":["task","fetch","o:10000000"]}}
{{"name":"split","outputs":["a","b"],"disk":2000,"command":["task","split","--random-outputs","2","a:1000","b:1000"]}}
{{"name":"join","inputs":["fetch/o","split/a"],"outputs":["o"],"disk":1,"command":["task","join","o:1"]}}
{{"name":"grow","inputs":["join/o"],"outputs":["o"],"disk":15000000,"command":["task","grow","o:15000000"]}}
{{"name":"grow2","inputs":["join/o"],"outputs":["o"],"disk":15000000,"command":["task","grow2","o:15000000"]}}
{{"name":"root","outputs":["o"],"disk":1,"command":["task","root","--sleep-ms","20000","--random-outputs","1","o:1"]}}
{{"name":"middle","inputs":["root/o","split/b"],"command":["task","middle"]}}
{{"name":"edited","inputs":["root/o"],"command":["task","edited","--sleep-ms","{}"]}}
{{"name":"last","inputs":["split/b"],"retries":0,"command":["task","last","--fail-attempts","{}"]}})",
      is_corrected ? 2 : 1, is_corrected ? 0 : 9);
  return compile_json_lines(text).value().graph;
}

TEST(TakeoverRollbackTest, AdoptedOutputStaysWhileARerunIsOpen) {
  const WorkerSettings worker = {.cpus = 2, .disk_limit_bytes = 19'000'000};
  const SimulationResult result = run_simulation(
      {.workers = {worker, worker},
       .jobs = {{.graph = compile_job(false), .submit_time = kSecond, .may_exceed_disks = true},
                {.graph = compile_job(true), .submit_time = kSecond, .may_exceed_disks = true, .predecessor_index = 0}},
       .deadline = 2000 * kSecond});
  EXPECT_EQ(result.violation, "");
  const pb::JobStatus& status = result.job_statuses.at(1);
  EXPECT_THAT(status.errors(), testing::IsEmpty());
  EXPECT_EQ(status.state(), "finished");
  EXPECT_EQ(status.rerun_count(),
            7);  // `root` rolls back `middle`, whose input makes `split` rerun and roll back its readers.
}

}  // namespace
}  // namespace handoff::simulation
