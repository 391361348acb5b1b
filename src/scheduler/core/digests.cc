#include "scheduler/core/digests.h"

#include "protocol/environment.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/recovery.h"

namespace handoff {
namespace {

// Bounds the size of a reply and the duration of a turn.
constexpr int kMaxDigestsPerReply = 32768;

// `get_content` takes a position among the outputs of `task`. The digest is never 0.
template <typename Function>
uint64_t compute_digest(const Job& job, TaskIndex task, const Function& get_content) {
  uint64_t digest = 0;
  const uint32_t count = job.graph->has_consumed_log(task) ? job.graph->get_outputs(task).size()
                                                           : job.graph->get_declared_output_count(task);
  for (uint32_t index = 0; index < count; ++index) {
    const ObjectContent content = get_content(index);
    digest = mix_bits(digest + content.checksum.low) + content.checksum.high;
  }
  return digest | 1;
}

}  // namespace

bool matches_expected_digest(const Job& job, TaskIndex task, const pb::AttemptFinished& report) {
  const uint64_t expected_digest = job.graph->get_expected_digest(task);
  const auto get_content = [&](uint32_t index) { return from_proto(report.outputs(static_cast<int>(index))); };
  return expected_digest == 0 || job.get_row(task).is_partial ||
         expected_digest == compute_digest(job, task, get_content);
}

uint64_t compute_committed_digest(const Job& job, TaskIndex task) {
  const ObjectIndex first_output = job.graph->get_first_output(task);
  return compute_digest(job, task,
                        [&](uint32_t index) { return job.get_object_row(first_output + index).get_content(); });
}

void record_environment(State& state, Job& job, const WorkerEntry& worker) {
  if (!job.environment_hashes.insert(worker.environment_hash).second) return;
  EnvironmentDigests environment = EnvironmentDigests::parse_text(job.journaled.environment);
  environment.add_workers(EnvironmentDigests::parse_text(worker.environment));
  const std::string text = environment.format_text();
  if (text == job.journaled.environment) return;
  commit_record(state, [&](pb::JournalRecord& record) {
    record.mutable_environment()->set_job(job.get_id());
    record.mutable_environment()->set_digests(text);
  });
}

void fail_unreproduced_task(State& state, Job& job, TaskIndex task) {
  state.change_totals(job).add_unreproduced_fingerprints(job.graph->get_fingerprint(task));
  fail_task(state, job, task, job.journaled.tasks[task],
            "its outputs differ from those that the results kept by --resume were made from. Run with --resume again "
            "to recompute those results, or set rerun=equivalent if the difference does not matter");
}

void add_ancestor_digests(Job& job, ConnectionId connection, pb::ClientReply* reply) {
  std::vector<TaskIndex>& stack = job.digest_stack;
  if (std::exchange(job.digest_connection, connection) != connection) {
    job.is_digest_sent.assign(job.tasks.size(), false);
    stack.clear();
  }
  const auto push_producer = [&](ObjectIndex object) {
    const TaskIndex task = job.graph->get_producer(object);
    if (job.is_digest_sent[task] || job.is_upload(task)) return;
    job.is_digest_sent[task] = true;
    stack.push_back(task);
  };
  for (const pb::ObjectLocation& location : reply->locations()) push_producer(location.id().object());
  if (!reply->locations().empty()) reply->set_environment(job.journaled.environment);
  while (!stack.empty()) {
    if (reply->task_digests_size() == kMaxDigestsPerReply) return reply->clear_locations();
    const TaskIndex task = stack.back();
    stack.pop_back();
    reply->add_task_fingerprints(job.get_fingerprint(task));
    reply->add_task_digests(compute_committed_digest(job, task));
    for (const ObjectIndex input : job.get_inputs(task)) push_producer(input);
  }
}

void invalidate_sent_digests(Job& job, TaskIndex task) {
  if (job.is_digest_sent.empty()) return;
  for (std::vector<TaskIndex> stack = {task}; !stack.empty();) {
    const TaskIndex current = stack.back();
    stack.pop_back();
    if (!job.is_digest_sent[current]) continue;
    job.is_digest_sent[current] = false;
    for (const ObjectIndex output : job.get_outputs(current)) {
      std::ranges::copy(job.graph->get_consumers(output), std::back_inserter(stack));
    }
  }
}

}  // namespace handoff
