// Drives the scheduler's state machine and carries out its effects.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>

#include "journal/journal_backend.h"
#include "scheduler/scheduler.h"
#include "server/connection_table.h"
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

// A turn handles the input of every readable connection, takes the effects once, and queues their record in the
// journal. Their frames are held until that record is durable, and until the journal has confirmed that no other
// scheduler has taken over. Not thread-safe: belongs to the thread that calls `run`.
class EventLoop final : private ConnectionHandler {
 public:
  // The journal calls `notify`, on any thread, when it has made progress.
  using JournalOpener = std::function<std::unique_ptr<JournalBackend>(std::function<void()> notify)>;

  // `scheduler` has been restored from the journal and started. The references must outlive the loop.
  EventLoop(asio::io_context& io_context, Scheduler& scheduler, const JournalOpener& open_journal, TimeUs lease_us,
            bool has_record_per_message = false);

  void add_connection(std::shared_ptr<Connection> connection) { connections_.add_connection(std::move(connection)); }

  // Runs the io_context until request_stop or a fatal error.
  absl::Status run();
  void request_stop() { is_stopping_ = true; }

  const EventLoopMetrics& get_metrics() const { return metrics_; }
  const JournalBackend& get_journal() const { return *journal_; }
  const ConnectionTable& get_connections() const { return connections_; }

 private:
  struct HeldEffects {
    uint64_t journal_position = 0;
    uint64_t ticket = 0;
    std::vector<OutgoingFrame> frames;
    std::vector<std::string> released_graphs;
  };

  void handle_worker_frame(ConnectionId id, const pb::WorkerFrame& frame) override;
  void handle_client_request(ConnectionId id, const pb::ClientRequest& request) override;
  void handle_graph(ConnectionId id, std::string token, std::string graph_bytes) override;
  void handle_disconnect(ConnectionId id) override;
  void finish_submit(ConnectionId id, const std::string& token, absl::StatusOr<std::shared_ptr<Job>> job);
  void run_tick();
  // Precedes every call of one of the scheduler's event handlers.
  void begin_event();

  void run_turn();
  // Deferred work does not count: it comes in short bursts at any load, and batched I/O would delay every reply.
  bool is_saturated() const { return connections_.has_backlog(); }
  void read_connections();
  // Returns the longest time for which input may have been unread.
  TimeUs get_read_delay_us() const { return get_time_us() - read_until_us_; }
  void flush_connections();
  void record_turn_times(TimeUs start_us, TimeUs effects_time_us);
  void apply_effects();
  void remove_garbage_if_due();
  void start_background_work(BackgroundWork work);
  void release_durable_effects();
  void release_effects(std::deque<HeldEffects>& queue);
  // Ignores the connections until next_turn_us_, and meanwhile sends the frames that become durable.
  void wait_for_next_turn();
  // Called on a journal thread.
  void notify_journal_progress();

  asio::io_context& io_context_;
  Scheduler& scheduler_;
  const TimeUs lease_us_;
  const bool has_record_per_message_;
  ConnectionTable connections_;
  asio::steady_timer tick_timer_;
  TimeUs next_tick_us_ = 0;
  std::deque<HeldEffects> held_effects_;
  std::deque<HeldEffects> held_heartbeat_acks_;  // They wait only for their ticket.
  absl::Status status_;
  bool is_stopping_ = false;
  bool has_removed_garbage_ = false;
  EventLoopMetrics metrics_;

  TurnPacer pacer_;
  bool has_starving_workers_ = false;
  bool has_deferred_work_ = false;
  TimeUs next_turn_us_ = 0;
  TimeUs backlog_budget_us_ = 0;
  TimeUs read_until_us_ = get_time_us();  // All input that arrived before this time has been read.
  TimeUs next_read_us_ = 0;               // Applies only while is_saturated. 0: input is unread.
  std::optional<TimeUs> first_event_us_;  // Set while the scheduler has handled events and has effects to take.

  std::mutex pause_mutex_;  // Guards the next two members.
  bool is_paused_ = false;
  bool has_journal_progress_ = false;
  std::condition_variable pause_interrupted_;

  // The members with threads come last, so that they stop first.
  const std::unique_ptr<JournalBackend> journal_;
  asio::thread_pool background_pool_;
  asio::thread_pool graph_pool_{4};
};

}  // namespace handoff
