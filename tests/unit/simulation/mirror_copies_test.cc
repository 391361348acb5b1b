#include <gmock/gmock.h>

#include "job/job_file.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

// `expand` fits only once mirroring has released the output of `fetch`.
constexpr const char* kJobText =
    R"({"name":"fetch","outputs":["o"],"disk":10000000,"rerun":"never","command":["task","fetch","o:10000000"]}
{"name":"reduce","inputs":["fetch/o"],"outputs":["o"],"disk":1000,"command":["task","reduce","o:1000"]}
{"name":"expand","inputs":["reduce/o"],"outputs":["o"],"disk":12000000,"command":["task","expand","o:12000000"]}
{"name":"summarize","inputs":["expand/o"],"outputs":["o"],"disk":1,"command":["task","summarize","o:1"]}
{"name":"wide","inputs":["reduce/o","summarize/o"],"cpus":8,"command":["task","wide"]})";

TEST(MirrorCopiesTest, MirrorCopiesReturnToASecondMachine) {
  constexpr uint64_t kDiskBytes = 19'000'000;
  const SimulationResult result =
      run_simulation({.workers = {{.disk_limit_bytes = kDiskBytes, .machine_id = 1},
                                  {.disk_limit_bytes = kDiskBytes, .machine_id = 2},
                                  {.disk_limit_bytes = kDiskBytes, .start_time = 60 * kSecond, .machine_id = 1},
                                  {.cpus = 8, .start_time = 300 * kSecond, .machine_id = 3}},
                      .jobs = {{.graph = compile_json_lines(kJobText).value().graph, .may_exceed_disks = true}},
                      .faults = {{80 * kSecond, FaultKind::kDrain, 1, 5 * kSecond},
                                 {200 * kSecond, FaultKind::kEmptyDisk, 0, kSecond},
                                 {200 * kSecond, FaultKind::kEmptyDisk, 2, kSecond}},
                      .deadline = 1000 * kSecond});
  ASSERT_EQ(result.violation, "");
  EXPECT_EQ(result.job_statuses.at(0).state(), "finished");
}

}  // namespace
}  // namespace handoff::simulation
