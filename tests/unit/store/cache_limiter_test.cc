#include "store/cache_limiter.h"

#include <gmock/gmock.h>

namespace handoff::worker {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kReplicaBytes = 100;

class CacheLimiterTest : public testing::Test {
 protected:
  static ObjectId make_id(ObjectIndex object) { return {1, object, 1}; }

  // Returns the indexes of the objects that the use evicts.
  std::vector<ObjectIndex> use_replica(ObjectIndex object, bool expects_reuse = true) {
    limiter_.record_use(make_id(object), kReplicaBytes, expects_reuse);
    std::vector<ObjectIndex> objects;
    for (const ObjectId& id : limiter_.take_evictions()) objects.push_back(id.object);
    return objects;
  }

  size_t count_evictions(ObjectIndex first_object, ObjectIndex end_object) {
    size_t eviction_count = 0;
    for (ObjectIndex object = first_object; object < end_object; ++object) eviction_count += use_replica(object).size();
    return eviction_count;
  }

  CacheLimiter limiter_{3 * kReplicaBytes};
};

TEST_F(CacheLimiterTest, KeepsMinCountOfReplicasBeyondLimit) {
  CacheLimiter limiter(kReplicaBytes / 2, /*min_count=*/2);
  for (ObjectIndex object = 0; object < 3; ++object) limiter.record_use(make_id(object), kReplicaBytes, true);
  EXPECT_THAT(limiter.take_evictions(), ElementsAre(make_id(0)));
}

TEST_F(CacheLimiterTest, EvictsLeastRecentlyUsedReplicaAfterThoseWithoutExpectedReuse) {
  EXPECT_EQ(count_evictions(0, 3), 0);
  EXPECT_THAT(use_replica(0), IsEmpty());
  EXPECT_THAT(use_replica(3), ElementsAre(1));
  EXPECT_THAT(use_replica(3, false), IsEmpty());
  EXPECT_THAT(use_replica(4), ElementsAre(3));
}

TEST_F(CacheLimiterTest, KeepsReplicaUntilItsLastPinIsRemoved) {
  use_replica(0);
  limiter_.pin_replica(make_id(0));
  limiter_.pin_replica(make_id(0));
  EXPECT_EQ(count_evictions(1, 4), 0);
  limiter_.unpin_replica(make_id(0));
  EXPECT_THAT(use_replica(0, false), IsEmpty());
  limiter_.unpin_replica(make_id(0));
  EXPECT_THAT(use_replica(0, false), ElementsAre(0));
}

TEST_F(CacheLimiterTest, RepeatedlyEvictedReplicaIsLeftToTheKernelUntilItIsDeleted) {
  size_t eviction_count = 0;
  for (int round = 0; round < 10; ++round) eviction_count += count_evictions(0, 103);
  EXPECT_GE(eviction_count, 100 * CacheLimiter::kMaxEvictionCount);
  EXPECT_EQ(count_evictions(0, 103), 0);
  for (ObjectIndex object = 0; object < 103; ++object) limiter_.forget_replica(make_id(object));
  EXPECT_TRUE(limiter_.is_empty());
  EXPECT_EQ(count_evictions(0, 4), 1);
}

TEST_F(CacheLimiterTest, EvictionsWithoutExpectedReuseAreNotCounted) {
  count_evictions(0, 3);
  for (int round = 0; round < 10; ++round) EXPECT_THAT(use_replica(3, false), ElementsAre(3));
}

}  // namespace
}  // namespace handoff::worker
