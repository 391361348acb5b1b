// The real worker state machine on a real connection to the scheduler, with a fake disk, fake tasks and fake transfers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <memory>

#include "connect_queue.h"
#include "discovery/scheduler_locator.h"
#include "fleet.h"
#include "net/connection.h"
#include "worker/worker.h"

namespace handoff {

// Not thread-safe: belongs to the thread that runs `io_context`.
class EmulatedWorker {
 public:
  EmulatedWorker(asio::io_context& io_context, ConnectQueue& connect_queue, Fleet& fleet, uint32_t index);

  // Stops for good, as a killed process does.
  void kill();
  // Stops for good without closing its connection, as a machine without power does.
  void silence() { member_.is_killed = true; }
  // Does what SIGTERM makes a worker do.
  void start_drain();

 private:
  struct Sandbox {
    std::shared_ptr<const pb::Assign> assign;
    bool is_running = false;
  };

  void deliver_event(worker::Event event);
  void start_connection();
  void handle_close();
  void receive_frame(std::string_view payload);
  // Applies effects until there are none, and sets the timer.
  void advance();
  void finish_attempt(worker::SandboxId id, pb::Outcome outcome);
  void finish_download(const ObjectId& id);

  void apply_effect(const worker::Connect&);
  void apply_effect(const worker::Disconnect&);
  void apply_effect(const worker::SendFrame& effect);
  void apply_effect(const worker::SaveIdentity&);
  void apply_effect(const worker::PrepareAttempt& effect);
  void apply_effect(const worker::StartAttempt& effect);
  void apply_effect(const worker::KillAttempt& effect);
  void apply_effect(const worker::GrantDisk& /*effect*/) {}
  void apply_effect(const worker::CollectOutputs& effect);
  void apply_effect(const worker::RemoveSandbox& effect);
  void apply_effect(const worker::StartDownload& effect);
  void apply_effect(const worker::OfferSources&) {}
  void apply_effect(const worker::JoinSwarm&) {}
  void apply_effect(const worker::StartProbe& effect);
  void apply_effect(const worker::SyncReplica& effect);
  void apply_effect(const worker::RenameReplica& effect);
  void apply_effect(const worker::DeleteReplicas& effect);
  void apply_effect(const worker::RemoveJobDirectory& effect);
  void apply_effect(const worker::ScanDisk&);
  void apply_effect(const worker::CheckEnvironment& effect) {
    deliver_event(worker::EnvironmentChanged{.check_index = effect.check_index});
  }
  void apply_effect(const worker::Log& effect);
  void apply_effect(const worker::Exit&);
  void apply_effect(const worker::SetLease& effect);
  // Fake tasks make no explicit puts, and fake replicas are never corrupt.
  void apply_effect(const worker::AcknowledgePut&) {}
  void apply_effect(const worker::VerifyReplica&) {}
  void apply_effect(const worker::RestoreReplica&) {}
  // No emulated job has a store or a results URL.
  void apply_effect(const worker::StoreCopy&) {}
  void apply_effect(const worker::DeleteStored&) {}
  void apply_effect(const worker::ExportResults&) {}
  void apply_effect(const worker::CancelOrder&) {}

  asio::io_context& io_context_;
  ConnectQueue& connect_queue_;
  Fleet& fleet_;
  Fleet::Member& member_;
  const std::string name_;
  worker::Worker state_machine_;
  SchedulerLocator locator_;
  std::shared_ptr<Connection> connection_;
  uint64_t disconnect_count_ = 0;
  asio::steady_timer timer_;
  std::optional<TimeUs> lease_deadline_us_;
  TimeUs timer_deadline_us_ = 0;  // 0 if the timer is not set.
  std::multimap<TimeUs, std::function<void()>> delayed_actions_;

  absl::flat_hash_map<worker::SandboxId, Sandbox> sandboxes_;
  absl::flat_hash_map<AttemptId, TimeUs> report_times_us_;
  absl::flat_hash_map<ObjectId, uint64_t> replica_sizes_;  // The fake disk.
  absl::flat_hash_map<ObjectId, worker::StartDownload> downloads_;
  TimeUs link_idle_at_us_ = 0;
  uint64_t received_bytes_ = 0;
};

}  // namespace handoff
