#pragma once

#include <list>
#include <memory>

#include "net/connection.h"
#include "protocol/group.pb.h"

namespace handoff {

// Sends a member's status to the connections of MemberWatcher. Not thread-safe.
class StatusPublisher {
 public:
  void add_watcher(std::shared_ptr<Connection> connection, bool watches_progress);
  // Called at least every tick.
  void publish_status(pb::MemberStatus status);
  // Counts the watchers that have recently acknowledged a status.
  size_t count_workers() const;

 private:
  struct Watcher {
    std::shared_ptr<Connection> connection;
    TimeUs sent_at_us = 0;
    TimeUs reachable_until_us = 0;
  };

  static void send_status(std::list<Watcher>& watchers, std::string_view frame, TimeUs min_interval_us);

  uint64_t term_ = 0;
  std::string progress_frame_;
  std::string state_frame_;
  // Each list is in the order of sent_at_us.
  std::list<Watcher> progress_watchers_;
  std::list<Watcher> state_watchers_;
};

}  // namespace handoff
