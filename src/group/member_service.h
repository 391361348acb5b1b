// Runs a Member on a thread of its own, with the listener, etcd and the journal copy.
#pragma once

#include <asio/signal_set.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <map>
#include <optional>
#include <thread>

#include "discovery/member_watcher.h"
#include "group/copy_writer.h"
#include "group/etcd_consensus.h"
#include "group/etcd_program.h"
#include "group/exit_watchdog.h"
#include "group/member.h"
#include "group/status_publisher.h"
#include "group/term.h"
#include "group/thread_progress.h"
#include "net/listener.h"

namespace handoff {

struct MemberOptions {
  Access access;
  size_t index = 0;  // In access.schedulers.
  Address listen_address;
  std::filesystem::path state_directory;  // The caller has locked it.
  TimeUs fsync_delay_us = 0;              // For benchmarks; see ServerOptions.
  JournalConfirmation confirmation;
};

// The public calls are thread-safe. The member stops on SIGTERM, on SIGINT, after a failure and on destruction.
class MemberService final : private MemberHost {
 public:
  static constexpr TimeUs kHeartbeatIntervalUs = 250 * kMillisecond;

  // The caller is the scheduler's thread. It counts as hung while ThreadProgress finds no progress.
  static absl::StatusOr<std::unique_ptr<MemberService>> start(MemberOptions options);
  ~MemberService() override;

  // Blocks until this member leads, and calls `run_idle_work` first and then periodically. Returns null once the member
  // has stopped on a signal, and an error after a failure.
  absl::StatusOr<std::shared_ptr<Term>> wait_for_term(const std::function<void()>& run_idle_work);
  // For the scheduler's thread, every kHeartbeatIntervalUs of a term.
  void report_heartbeat() { ++heartbeat_count_; }
  void set_event_loop_running(bool is_running) { is_event_loop_running_ = is_running; }
  // The process exits soon, even if a thread is blocked.
  void report_failure(const absl::Status& cause) override;
  void report_damaged_graph(std::string token);
  // Blocks on the network. Returns the first intact copy that another member has, current or not.
  std::optional<std::string> fetch_graph_from_peers(const std::string& token) const;
  // As this member sees them.
  std::vector<pb::SchedulerStatus> list_members() const;
  // Adds the URL to this member's status.
  void set_dashboard_url(std::string url);

 private:
  MemberService(MemberOptions options, EtcdProgram etcd_program, std::unique_ptr<JournalCopy> copy);

  void run();
  void handle_tick();
  pb::MemberStatus add_dashboard_url(pb::MemberStatus status) const;
  void handle_peer_change(size_t index);
  void accept_connection(std::shared_ptr<Connection> connection);
  void handle_member_request(Connection* key, std::string_view frame);
  void serve_graph(std::shared_ptr<Connection> connection, const std::string& token);
  void post_log_update(std::shared_ptr<Term> term, Term::LogUpdate update);

  TimeUs get_time() const override { return get_time_us(); }
  uint64_t generate_id() override;
  std::unique_ptr<Consensus> start_consensus(const pb::Generation& generation, bool is_founder) override;
  void queue_copy_command(CopyCommand command) override { writer_.queue_command(std::move(command)); }
  void publish_status(const pb::MemberStatus& status) override { publisher_.publish_status(add_dashboard_url(status)); }
  void begin_term(uint64_t position) override;
  void report_term_progress(const LeaderProgress& progress, bool is_checkpoint_requested) override;
  void end_term() override;

  ExitWatchdog watchdog_{2 * Member::kDiskTimeoutUs};  // First, so that it covers the destruction of the others.
  const MemberOptions options_;
  const EtcdProgram etcd_program_;
  const TlsContext tls_;
  asio::io_context io_context_{1};
  clockid_t scheduler_cpu_clock_ = 0;
  std::atomic<uint64_t> heartbeat_count_ = 0;
  std::atomic<bool> is_event_loop_running_ = false;
  std::atomic<bool> has_copy_step_ = false;

  mutable std::mutex mutex_;    // Guards the next four members.
  std::shared_ptr<Term> term_;  // The member's thread writes it, and so reads it without the lock.
  TimeUs members_time_us_ = 0;
  std::vector<pb::SchedulerStatus> members_;
  bool has_stopped_ = false;
  absl::Status failure_;
  std::condition_variable state_changed_;

  // These belong to the member's thread.
  asio::signal_set signals_;
  std::shared_ptr<Listener> listener_;
  std::map<Connection*, std::shared_ptr<Connection>>
      new_connections_;  // Until their MemberRequest, or until they have a graph.
  StatusPublisher publisher_;
  std::string dashboard_url_;
  MemberWatcher watcher_;
  std::array<std::string, kGroupSize> logged_errors_;
  std::unique_ptr<Member> member_;
  EtcdConsensus* etcd_ = nullptr;  // Valid while member_ is in a generation.
  uint64_t generation_id_ = 0;     // Of the latest consensus.
  ThreadProgress scheduler_progress_;
  bool is_log_advance_posted_ = false;
  PeriodicTimer tick_timer_;

  asio::thread_pool graph_reader_{1};
  CopyWriter writer_;
  std::jthread thread_;
};

}  // namespace handoff
