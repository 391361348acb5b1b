#include "net/socket.h"
#include "test_port.h"

namespace handoff {
namespace {

DataPortOptions make_short_wait_options() {
  DataPortOptions options = TestPort::make_options();
  options.replica_wait_us = 100 * kMillisecond;
  return options;
}

int count_descriptors_of(const std::filesystem::path& path) {
  int count = 0;
  for (const std::string& name : get_value(list_directory("/proc/self/fd"))) {
    std::error_code ignored;
    count += std::filesystem::read_symlink("/proc/self/fd/" + name, ignored).native().starts_with(path.native());
  }
  return count;
}

TEST(DataPortTest, DownloadsObjectsWithEveryCombinationOfPlaintextSwitches) {
  for (const int switches : {0, 1, 2, 3}) {
    DataPortOptions options = TestPort::make_options();
    options.allow_plaintext = switches & 1;
    TestPort source(options);
    options.allow_plaintext = switches & 2;
    TestPort target(options);
    uint64_t total_bytes = 0;
    for (ObjectIndex index = 0; const size_t size_bytes : {size_t{0}, size_t{1}, kMaxChunkBytes, size_t{12'000'001}}) {
      const TestObject object(index++, size_bytes);
      source.add_object(object);
      target.download_object(object, source.get_address());
      ASSERT_EQ(target.take_event(), fmt::format("finished {}", object.id.object)) << "switches=" << switches;
      EXPECT_TRUE(target.has_file(object));
      total_bytes += size_bytes;
    }
    EXPECT_EQ(source->get_counters().bytes_sent, total_bytes);
    EXPECT_EQ(target->get_counters().bytes_received, total_bytes);
  }
}

TEST(DataPortTest, ProbeEndsWithItsSizeItsDurationOrAFailure) {
  TestPort source, target;
  const auto run_probe = [&](const std::string& address, uint64_t size_bytes, TimeUs max_duration_us) {
    pb::Probe probe;
    probe.set_source(5);
    probe.set_source_address(address);
    probe.set_size_bytes(size_bytes);
    probe.set_max_duration_us(max_duration_us);
    const auto result = std::make_shared<std::promise<pb::ProbeFinished>>();
    target->start_probe(probe, [result](const pb::ProbeFinished& finished) { result->set_value(finished); });
    return result->get_future().get();
  };
  const pb::ProbeFinished result = run_probe(source.get_address(), 1'000'000, kTestTimeoutUs);
  EXPECT_EQ(result.source(), 5);
  EXPECT_EQ(result.received_bytes(), 1'000'000 - kMaxChunkBytes);
  EXPECT_GT(result.duration_us(), 0);
  EXPECT_GE(run_probe(source.get_address(), UINT64_MAX, 20 * kMillisecond).duration_us(), 20 * kMillisecond);
  EXPECT_EQ(run_probe("", 1'000'000, kTestTimeoutUs).received_bytes(), 0);
  EXPECT_EQ(source->get_counters().bytes_sent, 0);
}

TEST(DataPortTest, SelectsReplicaByChecksumAndNotByAttempt) {
  TestPort source(make_short_wait_options()), target;
  TestObject object(1, 1000);
  source.add_object(object);
  object.id.attempt = 2;
  target.download_object(object, source.get_address());
  EXPECT_EQ(target.take_event(), "finished 1");
  object.id.attempt = 3;
  ++object.content.checksum.low;
  target.download_object(object, source.get_address());
  EXPECT_EQ(target.take_event(), "CAUSE_NOT_FOUND 1");
}

TEST(DataPortTest, ChainRelaysBytesBeforeTheFirstReplicaIsComplete) {
  const TestObject object(1, 1'000'000);
  std::vector<TestPort> ports(16);
  // The last relay starts first, so each request arrives before its source knows the replica.
  for (size_t index = ports.size() - 1; index > 0; --index)
    ports[index].download_object(object, ports[index - 1].get_address());
  StepwisePush push(ports[0], object);
  push.send_bytes(object.bytes.substr(0, 300'000));
  ports.back().wait_for_progress(300'000);
  push.send_bytes(object.bytes.substr(300'000));
  push.send_end();
  for (TestPort& port : ports) {
    EXPECT_EQ(port.take_event(), "finished 1");
    EXPECT_TRUE(port.has_file(object));
  }
}

TEST(DataPortTest, WaitingRelayStaysAliveAndBlocksNoOtherRequest) {
  DataPortOptions options = TestPort::make_options();
  options.silence_timeout_us = kSecond;
  TestPort relay(options), target(options);
  const TestObject awaited(1, 1000), present(2, 1000);
  relay.download_object(awaited, "");
  relay.add_object(present);
  target.download_object(awaited, relay.get_address());
  target.download_object(present, relay.get_address());
  EXPECT_EQ(target.take_event(), "finished 2");
  std::this_thread::sleep_for(std::chrono::microseconds(2 * options.silence_timeout_us));
  relay.add_object(awaited);
  EXPECT_EQ(target.take_event(), "finished 1");
}

TEST(DataPortTest, SmallObjectOvertakesLargeObject) {
  TestPort source;
  const TestObject large(1, 8'000'000), small(2, 1000);
  source->set_serving_deadline(0);
  source.add_object(large);
  source.add_object(small);
  const auto connection = connect_to_port(source);
  send_data_message(*connection, 1, make_read_request(large, 0));
  send_data_message(*connection, 2, make_read_request(small, 0));
  // An offset past the end is refused at once, which shows that the earlier requests have arrived.
  send_data_message(*connection, 3, make_read_request(small, 1001));
  EXPECT_EQ(receive_end(*connection).stream(), 3);
  source->set_serving_deadline(INT64_MAX);
  EXPECT_EQ(receive_end(*connection).stream(), 2);
  EXPECT_EQ(receive_end(*connection).stream(), 1);
}

TEST(DataPortTest, ResumesAtOffsetWhenSourceChangesOrDies) {
  for (const bool source_dies : {false, true}) {
    const TestObject object(1, 1'000'000);
    auto relay = std::make_unique<TestPort>();
    TestPort holder, target;
    holder.add_object(object);
    StepwisePush push(*relay, object);
    push.send_bytes(object.bytes.substr(0, 400'000));
    target.download_object(object, relay->get_address());
    target.wait_for_progress(400'000);
    if (source_dies) {
      relay.reset();
      EXPECT_EQ(target.take_event(), "CAUSE_UNREACHABLE 1");
    }
    target.download_object(object, holder.get_address());
    EXPECT_EQ(target.take_event(), "finished 1");
    EXPECT_TRUE(target.has_file(object));
    EXPECT_EQ(holder->get_counters().bytes_sent, 600'000);
  }
}

TEST(DataPortTest, OfferedSourceSharesTheLoadAndCannotFailTheDownload) {
  enum class Offer { kIntact, kMissing, kCorrupt, kSilent };
  const TestObject object(1, 13'000'000);
  const FileDescriptor silent = get_value(open_listening_socket({asio::ip::address_v4::loopback(), 0}));
  for (const Offer offer : {Offer::kIntact, Offer::kMissing, Offer::kCorrupt, Offer::kSilent}) {
    SCOPED_TRACE(fmt::format("offer={}", static_cast<int>(offer)));
    // The interval decides when an offer expires and when a source counts as stalled.
    DataPortOptions options = TestPort::make_options();
    options.progress_interval_us = offer == Offer::kSilent ? 200 * kMillisecond : 2 * kTestTimeoutUs;
    options.silence_timeout_us = options.replica_wait_us = 2 * kTestTimeoutUs;
    options.network_thread_count = 1;
    TestPort source, other(options), target(options);
    source.add_object(object);
    if (offer != Offer::kMissing) other.add_object(object);
    if (offer == Offer::kCorrupt) {
      ASSERT_OK(write_file(other.get_path(object), std::string(object.bytes.size(), 'x')));
    }
    source->set_serving_deadline(0);
    target.download_object(object, source.get_address());
    target->offer_sources(
        object.id, {offer == Offer::kSilent ? format_address(get_socket_address(silent.get())) : other.get_address()});
    source->set_serving_deadline(INT64_MAX);
    EXPECT_EQ(target.take_event(), "finished 1");
    EXPECT_TRUE(target.has_file(object));
    EXPECT_EQ(other->get_counters().bytes_sent > 0, offer == Offer::kIntact || offer == Offer::kCorrupt);
  }
}

TEST(DataPortTest, CorruptionRestartsRelayAndChildAtOffsetZero) {
  const TestObject object(1, 200'000);
  TestPort holder, relay, child;
  holder.add_object(object);
  StepwisePush push(relay, object);
  push.send_bytes(std::string(100'000, 'x'));
  child.download_object(object, relay.get_address());
  child.wait_for_progress(100'000);
  push.send_bytes(object.bytes.substr(100'000));
  push.send_end();
  for (TestPort* port : {&relay, &child}) {
    EXPECT_EQ(port->take_event(), "CAUSE_CORRUPT 1");
    port->download_object(object, holder.get_address());
    EXPECT_EQ(port->take_event(), "finished 1");
    EXPECT_TRUE(port->has_file(object));
  }
}

TEST(DataPortTest, ReportsMissingAndTruncatedFilesOnBothSides) {
  TestPort source, target;
  const TestObject missing(1, 1000), truncated(2, 500'000);
  source->add_replica(missing.id, missing.content, source.get_path(missing));
  source.add_object(truncated);
  std::filesystem::resize_file(source.get_path(truncated), 100'000);
  for (const TestObject* object : {&missing, &truncated}) {
    target.download_object(*object, source.get_address());
    EXPECT_EQ(target.take_event(), fmt::format("CAUSE_NOT_FOUND {}", object->id.object));
    EXPECT_EQ(source.take_event(), fmt::format("unreadable {}", object->id.object));
  }
}

TEST(DataPortTest, ReportsLocalDiskErrorAndRecovers) {
  TestPort source, target;
  const TestObject object(1, 1000);
  source.add_object(object);
  std::filesystem::create_directory(target.get_path(object));
  target.download_object(object, source.get_address());
  EXPECT_EQ(target.take_event(), "CAUSE_LOCAL_DISK 1");
  std::filesystem::remove(target.get_path(object));
  target.download_object(object, source.get_address());
  EXPECT_EQ(target.take_event(), "finished 1");
}

TEST(DataPortTest, SilentOrMalformedSourceIsUnreachable) {
  const FileDescriptor silent = get_value(open_listening_socket({asio::ip::address_v4::loopback(), 0}));
  DataPortOptions options = TestPort::make_options();
  options.silence_timeout_us = 100 * kMillisecond;
  TestPort target(options);
  for (const std::string& address : {format_address(get_socket_address(silent.get())), std::string("no port")}) {
    target.download_object(TestObject(1, 1000), address);
    EXPECT_EQ(target.take_event(), "CAUSE_UNREACHABLE 1");
  }
}

TEST(DataPortDeathTest, PauseOfTheProcessDoesNotShortenTheWaitForALease) {
  const auto download_across_pause = [] {
    DataPortOptions options = make_short_wait_options();
    options.replica_wait_us = 3 * kSecond;
    TestPort source(options), target;
    const TestObject object(1, 1000);
    source.add_object(object);
    source->set_serving_deadline(get_time_us());
    target.download_object(object, source.get_address());
    if (std::system("sleep 0.3; kill -STOP $PPID; sleep 3; kill -CONT $PPID; sleep 0.1") != 0) return false;
    source->set_serving_deadline(get_time_us() + kTestTimeoutUs);
    return target.take_event() == "finished 1";
  };
  // It runs in a child, because an interactive shell would move a stopped test program to the background.
  EXPECT_EXIT(::_exit(download_across_pause() ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST(DataPortTest, ServesNothingAfterTheDeadline) {
  TestPort source(make_short_wait_options()), target;
  const TestObject object(1, 1000);
  source.add_object(object);
  source->set_serving_deadline(get_time_us());
  target.download_object(object, source.get_address());
  EXPECT_EQ(target.take_event(), "CAUSE_UNREACHABLE 1");
  EXPECT_EQ(source->get_counters().bytes_sent, 0);
}

TEST(DataPortTest, RemovalClosesTheFileAndEndsRelayedStreams) {
  const TestObject object(1, 200'000);
  TestPort relay, child;
  StepwisePush push(relay, object);
  push.send_bytes(object.bytes.substr(0, 100'000));
  child.download_object(object, relay.get_address());
  child.wait_for_progress(100'000);
  // A relay may pass on bytes before it has written them.
  wait_until([&] { return count_descriptors_of(relay.get_path(object)) == 1; });
  relay.remove_object(object);
  EXPECT_EQ(count_descriptors_of(relay.get_path(object)), 0);
  EXPECT_EQ(child.take_event(), "CAUSE_NOT_FOUND 1");
  child.remove_object(object);
  EXPECT_EQ(count_descriptors_of(child.get_path(object)), 0);
}

TEST(DataPortTest, FinishedDownloadCanBeLeased) {
  const TestObject object(1, 1000);
  TestPort source, target;
  source.add_object(object);
  target.download_object(object, source.get_address());
  ASSERT_EQ(target.take_event(), "finished 1");
  EXPECT_EQ(::fcntl(get_value(open_file(target.get_path(object), O_RDONLY)).get(), F_SETLEASE, F_RDLCK), 0);
}

TEST(DataPortTest, ServesVerifiedDownloadWhileItIsRenamed) {
  const TestObject object(1, 1000);
  TestPort source, relay, child;
  source.add_object(object);
  relay.download_object(object, source.get_address());
  ASSERT_EQ(relay.take_event(), "finished 1");
  const std::string final_path = relay.get_path(object).string() + ".final";
  std::filesystem::rename(relay.get_path(object), final_path);
  child.download_object(object, relay.get_address());
  EXPECT_EQ(child.take_event(), "finished 1");
  relay->add_replica(object.id, object.content, final_path);
  wait_until([&] { return count_descriptors_of(final_path) == 0; });
}

}  // namespace
}  // namespace handoff
