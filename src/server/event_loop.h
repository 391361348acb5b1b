// Drives the scheduler's state machine and carries out its effects.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <deque>
#include <optional>

#include "journal/journal_backend.h"
#include "scheduler/scheduler.h"
#include "server/peer_channels.h"
#include "server/turn_pacer.h"

namespace handoff {

// Cumulative since the process started.
struct EventLoopMetrics {
  uint64_t turn_count = 0;
  uint64_t message_count = 0;
  TimeUs busy_time_us = 0;
  TimeUs cpu_time_us = 0;  // Of the loop's thread.
  TimeUs longest_turn_us = 0;
  TimeUs longest_turn_cpu_us = 0;  // Much less than longest_turn_us if the machine is overloaded.
  uint64_t stall_count = 0;        // Turns longer than 100 ms.
};

// A turn handles the input that the I/O threads have queued, takes the effects once, and queues their record in the
// journal. The I/O threads hold their frames until that record is durable, and until the journal has confirmed that no
// other scheduler has taken over. Not thread-safe: belongs to the thread that calls `run`.
class EventLoop final : private InputHandler {
 public:
  using JournalOpener = std::function<std::unique_ptr<JournalBackend>(ProgressCallback on_progress)>;

  // `scheduler` has been restored from the journal and started. The references must outlive the loop.
  EventLoop(asio::io_context& io_context, Scheduler& scheduler, PeerChannels& peers, const JournalOpener& open_journal,
            TimeUs lease_us, bool has_record_per_message = false);

  // Runs the io_context until request_stop or a fatal error.
  absl::Status run();
  void request_stop() { is_stopping_ = true; }

  const EventLoopMetrics& get_metrics() const { return metrics_; }
  const JournalBackend& get_journal() const { return *journal_; }
  const PeerChannels& get_peers() const { return peers_; }

 private:
  struct GraphRelease {
    JournalProgress required_progress;
    std::string token;
  };

  void handle_heartbeat(ConnectionId id, const pb::WorkerFrame& frame) override;
  void handle_worker_frame(ConnectionId id, const pb::WorkerFrame& frame) override;
  void handle_client_request(ConnectionId id, const pb::ClientRequest& request) override;
  void handle_graph(ConnectionId id, std::string token, std::string graph_bytes) override;
  void handle_disconnect(ConnectionId id) override;
  void finish_submit(ConnectionId id, const std::string& token, absl::StatusOr<std::shared_ptr<Job>> job);
  void run_tick();
  // Precedes every call of one of the scheduler's event handlers.
  void begin_event();

  void run_turn();
  void take_inputs();
  void record_turn_times(TimeUs start_us, TimeUs effects_time_us);
  void apply_effects();
  void remove_garbage_if_due();
  void start_background_work(BackgroundWork work);
  void release_graphs();

  asio::io_context& io_context_;
  Scheduler& scheduler_;
  PeerChannels& peers_;
  const TimeUs lease_us_;
  const bool has_record_per_message_;
  asio::steady_timer tick_timer_;
  TimeUs next_tick_us_ = 0;
  std::deque<GraphRelease> graph_releases_;
  absl::Status status_;
  bool is_stopping_ = false;
  bool has_removed_garbage_ = false;
  EventLoopMetrics metrics_;

  TurnPacer pacer_;
  bool has_starving_workers_ = false;
  bool has_deferred_work_ = false;
  TimeUs next_turn_us_ = 0;
  TimeUs backlog_budget_us_ = 0;
  uint64_t paced_message_count_ = 0;      // The messages of this turn, without heartbeats.
  TimeUs read_time_us_ = get_time_us();   // All input that arrived before this time has been taken from the inbox.
  std::optional<TimeUs> first_event_us_;  // Set while the scheduler has handled events and has effects to take.

  // The members with threads come last, so that they stop first.
  const std::unique_ptr<JournalBackend> journal_;
  asio::thread_pool background_pool_;
  asio::thread_pool graph_pool_{4};
};

}  // namespace handoff
