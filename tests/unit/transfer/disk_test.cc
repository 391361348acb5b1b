// The data port on disks that block or have nothing cached. The linker routes three system calls through this file.
#include <sys/stat.h>

#include <cstring>

#include "test_port.h"
#include "transfer/port_state.h"
#include "transfer/range_fetcher.h"

namespace handoff {
namespace {

// While one exists, no page counts as cached, and reads and writes of one file, or of the files in one directory, wait
// for release().
class BlockedFile {
 public:
  explicit BlockedFile(const std::filesystem::path& path) {
    const std::lock_guard lock(mutex_);
    path_ = std::filesystem::weakly_canonical(path);
    is_cache_empty_ = true;
  }
  ~BlockedFile() {
    release();
    is_cache_empty_ = false;
  }

  static void release() {
    const std::lock_guard lock(mutex_);
    path_.clear();
    is_released_.notify_all();
  }
  static void wait_for_blocked_call() {
    wait_until([] { return blocked_call_count_ > 0; });
  }
  static int get_blocked_call_count() { return blocked_call_count_; }
  static bool is_cache_empty() { return is_cache_empty_; }

  static void delay_call(int descriptor) {
    if (!is_cache_empty_) return;
    const std::filesystem::path path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor));
    std::unique_lock lock(mutex_);
    const auto is_released = [&] { return path != path_ && path.parent_path() != path_; };
    if (is_released()) return;
    ++blocked_call_count_;
    is_released_.wait(lock, is_released);
    --blocked_call_count_;
  }

 private:
  static inline std::mutex mutex_;
  static inline std::condition_variable is_released_;
  static inline std::filesystem::path path_;
  static inline std::atomic<int> blocked_call_count_ = 0;
  static inline std::atomic<bool> is_cache_empty_ = false;
};

// While one exists, no page counts as cached, and reads take `read_time_us` each, one after another.
class SlowDisk {
 public:
  explicit SlowDisk(TimeUs read_time_us) { read_time_us_ = read_time_us; }
  ~SlowDisk() { read_time_us_ = 0; }

  static void delay_read() {
    if (read_time_us_ == 0) return;
    std::unique_lock lock(mutex_);
    const TimeUs end_us = idle_at_us_ = std::max(idle_at_us_, get_time_us()) + read_time_us_;
    lock.unlock();
    std::this_thread::sleep_for(std::chrono::microseconds(end_us - get_time_us()));
  }

 private:
  const BlockedFile empty_cache_{"/unused"};
  static inline std::atomic<TimeUs> read_time_us_ = 0;
  static inline std::mutex mutex_;
  static inline TimeUs idle_at_us_ = 0;
};

// All streams between two ports then share one thread and one connection.
DataPortOptions make_one_thread_options() {
  DataPortOptions options = TestPort::make_options();
  options.network_thread_count = 1;
  options.connections_per_peer = 1;
  return options;
}

TEST(DataPortDiskTest, BlockedReadOrWriteStallsNoOtherStream) {
  const TestObject blocked(1, 2 * kReceiveWindowBytes), other(2, 2'000'000);
  for (const bool is_write : {false, true}) {
    SCOPED_TRACE(fmt::format("is_write={}", is_write));
    TestPort source(make_one_thread_options()), target(make_one_thread_options());
    source.add_object(blocked);
    source.add_object(other);
    const BlockedFile file((is_write ? target : source).get_path(blocked));
    target.download_object(blocked, source.get_address());
    BlockedFile::wait_for_blocked_call();
    const uint64_t buffered_bytes = is_write ? kReceiveWindowBytes : 0;
    wait_until([&] { return target->get_counters().bytes_received >= buffered_bytes; });
    target.download_object(other, source.get_address());
    EXPECT_EQ(target.take_event(), "finished 2");
    EXPECT_EQ(target->get_counters().bytes_received, buffered_bytes + other.bytes.size());
    BlockedFile::release();
    EXPECT_EQ(target.take_event(), "finished 1");
    EXPECT_TRUE(target.has_file(blocked));
  }
}

TEST(DataPortDiskTest, PushWaitsForBlockedWrite) {
  const TestObject object(1, 2 * kReceiveWindowBytes);
  TestPort holder, target;
  holder.add_object(object);
  const BlockedFile file(target.get_path(object));
  target.download_object(object, "");
  std::future<absl::Status> push = std::async(std::launch::async, [&] {
    return DataClient(get_test_tls(), kTestTimeoutUs)
        .push_file(target.get_address(), object.id, object.content, holder.get_path(object));
  });
  wait_until([&] { return target->get_counters().bytes_received == kReceiveWindowBytes; });
  BlockedFile::release();
  EXPECT_OK(push.get());
  EXPECT_TRUE(target.has_file(object));
}

TEST(DataPortDiskTest, SourceWhoseReadNeverReturnsIsUnreachable) {
  DataPortOptions options = TestPort::make_options();
  options.silence_timeout_us = 100 * kMillisecond;
  TestPort source(options), target;
  const TestObject object(1, 1000);
  source.add_object(object);
  const BlockedFile file(source.get_path(object));
  target.download_object(object, source.get_address());
  EXPECT_EQ(target.take_event(), "CAUSE_UNREACHABLE 1");
}

TEST(DataPortDiskTest, ReadsThatWaitForSlowDiskDoNotTimeOut) {
  // The last read waits for 3 timeouts, and each one runs for longer than a timeout while 13 others precede it.
  DataPortOptions options = make_one_thread_options();
  options.silence_timeout_us = kSecond;
  constexpr ObjectIndex kObjectCount = 30;
  TestPort source(options);
  for (ObjectIndex index = 1; index <= kObjectCount; ++index) source.add_object(TestObject(index, 1000));
  const SlowDisk disk(100 * kMillisecond);
  const std::unique_ptr<BlockingConnection> connection = connect_to_port(source);
  for (ObjectIndex index = 1; index <= kObjectCount; ++index) {
    send_data_message(*connection, index, make_read_request(TestObject(index, 1000), 0));
  }
  for (ObjectIndex index = 1; index <= kObjectCount; ++index) EXPECT_OK(get_end_status(receive_end(*connection).end()));
}

TEST(DataPortDiskTest, RetriesOfBlockedFileStartNoFurtherRead) {
  DataPortOptions options = make_one_thread_options();
  options.silence_timeout_us = 100 * kMillisecond;
  TestPort source(options), target;
  const TestObject blocked(1, 1000);
  source.add_object(blocked);
  const BlockedFile file(source.get_path(blocked));
  for (size_t retry = 0; retry < 2 * kSpareDiskThreadCount; ++retry) {
    target.download_object(blocked, source.get_address());
    ASSERT_EQ(target.take_event(), "CAUSE_UNREACHABLE 1");
    BlockedFile::wait_for_blocked_call();
    ASSERT_EQ(BlockedFile::get_blocked_call_count(), 1);
  }
}

TEST(DataPortDiskTest, ConcurrentReadsOfBlockedFileLeaveThreadsForOtherFiles) {
  TestPort source(make_one_thread_options());
  const TestObject blocked(1, 1000), other(2, 1000);
  source.add_object(blocked);
  source.add_object(other);
  const BlockedFile file(source.get_path(blocked));
  const std::unique_ptr<BlockingConnection> connection = connect_to_port(source);
  constexpr StreamId kOtherStream = 3 * kSpareDiskThreadCount;
  for (StreamId stream = 1; stream <= kOtherStream; ++stream) {
    send_data_message(*connection, stream, make_read_request(stream == kOtherStream ? other : blocked, 0));
  }
  ASSERT_EQ(receive_end(*connection).stream(), kOtherStream);
  BlockedFile::release();
  for (StreamId stream = 1; stream < kOtherStream; ++stream) EXPECT_OK(get_end_status(receive_end(*connection).end()));
}

TEST(DataPortDiskTest, ManyBlockedFilesLeaveThreadsForOtherFiles) {
  DataPortOptions options = make_one_thread_options();
  options.silence_timeout_us = 100 * kMillisecond;
  TestPort source(options);
  const TestObject healthy(1, 1000);
  source.add_object(healthy);
  const std::filesystem::path directory = source.get_path(healthy).parent_path() / "blocked";
  std::filesystem::create_directory(directory);
  const BlockedFile files(directory);
  const std::unique_ptr<BlockingConnection> connection = connect_to_port(source);
  for (StreamId stream = 1; stream <= 2 * kSpareDiskThreadCount; ++stream) {
    const TestObject blocked(1 + stream, 1000);
    source.add_object(blocked);
    std::filesystem::rename(source.get_path(blocked), directory / std::to_string(stream));
    source->add_replica(blocked.id, blocked.content, directory / std::to_string(stream));
    send_data_message(*connection, stream, make_read_request(blocked, 0));
    ASSERT_EQ(get_end_status(receive_end(*connection).end()).code(), absl::StatusCode::kUnavailable);
  }
  wait_until([] { return std::cmp_equal(BlockedFile::get_blocked_call_count(), 2 * kSpareDiskThreadCount); });
  // On a busy machine, a healthy read may exceed the timeout too.
  StreamId stream = 2 * kSpareDiskThreadCount;
  wait_until([&] {
    send_data_message(*connection, ++stream, make_read_request(healthy, 0));
    return get_end_status(receive_end(*connection).end()).ok();
  });
}

TEST(DataPortDiskTest, RelayWhoseWriteNeverReturnsIsUnreachable) {
  DataPortOptions options = TestPort::make_options();
  options.silence_timeout_us = 2 * kSecond;  // Also for the first bytes from `source`.
  for (const size_t size_bytes : {size_t{1000}, 3 * kMaxBlockBytes}) {
    SCOPED_TRACE(fmt::format("size_bytes={}", size_bytes));
    TestPort source(options), relay(options), target;
    const TestObject object(1, size_bytes);
    source.add_object(object);
    const BlockedFile file(relay.get_path(object));
    relay.download_object(object, source.get_address());
    BlockedFile::wait_for_blocked_call();
    target.download_object(object, relay.get_address());
    EXPECT_EQ(target.take_event(), "CAUSE_UNREACHABLE 1");
  }
}

TEST(DataPortDiskTest, RemovalDropsQueuedWrites) {
  TestPort source, target;
  const TestObject object(1, kReceiveWindowBytes);
  source.add_object(object);
  const BlockedFile file(target.get_path(object));
  target.download_object(object, source.get_address());
  BlockedFile::wait_for_blocked_call();
  wait_until([&] { return target->get_counters().bytes_received == object.bytes.size(); });
  std::promise<void> removed;
  target->remove_replicas({object.id}, [&] { removed.set_value(); });
  BlockedFile::release();
  removed.get_future().wait();
  EXPECT_LE(std::filesystem::file_size(target.get_path(object)), kMaxBlockBytes);
}

TEST(DataPortDiskTest, RemovalAndNextDownloadWaitForBlockedWrite) {
  std::atomic<bool> is_removed = false;
  TestPort source, target;
  const TestObject object(1, 3'000'000), other(2, 1000);
  source.add_object(object);
  source.add_object(other);
  const BlockedFile file(target.get_path(object));
  target.download_object(object, source.get_address());
  BlockedFile::wait_for_blocked_call();
  target->remove_replicas({object.id}, [&] { is_removed = true; });
  target.download_object(object, source.get_address());
  target.download_object(other, source.get_address());
  EXPECT_EQ(target.take_event(), "finished 2");
  EXPECT_FALSE(is_removed);
  BlockedFile::release();
  EXPECT_EQ(target.take_event(), "finished 1");
  EXPECT_TRUE(is_removed);
  EXPECT_TRUE(target.has_file(object));
}

TEST(DataPortDiskTest, SparseFileArrivesSparseAfterResumeAtUnalignedOffset) {
  TestObject object(1, 5'000'001);
  object.bytes.replace(300'000, 2'700'000, 2'700'000, '\0').replace(3'000'001, 2'000'000, 2'000'000, '\0');
  object.content.checksum = hash_bytes(object.bytes);
  for (const bool bypasses_cache : {false, true}) {
    SCOPED_TRACE(fmt::format("bypasses_cache={}", bypasses_cache));
    TestPort source, target;
    const BlockedFile empty_cache("/unused");
    source->set_cache_bypass(bypasses_cache);
    target->set_cache_bypass(bypasses_cache);
    source.add_object(object);
    StepwisePush push(target, object);
    push.send_bytes(object.bytes.substr(0, 1001));
    target.wait_for_progress(1001);
    target.download_object(object, source.get_address());
    ASSERT_EQ(target.take_event(), "finished 1");
    EXPECT_TRUE(target.has_file(object));
    struct stat status;
    ASSERT_EQ(::stat(target.get_path(object).c_str(), &status), 0);
    EXPECT_LT(status.st_blocks * 512, 1'000'000);
  }
}

}  // namespace
}  // namespace handoff

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker chooses these names.
extern "C" {

ssize_t __real_pread(int descriptor, void* bytes, size_t size, off_t offset);
ssize_t __real_pwrite(int descriptor, const void* bytes, size_t size, off_t offset);
int __real_mincore(void* address, size_t size, unsigned char* pages);

ssize_t __wrap_pread(int descriptor, void* bytes, size_t size, off_t offset) {
  handoff::BlockedFile::delay_call(descriptor);
  handoff::SlowDisk::delay_read();
  return __real_pread(descriptor, bytes, size, offset);
}

ssize_t __wrap_pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  handoff::BlockedFile::delay_call(descriptor);
  return __real_pwrite(descriptor, bytes, size, offset);
}

int __wrap_mincore(void* address, size_t size, unsigned char* pages) {
  if (!handoff::BlockedFile::is_cache_empty()) return __real_mincore(address, size, pages);
  std::memset(pages, 0, size / ::getpagesize());
  return 0;
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
