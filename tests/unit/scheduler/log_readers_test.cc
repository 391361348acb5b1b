// A job that release 0.5.0 has stored may read the log of a task with rerun=equivalent.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "job/job_file.h"
#include "scheduler_fixture.h"

namespace handoff {
namespace {

class LogReadersTest : public UnprotectedSchedulerTest {
 protected:
  static constexpr TaskIndex kReportTask = 1;

  // `report` reads the log of `align`, `call` reads its output, and `wide` stays pending and needs all of them.
  static std::shared_ptr<const JobGraph> compile_earlier_job(std::string_view report_rerun_mode) {
    const std::string text = fmt::format(R"({{"name":"align","command":"true","outputs":["x"],"keep_logs":true}}
{{"name":"report","command":"true","inputs":["align/stderr.log"],"outputs":["x"],"rerun":"{}","retries":1}}
{{"name":"call","command":"true","inputs":["align/x"],"outputs":["x"],"retries":1}}
{{"name":"wide","command":"true","cpus":64,"inputs":["align/x","report/x","call/x"]}})",
                                         report_rerun_mode);
    // The compiler refuses this mode.
    GraphData data = compile_json_lines(text).value().graph->get_data();
    data.templates[data.tasks[0].template_index].rerun = static_cast<uint8_t>(RerunMode::kEquivalent);
    return JobGraph::create(std::move(data)).value();
  }

  // Finishes three tasks, loses align/x, and lets its rerun write other bytes. Returns the tasks that start next.
  std::vector<TaskIndex> rerun_producer(bool reruns_log_readers, std::string_view report_rerun_mode = "consistent") {
    submit_job(compile_earlier_job(report_rerun_mode));
    take_messages();
    pb::JournalBatch batch;
    pb::TakeoverRecord& takeover = *batch.add_records()->mutable_takeover();
    takeover.set_job(1);
    takeover.set_reruns_log_readers(reruns_log_readers);
    journal_.push_back(batch.SerializeAsString());
    restart_scheduler();
    connect_worker(1, 4);
    advance_time(kSecond);
    send_attempt_succeeded(1, {1, 0, 1}, {10, 10, 10});
    advance_time(kSecond);
    for (const TaskIndex task : {1, 2}) send_attempt_succeeded(1, {1, task, 1}, {10});
    advance_time(kSecond);
    EXPECT_EQ(query_status(1).job_status().task_counts().finished(), 3);

    send_replica_lost(1, {1, 0, 1});
    advance_time(kSecond);
    EXPECT_EQ(from_proto(assigned_attempts_[1].back()), (AttemptId{1, 0, 2}));
    assigned_attempts_.clear();
    send_attempt_succeeded(1, {1, 0, 2}, {20, 20, 20});
    advance_time(kSecond);
    EXPECT_THAT(query_status(1).job_status().errors(), testing::IsEmpty());
    std::vector<TaskIndex> tasks;
    for (const pb::AttemptId& id : assigned_attempts_[1]) tasks.push_back(id.task());
    return tasks;
  }
};

TEST_F(LogReadersTest, ChangedLogRerunsOnlyItsReader) {
  EXPECT_THAT(rerun_producer(/*reruns_log_readers=*/true), testing::ElementsAre(kReportTask));
}

TEST_F(LogReadersTest, ReaderStaysWithoutTheFlag) {
  EXPECT_THAT(rerun_producer(/*reruns_log_readers=*/false), testing::IsEmpty());
}

TEST_F(LogReadersTest, ReaderWithRerunNeverStays) {
  EXPECT_THAT(rerun_producer(/*reruns_log_readers=*/true, "never"), testing::IsEmpty());
}

}  // namespace
}  // namespace handoff
