#include "worker_fixture.h"

namespace handoff::worker {
namespace {

constexpr ObjectId kId{1, 4, 1};

class CacheCopyTest : public WorkerTest {
 protected:
  void SetUp() override { start_session(); }

  Lines send_fetch_request(uint64_t fetch_id, bool is_cache) {
    return send_message(
        fmt::format("fetch {{ id {{ job: 1 object: 4 attempt: 1 }} fetch_id: {} is_cache: {} "
                    "content {{ size_bytes: 10 checksum_low: 4 }} }}",
                    fetch_id, is_cache));
  }

  Lines send_sync_request() { return send_message("sync_replica { id { job: 1 object: 4 attempt: 1 } }"); }

  void download_cache_copy() {
    EXPECT_EQ(send_fetch_request(1, true), Lines{"StartDownload 4"});
    EXPECT_EQ(post_event(DownloadVerified{kId}), Lines{"fetch_finished"});
    EXPECT_TRUE(last_frame_.messages(0).fetch_finished().is_cache());
  }

  // Reconnects, and returns how the inventory lists the replica.
  bool is_listed_as_cache() {
    post_event(Disconnected{});
    EXPECT_EQ(advance_time(kSecond), Lines{"Connect"});
    EXPECT_EQ(post_event(Connected{"host:1"}), Lines{"hello"});
    const bool is_cache = last_frame_.messages(0).hello().replicas().at(0).is_cache();
    send_welcome("live_jobs: 1 kept_replicas { job: 1 object: 4 attempt: 1 }");
    return is_cache;
  }
};

TEST_F(CacheCopyTest, IsUsableAndCountsAsCacheUntilItsPromotionEnds) {
  download_cache_copy();
  EXPECT_EQ(assign_consumer(1, 4), Lines{"PrepareAttempt 1"});
  EXPECT_EQ(send_sync_request(), Lines{"SyncReplica 4"});
  EXPECT_TRUE(is_listed_as_cache());
  EXPECT_EQ(send_sync_request(), Lines{});
  EXPECT_EQ(post_event(ReplicaSynced{kId}), Lines{});  // The session is not ready while the attempt is removed.
  EXPECT_FALSE(is_listed_as_cache());
}

TEST_F(CacheCopyTest, AnswersEverySyncRequest) {
  EXPECT_EQ(send_sync_request(), Lines{"replica_lost"});
  download_cache_copy();
  EXPECT_EQ(send_sync_request(), Lines{"SyncReplica 4"});
  EXPECT_EQ(post_event(ReplicaSynced{kId}), Lines{"replica_synced"});
  // A durable replica is verified again.
  EXPECT_EQ(send_sync_request(), Lines{"SyncReplica 4"});
  EXPECT_EQ(post_event(ReplicaSynced{kId}), Lines{"replica_synced"});
}

TEST_F(CacheCopyTest, FailedPromotionDropsTheCopy) {
  download_cache_copy();
  send_sync_request();
  EXPECT_EQ(post_event(ReplicaSynced{kId, false}), (Lines{"DeleteReplicas 4", "replica_lost"}));
}

TEST_F(CacheCopyTest, CopyThatCannotBeStoredIsAFailedDownload) {
  send_fetch_request(1, true);
  post_event(DownloadVerified{.id = kId, .is_stored = false});
  ASSERT_EQ(last_frame_.messages_size(), 1);
  EXPECT_EQ(last_frame_.messages(0).fetch_failed().cause(), pb::FetchFailed::CAUSE_LOCAL_DISK);
}

TEST_F(CacheCopyTest, DeleteWaitsForPromotion) {
  download_cache_copy();
  send_sync_request();
  EXPECT_EQ(send_delete(4), Lines{});
  EXPECT_EQ(post_event(ReplicaSynced{kId}), Lines{"DeleteReplicas 4"});
}

TEST_F(CacheCopyTest, DurableFetchPromotesCompleteCopy) {
  download_cache_copy();
  EXPECT_EQ(send_fetch_request(2, false), Lines{"SyncReplica 4"});
  EXPECT_EQ(post_event(ReplicaSynced{kId}), Lines{"fetch_finished"});
  EXPECT_EQ(last_frame_.messages(0).fetch_finished().fetch_id(), 2);
  EXPECT_FALSE(last_frame_.messages(0).fetch_finished().is_cache());
}

TEST_F(CacheCopyTest, DownloadIsSyncedIfAnyFetchWasDurable) {
  for (const bool is_cache : {true, false, true}) send_fetch_request(1, is_cache);
  EXPECT_EQ(post_event(DownloadVerified{kId}), Lines{"SyncReplica 4"});
  EXPECT_EQ(post_event(ReplicaSynced{kId}), Lines{"fetch_finished"});
  EXPECT_FALSE(last_frame_.messages(0).fetch_finished().is_cache());
}

}  // namespace
}  // namespace handoff::worker
