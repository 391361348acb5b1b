// The scheduler's machine: the production state machine, and simulated counterparts of src/server and src/journal.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "scheduler/scheduler.h"
#include "simulation/world.h"

namespace handoff::simulation {

// Real CPU time in the state machine, over all scheduler processes. It takes no simulated time.
struct SchedulerCpuTime {
  double turn_seconds = 0;
  double longest_turn_seconds = 0;
  double background_seconds = 0;
};

class SchedulerHost {
 public:
  explicit SchedulerHost(World& world);

  // Restores the state directory and starts a process after `delay_us`, unless one runs by then.
  void schedule_start(TimeUs delay_us);
  // Keeps a random prefix of the unsynced journal records.
  void stop_process(bool is_power_loss);
  // The next leader starts after `election_us`, with a random prefix of the unsynced records. The deposed one commits
  // nothing further. It may send the frames of those records at any time until their receiver learns of the new term.
  void depose_leader(TimeUs election_us);
  void pause_process(TimeUs duration_us);
  void delay_journal(TimeUs max_delay_us, TimeUs duration_us);
  void delay_reports(TimeUs max_delay_us, TimeUs duration_us);
  // The next process restores its jobs for up to `max_delay_us`, and Hello frames wait until twice that after its
  // start.
  void delay_next_restore(TimeUs max_delay_us) { max_restore_delay_us_ = max_delay_us; }

  // Handles `request` at once and discards the reply. No effect unless a process runs and has restored its jobs.
  void handle_local_request(const pb::ClientRequest& request);

  // Null while no process runs.
  const Scheduler* get_scheduler() const { return scheduler_.get(); }
  uint64_t get_journal_bytes() const { return journal_bytes_; }
  const SchedulerCpuTime& get_cpu_time() const { return cpu_time_; }
  void check_invariants() const;

 private:
  struct PendingTurn {
    Effects effects;
    SchedulerTurn turn;
  };

  struct WaitingHello {
    ConnectionId connection = 0;
    uint32_t worker = 0;
    TimeUs time = 0;
    pb::WorkerFrame frame;
    bool has_closed = false;
  };

  // scheduler_restore.cc.
  void start_restore(TimeUs max_delay_us);
  // Runs `action` at once unless a restore is in progress.
  void run_after_restore(Action action);
  void start_ticks();
  // Returns false, without an effect, if the Hello need not wait.
  bool queue_hello(ConnectionId connection, uint32_t worker, const pb::WorkerFrame& frame);
  // Answers a waiting Hello or a heartbeat that follows it, and renews the lease of a journaled session.
  void acknowledge_early(ConnectionId connection, TimeUs sent_at_us, bool is_heartbeat);

  // scheduler_host.cc.
  void start_process();
  // Makes a random prefix of the pending turns durable, and returns their frames.
  std::vector<OutgoingFrame> commit_random_prefix();
  void discard_process();
  void update_time();
  // Runs `action`. Returns its CPU time in seconds, or 0 unless Scenario::is_measured.
  double measure_cpu_time(const Action& action) const;
  void accept_socket(Socket& socket);
  void receive_worker_frame(ConnectionId connection, uint32_t worker, const std::string& payload);
  void handle_worker_frame(ConnectionId connection, uint32_t worker, const pb::WorkerFrame& frame);
  void handle_close(ConnectionId connection);
  // Runs `action` after the earlier entries of the backlog, or at once if there is no backlog.
  void queue_report(Action action);
  void receive_client_request(ConnectionId connection, const std::string& payload);
  void store_graph(ConnectionId connection, const std::string& token);
  // Runs `handler`, and ends the turn now or after further events.
  void handle_event(const std::function<void()>& handler);
  void forget_ignored_frames(const Effects& effects);
  void end_turn();
  void start_background_work(BackgroundWork work);
  void check_restore() const;
  void start_snapshot();
  void sync_journal();
  void make_turn_durable(PendingTurn& pending);
  void release_turns();
  void send_frame(OutgoingFrame frame);

  World& world_;
  const Scenario& scenario_;
  SchedulerCpuTime cpu_time_;
  double turn_cpu_seconds_ = 0;

  // The state directory.
  std::string snapshot_;
  uint64_t snapshot_position_ = 0;
  std::deque<std::string> records_;  // The durable ones after the snapshot.
  std::map<std::string, std::shared_ptr<const JobGraph>> graphs_;
  std::map<std::string, int> graph_reference_counts_;
  uint64_t journal_bytes_ = 0;
  TimeUs slow_journal_until_ = 0;
  TimeUs max_journal_delay_us_ = 0;
  TimeUs backlog_until_ = 0;
  TimeUs max_report_delay_us_ = 0;
  TimeUs max_restore_delay_us_ = 0;

  // The process.
  std::shared_ptr<Process> process_;
  std::unique_ptr<Scheduler> scheduler_;
  TimeUs clock_offset_us_ = 0;
  std::map<ConnectionId, Socket*> sockets_;
  std::map<ConnectionId, uint64_t> worker_ids_;
  std::set<ConnectionId> ignored_connections_;  // The scheduler has closed them.
  std::deque<Action> backlog_;
  std::optional<JournaledSessions> restoring_sessions_;  // Set during a slow restore.
  std::vector<Action> inputs_during_restore_;
  std::deque<WaitingHello> waiting_hellos_;
  TimeUs hello_backlog_until_ = 0;
  ConnectionId next_connection_ = 1;
  SchedulerTurn turn_;
  std::deque<PendingTurn> pending_turns_;
  uint64_t written_position_ = 0;
  uint64_t durable_position_ = 0;
  uint64_t idle_turn_count_ = 0;
  bool is_turn_end_scheduled_ = false;
  bool is_deferred_turn_scheduled_ = false;
  bool is_syncing_ = false;
  bool is_writing_snapshot_ = false;
};

}  // namespace handoff::simulation
