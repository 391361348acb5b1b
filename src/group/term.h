// One term of this member as the leader, shared by the member's thread and the scheduler's.
#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "group/leader_log.h"
#include "net/connection.h"

namespace handoff {

class Term : public std::enable_shared_from_this<Term> {
 public:
  using LogUpdate = std::function<void(LeaderLog&)>;
  // Runs the update on the member's thread, in order, unless `term` has ended by then.
  using UpdatePoster = std::function<void(std::shared_ptr<Term> term, LogUpdate update)>;

  Term(uint64_t synced_position, UpdatePoster post_update, uint64_t generation_id = 0)
      : synced_position_(synced_position), generation_id_(generation_id), post_update_(std::move(post_update)) {}

  // ---- For the scheduler's thread ----

  // Where this member's journal ended when the term began.
  uint64_t get_synced_position() const { return synced_position_; }
  uint64_t get_generation_id() const { return generation_id_; }
  // Runs the scheduler, and receives its new connections.
  asio::io_context& get_io_context() { return io_context_; }
  // Must be called before the io_context runs.
  void set_connection_handler(std::function<void(std::shared_ptr<Connection>)> handler) {
    connection_handler_ = std::move(handler);
  }
  // Continues the restored journal, which ends there and needs `graphs`. Called once. The journal fails when
  // the term ends.
  std::unique_ptr<JournalBackend> open_journal(GraphsByToken graphs, ProgressCallback on_progress);
  // As in JournalBackend. These two also work before open_journal, and one thread at a time may call them.
  uint64_t request_ticket(bool is_urgent);
  uint64_t get_confirmed_ticket() const;
  bool has_ended() const;

  // ---- For the member's thread ----

  // Only from a Listener's accept callback.
  void add_connection(Connection& connection);
  void report_progress(const LeaderProgress& progress, bool is_checkpoint_requested);
  void end();

 private:
  class Journal;

  const uint64_t synced_position_;
  const uint64_t generation_id_;
  const UpdatePoster post_update_;
  uint64_t last_ticket_ = 0;
  std::function<void(std::shared_ptr<Connection>)> connection_handler_;
  asio::io_context io_context_{1};
  // Without it, the io_context would stop whenever it has no connection and its timer has fired.
  asio::executor_work_guard<asio::io_context::executor_type> work_{io_context_.get_executor()};

  mutable std::mutex mutex_;  // Guards the remaining members.
  LeaderProgress progress_;
  bool is_checkpoint_requested_ = false;
  bool is_checkpoint_running_ = false;
  bool has_ended_ = false;
  bool is_journal_closed_ = false;
  ProgressCallback on_progress_;
  std::condition_variable state_changed_;
};

}  // namespace handoff
