// The points at which the simulated machines report what really happened.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/client.pb.h"
#include "protocol/worker.pb.h"
#include "simulation/scenario.h"

namespace handoff::simulation {

// One pass of the scheduler's loop. Frames are paired with the worker_id of their connection.
struct SchedulerTurn {
  TimeUs time = 0;
  TimeUs first_frame_time = 0;
  std::vector<std::pair<uint64_t, pb::WorkerFrame>> received_frames;
  std::string journal_batch;
  std::vector<std::pair<uint64_t, pb::SchedulerFrame>> sent_frames;  // Whether or not they arrive.
};

// `worker` is an index into Scenario::workers. The default implementation checks nothing.
class Observer {
 public:
  virtual ~Observer() = default;

  // Turns are reported in order, once their journal record is durable. A turn that a crash loses is not reported.
  virtual void observe_turn(const SchedulerTurn&) {}
  virtual void observe_fault(const Fault&) {}

  // `inputs` are the bytes in the sandbox, one per input path.
  virtual void observe_attempt_start(uint32_t /*worker*/, const pb::Assign&,
                                     const std::vector<ObjectContent>& /*inputs*/) {}
  virtual void observe_put_return(const AttemptId&, uint32_t /*output_index*/, const ObjectContent&) {}
  // The attempt's processes are gone. `exit_code` is absent if they were killed.
  virtual void observe_attempt_exit(const AttemptId&, std::optional<int> /*exit_code*/) {}
  virtual void observe_disk_error(const AttemptId&) {}
  virtual void observe_outputs(const AttemptId&, const std::vector<ObjectContent>&) {}
  // The worker's tasks run, and its data port serves, until `deadline`.
  virtual void observe_lease(uint32_t /*worker*/, TimeUs /*deadline*/) {}
  virtual void observe_worker_exit(uint32_t /*worker*/) {}
  virtual void observe_delete(uint32_t /*worker*/, const ObjectId&) {}

  // `job_index` is an index into Scenario::jobs.
  virtual void observe_job_status(uint32_t /*job_index*/, const pb::JobStatus&) {}
  // The collector has synced a result.
  virtual void observe_result(const ObjectId&, const ObjectContent&) {}
};

}  // namespace handoff::simulation
