#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "transfer/served_stream.h"

namespace handoff {

// The serving side of one data port connection. Streams that can send take turns, in the order of their requests;
// those that wait take no turn, so they block nobody.
class PortSession : public std::enable_shared_from_this<PortSession> {
 public:
  // `on_closed` runs once, from the io_context, and drops the session.
  PortSession(asio::io_context& io_context, PortState& port, DownloadManager& downloads,
              std::shared_ptr<Connection> connection, std::function<void(PortSession*)> on_closed);

  // Sends keep-alives and enforces timeouts. Call once per `interval_us`.
  void check_streams(TimeUs interval_us);

  // The time from which the connection has had no use. It is in the future while it has streams or awaits its first.
  TimeUs get_idle_start() const;
  // The peer receives the ends of all streams first, and repeats a request that crosses the close.
  void close_idle_session();

 private:
  struct Entry {
    std::unique_ptr<ServedStream> stream;
    bool is_ready = false;  // It is in ready_streams_.
  };

  void handle_frame(std::string_view bytes);
  void close_session(const absl::Status& cause);
  void end_stream(StreamId id, const absl::Status& status);
  std::function<void()> make_wake_function(StreamId id);
  void mark_ready(StreamId id);
  void schedule_send();
  void send_batch();

  asio::io_context& io_context_;
  PortState& port_;
  DownloadManager& downloads_;
  const std::shared_ptr<Connection> connection_;
  const std::function<void(PortSession*)> on_closed_;
  std::map<StreamId, Entry> streams_;
  std::deque<StreamId> ready_streams_;  // May name streams that have ended.
  size_t turn_bytes_ = 0;               // Sent by the first ready stream in its present turn.
  SilenceMeter silence_;
  TimeUs keep_alive_at_us_ = 0;
  TimeUs idle_start_us_;
  bool is_send_scheduled_ = false;
};

}  // namespace handoff
