// The random scenarios, with results that --resume kept in place of their [files].
#include <gtest/gtest.h>

#include "simulation/random_scenario.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

void convert_files_to_kept_results(JobScenario& job) {
  GraphData data = job.graph->get_data();
  const StringId arguments = data.get_template(0).arguments;
  for (TaskTemplate& task_template : data.templates) {
    if (task_template.kind != TemplateKind::kFile) continue;
    task_template.kind = TemplateKind::kKept;
    task_template.arguments = arguments;
  }
  job.graph = JobGraph::create(std::move(data)).value();
  job.has_kept_results = true;
}

// It exceeds the timeout for the upload of [files].
void add_long_client_outage(Scenario& scenario) {
  constexpr TimeUs kOutageUs = 100 * kSecond;
  scenario.faults.push_back({scenario.jobs[0].submit_time + 50 * kMillisecond, FaultKind::kClientCrash, 0, kOutageUs});
  std::ranges::stable_sort(scenario.faults, {}, &Fault::time);
  scenario.deadline += kOutageUs;
}

// The checker accepts no failure for lack of a kept result. --gtest_random_seed selects other seeds.
TEST(KeptResultsTest, AreUploadedAgainAfterAnyFault) {
  constexpr uint64_t kSeedCount = 60;
  const uint64_t first_seed = GTEST_FLAG_GET(random_seed) * kSeedCount;
  size_t upload_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    Scenario scenario = generate_random_scenario(seed);
    for (JobScenario& job : scenario.jobs) {
      convert_files_to_kept_results(job);
      upload_count += job.graph->get_uploads().size();
    }
    if (seed % 4 == 0) add_long_client_outage(scenario);
    EXPECT_EQ(run_simulation(scenario).violation, "") << "seed=" << seed;
  }
  EXPECT_GT(upload_count, 0U);
}

}  // namespace
}  // namespace handoff::simulation
