#include "simulation/restart_scenario.h"

#include <algorithm>

#include "simulation/random.h"

namespace handoff::simulation {

void add_slow_restarts(Scenario& scenario) {
  if (scenario.faults.empty()) return;
  const std::vector<FaultKind> kinds = {FaultKind::kSchedulerCrash, FaultKind::kSchedulerPowerLoss,
                                        FaultKind::kSchedulerFailover};
  const TimeUs lease_us = scenario.scheduler_options.lease_us;
  Random random(mix_bits(scenario.seed + 2));
  // Only a lease that survives the outage can be renewed.
  const Fault restart{.time = std::max<TimeUs>(0, random.draw_element(scenario.faults).time +
                                                      random.draw_integer(0, 2 * lease_us) - lease_us),
                      .kind = random.draw_element(kinds),
                      .duration_us = random.draw_log_uniform(kMillisecond, lease_us / 2)};
  scenario.faults.push_back(restart);
  scenario.deadline += 2 * lease_us;
  for (Fault& fault : scenario.faults) {
    if (std::ranges::count(kinds, fault.kind) == 0) continue;
    fault.magnitude = random.draw_integer(lease_us / 10, 3 * lease_us);
    scenario.deadline += 2 * fault.magnitude;
  }
  std::ranges::stable_sort(scenario.faults, {}, &Fault::time);
}

}  // namespace handoff::simulation
