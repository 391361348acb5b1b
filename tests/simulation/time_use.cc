#include "simulation/time_use.h"

#include "simulation/worker_host.h"

namespace handoff::simulation {

void TimeUse::add_sample(const World& world) {
  constexpr double kMinBusyShare = 0.9;
  const TimeUs start_time = std::max(std::exchange(sampled_at_, world.get_time()), world.scenario.jobs[0].submit_time);
  const double seconds = static_cast<double>(std::max<TimeUs>(0, sampled_at_ - start_time)) / kSecond;
  double alive_count = 0;
  double busy_count = 0;
  for (const auto& machine : world.workers) {
    const WorkerHost* host = machine->get_host();
    if (host == nullptr) continue;
    const double cpu_count = machine->settings.cpus;
    const double idle_count = std::max(0.0, cpu_count - static_cast<double>(machine->get_busy_cpu_count()));
    const bool is_downloading = host->store.get_admitted_bytes() > host->store.get_stored_bytes();
    (is_downloading ? tail_.download_seconds : tail_.other_seconds) += idle_count * seconds;
    alive_count += cpu_count;
    busy_count += cpu_count - idle_count;
  }
  alive_seconds_ += alive_count * seconds;
  if (busy_count == 0 || busy_count < kMinBusyShare * alive_count) return;
  before_tail_.download_seconds += std::exchange(tail_.download_seconds, 0);
  before_tail_.other_seconds += std::exchange(tail_.other_seconds, 0);
}

}  // namespace handoff::simulation
