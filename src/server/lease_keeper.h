#pragma once

#include <functional>
#include <thread>

#include "scheduler/core/journaled_sessions.h"
#include "server/peer_channels.h"

namespace handoff {

// The tickets of a JournalBackend, before that is open. The defaults are those of a single scheduler.
struct TicketSource {
  std::function<uint64_t()> request_ticket = [] { return 0; };
  std::function<uint64_t()> get_confirmed_ticket = [] { return 0; };
};

// Renews the leases of the journaled workers while the scheduler's thread restores the jobs. Until its destruction, a
// thread of its own runs `io_context` and uses `peers`, in whose backlog all other input waits.
class LeaseKeeper {
 public:
  LeaseKeeper(asio::io_context& io_context, PeerChannels& peers, JournaledSessions sessions, TicketSource tickets = {});

 private:
  void acknowledge_heartbeats();

  PeerChannels& peers_;
  const JournaledSessions sessions_;
  const TicketSource tickets_;
  std::jthread thread_;
};

}  // namespace handoff
