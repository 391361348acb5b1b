#include "simulation/hold_scenario.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "job/job_file.h"
#include "simulation/disk_demand.h"
#include "simulation/fault_injector.h"
#include "simulation/random.h"
#include "simulation/simulation.h"

namespace handoff::simulation {
namespace {

constexpr TimeUs kMaxHoldUs = 60 * kSecond;

// Recompiles `job` with hold_on_failure and its tasks in another order. Prepends `digit` to the value of `option` in up
// to `max_edit_count` commands.
void edit_job(Random& random, JobScenario& job, std::string_view option, char digit, int max_edit_count) {
  std::vector<std::string> lines = absl::StrSplit(job.source, '\n', absl::SkipEmpty());
  lines[0].insert(
      1, fmt::format(R"("hold_on_failure":{},)", random.draw_choice({kSecond, kMaxHoldUs, kMaxHoldUs}) / kSecond));
  for (size_t index = 1; index < lines.size(); ++index) std::swap(lines[index], lines[random.draw_integer(1, index)]);
  const std::string prefix = fmt::format(R"("{}",")", option);
  for (size_t index = 1; index < std::min<size_t>(lines.size(), 1 + max_edit_count); ++index)
    absl::StrReplaceAll({{prefix, prefix + digit}}, &lines[index]);
  CompileOptions options;
  for (ObjectIndex object = 0; object < job.graph->get_object_count(); ++object) {
    if (const auto source = job.graph->find_import_source(job.graph->get_producer(object)))
      options.known_contents[source->location()] = {source->size_bytes()};
    if (!job.graph->get_settings(job.graph->get_producer(object)).is_upload) continue;
    const std::string name = job.graph->get_object_name(object);
    options.known_contents[name.substr(name.find('/') + 1)] =
        job.graph->get_consumers(object).empty() ? ObjectContent() : job.graph->get_upload_content(object);
  }
  job.source = fmt::format("{}\n", fmt::join(lines, "\n"));
  job.graph = compile_json_lines(job.source, options).value().graph;
}

void add_takeover_faults(Random& random, Scenario& scenario, size_t successor_index) {
  Scenario probe = scenario;
  probe.is_traced = false;
  const SimulationResult result = run_simulation(probe);
  if (!result.violation.empty()) return;
  const TimeUs takeover_time = result.job_statuses[successor_index].submitted_at_unix_ms() * kMillisecond;
  // The predecessor has waited for larger disks until the deadline, and was cancelled.
  if (takeover_time >= scenario.deadline) return;
  for (int count = random.draw_integer(0, 3); count > 0; --count) {
    const TimeUs offset_us = random.draw_log_uniform(100, 3 * kSecond) * random.draw_choice({-1, 1, 1});
    // An earlier copy of a disk draws from the world's random numbers at the start, which would move the takeover.
    const Fault fault{std::max<TimeUs>(0, takeover_time + offset_us),
                      random.draw_choice({FaultKind::kConnectionReset, FaultKind::kPartition, FaultKind::kWorkerCrash,
                                          FaultKind::kWorkerPowerLoss, FaultKind::kEmptyDisk, FaultKind::kFailingDisk,
                                          FaultKind::kDrain, FaultKind::kSchedulerCrash, FaultKind::kSchedulerFailover,
                                          FaultKind::kClientCrash}),
                      static_cast<uint32_t>(random.draw_integer(0, scenario.workers.size() - 1)),
                      random.draw_log_uniform(kMillisecond, 2 * scenario.scheduler_options.lease_us)};
    scenario.faults.push_back(fault);
    scenario.deadline += get_fault_end_time(scenario, fault) - fault.time;
  }
  std::ranges::stable_sort(scenario.faults, {}, &Fault::time);
}

}  // namespace

void add_held_jobs(Scenario& scenario) {
  Random random(mix_bits(scenario.seed));
  const size_t job_count = scenario.jobs.size();
  for (size_t index = 0; index < job_count; ++index) {
    JobScenario successor = scenario.jobs[index];
    edit_job(random, scenario.jobs[index], "--fail-attempts", '9', random.draw_choice({1, 1, 3}));
    if (index > 0 && random.draw_bool(0.5)) continue;
    edit_job(random, successor, "--sleep-ms", '0', random.draw_choice({0, 0, 1}));
    successor.predecessor_index = index;
    successor.submit_time = random.draw_log_uniform(kMillisecond, kMaxHoldUs / 2);
    successor.cancel_time.reset();
    scenario.jobs.push_back(successor);
  }
  // The other order of its tasks may raise a job's peak.
  for (JobScenario& job : scenario.jobs) {
    const DiskDemand demand(*job.graph);
    job.has_minimal_disks &= std::ranges::all_of(scenario.workers, [&](const WorkerSettings& worker) {
      return demand.get_peak_factor() * demand.compute_peak_bytes() <= worker.disk_limit_bytes;
    });
  }
  scenario.deadline = 2 * scenario.deadline + 3 * kMaxHoldUs;
  add_takeover_faults(random, scenario, job_count);
}

}  // namespace handoff::simulation
