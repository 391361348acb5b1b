#include "base/log.h"
#include "test_port.h"

namespace handoff {
namespace {

// Returns a valid frame for one of a few streams, or a mutation of one.
std::string draw_frame(std::mt19937& random, const TestObject& stored, const TestObject& expected) {
  const StreamId stream = 1 + random() % 12;
  pb::DataMessage message;
  switch (random() % 8) {
    case 0:
      message = make_read_request(stored, random() % 4 == 0 ? UINT64_MAX : random() % (stored.bytes.size() + 2));
      break;
    case 1:
      message = make_read_request(expected, random() % expected.bytes.size());
      break;
    case 2:
      message = make_push_request(expected);
      break;
    case 3:
      to_proto(AttemptId{1, 1, 1}, message.mutable_read_log()->mutable_id());
      message.mutable_read_log()->set_follow(random() % 2);
      break;
    case 4:
      message.mutable_cancel();
      break;
    case 5:
      message.mutable_end()->set_code(random() % 20);
      break;
    default:
      return encode_frame(stream, generate_bytes(random() % 800, random()));
  }
  message.set_stream(stream);
  std::string frame = encode_frame(0, message.SerializeAsString());
  if (random() % 8 == 0) frame[random() % frame.size()] = random();
  if (random() % 32 == 0) frame.resize(random() % frame.size());
  return frame;
}

TEST(DataPortFuzzTest, RandomFramesNeitherCompleteAPushNorBreakThePort) {
  set_log_level(LogLevel::kWarning);
  const TestObject stored(1, 100'000), expected(2, 1000);
  TestPort port, peer;
  port.add_object(stored);
  port->add_logs({1, 1, 1}, port.get_path(stored), port.get_path(stored));
  for (int seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    if (seed % 10 == 0) port->remove_replicas({expected.id});
    const auto connection = connect_to_port(port);
    for (int count = 0; count < 30; ++count) {
      port.download_object(expected, "");
      if (!connection->send_frame(draw_frame(random, stored, expected), kTestTimeoutUs).ok()) break;
      // A request that is refused at once makes the port advance its streams before the next frame.
      pb::DataMessage probe = make_read_request(stored, UINT64_MAX);
      probe.set_stream(1000);
      absl::StatusOr<std::string> reply =
          connection->send_frame(encode_frame(0, probe.SerializeAsString()), kTestTimeoutUs).ok()
              ? connection->receive_frame(kTestTimeoutUs)
              : absl::UnavailableError("closed");
      while (reply.ok() && get_value(parse_data_frame(*reply)).stream != probe.stream()) {
        reply = connection->receive_frame(kTestTimeoutUs);
      }
      ASSERT_FALSE(absl::IsDeadlineExceeded(reply.status())) << "seed=" << seed;
      if (!reply.ok()) break;
    }
  }
  port.remove_object(expected);
  const TestObject marker(3, 1000);
  peer.add_object(marker);
  port.download_object(marker, peer.get_address());
  std::string event;
  while ((event = port.take_event()).starts_with("CAUSE_")) continue;
  EXPECT_EQ(event, "finished 3");
  peer.download_object(stored, port.get_address());
  EXPECT_EQ(peer.take_event(), "finished 1");
}

TEST(DataPortFuzzTest, ParserAcceptsOnlyFramesWithAStreamOrKeepAlives) {
  const TestObject object(1, 1000);
  std::mt19937 random(1);
  int rejected_count = 0;
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    const absl::StatusOr<DataFrame> frame = parse_data_frame(draw_frame(random, object, object));
    rejected_count += !frame.ok();
    if (frame.ok() && frame->stream == 0) {
      ASSERT_TRUE(!frame->is_chunk && frame->message.kind_case() == pb::DataMessage::KIND_NOT_SET) << iteration;
    }
  }
  EXPECT_GT(rejected_count, 0);
}

TEST(DataPortFuzzTest, RandomSourceChangesAndRemovalsEndWithCorrectReplicas) {
  set_log_level(LogLevel::kWarning);
  const TestObject object(1, 3'000'000);
  TestPort holder;
  holder.add_object(object);
  for (int seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937 random(seed);
    std::vector<TestPort> ports(4);
    for (int step = 0; step < 60; ++step) {
      TestPort& port = ports[random() % ports.size()];
      const size_t source_index = random() % (ports.size() + 2);
      if (random() % 3 == 0) port.remove_object(object);
      port.download_object(object, (source_index < ports.size() ? ports[source_index] : holder).get_address());
      std::this_thread::sleep_for(std::chrono::microseconds(random() % 1000));
    }
    for (TestPort& port : ports) port.download_object(object, holder.get_address());
    DataClient client(get_test_tls(), kTestTimeoutUs);
    const TemporaryDirectory directory;
    for (TestPort& port : ports) {
      const ObjectDownload download{object.id, object.content, {port.get_address()}, directory / "copy"};
      EXPECT_OK(client.download_objects({&download, 1}).at(0));
      EXPECT_TRUE(port.has_file(object));
    }
  }
}

}  // namespace
}  // namespace handoff
