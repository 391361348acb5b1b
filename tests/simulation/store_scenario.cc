#include "simulation/store_scenario.h"

#include <algorithm>

#include "simulation/fault_injector.h"
#include "simulation/random.h"

namespace handoff::simulation {
namespace {

// A job that takes over from another one has the next epoch of its results URL.
std::shared_ptr<const JobGraph> add_results_url(const JobScenario& job, uint32_t job_index) {
  GraphData data = job.graph->get_data();
  data.results_url = fmt::format("s3://results/{}", job.predecessor_index.value_or(job_index));
  data.results_epoch = {job.predecessor_index ? 2U : 1U};
  return JobGraph::create(std::move(data)).value();
}

void add_storage_faults(Random& random, Scenario& scenario) {
  const TimeUs horizon_us = std::max(scenario.faults.back().time, kSecond);
  const TimeUs lease_us = scenario.scheduler_options.lease_us;
  const auto add_fault = [&](const Fault& fault) {
    scenario.faults.push_back(fault);
    scenario.deadline += get_fault_end_time(scenario, fault) - fault.time + lease_us;
  };
  const std::vector<FaultKind> kinds = {FaultKind::kStoreOutage, FaultKind::kStoreRefusal, FaultKind::kStorePartition,
                                        FaultKind::kLostStoredObject, FaultKind::kCorruptStoredObject};
  for (int count = random.draw_choice({0, 1, 2, 6}); count > 0; --count) {
    add_fault({random.draw_integer(0, horizon_us), random.draw_element(kinds),
               static_cast<uint32_t>(random.draw_integer(0, scenario.workers.size() - 1)),
               random.draw_log_uniform(10 * kMillisecond, 100 * kSecond)});
  }
  if (scenario.workers.size() > 1 && random.draw_bool(0.5)) {
    const FaultKind kind = random.draw_choice({FaultKind::kDrain, FaultKind::kEmptyDisk});
    const TimeUs time = random.draw_integer(0, horizon_us);
    for (uint32_t worker = 0; worker < scenario.workers.size(); ++worker)
      add_fault(
          {time + random.draw_integer(0, 100 * kMillisecond), kind, worker, random.draw_integer(0, 2 * lease_us)});
  }
  std::ranges::stable_sort(scenario.faults, {}, &Fault::time);
}

}  // namespace

std::shared_ptr<const JobGraph> add_store(const JobGraph& graph) {
  GraphData data = graph.get_data();
  data.store_url = kStoreUrl;
  return JobGraph::create(std::move(data)).value();
}

void add_storage(Scenario& scenario, bool exports_results) {
  for (uint32_t index = 0; index < scenario.jobs.size(); ++index) {
    JobScenario& job = scenario.jobs[index];
    job.graph = add_store(*job.graph);
    if (exports_results) job.graph = add_results_url(job, index);
  }
  // A worker reaches the store at half of its link rate.
  scenario.deadline *= 2;
  Random random(mix_bits(scenario.seed + 1));
  if (!scenario.faults.empty()) add_storage_faults(random, scenario);
}

}  // namespace handoff::simulation
