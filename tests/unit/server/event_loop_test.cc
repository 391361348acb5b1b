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
#include "net/periodic_timer.h"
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

// Returns once the I/O thread has handled and flushed the frames that were released before this call.
std::vector<std::string> list_flushed_kinds(const FakeConnection& connection) {
  connection.run_on_owner([] {});
  return connection.list_sent_kinds();
}

OutgoingFrame make_frame(const std::string& message_text) {
  pb::SchedulerFrame frame;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(message_text, frame.add_messages()));
  return {1, frame.SerializeAsString()};
}

class EventLoopTest : public testing::Test {
 protected:
  void TearDown() override {
    loop_.reset();
    peers_.reset();
    EXPECT_TRUE(remove_recursively(directory_).ok());
  }

  void create_loop(TimeUs lease_us, PolicyFactory make_policy = nullptr) {
    ASSERT_TRUE(make_directories(directory_).ok());
    scheduler_.emplace(SchedulerOptions{.lease_us = lease_us, .make_policy = std::move(make_policy)});
    const auto start_keeper = [&](uint64_t cluster_id, JournaledSessions sessions) {
      return LeaseKeeper(io_context_, peers_.emplace(io_context_, cluster_id, lease_us), std::move(sessions));
    };
    Segment segment = restore_scheduler(directory_ / "journal", graphs_, *scheduler_, start_keeper).value();
    const auto open_journal = [&](ProgressCallback on_progress) {
      return std::make_unique<LocalJournal>(graphs_, std::move(segment), journal_options_, std::move(on_progress));
    };
    loop_.emplace(io_context_, *scheduler_, *peers_, open_journal, lease_us);
  }

  std::shared_ptr<FakeConnection> add_connection() {
    const auto connection = std::make_shared<FakeConnection>();
    peers_->io_threads.add_connection(*connection);
    return connection;
  }

  // Runs the loop, and calls `step` from it every millisecond until that returns false.
  void run_loop_while(const std::function<bool()>& step) {
    const PeriodicTimer timer(io_context_, kMillisecond, [&] {
      if (!step()) loop_->request_stop();
    });
    ASSERT_TRUE(loop_->run().ok());
  }

  const std::filesystem::path directory_ = testing::TempDir() + "event-loop-test-" + generate_random_hex(8);
  asio::io_context io_context_{1};
  GraphStore graphs_{directory_ / "graphs"};
  std::optional<Scheduler> scheduler_;
  JournalOptions journal_options_;
  std::optional<PeerChannels> peers_;
  std::optional<EventLoop> loop_;
};

TEST_F(EventLoopTest, HeartbeatAckOvertakesFramesThatWaitForJournal) {
  journal_options_.fsync_delay_us = 100 * kMillisecond;
  create_loop(60 * kSecond);
  const auto worker = add_connection();
  // The Hello and the heartbeat share the first turn, so the Welcome waits for a record that is not durable yet.
  scheduler_->handle_worker_frame(1, parse_worker_frame(make_hello(1)));
  worker->deliver_frame(kHeartbeat);
  asio::post(io_context_, [this] { loop_->request_stop(); });
  ASSERT_TRUE(loop_->run().ok());
  EXPECT_THAT(list_flushed_kinds(*worker), ElementsAre("heartbeat_ack", "welcome"));
}

TEST_F(EventLoopTest, FramesWaitForTheirRecordAndTheirTicket) {
  IoThreads& threads = peers_.emplace(io_context_, 1, kSecond).io_threads;
  const auto worker = add_connection();
  threads.queue_frames({make_frame("assign {}")}, {.durable_position = 1, .confirmed_ticket = 1});
  threads.queue_heartbeat_acks({make_frame("heartbeat_ack {}")}, /*ticket=*/1);
  threads.queue_frames({make_frame("drop_job {}")}, {.durable_position = 1, .confirmed_ticket = 2});
  threads.queue_frames({make_frame("shutdown {}")}, {.durable_position = 2, .confirmed_ticket = 2});
  EXPECT_THAT(list_flushed_kinds(*worker), ElementsAre());
  threads.release_frames({.durable_position = 0, .confirmed_ticket = 1});
  EXPECT_THAT(list_flushed_kinds(*worker), ElementsAre("heartbeat_ack"));
  threads.release_frames({.durable_position = 1, .confirmed_ticket = 1});
  EXPECT_THAT(list_flushed_kinds(*worker), ElementsAre("heartbeat_ack", "assign"));
  threads.release_frames({.durable_position = 1, .confirmed_ticket = 2});
  EXPECT_THAT(list_flushed_kinds(*worker), ElementsAre("heartbeat_ack", "assign", "drop_job"));
}

TEST_F(EventLoopTest, LeaseKeeperAcknowledgesHelloAndHeartbeatOnlyOnceTheirTicketIsConfirmed) {
  peers_.emplace(io_context_, 1, kSecond);
  const auto worker = add_connection();
  std::atomic<uint64_t> confirmed_ticket = 0;
  std::atomic<int> poll_count = 0;
  const auto wait_for_polls = [&] {
    for (const int end_count = poll_count + 3; poll_count < end_count;) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  };
  const auto get_confirmed_ticket = [&] {
    ++poll_count;
    return confirmed_ticket.load();
  };
  const LeaseKeeper keeper(io_context_, *peers_, {.epochs = {{1, 5}}}, {[] { return 1; }, get_confirmed_ticket});
  worker->deliver_frame(make_hello(1));
  worker->deliver_frame("messages { heartbeat { sent_at_us: 1 } }");
  wait_for_polls();
  EXPECT_THAT(list_flushed_kinds(*worker), ElementsAre());
  confirmed_ticket = 1;
  wait_for_polls();
  EXPECT_THAT(list_flushed_kinds(*worker), ElementsAre("heartbeat_ack", "heartbeat_ack"));
}

TEST(JournaledSessionsTest, HasNoEpochForAWorkerOfAnotherJournal) {
  const JournaledSessions sessions{.cluster_id = 7, .journal_position = 10, .epochs = {{1, 5}}};
  const auto find_epoch = [&](const std::string& fields) {
    return sessions.find_epoch(parse_worker_frame("messages { hello { " + fields + " } }").messages(0).hello());
  };
  EXPECT_EQ(find_epoch("cluster_id: 7 journal_position: 10 worker_id: 1"), 5);
  EXPECT_EQ(find_epoch("cluster_id: 8 journal_position: 10 worker_id: 1"), 0);
  EXPECT_EQ(find_epoch("cluster_id: 7 journal_position: 11 worker_id: 1"), 0);
  EXPECT_EQ(find_epoch("cluster_id: 7 journal_position: 10 worker_id: 2"), 0);
}

TEST(LeaseRenewalTest, AwaitedWorkerIsLostOnlyAfterItsRenewedLease) {
  constexpr TimeUs kLeaseUs = 10 * kSecond;
  const auto load_no_graph = [](const std::string&) { return absl::NotFoundError("no graph"); };
  const auto connect_worker = [](Scheduler& scheduler, uint64_t id) {
    scheduler.handle_worker_frame(id, parse_worker_frame(make_hello(id)));
  };
  Scheduler earlier({.lease_us = kLeaseUs});
  ASSERT_TRUE(earlier.start(7, load_no_graph).ok());
  connect_worker(earlier, 1);
  earlier.handle_worker_frame(1, parse_worker_frame("session_epoch: 1 messages { ready {} }"));
  // The worker still counts with the earlier, longer lease.
  Scheduler scheduler({.lease_us = kLeaseUs / 10});
  ASSERT_TRUE(scheduler.replay_batch(earlier.take_effects().journal_batch).ok());
  ASSERT_TRUE(scheduler.start(8, load_no_graph).ok());
  connect_worker(scheduler, 2);
  pb::Hello hello = parse_worker_frame(make_hello(1)).messages(0).hello();
  EXPECT_EQ(scheduler.renew_awaited_lease(hello), 0);
  hello.set_cluster_id(7);

  constexpr TimeUs kLastRenewalUs = 3 * kLeaseUs;
  TimeUs now_us = 0;
  for (; scheduler.get_metrics().lost_worker_count == 0 && now_us < 10 * kLeaseUs;
       now_us += Scheduler::kTickIntervalUs) {
    scheduler.set_time(now_us, 0);
    if (now_us <= kLastRenewalUs) {
      EXPECT_EQ(scheduler.renew_awaited_lease(hello), 1);
    }
    scheduler.handle_worker_frame(2, parse_worker_frame("session_epoch: 1 messages { ready {} }"));
    scheduler.handle_tick();
    scheduler.take_effects();
  }
  EXPECT_NEAR(now_us, kLastRenewalUs + get_loss_timeout(kLeaseUs), kLeaseUs / 10);
  EXPECT_EQ(scheduler.renew_awaited_lease(hello), 0);
}

TEST_F(EventLoopTest, DeferredWorkDelaysNeitherInputNorOutput) {
  std::shared_ptr<FakeConnection> worker;
  int turn_count = 0;
  // The heartbeat arrives during the second turn. The third one must read it and send its acknowledgement.
  const auto handle_turn = [&] {
    if (++turn_count == 2) worker->deliver_frame(kHeartbeat);
    if (turn_count < 4) return;
    EXPECT_THAT(list_flushed_kinds(*worker), testing::Contains("heartbeat_ack"));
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
  // A handler is always ready on that I/O thread, as if its sockets never ran out of input.
  std::function<void()> saturate_thread = [&] {
    if (get_time_us() < saturated_until_us) asio::post(silent_worker->get_io_context(), saturate_thread);
  };
  saturate_thread();
  run_loop_while([&] {
    heard_worker->deliver_frame(kHeartbeat);
    return scheduler_->get_metrics().lost_worker_count == 0 && get_time_us() < saturated_until_us + 30 * kSecond;
  });
  EXPECT_GT(get_time_us(), saturated_until_us + kLeaseUs);
  EXPECT_EQ(scheduler_->get_metrics().lost_worker_count, 1);
}

}  // namespace
}  // namespace handoff
