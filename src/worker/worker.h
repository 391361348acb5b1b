// The worker's state machine.
#pragma once

#include <string>
#include <vector>

#include "worker/attempt_table.h"
#include "worker/config.h"
#include "worker/context.h"
#include "worker/effects.h"
#include "worker/events.h"
#include "worker/order_table.h"
#include "worker/replica_table.h"

namespace handoff::worker {

// Deterministic, without I/O, and not thread-safe. The host calls take_effects after construction, after each batch of
// events, and when the time reaches get_next_deadline(). `now_us` never decreases.
class Worker {
 public:
  Worker(Config config, const DirectoryState& directory, TimeUs now_us);
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;

  void handle_event(TimeUs now_us, Event event);

  // Runs the timers that are due, starts what can start, and returns the effects since the last call. The messages for
  // the scheduler form one frame.
  std::vector<Effect> take_effects(TimeUs now_us);

  // When take_effects is due if no event arrives. Valid after take_effects.
  TimeUs get_next_deadline() const;

  // The part of the disk limit that replicas, downloads and sandboxes do not occupy.
  uint64_t get_free_disk_bytes() const;
  // The part of that which attempts have reserved.
  uint64_t get_reserved_disk_bytes() const { return context_.disk.reserved_bytes; }
  // What the deletes that are in progress will add to the free bytes.
  uint64_t get_releasing_disk_bytes() const {
    return subtract_saturating(context_.config.disk_limit_bytes, context_.disk.get_retained_bytes()) -
           get_free_disk_bytes();
  }

 private:
  enum class SessionState : uint8_t { kDisconnected, kConnecting, kAwaitingWelcome, kWelcomed, kReady };
  enum class RunState : uint8_t { kRunning, kDraining, kShuttingDown, kExited };

  // worker.cc
  void advance_time(TimeUs now_us);
  void dispatch_event(FrameReceived event);
  void dispatch_event(IdentitySaved event);
  void dispatch_event(const ReplicaCorrupt& event);
  void dispatch_event(const ReplicasRecovered& event);
  void dispatch_event(JobDirectoryRemoved event);
  void dispatch_event(const DiskScanned& event);
  void dispatch_event(EnvironmentChanged event);
  void dispatch_event(DrainRequested event);
  void dispatch_event(TimeLimitChanged event);
  void dispatch_event(ProcessResumed event);
  void dispatch_event(const OrderFinished& event) { orders_.handle_event(event); }
  void dispatch_event(const ProbeFinished& event) { *context_.add_report()->mutable_probe_finished() = event.result; }
  void handle_message(pb::SchedulerMessage& message);
  void use_job(JobId job);
  void drop_job(JobId job);
  void remove_job_directories();
  void save_identity();
  bool is_cleanup_complete() const;
  bool is_busy() const { return !attempts_.is_empty() || orders_.has_awaited_orders(); }
  TimeUs get_idle_deadline() const;
  TimeUs get_disconnected_idle_deadline() const;
  TimeUs get_drain_start() const;
  // Returns Hello.lifetime_us.
  TimeUs get_lifetime() const;
  void start_drain(TimeUs timeout_us, const std::string& reason);
  void advance_drain();
  void report_drain();
  void start_shutdown(bool keeps_replicas);
  void exit_process(int exit_code, std::string message);

  // session.cc
  void dispatch_event(const Connected& event);
  void dispatch_event(Disconnected event);
  void dispatch_event(const StatisticsUpdated& event);
  void dispatch_event(DiskProbed event);
  bool is_disk_hung() const;
  void handle_welcome(const pb::Welcome& welcome, const pb::SchedulerFrame& frame);
  void handle_early_ack(const pb::HeartbeatAck& ack, uint64_t session_epoch);
  void handle_refusal(const pb::Refusal& refusal);
  void close_session(const std::string& reason);
  void advance_session();
  void send_early_heartbeat();
  void send_frame();
  uint64_t get_usable_disk_bytes() const;

  Context context_;
  ReplicaTable replicas_{context_};
  AttemptTable attempts_{context_, replicas_};
  OrderTable orders_{context_, replicas_};

  Identity identity_;
  Identity saved_identity_;  // As last passed to SaveIdentity.
  bool is_saving_identity_ = false;
  bool is_cluster_id_durable_ = false;
  TimeUs next_identity_save_us_ = 0;

  SessionState session_state_ = SessionState::kDisconnected;
  TimeUs session_deadline_us_ = 0;  // When to connect, or when to close the connection.
  TimeUs backoff_us_ = 0;
  uint64_t connect_count_ = 0;
  std::string last_close_reason_;
  uint64_t session_epoch_ = 0;
  TimeUs handshake_time_us_ = 0;  // When it sent its Hello, or the last heartbeat that was acknowledged before Welcome.
  TimeUs lease_us_ = 0;
  TimeUs heartbeat_interval_us_ = 0;
  TimeUs next_heartbeat_us_ = 0;
  TimeUs next_report_us_ = 0;     // Until then, a worker with a backlog holds its reports.
  TimeUs lease_deadline_us_ = 0;  // As the scheduler granted it.
  SetLease applied_lease_;
  bool is_cleaning_ = false;  // The cleanup of the last Welcome is incomplete.

  std::optional<EnvironmentChanged> unreported_environment_;
  StatisticsUpdated statistics_;
  TimeUs disk_probe_start_us_ = kNever;  // Of the probe that has not returned.
  uint64_t file_system_capacity_bytes_ = UINT64_MAX;
  uint64_t peak_usable_disk_bytes_ = 0;
  uint64_t orphan_count_ = 0;

  RunState run_state_ = RunState::kRunning;
  TimeUs started_at_us_ = 0;
  TimeUs last_busy_us_ = 0;
  TimeUs drain_kill_us_ = kNever;
  TimeUs drain_exit_us_ = kNever;
  bool was_drain_signaled_ = false;
};

}  // namespace handoff::worker
