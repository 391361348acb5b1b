// The part of SchedulerHost that models a slow start: the restore, during which src/server/lease_keeper.cc renews
// leases, and the Hello frames that then wait in src/server/backlog.cc.
#include <algorithm>

#include "simulation/scheduler_host.h"

namespace handoff::simulation {

void SchedulerHost::start_restore(TimeUs max_delay_us) {
  hello_backlog_until_ = world_.get_time() + 2 * max_delay_us;
  process_->schedule_action(world_.random.draw_integer(0, max_delay_us), [this] {
    SIMULATION_TRACE(world_, "scheduler", "has restored its jobs");
    restoring_sessions_.reset();
    handle_event([this] { scheduler_->record_renewal_of_all_leases(); });
    start_ticks();
    for (const Action& input : std::exchange(inputs_during_restore_, {})) input();
  });
}

void SchedulerHost::run_after_restore(Action action) {
  if (!restoring_sessions_) return action();
  inputs_during_restore_.push_back(std::move(action));
}

void SchedulerHost::start_ticks() {
  process_->schedule_periodic_action(Scheduler::kTickIntervalUs, [this] {
    const TimeUs hello_delay_us = waiting_hellos_.empty() ? 0 : world_.get_time() - waiting_hellos_.front().time;
    if (hello_delay_us < scenario_.scheduler_options.lease_us / 5) handle_event([this] { scheduler_->handle_tick(); });
  });
}

bool SchedulerHost::queue_hello(ConnectionId connection, uint32_t worker, const pb::WorkerFrame& frame) {
  if (!restoring_sessions_ && waiting_hellos_.empty() && world_.get_time() >= hello_backlog_until_) return false;
  waiting_hellos_.push_back({connection, worker, world_.get_time(), frame});
  acknowledge_early(connection, frame.messages(0).hello().sent_at_us(), /*is_heartbeat=*/false);
  run_after_restore([this] {
    const TimeUs max_delay_us = std::max<TimeUs>(0, hello_backlog_until_ - world_.get_time());
    process_->schedule_action(world_.random.draw_integer(0, max_delay_us), [this] {
      const WaitingHello oldest = std::move(waiting_hellos_.front());
      waiting_hellos_.pop_front();
      if (!oldest.has_closed) handle_worker_frame(oldest.connection, oldest.worker, oldest.frame);
    });
  });
  return true;
}

void SchedulerHost::acknowledge_early(ConnectionId connection, TimeUs sent_at_us, bool is_heartbeat) {
  const auto waiting = std::ranges::find(waiting_hellos_, connection, &WaitingHello::connection);
  if (waiting == waiting_hellos_.end()) return;
  const pb::Hello& hello = waiting->frame.messages(0).hello();
  pb::SchedulerFrame frame;
  if (restoring_sessions_) {
    frame.set_session_epoch(restoring_sessions_->find_epoch(hello));
  } else {
    handle_event([&] { frame.set_session_epoch(scheduler_->renew_awaited_lease(hello)); });
  }
  if (frame.session_epoch() == 0 && !is_heartbeat) return;
  if (frame.session_epoch() != 0) world_.observer->observe_contact(waiting->worker);
  frame.add_messages()->mutable_heartbeat_ack()->set_sent_at_us(sent_at_us);
  send_frame({connection, frame.SerializeAsString()});
}

}  // namespace handoff::simulation
