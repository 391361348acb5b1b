// The queue from the scheduler's I/O threads to its event loop.
#pragma once

#include <google/protobuf/arena.h>
#include <google/protobuf/message_lite.h>

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/clock.h"
#include "scheduler/core/effects.h"

namespace handoff {

// One event of a connection.
struct Input {
  enum class Kind : uint8_t {
    kOpened,        // The first event of every connection.
    kHello,         // `bytes` is a WorkerFrame, which is smaller unparsed. The message is a Hello with its ids.
    kHeartbeat,     // The message is a WorkerFrame with only a heartbeat.
    kReports,       // The message is any other WorkerFrame.
    kRequest,       // The message is a ClientRequest other than `submit`.
    kSubmit,        // The message is a ClientRequest with `submit`, and `bytes` is its graph.
    kWorkerClosed,  // Every connection ends with one of these two, whichever side has closed it.
    kClientClosed,
  };

  template <typename Message>
  const Message& get_message() const {
    return static_cast<const Message&>(*message);
  }

  Kind kind = Kind::kOpened;
  ConnectionId connection = 0;
  std::unique_ptr<google::protobuf::Arena> arena;  // Owns `message`.
  const google::protobuf::MessageLite* message = nullptr;
  std::string bytes;
  TimeUs received_at_us = 0;  // The inbox sets these two.
  size_t memory_bytes = 0;
};

// Thread-safe, with one consumer. An input counts towards the limit until the consumer has released it.
class Inbox {
 public:
  static constexpr size_t kDefaultMaxBytes = size_t{1} << 30;

  // `wake_consumer` is called at most once between two calls of take_inputs. A heartbeat does not call it, so that
  // those of a large cluster share a few turns.
  explicit Inbox(std::function<void()> wake_consumer, size_t max_bytes = kDefaultMaxBytes)
      : wake_consumer_(std::move(wake_consumer)), max_bytes_(max_bytes) {}

  // Blocks while the inbox is open and holds more than `max_bytes`. The sockets of that thread then stay unread.
  void add_input(Input input);
  // Returns the inputs that were added since the last call, in order.
  std::vector<Input> take_inputs();
  // `memory_bytes` is a sum of Input::memory_bytes.
  void release_memory(size_t memory_bytes);
  // Later inputs are dropped.
  void close();

 private:
  const std::function<void()> wake_consumer_;
  const size_t max_bytes_;

  std::mutex mutex_;  // Guards the remaining members.
  std::vector<Input> inputs_;
  size_t memory_bytes_ = 0;
  bool has_woken_consumer_ = false;
  bool is_closed_ = false;
  std::condition_variable memory_released_;
};

}  // namespace handoff
