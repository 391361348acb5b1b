#pragma once

#include <google/protobuf/text_format.h>

#include <asio/packaged_task.hpp>
#include <asio/post.hpp>
#include <deque>
#include <future>
#include <string>
#include <vector>

#include "base/check.h"
#include "net/connection.h"
#include "protocol/worker.pb.h"

namespace handoff {

inline pb::WorkerFrame parse_worker_frame(const std::string& text) {
  pb::WorkerFrame frame;
  HANDOFF_CHECK(google::protobuf::TextFormat::ParseFromString(text, &frame), "text={}", text);
  return frame;
}

// A connection without a socket. A test's thread may deliver frames and read the sent ones while an I/O thread owns it.
class FakeConnection final : public Connection, public std::enable_shared_from_this<FakeConnection> {
 public:
  explicit FakeConnection(PeerRole role = PeerRole::kWorker) : role_(role) {}

  void deliver_bytes(std::string_view frame) {
    run_on_owner([&] { callbacks_.on_frame(frame); });
  }
  void deliver_frame(const std::string& text) { deliver_bytes(parse_worker_frame(text).SerializeAsString()); }
  void deliver_close() {
    run_on_owner([&] { callbacks_.on_closed(absl::UnavailableError("connection closed by the peer")); });
  }
  // Calls `function` on the thread that the connection has moved to, if any, and waits for it.
  void run_on_owner(const std::function<void()>& function) const {
    if (io_context_ == nullptr) return function();
    asio::post(*io_context_, std::packaged_task<void()>(function)).get();
  }
  asio::io_context& get_io_context() const { return *io_context_; }
  // Returns the field names of the messages that were queued so far.
  std::vector<std::string> list_sent_kinds() const {
    std::vector<std::string> kinds;
    std::deque<std::string> payloads;
    run_on_owner([&] { payloads = sent_frames_; });
    for (const std::string& payload : payloads) {
      pb::SchedulerFrame frame;
      HANDOFF_CHECK(frame.ParseFromString(payload), "size={}", payload.size());
      for (const pb::SchedulerMessage& message : frame.messages()) {
        kinds.push_back(pb::SchedulerMessage::descriptor()->FindFieldByNumber(message.kind_case())->name());
      }
    }
    return kinds;
  }

  size_t count_sent_frames() const { return sent_frames_.size(); }
  void set_queued_bytes(size_t queued_bytes) { queued_bytes_ = queued_bytes; }

  void set_callbacks(ConnectionCallbacks callbacks) override { callbacks_ = std::move(callbacks); }
  std::span<char> allocate_frame(size_t size_bytes) override { return sent_frames_.emplace_back(size_bytes, '\0'); }
  absl::Status queue_file_frame(std::string_view, int, uint64_t, size_t) override {
    return absl::UnimplementedError("a control connection sends no files");
  }
  void move_to(asio::io_context& io_context, std::function<void(std::shared_ptr<Connection>)> on_moved) override {
    io_context_ = &io_context;
    run_on_owner([&] { on_moved(shared_from_this()); });
  }
  void flush() override {}
  void close() override { is_open_ = false; }
  void close_after_flush() override { close(); }
  bool is_open() const override { return is_open_; }
  size_t get_queued_bytes() const override { return queued_bytes_; }
  uint64_t get_received_bytes() const override { return 0; }
  PeerRole get_role() const override { return role_; }
  std::vector<std::string> list_local_hosts() const override { return {address_.host}; }
  const Address& get_peer_address() const override { return address_; }

 private:
  const PeerRole role_;
  asio::io_context* io_context_ = nullptr;
  size_t queued_bytes_ = 0;
  ConnectionCallbacks callbacks_;
  std::deque<std::string> sent_frames_;
  Address address_;
  bool is_open_ = true;
};

}  // namespace handoff
