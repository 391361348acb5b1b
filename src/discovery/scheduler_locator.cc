#include "discovery/scheduler_locator.h"

#include "base/log.h"
#include "base/units.h"

namespace handoff {

SchedulerLocator::SchedulerLocator(asio::io_context& io_context, const TlsContext& tls, Access access,
                                   std::function<void()> on_new_term,
                                   std::function<void(const std::string&)> on_rejected)
    : io_context_(io_context),
      tls_(tls),
      access_(std::move(access)),
      on_new_term_(std::move(on_new_term)),
      on_rejected_(std::move(on_rejected)),
      next_reload_us_(get_time_us() + kAccessReloadIntervalUs) {}

void SchedulerLocator::locate_scheduler(std::function<void(const Address&)> on_located) {
  cancel_request();
  if (get_time_us() >= next_reload_us_ && !(watcher_ && watcher_->get_leader())) {
    next_reload_us_ = get_time_us() + kAccessReloadIntervalUs;
    for (size_t index = 0; watcher_ && index < kGroupSize; ++index) {
      was_accepted_ |= watcher_->get_status(index) != nullptr;
      const absl::Status& error = watcher_->get_error(index);
      if (!absl::IsUnauthenticated(error)) continue;
      log_warning("scheduler {}", get_message(error));
      was_rejected_ = true;
    }
    const Access previous = std::exchange(access_, reloader_.reload(access_, was_rejected_));
    check_rejections(std::exchange(was_rejected_, false) && access_.secret == previous.secret);
    if (access_.secret != previous.secret) {
      log_info("continuing with the new secret of the access file {}", access_.path.string());
      tls_.replace_secret(access_.secret);
      watcher_.reset();
    }
  }
  if (!access_.is_group()) {
    watcher_.reset();
    return on_located(access_.schedulers.front());
  }
  if (!watcher_) {
    watcher_.emplace(io_context_, tls_, access_,
                     MemberWatcherOptions{.on_change = [this](size_t) { handle_change(); }, .is_worker = true});
  }
  on_located_ = std::move(on_located);
  handle_change();
}

// A worker that has been accepted keeps trying, because an exit would end its attempts during a change of the secret.
void SchedulerLocator::check_rejections(bool is_rejected) {
  constexpr TimeUs kRejectionTimeoutUs = 10 * kSecond;
  if (!is_rejected || was_accepted_) return rejected_since_us_.reset();
  if (!rejected_since_us_) rejected_since_us_ = get_time_us();
  if (get_time_us() - *rejected_since_us_ < kRejectionTimeoutUs) return;
  on_rejected_(
      fmt::format("the scheduler at {} has rejected the secret of the access file {} for {}; copy the scheduler's "
                  "access file to this machine",
                  format_addresses(access_.schedulers), access_.path.string(), format_duration(kRejectionTimeoutUs)));
}

void SchedulerLocator::cancel_request() {
  on_located_ = nullptr;
  located_term_ = 0;
}

void SchedulerLocator::handle_change() {
  const std::optional<Leader> leader = watcher_ ? watcher_->get_leader() : std::nullopt;
  if (!leader) return;
  if (on_located_) {
    located_term_ = leader->term;
    std::exchange(on_located_, nullptr)(leader->address);
  } else if (located_term_ != 0 && leader->term > located_term_) {
    located_term_ = 0;
    on_new_term_();
  }
}

}  // namespace handoff
