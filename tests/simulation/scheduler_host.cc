#include "simulation/scheduler_host.h"

#include <ctime>

#include "base/checksum.h"
#include "simulation/journal_reader.h"
#include "simulation/policies.h"
#include "simulation/protection_mode.h"
#include "simulation/restore_checks.h"

namespace handoff::simulation {
namespace {

constexpr std::string_view kName = "scheduler";
constexpr TimeUs kDeferredTurnDelayUs = kMillisecond;
constexpr uint64_t kMaxIdleTurnCount = 5000;

void expect_ok(const absl::Status& status, std::string_view operation) {
  SIMULATION_EXPECT(status.ok(), "Scheduler::{} failed: {}", operation, status.ToString());
}

pb::SchedulerFrame parse_frame(const OutgoingFrame& frame) {
  pb::SchedulerFrame message;
  SIMULATION_EXPECT(message.ParseFromString(frame.payload), "a frame for connection={} does not parse",
                    frame.connection);
  return message;
}

double get_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

}  // namespace

SchedulerHost::SchedulerHost(World& world) : world_(world), scenario_(world.scenario) {}

void SchedulerHost::schedule_start(TimeUs delay_us) {
  world_.events.schedule_action(delay_us, [this] {
    if (!scheduler_) start_process();
  });
}

void SchedulerHost::start_process() {
  SIMULATION_TRACE(world_, kName, "starts with snapshot_position={} record_count={}", snapshot_position_,
                   records_.size());
  process_ = std::make_shared<Process>(world_.events);
  SchedulerOptions options = scenario_.scheduler_options;
  options.protection_mode = get_protection_mode(scenario_);
  options.make_policy = make_policy_factory(world_);
  scheduler_ = std::make_unique<Scheduler>(options);
  // A reboot resets the monotonic clock.
  clock_offset_us_ = world_.random.draw_log_uniform(kSecond, 100000 * kSecond) - world_.get_time();
  if (snapshot_position_ > 0) {
    expect_ok(scheduler_->restore_snapshot(snapshot_, snapshot_position_), "restore_snapshot");
  }
  for (const std::string& record : records_) expect_ok(scheduler_->replay_batch(record), "replay_batch");
  written_position_ = durable_position_ = snapshot_position_ + records_.size();
  is_turn_end_scheduled_ = is_deferred_turn_scheduled_ = is_syncing_ = is_writing_snapshot_ = false;

  auto stored_graphs = std::exchange(graphs_, {});
  graph_reference_counts_.clear();
  const auto load_graph = [&](const std::string& token) -> absl::StatusOr<std::shared_ptr<const JobGraph>> {
    if (!stored_graphs.contains(token)) return absl::NotFoundError("no stored graph has token=" + token);
    graph_reference_counts_[token] = 1;
    return graphs_[token] = stored_graphs.at(token);
  };
  const auto start = [&] { expect_ok(scheduler_->start(world_.random.draw_bits() | 1, load_graph), "start"); };
  const TimeUs max_restore_delay_us = std::exchange(max_restore_delay_us_, 0);
  if (max_restore_delay_us == 0) {
    handle_event(start);
  } else {
    restoring_sessions_ = scheduler_->copy_sessions();
    update_time();
    start();
  }
  if (scenario_.invariant_check_period > 0) check_invariants();
  world_.network.listen(process_, [this](Socket& socket) { accept_socket(socket); });
  restoring_sessions_ ? start_restore(max_restore_delay_us) : start_ticks();
}

void SchedulerHost::stop_process(bool is_power_loss) {
  if (!scheduler_) return;
  commit_random_prefix();
  if (!is_power_loss) {
    for (const auto& [connection, socket] : sockets_) socket->close();
  }
  discard_process();
}

void SchedulerHost::depose_leader(TimeUs election_us) {
  schedule_start(election_us);
  if (!scheduler_) return;
  const TimeUs max_notice_delay_us = scenario_.scheduler_options.lease_us / 2;
  const TimeUs send_delay_us = world_.random.draw_integer(0, election_us + max_notice_delay_us);
  for (OutgoingFrame& frame : commit_random_prefix()) {
    if (frame.payload.empty() || !sockets_.contains(frame.connection)) continue;
    world_.events.schedule_action(send_delay_us, [socket = sockets_.at(frame.connection),
                                                  payload = std::move(frame.payload)] { socket->send_frame(payload); });
  }
  for (const auto& [connection, socket] : sockets_) {
    world_.events.schedule_action(election_us + world_.random.draw_integer(0, max_notice_delay_us),
                                  std::bind_front(&Socket::reset, socket));
    socket->ignore_input();
  }
  discard_process();
}

std::vector<OutgoingFrame> SchedulerHost::commit_random_prefix() {
  const uint64_t last_kept_position = world_.random.draw_integer(durable_position_, written_position_);
  std::vector<OutgoingFrame> frames;
  for (PendingTurn& pending : pending_turns_) {
    if (pending.effects.journal_position > last_kept_position) break;
    make_turn_durable(pending);
    std::ranges::move(pending.effects.frames, std::back_inserter(frames));
  }
  return frames;
}

void SchedulerHost::discard_process() {
  process_->mark_exited();
  scheduler_.reset();
  sockets_.clear();
  backlog_.clear();
  restoring_sessions_.reset();
  inputs_during_restore_.clear();
  waiting_hellos_.clear();
  hello_backlog_until_ = 0;
  pending_turns_.clear();
  turn_ = {};
}

void SchedulerHost::pause_process(TimeUs duration_us) {
  if (scheduler_) process_->pause_for(duration_us);
}

void SchedulerHost::delay_journal(TimeUs max_delay_us, TimeUs duration_us) {
  max_journal_delay_us_ = max_delay_us;
  slow_journal_until_ = world_.get_time() + duration_us;
}

void SchedulerHost::delay_reports(TimeUs max_delay_us, TimeUs duration_us) {
  max_report_delay_us_ = max_delay_us;
  backlog_until_ = world_.get_time() + duration_us;
}

void SchedulerHost::handle_local_request(const pb::ClientRequest& request) {
  if (scheduler_ && process_->is_running() && !restoring_sessions_)
    handle_event([&] { scheduler_->handle_client_request(next_connection_++, request); });
}

void SchedulerHost::check_invariants() const { expect_ok(scheduler_->check_invariants(), "check_invariants"); }

void SchedulerHost::update_time() {
  scheduler_->set_time(world_.get_time() + clock_offset_us_, world_.get_time() / kMillisecond);
}

double SchedulerHost::measure_cpu_time(const Action& action) const {
  const double start_seconds = scenario_.is_measured ? get_thread_cpu_seconds() : 0;
  action();
  return scenario_.is_measured ? get_thread_cpu_seconds() - start_seconds : 0;
}

void SchedulerHost::accept_socket(Socket& socket) {
  const ConnectionId connection = next_connection_++;
  sockets_[connection] = &socket;
  socket.on_frame = [this, connection, node = socket.get_peer_node()](const std::string& payload) {
    if (node == kClientNode) return run_after_restore([=, this] { receive_client_request(connection, payload); });
    receive_worker_frame(connection, node - kFirstWorkerNode, payload);
  };
  socket.on_close = [this, connection, node = socket.get_peer_node()] {
    if (node == kClientNode) return run_after_restore([=, this] { handle_close(connection); });
    for (WaitingHello& hello : waiting_hellos_) hello.has_closed |= hello.connection == connection;
    run_after_restore([=, this] { queue_report([=, this] { handle_close(connection); }); });
  };
}

void SchedulerHost::handle_close(ConnectionId connection) {
  if (ignored_connections_.contains(connection)) return;
  SIMULATION_TRACE(world_, kName, "connection={} is closed", connection);
  sockets_.erase(connection);
  turn_.closed_connections.push_back(connection);
  handle_event([&] { scheduler_->handle_disconnect(connection); });
}

void SchedulerHost::queue_report(Action action) {
  const bool is_saturated = world_.get_time() < backlog_until_;
  if (!is_saturated && backlog_.empty()) return action();
  backlog_.push_back(std::move(action));
  process_->schedule_action(is_saturated ? world_.random.draw_integer(0, max_report_delay_us_) : 0, [this] {
    const Action oldest_action = std::move(backlog_.front());
    backlog_.pop_front();
    oldest_action();
  });
}

void SchedulerHost::receive_worker_frame(ConnectionId connection, uint32_t worker, const std::string& payload) {
  pb::WorkerFrame frame;
  SIMULATION_EXPECT(frame.ParseFromString(payload), "the scheduler cannot parse a frame of w{}", worker);
  // Once the scheduler has a Hello, it ignores the heartbeats that precede the Welcome.
  if (frame.session_epoch() == 0 && frame.messages(0).has_heartbeat())
    return acknowledge_early(connection, frame.messages(0).heartbeat().sent_at_us(), /*is_heartbeat=*/true);
  if (frame.messages(0).has_hello() && queue_hello(connection, worker, frame)) return;
  if (restoring_sessions_) return run_after_restore([=, this] { receive_worker_frame(connection, worker, payload); });
  if (frame.messages(0).has_hello() || (world_.get_time() >= backlog_until_ && backlog_.empty())) {
    return handle_worker_frame(connection, worker, frame);
  }
  if (frame.messages(0).has_heartbeat()) {
    pb::WorkerFrame heartbeat_frame = frame;
    heartbeat_frame.mutable_messages()->DeleteSubrange(1, frame.messages_size() - 1);
    frame.mutable_messages()->DeleteSubrange(0, 1);
    handle_worker_frame(connection, worker, heartbeat_frame);
  }
  if (frame.messages_size() > 0) queue_report([=, this] { handle_worker_frame(connection, worker, frame); });
}

void SchedulerHost::handle_worker_frame(ConnectionId connection, uint32_t worker, const pb::WorkerFrame& frame) {
  if (ignored_connections_.contains(connection)) return;
  SIMULATION_TRACE(world_, kName, "<- w{} connection={} {}", worker, connection, frame.ShortDebugString());
  world_.observer->observe_contact(worker);
  if (frame.messages(0).has_hello()) worker_ids_[connection] = frame.messages(0).hello().worker_id();
  if (scenario_.is_checked && !frame.messages(0).has_worker_exited())
    turn_.received_frames.push_back({worker_ids_.at(connection), connection, world_.get_time(), frame});
  handle_event([&] { scheduler_->handle_worker_frame(connection, frame); });
}

void SchedulerHost::receive_client_request(ConnectionId connection, const std::string& payload) {
  if (ignored_connections_.contains(connection)) return;
  pb::ClientRequest request;
  SIMULATION_EXPECT(request.ParseFromString(payload), "the scheduler cannot parse a client's request");
  SIMULATION_TRACE(world_, kName, "<- client connection={} {}", connection, request.ShortDebugString());
  if (request.has_submit()) return store_graph(connection, request.submit().token());
  handle_event([&] { scheduler_->handle_client_request(connection, request); });
}

void SchedulerHost::store_graph(ConnectionId connection, const std::string& token) {
  process_->schedule_action(world_.draw_duration(scenario_.hardware.background_work_us), [this, connection, token] {
    const uint32_t index = parse_submit_token(token);
    const auto graph = graphs_[token] =
        scenario_.jobs[index].predecessor_index ? world_.takeover_graphs.at(index) : scenario_.jobs[index].graph;
    ++graph_reference_counts_[token];
    decltype(prepare_job(graph)) job;
    cpu_time_.background_seconds += measure_cpu_time([&] { job = prepare_job(graph); });
    handle_event([&] {
      scheduler_->handle_submit(connection, token, std::move(job));
      if (!sockets_.contains(connection)) scheduler_->handle_disconnect(connection);
    });
  });
}

void SchedulerHost::handle_event(const std::function<void()>& handler) {
  update_time();
  turn_cpu_seconds_ += measure_cpu_time(handler);
  turn_.last_event_time = world_.get_time();
  if (is_turn_end_scheduled_) return;
  turn_.first_event_time = world_.get_time();
  if (!world_.random.draw_bool(scenario_.event_batching_probability)) return end_turn();
  is_turn_end_scheduled_ = true;
  process_->schedule_action(world_.random.draw_integer(0, scenario_.max_batching_delay_us), [this] {
    is_turn_end_scheduled_ = false;
    end_turn();
  });
}

// The scheduler acknowledges each heartbeat until it closes the connection, and ignores the frames after that.
void SchedulerHost::forget_ignored_frames(const Effects& effects) {
  for (const OutgoingFrame& closing : effects.frames) {
    if (!closing.close) continue;
    auto ack_count = std::ranges::count(effects.heartbeat_acks, closing.connection, &OutgoingFrame::connection);
    std::erase_if(turn_.received_frames, [&](const ReceivedFrame& received) {
      if (received.connection != closing.connection) return false;
      ack_count -= received.frame.messages(0).has_heartbeat() ? 1 : 0;
      return ack_count < 0;
    });
  }
}

void SchedulerHost::end_turn() {
  Effects effects;
  turn_cpu_seconds_ += measure_cpu_time([&] { effects = scheduler_->take_effects(); });
  cpu_time_.turn_seconds += turn_cpu_seconds_;
  cpu_time_.longest_turn_seconds = std::max(cpu_time_.longest_turn_seconds, std::exchange(turn_cpu_seconds_, 0));
  SIMULATION_EXPECT(effects.fatal_error.empty(), "the scheduler stops: {}", effects.fatal_error);
  for (const std::string& line : effects.log_lines) SIMULATION_TRACE(world_, kName, "log: {}", line);
  for (BackgroundWork& work : effects.background_work) start_background_work(std::move(work));
  forget_ignored_frames(effects);
  for (OutgoingFrame& frame : effects.heartbeat_acks) send_frame(std::move(frame));
  if (!effects.journal_batch.empty()) {
    SIMULATION_EXPECT(effects.journal_position == ++written_position_, "journal_position={} is not the expected {}",
                      effects.journal_position, written_position_);
    SIMULATION_TRACE(world_, kName, "record {}: {}", written_position_, describe_batch(effects.journal_batch));
    world_.hash_bytes(effects.journal_batch);
    journal_bytes_ += effects.journal_batch.size();
    if (scheduler_->is_snapshot_due() || world_.random.draw_bool(scenario_.snapshot_probability)) start_snapshot();
  }
  if (scenario_.invariant_check_period > 0 && (!effects.journal_batch.empty() || !effects.frames.empty()) &&
      world_.random.draw_bool(1.0 / scenario_.invariant_check_period)) {
    check_invariants();
  }
  for (const OutgoingFrame& frame : effects.frames) {
    if (scenario_.is_checked && worker_ids_.contains(frame.connection)) {
      const auto& [worker_id, sent] =
          turn_.sent_frames.emplace_back(worker_ids_.at(frame.connection), parse_frame(frame));
      if (std::ranges::any_of(sent.messages(), &pb::SchedulerMessage::has_refusal)) {
        std::erase_if(turn_.received_frames,
                      [&](const ReceivedFrame& hello) { return hello.connection == frame.connection; });
      }
    }
    if (!frame.close) continue;
    ignored_connections_.insert(frame.connection);
    turn_.closed_connections.push_back(frame.connection);
  }
  idle_turn_count_ = effects.has_deferred_work && effects.journal_batch.empty() ? idle_turn_count_ + 1 : 0;
  SIMULATION_EXPECT(idle_turn_count_ < kMaxIdleTurnCount,
                    "the scheduler spins: {} turns defer work and journal nothing", idle_turn_count_);
  if (effects.has_deferred_work && !std::exchange(is_deferred_turn_scheduled_, true)) {
    process_->schedule_action(kDeferredTurnDelayUs, [this] {
      is_deferred_turn_scheduled_ = false;
      handle_event([] {});
    });
  }
  turn_.time = world_.get_time();
  pending_turns_.push_back({std::move(effects), std::exchange(turn_, {})});
  check_restore();
  sync_journal();
  release_turns();
}

void SchedulerHost::start_background_work(BackgroundWork work) {
  process_->schedule_action(world_.draw_duration(scenario_.hardware.background_work_us),
                            [this, work = std::move(work)] {
                              cpu_time_.background_seconds += measure_cpu_time(work.run);
                              if (work.complete) handle_event(work.complete);
                            });
}

// A hash selects the turns, because a random number would change the history of every seed.
void SchedulerHost::check_restore() const {
  constexpr uint64_t kCheckPeriod = 64;
  const std::string& last_batch = pending_turns_.back().effects.journal_batch;
  if (scenario_.invariant_check_period == 0 || last_batch.empty() || hash_bytes(last_batch).low % kCheckPeriod != 0)
    return;
  std::vector<std::string_view> batches = {snapshot_};
  batches.insert(batches.end(), records_.begin(), records_.end());
  for (const PendingTurn& pending : pending_turns_) {
    if (pending.effects.journal_position > snapshot_position_ + records_.size())
      batches.emplace_back(pending.effects.journal_batch);
  }
  check_restored_state(scheduler_->take_snapshot()(), batches, graphs_);
}

void SchedulerHost::start_snapshot() {
  if (std::exchange(is_writing_snapshot_, true)) return;
  const TimeUs duration_us = world_.draw_duration(10 * scenario_.hardware.journal_sync_us);
  process_->schedule_action(duration_us, [this, encode = scheduler_->take_snapshot(), position = written_position_] {
    is_writing_snapshot_ = false;
    if (position > durable_position_) return;
    snapshot_ = encode();
    for (; snapshot_position_ < position; ++snapshot_position_) records_.pop_front();
  });
}

void SchedulerHost::sync_journal() {
  if (is_syncing_ || written_position_ == durable_position_) return;
  is_syncing_ = true;
  TimeUs duration_us = world_.draw_duration(scenario_.hardware.journal_sync_us);
  if (world_.get_time() < slow_journal_until_) duration_us += world_.random.draw_integer(0, max_journal_delay_us_);
  process_->schedule_action(duration_us, [this, position = written_position_] {
    is_syncing_ = false;
    durable_position_ = position;
    release_turns();
    sync_journal();
  });
}

void SchedulerHost::make_turn_durable(PendingTurn& pending) {
  if (!pending.effects.journal_batch.empty()) {
    records_.push_back(pending.effects.journal_batch);
  }
  pending.turn.journal_batch = std::move(pending.effects.journal_batch);
  world_.observer->observe_turn(pending.turn);
}

void SchedulerHost::release_turns() {
  while (!pending_turns_.empty() && pending_turns_.front().effects.journal_position <= durable_position_) {
    PendingTurn& pending = pending_turns_.front();
    for (OutgoingFrame& frame : pending.effects.frames) send_frame(std::move(frame));
    for (const std::string& token : pending.effects.released_graphs) {
      if (--graph_reference_counts_[token] == 0) graphs_.erase(token);
    }
    make_turn_durable(pending);
    pending_turns_.pop_front();
  }
}

void SchedulerHost::send_frame(OutgoingFrame frame) {
  const auto entry = sockets_.find(frame.connection);
  if (entry == sockets_.end()) return;
  Socket& socket = *entry->second;
  if (!frame.payload.empty()) {
    world_.hash_bytes(frame.payload);
    if (socket.get_peer_node() != kClientNode) {
      SIMULATION_TRACE(world_, kName, "-> w{} {}", socket.get_peer_node() - kFirstWorkerNode,
                       parse_frame(frame).ShortDebugString());
    }
    socket.send_frame(std::move(frame.payload));
  }
  if (!frame.close) return;
  SIMULATION_TRACE(world_, kName, "closes connection={}", frame.connection);
  socket.close();
  sockets_.erase(entry);
}

}  // namespace handoff::simulation
