// What a peer without the secret can and cannot do to a listener.
#include <poll.h>
#include <sys/resource.h>

#include "echo_server.h"
#include "net/socket.h"
#include "net/tls_session.h"

namespace handoff {
namespace {

bool wait_for_event(const FileDescriptor& socket, short event, TimeUs timeout_us) {
  pollfd request{socket.get(), event};
  return ::poll(&request, 1, timeout_us / kMillisecond) == 1;
}

FileDescriptor connect_without_tls(const auto& server) {
  FileDescriptor socket =
      get_value(open_connecting_socket({asio::ip::address_v4::loopback(), server.get_address().port}));
  EXPECT_TRUE(wait_for_event(socket, POLLOUT, kTestTimeoutUs));
  return socket;
}

bool is_closed_within(const FileDescriptor& socket, TimeUs timeout_us) {
  return wait_for_event(socket, POLLRDHUP, timeout_us);
}

constexpr ConnectionOptions kNoHandshakeTimeout = {.handshake_timeout_us = 10 * kTestTimeoutUs};

TEST(ListenerTest, RejectsAnotherSecret) {
  const EchoServer server;
  const absl::Status status =
      BlockingConnection::connect(TlsContext("other"), server.get_address(), PeerRole::kClient, kTestTimeoutUs)
          .status();
  EXPECT_TRUE(absl::IsUnauthenticated(status)) << status;
  EXPECT_EQ(server.get_accepted_count(), 0);
}

TEST(ListenerTest, ClosesConnectionsThatSendAnythingButAHandshake) {
  const EchoServer server({.connection = kNoHandshakeTimeout});
  // The start of a ClientHello that announces 64 KiB.
  const std::string oversized_hello = std::string("\x16\x03\x01\x40\x00\x01\x01\x00\x00", 9) + std::string(5000, '\0');
  for (const std::string& bytes : {std::string("GET / HTTP/1.1\r\n\r\n"), std::string(8, '\xff'), oversized_hello}) {
    const FileDescriptor socket = connect_without_tls(server);
    ASSERT_OK(write_all(socket.get(), bytes));
    EXPECT_TRUE(is_closed_within(socket, kTestTimeoutUs));
  }
  EXPECT_EQ(server.get_accepted_count(), 0);
}

TEST(ListenerTest, HandshakeTimeoutClosesOnlyUnauthenticatedConnections) {
  const EchoServer server({.connection = {.handshake_timeout_us = kSecond}});
  const auto authenticated = server.connect();
  EXPECT_TRUE(is_closed_within(connect_without_tls(server), kTestTimeoutUs));
  EXPECT_EQ(exchange_frame(*authenticated, "hello"), "hello");
}

TEST(ListenerTest, EvictsOldestIdleConnectionsForAuthenticatedPeer) {
  const EchoServer server({.connection = kNoHandshakeTimeout, .max_unauthenticated_count = 8});
  std::vector<FileDescriptor> idle_sockets;
  for (int count = 0; count < 12; ++count) idle_sockets.push_back(connect_without_tls(server));
  EXPECT_EQ(exchange_frame(*server.connect(), "hello"), "hello");
  for (size_t index = 0; index < idle_sockets.size(); ++index) {
    const bool is_evicted = index < 5;
    EXPECT_EQ(is_closed_within(idle_sockets[index], is_evicted ? kTestTimeoutUs : 0), is_evicted) << "index=" << index;
  }
}

TEST(ListenerTest, IdleConnectionsInTheBacklogLockOutNoPeer) {
  const EchoServer server({.connection = kNoHandshakeTimeout, .max_unauthenticated_count = 2});
  // At 500 ms for every two of them, the peer would exceed its timeout.
  std::vector<FileDescriptor> idle_sockets;
  for (int count = 0; count < 200; ++count) idle_sockets.push_back(connect_without_tls(server));
  EXPECT_EQ(exchange_frame(*server.connect(), "hello"), "hello");
}

TEST(ListenerTest, EvictsNoPeerThatHasShownTheSecret) {
  const EchoServer server({.connection = kNoHandshakeTimeout, .max_unauthenticated_count = 2});
  ByteQueue output, input;
  TlsSession slow_session(server.get_tls(), PeerRole::kClient, false, &output);
  ASSERT_OK(slow_session.process_input({}, input));
  const FileDescriptor slow_socket = connect_without_tls(server);
  ASSERT_OK(write_all(slow_socket.get(), output.get_bytes()));
  ASSERT_TRUE(wait_for_event(slow_socket, POLLIN, kTestTimeoutUs));
  const FileDescriptor idle_socket = connect_without_tls(server);
  EXPECT_EQ(exchange_frame(*server.connect(), "hello"), "hello");
  EXPECT_TRUE(is_closed_within(idle_socket, kTestTimeoutUs));
  EXPECT_FALSE(is_closed_within(slow_socket, 0));
}

TEST(ListenerTest, AnswersNoOverdueHandshakeDuringAnOverload) {
  struct TestCase {
    std::string_view name;
    int peer_count;
    TimeUs max_overloaded_wait_us;
    int expected_answer_count;
  };
  const TestCase test_cases[] = {{"many overdue peers", 100, 0, 0},
                                 {"few overdue peers", 10, 0, 10},
                                 {"many recent peers", 100, 10 * kTestTimeoutUs, 100}};
  for (const auto& [name, peer_count, max_overloaded_wait_us, expected_answer_count] : test_cases) {
    SCOPED_TRACE(name);
    const TlsContext tls("secret");
    ByteQueue client_hello, input;
    ASSERT_OK(TlsSession(tls, PeerRole::kWorker, false, &client_hello).process_input({}, input));
    asio::io_context io_context;
    const auto listener = get_value(
        Listener::listen(io_context, tls, {"127.0.0.1", 0}, {},
                         {.connection = kNoHandshakeTimeout, .max_overloaded_wait_us = max_overloaded_wait_us}));
    std::vector<FileDescriptor> sockets;
    for (int count = 0; count < peer_count; ++count) {
      sockets.push_back(connect_without_tls(*listener));
      ASSERT_OK(write_all(sockets.back().get(), client_hello.get_bytes()));
    }
    int answer_count = 0;
    for (const FileDescriptor& socket : sockets) {
      while (!wait_for_event(socket, POLLIN, 0)) io_context.run_one();
      char byte = 0;
      answer_count += ::recv(socket.get(), &byte, 1, 0) == 1 ? 1 : 0;
    }
    EXPECT_EQ(answer_count, expected_answer_count);
  }
}

TEST(ListenerTest, HandshakeThreadsPassEachConnectionToTheListenersThread) {
  const EchoServer server({.handshake_thread_count = 3});
  for (int count = 0; count < 10; ++count) EXPECT_EQ(exchange_frame(*server.connect(), "hello"), "hello");
  EXPECT_FALSE(
      BlockingConnection::connect(TlsContext("other"), server.get_address(), PeerRole::kClient, kTestTimeoutUs).ok());
  EXPECT_EQ(server.get_accepted_count(), 10);
}

TEST(ListenerTest, ClosesConnectionThatExceedsFrameLimit) {
  const EchoServer server({.connection = {.max_frame_bytes = 1000}});
  const auto connection = server.connect();
  EXPECT_EQ(exchange_frame(*connection, std::string(1000, 'x')).size(), 1000);
  ASSERT_OK(connection->send_frame(std::string(1001, 'x'), kTestTimeoutUs));
  EXPECT_TRUE(absl::IsUnavailable(connection->receive_frame(kTestTimeoutUs).status()));
}

TEST(ListenerTest, AcceptsAgainAfterRunningOutOfDescriptors) {
  const EchoServer server;
  EXPECT_EQ(exchange_frame(*server.connect(), "hello"), "hello");
  const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  const Endpoint endpoint(asio::ip::address_v4::loopback(), server.get_address().port);
  rlimit limit;
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted_limit{1, limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  EXPECT_EQ(::connect(socket.get(), endpoint.data(), endpoint.size()), 0);
  EXPECT_OK(write_all(socket.get(), "not a handshake"));
  EXPECT_FALSE(is_closed_within(socket, 100 * kMillisecond));
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(is_closed_within(socket, kTestTimeoutUs));
  EXPECT_EQ(exchange_frame(*server.connect(), "hello"), "hello");
}

}  // namespace
}  // namespace handoff
