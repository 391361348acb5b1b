// The state that all simulated machines share.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "simulation/event_queue.h"
#include "simulation/network.h"
#include "simulation/object_store.h"
#include "simulation/observer.h"
#include "simulation/random.h"
#include "simulation/scenario.h"
#include "simulation/task_timeline.h"
#include "simulation/violation.h"

namespace handoff::simulation {

class WorkerMachine;

struct World {
  explicit World(const Scenario& scenario);
  ~World();

  TimeUs get_time() const { return events.get_time(); }
  TimeUs draw_duration(TimeUs base_us) { return random.draw_jittered(base_us, scenario.hardware.max_jitter_factor); }
  // Expects that `address` is the data port of a worker, so no object byte can pass through the scheduler.
  WorkerMachine& get_worker(std::string_view address);
  // Adds a frame or a journal record to history_hash.
  void hash_bytes(std::string_view bytes);

  const Scenario& scenario;
  EventQueue events;
  Random random;
  Network network;
  ObjectStore object_store{*this};
  std::vector<std::unique_ptr<WorkerMachine>> workers;
  std::unique_ptr<Observer> observer;
  std::map<uint32_t, std::shared_ptr<const JobGraph>> takeover_graphs;  // By job index; submitted instead of its graph.
  TaskTimeline timeline;
  uint64_t history_hash = 0;  // Equal in two runs only if they behaved identically.
};

// The token with which the job at `job_index` in Scenario::jobs is submitted, and the inverse.
std::string make_submit_token(uint32_t job_index);
uint32_t parse_submit_token(const std::string& token);

}  // namespace handoff::simulation

// Prints a line of the trace. The arguments after `source` are a format string and its values.
#define SIMULATION_TRACE(world, source, ...)                                                             \
  do {                                                                                                   \
    if ((world).scenario.is_traced) [[unlikely]] {                                                       \
      ::fmt::print("{:11.6f} {:<9} {}\n", (world).get_time() / 1e6, source, ::fmt::format(__VA_ARGS__)); \
    }                                                                                                    \
  } while (false)
