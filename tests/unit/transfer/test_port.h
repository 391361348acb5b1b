#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "../base/test_support.h"
#include "net/blocking_connection.h"
#include "net/framing.h"
#include "transfer/data_client.h"
#include "transfer/data_port.h"
#include "transfer/incoming_file.h"
#include "transfer/wire.h"

namespace handoff {

inline constexpr TimeUs kTestTimeoutUs = 30 * kSecond;

inline const TlsContext& get_test_tls() {
  static const TlsContext tls("secret");
  return tls;
}

template <typename Predicate>
void wait_until(Predicate is_done) {
  const TimeUs deadline_us = get_time_us() + kTestTimeoutUs;
  while (!is_done()) {
    HANDOFF_CHECK(get_time_us() < deadline_us, "condition is false after timeout_us={}", kTestTimeoutUs);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

struct TestObject {
  TestObject(ObjectIndex index, size_t size_bytes)
      : id{1, index, 1}, bytes(generate_bytes(size_bytes, index)), content{size_bytes, hash_bytes(bytes)} {}

  ObjectId id;
  std::string bytes;
  ObjectContent content;
};

// A serving data port on loopback with a directory and a queue of download outcomes.
class TestPort {
 public:
  static DataPortOptions make_options() {
    return {.listen_address = {"127.0.0.1", 0},
            .network_thread_count = 3,
            .silence_timeout_us = kTestTimeoutUs,
            .replica_wait_us = kTestTimeoutUs,
            .progress_interval_us = 10 * kMillisecond};
  }

  explicit TestPort(const DataPortOptions& options = make_options()) {
    DataPortCallbacks callbacks;
    callbacks.on_download_finished = [this](const ObjectId& id, uint64_t) { add_event("finished", id.object); };
    callbacks.on_download_failed = [this](const pb::FetchFailed& failure) {
      add_event(pb::FetchFailed::Cause_Name(failure.cause()), failure.id().object());
    };
    callbacks.on_download_progress = [this](const ObjectId&, uint64_t, uint64_t bytes) { progress_bytes_ = bytes; };
    callbacks.on_replica_unreadable = [this](const ObjectId& id) { add_event("unreadable", id.object); };
    port_ = get_value(DataPort::start(get_test_tls(), options, std::move(callbacks)));
    port_->set_serving_deadline(INT64_MAX);
  }

  DataPort* operator->() const { return port_.get(); }
  std::string get_address() const { return format_address(port_->get_address()); }
  std::filesystem::path get_path(const TestObject& object) const {
    return directory_ / std::to_string(object.id.object);
  }
  bool has_file(const TestObject& object) const {
    return read_file(get_path(object)).value_or("missing") == object.bytes;
  }

  void add_object(const TestObject& object) {
    ASSERT_OK(write_file(get_path(object), object.bytes));
    port_->add_replica(object.id, object.content, get_path(object));
  }

  void download_object(const TestObject& object, std::string source_address) {
    port_->start_download({object.id, 7, object.content, std::move(source_address), 9, get_path(object)});
  }

  void remove_object(const TestObject& object) {
    std::promise<void> removed;
    port_->remove_replicas({object.id}, [&] { removed.set_value(); });
    removed.get_future().wait();
  }

  void wait_for_progress(uint64_t received_bytes) const {
    wait_until([&] { return progress_bytes_ == received_bytes; });
  }

  // Returns the next outcome, such as "finished 3" or "CAUSE_CORRUPT 3" for object index 3.
  std::string take_event() {
    std::unique_lock lock(mutex_);
    if (!has_event_.wait_for(lock, std::chrono::microseconds(kTestTimeoutUs), [&] { return !events_.empty(); })) {
      return "timeout";
    }
    const std::string event = events_.front();
    events_.pop_front();
    return event;
  }

 private:
  void add_event(std::string_view kind, ObjectIndex index) {
    const std::lock_guard lock(mutex_);
    events_.push_back(fmt::format("{} {}", kind, index));
    has_event_.notify_all();
  }

  TemporaryDirectory directory_;
  std::mutex mutex_;
  std::condition_variable has_event_;
  std::deque<std::string> events_;
  std::atomic<uint64_t> progress_bytes_ = UINT64_MAX;
  std::unique_ptr<DataPort> port_;
};

inline std::string encode_frame(StreamId stream, std::string_view body) {
  std::string frame(sizeof(StreamId), '\0');
  store_uint32(stream, frame.data());
  return frame.append(body);
}

inline std::unique_ptr<BlockingConnection> connect_to_port(const TestPort& port) {
  return get_value(BlockingConnection::connect(get_test_tls(), port->get_address(), PeerRole::kData, kTestTimeoutUs));
}

inline void send_data_message(BlockingConnection& connection, StreamId stream, pb::DataMessage message) {
  message.set_stream(stream);
  ASSERT_OK(connection.send_frame(encode_frame(0, message.SerializeAsString()), kTestTimeoutUs));
}

// Skips frames until one ends a stream.
inline pb::DataMessage receive_end(BlockingConnection& connection) {
  while (true) {
    const DataFrame frame = get_value(parse_data_frame(get_value(connection.receive_frame(kTestTimeoutUs))));
    if (frame.message.has_end()) return frame.message;
  }
}

inline pb::DataMessage make_read_request(const TestObject& object, uint64_t offset) {
  pb::DataMessage request = IncomingFile({}, object.content).make_request(object.id);
  request.mutable_read_replica()->set_offset(offset);
  return request;
}

inline pb::DataMessage make_push_request(const TestObject& object) {
  pb::DataMessage request;
  to_proto(object.id, request.mutable_push_replica()->mutable_id());
  to_proto(object.content, request.mutable_push_replica()->mutable_content());
  return request;
}

// Pushes an object to a port in steps, which holds the replica at a chosen offset.
class StepwisePush {
 public:
  StepwisePush(TestPort& port, const TestObject& object) : connection_(connect_to_port(port)) {
    port.download_object(object, "");
    send_data_message(*connection_, 1, make_push_request(object));
    while (get_value(parse_data_frame(get_value(connection_->receive_frame(kTestTimeoutUs)))).stream == 0) continue;
  }

  void send_bytes(std::string_view bytes) {
    for (size_t offset = 0; offset < bytes.size(); offset += kMaxChunkBytes) {
      ASSERT_OK(connection_->send_frame(encode_frame(1, bytes.substr(offset, kMaxChunkBytes)), kTestTimeoutUs));
    }
  }

  void send_end() {
    pb::DataMessage message;
    message.mutable_end();
    send_data_message(*connection_, 1, message);
  }

 private:
  std::unique_ptr<BlockingConnection> connection_;
};

}  // namespace handoff
