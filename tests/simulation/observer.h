// The points at which the simulated machines report what really happened.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/client.pb.h"
#include "protocol/worker.pb.h"
#include "scheduler/core/effects.h"
#include "simulation/scenario.h"

namespace handoff::simulation {

struct ReceivedFrame {
  uint64_t worker_id = 0;
  ConnectionId connection = 0;
  TimeUs time = 0;  // When the scheduler handled it.
  pb::WorkerFrame frame;
};

// One pass of the scheduler's loop.
struct SchedulerTurn {
  TimeUs time = 0;  // Of its end.
  // The scheduler has made each decision of the turn between these two times.
  TimeUs first_event_time = 0;
  TimeUs last_event_time = 0;
  std::vector<ReceivedFrame> received_frames;    // Without refused Hellos.
  std::vector<ConnectionId> closed_connections;  // By either end.
  std::string journal_batch;
  std::vector<std::pair<uint64_t, pb::SchedulerFrame>> sent_frames;  // By worker_id, whether or not they arrive.
};

// `worker` is an index into Scenario::workers. The default implementation checks nothing.
class Observer {
 public:
  virtual ~Observer() = default;

  // Turns are reported in order, once their journal record is durable. A turn that a crash loses is not reported.
  virtual void observe_turn(const SchedulerTurn&) {}
  // The scheduler handles a frame. Unlike its turn, this is reported at once.
  virtual void observe_contact(uint32_t /*worker*/) {}
  virtual void observe_fault(const Fault&) {}

  // `inputs` are the bytes in the sandbox, one per input path.
  virtual void observe_attempt_start(uint32_t /*worker*/, const pb::Assign&,
                                     const std::vector<ObjectContent>& /*inputs*/) {}
  virtual void observe_put_return(const AttemptId&, uint32_t /*output_index*/, const ObjectContent&) {}
  // The attempt's processes are gone. `exit_code` is absent if they were killed.
  virtual void observe_attempt_exit(const AttemptId&, std::optional<int> /*exit_code*/) {}
  virtual void observe_disk_error(const AttemptId&) {}
  // A running worker has synced a replica.
  virtual void observe_sync(const ObjectId&, const ObjectContent&) {}
  virtual void observe_outputs(const AttemptId&, const std::vector<ObjectContent>&) {}
  // The worker's tasks run, and its data port serves, until `deadline`.
  virtual void observe_lease(uint32_t /*worker*/, TimeUs /*deadline*/) {}
  virtual void observe_worker_exit(uint32_t /*worker*/) {}
  virtual void observe_delete(uint32_t /*worker*/, const ObjectId&) {}

  // A stored copy or an exported result has become visible at `url`.
  virtual void observe_store_write(uint32_t /*worker*/, const std::string& /*url*/, const ObjectContent&) {}
  virtual void observe_store_delete(uint32_t /*worker*/, const std::string& /*url*/) {}
  // An export has written its receipt.
  virtual void observe_export(uint32_t /*worker*/, const pb::ExportResults&) {}

  // `job_index` is an index into Scenario::jobs.
  virtual void observe_job_status(uint32_t /*job_index*/, const pb::JobStatus&) {}
  // A submit that was first sent at `request_time` is refused for the size of its input files.
  virtual void observe_refused_submit(uint32_t /*job_index*/, TimeUs /*request_time*/) {}
  // At the deadline, the job still waits for the space to keep two copies, and is about to be cancelled.
  virtual void observe_space_wait(JobId) {}
  // Returns for how many absence timeouts the job may have had to wait, because a fault has replaced the directory of
  // an awaited worker or damaged a stored copy of an irreplaceable object.
  virtual int64_t count_allowed_absence_timeouts() const { return 0; }
  // The collector has synced a result.
  virtual void observe_result(const ObjectId&, const ObjectContent&) {}
};

}  // namespace handoff::simulation
