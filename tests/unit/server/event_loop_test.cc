// Runs the event loop in this process, with fake connections.
#include "server/event_loop.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <asio/post.hpp>

#include "base/file.h"
#include "base/random.h"
#include "fake_connection.h"
#include "journal/local_journal.h"
#include "scheduler/core/policy.h"
#include "server/state_directory.h"

namespace handoff {
namespace {

using testing::ElementsAre;

constexpr char kHeartbeat[] = "session_epoch: 1 messages { heartbeat {} }";

std::string make_hello(uint64_t worker_id) {
  return fmt::format("messages {{ hello {{ protocol_version: {} worker_id: {} cpus: 1 }} }}", kProtocolVersion,
                     worker_id);
}

// Always has deferred work, and calls `on_turn` in each turn.
class DeferringPolicy : public Policy {
 public:
  explicit DeferringPolicy(std::function<void()> on_turn) : on_turn_(std::move(on_turn)) {}

  void handle_changes(std::span<const Change> /*changes*/, std::span<const WorkerIndex> /*workers*/) override {}
  TurnResult take_turn(bool /*is_tick*/) override {
    on_turn_();
    return {.has_deferred_work = true};
  }

 private:
  std::function<void()> on_turn_;
};

class EventLoopTest : public testing::Test {
 protected:
  void TearDown() override {
    loop_.reset();
    EXPECT_TRUE(remove_recursively(directory_).ok());
  }

  void create_loop(TimeUs lease_us, PolicyFactory make_policy = nullptr) {
    ASSERT_TRUE(make_directories(directory_).ok());
    scheduler_.emplace(SchedulerOptions{.lease_us = lease_us, .make_policy = std::move(make_policy)});
    Segment segment = restore_scheduler(directory_ / "journal", graphs_, *scheduler_).value();
    const auto open_journal = [&](std::function<void()> notify) {
      return std::make_unique<LocalJournal>(graphs_, std::move(segment), JournalOptions{}, std::move(notify));
    };
    loop_.emplace(io_context_, *scheduler_, open_journal, lease_us);
  }

  std::shared_ptr<FakeConnection> add_connection() {
    const auto connection = std::make_shared<FakeConnection>();
    loop_->add_connection(connection);
    return connection;
  }

  // Calls `step` from the loop until it returns false, and then stops the loop. With interval_us=0, a handler is always
  // ready, as if the sockets never ran out of input.
  void repeat_step(std::function<bool()> step, const TimeUs& interval_us) {
    const auto run_step = [this, step = std::move(step), &interval_us](auto...) {
      step() ? repeat_step(step, interval_us) : loop_->request_stop();
    };
    if (interval_us == 0) {
      asio::post(io_context_, run_step);
      return;
    }
    timer_.expires_after(std::chrono::microseconds(interval_us));
    timer_.async_wait(run_step);
  }

  const std::filesystem::path directory_ = testing::TempDir() + "event-loop-test-" + generate_random_hex(8);
  asio::io_context io_context_{1};
  asio::steady_timer timer_{io_context_};
  GraphStore graphs_{directory_ / "graphs"};
  std::optional<Scheduler> scheduler_;
  std::optional<EventLoop> loop_;
};

TEST_F(EventLoopTest, HeartbeatAckOvertakesFramesThatWaitForJournal) {
  create_loop(60 * kSecond);
  const auto worker = add_connection();
  // The Hello and the heartbeat share the first turn, so the Welcome waits for a record that is not durable yet.
  scheduler_->handle_worker_frame(1, parse_worker_frame(make_hello(1)));
  worker->deliver_frame(kHeartbeat);
  asio::post(io_context_, [this] { loop_->request_stop(); });
  ASSERT_TRUE(loop_->run().ok());
  EXPECT_THAT(worker->list_sent_kinds(), ElementsAre("heartbeat_ack", "welcome"));
}

TEST_F(EventLoopTest, DeferredWorkDelaysNeitherInputNorOutput) {
  std::shared_ptr<FakeConnection> worker;
  int turn_count = 0;
  // The heartbeat arrives during the second turn. The third one must read it and send its acknowledgement.
  const auto handle_turn = [&] {
    if (++turn_count == 2) asio::post(io_context_, [&] { worker->deliver_frame(kHeartbeat); });
    if (turn_count < 4) return;
    EXPECT_THAT(worker->list_sent_kinds(), testing::Contains("heartbeat_ack"));
    loop_->request_stop();
  };
  create_loop(60 * kSecond, [&](const Commands&) { return std::make_unique<DeferringPolicy>(handle_turn); });
  worker = add_connection();
  worker->deliver_frame(make_hello(1));
  ASSERT_TRUE(loop_->run().ok());
}

TEST_F(EventLoopTest, DeclaresNoWorkerLostWhileInputIsUnread) {
  constexpr TimeUs kLeaseUs = 300 * kMillisecond;
  create_loop(kLeaseUs);
  const auto heard_worker = add_connection();
  heard_worker->deliver_frame(make_hello(1));
  const auto silent_worker = add_connection();
  silent_worker->deliver_frame(make_hello(2));
  // Until Ready, the timeout of the Welcome applies instead of the lease.
  for (const auto& worker : {heard_worker, silent_worker}) {
    worker->deliver_frame("session_epoch: 1 messages { ready {} }");
  }
  const TimeUs saturated_until_us = get_time_us() + 3 * kLeaseUs;
  TimeUs interval_us = 0;
  const auto step = [&] {
    heard_worker->deliver_frame(kHeartbeat);
    if (get_time_us() > saturated_until_us) interval_us = kMillisecond;
    return scheduler_->get_metrics().lost_worker_count == 0 && get_time_us() < saturated_until_us + 30 * kSecond;
  };
  repeat_step(step, interval_us);
  ASSERT_TRUE(loop_->run().ok());
  EXPECT_GT(get_time_us(), saturated_until_us + kLeaseUs);
  EXPECT_EQ(scheduler_->get_metrics().lost_worker_count, 1);
}

}  // namespace
}  // namespace handoff
