#include "simulation/world.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "simulation/worker_machine.h"

namespace handoff::simulation {

World::World(const Scenario& scenario)
    : scenario(scenario),
      random(scenario.seed),
      network(events, random, scenario),
      observer(std::make_unique<Observer>()) {
  int64_t cpu_count = 0;
  for (const WorkerSettings& worker : scenario.workers) cpu_count += worker.cpus;
  timeline = TaskTimeline(cpu_count);
  for (uint32_t index = 0; index < scenario.workers.size(); ++index) {
    workers.push_back(std::make_unique<WorkerMachine>(*this, index));
  }
}

World::~World() = default;

WorkerMachine& World::get_worker(std::string_view address) {
  absl::string_view digits(address.data(), address.size());
  uint32_t index = 0;
  SIMULATION_EXPECT(absl::ConsumePrefix(&digits, "w") && absl::ConsumeSuffix(&digits, ":1") &&
                        absl::SimpleAtoi(digits, &index) && index < workers.size(),
                    "promise 6: address='{}' is not a worker's data port", address);
  return *workers[index];
}

void World::hash_bytes(std::string_view bytes) {
  history_hash = mix_bits(history_hash + get_time()) ^ std::hash<std::string_view>()(bytes);
}

std::string make_submit_token(uint32_t job_index) { return fmt::format("{:032}", job_index); }

uint32_t parse_submit_token(const std::string& token) { return std::stoul(token); }

}  // namespace handoff::simulation
