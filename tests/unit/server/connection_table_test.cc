#include "server/connection_table.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fake_connection.h"
#include "protocol/ids.h"
#include "server/backlog.h"
#include "server/frame_prefix.h"

namespace handoff {
namespace {

using testing::ElementsAre;

constexpr auto renew_no_lease = [](const pb::Hello&) -> uint64_t { return 0; };

class ConnectionTableTest : public testing::Test, public InputHandler {
 protected:
  std::shared_ptr<FakeConnection> add_peer(PeerRole role) {
    const auto connection = std::make_shared<FakeConnection>(role);
    table_.add_connection(++last_id_, connection);
    return connection;
  }
  std::shared_ptr<FakeConnection> add_worker() { return add_peer(PeerRole::kWorker); }

  void process_urgent_inputs() {
    EXPECT_THAT(backlog_.take_inputs(renew_no_lease), testing::IsEmpty());
    backlog_.process_urgent_inputs(*this);
  }
  std::vector<std::string> take_urgent_events() {
    process_urgent_inputs();
    return std::exchange(events_, {});
  }
  std::vector<std::string> take_events(TimeUs budget_us = 60 * kSecond) {
    process_urgent_inputs();
    backlog_.process_queues(*this, budget_us, budget_us);
    return std::exchange(events_, {});
  }

  void handle_heartbeat(ConnectionId id, const pb::WorkerFrame& frame) override { handle_worker_frame(id, frame); }
  void handle_worker_frame(ConnectionId id, const pb::WorkerFrame& frame) override {
    events_.push_back(fmt::format("{}: {}", id, frame.ShortDebugString()));
  }
  void handle_disconnect(ConnectionId id) override { events_.push_back(fmt::format("{}: closed", id)); }
  void handle_client_request(ConnectionId id, const pb::ClientRequest&) override {
    events_.push_back(fmt::format("{}: request", id));
  }
  void handle_graph(ConnectionId id, std::string, std::string graph_bytes) override {
    events_.push_back(fmt::format("{}: graph {}", id, graph_bytes));
  }

  int wake_count_ = 0;
  Inbox inbox_{[this] { ++wake_count_; }};
  Backlog backlog_{inbox_};
  ConnectionTable table_{inbox_, 1};
  ConnectionId last_id_ = 0;
  std::vector<std::string> events_;
};

TEST_F(ConnectionTableTest, HeartbeatBypassesBacklogAndReportsKeepTheirOrder) {
  const auto worker = add_worker();
  worker->deliver_frame("session_epoch: 300 messages { ready {} }");
  worker->deliver_frame("session_epoch: 300 messages { heartbeat { sent_at_us: 1 } } messages { put {} }");
  worker->deliver_frame("session_epoch: 300 messages { heartbeat { sent_at_us: 2 } }");
  worker->deliver_close();
  EXPECT_THAT(take_urgent_events(), ElementsAre("1: session_epoch: 300 messages { heartbeat { sent_at_us: 1 } }",
                                                "1: session_epoch: 300 messages { heartbeat { sent_at_us: 2 } }"));
  EXPECT_THAT(take_events(), ElementsAre("1: session_epoch: 300 messages { ready { } }",
                                         "1: session_epoch: 300 messages { put { } }", "1: closed"));
}

TEST_F(ConnectionTableTest, HelloPrecedesReportsAndIsDroppedIfItsConnectionHasClosed) {
  add_worker()->deliver_frame("session_epoch: 1 messages { put {} }");
  const auto timed_out_worker = add_worker();
  timed_out_worker->deliver_frame("messages { hello { cpus: 2 } }");
  timed_out_worker->deliver_close();
  add_worker()->deliver_frame("messages { hello { cpus: 3 } }");
  EXPECT_THAT(take_events(), ElementsAre("3: messages { hello { cpus: 3 } }",
                                         "1: session_epoch: 1 messages { put { } }", "2: closed"));
}

TEST_F(ConnectionTableTest, NeitherHellosNorReportsStarve) {
  const auto worker = add_worker();
  for (int count = 0; count < 2; ++count) worker->deliver_frame("session_epoch: 1 messages { ready {} }");
  for (int count = 0; count < 2; ++count) add_worker()->deliver_frame("messages { hello { cpus: 1 } }");
  EXPECT_THAT(take_events(/*budget_us=*/0),
              ElementsAre("2: messages { hello { cpus: 1 } }", "1: session_epoch: 1 messages { ready { } }"));
}

TEST_F(ConnectionTableTest, AcknowledgesHeartbeatsItselfOnlyWhileTheirHelloWaits) {
  const auto worker = add_worker();
  worker->deliver_frame("messages { hello { worker_id: 7 sent_at_us: 1 } }");
  worker->deliver_frame("messages { heartbeat { sent_at_us: 2 } }");
  const std::vector<OutgoingFrame> acks =
      backlog_.take_inputs([](const pb::Hello& hello) { return hello.worker_id(); });
  ASSERT_EQ(acks.size(), 2);
  for (size_t index = 0; index < acks.size(); ++index) {
    pb::SchedulerFrame ack;
    ASSERT_TRUE(ack.ParseFromString(acks[index].payload));
    EXPECT_EQ(ack.session_epoch(), 7);
    EXPECT_EQ(ack.messages(0).heartbeat_ack().sent_at_us(), index + 1);
  }
  EXPECT_THAT(take_events(), ElementsAre("1: messages { hello { worker_id: 7 sent_at_us: 1 } }"));
  worker->deliver_frame("messages { heartbeat { sent_at_us: 3 } }");
  EXPECT_THAT(take_events(), ElementsAre("1: messages { heartbeat { sent_at_us: 3 } }"));
}

TEST_F(ConnectionTableTest, OnlyInputOtherThanHeartbeatsWakesTheLoop) {
  const auto worker = add_worker();
  worker->deliver_frame("session_epoch: 1 messages { heartbeat { sent_at_us: 1 } }");
  EXPECT_EQ(wake_count_, 0);
  for (int expected_count = 1; expected_count <= 2; ++expected_count) {
    for (int count = 0; count < 2; ++count) worker->deliver_frame("session_epoch: 1 messages { ready {} }");
    EXPECT_EQ(wake_count_, expected_count);
    take_events();
  }
}

TEST_F(ConnectionTableTest, DropsQueuedInputAfterStopReceiving) {
  const auto worker = add_worker();
  worker->deliver_frame("session_epoch: 1 messages { ready {} }");
  take_urgent_events();
  backlog_.stop_receiving(1);
  worker->deliver_frame("session_epoch: 1 messages { heartbeat { sent_at_us: 1 } }");
  worker->deliver_close();
  EXPECT_THAT(take_events(), ElementsAre());
  EXPECT_EQ(backlog_.get_connection_count(), 0);
}

TEST_F(ConnectionTableTest, FullInboxBlocksItsProducerUntilInputIsProcessed) {
  Inbox inbox([] {}, /*max_bytes=*/0);
  Backlog backlog(inbox);
  const auto add_input = [&] {
    return std::async(std::launch::async, [&] { inbox.add_input({Input::Kind::kWorkerClosed, 1}); });
  };
  inbox.add_input({Input::Kind::kOpened, 1});
  backlog.take_inputs(renew_no_lease);
  add_input().get();
  std::future<void> producer = add_input();
  backlog.take_inputs(renew_no_lease);
  EXPECT_EQ(producer.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  backlog.process_queues(*this, 0, 0);
  producer.get();
  producer = add_input();
  inbox.close();
  producer.get();
  EXPECT_EQ(inbox.take_inputs().size(), 1);
}

TEST_F(ConnectionTableTest, MergesTheFramesOfAWorker) {
  const auto worker = add_worker();
  pb::SchedulerFrame frame;
  frame.add_messages()->mutable_assign();
  table_.queue_frame({1, frame.SerializeAsString()});
  frame.mutable_messages(0)->mutable_drop_job();
  table_.queue_frame({1, frame.SerializeAsString()});
  EXPECT_EQ(worker->count_sent_frames(), 0);
  table_.flush_connections();
  EXPECT_EQ(worker->count_sent_frames(), 1);
  EXPECT_THAT(worker->list_sent_kinds(), ElementsAre("assign", "drop_job"));
}

TEST_F(ConnectionTableTest, DisconnectsClientThatSendsRequestBeforeReply) {
  const std::string request = pb::ClientRequest().SerializeAsString();
  const auto client = add_peer(PeerRole::kClient);
  client->deliver_bytes(request);
  table_.queue_frame({1, "reply"});
  for (int count = 0; count < 3; ++count) client->deliver_bytes(request);
  EXPECT_THAT(take_events(), ElementsAre("1: request", "1: request", "1: closed"));
}

TEST_F(ConnectionTableTest, SubmitAndItsGraphAreOneRequest) {
  pb::ClientRequest request;
  request.set_protocol_version(kProtocolVersion);
  request.mutable_submit()->set_graph_bytes(2);
  const auto client = add_peer(PeerRole::kClient);
  const auto submit_graph = [&](std::string_view graph_bytes) {
    client->deliver_bytes(request.SerializeAsString());
    client->deliver_bytes(graph_bytes.substr(0, 1));
    client->deliver_bytes(graph_bytes.substr(1));
  };
  submit_graph("ab");
  table_.send_client_error(1, "invalid graph");
  submit_graph("cd");
  submit_graph("ef");
  EXPECT_THAT(take_events(), ElementsAre("1: graph ab", "1: graph cd", "1: closed"));
}

TEST_F(ConnectionTableTest, DisconnectsPeerAboveMaxQueuedBytes) {
  for (const PeerRole role : {PeerRole::kClient, PeerRole::kWorker}) {
    const auto peer = add_peer(role);
    peer->set_queued_bytes(ConnectionTable::kMaxQueuedBytes);
    table_.queue_frame({last_id_, "frame"});
    EXPECT_THAT(take_events(), ElementsAre());
    peer->set_queued_bytes(ConnectionTable::kMaxQueuedBytes + 1);
    table_.queue_frame({last_id_, "frame"});
    EXPECT_THAT(take_events(), ElementsAre(fmt::format("{}: closed", last_id_)));
  }
}

TEST(FramePrefixTest, TruncatedMessageHasNoFieldNumber) {
  pb::WorkerFrame frame;
  frame.set_session_epoch(UINT64_MAX);
  frame.add_messages()->mutable_hello()->set_name(std::string(200, 'x'));
  const std::string bytes = frame.SerializeAsString();
  EXPECT_EQ(read_frame_prefix(bytes).field_number, pb::WorkerMessage::kHelloFieldNumber);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(read_frame_prefix(bytes.substr(0, size)).field_number, 0) << "size=" << size;
  }
}

}  // namespace
}  // namespace handoff
