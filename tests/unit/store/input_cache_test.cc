#include "store/input_cache.h"

#include <absl/strings/str_split.h>
#include <sys/mman.h>

#include <csignal>

#include "store_fixture.h"

namespace handoff::worker {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kFileBytes = 8 << 20;

uint64_t get_read_bytes() {
  const std::vector<std::string> fields = absl::StrSplit(get_value(read_file("/proc/thread-self/io")), ' ');
  return std::stoull(fields[1]);
}

// Returns the start of this process's mapping of `path`, or null. It allocates nothing, for use in a signal handler.
void* find_mapping(const std::string& path) {
  static char buffer[1 << 20];
  const FileDescriptor file(::open("/proc/self/maps", O_RDONLY));
  const std::string_view text(buffer, read_all(file.get(), buffer).value());
  const size_t offset = text.find(path);
  if (offset == std::string_view::npos) return nullptr;
  return reinterpret_cast<void*>(std::strtoull(buffer + (text.rfind('\n', offset) + 1), nullptr, 16));
}

class InputCacheTest : public StoreTest {
 protected:
  void SetUp() override { std::signal(SIGIO, SIG_IGN); }

  absl::Status verify_replica() { return store_.get_verifier().verify_file(store_.find_replica(id_), path_).status(); }

  // Returns how often `count` verifications read the replica.
  uint64_t count_passes(int count) {
    const uint64_t read_bytes = get_read_bytes();
    for (int index = 0; index < count; ++index) EXPECT_OK(verify_replica());
    return (get_read_bytes() - read_bytes) / kFileBytes;
  }

  StagedCopy* acquire_copy() { return get_value(cache_.acquire_copy(id_, {kFileBytes})); }

  InputCache cache_{store_};
  ObjectId id_ = add_replica(1, generate_bytes(kFileBytes, 1));
  std::string path_ = get_replica_path(id_);
};

// The first reader of a new replica relies on the hash that stored it.
class FirstReaderTest : public InputCacheTest {
 protected:
  void SetUp() override {
    InputCacheTest::SetUp();
    constexpr long kCachestatNumber = 451;
    if (::syscall(kCachestatNumber, -1, nullptr, nullptr, 0) != 0 && errno != EBADF) GTEST_SKIP() << "no cachestat(2)";
  }

  void evict_pages() const {
    const FileDescriptor file = get_value(open_file(path_, O_RDONLY));
    ASSERT_OK(sync_file(file.get()));
    ASSERT_EQ(::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED), 0);
  }
};

TEST_F(FirstReaderTest, OutputIsNotHashedAgain) {
  EXPECT_OK(store_.sync_replicas({&id_, 1}).front());
  EXPECT_EQ(count_passes(1), 0);
  EXPECT_EQ(find_mapping(path_), nullptr);
  EXPECT_EQ(count_passes(1), 1);
}

TEST_F(FirstReaderTest, DownloadThatWasChangedBeforeItsEndIsRejected) {
  id_ = {1, 2, 1};
  const std::string partial_path = store_.begin_download(id_, {kFileBytes, hash_bytes(generate_bytes(kFileBytes, 2))});
  ASSERT_OK(write_file(partial_path, generate_bytes(kFileBytes, 3)));
  ASSERT_OK(store_.finish_download(id_));
  path_ = get_replica_path(id_);
  EXPECT_TRUE(absl::IsDataLoss(verify_replica()));
}

TEST_F(FirstReaderTest, DownloadThatMayHaveComeFromTheDiskIsHashed) {
  id_ = {1, 2, 1};
  const std::string bytes = generate_bytes(kFileBytes, 2);
  path_ = store_.begin_download(id_, {kFileBytes, hash_bytes(bytes)});
  ASSERT_OK(write_file(path_, bytes));
  evict_pages();
  get_value(hash_file(path_));
  ASSERT_OK(store_.finish_download(id_));
  path_ = get_replica_path(id_);
  EXPECT_EQ(count_passes(1), 1);
}

TEST_F(FirstReaderTest, EvictedReplicaIsHashed) {
  evict_pages();
  EXPECT_EQ(count_passes(1), 1);
  EXPECT_EQ(count_passes(10), 1);
  store_.drop_cached_pages(id_);
  EXPECT_EQ(find_mapping(path_), nullptr);
  EXPECT_EQ(count_passes(1), 1);
}

TEST_F(FirstReaderTest, ReplicaThatAnotherReadHasLoadedFromTheDiskIsHashed) {
  evict_pages();
  get_value(hash_file(path_));
  EXPECT_EQ(count_passes(1), 1);
}

TEST_F(FirstReaderTest, WriteThroughMappingIsDetected) {
  for (const bool stays_mapped : {false, true}) {
    id_ = add_replica(2 + stays_mapped, generate_bytes(kFileBytes, 2));
    path_ = get_replica_path(id_);
    void* const address = ::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, get_value(open_file(path_, O_RDWR)).get(), 0);
    *static_cast<char*>(address) ^= 1;
    if (!stays_mapped) ::munmap(address, 1);
    EXPECT_TRUE(absl::IsDataLoss(verify_replica())) << "stays_mapped=" << stays_mapped;
    if (stays_mapped) ::munmap(address, 1);
  }
}

TEST_F(FirstReaderTest, OutputThatLeftoverProcessCanLoadThroughMappingIsHashed) {
  id_ = {1, 2, 1};
  ASSERT_OK(write_file(directory_ / "output", generate_bytes(kFileBytes, 2)));
  const FileDescriptor leftover = get_value(open_file(directory_ / "output", O_RDONLY));
  get_value(store_.add_file(id_, directory_ / "output"));
  path_ = get_replica_path(id_);
  evict_pages();
  ::munmap(::mmap(nullptr, kFileBytes, PROT_READ, MAP_SHARED | MAP_POPULATE, leftover.get(), 0), kFileBytes);
  EXPECT_EQ(count_passes(1), 1);
}

TEST_F(FirstReaderTest, RenewalHashesOnlyAfterAnEviction) {
  const std::shared_ptr<SharedFile> file = store_.find_replica(id_);
  const auto verification = get_value(store_.get_verifier().verify_file(file, path_));
  store_.get_verifier().expire_verifications(get_time_us() + 2 * kVerificationLifetimeUs);
  const uint64_t read_bytes = get_read_bytes();
  EXPECT_OK(store_.get_verifier().renew_verification(file, path_));
  EXPECT_LT(get_read_bytes() - read_bytes, kFileBytes);
  evict_pages();
  EXPECT_OK(store_.get_verifier().renew_verification(file, path_));
  EXPECT_GE(get_read_bytes() - read_bytes, kFileBytes);
}

TEST_F(FirstReaderTest, CachedPageThatIsUnmappedDuringTheHashCostsOnePass) {
  count_passes(1);
  static std::string path;
  path = path_;
  // The first read of the hash raises this signal. Memory compaction also unmaps pages that stay cached.
  std::signal(SIGUSR1, [](int) { ::madvise(find_mapping(path), 4096, MADV_DONTNEED); });
  const FileDescriptor events(::inotify_init());
  ASSERT_EQ(::fcntl(events.get(), F_SETFL, O_ASYNC), 0);
  const f_owner_ex owner{F_OWNER_TID, ::gettid()};
  ASSERT_EQ(::fcntl(events.get(), F_SETOWN_EX, &owner), 0);
  ASSERT_EQ(::fcntl(events.get(), F_SETSIG, SIGUSR1), 0);
  ASSERT_GE(::inotify_add_watch(events.get(), path_.c_str(), IN_ACCESS | IN_ONESHOT), 0);
  EXPECT_EQ(count_passes(10), 2);
}

TEST_F(InputCacheTest, VerificationLastsOneMinute) {
  count_passes(1);
  EXPECT_EQ(count_passes(10), 1);
  store_.get_verifier().expire_verifications(get_time_us() + 50 * kSecond);
  EXPECT_EQ(count_passes(10), 0);
  store_.get_verifier().expire_verifications(get_time_us() + 60 * kSecond);
  EXPECT_EQ(find_mapping(path_), nullptr);
  EXPECT_EQ(count_passes(10), 1);
}

TEST_F(InputCacheTest, VerificationEndsWhenOnePageLeavesMemory) {
  count_passes(2);
  // This is what an eviction does to the mapping. The page is in the cache again afterwards.
  ASSERT_EQ(::madvise(static_cast<char*>(find_mapping(path_)) + kFileBytes / 2, 4096, MADV_DONTNEED), 0);
  get_value(hash_file(path_));
  EXPECT_EQ(count_passes(10), 1);
}

TEST_F(InputCacheTest, VerificationEndsWithWriteThatKeepsSizeAndTime) {
  count_passes(2);
  const fs::file_time_type time = fs::last_write_time(path_);
  ASSERT_OK(write_all_at(get_value(open_file(path_, O_WRONLY)).get(), "changed", 1000));
  fs::last_write_time(path_, time);
  EXPECT_TRUE(absl::IsDataLoss(verify_replica()));
}

TEST_F(InputCacheTest, RejectsCorruptReplica) {
  ASSERT_OK(write_file(path_, generate_bytes(kFileBytes, 2)));
  EXPECT_TRUE(absl::IsDataLoss(verify_replica()));
  EXPECT_TRUE(absl::IsDataLoss(copy_shared_file(*store_.find_replica(id_), directory_ / "copy", 0)));
  EXPECT_TRUE(absl::IsDataLoss(cache_.acquire_copy(id_, {kFileBytes}).status()));
  EXPECT_EQ(list_job_files().size(), 1);
}

TEST_F(InputCacheTest, DeletionOfReplicaLeavesNoMappingAndNoIdleCopy) {
  cache_.set_free_disk_bytes(UINT64_MAX);
  count_passes(2);
  cache_.release_copy(*acquire_copy());
  ASSERT_OK(store_.delete_replica(id_));
  EXPECT_EQ(find_mapping(path_), nullptr);
  EXPECT_TRUE(list_job_files().empty());
}

TEST_F(InputCacheTest, IdleCopyStaysOnlyWhileDiskHasRoom) {
  StagedCopy* const copy = acquire_copy();
  EXPECT_FALSE(cache_.set_free_disk_bytes(0));
  cache_.release_copy(*copy);
  EXPECT_FALSE(cache_.set_free_disk_bytes(2 * kFileBytes));
  EXPECT_EQ(acquire_copy(), copy);
  cache_.release_copy(*copy);
  EXPECT_TRUE(cache_.set_free_disk_bytes(kFileBytes));
  cache_.remove_surplus_copies();
  EXPECT_EQ(list_job_files().size(), 1);
}

TEST_F(InputCacheTest, CopyWithDeletedFileIsReplaced) {
  StagedCopy* const copy = acquire_copy();
  fs::remove(copy->path);
  EXPECT_TRUE(absl::IsDataLoss(copy_shared_file(*copy->entries[0].file, directory_ / "copy", 0)));
  EXPECT_TRUE(get_value(read_file(acquire_copy()->path)) == read_replica(id_));
}

TEST_F(InputCacheTest, CopyBehindOverlaysIsNotSharedWithWriters) {
  EXPECT_NE(get_value(cache_.acquire_copy(id_, {kFileBytes}, /*is_writable=*/false)), acquire_copy());
}

TEST_F(InputCacheTest, DamagedCopyIsReplaced) {
  StagedCopy* const copy = acquire_copy();
  ASSERT_OK(write_file(copy->path, "changed"));
  EXPECT_TRUE(absl::IsDataLoss(store_.get_verifier().verify_file(copy->entries[0].file, copy->path).status()));
  EXPECT_TRUE(get_value(read_file(acquire_copy()->path)) == read_replica(id_));
}

}  // namespace
}  // namespace handoff::worker
