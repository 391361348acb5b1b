#pragma once

#include <map>

#include "group/status_publisher.h"
#include "journal/journal_backend.h"
#include "net/periodic_timer.h"

namespace handoff {

// Announces a single scheduler as the leader to workers and clients that already have the access file of the group
// that it is about to join. Members get no answer. Not thread-safe.
class SingleAnnouncer {
 public:
  // `journal` must outlive this object.
  SingleAnnouncer(asio::io_context& io_context, const JournalBackend& journal);

  // `connection` has PeerRole::kMember.
  void add_connection(std::shared_ptr<Connection> connection);

 private:
  void handle_request(Connection* key, std::string_view frame);
  void publish_status();

  const JournalBackend& journal_;
  std::map<Connection*, std::shared_ptr<Connection>> new_connections_;  // Until their MemberRequest.
  StatusPublisher publisher_;
  PeriodicTimer timer_;
};

}  // namespace handoff
