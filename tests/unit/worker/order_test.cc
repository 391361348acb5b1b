#include "worker_fixture.h"

namespace handoff::worker {
namespace {

using Answer = pb::StorageFinished;

constexpr ObjectId kId{1, 4, 1};
constexpr const char* kKeptReplica = "live_jobs: 1 kept_replicas { job: 1 object: 4 attempt: 1 }";

class OrderTest : public WorkerTest {
 protected:
  void SetUp() override {
    directory_.replicas = {make_replica(4)};
    start_session(kKeptReplica);
  }

  Lines send_store_copy(ObjectIndex object = 4) {
    return send_message(fmt::format(
        "store_copy {{ order_id: 9 id {{ job: 1 object: {0} attempt: 1 }} content {{ size_bytes: 10 checksum_low: {0} "
        "}} url: 'file:///store/copy' }}",
        object));
  }

  const Answer& get_answer() const { return last_frame_.messages(0).storage_finished(); }
};

TEST_F(OrderTest, PinsItsReplicaUntilItEnds) {
  EXPECT_EQ(send_store_copy(), Lines{"StoreCopy 4"});
  EXPECT_EQ(send_delete(4), Lines{});
  EXPECT_EQ(post_event(OrderFinished{1}), (Lines{"DeleteReplicas 4", "storage_finished"}));
  EXPECT_EQ(get_answer().order_id(), 9);
  EXPECT_EQ(get_answer().failure(), Answer::FAILURE_NONE);
}

TEST_F(OrderTest, FailsWithoutAReplica) {
  EXPECT_EQ(send_store_copy(5), Lines{"storage_finished"});
  EXPECT_EQ(get_answer().failure(), Answer::FAILURE_REPLICA);
  EXPECT_EQ(send_message("export_results { job: 1 results { id { job: 1 object: 4 } content { checksum_low: 4 } } "
                         "results { id { job: 1 object: 5 } } }"),
            Lines{"storage_finished"});
  EXPECT_EQ(send_delete(4), Lines{"DeleteReplicas 4"});
}

TEST_F(OrderTest, VerifiesAReplicaThatTheHostCouldNotRead) {
  send_store_copy();
  EXPECT_EQ(post_event(OrderFinished{1, Answer::FAILURE_REPLICA}), (Lines{"VerifyReplica 4", "storage_finished"}));
}

TEST_F(OrderTest, DeletesAWriteThatLandsAfterAPauseAndRetriesThat) {
  send_store_copy();
  now_us_ += 2 * kLeaseUs;
  EXPECT_EQ(post_event(OrderFinished{1}), (Lines{"Disconnect", "CancelOrder", "DeleteStored"}));
  EXPECT_EQ(post_event(OrderFinished{2, Answer::FAILURE_UNAVAILABLE}), Lines{});
  EXPECT_EQ(advance_time(kSecond), (Lines{"Connect", "DeleteStored"}));
  EXPECT_EQ(post_event(OrderFinished{3}), Lines{});
  EXPECT_THAT(advance_time(4 * kSecond), testing::Not(testing::Contains("DeleteStored")));
}

TEST_F(OrderTest, AnswersNoOrderOfAnEarlierConnection) {
  EXPECT_EQ(send_message("delete_stored { order_id: 9 prefix_url: 'file:///store' }"), Lines{"DeleteStored"});
  EXPECT_EQ(post_event(Disconnected{}), Lines{});
  advance_time(kSecond);
  post_event(Connected{"host:1"});
  EXPECT_EQ(send_welcome(kKeptReplica), (Lines{"SetLease", "ready"}));
  EXPECT_EQ(post_event(OrderFinished{1}), Lines{});
}

TEST_F(OrderTest, IsReadyOnlyWhenACancelledOrderHasStopped) {
  send_store_copy();
  EXPECT_EQ(post_event(Disconnected{}), Lines{"CancelOrder"});
  advance_time(kSecond);
  post_event(Connected{"host:1"});
  EXPECT_EQ(send_welcome(kKeptReplica), Lines{"SetLease"});
  EXPECT_EQ(post_event(OrderFinished{1}), (Lines{"SetLease", "DeleteStored", "ready"}));
}

TEST_F(OrderTest, EndsWithItsJob) {
  send_store_copy();
  EXPECT_EQ(send_message("drop_job { job: 1 }"), Lines{"CancelOrder"});
  EXPECT_EQ(post_event(OrderFinished{1}), (Lines{"DeleteReplicas 4", "DeleteStored", "storage_finished"}));
  EXPECT_EQ(get_answer().failure(), Answer::FAILURE_REPLICA);
}

TEST_F(OrderTest, DelaysTheExitUntilADeleteEnds) {
  send_message("delete_stored { order_id: 9 prefix_url: 'file:///store' }");
  EXPECT_EQ(send_message("shutdown {}"), (Lines{"Disconnect", "DeleteReplicas 4"}));
  EXPECT_EQ(post_event(ReplicasDeleted{{kId}}), Lines{"RemoveJobDirectory"});
  EXPECT_EQ(post_event(JobDirectoryRemoved{1}), Lines{});
  EXPECT_EQ(post_event(OrderFinished{1}), Lines{"Exit 0"});
}

}  // namespace
}  // namespace handoff::worker
