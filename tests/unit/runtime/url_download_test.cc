// Downloads from URLs, and their changes of source to and from a peer.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <asio/executor_work_guard.hpp>
#include <asio/ip/tcp.hpp>

#include "../base/test_support.h"
#include "runtime/replica_host.h"
#include "storage/store_marker.h"

namespace handoff::worker {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr ObjectId kId{1, 4, 1};

class UrlDownloadTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(write_file(directory_ / "source", bytes_));
    ASSERT_OK(host_.open_data_port(tls_, port_options_));
    peer_ = get_value(DataPort::start(tls_, port_options_, {}));
    peer_->add_replica(kId, content_, directory_ / "source");
    peer_->set_serving_deadline(INT64_MAX);
  }
  void TearDown() override { loop_.stop_pools(); }

  void download_from_url(const std::string& url) {
    host_.apply_effect(StartDownload{.id = kId, .token = ++token_, .content = content_, .source_url = url});
  }
  void download_from_peer(const std::string& address) {
    host_.apply_effect(StartDownload{.id = kId, .token = ++token_, .content = content_, .source_address = address});
  }
  std::string get_file_url() const { return "file://" + (directory_ / "source").string(); }
  std::string get_silent_address() const { return fmt::format("127.0.0.1:{}", silent_server_.local_endpoint().port()); }

  // Returns once a download has connected to the server that never answers.
  void wait_for_silent_connection() {
    silent_server_.async_accept(
        [this](std::error_code, asio::ip::tcp::socket socket) { connection_ = std::move(socket); });
    while (!connection_) loop_.io_context.run_one();
  }

  // Returns the next event other than a progress report.
  template <typename Expected>
  Expected wait_for_event() {
    while (!event_) loop_.io_context.run_one();
    return std::get<Expected>(*std::exchange(event_, std::nullopt));
  }

  void expect_replica() {
    EXPECT_TRUE(wait_for_event<DownloadVerified>().is_stored);
    EXPECT_EQ(get_value(read_file(store_.find_replica(kId)->path)), bytes_);
    const std::string name = std::filesystem::path(store_.find_replica(kId)->path).filename();
    EXPECT_THAT(list_files(), testing::UnorderedElementsAre(name, name + ".unsynced"));
  }
  std::vector<std::string> list_files() const {
    return list_directory(store_.get_job_path(kId.job)).value_or(std::vector<std::string>());
  }

  const TemporaryDirectory directory_;
  const std::string bytes_ = generate_bytes(3 << 20, 1);
  const ObjectContent content_{bytes_.size(), hash_bytes(bytes_)};
  const TlsContext tls_{"secret"};
  const DataPortOptions port_options_{.listen_address = {"127.0.0.1", 0}};
  std::optional<Event> event_;
  EventLoop loop_{1, [this](Event event) {
                    if (!std::holds_alternative<DownloadProgressed>(event)) event_ = std::move(event);
                  }};
  asio::executor_work_guard<asio::io_context::executor_type> work_{loop_.io_context.get_executor()};
  asio::ip::tcp::acceptor silent_server_{loop_.io_context, {asio::ip::address_v4::loopback(), 0}};
  std::optional<asio::ip::tcp::socket> connection_;
  ReplicaStore store_{directory_ / "jobs"};
  const std::shared_ptr<Storage> storage_ = make_storage();
  ReplicaHost host_{loop_, store_, *storage_, Config{}, /*skip_sync=*/true, /*log_capacity_bytes=*/0};
  std::unique_ptr<DataPort> peer_;
  uint64_t token_ = 0;
};

TEST_F(UrlDownloadTest, TellsAMissingCopyFromADifferentOneAndLeavesNoFile) {
  const std::string store_url = get_file_url() + "-store";
  download_from_url(store_url + "/token/absent");
  EXPECT_EQ(wait_for_event<DownloadFailed>().cause, pb::FetchFailed::CAUSE_UNREACHABLE);  // The mount is missing.
  ASSERT_OK(create_store_marker(store_url));
  download_from_url(store_url + "/token/absent");
  EXPECT_EQ(wait_for_event<DownloadFailed>().cause, pb::FetchFailed::CAUSE_NOT_FOUND);
  for (const std::string& bytes : {bytes_ + "x", bytes_.substr(1), generate_bytes(bytes_.size(), 2)}) {
    ASSERT_OK(write_file(directory_ / "source-other", bytes));
    download_from_url(get_file_url() + "-other");
    const auto failure = wait_for_event<DownloadFailed>();
    EXPECT_EQ(failure.cause, pb::FetchFailed::CAUSE_CORRUPT);
    EXPECT_EQ(failure.token, token_);
    EXPECT_THAT(failure.message, HasSubstr(get_file_url()));
    EXPECT_THAT(list_files(), ElementsAre());
  }
  download_from_url(get_file_url());
  expect_replica();
}

TEST_F(UrlDownloadTest, MovesFromASilentUrlToAPeer) {
  download_from_url("http://" + get_silent_address() + "/copy");
  wait_for_silent_connection();
  download_from_peer(format_address(peer_->get_address()));
  expect_replica();
}

TEST_F(UrlDownloadTest, MovesFromASilentPeerToAUrl) {
  download_from_peer(get_silent_address());
  wait_for_silent_connection();
  download_from_url(get_file_url());
  expect_replica();
}

TEST_F(UrlDownloadTest, EndsWithADelete) {
  download_from_url("http://" + get_silent_address() + "/copy");
  wait_for_silent_connection();
  host_.apply_effect(DeleteReplicas{{kId}});
  wait_for_event<ReplicasDeleted>();
  EXPECT_THAT(list_files(), ElementsAre());
}

TEST_F(UrlDownloadTest, SurvivesChangesOfSourceAndDeletesAtAnyTime) {
  std::minstd_rand random(1);
  for (int round = 0; round < 100; ++round) {
    SCOPED_TRACE(round);
    for (int change = 0; change < 3 && !event_; ++change) {
      random() % 2 == 0 ? download_from_url(get_file_url()) : download_from_peer(format_address(peer_->get_address()));
      loop_.io_context.run_for(std::chrono::microseconds(random() % 4000));
    }
    if (event_ || random() % 2 == 0) expect_replica();
    host_.apply_effect(DeleteReplicas{{kId}});
    wait_for_event<ReplicasDeleted>();
    ASSERT_THAT(list_files(), ElementsAre());
  }
}

}  // namespace
}  // namespace handoff::worker
