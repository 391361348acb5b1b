#include <sys/stat.h>

#include <csignal>
#include <future>

#include "store/replica_log.h"
#include "store/worker_directory.h"
#include "store_fixture.h"

namespace handoff::worker {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kLogCapacityBytes = 8 << 20;

TEST(ReplicaNameTest, ParsesOnlyCanonicalNames) {
  for (const ReplicaName& name :
       {ReplicaName{{3, 4, 5}}, ReplicaName{{3, UINT32_MAX, 1}, FileDigest{7, {1, UINT64_MAX}}},
        ReplicaName{{3, 4, 5}, FileDigest{7}, true}}) {
    EXPECT_EQ(parse_replica_name(3, format_replica_name(name)), name);
  }
  for (const char* text : {"", "sandbox-1", "4.5", "04.5.partial", "4.5.7.abc", "4.5.partial.copy", "-4.5.partial"}) {
    EXPECT_EQ(parse_replica_name(3, text), std::nullopt) << text;
  }
}

TEST_F(StoreTest, CopiesOutputThatCanStillChange) {
  get_value(store_.make_job_directory(1));
  for (const char* name : {"open", "linked", "target"}) ASSERT_OK(write_file(directory_ / name, "first"));
  const FileDescriptor writer = get_value(open_file(directory_ / "open", O_WRONLY));
  fs::create_hard_link(directory_ / "linked", directory_ / "hard-link");
  fs::create_symlink("target", directory_ / "symbolic-link");
  ObjectIndex object = 0;
  for (const char* name : {"open", "hard-link", "symbolic-link"})
    get_value(store_.add_file({1, object++, 1}, directory_ / name));

  ASSERT_OK(write_all(writer.get(), "later"));
  for (const char* name : {"linked", "target"}) ASSERT_OK(write_file(directory_ / name, "later"));
  while (object > 0) EXPECT_EQ(read_replica({1, --object, 1}), "first");
}

TEST_F(StoreTest, DetectsChangedAndMissingReplica) {
  const ObjectId id = add_replica(1, "bytes");
  EXPECT_FALSE(store_.is_corrupt(id));
  ASSERT_OK(write_file(get_replica_path(id), "bytez"));
  EXPECT_TRUE(store_.is_corrupt(id));
  fs::remove(get_replica_path(id));
  EXPECT_TRUE(store_.is_corrupt(id));
}

TEST_F(StoreTest, UnreadableReplicaOutlastsItsDeleteUntilItIsVerified) {
  for (const std::string bytes : {"bytez", "bytes"}) {
    const ObjectId id = add_replica(bytes.back(), "bytes");
    const std::string path = get_replica_path(id);
    fs::remove(path);
    fs::create_symlink("/proc/self/mem", path);  // A read at offset 0 fails with EIO.
    EXPECT_TRUE(store_.is_corrupt(id));
    EXPECT_TRUE(store_.is_unreadable(id));
    ASSERT_OK(store_.delete_replica(id));
    EXPECT_EQ(store_.find_replica(id), nullptr);
    EXPECT_EQ(std::ranges::count(store_.scan_disk([](const std::string&) { return false; }).replicas, id), 0);
    EXPECT_EQ(store_.verify_quarantined_replicas().size(), 0);

    ASSERT_TRUE(fs::remove(path));
    ASSERT_OK(write_file(path, bytes));
    const std::vector<StoredReplica> replicas = store_.verify_quarantined_replicas();
    ASSERT_EQ(replicas.size(), bytes == "bytes" ? 1 : 0);
    for (const StoredReplica& replica : replicas) store_.restore_quarantined_replica(replica.id);
    EXPECT_EQ(store_.find_replica(id) != nullptr, bytes == "bytes");
    EXPECT_FALSE(store_.has_quarantined_replicas());
  }
}

TEST_F(StoreTest, RestartVerifiesADownloadThatWasNotSynced) {
  get_value(store_.make_job_directory(1));
  // A power loss leaves the first with its name and size, and without its last bytes.
  for (const std::string bytes : {"byte0", "bytes"}) {
    const ObjectId id{1, static_cast<ObjectIndex>(bytes.back()), 1};
    ASSERT_OK(write_file(store_.begin_download(id, {5, hash_bytes("bytes")}), bytes));
    ASSERT_OK(store_.finish_download(id));
  }
  const DirectoryState state = get_value(ReplicaStore(directory_ / "jobs").reclaim_replicas());
  ASSERT_EQ(state.replicas.size(), 1);
  EXPECT_EQ(state.replicas[0].id.object, 's');
  EXPECT_EQ(list_job_files().size(), 1);
}

TEST_F(StoreTest, SyncedOrDeletedDownloadLeavesNoMarker) {
  get_value(store_.make_job_directory(1));
  for (const ObjectIndex object : {1, 2}) {
    ASSERT_OK(write_file(store_.begin_download({1, object, 1}, {5, hash_bytes("bytes")}), "bytes"));
    ASSERT_OK(store_.finish_download({1, object, 1}));
  }
  store_.confirm_download({1, 1, 1});
  ASSERT_OK(store_.delete_replica({1, 2, 1}));
  EXPECT_EQ(list_job_files().size(), 1);
}

TEST_F(StoreTest, ReclaimsOnlyCompleteReplicas) {
  const ObjectId complete_id = add_replica(1, "bytes");
  fs::resize_file(get_replica_path(add_replica(2, "bytes")), 2);
  ASSERT_OK(write_file(store_.begin_download({1, 3, 1}, {}), "by"));
  fs::create_directories(directory_ / "jobs/1/sandbox-1/work");

  const DirectoryState state = get_value(ReplicaStore(directory_ / "jobs").reclaim_replicas());
  ASSERT_EQ(state.replicas.size(), 1);
  EXPECT_EQ(state.replicas[0].id, complete_id);
  EXPECT_EQ(state.replicas[0].content, (ObjectContent{5, hash_bytes("bytes")}));
  EXPECT_EQ(list_job_files().size(), 1);
}

TEST_F(StoreTest, RestartKeepsOnlyPromotedCacheCopies) {
  const std::string bytes = generate_bytes(3'000'001, 1);
  add_cache_copy(1, bytes);
  const ObjectId promoted_id = add_cache_copy(2, bytes);
  const std::string path = get_replica_path(promoted_id);
  ASSERT_OK(store_.promote_replica(promoted_id));
  EXPECT_EQ(get_replica_path(promoted_id), path);
  EXPECT_EQ(store_.scan_disk([](const std::string&) { return false; }).stray_file_count, 0);

  ReplicaStore restarted(directory_ / "jobs");
  const DirectoryState state = get_value(restarted.reclaim_replicas());
  ASSERT_EQ(state.replicas.size(), 1);
  EXPECT_EQ(state.replicas[0].id, promoted_id);
  EXPECT_FALSE(restarted.is_corrupt(promoted_id));
  EXPECT_EQ(list_job_files().size(), 1);
}

TEST_F(StoreTest, PromotionRefusesChangedCacheCopy) {
  const ObjectId id = add_cache_copy(1, "bytes");
  ASSERT_OK(write_file(get_replica_path(id), "bytez"));
  EXPECT_TRUE(absl::IsDataLoss(store_.promote_replica(id)));
  EXPECT_TRUE(get_value(ReplicaStore(directory_ / "jobs").reclaim_replicas()).replicas.empty());
}

TEST_F(StoreTest, DeleteRemovesPromotedCopyWithItsMarker) {
  const ObjectId id = add_cache_copy(1, "");
  ASSERT_OK(store_.promote_replica(id));
  ASSERT_OK(store_.delete_replica(id));
  EXPECT_TRUE(list_job_files().empty());
}

TEST_F(StoreTest, ScanRemovesStrayEntriesAndListsOrphans) {
  const ObjectId known_id = add_replica(1, "bytes");
  const ReplicaName orphan{{1, 2, 1}, FileDigest{}};
  ASSERT_OK(write_file(directory_ / "jobs/1" / format_replica_name(orphan), ""));
  for (const char* name : {"1/sandbox-1", "1/sandbox-2", "9", "other"})
    fs::create_directory(directory_ / "jobs" / name);

  const DiskScanned scan = store_.scan_disk([](const std::string& path) { return path.ends_with("sandbox-1"); });
  EXPECT_EQ(scan.replicas, (std::vector{known_id, orphan.id}));
  EXPECT_EQ(scan.stray_file_count, 3);
  for (const ObjectId& id : scan.replicas) ASSERT_OK(store_.delete_replica(id));
  EXPECT_EQ(list_job_files(), std::vector<std::string>{"sandbox-1"});
}

TEST_F(StoreTest, LogRestoresEveryRecordBeforeTornTail) {
  const std::vector<ObjectId> ids = {add_replica(1, "first\n"), add_replica(2, ""), add_replica(3, "third")};
  ASSERT_EQ(ReplicaLog(store_, kLogCapacityBytes).append_replicas(ids), std::vector<ObjectId>{});
  for (const ObjectId& id : ids) fs::remove(get_replica_path(id));
  const fs::path log_path = directory_ / "jobs/1" / list_job_files().at(0);
  const std::string log = get_value(read_file(log_path));
  const std::vector<size_t> record_ends = {log.find("1/2.1."), log.find("1/3.1."), log.size()};

  for (size_t size_bytes = 0; size_bytes <= log.size(); ++size_bytes) {
    SCOPED_TRACE(size_bytes);
    ASSERT_OK(write_file(log_path, log.substr(0, size_bytes) + std::string(log.size() - size_bytes, '\0')));
    ReplicaStore store(directory_ / "jobs");
    const DirectoryState state = get_value(store.reclaim_replicas());
    EXPECT_EQ(state.replicas.size(), std::ranges::upper_bound(record_ends, size_bytes) - record_ends.begin());
    for (const StoredReplica& replica : state.replicas) {
      EXPECT_FALSE(store.is_corrupt(replica.id));
      ASSERT_OK(store.delete_replica(replica.id));
    }
    EXPECT_TRUE(list_job_files().empty());
  }
}

TEST_F(StoreTest, LogSkipsLargeReplicasAndEndsWithCheckpoint) {
  const std::vector<ObjectId> ids = {add_replica(1, "small"), add_replica(2, generate_bytes(1 << 20, 1))};
  ReplicaLog log(store_, kLogCapacityBytes);
  EXPECT_EQ(log.append_replicas(ids), std::vector{ids[1]});
  EXPECT_EQ(list_job_files().size(), 3);
  log.checkpoint_segments(true);
  EXPECT_EQ(list_job_files().size(), 2);
}

TEST_F(StoreTest, LogStaysWithinItsCapacity) {
  const std::vector<ObjectId> ids = {add_replica(1, generate_bytes(800, 1)), add_replica(2, generate_bytes(800, 2))};
  ReplicaLog log(store_, 1000);
  EXPECT_EQ(log.append_replicas(ids), std::vector{ids[1]});
  log.checkpoint_segments(false);
  EXPECT_EQ(log.append_replicas({{ids[1]}}), std::vector<ObjectId>{});
}

TEST_F(StoreTest, LogOutlivesReplicaWhoseSyncFailedOnce) {
  const ObjectId id = add_replica(1, "small");
  ReplicaLog log(store_, kLogCapacityBytes);
  ASSERT_EQ(log.append_replicas({{id}}), std::vector<ObjectId>{});
  // fdatasync fails on a FIFO.
  fs::rename(get_replica_path(id), directory_ / "saved");
  ASSERT_EQ(::mkfifo(get_replica_path(id).c_str(), 0600), 0);
  log.checkpoint_segments(true);
  fs::rename(directory_ / "saved", get_replica_path(id));
  log.checkpoint_segments(true);
  EXPECT_FALSE(log.is_empty());
  ASSERT_OK(store_.delete_replica(id));
  log.checkpoint_segments(true);
  EXPECT_TRUE(list_job_files().empty());
}

TEST_F(StoreTest, WriterThatArrivesDuringHashingDoesNotChangeReplica) {
  std::signal(SIGIO, SIG_IGN);
  get_value(store_.make_job_directory(1));
  ASSERT_OK(write_file(directory_ / "output", ""));
  fs::resize_file(directory_ / "output", 128 << 20);
  const FileDescriptor inode = get_value(open_file(directory_ / "output", O_PATH));
  const std::string inode_path = fmt::format("/proc/self/fd/{}", inode.get());
  std::future<FileDigest> digest = std::async(std::launch::async, [&] {
    return get_value(store_.add_file({1, 1, 1}, directory_ / "output"));
  });
  // A non-blocking open fails once the lease is held, and starts to break it.
  bool has_broken_lease = false;
  while (!has_broken_lease && fs::exists(directory_ / "output") &&
         digest.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) {
    has_broken_lease =
        !open_file(directory_ / "output", O_WRONLY | O_NONBLOCK).ok() && fs::exists(directory_ / "output");
  }
  digest.wait();
  if (!has_broken_lease) GTEST_SKIP() << "the hashing ended before the writer arrived";
  ASSERT_OK(write_file(inode_path, "later"));
  EXPECT_FALSE(store_.is_corrupt({1, 1, 1}));
}

TEST_F(StoreTest, OpeningDirectoryRemovesInterruptedIdentityFile) {
  ASSERT_OK(write_file(directory_ / ".handoff-0.tmp", "version="));
  get_value(open_worker_directory(directory_.get_path(), false));
  EXPECT_FALSE(fs::exists(directory_ / ".handoff-0.tmp"));
}

TEST_F(StoreTest, DirectoryKeepsIdentityUntilReset) {
  const Identity identity{.worker_id = UINT64_MAX, .cluster_id = 2, .journal_position = 3, .peak_usable_disk_bytes = 4};
  get_value(open_worker_directory(directory_.get_path(), false));
  ASSERT_OK(save_identity(directory_.get_path(), identity));
  const std::string replica_path = get_replica_path(add_replica(1, "bytes"));
  const Identity restored = get_value(open_worker_directory(directory_.get_path(), false)).identity;
  EXPECT_EQ(restored.worker_id, identity.worker_id);
  EXPECT_EQ(restored.journal_position, identity.journal_position);
  EXPECT_EQ(restored.peak_usable_disk_bytes, identity.peak_usable_disk_bytes);
  EXPECT_EQ(get_value(open_worker_directory(directory_.get_path(), true)).identity.cluster_id, 0);
  EXPECT_FALSE(fs::exists(replica_path));
}

TEST_F(StoreTest, DirectoryWithForeignFilesOrOtherVersionIsRefused) {
  const std::string replica_path = get_replica_path(add_replica(1, "bytes"));
  EXPECT_TRUE(absl::IsFailedPrecondition(open_worker_directory(directory_.get_path(), false).status()));
  ASSERT_OK(write_file(directory_ / "identity", "version=3\n"));
  EXPECT_TRUE(absl::IsFailedPrecondition(open_worker_directory(directory_.get_path(), false).status()));
  EXPECT_TRUE(fs::exists(replica_path));
}

}  // namespace
}  // namespace handoff::worker
