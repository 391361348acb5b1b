// An event for each object of one task must not scan all of them. The tests count work, which stands for time.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

constexpr uint32_t kOutputCount = 3000;
// A scan per object would cost at least a tenth of kOutputCount for each.
constexpr uint64_t kMaxWorkCount = uint64_t{50} * kOutputCount;

std::string format_output_names() {
  std::vector<std::string> names;
  names.reserve(kOutputCount);
  for (uint32_t index = 0; index < kOutputCount; ++index) names.push_back(fmt::format(R"("o{}")", index));
  return fmt::format("{}", fmt::join(names, ","));
}

class WideTaskTest : public SchedulerTest {
 protected:
  // `job_text` has `{}` for the names of the outputs.
  void submit_wide_job(const std::string& job_text) {
    submit_job(compile_json_lines(absl::StrReplaceAll(job_text, {{"{}", format_output_names()}})).value().graph);
    advance_time(kSecond);
  }

  uint64_t get_work_count() const { return scheduler_->get_metrics().get_work_count(); }
  uint64_t count_finished_tasks() const { return query_status(1).job_status().task_counts().finished(); }

  // Worker 1 commits all outputs and exits, and worker 2 gets the rerun. Returns the inventory of worker 1.
  std::vector<pb::InventoryEntry> assign_rerun() {
    connect_worker(1);
    submit_wide_job(R"({"name":"split","command":"true","outputs":[{}]}
{"name":"gather","command":"true","inputs":["split/*"],"cpus":8})");
    send_attempt_succeeded(1, {1, 0, 1}, std::vector<uint64_t>(kOutputCount, 1));
    advance_time(kSecond);
    exit_worker(1);
    connect_worker(2);
    responsive_worker_ids_ = {2};
    advance_time(kSecond);
    EXPECT_EQ(assigned_attempts_[2].size(), 1U);
    std::vector<pb::InventoryEntry> replicas(kOutputCount);
    for (uint32_t object = 0; object < kOutputCount; ++object) {
      to_proto(ObjectId{1, object, 1}, replicas[object].mutable_id());
      replicas[object].mutable_content()->set_size_bytes(1);
    }
    return replicas;
  }
};

TEST_F(WideTaskTest, HolderReturnsDuringRerun) {
  const std::vector<pb::InventoryEntry> replicas = assign_rerun();
  const uint64_t start_count = get_work_count();
  connect_worker(1, 1, replicas);
  responsive_worker_ids_.insert(1);
  advance_time(kSecond);
  EXPECT_LT(get_work_count() - start_count, kMaxWorkCount);
  // The rerun has been revoked, so its failure does not count.
  send_attempt_finished(2, {1, 0, 2}, pb::OUTCOME_KILLED);
  advance_time(kSecond);
  EXPECT_EQ(count_finished_tasks(), 1U);
}

TEST_F(WideTaskTest, PresentOutputsAreSyncedBetweenAbsentOnes) {
  constexpr uint32_t kFirstPresent = kOutputCount / 3;
  constexpr uint32_t kPresentEnd = 2 * kOutputCount / 3;
  connect_worker(1);
  submit_wide_job(R"({"name":"split","command":"true","optional_outputs":[{}]}
{"name":"gather","command":"true","inputs":["split/*"],"cpus":8})");
  pb::WorkerMessage message;
  pb::AttemptFinished& report = *message.mutable_attempt_finished();
  to_proto(AttemptId{1, 0, 1}, report.mutable_id());
  report.mutable_exit()->set_outcome(pb::OUTCOME_SUCCEEDED);
  report.set_is_syncing(true);
  for (uint32_t object = 0; object < kOutputCount; ++object)
    report.add_outputs()->set_is_absent(object < kFirstPresent || object >= kPresentEnd);
  send_message(1, message);
  const uint64_t start_count = get_work_count();
  for (uint32_t object = kFirstPresent; object < kPresentEnd; ++object) {
    if (object + 1 == kPresentEnd) {
      EXPECT_EQ(count_finished_tasks(), 0U);
    }
    to_proto(ObjectId{1, object, 1}, message.mutable_replica_synced()->mutable_id());
    send_message(1, message);
  }
  EXPECT_EQ(count_finished_tasks(), 1U);
  EXPECT_LT(get_work_count() - start_count, kMaxWorkCount);
}

TEST_F(WideTaskTest, RollbackReachesGatherWithAnotherOutdatedInput) {
  constexpr TaskIndex kReference = 0;
  constexpr TaskIndex kSplit = 1;
  constexpr TaskIndex kIndex = 2;
  constexpr TaskIndex kGather = 3;
  const std::vector<uint64_t> split_sizes(kOutputCount, 1);
  const auto commit_task = [&](TaskIndex task, uint32_t attempt, const std::vector<uint64_t>& sizes) {
    advance_time(kSecond);
    ASSERT_EQ(assigned_attempts_[1].back().task(), task);
    send_attempt_succeeded(1, {1, task, attempt}, sizes);
  };
  connect_worker(1);
  submit_wide_job(R"({"name":"reference","command":"true","outputs":["genome","annotation"]}
{"name":"split","command":"true","inputs":["reference/genome"],"outputs":[{}]}
{"name":"index","command":"true","inputs":["reference/genome","split/o0"],"outputs":["x"]}
{"name":"gather","command":"true","inputs":["split/*","index/x"],"outputs":["x"],"results":["x"]}
{"name":"annotate","command":"true","inputs":["reference/annotation"],"cpus":8})");
  commit_task(kReference, 1, {1, 1});
  commit_task(kSplit, 1, split_sizes);
  commit_task(kIndex, 1, {1});
  commit_task(kGather, 1, {1});
  send_replica_lost(1, {1, 1, 1});
  commit_task(kReference, 2, {2, 1});
  advance_time(kSecond);
  const uint64_t start_count = get_work_count();
  commit_task(kSplit, 2, split_sizes);
  EXPECT_LT(get_work_count() - start_count, kMaxWorkCount);
  commit_task(kIndex, 2, {1});
  advance_time(kSecond);
  EXPECT_EQ(count_finished_tasks(), 4U);
}

}  // namespace
}  // namespace handoff
