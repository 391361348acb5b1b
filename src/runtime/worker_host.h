// The event loop of the worker process: it drives the state machine and carries out its effects.
#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <memory>
#include <optional>
#include <thread>

#include "base/signal_filter.h"
#include "discovery/scheduler_locator.h"
#include "net/access_file.h"
#include "net/connection.h"
#include "runtime/attempt_host.h"
#include "runtime/order_host.h"
#include "runtime/time_limit_follower.h"
#include "runtime/worker_main.h"
#include "store/worker_directory.h"
#include "worker/worker.h"

namespace handoff::worker {

// What run_worker acquires before the process starts threads.
struct WorkerResources {
  Access access;
  WorkerDirectory directory;
  std::unique_ptr<ReplicaStore> store;
  std::shared_ptr<Storage> storage;  // Outside the cluster.
  DirectoryState directory_state;
  Config config;
  ResourceUnits resource_units;
  DataPortOptions data_port_options;
  std::optional<Address> advertised_address;
  bool skip_sync = false;
  bool follows_time_limit = false;
  uint64_t log_capacity_bytes = 0;
  FileDescriptor signals;  // A signalfd for SIGIO and the signals that start a drain.
  std::unique_ptr<Supervisor> supervisor;
  std::unique_ptr<ProcessLauncher> launcher;
};

class WorkerHost {
 public:
  explicit WorkerHost(WorkerResources& resources);
  // Kills the tasks and joins the threads.
  ~WorkerHost();

  // Runs the worker until it exits, and returns the exit code.
  absl::StatusOr<int> run_until_exit();

 private:
  void handle_event(Event event);
  // Returns the time for a call of the state machine, after telling it of a stop of this process.
  TimeUs read_worker_time();
  void schedule_effects();
  void apply_effects();
  void apply_effect(const Connect& effect);
  void apply_effect(const Disconnect& effect);
  void apply_effect(const SendFrame& effect);
  void apply_effect(const SaveIdentity& effect);
  void apply_effect(const SetLease& effect);
  void apply_effect(const Log& effect);
  void apply_effect(const Exit& effect);
  void handle_frame(std::string_view frame);
  void handle_close(const absl::Status& cause);
  std::string get_data_address();
  void wait_for_signals();

  WorkerResources& resources_;
  const TlsContext tls_;
  Worker worker_;
  EventLoop loop_;
  ReplicaHost replicas_;
  OrderHost orders_;
  std::optional<AttemptHost> attempts_;
  SchedulerLocator locator_;
  Address scheduler_address_;
  std::shared_ptr<Connection> connection_;
  std::string last_connection_error_;
  asio::posix::stream_descriptor signals_;
  SignalFilter signal_filter_;
  asio::posix::stream_descriptor supervisor_socket_;
  std::optional<TimeLimitFollower> time_limit_follower_;
  asio::steady_timer timer_;
  TimeUs timer_deadline_us_ = kNever;
  bool are_effects_scheduled_ = false;
  int exit_code_ = 0;
  std::jthread disk_probe_;
};

}  // namespace handoff::worker
