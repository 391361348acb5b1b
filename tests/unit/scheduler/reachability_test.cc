// Which worker is blamed for failing downloads, and what a returning holder restores.
#include <gmock/gmock.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

constexpr uint64_t kReceiverId = 1;
constexpr uint64_t kHolderId = 2;
constexpr uint64_t kThirdId = 3;
constexpr uint64_t kSizeBytes = 1'000'000;
const TimeUs kLeaseUs = SchedulerOptions().lease_us;

// The receiver cannot download from the holder. The third worker can, at `relay_bytes_per_second_`.
class BrokenPairTest : public SchedulerTest {
 protected:
  // Leaves the only copies of the first task's outputs on the holder.
  void start_job(const std::string& job_text, const std::vector<uint64_t>& output_sizes = {kSizeBytes}) {
    responsive_worker_ids_ = {kHolderId};
    connect_worker(kHolderId);
    submit_job(compile_json_lines(job_text, {}).value().graph);
    advance_time(kSecond);
    send_attempt_succeeded(kHolderId, {1, 0, 1}, output_sizes);
    advance_time(kSecond);
  }

  void add_worker(uint64_t worker_id, uint32_t cpus) {
    connect_worker(worker_id, cpus);
    responsive_worker_ids_.insert(worker_id);
  }

  // Plays the workers for `duration_us`, or until the holder is excluded. Returns whether it was.
  bool run_transfers(TimeUs duration_us) {
    pb::WorkerMessage heartbeat;
    for (const TimeUs end = now_ + duration_us; now_ < end;) {
      scheduler_->set_time(now_ += kSecond, 0);
      for (const uint64_t worker_id : responsive_worker_ids_) {
        heartbeat.mutable_heartbeat()->set_disk_limit_bytes(worker_id == kThirdId ? third_disk_limit_bytes_
                                                                                  : kDiskLimitBytes);
        send_message(worker_id, heartbeat);
      }
      scheduler_->handle_tick();
      for (const OutgoingFrame& outgoing : scheduler_->take_effects().frames) {
        pb::SchedulerFrame frame;
        if (outgoing.connection >= kClientConnection || !frame.ParseFromString(outgoing.payload)) continue;
        for (const pb::SchedulerMessage& order : frame.messages()) handle_order(outgoing.connection, order);
      }
      advance_relay();
      pb::ClientRequest request;
      request.mutable_workers();
      if (scheduler_->answer_query(request).workers(0).state() != "active") return true;
    }
    return false;
  }

  uint64_t relay_bytes_per_second_ = kSizeBytes;
  uint64_t relayed_bytes_ = 0;
  uint64_t third_disk_limit_bytes_ = kDiskLimitBytes;
  std::set<uint64_t> self_connecting_ids_ = {kReceiverId, kHolderId, kThirdId};

 private:
  void handle_order(uint64_t worker_id, const pb::SchedulerMessage& order) {
    pb::WorkerMessage message;
    if (order.has_probe()) {
      message.mutable_probe_finished()->set_source(order.probe().source());
      if (self_connecting_ids_.contains(worker_id)) message.mutable_probe_finished()->set_received_bytes(1);
    } else if (order.has_fetch() && worker_id == kThirdId) {
      relay_fetch_ = order.fetch();
    } else if (order.has_fetch() && order.fetch().source_worker_id() == kHolderId) {
      *message.mutable_fetch_failed()->mutable_id() = order.fetch().id();
      message.mutable_fetch_failed()->set_fetch_id(order.fetch().fetch_id());
      message.mutable_fetch_failed()->set_source_worker_id(kHolderId);
    }
    send_message(worker_id, message);
  }

  void advance_relay() {
    if (!relay_fetch_ || relayed_bytes_ >= kSizeBytes) return;
    pb::WorkerMessage message;
    relayed_bytes_ += relay_bytes_per_second_;
    if (relayed_bytes_ < kSizeBytes) {
      *message.mutable_fetch_progress()->mutable_id() = relay_fetch_->id();
      message.mutable_fetch_progress()->set_fetch_id(relay_fetch_->fetch_id());
      message.mutable_fetch_progress()->set_received_bytes(relayed_bytes_);
    } else {
      *message.mutable_fetch_finished()->mutable_id() = relay_fetch_->id();
      message.mutable_fetch_finished()->set_fetch_id(relay_fetch_->fetch_id());
    }
    send_message(kThirdId, message);
  }

  std::optional<pb::Fetch> relay_fetch_;
};

constexpr const char* kPairJob = R"({"name":"make","command":"true","outputs":["x"]}
{"name":"read","command":"true","cpus":8,"inputs":["make/x"]})";

// The third worker has space for one of the two outputs, so the receiver keeps trying the holder for the other.
TEST_F(BrokenPairTest, SlowRelayProtectsTheHolder) {
  start_job(R"({"name":"make","command":"true","outputs":["x","y"]}
{"name":"read","command":"true","cpus":8,"inputs":["make/x","make/y"]})",
            {kSizeBytes, kSizeBytes});
  add_worker(kReceiverId, 8);
  add_worker(kThirdId, 1);
  third_disk_limit_bytes_ = kSizeBytes * 3 / 2;
  relay_bytes_per_second_ = kSizeBytes / 400;
  EXPECT_FALSE(run_transfers(10 * kLeaseUs));
  EXPECT_GT(relayed_bytes_, 0);
}

TEST_F(BrokenPairTest, CopyThatOnlyRerunsNeedGetsARelay) {
  // The output is saved with one copy, and lacks its second once the scheduler demands that.
  options_.protection_mode = ProtectionMode::kNone;
  restart_scheduler();
  start_job(R"({"name":"make","command":"true","rerun":"never","outputs":["x"]}
{"name":"index","command":"true","inputs":["make/x"],"outputs":["x"]}
{"name":"read","command":"true","inputs":["index/x"]})");
  send_attempt_succeeded(kHolderId, {1, 1, 1}, {1});
  advance_time(kSecond);
  options_.protection_mode = ProtectionMode::kWorker;
  restart_scheduler();
  std::vector<pb::InventoryEntry> replicas(2);
  for (const ObjectIndex object : {0, 1}) {
    to_proto(ObjectId{1, object, 1}, replicas[object].mutable_id());
    replicas[object].mutable_content()->set_size_bytes(object == 0 ? kSizeBytes : 1);
  }
  connect_worker(kHolderId, 1, replicas);
  add_worker(kReceiverId, 1);
  run_transfers(kSecond);
  add_worker(kThirdId, 1);
  EXPECT_FALSE(run_transfers(5 * kLeaseUs));
  EXPECT_EQ(relayed_bytes_, kSizeBytes);
}

TEST_F(BrokenPairTest, ReceiverThatCannotConnectToItselfIsSuspectedFirst) {
  start_job(kPairJob);
  self_connecting_ids_ = {kHolderId};
  add_worker(kReceiverId, 8);
  EXPECT_FALSE(run_transfers(16 * kLeaseUs));
  // Only a rerun on the receiver can finish the job.
  EXPECT_TRUE(run_transfers(4 * kLeaseUs));
}

TEST_F(BrokenPairTest, FailedProbesOfBothEndsLeaveTheSourceSuspected) {
  start_job(kPairJob);
  self_connecting_ids_ = {};
  add_worker(kReceiverId, 8);
  EXPECT_TRUE(run_transfers(3 * kLeaseUs));
}

TEST_F(BrokenPairTest, CancelledRerunLeavesTheWorkerOfTheCommittedAttempt) {
  start_job(R"({"name":"make","command":"true","outputs":["x"]}
{"name":"read","command":"true","cpus":64,"inputs":["make/x"]})");
  responsive_worker_ids_ = {};
  add_worker(kReceiverId, 1);
  advance_time(2 * kLeaseUs);
  ASSERT_EQ(assigned_attempts_[kReceiverId].size(), 1);
  restart_scheduler();
  pb::InventoryEntry replica;
  to_proto(ObjectId{1, 0, 1}, replica.mutable_id());
  replica.mutable_content()->set_size_bytes(kSizeBytes);
  connect_worker(kHolderId, 1, {replica});
  connect_worker(kReceiverId);
  advance_time(kSecond);
  pb::ClientRequest request;
  request.mutable_tasks()->set_job(1);
  const pb::TaskSummary task = scheduler_->answer_query(request).tasks(0);
  EXPECT_EQ(task.state(), "finished");
  EXPECT_EQ(task.worker(), std::to_string(kHolderId));
}

}  // namespace
}  // namespace handoff
