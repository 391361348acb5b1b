// Tells a worker where to connect: to the single scheduler, or to the leader of the group.
#pragma once

#include "discovery/member_watcher.h"

namespace handoff {

// Follows changes of the access file's addresses, including that from one scheduler to a group. Not thread-safe.
class SchedulerLocator {
 public:
  // `on_new_term` runs when a leader announces a later term than that of the last located address. A connection to a
  // machine that has vanished would not fail by itself until the lease had lapsed.
  // `on_rejected` gets an error if the schedulers keep rejecting the secret, and none has ever accepted one.
  SchedulerLocator(
      asio::io_context& io_context, const TlsContext& tls, Access access, std::function<void()> on_new_term,
      std::function<void(const std::string&)> on_rejected = [](const std::string&) {});

  // Calls `on_located` once the address is known, which may be at once. Replaces an earlier request.
  void locate_scheduler(std::function<void(const Address&)> on_located);
  // Drops the request, and the interest in later terms.
  void cancel_request();
  // Call if the located scheduler has rejected the secret. If the access file has another, `tls` then gets that.
  void record_rejection() { was_rejected_ = true; }
  void record_acceptance() { was_accepted_ = true; }

 private:
  void check_rejections(bool is_rejected);
  void handle_change();

  asio::io_context& io_context_;
  TlsContext tls_;
  Access access_;
  const std::function<void()> on_new_term_;
  const std::function<void(const std::string&)> on_rejected_;
  std::function<void(const Address&)> on_located_;
  std::optional<MemberWatcher> watcher_;
  uint64_t located_term_ = 0;
  AccessReloader reloader_;
  TimeUs next_reload_us_ = 0;
  bool was_rejected_ = false;  // Since the last reload.
  bool was_accepted_ = false;
  std::optional<TimeUs> rejected_since_us_;
};

}  // namespace handoff
