// The threads that own the scheduler's connections to workers and clients: sockets, TLS, framing and parsing.
#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "journal/journal_backend.h"
#include "net/context_thread.h"
#include "server/connection_table.h"

namespace handoff {

// Input goes to an inbox. Output is held until the journal has made the progress that it depends on, and then leaves
// without the event loop's help. Thread-safe, except for add_connection.
class IoThreads {
 public:
  // Each thread checks every `read_interval_us` that it has no unread input. `inbox` must outlive this object.
  IoThreads(Inbox& inbox, uint64_t cluster_id, TimeUs read_interval_us);
  // Closes the inbox, tries once to send the frames that were released, and closes the connections.
  ~IoThreads();

  // Only from a Listener's accept callback, and on one thread at a time. Drops all but workers and clients.
  void add_connection(Connection& connection);

  // Frames leave in order, once the journal has reached `required_progress`.
  void queue_frames(std::vector<OutgoingFrame> frames, const JournalProgress& required_progress);
  // Acknowledgements wait only for `ticket`, and so may overtake other frames.
  void queue_heartbeat_acks(std::vector<OutgoingFrame> frames, uint64_t ticket);
  void release_frames(const JournalProgress& progress);
  // Sends the reply at once.
  void send_client_error(ConnectionId id, std::string message);

  // All input that arrived before this time has been added to the inbox.
  TimeUs get_read_time_us() const;
  // Payload bytes, cumulative.
  uint64_t get_received_bytes() const;
  uint64_t get_sent_bytes() const;

 private:
  struct Shard {
    Shard(Inbox& inbox, uint64_t cluster_id) : connections(inbox, cluster_id) {}

    ContextThread thread;
    ConnectionTable connections;  // It and `is_flush_posted` belong to `thread`.
    bool is_flush_posted = false;
    std::atomic<TimeUs> read_time_us = get_time_us();
  };

  struct HeldFrames {
    JournalProgress required_progress;
    std::vector<OutgoingFrame> frames;
  };

  size_t get_shard_index(ConnectionId id) const { return (id - 1) % shards_.size(); }
  size_t choose_shard_index() const;
  void hold_frames(std::deque<HeldFrames>& queue, HeldFrames frames);
  // Requires mutex_.
  void post_released_frames(std::deque<HeldFrames>& queue);

  Inbox& inbox_;
  std::deque<Shard> shards_;
  uint64_t added_connection_count_ = 0;

  std::mutex mutex_;  // Guards the remaining members.
  JournalProgress progress_;
  std::deque<HeldFrames> held_frames_;
  std::deque<HeldFrames> held_heartbeat_acks_;
};

}  // namespace handoff
