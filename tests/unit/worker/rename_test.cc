// A takeover renames a replica that is being promoted, verified or renamed, once that has ended.
#include <gmock/gmock.h>

#include "worker_fixture.h"

namespace handoff::worker {
namespace {

using testing::Contains;
using testing::Not;

constexpr ObjectId kHeldId{1, 4, 1};
constexpr ObjectId kAdoptedId{2, 5, 1};

// The parameter tells whether the replica is a cache copy.
class RenameTest : public WorkerTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_session();
    send_message(
        fmt::format("fetch {{ id {{ job: 1 object: 4 attempt: 1 }} fetch_id: 1 is_cache: {} "
                    "content {{ size_bytes: 10 checksum_low: 4 }} }}",
                    GetParam()));
    post_event(DownloadVerified{kHeldId});
    if (!GetParam()) post_event(ReplicaSynced{kHeldId});
    ASSERT_EQ(send_message("sync_replica { id { job: 1 object: 4 attempt: 1 } }"), Lines{"SyncReplica 4"});
    take_over(1);
  }

  // Returns the inventory.
  pb::Hello reconnect() {
    post_event(Disconnected{});
    advance_time(kSecond);
    post_event(Connected{"host:1"});
    return last_frame_.messages(0).hello();
  }

  // The next job takes over from `job`. In each job, the object has the index of the job + 3.
  void take_over(JobId job) {
    reconnect();
    const std::string old_id = fmt::format("job: {} object: {} attempt: 1", job, job + 3);
    const std::string id = fmt::format("job: {} object: {} attempt: 1", job + 1, job + 4);
    EXPECT_THAT(send_welcome(fmt::format("live_jobs: {} renames {{ old_id {{ {} }} new_id {{ {} }} }} "
                                         "kept_replicas {{ {} }}",
                                         job + 1, old_id, id, id)),
                Not(Contains(testing::HasSubstr("Replica"))));
  }
};

TEST_P(RenameTest, FollowsTheSyncAndKeepsTheReplicaDurable) {
  ASSERT_EQ(post_event(ReplicaSynced{kHeldId}), Lines{"RenameReplica 5"});
  EXPECT_EQ(post_event(ReplicaRenamed{kHeldId, kAdoptedId, true}), Lines{"DeleteReplicas 4"});
  const pb::Hello hello = reconnect();
  ASSERT_EQ(hello.replicas_size(), 1);
  EXPECT_EQ(from_proto(hello.replicas(0).id()), kAdoptedId);
  EXPECT_FALSE(hello.replicas(0).is_cache());
}

TEST_P(RenameTest, FollowsASyncThatMustBeRepeated) {
  ASSERT_EQ(post_event(ReplicaSynced{kHeldId, false, /*must_repeat=*/true}), Lines{"RenameReplica 5"});
  EXPECT_EQ(reconnect().replicas().at(0).is_cache(), GetParam());
}

TEST_P(RenameTest, FailedSyncDropsTheReplica) {
  EXPECT_EQ(post_event(ReplicaSynced{kHeldId, false}), Lines{"DeleteReplicas 4 5"});
  EXPECT_EQ(reconnect().replicas_size(), 0);
}

TEST_P(RenameTest, SecondTakeoverFollowsTheFirstRename) {
  take_over(2);
  ASSERT_EQ(post_event(ReplicaSynced{kHeldId}), Lines{"RenameReplica 5"});
  EXPECT_THAT(post_event(ReplicaRenamed{kHeldId, kAdoptedId, true}), Contains("RenameReplica 6"));
}

TEST_P(RenameTest, IsRepeatedForAsLongAsTheReplicaIsKept) {
  const ReplicaRenamed failure{kHeldId, kAdoptedId, false, /*must_repeat=*/true};
  ASSERT_EQ(post_event(ReplicaSynced{kHeldId}), Lines{"RenameReplica 5"});
  EXPECT_EQ(post_event(failure), Lines{"RenameReplica 5"});
  take_over(2);
  EXPECT_EQ(post_event(failure), Lines{"RenameReplica 5"});
  EXPECT_EQ(reconnect().replicas_size(), 1);
  send_welcome("");
  EXPECT_THAT(post_event(failure), Contains("DeleteReplicas 4 5 6"));
}

INSTANTIATE_TEST_SUITE_P(CacheOrDurable, RenameTest, testing::Bool());

}  // namespace
}  // namespace handoff::worker
