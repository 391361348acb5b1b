// Drives the scheduler's state machine directly, through cases that the simulator does not generate.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "job/job_file.h"
#include "scheduler/core/policy.h"
#include "scheduler/scheduler.h"

namespace handoff {

// A worker's id is also its connection and its name.
class SchedulerTest : public testing::Test {
 protected:
  static constexpr ConnectionId kClientConnection = 1'000'000;  // Higher ids are clients too.
  static constexpr uint64_t kDiskLimitBytes = 1 << 30;

  void SetUp() override { restart_scheduler(); }

  // Restores a new scheduler from the journal. No worker is connected to it.
  void restart_scheduler() {
    scheduler_ = std::make_unique<Scheduler>(options_);
    for (const std::string& batch : journal_) ASSERT_EQ(scheduler_->replay_batch(batch), absl::OkStatus());
    scheduler_->set_time(now_, unix_ms_);
    ASSERT_EQ(scheduler_->start(1, [&](const std::string& token) { return graphs_.at(token); }), absl::OkStatus());
  }

  void send_message(uint64_t worker_id, const pb::WorkerMessage& message) {
    pb::WorkerFrame frame;
    frame.set_session_epoch(message.has_hello() ? 0 : session_epochs_[worker_id]);
    *frame.add_messages() = message;
    scheduler_->handle_worker_frame(worker_id, frame);
  }

  void send_hello(uint64_t worker_id, uint32_t cpus = 1, const std::vector<pb::InventoryEntry>& replicas = {}) {
    pb::WorkerMessage message;
    pb::Hello& hello = *message.mutable_hello();
    hello.set_protocol_version(kProtocolVersion);
    hello.set_worker_id(worker_id);
    hello.set_data_address("w" + std::to_string(worker_id) + ":1");
    hello.set_incarnation(1);
    hello.set_name(std::to_string(worker_id));
    hello.set_cpus(cpus);
    hello.set_is_ephemeral(ephemeral_worker_ids_.contains(worker_id));
    hello.set_allocation(allocations_[worker_id]);
    hello.set_machine_id(machine_ids_[worker_id]);
    hello.set_zone(zone_names_[worker_id]);
    hello.set_disk_limit_bytes(kDiskLimitBytes);
    hello.set_lifetime_us(get_lifetime(worker_id));
    hello.mutable_replicas()->Add(replicas.begin(), replicas.end());
    send_message(worker_id, message);
    ++session_epochs_[worker_id];
  }

  void connect_worker(uint64_t worker_id, uint32_t cpus = 1, const std::vector<pb::InventoryEntry>& replicas = {}) {
    send_hello(worker_id, cpus, replicas);
    pb::WorkerMessage message;
    message.mutable_ready();
    send_message(worker_id, message);
  }

  // The supervisor reports that the worker's processes are gone.
  void exit_worker(uint64_t worker_id) {
    responsive_worker_ids_.erase(worker_id);
    scheduler_->handle_disconnect(worker_id);
    pb::WorkerMessage message;
    message.mutable_worker_exited()->set_worker_id(worker_id);
    message.mutable_worker_exited()->set_incarnation(1);
    send_message(worker_id, message);
  }

  // Reports the end of an attempt without outputs.
  void send_attempt_finished(uint64_t worker_id, const AttemptId& id, pb::Outcome outcome, TimeUs run_time_us = 0) {
    pb::WorkerMessage message;
    to_proto(id, message.mutable_attempt_finished()->mutable_id());
    message.mutable_attempt_finished()->mutable_exit()->set_outcome(outcome);
    message.mutable_attempt_finished()->set_run_time_us(run_time_us);
    send_message(worker_id, message);
  }

  void send_attempt_succeeded(uint64_t worker_id, const AttemptId& id, const std::vector<uint64_t>& output_sizes,
                              bool is_syncing = false) {
    pb::WorkerMessage message;
    message.mutable_attempt_finished()->set_is_syncing(is_syncing);
    to_proto(id, message.mutable_attempt_finished()->mutable_id());
    message.mutable_attempt_finished()->mutable_exit()->set_outcome(pb::OUTCOME_SUCCEEDED);
    for (const uint64_t size : output_sizes) message.mutable_attempt_finished()->add_outputs()->set_size_bytes(size);
    send_message(worker_id, message);
  }

  void send_replica_lost(uint64_t worker_id, const ObjectId& id) {
    pb::WorkerMessage message;
    to_proto(id, message.mutable_replica_lost()->mutable_id());
    send_message(worker_id, message);
  }

  void submit_job(const std::shared_ptr<const JobGraph>& graph) {
    const std::string token = std::to_string(graphs_.size());
    graphs_[token] = graph;
    scheduler_->handle_submit(kClientConnection, token, prepare_job(graph));
  }

  void submit_task() { submit_job(compile_plain_array("1", {"true"})->graph); }

  void cancel_job(JobId id) {
    pb::ClientRequest request;
    request.set_protocol_version(kProtocolVersion);
    request.mutable_cancel()->set_job(id);
    scheduler_->handle_client_request(kClientConnection, request);
  }

  // Ends the turn, and returns the messages to worker 1.
  std::vector<pb::SchedulerMessage> take_messages() {
    Effects effects = scheduler_->take_effects();
    if (!effects.journal_batch.empty()) journal_.push_back(std::move(effects.journal_batch));
    for (const BackgroundWork& work : effects.background_work) {
      work.run();
      if (work.complete) work.complete();
    }
    std::vector<pb::SchedulerMessage> messages;
    for (const OutgoingFrame& outgoing : effects.frames) {
      if (outgoing.connection == kClientConnection) {
        EXPECT_TRUE(last_client_reply_.ParseFromString(outgoing.payload));
      }
      pb::SchedulerFrame frame;
      if (outgoing.connection >= kClientConnection || !frame.ParseFromString(outgoing.payload)) continue;
      for (const pb::SchedulerMessage& message : frame.messages()) {
        if (message.has_assign()) assigned_attempts_[outgoing.connection].push_back(message.assign().id());
        if (outgoing.connection == 1) messages.push_back(message);
        if (on_message_) on_message_(outgoing.connection, message);
      }
    }
    return messages;
  }

  // Returns the messages to worker 1.
  std::vector<pb::SchedulerMessage> advance_time(TimeUs duration_us) {
    std::vector<pb::SchedulerMessage> messages;
    pb::WorkerMessage heartbeat;
    heartbeat.mutable_heartbeat()->set_disk_limit_bytes(kDiskLimitBytes);
    for (const TimeUs end = now_ + duration_us; now_ < end;) {
      scheduler_->set_time(now_ += Scheduler::kTickIntervalUs, unix_ms_);
      for (const uint64_t worker_id : responsive_worker_ids_) {
        heartbeat.mutable_heartbeat()->set_lifetime_us(get_lifetime(worker_id));
        send_message(worker_id, heartbeat);
      }
      scheduler_->handle_tick();
      std::ranges::copy(take_messages(), std::back_inserter(messages));
    }
    EXPECT_EQ(scheduler_->check_invariants(), absl::OkStatus());
    return messages;
  }

  pb::ClientReply query_status(JobId id) const {
    pb::ClientRequest request;
    request.mutable_status()->set_job(id);
    return scheduler_->answer_query(request);
  }

  SchedulerOptions options_;  // Applied by restart_scheduler.
  TimeUs now_ = kSecond;
  int64_t unix_ms_ = 0;
  std::function<void(uint64_t worker_id, const pb::SchedulerMessage&)> on_message_;
  std::map<uint64_t, uint64_t> machine_ids_;                          // By worker id.
  std::map<uint64_t, std::string> zone_names_;                        // By worker id.
  std::map<uint64_t, std::vector<pb::AttemptId>> assigned_attempts_;  // By worker id.
  std::set<uint64_t> responsive_worker_ids_ = {1};                    // Only these send heartbeats.
  std::set<uint64_t> ephemeral_worker_ids_;
  std::map<uint64_t, std::string> allocations_;  // By worker id.
  std::map<uint64_t, TimeUs> lifetime_ends_;     // By worker id. Only workers with a time limit.
  pb::ClientReply last_client_reply_;
  std::unique_ptr<Scheduler> scheduler_;
  std::vector<std::string> journal_;
  std::map<uint64_t, uint64_t> session_epochs_;

 private:
  TimeUs get_lifetime(uint64_t worker_id) const {
    return lifetime_ends_.contains(worker_id) ? std::max<TimeUs>(1, lifetime_ends_.at(worker_id) - now_) : 0;
  }

  std::map<std::string, std::shared_ptr<const JobGraph>> graphs_;  // By submit token.
};

// With --protect none, an output of rerun=never counts as saved with one copy, as it may be after a loss.
class UnprotectedSchedulerTest : public SchedulerTest {
 protected:
  UnprotectedSchedulerTest() { options_.protection_mode = ProtectionMode::kNone; }
};

// The test issues the policy's commands.
class ManualPolicyTest : public SchedulerTest {
 protected:
  // Issues no command, and claims that it is about to.
  class IdlePolicy : public Policy {
   public:
    void handle_changes(std::span<const Change>, std::span<const WorkerIndex>) override {}
    TurnResult take_turn(bool) override { return {.has_deferred_work = true}; }
  };

  void SetUp() override {
    options_.make_policy = [this](const Commands& commands) {
      commands_ = std::make_unique<Commands>(commands);
      return std::make_unique<IdlePolicy>();
    };
    restart_scheduler();
  }

  std::unique_ptr<Commands> commands_;
};

}  // namespace handoff
