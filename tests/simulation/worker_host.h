// One worker process: the production state machine, and simulated counterparts of src/runtime and src/store.
#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <memory>

#include "simulation/order_runner.h"
#include "simulation/replica_store.h"
#include "simulation/task_runner.h"
#include "simulation/worker_machine.h"
#include "worker/worker.h"

namespace handoff::simulation {

class WorkerHost {
 public:
  static constexpr TimeUs kConnectTimeoutUs = 10 * kSecond;  // The handshake timeout of src/net.

  explicit WorkerHost(WorkerMachine& machine);

  void deliver_event(worker::Event event);
  void stop_process(bool closes_socket);
  void reset_connection();
  void update_statistics();

  bool has_lease() const { return world.get_time() < lease_deadline_; }
  bool may_serve() const { return world.get_time() < serving_deadline_; }
  // A clock that runs only during leases, as the tasks do.
  TimeUs get_leased_time() const;

  // Call when the disk usage has grown.
  void check_disk_usage();
  // Call when the state machine has admitted a download or an attempt.
  void check_disk_admission();
  // Expects that the replicas that the last Welcome did not keep are gone.
  void check_cleanup(std::string_view activity);

  WorkerMachine& machine;
  World& world;
  const std::shared_ptr<Process> process;
  const uint64_t incarnation;
  ReplicaStore store;
  TaskRunner runner;
  int64_t requested_drain_count = 0;  // Its time limit, and the drain faults that reached this process.
  bool has_received_signal = false;

 private:
  void run_effects();
  void schedule_effects(TimeUs time);
  void receive_frame(const std::string& payload);

  void run_effect(const worker::Connect&);
  void run_effect(const worker::Disconnect&);
  void run_effect(const worker::SendFrame& effect);
  void run_effect(const worker::SaveIdentity& effect);
  void run_effect(const worker::SetLease& effect);
  void run_effect(const worker::StartProbe& effect);
  void run_effect(const worker::CheckEnvironment&) {}  // No simulated client requests the environment.
  void run_effect(const worker::Log& effect);
  void run_effect(const worker::Exit& effect);

  OrderRunner orders_{*this};
  worker::Worker state_machine_;
  Socket* socket_ = nullptr;
  bool keeps_replicas_ = false;  // As the Shutdown said.
  bool is_hello_next_ = false;
  absl::btree_set<TimeUs> timer_times_;
  TimeUs lease_deadline_ = 0;
  TimeUs serving_deadline_ = 0;
  TimeUs lease_update_time_ = 0;
  TimeUs leased_time_at_update_ = 0;
};

}  // namespace handoff::simulation
