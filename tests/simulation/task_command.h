// What a simulated task does, as written in its command line.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "job/job_graph.h"
#include "protocol/ids.h"
#include "simulation/scenario.h"

namespace handoff::simulation {

// The arguments of bench/synthetic_task, and the options that only the simulator knows.
struct TaskCommand {
  TimeUs sleep_us = 0;          // --sleep-ms
  uint32_t fail_attempts = 0;   // --fail-attempts: attempts up to this number write other bytes and fail.
  uint32_t random_outputs = 0;  // --random-outputs: this many leading outputs differ between attempts.
  uint32_t put_count = 0;       // --put-count: this many leading outputs are stored with `handoff put`.
  uint32_t absent_percent = 0;  // --absent-percent: the chance that the bytes of an optional output make it absent.
  uint64_t memory_bytes = 0;    // --memory-gib: an attempt with less runs out of memory.
  std::vector<uint64_t> output_sizes;  // OUTPUT:BYTES, in declared order.
};

// Aborts if the command is not of the form PROGRAM NAME [OPTION VALUE]... OUTPUT:BYTES...
TaskCommand parse_task_command(const pb::TaskSpec& spec);
TaskCommand parse_task_command(const JobGraph& graph, TaskIndex task);

// What one successful attempt of each task costs, on a worker without slowdown.
struct JobCosts {
  std::vector<double> run_seconds;     // By task.
  std::vector<uint64_t> object_bytes;  // 0 for an input file that nothing reads.
  double sleep_share = 0;              // Of the sum of the run times.
};

JobCosts compute_costs(const JobGraph& graph, const HardwareSettings& hardware);

}  // namespace handoff::simulation
