#include "scheduler_fixture.h"

namespace handoff {
namespace {

using RollbackTest = SchedulerTest;

TEST_F(RollbackTest, OutputOfARerunIsDeletedDuringAnUnrelatedRollback) {
  const auto graph = compile_json_lines(R"(
{"name":"a","outputs":["x"],"command":["true"]}
{"name":"b","inputs":["a/x"],"outputs":["x"],"command":["true"]}
{"name":"p","outputs":["x"],"command":["true"]}
{"name":"q","inputs":["p/x"],"outputs":["x"],"command":["true"]}
{"name":"last","inputs":["a/x","b/x","q/x"],"command":["true"]})",
                                        {})
                         .value()
                         .graph;
  std::map<std::string, TaskIndex> tasks;
  for (TaskIndex task = 0; task < 5; ++task) tasks[graph->get_task_name(task)] = task;
  const auto get_output = [&](const std::string& name) { return graph->get_first_output(tasks.at(name)); };
  // Returns the objects that the commit deletes.
  const auto commit_task = [&](const std::string& name, uint32_t attempt, uint64_t size_bytes) {
    send_attempt_succeeded(1, {1, tasks.at(name), attempt}, {size_bytes});
    std::set<ObjectIndex> objects;
    for (const pb::SchedulerMessage& message : advance_time(kSecond)) {
      objects.insert(message.delete_replicas().objects().begin(), message.delete_replicas().objects().end());
    }
    return objects;
  };
  connect_worker(1, 4);
  submit_job(graph);
  advance_time(kSecond);
  for (const std::string name : {"a", "p", "b", "q"}) commit_task(name, 1, 10);
  for (const std::string name : {"a", "q"}) send_replica_lost(1, {1, get_output(name), 1});
  send_attempt_finished(1, {1, tasks.at("last"), 1}, pb::OUTCOME_NOT_STARTED);
  advance_time(kSecond);
  commit_task("a", 2, 20);  // Starts the rollback of b.
  commit_task("p", 2, 10);
  EXPECT_EQ(commit_task("q", 2, 10), std::set{get_output("p")});
  EXPECT_EQ(query_status(1).job_status().task_counts().running(), 1);
}

}  // namespace
}  // namespace handoff
