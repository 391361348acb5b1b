#include "scheduler/core/digests.h"

#include <absl/container/flat_hash_set.h>

#include "job/digest_keys.h"
#include "protocol/environment.h"
#include "protocol/result_hash.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/recovery.h"

namespace handoff {
namespace {

// Bounds the size of a reply and the duration of a turn.
constexpr int kMaxDigestsPerReply = 32768;

// Bounds the size of a journal record. A collector compares only that many results with the scheduler's.
constexpr int kMaxResultHashCount = 4 << 20;

// Returns how many outputs the digest of `task` covers. Up to release 0.4.0, those included the logs if a task read
// one, and the manifest of a job from such a release may have that digest already.
uint32_t count_digest_outputs(const JobGraph& graph, TaskIndex task) {
  const uint32_t version = graph.get_data().stored_version;
  const bool covers_logs = version != 0 && version <= 3 && graph.has_consumed_log(task);
  return covers_logs ? graph.get_output_count(task) : graph.get_declared_output_count(task);
}

template <typename Function>
uint64_t compute_digest(const Job& job, TaskIndex task, const Function& get_content) {
  return hash_outputs(0, count_digest_outputs(*job.graph, task), get_content);
}

// `is_absent` takes an index among the outputs of `task`.
template <typename Function>
uint64_t hash_presence(const Job& job, TaskIndex task, const Function& is_absent) {
  return hash_outputs(0, job.graph->get_declared_output_count(task), [&](uint32_t index) {
    return ObjectContent{.checksum = {is_absent(index) ? 1U : 2U, 0}};
  });
}

// Returns 0 if compute_digest covers every output of `task`.
uint64_t compute_log_digest(const Job& job, TaskIndex task) {
  const uint32_t first_index = count_digest_outputs(*job.graph, task);
  const uint32_t end_index = job.get_outputs(task).size();
  const auto get_content = [&](uint32_t index) {
    return job.get_object_row(job.graph->get_first_output(task) + index).get_content();
  };
  return first_index == end_index ? 0 : hash_outputs(first_index, end_index, get_content);
}

uint64_t get_element(const google::protobuf::RepeatedField<uint64_t>& digests, TaskIndex task) {
  return std::cmp_less(task, digests.size()) ? digests[static_cast<int>(task)] : 0;
}

bool has_current_commit(const Job& job, TaskIndex task) {
  if (!job.is_live()) return get_element(job.journaled.totals.task_digests(), task) != 0;
  return !job.is_upload(task) && job.get_row(task).has_committed() && job.is_current(task);
}

// `Message` is ClientReply or CommitReceipt.
template <typename Message>
void add_task_digests(const Job& job, TaskIndex task, Message* reply) {
  const pb::JobTotals& totals = job.journaled.totals;
  reply->add_task_fingerprints(job.get_fingerprint(task));
  reply->add_task_digests(job.is_live() ? compute_committed_digest(job, task)
                                        : get_element(totals.task_digests(), task));
  if (job.graph->has_optional_outputs(task)) {
    reply->add_task_fingerprints(make_presence_fingerprint(job.get_fingerprint(task)));
    reply->add_task_digests(compute_presence_digest(job, task));
  }
  const uint64_t log_digest = job.is_live() ? compute_log_digest(job, task) : get_element(totals.log_digests(), task);
  if (log_digest == 0) return;
  reply->add_task_fingerprints(make_log_fingerprint(job.get_fingerprint(task)));
  reply->add_task_digests(log_digest);
}

// Returns for each task whether it or an ancestor has been rerun.
std::vector<bool> find_rerun_descendants(const Job& job) {
  std::vector<bool> has_rerun(job.graph->get_task_count());
  for (const TaskIndex task : job.graph->get_topological_order()) {
    has_rerun[task] = job.get_row(task).rerun_count > 0 ||
                      std::ranges::any_of(job.graph->get_inputs(task),
                                          [&](ObjectIndex input) { return has_rerun[job.graph->get_producer(input)]; });
  }
  return has_rerun;
}

void add_result_hashes(const Job& job, pb::JobTotals* totals) {
  const std::vector<bool> has_rerun =
      job.counts.rerun_count > 0 ? find_rerun_descendants(job) : std::vector<bool>(job.tasks.size());
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    if (!job.is_upload(task) && !has_current_commit(job, task)) continue;
    // Such a rerun may have kept the delivered results, whose checksums the rows then no longer have.
    const bool is_equivalent_rerun =
        job.graph->get_settings(task).rerun == RerunMode::kEquivalent && job.get_row(task).rerun_count > 0;
    auto& hashes = is_equivalent_rerun ? *totals->mutable_equivalent_result_hashes() : *totals->mutable_result_hashes();
    const bool has_earlier_record = std::ranges::any_of(job.get_outputs(task), [&](ObjectIndex output) {
      return job.graph->find_delivered_content(output).has_value();
    });
    for (const ObjectIndex output : job.get_outputs(task)) {
      if (!job.graph->is_result(output) ||
          totals->result_hashes_size() + totals->equivalent_result_hashes_size() == kMaxResultHashCount)
        continue;
      hashes.Add(hash_result(job.get_fingerprint(task), job.get_object_row(output).checksum) |
                 (has_rerun[task] || has_earlier_record ? kRerunResultBit : 0));
    }
  }
}

// Fails the pending descendants of `task`, which has failed, even where their inputs from it are optional.
void fail_pending_descendants(State& state, Job& job, TaskIndex task) {
  for (std::vector<TaskIndex> stack = {task}; !stack.empty();) {
    const TaskIndex producer = stack.back();
    stack.pop_back();
    if (!job.get_row(producer).has_omitted_outputs()) continue;
    for (const ObjectIndex output : job.get_outputs(producer)) {
      for (const TaskIndex consumer : job.graph->get_consumers(output)) {
        if (job.get_row(consumer).state != TaskState::kPending) continue;
        fail_task(state, job, consumer, job.get_row(consumer), "");
        stack.push_back(consumer);
      }
    }
  }
}

// The results of a job that fails in mid-rollback, or without reproducing an output, may mix versions.
bool has_consistent_reruns(const Job& job) {
  return job.counts.rerun_count > 0 && job.counts.stale_task_count == 0 &&
         job.totals.unreproduced_fingerprints().empty();
}

bool has_renewable_results(const pb::JobTotals& totals) {
  return !totals.equivalent_result_hashes().empty() ||
         std::ranges::any_of(totals.result_hashes(), [](uint64_t hash) { return (hash & kRerunResultBit) != 0; });
}

}  // namespace

bool matches_expected_digest(const Job& job, TaskIndex task, const pb::AttemptFinished& report) {
  const uint64_t expected_digest = job.graph->get_expected_digest(task);
  const auto get_content = [&](uint32_t index) { return from_proto(report.outputs(static_cast<int>(index))); };
  if (expected_digest == 0 || job.get_row(task).is_partial) return true;
  const auto is_absent = [&](uint32_t index) { return get_content(index).is_absent; };
  return expected_digest == (must_reproduce_only_presence(*job.graph, task) ? hash_presence(job, task, is_absent)
                                                                            : compute_digest(job, task, get_content));
}

uint64_t compute_presence_digest(const Job& job, TaskIndex task) {
  return hash_presence(job, task,
                       [&](uint32_t index) { return job.is_absent(job.graph->get_first_output(task) + index); });
}

uint64_t compute_committed_digest(const Job& job, TaskIndex task) {
  const ObjectIndex first_output = job.graph->get_first_output(task);
  return compute_digest(job, task,
                        [&](uint32_t index) { return job.get_object_row(first_output + index).get_content(); });
}

void record_environment(State& state, Job& job, const WorkerEntry& worker) {
  if (job.environment_hashes.insert(worker.environment_hash).second) add_environment(state, job, worker.environment);
}

void add_environment(State& state, Job& job, std::string_view digests) {
  EnvironmentDigests environment = EnvironmentDigests::parse_text(job.journaled.environment);
  environment.add_workers(EnvironmentDigests::parse_text(digests));
  const std::string text = environment.format_text();
  if (text == job.journaled.environment) return;
  commit_record(state, [&](pb::JournalRecord& record) {
    record.mutable_environment()->set_job(job.get_id());
    record.mutable_environment()->set_digests(text);
  });
}

std::string format_directory_hint(const JobGraph& graph, TaskIndex task) {
  const TaskTemplate& step = graph.get_data().get_template(task);
  if (step.kind != TemplateKind::kCommand || step.constant_directory != 0 || step.container != 0 ||
      step.has_wrapper != 0)
    return "";
  return ". If a tool records its working directory, as samtools does in a CRAM file, set constant_directory=true";
}

void fail_unreproduced_task(State& state, Job& job, TaskIndex task, std::optional<TaskIndex> never_descendant) {
  const uint64_t fingerprint = job.graph->get_fingerprint(task);
  state.change_totals(job).add_unreproduced_fingerprints(find_digest_key(*job.graph, task).value_or(fingerprint));
  const std::string difference =
      never_descendant ? fmt::format(
                             "its rerun wrote other bytes than those from which task {}, which has rerun=never, "
                             "was computed. Run with --resume to run both tasks again",
                             job.graph->get_task_name(*never_descendant))
                       : "its outputs differ from those that the results kept by --resume were made from. Run with "
                         "--resume again to recompute those results";
  fail_task(state, job, task, job.journaled.tasks[task],
            difference + (must_reproduce_only_presence(*job.graph, task)
                              ? ". Even with rerun=equivalent, a rerun must write the same optional outputs"
                              : ", or set rerun=equivalent if the difference does not matter" +
                                    format_directory_hint(*job.graph, task)));
  // The command has succeeded, so a result without these outputs would lack data that the next resume provides.
  fail_pending_descendants(state, job, task);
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
    if (reply->task_digests_size() >= kMaxDigestsPerReply) return reply->clear_locations();
    const TaskIndex task = stack.back();
    stack.pop_back();
    add_task_digests(job, task, reply);
    for (const ObjectIndex input : job.get_dependencies(task)) push_producer(input);
  }
}

void add_receipt_digests(State& state, const Job& job, TaskIndex task, pb::CommitReceipt* receipt) {
  absl::flat_hash_set<TaskIndex> visited_tasks;
  for (std::vector<TaskIndex> stack = {task}; !stack.empty();) {
    const TaskIndex next = stack.back();
    stack.pop_back();
    add_task_digests(job, next, receipt);
    if (next != task && job.get_row(next).has_receipt) continue;
    state.metrics.lookup_count += job.graph->get_inputs(next).size();
    for (const ObjectIndex input : job.get_dependencies(next)) {
      const TaskIndex producer = job.graph->get_producer(input);
      if (!job.is_upload(producer) && visited_tasks.insert(producer).second) stack.push_back(producer);
    }
  }
}

bool is_current_check(const Job& job, TaskIndex task) {
  return job.get_row(task).state == TaskState::kDone && has_current_commit(job, task);
}

void add_check_digests(const Job& job, const std::vector<TaskIndex>& checks, pb::ClientReply* reply) {
  absl::flat_hash_set<TaskIndex> visited_tasks;
  for (std::vector<TaskIndex> stack = checks; !stack.empty();) {
    const TaskIndex task = stack.back();
    stack.pop_back();
    for (const ObjectIndex input : job.graph->get_inputs(task)) {
      const TaskIndex producer = job.graph->get_producer(input);
      if (!visited_tasks.insert(producer).second || !has_current_commit(job, producer)) continue;
      add_task_digests(job, producer, reply);
      stack.push_back(producer);
    }
  }
}

void list_deliveries(const Job& job, pb::ClientReply* reply) {
  pb::JobTotals held_totals;  // A held job has its rows, and no final totals yet.
  const bool is_held = job.is_live() && job.is_held();
  if (is_held && has_consistent_reruns(job)) add_result_hashes(job, &held_totals);
  // The directory may have an earlier attempt of such a result, whose digest a takeover with another `rerun` needs.
  if (!held_totals.equivalent_result_hashes().empty()) held_totals.Clear();
  const pb::JobTotals& totals = is_held ? held_totals : job.journaled.totals;
  *reply->mutable_result_hashes() = totals.result_hashes();
  *reply->mutable_equivalent_result_hashes() = totals.equivalent_result_hashes();
  if (job.graph == nullptr) return;
  for (const UploadRecord& upload : job.graph->get_uploads()) {
    if (job.graph->is_kept_result(upload.object) && reply->kept_result_hashes_size() < kMaxResultHashCount) {
      reply->add_kept_result_hashes(
          hash_result(job.graph->get_fingerprint(job.graph->get_producer(upload.object)), upload.checksum));
    }
  }
  if (!has_renewable_results(totals)) return;
  reply->set_environment(job.journaled.environment);
  std::vector<bool> leads_to_result(job.graph->get_task_count());
  for (const TaskIndex task : job.graph->get_topological_order() | std::views::reverse) {
    const auto is_result = [&](ObjectIndex output) { return job.graph->is_result(output); };
    if (!leads_to_result[task] && std::ranges::none_of(job.get_outputs(task), is_result)) continue;
    if (has_current_commit(job, task)) add_task_digests(job, task, reply);
    for (const ObjectIndex input : job.graph->get_inputs(task)) leads_to_result[job.graph->get_producer(input)] = true;
  }
}

void record_final_digests(State& state, Job& job, bool is_finished) {
  pb::JobTotals& totals = state.change_totals(job);
  if (is_finished || has_consistent_reruns(job)) add_result_hashes(job, &totals);
  if (!job.graph->get_checks().empty() || has_renewable_results(totals)) {
    for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
      const bool is_current = has_current_commit(job, task);
      totals.add_task_digests(is_current ? compute_committed_digest(job, task) : 0);
      const uint64_t log_digest = is_current ? compute_log_digest(job, task) : 0;
      if (log_digest == 0) continue;
      totals.mutable_log_digests()->Resize(static_cast<int>(task), 0);
      totals.add_log_digests(log_digest);
    }
  }
  record_changed_totals(state);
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
