#include "server/event_loop.h"

#include <asio/post.hpp>
#include <limits>

#include "base/check.h"
#include "base/log.h"
#include "base/parallel.h"
#include "base/units.h"
#include "server/state_directory.h"

namespace handoff {
namespace {

// A turn spends half as long on the backlog as the previous one spent on its tick and its effects, within these bounds.
// Placement has a cost per turn that grows with the cluster, and would otherwise crowd out the backlog.
constexpr TimeUs kMinBacklogBudgetUs = 5 * kMillisecond;
constexpr TimeUs kMaxBacklogBudgetUs = 20 * kMillisecond;
// While the loop is saturated, sockets are read only this often, so each system call moves more frames.
constexpr TimeUs kSaturatedIoIntervalUs = Scheduler::kTickIntervalUs;
constexpr TimeUs kMinIoBudgetUs = 5 * kMillisecond;
// Sockets are not read while the backlog exceeds this.
constexpr size_t kMaxBacklogBytes = size_t{256} << 20;
constexpr TimeUs kStallThresholdUs = 100 * kMillisecond;

// Bounds the time that a turn spends on reading sockets, and on flushing them. It grows with their number, so that a
// few turns reach all of them.
TimeUs get_io_budget_us(const ConnectionTable& connections) {
  constexpr TimeUs kBudgetPerConnectionUs = 6;
  return std::max<TimeUs>(kMinIoBudgetUs, kBudgetPerConnectionUs * connections.get_connection_count());
}

// Returns how long frames wait for a flush while the loop is saturated. A flush and the reply to it take about 30 us,
// so this keeps their share of the time the same for any number of workers.
TimeUs get_flush_delay_us(const ConnectionTable& connections) {
  constexpr TimeUs kDelayPerConnectionUs = 125;
  return std::max<TimeUs>(kSaturatedIoIntervalUs, kDelayPerConnectionUs * connections.get_connection_count());
}

}  // namespace

EventLoop::EventLoop(asio::io_context& io_context, Scheduler& scheduler, const JournalOpener& open_journal,
                     TimeUs lease_us, bool has_record_per_message)
    : io_context_(io_context),
      scheduler_(scheduler),
      lease_us_(lease_us),
      has_record_per_message_(has_record_per_message),
      connections_(this, scheduler.get_cluster_id()),
      tick_timer_(io_context),
      journal_(open_journal([this] { notify_journal_progress(); })),
      background_pool_(std::clamp(count_usable_cpus() / 2, 2U, 8U)) {}

absl::Status EventLoop::run() {
  metrics_.cpu_time_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
  run_tick();
  while (!is_stopping_ && status_.ok()) {
    run_turn();
    wait_for_next_turn();
  }
  status_.Update(journal_->close());
  HANDOFF_RETURN_IF_ERROR(status_);
  release_durable_effects();
  connections_.flush_connections(get_time_us(), std::numeric_limits<TimeUs>::max());
  return absl::OkStatus();
}

void EventLoop::handle_worker_frame(ConnectionId id, const pb::WorkerFrame& frame) {
  begin_event();
  metrics_.message_count += frame.messages_size();
  if (!has_record_per_message_) return scheduler_.handle_worker_frame(id, frame);
  for (const pb::WorkerMessage& message : frame.messages()) {
    pb::WorkerFrame single_frame;
    single_frame.set_session_epoch(frame.session_epoch());
    *single_frame.add_messages() = message;
    scheduler_.handle_worker_frame(id, single_frame);
    apply_effects();
  }
}

void EventLoop::handle_client_request(ConnectionId id, const pb::ClientRequest& request) {
  begin_event();
  ++metrics_.message_count;
  scheduler_.handle_client_request(id, request);
}

void EventLoop::handle_graph(ConnectionId id, std::string token, std::string graph_bytes) {
  asio::post(graph_pool_, [this, id, token = std::move(token), bytes = std::move(graph_bytes)] {
    asio::post(io_context_, [this, id, token, job = store_and_prepare_job(*journal_, token, bytes)]() mutable {
      finish_submit(id, token, std::move(job));
    });
  });
}

void EventLoop::finish_submit(ConnectionId id, const std::string& token, absl::StatusOr<std::shared_ptr<Job>> job) {
  // The submitter repeats its request to the next leader.
  if (absl::IsUnavailable(job.status()) && !journal_->get_status().ok()) return;
  if (!job.ok()) {
    log_warning("refused a submit: {}", get_message(job.status()));
    return connections_.send_client_error(id, get_message(job.status()));
  }
  begin_event();
  // A submitter that has lost its connection repeats the submit and gets this job.
  scheduler_.handle_submit(id, token, *std::move(job));
  if (!connections_.has_connection(id)) scheduler_.handle_disconnect(id);
}

void EventLoop::handle_disconnect(ConnectionId id) {
  begin_event();
  scheduler_.handle_disconnect(id);
}

void EventLoop::run_tick() {
  status_.Update(journal_->get_status());
  // A tick would count a worker as silent whose heartbeat is unread or whose Hello is in the backlog. The scheduler
  // treats the missing ticks as its own pause, and starts a grace period.
  if (std::max(get_read_delay_us(), connections_.get_hello_delay_us()) < lease_us_ / 5) {
    begin_event();
    scheduler_.handle_tick();
  }
  // Counted from the end, so that slow ticks leave time for the connections.
  next_tick_us_ = get_time_us() + Scheduler::kTickIntervalUs;
  tick_timer_.expires_after(std::chrono::microseconds(Scheduler::kTickIntervalUs));
  tick_timer_.async_wait([](const asio::error_code&) {});  // Ends the wait in run_turn.
}

void EventLoop::begin_event() {
  const TimeUs now = get_time_us();
  if (!first_event_us_) first_event_us_ = now;
  scheduler_.set_time(now, get_unix_time_ms());
}

void EventLoop::run_turn() {
  const uint64_t earlier_message_count = metrics_.message_count;
  if (has_deferred_work_) begin_event();
  if (!first_event_us_ && !connections_.has_backlog() && !connections_.has_unflushed_connections()) {
    io_context_.run_one();
    next_read_us_ = 0;
  }
  const TimeUs start_us = first_event_us_.value_or(get_time_us());
  release_durable_effects();
  read_connections();
  // Once a heartbeat may have been unread for a heartbeat interval, the backlog gets its minimum. With
  // less, a scheduler that cannot read all heartbeats would stop admitting workers and committing tasks.
  const bool is_reading_late = get_read_delay_us() > lease_us_ / 10 && next_read_us_ == 0;
  connections_.process_backlog(get_time_us() + (is_reading_late ? kMinBacklogBudgetUs : backlog_budget_us_));
  const TimeUs tick_start_us = get_time_us();
  if (tick_start_us >= next_tick_us_) run_tick();

  const TimeUs effects_start_us = get_time_us();
  if (std::exchange(first_event_us_, std::nullopt)) {
    apply_effects();
    ++metrics_.turn_count;
    next_turn_us_ = pacer_.record_turn(start_us, metrics_.message_count - earlier_message_count, has_starving_workers_);
  }
  const TimeUs effects_time_us = get_time_us() - effects_start_us;
  backlog_budget_us_ = std::clamp((get_time_us() - tick_start_us) / 2, kMinBacklogBudgetUs, kMaxBacklogBudgetUs);
  release_durable_effects();
  record_turn_times(start_us, effects_time_us);
}

void EventLoop::read_connections() {
  const TimeUs now = get_time_us();
  if (connections_.get_backlog_bytes() > kMaxBacklogBytes) next_read_us_ = now + 1;
  if (is_saturated() && now < next_read_us_) return;
  next_read_us_ = 0;
  TimeUs poll_start_us = now;
  while (io_context_.poll_one() > 0) {
    poll_start_us = get_time_us();
    if (poll_start_us > now + get_io_budget_us(connections_)) return;
  }
  read_until_us_ = poll_start_us;
  next_read_us_ = now + kSaturatedIoIntervalUs;
}

void EventLoop::flush_connections() {
  const TimeUs now = get_time_us();
  const TimeUs max_delay_us = std::min(get_flush_delay_us(connections_), lease_us_ / 20);
  connections_.flush_connections(now - max_delay_us, now + get_io_budget_us(connections_));
  if (!is_saturated()) connections_.flush_connections(now, now + kMinIoBudgetUs);
}

void EventLoop::record_turn_times(TimeUs start_us, TimeUs effects_time_us) {
  const TimeUs duration_us = get_time_us() - start_us;
  const TimeUs cpu_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID) - metrics_.cpu_time_us;
  metrics_.busy_time_us += duration_us;
  metrics_.cpu_time_us += cpu_us;
  metrics_.longest_turn_us = std::max(metrics_.longest_turn_us, duration_us);
  metrics_.longest_turn_cpu_us = std::max(metrics_.longest_turn_cpu_us, cpu_us);
  if (duration_us <= kStallThresholdUs) return;
  ++metrics_.stall_count;
  log_warning("the event loop stalled for {}: cpu_time={} effects_time={}", format_duration(duration_us),
              format_duration(cpu_us), format_duration(effects_time_us));
}

void EventLoop::apply_effects() {
  Effects effects = scheduler_.take_effects();
  if (!status_.ok()) return;
  has_starving_workers_ = effects.has_starving_workers;
  has_deferred_work_ = effects.has_deferred_work;

  if (!effects.journal_batch.empty()) {
    const uint64_t position = journal_->append_record(std::move(effects.journal_batch));
    HANDOFF_CHECK(position == effects.journal_position, "the journal is at position={}, the scheduler at position={}",
                  position, effects.journal_position);
  }
  if (!effects.fatal_error.empty()) return status_.Update(absl::FailedPreconditionError(effects.fatal_error));
  if ((scheduler_.is_snapshot_due() || journal_->is_snapshot_requested()) && !journal_->is_snapshot_running()) {
    journal_->start_snapshot(scheduler_.take_snapshot());
  }
  remove_garbage_if_due();
  for (const std::string& line : effects.log_lines) log_info("{}", line);
  for (BackgroundWork& work : effects.background_work) start_background_work(std::move(work));
  for (const OutgoingFrame& frame : effects.frames) {
    if (frame.close) connections_.stop_receiving(frame.connection);
  }
  const bool has_held_effects = !effects.frames.empty() || !effects.released_graphs.empty();
  if (!has_held_effects && effects.heartbeat_acks.empty()) return;
  const uint64_t ticket = journal_->request_ticket(/*is_urgent=*/has_held_effects);
  if (!effects.heartbeat_acks.empty()) held_heartbeat_acks_.push_back({0, ticket, std::move(effects.heartbeat_acks)});
  if (has_held_effects) {
    held_effects_.push_back(
        {effects.journal_position, ticket, std::move(effects.frames), std::move(effects.released_graphs)});
  }
}

// A graph that the journal does not name may belong to records that the journal has lost.
void EventLoop::remove_garbage_if_due() {
  if (has_removed_garbage_ || !scheduler_.has_waited_for_workers()) return;
  has_removed_garbage_ = true;
  asio::post(graph_pool_, [this] {
    const absl::Status status = journal_->remove_garbage();
    if (!status.ok()) log_warning("unused graphs remain until the next start: {}", get_message(status));
  });
}

void EventLoop::start_background_work(BackgroundWork work) {
  asio::post(background_pool_, [this, work = std::move(work)]() mutable {
    std::exchange(work.run, nullptr)();
    if (!work.complete) return;
    asio::post(io_context_, [this, complete = std::move(work.complete)] {
      begin_event();
      complete();
    });
  });
}

void EventLoop::release_durable_effects() {
  if (!status_.ok()) return;
  release_effects(held_heartbeat_acks_);
  release_effects(held_effects_);
  flush_connections();
}

void EventLoop::release_effects(std::deque<HeldEffects>& queue) {
  if (queue.empty()) return;
  const uint64_t durable_position = journal_->get_durable_position();
  const uint64_t confirmed_ticket = journal_->get_confirmed_ticket();
  while (!queue.empty() && queue.front().journal_position <= durable_position &&
         queue.front().ticket <= confirmed_ticket) {
    for (OutgoingFrame& frame : queue.front().frames) connections_.queue_frame(std::move(frame));
    for (std::string& token : queue.front().released_graphs) {
      asio::post(graph_pool_, [this, token = std::move(token)] {
        const absl::Status status = journal_->release_graph(token);
        if (!status.ok()) log_warning("a stored graph remains until the next start: {}", get_message(status));
      });
    }
    queue.pop_front();
  }
}

void EventLoop::wait_for_next_turn() {
  // A shorter pause saves less than its wake-up costs.
  constexpr TimeUs kMinPauseUs = 200;
  for (TimeUs pause_us; (pause_us = next_turn_us_ - get_time_us()) > kMinPauseUs;) {
    {
      std::unique_lock lock(pause_mutex_);
      is_paused_ = true;
      pause_interrupted_.wait_for(lock, std::chrono::microseconds(pause_us), [this] { return has_journal_progress_; });
      is_paused_ = has_journal_progress_ = false;
    }
    release_durable_effects();
  }
}

void EventLoop::notify_journal_progress() {
  std::unique_lock lock(pause_mutex_);
  has_journal_progress_ = true;
  const bool is_paused = is_paused_;
  lock.unlock();
  if (is_paused) {
    pause_interrupted_.notify_one();
  } else {
    asio::post(io_context_, [] {});  // Ends the wait in run_turn.
  }
}

}  // namespace handoff
