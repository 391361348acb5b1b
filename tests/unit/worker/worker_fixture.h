// Drives a Worker with scheduler messages in the Protocol Buffers text format, and lists its effects as text.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include <optional>
#include <string>
#include <vector>

#include "worker/worker.h"

namespace handoff::worker {

using Lines = std::vector<std::string>;

class WorkerTest : public testing::Test {
 protected:
  static constexpr TimeUs kLeaseUs = 10 * kSecond;
  static constexpr uint64_t kEpoch = 5;

  // Replica `object` of job 1, attempt 1, has 10 bytes and checksum_low=object.
  static StoredReplica make_replica(ObjectIndex object) { return {{1, object, 1}, {10, {object, 0}}}; }

  // Runs the handshake up to Hello.
  void start_worker() {
    worker_.emplace(config_, directory_, now_us_);
    EXPECT_EQ(take_effects(), Lines{"Connect"});
    EXPECT_EQ(post_event(Connected{"host:1"}), Lines{"hello"});
  }

  Lines send_welcome(const std::string& fields = "live_jobs: 1") {
    return send_message(fmt::format("welcome {{ cluster_id: 7 lease_us: {} heartbeat_interval_us: {} {} }}", kLeaseUs,
                                    10 * kLeaseUs, fields));
  }

  void start_session(const std::string& welcome_fields = "live_jobs: 1") {
    start_worker();
    EXPECT_EQ(send_welcome(welcome_fields), (Lines{"SetLease", "ready"}));
  }

  Lines send_message(const std::string& text, uint64_t epoch = kEpoch) {
    FrameReceived event;
    event.frame.set_session_epoch(epoch);
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, event.frame.add_messages()));
    return post_event(std::move(event));
  }

  // The task has one output, whose object index is 100 + task.
  Lines assign_task(TaskIndex task, const std::string& spec_fields = "", const std::string& assign_fields = "") {
    return send_message(fmt::format(
        "assign {{ id {{ job: 1 task: {} attempt: 1 }} first_output_object: {} spec {{ output_names: 'x' {} }} {} }}",
        task, 100 + task, spec_fields, assign_fields));
  }

  Lines assign_consumer(TaskIndex task, ObjectIndex input) {
    return assign_task(task, "input_paths: 'p/x'",
                       fmt::format("input_objects: {0} input_contents {{ size_bytes: 10 checksum_low: {0} }}", input));
  }

  Lines send_fetch(ObjectIndex object, uint64_t size_bytes = 10) {
    return send_message(
        fmt::format("fetch {{ id {{ job: 1 object: {0} attempt: 1 }} fetch_id: 1 content {{ size_bytes: {1} "
                    "checksum_low: {0} }} }}",
                    object, size_bytes));
  }

  Lines send_delete(ObjectIndex object) {
    return send_message(fmt::format("delete_replicas {{ job: 1 objects: {} attempts: 1 }}", object));
  }

  // Requires that the sandbox id equals `task`.
  void start_task(TaskIndex task, const std::string& spec_fields = "", const std::string& assign_fields = "") {
    EXPECT_EQ(assign_task(task, spec_fields, assign_fields), Lines{fmt::format("PrepareAttempt {}", task)});
    EXPECT_EQ(post_event(AttemptPrepared{task}), (Lines{fmt::format("StartAttempt {}", task), "attempt_started"}));
  }

  Lines post_exit(SandboxId sandbox, pb::Outcome outcome) {
    AttemptExited event{sandbox};
    event.exit.set_outcome(outcome);
    return post_event(event);
  }

  Lines post_event(Event event) {
    worker_->handle_event(now_us_, std::move(event));
    return take_effects();
  }

  Lines advance_time(TimeUs duration_us) {
    now_us_ += duration_us;
    return take_effects();
  }

  // Effects are PascalCase with their sandbox or objects, and messages are snake_case. Omits Log.
  Lines take_effects() {
    static constexpr const char* kNames[] = {
        "Connect",        "Disconnect",         "SendFrame",     "SaveIdentity", "SetLease",
        "PrepareAttempt", "StartAttempt",       "KillAttempt",   "GrantDisk",    "AcknowledgePut",
        "CollectOutputs", "RemoveSandbox",      "StartDownload", "SyncReplica",  "VerifyReplica",
        "DeleteReplicas", "RemoveJobDirectory", "ScanDisk",      "Log",          "Exit",
        "OfferSources",   "RenameReplica",      "JoinSwarm",     "StartProbe",   "CheckEnvironment",
        "StoreCopy",      "DeleteStored",       "ExportResults", "CancelOrder",  "RestoreReplica"};
    static_assert(std::size(kNames) == std::variant_size_v<Effect>);
    Lines lines;
    for (const Effect& effect : worker_->take_effects(now_us_)) {
      if (const auto* lease = std::get_if<SetLease>(&effect)) last_lease_ = *lease;
      if (const auto* frame = std::get_if<SendFrame>(&effect)) {
        describe_frame(frame->payload, lines);
      } else if (!std::holds_alternative<Log>(effect)) {
        lines.push_back(kNames[effect.index()] +
                        std::visit([](const auto& value) { return describe_target(value); }, effect));
      }
    }
    return lines;
  }

  Config config_{.name = "w", .incarnation = 1, .cpus = 2, .memory_bytes = 1000, .disk_limit_bytes = 1000};
  DirectoryState directory_{.identity = {.worker_id = 3, .cluster_id = 7}};
  TimeUs now_us_ = kSecond;
  std::optional<Worker> worker_;
  pb::WorkerFrame last_frame_;
  SetLease last_lease_;

 private:
  static std::string describe_target(const auto& effect) {
    std::string text;
    if constexpr (requires { effect.sandbox; }) text = fmt::format(" {}", effect.sandbox);
    if constexpr (requires { effect.reserved_bytes; }) text += fmt::format(" {}", effect.reserved_bytes);
    if constexpr (requires { effect.exit_code; }) text = fmt::format(" {}", effect.exit_code);
    if constexpr (requires { effect.id; }) text = fmt::format(" {}", effect.id.object);
    if constexpr (requires { effect.ids; }) {
      for (const ObjectId& id : effect.ids) text += fmt::format(" {}", id.object);
    }
    return text;
  }

  void describe_frame(const std::string& payload, Lines& lines) {
    EXPECT_TRUE(last_frame_.ParseFromString(payload));
    for (const pb::WorkerMessage& message : last_frame_.messages()) {
      lines.push_back(message.GetDescriptor()->FindFieldByNumber(message.kind_case())->name());
      if (message.has_attempt_finished())
        lines.back() += " " + Outcome_Name(message.attempt_finished().exit().outcome());
    }
  }
};

}  // namespace handoff::worker
