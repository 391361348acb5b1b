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

  double cost_ratio_ = 0;
  int probe_count_ = 0;
  bool has_idle_cpus_ = false;
  CacheLimiter limiter_{3 * kReplicaBytes,
                        [this](const ObjectId&) {
                          ++probe_count_;
                          return cost_ratio_;
                        },
                        [this] { return has_idle_cpus_; }};
};

TEST_F(CacheLimiterTest, EvictsLeastRecentlyUsedReplicaAfterThoseWithoutExpectedReuse) {
  EXPECT_EQ(count_evictions(0, 3), 0);
  EXPECT_EQ(probe_count_, 0);
  EXPECT_THAT(use_replica(0), IsEmpty());
  EXPECT_THAT(use_replica(3), ElementsAre(1));
  EXPECT_THAT(use_replica(3, false), IsEmpty());
  EXPECT_THAT(use_replica(4), ElementsAre(3));
  EXPECT_EQ(probe_count_, 1);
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

TEST_F(CacheLimiterTest, EvictsNothingAndRarelyProbesIfMemoryIsCheap) {
  cost_ratio_ = 0.6;
  EXPECT_EQ(count_evictions(0, 10'000), 0);
  EXPECT_LT(probe_count_, 40);
}

TEST_F(CacheLimiterTest, LimitGrowsWithRepeatedEvictionsUntilEveryReplicaIsDeleted) {
  cost_ratio_ = 0.25;
  // Each replica is evicted four times, and then gets memory.
  EXPECT_EQ(count_evictions(0, 103), 100);
  for (int round = 1; round < 4; ++round) EXPECT_EQ(count_evictions(0, 103), 103);
  for (int round = 0; round < 4; ++round) count_evictions(0, 103);
  EXPECT_EQ(count_evictions(0, 103), 0);
  for (ObjectIndex object = 0; object < 103; ++object) limiter_.forget_replica(make_id(object));
  EXPECT_EQ(count_evictions(200, 204), 1);
  EXPECT_EQ(probe_count_, 1);
}

TEST_F(CacheLimiterTest, UsesWithoutExpectedReuseDoNotRaiseTheLimit) {
  cost_ratio_ = 0.5;
  count_evictions(0, 3);
  for (int round = 0; round < 5; ++round) EXPECT_THAT(use_replica(3, false), ElementsAre(3));
}

TEST_F(CacheLimiterTest, NeitherProbesNorEvictsWhileCpusAreIdle) {
  has_idle_cpus_ = true;
  EXPECT_EQ(count_evictions(0, 10), 0);
  EXPECT_EQ(probe_count_, 0);
  has_idle_cpus_ = false;
  EXPECT_THAT(use_replica(10), ElementsAre(0));
  EXPECT_TRUE(limiter_.prefers_disk());
  has_idle_cpus_ = true;
  EXPECT_THAT(use_replica(11), IsEmpty());
  EXPECT_FALSE(limiter_.prefers_disk());
}

TEST_F(CacheLimiterTest, DeletesLowerARaisedLimitDownToTheInitialOne) {
  has_idle_cpus_ = true;
  count_evictions(0, 10);
  has_idle_cpus_ = false;
  for (ObjectIndex object = 0; object < 9; ++object) limiter_.forget_replica(make_id(object));
  EXPECT_EQ(count_evictions(10, 12), 0);
  EXPECT_THAT(use_replica(12), ElementsAre(9));
}

}  // namespace
}  // namespace handoff::worker
