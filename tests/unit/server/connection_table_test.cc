#include "server/connection_table.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <limits>

#include "fake_connection.h"
#include "protocol/ids.h"
#include "server/frame_prefix.h"

namespace handoff {
namespace {

using testing::ElementsAre;

class ConnectionTableTest : public testing::Test, public ConnectionHandler {
 protected:
  std::shared_ptr<FakeConnection> add_peer(PeerRole role) {
    const auto connection = std::make_shared<FakeConnection>(role);
    table_.add_connection(connection);
    return connection;
  }
  std::shared_ptr<FakeConnection> add_worker() { return add_peer(PeerRole::kWorker); }

  void process_backlog() {
    table_.process_backlog(std::numeric_limits<TimeUs>::max());
    EXPECT_EQ(table_.get_backlog_bytes(), 0);
  }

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

  ConnectionTable table_{this, 1};
  std::vector<std::string> events_;
};

TEST_F(ConnectionTableTest, HeartbeatBypassesBacklogAndReportsKeepTheirOrder) {
  const auto worker = add_worker();
  worker->deliver_frame("session_epoch: 300 messages { ready {} }");
  worker->deliver_frame("session_epoch: 300 messages { heartbeat { sent_at_us: 1 } } messages { put {} }");
  worker->deliver_frame("session_epoch: 300 messages { heartbeat { sent_at_us: 2 } }");
  worker->deliver_close();
  EXPECT_THAT(std::exchange(events_, {}),
              ElementsAre("1: session_epoch: 300 messages { heartbeat { sent_at_us: 1 } }",
                          "1: session_epoch: 300 messages { heartbeat { sent_at_us: 2 } }"));
  process_backlog();
  EXPECT_THAT(events_, ElementsAre("1: session_epoch: 300 messages { ready { } }",
                                   "1: session_epoch: 300 messages { put { } }", "1: closed"));
}

TEST_F(ConnectionTableTest, HelloPrecedesReportsAndIsDroppedIfItsConnectionHasClosed) {
  add_worker()->deliver_frame("session_epoch: 1 messages { put {} }");
  const auto timed_out_worker = add_worker();
  timed_out_worker->deliver_frame("messages { hello { cpus: 2 } }");
  timed_out_worker->deliver_close();
  add_worker()->deliver_frame("messages { hello { cpus: 3 } }");
  process_backlog();
  EXPECT_THAT(events_, ElementsAre("3: messages { hello { cpus: 3 } }", "1: session_epoch: 1 messages { put { } }",
                                   "2: closed"));
}

TEST_F(ConnectionTableTest, FlushesOldestConnectionFirstAndMergesItsFrames) {
  const auto first_worker = add_worker();
  const auto second_worker = add_worker();
  const TimeUs start_us = get_time_us();
  pb::SchedulerFrame frame;
  frame.add_messages()->mutable_assign();
  table_.queue_frame({2, frame.SerializeAsString()});
  table_.queue_frame({1, frame.SerializeAsString()});
  frame.mutable_messages(0)->mutable_drop_job();
  table_.queue_frame({2, frame.SerializeAsString()});

  table_.flush_connections(start_us - 1, std::numeric_limits<TimeUs>::max());
  EXPECT_EQ(second_worker->count_sent_frames(), 0);
  table_.flush_connections(get_time_us(), /*deadline_us=*/0);
  EXPECT_EQ(first_worker->count_sent_frames(), 0);
  EXPECT_EQ(second_worker->count_sent_frames(), 1);
  EXPECT_THAT(second_worker->list_sent_kinds(), ElementsAre("assign", "drop_job"));
}

TEST_F(ConnectionTableTest, DisconnectsClientThatSendsRequestBeforeReply) {
  const std::string request = pb::ClientRequest().SerializeAsString();
  const auto client = add_peer(PeerRole::kClient);
  client->deliver_bytes(request);
  table_.queue_frame({1, "reply"});
  for (int count = 0; count < 3; ++count) client->deliver_bytes(request);
  EXPECT_THAT(events_, ElementsAre("1: request", "1: request", "1: closed"));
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
  EXPECT_THAT(events_, ElementsAre("1: graph ab", "1: graph cd", "1: closed"));
}

TEST_F(ConnectionTableTest, DisconnectsPeerAboveMaxQueuedBytes) {
  ConnectionId id = 0;
  for (const PeerRole role : {PeerRole::kClient, PeerRole::kWorker}) {
    const auto peer = add_peer(role);
    peer->set_queued_bytes(ConnectionTable::kMaxQueuedBytes);
    table_.queue_frame({++id, "frame"});
    EXPECT_TRUE(table_.has_connection(id));
    peer->set_queued_bytes(ConnectionTable::kMaxQueuedBytes + 1);
    table_.queue_frame({id, "frame"});
  }
  EXPECT_THAT(events_, ElementsAre("1: closed", "2: closed"));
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
