// Speaks the protocols to run_scheduler in a child process.
#include "server/server.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/file.h"
#include "base/random.h"
#include "job/job_file.h"
#include "net/access_file.h"
#include "net/blocking_connection.h"
#include "net/socket.h"
#include "protocol/client.pb.h"
#include "server/connection_table.h"

namespace handoff {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr TimeUs kTimeoutUs = 30 * kSecond;
const std::string kToken(32, 'a');

std::string make_graph(const std::string& ranges = "1-3") {
  return compile_plain_array(ranges, {"true"}).value().graph->serialize();
}

pb::ClientRequest make_request() {
  pb::ClientRequest request;
  request.set_protocol_version(kProtocolVersion);
  return request;
}

pb::ClientRequest make_submit_request(const std::string& token, uint64_t graph_bytes) {
  pb::ClientRequest request = make_request();
  request.mutable_submit()->set_token(token);
  request.mutable_submit()->set_graph_bytes(graph_bytes);
  return request;
}

class ServerTest : public testing::Test {
 protected:
  void SetUp() override {
    // Bound and never listening, so that the port stays reserved between scheduler processes.
    const int is_enabled = 1;
    setsockopt(reserved_socket_.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    const Endpoint endpoint(asio::ip::address_v4::loopback(), 0);
    ASSERT_EQ(bind(reserved_socket_.get(), endpoint.data(), endpoint.size()), 0);
    access_ = generate_access({get_socket_address(reserved_socket_.get())});
    ASSERT_TRUE(make_directories(directory_).ok());
    ASSERT_TRUE(write_access_file(options_.access_path, access_).ok());
  }

  void TearDown() override {
    if (process_id_ != 0) stop_scheduler(SIGKILL);
    EXPECT_TRUE(remove_recursively(directory_).ok());
  }

  void start_scheduler() {
    process_id_ = fork();
    if (process_id_ != 0) return;
    const absl::Status status = run_scheduler(options_);
    write_file(directory_ / "error", get_message(status)).IgnoreError();
    _exit(status.ok() ? 0 : 1);
  }

  // Returns the wait status. Signal 0 only waits.
  int stop_scheduler(int signal_number) {
    int wait_status = 0;
    kill(process_id_, signal_number);
    waitpid(std::exchange(process_id_, 0), &wait_status, 0);
    return wait_status;
  }

  std::unique_ptr<BlockingConnection> connect(PeerRole role = PeerRole::kClient) {
    const TimeUs deadline_us = get_time_us() + kTimeoutUs;
    while (true) {
      auto connection =
          BlockingConnection::connect(TlsContext(access_.secret), access_.schedulers.front(), role, kTimeoutUs);
      if (connection.ok() || get_time_us() > deadline_us) return std::move(connection).value();
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  }

  // A failed connection is returned as an error in the reply.
  pb::ClientReply send_frames(const std::vector<std::string>& frames) {
    const auto connection = connect();
    for (const std::string& frame : frames) connection->send_frame(frame, kTimeoutUs).IgnoreError();
    pb::ClientReply reply;
    if (!connection->receive_message(&reply, kTimeoutUs).ok()) reply.set_error("no reply");
    return reply;
  }

  pb::ClientReply submit_graph(const std::string& token, const std::string& graph) {
    return send_frames(
        {make_submit_request(token, graph.size()).SerializeAsString(), graph.substr(0, 3), graph.substr(3)});
  }

  int count_jobs() {
    pb::ClientRequest request = make_request();
    request.mutable_jobs();
    const pb::ClientReply reply = send_frames({request.SerializeAsString()});
    EXPECT_EQ(reply.error(), "");
    return reply.jobs_size();
  }

  std::vector<std::string> list_graphs() const { return list_directory(options_.state_directory / "graphs").value(); }

  const std::filesystem::path directory_ = testing::TempDir() + "server-test-" + generate_random_hex(8);
  ServerOptions options_{
      .access_path = directory_ / "access", .state_directory = directory_ / "state", .http_address = "off"};
  const FileDescriptor reserved_socket_{socket(AF_INET, SOCK_STREAM, 0)};
  Access access_;
  pid_t process_id_ = 0;
};

TEST_F(ServerTest, RepeatedSubmitReturnsSameJobAfterKill) {
  start_scheduler();
  EXPECT_EQ(submit_graph(kToken, make_graph()).job_status().id(), 1);
  stop_scheduler(SIGKILL);
  start_scheduler();
  EXPECT_EQ(submit_graph(kToken, make_graph()).job_status().id(), 1);
  EXPECT_THAT(submit_graph(kToken, make_graph("1-9")).error(), HasSubstr("belongs to another graph"));
  EXPECT_EQ(stop_scheduler(SIGTERM), 0);
  start_scheduler();  // Fails if the repeated submit has released the job's reference to its graph.
  EXPECT_EQ(count_jobs(), 1);
}

TEST_F(ServerTest, HoldsReplyUntilRecordIsDurable) {
  options_.fsync_delay_us = 300 * kMillisecond;
  start_scheduler();
  ASSERT_EQ(count_jobs(), 0);
  const TimeUs start_us = get_time_us();
  EXPECT_EQ(submit_graph(kToken, make_graph()).error(), "");
  EXPECT_GE(get_time_us() - start_us, options_.fsync_delay_us);
}

TEST_F(ServerTest, RefusesInvalidRequestsAndStoresNothing) {
  const std::string graph = make_graph();
  pb::ClientRequest other_version = make_submit_request(kToken, graph.size());
  other_version.set_protocol_version(99);
  start_scheduler();
  EXPECT_THAT(submit_graph("short", graph).error(), HasSubstr("32 lowercase hexadecimal digits"));
  EXPECT_THAT(submit_graph(kToken, graph.substr(1)).error(), HasSubstr("graph"));
  EXPECT_THAT(send_frames({other_version.SerializeAsString(), graph}).error(), HasSubstr("protocol_version=99"));
  EXPECT_THAT(send_frames({make_submit_request(kToken, 5).SerializeAsString(), graph}).error(),
              HasSubstr("longer than graph_bytes=5"));
  EXPECT_THAT(
      send_frames({make_submit_request(kToken, ConnectionTable::kMaxGraphBytes + 1).SerializeAsString()}).error(),
      HasSubstr("exceeds the limit"));
  EXPECT_THAT(send_frames({"\xff"}).error(), HasSubstr("is no ClientRequest"));
  EXPECT_EQ(count_jobs(), 0);
  EXPECT_THAT(list_graphs(), IsEmpty());
}

TEST_F(ServerTest, ClosesWorkerConnectionAfterInvalidFrame) {
  start_scheduler();
  const auto connection = connect(PeerRole::kWorker);
  ASSERT_TRUE(connection->send_frame("\xff", kTimeoutUs).ok());
  EXPECT_TRUE(absl::IsUnavailable(connection->receive_frame(kTimeoutUs).status()));
  EXPECT_EQ(count_jobs(), 0);
}

TEST_F(ServerTest, ClosesConnectionThatReadsNoReplies) {
  start_scheduler();
  const std::string line = fmt::format(R"({{"name":"a","command":"{}"}})", std::string(100'000, 'x'));
  ASSERT_EQ(submit_graph(kToken, compile_json_lines(line)->graph->serialize()).error(), "");
  pb::ClientRequest request = make_request();
  request.mutable_task()->set_job(1);
  request.mutable_task()->set_name("a");
  const auto connection = connect();
  absl::Status status;
  for (int count = 0; count < 20'000 && status.ok(); ++count) {
    status = connection->send_message(request, kTimeoutUs);
    std::this_thread::sleep_for(std::chrono::microseconds(500));
  }
  EXPECT_TRUE(absl::IsUnavailable(status)) << status;
  EXPECT_EQ(count_jobs(), 1);
}

TEST_F(ServerTest, RestoresSnapshotAndRemovesGarbageAfterSigterm) {
  options_.scheduler.snapshot_interval_bytes = 1;
  start_scheduler();
  ASSERT_EQ(submit_graph(kToken, make_graph()).error(), "");
  EXPECT_EQ(stop_scheduler(SIGTERM), 0);
  EXPECT_THAT(list_directory(options_.state_directory / "journal").value(),
              ElementsAre("history", HasSubstr("segment-"), HasSubstr("snapshot-"), "synced-position"));
  ASSERT_TRUE(write_file(options_.state_directory / "graphs" / std::string(32, 'b'), "garbage").ok());
  options_.scheduler.lease_us = 100 * kMillisecond;  // Garbage stays for two leases.
  start_scheduler();
  EXPECT_EQ(count_jobs(), 1);
  for (const TimeUs deadline_us = get_time_us() + kTimeoutUs;
       list_graphs().size() > 1 && get_time_us() < deadline_us;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_THAT(list_graphs(), ElementsAre(kToken));
}

TEST_F(ServerTest, RefusesLockedStateDirectory) {
  start_scheduler();
  ASSERT_EQ(count_jobs(), 0);
  EXPECT_TRUE(absl::IsFailedPrecondition(run_scheduler(options_)));
}

TEST_F(ServerTest, StopsWhenJournalWriteFails) {
  start_scheduler();
  ASSERT_EQ(submit_graph(kToken, make_graph()).error(), "");
  ASSERT_EQ(stop_scheduler(SIGTERM), 0);
  // After a restart, the first group extends the segment by a megabyte.
  rlimit original;
  getrlimit(RLIMIT_FSIZE, &original);
  const rlimit reduced{.rlim_cur = 500'000, .rlim_max = original.rlim_max};
  setrlimit(RLIMIT_FSIZE, &reduced);
  start_scheduler();
  setrlimit(RLIMIT_FSIZE, &original);
  EXPECT_EQ(WEXITSTATUS(stop_scheduler(0)), 1);
  EXPECT_THAT(read_file(directory_ / "error").value(), HasSubstr("cannot write the journal"));
  start_scheduler();
  EXPECT_EQ(count_jobs(), 1);
}

TEST_F(ServerTest, RefusesOnlyTheSubmitWhenGraphDoesNotFit) {
  start_scheduler();
  ASSERT_EQ(count_jobs(), 0);
  const rlimit reduced{.rlim_cur = 100'000, .rlim_max = 100'000};
  ASSERT_EQ(prlimit(process_id_, RLIMIT_FSIZE, &reduced, nullptr), 0);
  EXPECT_THAT(submit_graph(kToken, make_graph("1-100000")).error(), HasSubstr("cannot store the job"));
  EXPECT_EQ(submit_graph(kToken, make_graph()).job_status().id(), 1);
}

}  // namespace
}  // namespace handoff
