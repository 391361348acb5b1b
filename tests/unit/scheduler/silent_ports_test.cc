// A collector whose connections to the workers time out gives up only after it has tried every worker.
#include <gmock/gmock.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

using testing::HasSubstr;

// The workers reach each other. Worker 1 has the only result.
class SilentPortsTest : public SchedulerTest {
 protected:
  static constexpr uint64_t kWorkerCount = 6;
  static constexpr TimeUs kConnectTimeoutUs = 5 * kSecond;

  void SetUp() override {
    options_.lease_us = kSecond / 2;
    restart_scheduler();
    connect_worker(1);
    submit_job(compile_json_lines(R"({"name":"make","command":"true","outputs":["x"],"results":["x"]})").value().graph);
    advance_time(kSecond);
    send_attempt_succeeded(1, {1, 0, 1}, {1000});
    for (uint64_t worker_id = 2; worker_id <= kWorkerCount; ++worker_id) {
      connect_worker(worker_id);
      responsive_worker_ids_.insert(worker_id);
    }
    run_workers(kSecond);
  }

  // Plays a collector whose connections all time out. Returns its error, or "" if it has none after `duration_us`.
  std::string run_collector(TimeUs duration_us) {
    pb::ClientRequest request;
    request.set_protocol_version(kProtocolVersion);
    pb::CollectRequest& collect = *request.mutable_collect();
    collect.set_job(1);
    collect.set_max_count(1);
    for (const TimeUs start = now_; now_ < start + duration_us;) {
      scheduler_->handle_client_request(kClientConnection, request);
      run_workers(kSecond / 2);
      const pb::ClientReply reply = std::exchange(reply_, {});
      if (!reply.delivery_error().empty()) return reply.delivery_error();
      collect.clear_failed();
      for (const auto& location : reply.locations()) {
        run_workers(kConnectTimeoutUs * location.addresses_size());
        tried_addresses_.insert(location.addresses().begin(), location.addresses().end());
        pb::FailedDownload& failure = *collect.add_failed();
        *failure.mutable_id() = location.id();
        *failure.mutable_addresses() = location.addresses();
        failure.set_duration_us(now_ - start);
      }
    }
    return "";
  }

  std::set<std::string> tried_addresses_;

 private:
  // Completes every download of a worker at once.
  void run_workers(TimeUs duration_us) {
    pb::WorkerMessage heartbeat;
    heartbeat.mutable_heartbeat()->set_disk_limit_bytes(kDiskLimitBytes);
    for (const TimeUs end = now_ + duration_us; now_ < end;) {
      scheduler_->set_time(now_ += Scheduler::kTickIntervalUs, 0);
      for (const uint64_t worker_id : responsive_worker_ids_) send_message(worker_id, heartbeat);
      scheduler_->handle_tick();
      for (const OutgoingFrame& outgoing : scheduler_->take_effects().frames) handle_frame(outgoing);
    }
  }

  void handle_frame(const OutgoingFrame& outgoing) {
    if (outgoing.connection == kClientConnection) {
      ASSERT_TRUE(reply_.ParseFromString(outgoing.payload));
      return;
    }
    pb::SchedulerFrame frame;
    ASSERT_TRUE(frame.ParseFromString(outgoing.payload));
    for (const pb::SchedulerMessage& order : frame.messages()) {
      if (!order.has_fetch()) continue;
      pb::WorkerMessage message;
      *message.mutable_fetch_finished()->mutable_id() = order.fetch().id();
      message.mutable_fetch_finished()->set_fetch_id(order.fetch().fetch_id());
      send_message(outgoing.connection, message);
    }
  }

  pb::ClientReply reply_;
};

TEST_F(SilentPortsTest, CollectorGivesUpAfterItHasTriedEveryWorker) {
  EXPECT_THAT(run_collector(600 * kSecond), HasSubstr("have failed for"));
  EXPECT_EQ(tried_addresses_.size(), kWorkerCount);
  EXPECT_EQ(query_status(1).job_status().uncollected_result_count(), 1);
}

}  // namespace
}  // namespace handoff
