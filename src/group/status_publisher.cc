#include "group/status_publisher.h"

#include <algorithm>

#include "group/journal_history.h"

namespace handoff {
namespace {

constexpr TimeUs kStateIntervalUs = kSecond;
constexpr TimeUs kAcknowledgementTimeoutUs = 5 * kStateIntervalUs / 2;
// A watcher with this much unsent besides one status is not reading. It is dropped, and connects again.
constexpr size_t kMaxQueuedBytes = 64 << 10;

}  // namespace

void StatusPublisher::add_watcher(std::shared_ptr<Connection> connection, bool watches_progress) {
  Watcher& watcher =
      (watches_progress ? progress_watchers_ : state_watchers_).emplace_back(std::move(connection), get_time_us());
  const auto handle_acknowledgement = [&watcher](std::string_view) {
    watcher.reachable_until_us = get_time_us() + kAcknowledgementTimeoutUs;
  };
  watcher.connection->set_callbacks({.on_frame = handle_acknowledgement});
  watcher.connection->send_frame(watches_progress ? progress_frame_ : state_frame_);
}

size_t StatusPublisher::count_workers() const {
  return std::ranges::count_if(state_watchers_, [now_us = get_time_us()](const Watcher& watcher) {
    return watcher.connection->is_open() && now_us < watcher.reachable_until_us;
  });
}

void StatusPublisher::publish_status(pb::MemberStatus status) {
  const bool has_new_term = std::exchange(term_, status.term()) != status.term();
  progress_frame_ = status.SerializeAsString();
  send_status(progress_watchers_, progress_frame_, 0);
  // Workers and clients read no history.
  if (status.has_journal()) clear_history(*status.mutable_journal());
  if (status.has_generation()) clear_history(*status.mutable_generation()->mutable_base());
  state_frame_ = status.SerializeAsString();
  send_status(state_watchers_, state_frame_, has_new_term ? 0 : kStateIntervalUs);
}

void StatusPublisher::send_status(std::list<Watcher>& watchers, std::string_view frame, TimeUs min_interval_us) {
  const TimeUs now_us = get_time_us();
  for (size_t count = watchers.size(); count > 0 && now_us - watchers.front().sent_at_us >= min_interval_us; --count) {
    Watcher& watcher = watchers.front();
    if (!watcher.connection->is_open() || watcher.connection->get_queued_bytes() > kMaxQueuedBytes + frame.size()) {
      watchers.pop_front();
      continue;
    }
    watcher.connection->send_frame(frame);
    watcher.sent_at_us = now_us;
    watchers.splice(watchers.end(), watchers, watchers.begin());
  }
}

}  // namespace handoff
