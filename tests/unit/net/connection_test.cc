#include "net/connection.h"

#include <gmock/gmock.h>
#include <netinet/tcp.h>

#include <filesystem>

#include "echo_server.h"

namespace handoff {
namespace {

TEST(ConnectionTest, EchoesFramesAcrossRecordAndBatchBoundaries) {
  const EchoServer server;
  const auto connection = server.connect();
  for (const size_t size_bytes : {0, 1, 16379, 16380, 16381, 262144, 263168, 20'000'000}) {
    const std::string frame = generate_bytes(size_bytes, size_bytes);
    EXPECT_TRUE(exchange_frame(*connection, frame) == frame) << "size_bytes=" << size_bytes;
  }
}

TEST(ConnectionTest, ListenerLearnsTheRole) {
  const EchoServer server;
  for (const PeerRole role : {PeerRole::kWorker, PeerRole::kClient, PeerRole::kData}) {
    EXPECT_EQ(exchange_frame(*server.connect(role), "role"), std::to_string(static_cast<int>(role)));
  }
}

TEST(ConnectionTest, DeliversEarlyFramesOnTheThreadThatItMovedTo) {
  const TlsContext tls("secret");
  asio::io_context accepting_context, target_context;
  std::shared_ptr<Connection> moved_connection;
  std::vector<std::string> frames;
  const auto adopt_connection = [&](std::shared_ptr<Connection> connection) {
    connection->set_callbacks({.on_frame = [&](std::string_view frame) {
      EXPECT_TRUE(target_context.get_executor().running_in_this_thread());
      frames.emplace_back(frame);
      if (frames.size() == 2) target_context.stop();
    }});
    moved_connection = std::move(connection);
  };
  const auto listener = get_value(Listener::listen(accepting_context, tls, {"127.0.0.1", 0}, [&](auto connection) {
    connection->move_to(target_context, adopt_connection);
  }));
  const auto client = Connection::connect(accepting_context, tls, listener->get_address(), PeerRole::kClient, {});
  client->send_frame("first");
  client->send_frame(std::string(1'000'000, 'x'));
  const std::jthread accepting_thread([&] { accepting_context.run(); });
  const auto work = asio::make_work_guard(target_context);
  target_context.run_for(std::chrono::microseconds(kTestTimeoutUs));
  accepting_context.stop();
  EXPECT_TRUE(frames == (std::vector<std::string>{"first", std::string(1'000'000, 'x')}));
}

int count_sockets_with_linear_timeouts() {
  int count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    int value = 0;
    socklen_t size = sizeof(value);
    getsockopt(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &value, &size);
    count += value;
  }
  return count;
}

TEST(ConnectionTest, LimitsRetransmissionBackoffAtBothEndsOfWorkerConnectionOnly) {
  for (const PeerRole role : {PeerRole::kWorker, PeerRole::kClient, PeerRole::kData}) {
    const EchoServer server;
    const auto connection = server.connect(role);
    EXPECT_EQ(exchange_frame(*connection, "hello"), "hello");
    EXPECT_EQ(count_sockets_with_linear_timeouts(), role == PeerRole::kWorker ? 2 : 0);
  }
}

TEST(ConnectionTest, ResolvesHostNames) {
  const EchoServer server;
  const auto connection = get_value(BlockingConnection::connect(
      server.get_tls(), {"localhost", server.get_address().port}, PeerRole::kClient, kTestTimeoutUs));
  EXPECT_EQ(exchange_frame(*connection, "hello"), "hello");
}

TEST(ConnectionTest, ReportsRefusedConnectionWithItsAddress) {
  const Address address = EchoServer().get_address();
  const absl::Status status =
      BlockingConnection::connect(TlsContext("secret"), address, PeerRole::kClient, kTestTimeoutUs).status();
  EXPECT_EQ(status, absl::UnavailableError(format_address(address) + ": connect: Connection refused"));
}

TEST(ConnectionTest, StaysUsableAfterReceiveTimeout) {
  const EchoServer server;
  const auto connection = server.connect();
  EXPECT_TRUE(absl::IsDeadlineExceeded(connection->receive_frame(10 * kMillisecond).status()));
  EXPECT_EQ(exchange_frame(*connection, "hello"), "hello");
}

TEST(ConnectionTest, CloseAfterFlushDeliversQueuedFramesDespiteUnreadInput) {
  const EchoServer server;
  const auto connection = server.connect();
  const std::string frame = "last" + generate_bytes(8'000'000, 1);
  ASSERT_OK(connection->send_frame(frame, kTestTimeoutUs));
  EXPECT_TRUE(exchange_frame(*connection, "ignored") == frame);
  EXPECT_TRUE(absl::IsUnavailable(connection->receive_frame(kTestTimeoutUs).status()));
}

TEST(ConnectionTest, DeliversNothingAfterCallbackDropsTheConnection) {
  const EchoServer server;
  asio::io_context io_context;
  std::vector<std::string> events;
  std::shared_ptr<Connection> connection;
  const auto on_frame = [&](std::string_view frame) {
    if (frame == "second") connection.reset();
    events.emplace_back(frame);
  };
  connection = Connection::connect(io_context, server.get_tls(), server.get_address(), PeerRole::kWorker,
                                   {.on_connected = [&] { events.push_back("connected"); },
                                    .on_frame = on_frame,
                                    .on_closed = [&](const absl::Status&) { events.push_back("closed"); }});
  for (const char* frame : {"first", "second", "third"}) connection->send_frame(frame);
  io_context.run();
  EXPECT_THAT(events, testing::ElementsAre("connected", "first", "second"));
}

}  // namespace
}  // namespace handoff
