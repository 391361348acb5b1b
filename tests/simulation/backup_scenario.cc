#include "simulation/backup_scenario.h"

#include "base/checksum.h"
#include "simulation/random.h"

namespace handoff::simulation {

std::shared_ptr<const JobGraph> add_speculation(const JobGraph& graph, double share) {
  GraphData data = graph.get_data();
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    const TaskSettings& settings = graph.get_settings(task);
    if (settings.rerun != RerunMode::kNever && !settings.is_import &&
        Random(hash_bytes(graph.get_task_name(task)).low).draw_bool(share))
      data.templates[data.tasks[task].template_index].speculate = 1;
  }
  return JobGraph::create(std::move(data)).value();
}

void add_stragglers(Scenario& scenario) {
  for (JobScenario& job : scenario.jobs) job.graph = add_speculation(*job.graph, 0.85);
  Random random(mix_bits(scenario.seed + 2));
  for (int count = random.draw_choice({1, 4, 12}); count > 0; --count) {
    // Most hangs start shortly before a fault, which then meets two attempts.
    const TimeUs hang_us = random.draw_log_uniform(3 * kSecond, 100 * kSecond);
    const TimeUs time = scenario.faults.empty() || random.draw_bool(0.3)
                            ? random.draw_log_uniform(100 * kMillisecond, 30 * kSecond)
                            : random.draw_element(scenario.faults).time - random.draw_integer(0, 5 * kSecond);
    scenario.task_delays.push_back(
        {.time = std::max(time, random.draw_integer(0, 500 * kMillisecond)),
         .worker = static_cast<uint32_t>(random.draw_integer(0, scenario.workers.size() - 1)),
         .hang_us = hang_us});
    scenario.deadline += hang_us;
  }
}

}  // namespace handoff::simulation
