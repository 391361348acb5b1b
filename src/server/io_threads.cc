#include "server/io_threads.h"

#include "base/parallel.h"

namespace handoff {

IoThreads::IoThreads(Inbox& inbox, uint64_t cluster_id, TimeUs read_interval_us) : inbox_(inbox) {
  // One event loop at its limit keeps about one I/O thread busy.
  const size_t thread_count = std::clamp(count_usable_cpus() / 4, 1U, 4U);
  while (shards_.size() < thread_count) {
    Shard& shard = shards_.emplace_back(inbox, cluster_id);
    shard.thread.start("io", [&shard, read_interval_us](asio::io_context& io_context) {
      io_context.run_for(std::chrono::microseconds(read_interval_us));
      TimeUs poll_start_us = get_time_us();
      while (io_context.poll_one() > 0) poll_start_us = get_time_us();
      shard.read_time_us = poll_start_us;
    });
  }
}

IoThreads::~IoThreads() {
  inbox_.close();
  for (Shard& shard : shards_) {
    shard.thread.stop();
    shard.connections.flush_connections();
  }
}

void IoThreads::add_connection(Connection& connection) {
  if (connection.get_role() != PeerRole::kWorker && connection.get_role() != PeerRole::kClient) return;
  const size_t index = choose_shard_index();
  const ConnectionId id = added_connection_count_++ * shards_.size() + index + 1;
  Shard& shard = shards_[index];
  connection.move_to(shard.thread.get_io_context(),
                     std::bind_front(&ConnectionTable::add_connection, &shard.connections, id));
}

// A small cluster uses one thread, so that a turn's frames share one wake-up.
size_t IoThreads::choose_shard_index() const {
  constexpr size_t kMinConnectionCount = 100;
  for (size_t index = 0; index < shards_.size(); ++index) {
    if (shards_[index].connections.get_connection_count() < kMinConnectionCount) return index;
  }
  return added_connection_count_ % shards_.size();
}

void IoThreads::queue_frames(std::vector<OutgoingFrame> frames, const JournalProgress& required_progress) {
  hold_frames(held_frames_, {required_progress, std::move(frames)});
}

void IoThreads::queue_heartbeat_acks(std::vector<OutgoingFrame> frames, uint64_t ticket) {
  hold_frames(held_heartbeat_acks_, {{.confirmed_ticket = ticket}, std::move(frames)});
}

void IoThreads::hold_frames(std::deque<HeldFrames>& queue, HeldFrames frames) {
  if (frames.frames.empty()) return;
  const std::lock_guard lock(mutex_);
  queue.push_back(std::move(frames));
  post_released_frames(queue);
}

void IoThreads::release_frames(const JournalProgress& progress) {
  const std::lock_guard lock(mutex_);
  // Two threads of a journal may report out of order.
  if (progress_.includes(progress)) return;
  progress_ = progress;
  post_released_frames(held_heartbeat_acks_);
  post_released_frames(held_frames_);
}

void IoThreads::post_released_frames(std::deque<HeldFrames>& queue) {
  std::vector<std::vector<OutgoingFrame>> frames_by_shard(shards_.size());
  for (; !queue.empty() && progress_.includes(queue.front().required_progress); queue.pop_front()) {
    for (OutgoingFrame& frame : queue.front().frames) {
      frames_by_shard[get_shard_index(frame.connection)].push_back(std::move(frame));
    }
  }
  for (size_t index = 0; index < shards_.size(); ++index) {
    if (frames_by_shard[index].empty()) continue;
    Shard& shard = shards_[index];
    asio::post(shard.thread.get_io_context(), [&shard, frames = std::move(frames_by_shard[index])]() mutable {
      for (OutgoingFrame& frame : frames) shard.connections.queue_frame(std::move(frame));
      // A thread that has fallen behind sends the frames of several turns with one system call per worker.
      if (std::exchange(shard.is_flush_posted, true)) return;
      asio::post(shard.thread.get_io_context(), [&shard] {
        shard.is_flush_posted = false;
        shard.connections.flush_connections();
      });
    });
  }
}

void IoThreads::send_client_error(ConnectionId id, std::string message) {
  Shard& shard = shards_[get_shard_index(id)];
  asio::post(shard.thread.get_io_context(),
             [&shard, id, message = std::move(message)] { shard.connections.send_client_error(id, message); });
}

TimeUs IoThreads::get_read_time_us() const {
  TimeUs time_us = get_time_us();
  for (const Shard& shard : shards_) time_us = std::min(time_us, shard.read_time_us.load());
  return time_us;
}

uint64_t IoThreads::get_received_bytes() const {
  uint64_t sum_bytes = 0;
  for (const Shard& shard : shards_) sum_bytes += shard.connections.get_received_bytes();
  return sum_bytes;
}

uint64_t IoThreads::get_sent_bytes() const {
  uint64_t sum_bytes = 0;
  for (const Shard& shard : shards_) sum_bytes += shard.connections.get_sent_bytes();
  return sum_bytes;
}

}  // namespace handoff
