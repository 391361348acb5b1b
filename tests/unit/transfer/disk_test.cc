// The data port on disks that block or have nothing cached. The linker routes three system calls through this file.
#include <sys/stat.h>

#include <cstring>

#include "test_port.h"
#include "transfer/range_fetcher.h"

namespace handoff {
namespace {

// While one exists, no page counts as cached, and reads and writes of one file wait for release().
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
  static bool is_cache_empty() { return is_cache_empty_; }

  static void delay_call(int descriptor) {
    if (!is_cache_empty_) return;
    const std::filesystem::path path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor));
    std::unique_lock lock(mutex_);
    if (path != path_) return;
    ++blocked_call_count_;
    is_released_.wait(lock, [&] { return path != path_; });
    --blocked_call_count_;
  }

 private:
  static inline std::mutex mutex_;
  static inline std::condition_variable is_released_;
  static inline std::filesystem::path path_;
  static inline std::atomic<int> blocked_call_count_ = 0;
  static inline std::atomic<bool> is_cache_empty_ = false;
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
