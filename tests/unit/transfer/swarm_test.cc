#include "net/socket.h"
#include "test_port.h"
#include "transfer/range_fetcher.h"

namespace handoff {
namespace {

// A download requests its first window before it joins a swarm.
constexpr uint64_t kFirstClaimedOffset = kReceiveWindowBytes;

DataPortOptions make_options() {
  DataPortOptions options = TestPort::make_options();
  options.network_thread_count = 2;  // More would enlarge that window.
  return options;
}

// No timer hides a missed wake-up or a cycle of requests.
DataPortOptions make_options_without_ticks() {
  DataPortOptions options = make_options();
  options.progress_interval_us = options.silence_timeout_us = options.replica_wait_us = 2 * kTestTimeoutUs;
  return options;
}

// Sends `request`, and returns the bytes of its stream.
std::string read_stream(const TestPort& port, const pb::DataMessage& request) {
  const auto connection = connect_to_port(port);
  send_data_message(*connection, 1, request);
  for (std::string bytes;;) {
    const std::string payload = get_value(connection->receive_frame(kTestTimeoutUs));
    const DataFrame frame = get_value(parse_data_frame(payload));
    if (frame.message.has_end()) return bytes;
    bytes += frame.chunk;
  }
}

pb::DataMessage make_claim(const TestObject& object, const std::string& address, uint32_t max_count) {
  pb::DataMessage message;
  pb::ClaimRanges& claim = *message.mutable_claim_ranges();
  claim.set_job(object.id.job);
  claim.set_object(object.id.object);
  claim.set_address(address);
  claim.set_offset(kFirstClaimedOffset);
  claim.set_end_offset(object.content.size_bytes);
  claim.set_max_count(max_count);
  return message;
}

TEST(SwarmTest, FirstClaimOwnsARangeUntilTheSwarmIsIdle) {
  const TestObject object(1, kFirstClaimedOffset + 3 * kRangeBytes + 1);
  SwarmTable table;
  const auto claim_ranges = [&](const std::string& address, uint32_t max_count) {
    return table.claim_ranges(make_claim(object, address, max_count).claim_ranges(), kSecond);
  };
  EXPECT_EQ(claim_ranges("a", 0), "");
  EXPECT_EQ(claim_ranges("a", 2), "a\na\n");
  EXPECT_EQ(claim_ranges("b", 1), "a\na\nb\n");
  table.expire_swarms(16 * kSecond);
  EXPECT_EQ(claim_ranges("c", 9), "a\na\nb\nc\n");
  table.expire_swarms(17 * kSecond);
  EXPECT_EQ(claim_ranges("c", 1), "c\n");
}

TEST(SwarmTest, EveryMemberServesAndTheOriginSendsEachByteOnce) {
  const TestObject object(1, 31'000'000);
  TestPort origin(make_options_without_ticks());
  origin.add_object(object);
  origin->set_serving_deadline(0);
  std::deque<TestPort> members;
  for (int count = 0; count < 4; ++count) {
    const std::string source_address = (members.empty() ? origin : members.back()).get_address();
    TestPort& member = members.emplace_back(make_options_without_ticks());
    member.download_object(object, source_address);
    member->join_swarm(object.id, origin.get_address(), member.get_address());
    if (members.size() == 1) continue;  // Its first window comes from the origin, so it claims nothing yet.
    wait_until([&] { return read_stream(origin, make_claim(object, "", 0)).ends_with(member.get_address() + "\n"); });
  }
  origin->set_serving_deadline(INT64_MAX);
  for (TestPort& member : members) {
    EXPECT_EQ(member.take_event(), "finished 1");
    EXPECT_TRUE(member.has_file(object));
  }
  for (TestPort& member : members) EXPECT_GE(member->get_counters().bytes_sent, 3 * kRangeBytes);
  EXPECT_EQ(origin->get_counters().bytes_sent, object.bytes.size());
}

TEST(SwarmTest, OwnerServesItsRangeBeforeTheEarlierOnesArrive) {
  const TestObject object(1, 13'000'000);
  TestPort origin, empty_source(make_options_without_ticks()), member(make_options_without_ticks());
  origin.add_object(object);
  member.download_object(object, empty_source.get_address());
  member->join_swarm(object.id, origin.get_address(), member.get_address());
  pb::DataMessage request = make_read_request(object, kFirstClaimedOffset + 5);
  request.mutable_read_replica()->set_end_offset(kFirstClaimedOffset + kRangeBytes - 5);
  EXPECT_TRUE(read_stream(member, request) == object.bytes.substr(kFirstClaimedOffset + 5, kRangeBytes - 10));
}

TEST(SwarmTest, ChangeOrLossOfPrimarySourceKeepsLaterRanges) {
  const TestObject object(1, 3 * kReceiveWindowBytes);
  for (const bool is_lost : {false, true}) {
    SCOPED_TRACE(fmt::format("is_lost={}", is_lost));
    TestPort origin(make_options_without_ticks()), member(make_options_without_ticks());
    std::optional<TestPort> relay(std::in_place, make_options_without_ticks());
    origin.add_object(object);
    // The relay has only the first range, which leaves a gap before the ranges that the member claims.
    StepwisePush push(*relay, object);
    member.download_object(object, relay->get_address());
    member->join_swarm(object.id, origin.get_address(), member.get_address());
    push.send_bytes(object.bytes.substr(0, kRangeBytes));
    const uint64_t gap_bytes = kFirstClaimedOffset - kRangeBytes;
    wait_until([&] { return member->get_counters().bytes_received == object.bytes.size() - gap_bytes; });
    is_lost ? relay.reset() : member.download_object(object, origin.get_address());
    ASSERT_EQ(member.take_event(), "finished 1");
    EXPECT_TRUE(member.has_file(object));
    EXPECT_EQ(member->get_counters().bytes_received, object.bytes.size());
  }
}

TEST(SwarmTest, NeitherAnOwnerNorTheOriginCanFailTheDownload) {
  enum class Fault { kMissing, kCorrupt, kSilentOwner, kInvalidOwner, kSilentOrigin, kInvalidOrigin, kCount };
  const TestObject object(1, 15'000'000);
  const FileDescriptor silent = get_value(open_listening_socket({asio::ip::address_v4::loopback(), 0}));
  const std::string silent_address = format_address(get_socket_address(silent.get()));
  for (int index = 0; index < static_cast<int>(Fault::kCount); ++index) {
    SCOPED_TRACE(fmt::format("fault={}", index));
    const auto fault = static_cast<Fault>(index);
    TestPort origin(make_options_without_ticks()), source, owner, member(make_options());
    origin.add_object(object);
    source.add_object(object);
    if (fault == Fault::kCorrupt) {
      owner.add_object(object);
      ASSERT_OK(write_file(owner.get_path(object), std::string(object.bytes.size(), 'x')));
    }
    const auto choose_address = [&](const TestPort& port, Fault silent_fault, Fault invalid_fault) {
      return fault == silent_fault ? silent_address : fault == invalid_fault ? "no port" : port.get_address();
    };
    read_stream(origin, make_claim(object, choose_address(owner, Fault::kSilentOwner, Fault::kInvalidOwner), 2));
    source->set_serving_deadline(0);
    member.download_object(object, source.get_address());
    member->join_swarm(object.id, choose_address(origin, Fault::kSilentOrigin, Fault::kInvalidOrigin),
                       member.get_address());
    source->set_serving_deadline(INT64_MAX);
    EXPECT_EQ(member.take_event(), "finished 1");
    EXPECT_TRUE(member.has_file(object));
  }
}

}  // namespace
}  // namespace handoff
