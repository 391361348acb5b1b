#include "server/event_loop.h"

#include <asio/post.hpp>
#include <thread>

#include "base/check.h"
#include "base/log.h"
#include "base/parallel.h"
#include "base/units.h"
#include "server/free_memory.h"
#include "server/state_directory.h"

namespace handoff {
namespace {

// A turn spends half as long on reports as the previous one spent on its tick and its effects, within these bounds.
// Placement has a cost per turn that grows with the cluster, and would otherwise crowd them out.
constexpr TimeUs kMinBacklogBudgetUs = 5 * kMillisecond;
constexpr TimeUs kMaxBacklogBudgetUs = 20 * kMillisecond;
// Hellos get more time, because placement is of little use while most of the workers and their replicas are unknown.
constexpr TimeUs kMaxHelloBudgetUs = 60 * kMillisecond;
// For the handlers of the io_context: new connections, completed background work and samples.
constexpr TimeUs kHandlerBudgetUs = 20 * kMillisecond;
constexpr TimeUs kStallThresholdUs = 100 * kMillisecond;
// A shorter pause between two turns saves less than its wake-up costs.
constexpr TimeUs kMinPauseUs = 200;

}  // namespace

EventLoop::EventLoop(asio::io_context& io_context, Scheduler& scheduler, PeerChannels& peers,
                     const JournalOpener& open_journal, TimeUs lease_us, bool has_record_per_message)
    : io_context_(io_context),
      scheduler_(scheduler),
      peers_(peers),
      lease_us_(lease_us),
      has_record_per_message_(has_record_per_message),
      tick_timer_(io_context),
      journal_(open_journal(std::bind_front(&IoThreads::release_frames, &peers.io_threads))),
      background_pool_(std::clamp(count_usable_cpus() / 2, 2U, 8U)) {}

absl::Status EventLoop::run() {
  metrics_.cpu_time_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
  run_tick();
  while (!is_stopping_ && status_.ok()) {
    run_turn();
    const TimeUs pause_us = next_turn_us_ - get_time_us();
    if (pause_us > kMinPauseUs) std::this_thread::sleep_for(std::chrono::microseconds(pause_us));
  }
  status_.Update(journal_->close());
  release_graphs();
  return status_;
}

void EventLoop::handle_heartbeat(ConnectionId id, const pb::WorkerFrame& frame) {
  begin_event();
  ++metrics_.message_count;
  scheduler_.handle_worker_frame(id, frame);
}

void EventLoop::handle_worker_frame(ConnectionId id, const pb::WorkerFrame& frame) {
  begin_event();
  metrics_.message_count += frame.messages_size();
  paced_message_count_ += frame.messages_size();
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
  ++paced_message_count_;
  scheduler_.handle_client_request(id, request);
}

void EventLoop::handle_graph(ConnectionId id, std::string token, std::string graph_bytes) {
  asio::post(graph_pool_, [this, id, token = std::move(token), bytes = std::move(graph_bytes)]() mutable {
    asio::post(io_context_,
               [this, id, token, job = store_and_prepare_job(*journal_, token, std::move(bytes))]() mutable {
                 finish_submit(id, token, std::move(job));
               });
  });
}

void EventLoop::finish_submit(ConnectionId id, const std::string& token, absl::StatusOr<std::shared_ptr<Job>> job) {
  // The submitter repeats its request to the next leader.
  if (absl::IsUnavailable(job.status()) && !journal_->get_status().ok()) return;
  if (!job.ok()) {
    log_warning("refused a submit: {}", get_message(job.status()));
    return peers_.io_threads.send_client_error(id, std::string(get_message(job.status())));
  }
  begin_event();
  // A submitter that has lost its connection repeats the submit and gets this job.
  scheduler_.handle_submit(id, token, *std::move(job));
  if (!peers_.backlog.has_connection(id)) scheduler_.handle_disconnect(id);
}

void EventLoop::handle_disconnect(ConnectionId id) {
  begin_event();
  scheduler_.handle_disconnect(id);
}

void EventLoop::run_tick() {
  status_.Update(journal_->get_status());
  // A tick would count a worker as silent whose heartbeat is unread or whose Hello is in the backlog. The scheduler
  // treats the missing ticks as its own pause, and starts a grace period.
  if (std::max(get_time_us() - read_time_us_, peers_.backlog.get_hello_delay_us()) < lease_us_ / 5) {
    begin_event();
    scheduler_.handle_tick();
  }
  // Counted from the end, so that slow ticks leave time for the input.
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
  if (has_deferred_work_) begin_event();
  // Heartbeats wait for the next tick, or for a twentieth of a lease if that is shorter.
  if (!first_event_us_ && peers_.backlog.is_empty()) io_context_.run_one_for(std::chrono::microseconds(lease_us_ / 20));
  const TimeUs start_us = first_event_us_.value_or(get_time_us());
  take_inputs();
  peers_.backlog.process_queues(*this, std::min(kMaxHelloBudgetUs, lease_us_ / 20), backlog_budget_us_);
  const TimeUs tick_start_us = get_time_us();
  if (tick_start_us >= next_tick_us_) run_tick();

  const TimeUs effects_start_us = get_time_us();
  if (std::exchange(first_event_us_, std::nullopt)) {
    apply_effects();
    ++metrics_.turn_count;
    next_turn_us_ = pacer_.record_turn(start_us, std::exchange(paced_message_count_, 0), has_starving_workers_);
  }
  const TimeUs effects_time_us = get_time_us() - effects_start_us;
  backlog_budget_us_ = std::clamp((get_time_us() - tick_start_us) / 2, kMinBacklogBudgetUs, kMaxBacklogBudgetUs);
  release_graphs();
  record_turn_times(start_us, effects_time_us);
}

void EventLoop::take_inputs() {
  const TimeUs deadline_us = get_time_us() + kHandlerBudgetUs;
  bool has_handlers = true;
  while (has_handlers && get_time_us() < deadline_us) has_handlers = io_context_.poll_one() > 0;
  // A remaining handler may have a new connection with a Hello.
  if (!has_handlers) read_time_us_ = peers_.io_threads.get_read_time_us();
  std::vector<OutgoingFrame> acks = peers_.backlog.take_inputs([this](const pb::Hello& hello) {
    begin_event();
    return scheduler_.renew_awaited_lease(hello);
  });
  if (!acks.empty() && status_.ok()) {
    peers_.io_threads.queue_heartbeat_acks(std::move(acks), journal_->request_ticket(/*is_urgent=*/false));
  }
  peers_.backlog.process_urgent_inputs(*this);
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
    if (frame.close) peers_.backlog.stop_receiving(frame.connection);
  }
  const bool has_held_effects = !effects.frames.empty() || !effects.released_graphs.empty();
  if (!has_held_effects && effects.heartbeat_acks.empty()) return;
  const uint64_t ticket = journal_->request_ticket(/*is_urgent=*/has_held_effects);
  const JournalProgress required_progress{effects.journal_position, ticket};
  peers_.io_threads.queue_heartbeat_acks(std::move(effects.heartbeat_acks), ticket);
  peers_.io_threads.queue_frames(std::move(effects.frames), required_progress);
  for (std::string& token : effects.released_graphs) graph_releases_.push_back({required_progress, std::move(token)});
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
    const TimeUs start_us = get_time_us();
    std::exchange(work.run, nullptr)();
    if (work.complete) {
      asio::post(io_context_, [this, complete = std::move(work.complete)] {
        begin_event();
        complete();
      });
    }
    release_memory_after_work(start_us);
  });
}

void EventLoop::release_graphs() {
  while (status_.ok() && !graph_releases_.empty() &&
         journal_->get_progress().includes(graph_releases_.front().required_progress)) {
    asio::post(graph_pool_, [this, token = std::move(graph_releases_.front().token)] {
      const absl::Status status = journal_->release_graph(token);
      if (!status.ok()) log_warning("a stored graph remains until the next start: {}", get_message(status));
    });
    graph_releases_.pop_front();
  }
}

}  // namespace handoff
