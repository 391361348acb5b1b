#include "test_port.h"

namespace handoff {
namespace {

class DataClientTest : public testing::Test {
 protected:
  ObjectDownload make_download(const TestObject& object, std::vector<std::string> addresses) const {
    return {object.id, object.content, std::move(addresses), directory_ / "results" / std::to_string(object.id.object)};
  }

  absl::Status download_object(const TestObject& object, std::vector<std::string> addresses) {
    return client_.download_objects(std::vector{make_download(object, std::move(addresses))}).at(0);
  }

  absl::Status push_bytes(const TestPort& port, const TestObject& object, std::string_view bytes) {
    EXPECT_OK(write_file(directory_ / "input", bytes));
    return client_.push_file(port.get_address(), object.id, object.content, directory_ / "input");
  }

  TemporaryDirectory directory_;
  DataClient client_{get_test_tls(), kTestTimeoutUs};
};

TEST_F(DataClientTest, DownloadsManyObjectsFromSeveralHolders) {
  TestPort holders[2];
  std::vector<TestObject> objects;
  std::vector<ObjectDownload> downloads;
  for (ObjectIndex index = 0; index < 200; ++index) {
    holders[index % 2].add_object(objects.emplace_back(index, index * 500));
    downloads.push_back(make_download(objects.back(), {holders[index % 2].get_address()}));
  }
  size_t finished_count = 0;
  const std::vector<absl::Status> statuses =
      client_.download_objects(downloads, [&](size_t index, const absl::Status&) {
        ++finished_count;
        EXPECT_TRUE(get_value(read_file(downloads[index].path)) == objects[index].bytes);
      });
  EXPECT_EQ(statuses, std::vector<absl::Status>(objects.size()));
  EXPECT_EQ(finished_count, objects.size());
}

TEST_F(DataClientTest, SkipsCorruptAndUnreachableHolders) {
  const TestObject object(1, 100'000);
  TestPort corrupt, intact;
  const std::string closed_address = TestPort().get_address();
  intact.add_object(object);
  corrupt.add_object(object);
  ASSERT_OK(write_file(corrupt.get_path(object), std::string(100'000, 'x')));
  const std::filesystem::path path = make_download(object, {}).path;
  EXPECT_TRUE(absl::IsNotFound(download_object(object, {})));
  EXPECT_TRUE(absl::IsUnavailable(download_object(object, {closed_address})));
  EXPECT_TRUE(absl::IsDataLoss(download_object(object, {corrupt.get_address(), closed_address})));
  EXPECT_FALSE(std::filesystem::exists(path));
  EXPECT_OK(download_object(object, {corrupt.get_address(), closed_address, intact.get_address()}));
  EXPECT_TRUE(get_value(read_file(path)) == object.bytes);
}

TEST_F(DataClientTest, ReconnectsWhenPooledConnectionIsStale) {
  const TestObject object(1, 1000);
  DataPortOptions options = TestPort::make_options();
  for (int start_count = 0; start_count < 2; ++start_count) {
    TestPort holder(options);
    options.listen_address = holder->get_address();
    holder.add_object(object);
    EXPECT_OK(download_object(object, {holder.get_address()}));
  }
}

TEST_F(DataClientTest, PushIsVerifiedAndIdempotent) {
  TestPort port;
  for (const TestObject& object : {TestObject(1, 0), TestObject(2, 9'000'000)}) {
    port.download_object(object, "");
    EXPECT_OK(push_bytes(port, object, object.bytes));
    EXPECT_EQ(port.take_event(), fmt::format("finished {}", object.id.object));
    EXPECT_TRUE(port.has_file(object));
    EXPECT_OK(push_bytes(port, object, object.bytes));
  }
  EXPECT_EQ(port->get_counters().bytes_received, 9'000'000);
}

TEST_F(DataClientTest, InterruptedPushResumes) {
  const TestObject object(1, 200'000);
  TestPort port;
  {
    StepwisePush push(port, object);
    push.send_bytes(object.bytes.substr(0, 50'000));
    port.wait_for_progress(50'000);
  }
  EXPECT_EQ(port.take_event(), "CAUSE_UNREACHABLE 1");
  port.download_object(object, "");
  EXPECT_OK(push_bytes(port, object, object.bytes));
  EXPECT_TRUE(port.has_file(object));
  EXPECT_EQ(port->get_counters().bytes_received, 200'000);
}

TEST_F(DataClientTest, RefusesUnexpectedAndChangedPushes) {
  DataPortOptions options = TestPort::make_options();
  options.replica_wait_us = 200 * kMillisecond;
  TestPort port(options);
  const TestObject object(1, 1000);
  EXPECT_TRUE(absl::IsNotFound(push_bytes(port, object, object.bytes)));
  for (const auto& [size_bytes, expected_event] : {std::pair(1000, "CAUSE_CORRUPT 1"), {10, "CAUSE_UNREACHABLE 1"}}) {
    port.download_object(object, "");
    EXPECT_TRUE(absl::IsDataLoss(push_bytes(port, object, std::string(size_bytes, 'x'))));
    EXPECT_EQ(port.take_event(), expected_event);
  }
}

TEST_F(DataClientTest, ReadsAndFollowsLogs) {
  TestPort port;
  const AttemptId id{1, 2, 3};
  std::string logs[2];
  const auto append_log = [&](LogStream stream, std::string_view bytes) { logs[static_cast<int>(stream)] += bytes; };
  EXPECT_TRUE(absl::IsNotFound(client_.read_logs(port.get_address(), id, true, append_log)));

  const FileDescriptor output = get_value(open_file(directory_ / "stdout", O_WRONLY | O_CREAT));
  ASSERT_OK(write_all(output.get(), "first "));
  ASSERT_OK(write_file(directory_ / "stderr", "warning "));
  port->add_logs(id, directory_ / "stdout", directory_ / "stderr");
  port.remove_object(TestObject(1, 0));  // Waits for the port's thread.
  EXPECT_OK(client_.read_logs(port.get_address(), id, false, append_log));
  EXPECT_OK(client_.read_logs(port.get_address(), id, true, [&](LogStream stream, std::string_view bytes) {
    append_log(stream, bytes);
    if (stream != LogStream::kStderr) return;
    EXPECT_OK(write_all(output.get(), "last"));
    port->remove_logs(id);
    std::filesystem::remove(directory_ / "stdout");
  }));
  EXPECT_EQ(logs[0], "first first last");
  EXPECT_EQ(logs[1], "warning warning ");
}

}  // namespace
}  // namespace handoff
