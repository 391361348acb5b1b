#include "simulation/fault_file.h"

#include <fstream>
#include <sstream>

#include "simulation/fault_injector.h"

namespace handoff::simulation {
namespace {

// Returns false if `kind` is unknown.
bool add_fault(std::string_view kind, Fault fault, double value, Scenario& scenario) {
  WorkerSettings& worker = scenario.workers[fault.worker];
  if (kind == "start") {
    worker.start_time = fault.time;
  } else if (kind == "time_limit") {
    worker.time_limit_us = fault.duration_us;
  } else if (kind == "zone") {
    worker.zone = static_cast<uint32_t>(value);
  } else if (kind == "slow_cpu") {
    worker.degradation = {.start_time = fault.time, .cpu_factor = value};
    scenario.task_delays.push_back({.time = fault.time, .worker = fault.worker, .factor = value});
  } else if (kind == "hang_task") {
    scenario.task_delays.push_back({.time = fault.time, .worker = fault.worker, .hang_us = fault.duration_us});
  } else {
    fault.magnitude = static_cast<TimeUs>(value * kSecond);
    while (fault.kind != FaultKind::kCount && get_fault_name(fault.kind) != kind)
      fault.kind = static_cast<FaultKind>(static_cast<int>(fault.kind) + 1);
    if (fault.kind == FaultKind::kCount) return false;
    scenario.faults.push_back(fault);
  }
  return true;
}

}  // namespace

absl::Status read_fault_file(const std::string& path, Scenario& scenario) {
  std::ifstream stream(path);
  if (!stream) return absl::NotFoundError(fmt::format("cannot open --fault-file {}", path));
  std::string line;
  for (uint32_t line_number = 1; std::getline(stream, line); ++line_number) {
    const auto reject_line = [&](std::string_view cause) {
      return absl::InvalidArgumentError(fmt::format("{}:{}: {}", path, line_number, cause));
    };
    std::istringstream words(line);
    if ((words >> std::ws).eof()) continue;
    double time_seconds = 0, duration_seconds = 0, value = 0;
    std::string kind;
    uint32_t worker = 0;
    if (!(words >> time_seconds >> kind >> worker >> duration_seconds >> value) || !(words >> std::ws).eof() ||
        std::min({time_seconds, duration_seconds, value}) < 0) {
      return reject_line("expected TIME_S KIND WORKER DURATION_S VALUE, without negative numbers");
    }
    if (worker >= scenario.workers.size())
      return reject_line(fmt::format("worker={} is not below --workers {}", worker, scenario.workers.size()));
    if (kind == "slow_cpu" && value < 1) return reject_line(fmt::format("slow_cpu has value={}, below 1", value));
    const Fault fault{.time = static_cast<TimeUs>(time_seconds * kSecond),
                      .kind = {},
                      .worker = worker,
                      .duration_us = static_cast<TimeUs>(duration_seconds * kSecond)};
    if (!add_fault(kind, fault, value, scenario)) return reject_line(fmt::format("kind={} is unknown", kind));
  }
  return absl::OkStatus();
}

}  // namespace handoff::simulation
