// A task with rerun=never is adopted if each needed output has a complete copy. An output that only a possible rerun
// would read counts as needed, unless another such task descends from it. The submit waits for up to three leases, and
// at most 40 s, while the held job can still restore a protection. If an output has no copy, the client repeats the
// submit while a worker may have one: an unreachable worker, or one without --ephemeral that has stopped or crashed
// within the absence timeout.
//
// The other adopted outputs pass admission, in the serial order. A task whose outputs would take the space of earlier
// tasks or of other jobs is not adopted, and neither are its descendants. That never applies to an ancestor of an
// adopted task with rerun=never.
//
// A task whose rerun the held job has rejected is not adopted if it would have to rerun again, unless it now has
// rerun=equivalent.
#include "scheduler/core/takeover.h"

#include <absl/container/flat_hash_set.h>

#include "base/units.h"
#include "job/digest_keys.h"
#include "scheduler/core/absences.h"
#include "scheduler/core/admission.h"
#include "scheduler/core/booking.h"
#include "scheduler/core/commit.h"
#include "scheduler/core/digests.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/sessions.h"
#include "scheduler/core/stored_copies.h"
#include "scheduler/core/tasks.h"

namespace handoff {
namespace {

// An adopted commit, like an upload, counts as the task's first attempt.
constexpr uint32_t kAdoptedAttempt = 1;

// Returns the output of `source` that corresponds to `output`.
ObjectIndex find_held_output(const Job& job, ObjectIndex output, const Job& held_job, TaskIndex source) {
  return held_job.graph->get_first_output(source) + output -
         job.graph->get_first_output(job.graph->get_producer(output));
}

// Whether the results directory has every result of `task`, with the bytes that `source` committed.
bool has_delivered_results(const Job& job, TaskIndex task, const Job& held_job, TaskIndex source) {
  return std::ranges::all_of(job.get_outputs(task), [&](ObjectIndex output) {
    const ObjectRow& held_row = held_job.get_object_row(find_held_output(job, output, held_job, source));
    return !job.graph->is_result(output) || job.graph->find_delivered_content(output) == held_row.get_content();
  });
}

// The consumers of a task with rerun=equivalent may have read other bytes than it has now. The outputs of a task that
// could rerun lack their second copies.
bool can_adopt_rerun_mode(RerunMode mode, RerunMode held_mode) {
  return mode == held_mode || mode == RerunMode::kEquivalent || held_mode == RerunMode::kNever;
}

// Finds for each task of a new job its source: the task of the held job whose commit it adopts, or kNone.
class SourceFinder {
 public:
  SourceFinder(State& state, Job& job, const Job& held_job)
      : state_(state), job_(job), held_job_(held_job), sources_(job.tasks.size(), kNone) {}

  std::vector<TaskIndex> find_sources() {
    match_fingerprints();
    do {
      for (const TaskIndex task : job_.graph->get_topological_order()) {
        if (sources_[task] != kNone && !has_same_inputs(task)) sources_[task] = kNone;
      }
    } while (exclude_lost_never_tasks() || exclude_unadmitted_tasks());
    return sources_;
  }

 private:
  void match_fingerprints() {
    absl::flat_hash_map<uint64_t, TaskIndex> held_tasks;
    for (TaskIndex task = 0; task < held_job_.tasks.size(); ++task) {
      const TaskRow& row = held_job_.get_row(task);
      if (!held_job_.is_upload(task) && row.has_committed() && !row.is_partial && held_job_.is_current(task))
        held_tasks.emplace(held_job_.graph->get_fingerprint(task), task);
    }
    for (TaskIndex task = 0; task < sources_.size(); ++task) {
      const auto entry = held_tasks.find(job_.graph->get_fingerprint(task));
      if (entry == held_tasks.end() || job_.is_upload(task) || job_.graph->is_outdated_in_held_job(task)) continue;
      const TaskIndex source = entry->second;
      const uint64_t expected_digest = job_.graph->get_expected_digest(task);
      const auto compute_digest =
          must_reproduce_only_presence(*job_.graph, task) ? compute_presence_digest : compute_committed_digest;
      // Equal fingerprints imply equal declared outputs. The logs follow those, and only kept ones can be adopted.
      if (can_adopt_rerun_mode(job_.graph->get_settings(task).rerun, held_job_.graph->get_settings(source).rerun) &&
          job_.graph->get_output_count(task) <= held_job_.graph->get_output_count(source) &&
          (expected_digest == 0 || expected_digest == compute_digest(held_job_, source))) {
        sources_[task] = source;
      }
    }
  }

  // Whether `input` is a result that the held job delivered as `held_input`, and whose task has rerun=equivalent in
  // both jobs. A rerun of such a task keeps the delivered results, so their bytes may differ from the held job's.
  bool is_equivalent_result(ObjectIndex input, ObjectIndex held_input) const {
    const TaskIndex producer = job_.graph->get_producer(input);
    return job_.is_kept(producer) && job_.is_absent(input) == held_job_.is_absent(held_input) &&
           static_cast<RerunMode>(job_.graph->get_data().get_template(producer).rerun) == RerunMode::kEquivalent &&
           held_job_.graph->get_settings(held_job_.graph->get_producer(held_input)).rerun == RerunMode::kEquivalent &&
           held_job_.get_object_row(held_input).delivery == Delivery::kDelivered;
  }

  // Whether each input of `task` is an adopted output, or an upload that can replace the bytes that its source has
  // read.
  bool has_same_inputs(TaskIndex task) const {
    const auto is_same = [&](ObjectIndex input, ObjectIndex held_input) {
      const TaskIndex producer = job_.graph->get_producer(input);
      if (!job_.is_upload(producer)) return sources_[producer] == held_job_.graph->get_producer(held_input);
      return job_.get_object_row(input).get_content() == held_job_.get_object_row(held_input).get_content() ||
             is_equivalent_result(input, held_input);
    };
    return std::ranges::equal(job_.graph->get_inputs(task), held_job_.graph->get_inputs(sources_[task]), is_same);
  }

  bool has_held_copy(ObjectIndex output) const {
    const TaskIndex task = job_.graph->get_producer(output);
    const ObjectIndex held_output = find_held_output(job_, output, held_job_, sources_[task]);
    const Object& object = held_job_.objects[held_output];
    if (object.present_count + object.silent_count > 0 || held_job_.is_in_store(held_output) ||
        held_job_.is_absent(held_output))
      return true;
    // adopt_commit keeps the exports of a task only if all of them are intact.
    return held_job_.has_copy(held_output) && job_.graph->is_result(output) &&
           has_delivered_results(job_, task, held_job_, sources_[task]);
  }

  // Returns by task whether it runs anew, or may rerun after the loss of a worker.
  std::vector<bool> find_possible_runs() const {
    std::vector<bool> is_open_component(job_.components.size());
    for (TaskIndex task = 0; task < sources_.size(); ++task) {
      if (!job_.is_upload(task) &&
          (sources_[task] == kNone || !has_delivered_results(job_, task, held_job_, sources_[task])))
        is_open_component[job_.tasks[task].component] = true;
    }
    std::vector<bool> may_run(sources_.size());
    for (TaskIndex task = 0; task < sources_.size(); ++task)
      may_run[task] =
          sources_[task] == kNone || (job_.can_rerun(task) && is_open_component[job_.tasks[task].component]);
    return may_run;
  }

  // A task with rerun=never runs anew if a task needs an output of it that has no copy. A task that only may rerun
  // counts too, unless the price is the commit of another task with rerun=never. Returns whether it excluded any.
  bool exclude_lost_never_tasks() {
    const std::vector<bool> may_run = find_possible_runs();
    std::vector<bool> will_run(sources_.size());
    std::vector<bool> has_never_descendant(sources_.size());  // Only adopted ones count.
    bool has_excluded = false;
    for (const TaskIndex task : job_.graph->get_topological_order() | std::views::reverse) {
      will_run[task] = sources_[task] == kNone;
      if (will_run[task]) continue;
      // A job that mirrors has deleted such outputs on purpose, and protects their descendants instead.
      const bool counts_possible_runs =
          !job_.can_rerun(task) && !has_never_descendant[task] && !held_job_.totals.mirrors_outputs();
      const auto needs_input = [&](TaskIndex consumer) {
        return will_run[consumer] || (counts_possible_runs && may_run[consumer]);
      };
      const bool is_delivered = has_delivered_results(job_, task, held_job_, sources_[task]);
      will_run[task] = std::ranges::any_of(job_.get_outputs(task), [&](ObjectIndex output) {
        return !has_held_copy(output) && ((job_.graph->is_result(output) && !is_delivered) ||
                                          std::ranges::any_of(job_.graph->get_consumers(output), needs_input));
      });
      if (will_run[task] && (!job_.can_rerun(task) || is_unreproducible(task))) {
        sources_[task] = kNone;
        has_excluded = true;
      } else if (has_never_descendant[task] || !job_.can_rerun(task)) {
        for (const ObjectIndex input : job_.graph->get_inputs(task))
          has_never_descendant[job_.graph->get_producer(input)] = true;
      }
    }
    return has_excluded;
  }

  // Whether the held job has rejected a rerun of `task` for its bytes, and the new job would do so again.
  bool is_unreproducible(TaskIndex task) const {
    const std::optional<uint64_t> key = find_digest_key(*job_.graph, task);
    return key && job_.can_rerun(task) && std::ranges::count(held_job_.totals.unreproduced_fingerprints(), *key) > 0;
  }

  // A task runs anew if its outputs would take space that earlier tasks or other jobs need. The held job's outputs were
  // never admitted, and could fill the disks. A task with rerun=never and its ancestors are always adopted. Returns
  // whether it excluded any.
  bool exclude_unadmitted_tasks() {
    const std::vector<TaskIndex>& order = job_.plan->task_order;
    std::vector<bool> will_run(order.size());
    std::vector<bool> has_never_descendant(order.size());  // Only adopted ones count.
    std::vector<int64_t> task_bytes(order.size());         // Its stored outputs that such tasks read.
    uint32_t front_rank = kNone;
    bool has_excluded = false;
    for (const TaskIndex task : order | std::views::reverse) {
      if (job_.is_upload(task)) continue;
      const TaskIndex source = sources_[task];
      will_run[task] = source == kNone;
      const bool is_delivered = source != kNone && has_delivered_results(job_, task, held_job_, source);
      for (const ObjectIndex output : job_.get_outputs(task)) {
        if (source == kNone) break;
        const ObjectIndex held_output = find_held_output(job_, output, held_job_, source);
        const bool is_read = std::ranges::any_of(job_.graph->get_consumers(output),
                                                 [&](TaskIndex consumer) { return will_run[consumer]; });
        if (!held_job_.has_copy(held_output)) {
          if (is_read || (job_.graph->is_result(output) && !is_delivered)) will_run[task] = true;
        } else if (is_read && !held_job_.is_stored_durably(held_output)) {
          task_bytes[task] +=
              static_cast<int64_t>(held_job_.get_size(held_output)) * held_job_.get_booked_copy_count(source);
        }
      }
      if (will_run[task]) front_rank = job_.get_rank(task);
      if (source == kNone || (job_.can_rerun(task) && !has_never_descendant[task])) continue;
      for (const ObjectIndex input : job_.graph->get_inputs(task))
        has_never_descendant[job_.graph->get_producer(input)] = true;
    }
    int64_t stored_bytes = 0;
    int64_t ahead_bytes = 0;
    for (const TaskIndex task : order) {
      const int64_t bytes = task_bytes[task];
      if (bytes == 0) continue;
      const int64_t added_bytes = job_.get_rank(task) < front_rank ? 0 : bytes;
      if (!job_.can_rerun(task) || has_never_descendant[task] ||
          is_takeover_admitted(state_, job_, held_job_, stored_bytes + bytes, ahead_bytes + added_bytes)) {
        stored_bytes += bytes;
        ahead_bytes += added_bytes;
      } else {
        sources_[task] = kNone;
        has_excluded = true;
      }
    }
    return has_excluded;
  }

  State& state_;
  Job& job_;
  const Job& held_job_;
  std::vector<TaskIndex> sources_;
};

// Keeps `outputs` newer than the inputs of `task`, if a file among those has been touched since `source` ran.
void raise_modification_times(const Job& job, TaskIndex task, const Job& held_job, TaskIndex source,
                              std::vector<ObjectRow>& outputs) {
  int64_t touched_at_ns = 0;
  const std::span<const ObjectIndex> inputs = job.graph->get_inputs(task);
  for (size_t index = 0; index < inputs.size(); ++index) {
    const int64_t time_ns = job.get_object_row(inputs[index]).modified_at_ns;
    if (time_ns > held_job.get_object_row(held_job.graph->get_inputs(source)[index]).modified_at_ns)
      touched_at_ns = std::max(touched_at_ns, time_ns);
  }
  auto present_outputs = outputs | std::views::filter(std::not_fn(&ObjectRow::is_absent));
  if (touched_at_ns == 0 || present_outputs.empty()) return;
  const int64_t oldest_ns = std::ranges::min(present_outputs, {}, &ObjectRow::modified_at_ns).modified_at_ns;
  for (ObjectRow& output : present_outputs)
    output.modified_at_ns += std::max<int64_t>(0, touched_at_ns + kOutputTimeStepNs - oldest_ns);
}

void adopt_commit(State& state, Job& job, TaskIndex task, const Job& held_job, TaskIndex source) {
  const uint32_t attempt = held_job.get_row(source).is_skipped() ? kSkipAttempt : kAdoptedAttempt;
  std::vector<ObjectRow> outputs = copy_output_rows(held_job, source);
  outputs.resize(job.graph->get_output_count(task));
  std::vector<uint64_t> sizes;
  for (ObjectRow& output : outputs) {
    output.attempt = attempt;
    output.delivery = Delivery::kPending;
    output.is_exported = false;
    sizes.push_back(output.size_bytes);
  }
  raise_modification_times(job, task, held_job, source, outputs);
  limit_modification_times(outputs, job.graph->get_output_time_limit_ns(task));
  const TaskRow& held_row = held_job.get_row(source);
  if (!held_row.is_skipped()) learn_sizes(state, job, task, sizes, 0);
  book_sandbox_inputs(state, job, task, outputs);
  update_task(state, job, task,
              {.attempt_count = held_row.is_skipped() ? 0 : kAdoptedAttempt,
               .committed_attempt = attempt,
               .worker = held_row.worker,
               .run_time_ms = held_row.run_time_ms,
               .state = TaskState::kDone,
               .cpu_time_us = held_row.cpu_time_us,
               .peak_memory_bytes = held_row.peak_memory_bytes,
               .output_bytes = held_row.output_bytes},
              outputs);
  const bool is_delivered = has_delivered_results(job, task, held_job, source);
  for (const ObjectIndex output : job.get_outputs(task)) {
    if (is_delivered && job.graph->is_result(output)) {
      set_delivery(state, job, output, Delivery::kDelivered);
      if (job.exports_results() && !job.is_absent(output)) mark_exported(state, job, output);
    }
    if (job.objects[output].reference_count > 0) state.worklists.lost_objects.push_back(job.get_key(output));
  }
}

// Returns the object of `job` that each kept object of `held_job` becomes. An upload takes any with its bytes.
absl::btree_map<ObjectIndex, ObjectIndex> map_objects(const Job& job, const Job& held_job,
                                                      const std::vector<TaskIndex>& sources) {
  absl::btree_map<ObjectIndex, ObjectIndex> objects;
  for (ObjectIndex object = 0; object < job.objects.size(); ++object) {
    const TaskIndex source = sources[job.graph->get_producer(object)];
    if (source == kNone) continue;
    const ObjectIndex held_object = find_held_output(job, object, held_job, source);
    // A worker that is lost now may return with a replica.
    if (!held_job.objects[held_object].holders.empty() || held_job.is_in_store(held_object) ||
        is_kept_for_takeover(held_job, held_object))
      objects.emplace(held_object, object);
  }
  absl::btree_multimap<uint64_t, ObjectIndex> uploads;  // By the low half of the checksum.
  for (const UploadRecord& upload : job.graph->get_uploads()) {
    if (!job.graph->get_consumers(upload.object).empty()) uploads.emplace(upload.checksum.low, upload.object);
  }
  for (ObjectIndex held_object = 0; held_object < held_job.objects.size() && !uploads.empty(); ++held_object) {
    const ObjectContent content = held_job.get_object_row(held_object).get_content();
    if (held_job.objects[held_object].holders.empty() && !held_job.is_in_store(held_object)) continue;
    const auto upload = uploads.find(content.checksum.low);
    if (upload != uploads.end() && job.get_object_row(upload->second).get_content() == content &&
        objects.emplace(held_object, upload->second).second) {
      uploads.erase(upload);
    }
  }
  return objects;
}

// Lists the replicas under their new ids. Their holders repeat the handshake, whose Welcome renames them. So
// a worker that is disconnected now, or a scheduler restart before the rename, needs no other code.
void adopt_replicas(State& state, Job& job, ObjectIndex object, const Job& held_job, ObjectIndex held_object) {
  for (const WorkerIndex index : HolderList(held_job.objects[held_object].holders)) {
    WorkerEntry& worker = state.get_worker(index);
    if (!worker.has_present_replica(held_job.get_key(held_object))) continue;
    repeat_handshake(state, worker);
    add_replica(state, job, object, worker, kAdoptedAttempt, worker.get_replica_state(held_job.get_key(held_object)));
    record_environment(state, job, worker);
  }
  state.worklists.released_objects.push_back(job.get_key(object));
  state.worklists.underreplicated_objects.push_back(job.get_key(object));
}

void set_holder_wait(State& state, Job& job, bool awaits_holders) {
  job.awaits_holders = awaits_holders;
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) update_readiness(state, job, task);
}

// Adds the mappings of the jobs before `held_job`, for a worker that has been away since one of those.
void add_earlier_takeovers(const Job& held_job, const absl::btree_map<ObjectIndex, ObjectIndex>& objects,
                           pb::TakeoverRecord& takeover) {
  constexpr int kMaxTakeoverCount = 32;
  const auto add_takeover = [&](const pb::TakeoverRecord& earlier) {
    pb::TakeoverRecord composed;
    composed.set_held_job(earlier.held_job());
    for (int index = 0; index < earlier.objects_size(); ++index) {
      const auto object = objects.find(earlier.objects(index));
      if (object == objects.end()) continue;
      composed.add_held_objects(earlier.held_objects(index));
      composed.add_objects(object->second);
    }
    if (!composed.objects().empty() && takeover.earlier_takeovers_size() < kMaxTakeoverCount)
      *takeover.add_earlier_takeovers() = std::move(composed);
  };
  add_takeover(held_job.journaled.takeover);
  std::ranges::for_each(held_job.journaled.takeover.earlier_takeovers(), add_takeover);
}

// Returns the id that `entry` has in `job`, if that job has taken it over by `takeover`.
std::optional<ObjectId> find_new_id(const Job& job, const pb::TakeoverRecord& takeover,
                                    const pb::InventoryEntry& entry) {
  const auto held_object = std::ranges::lower_bound(takeover.held_objects(), entry.id().object());
  if (held_object == takeover.held_objects().end() || *held_object != entry.id().object()) return std::nullopt;
  const ObjectIndex object = takeover.objects(static_cast<int>(held_object - takeover.held_objects().begin()));
  const ObjectRow& row = job.get_object_row(object);
  if (row.attempt != kAdoptedAttempt || row.checksum != from_proto(entry.content()).checksum) return std::nullopt;
  return ObjectId{job.get_id(), object, kAdoptedAttempt};
}

}  // namespace

HeldCopyWait check_held_copies(const State& state, const Job& job) {
  const auto entry = state.jobs_by_token.find(job.graph->get_held_job_token());
  if (entry == state.jobs_by_token.end() || !state.held_jobs.contains(entry->second)) return {};
  const Job& held_job = *state.find_live_job(entry->second);
  if (!held_job.booking.has_never_task) return {};
  // Such a worker may have a copy, or the space for one.
  const bool has_uncertain_worker = std::ranges::any_of(
      state.live_workers, [&](WorkerIndex index) { return !state.is_source(state.get_worker(index)); });
  HeldCopyWait wait;
  for (ObjectIndex object = 0; object < held_job.objects.size(); ++object) {
    if (!held_job.is_never_output(object) || !is_kept_for_takeover(held_job, object) ||
        collect_safe_copies(state, held_job, object).get_protection().covers(get_required_protection(state, held_job)))
      continue;
    if (const WorkerEntry* holder =
            held_job.has_copy(object) ? nullptr : find_unlisted_holder(state, held_job, object)) {
      const std::string cause =
          holder->is_live()
              ? fmt::format("worker {} has it, which no peer can reach at {}. Waiting for that worker",
                            holder->get_name(), holder->data_address)
              : fmt::format(
                    "a stopped worker such as {} may have it. Waiting up to {} for that worker, after which its "
                    "task runs again",
                    holder->get_name(), format_duration(get_absence_timeout(state.options)));
      return {true, fmt::format("{0} of the held job {1} has rerun=never, and only {2}. `handoff cancel {1}` ends the "
                                "wait, and deletes that job's outputs",
                                held_job.graph->get_object_name(object), held_job.get_id(), cause)};
    }
    wait.is_repairing = wait.is_repairing || has_uncertain_worker ||
                        (held_job.has_copy(object) && has_free_copy_target(state, held_job, object));
  }
  return wait;
}

void take_over_job(State& state, Job& job, const Job& held_job) {
  const std::vector<TaskIndex> sources = SourceFinder(state, job, held_job).find_sources();
  const absl::btree_map<ObjectIndex, ObjectIndex> objects = map_objects(job, held_job, sources);
  const size_t task_count = std::ranges::count_if(
      sources, [&](TaskIndex source) { return source != kNone && !held_job.get_row(source).is_skipped(); });
  commit_record(state, [&](pb::JournalRecord& record) {
    pb::TakeoverRecord& takeover = *record.mutable_takeover();
    takeover.set_job(job.get_id());
    takeover.set_held_job(held_job.get_id());
    takeover.set_task_count(task_count);
    for (const auto& [held_object, object] : objects) {
      takeover.add_held_objects(held_object);
      takeover.add_objects(object);
    }
    const auto is_active = [](const auto& worker) { return worker->session == SessionState::kActive; };
    if (!std::ranges::all_of(state.workers, is_active)) add_earlier_takeovers(held_job, objects, takeover);
  });
  if (held_job.totals.mirrors_outputs() && task_count > 0) inherit_mirroring(state, job);
  for (const TaskIndex task : job.graph->get_topological_order()) {
    if (sources[task] == kNone) continue;
    adopt_commit(state, job, task, held_job, sources[task]);
  }
  for (const auto& [held_object, object] : objects) adopt_replicas(state, job, object, held_job, held_object);
  adopt_stored_copies(state, job, held_job, objects);
  // Absent outputs and stored copies have no holder. Results without an environment would match any.
  if (std::ranges::any_of(sources, [](TaskIndex source) { return source != kNone; }) &&
      job.journaled.environment.empty())
    add_environment(state, job, held_job.journaled.environment);
  state.holder_deadlines[job.get_id()] = state.now + state.options.lease_us / 8;
  set_holder_wait(state, job, true);
  const std::string message = fmt::format("job {} took over {} finished tasks and {} of outputs from job {}",
                                          job.get_id(), task_count, format_size(job.bytes_stored), held_job.get_id());
  add_job_event(state, job, "takeover", kNone, message);
  add_job_event(state, held_job, "takeover", kNone, message);
  state.log_line(message);
}

void end_holder_waits(State& state) {
  absl::erase_if(state.holder_deadlines, [&](const auto& entry) {
    Job* job = state.find_live_job(entry.first);
    if (job == nullptr) return true;
    const auto is_awaited = [&](WorkerIndex index) {
      return index < job->replica_counts.size() && job->replica_counts[index] > 0 &&
             !state.get_worker(index).can_serve();
    };
    if (state.now < entry.second && std::ranges::any_of(state.live_workers, is_awaited)) return false;
    // The policy can use their holders only now.
    for (const ObjectIndex object : job->journaled.takeover.objects()) {
      if (job->objects[object].is_available) state.notify_change({Change::kObjectAvailable, job->get_key(object)});
    }
    set_holder_wait(state, *job, false);
    return true;
  });
}

std::optional<pb::Hello> rename_held_replicas(const State& state, const pb::Hello& hello, pb::Welcome* welcome) {
  absl::flat_hash_map<JobId, std::pair<const Job*, const pb::TakeoverRecord*>> successors;
  for (const auto& [id, job] : state.live_jobs) {
    const pb::TakeoverRecord& takeover = job->journaled.takeover;
    if (takeover.held_job() != 0) successors[takeover.held_job()] = {job, &takeover};
    for (const pb::TakeoverRecord& earlier : takeover.earlier_takeovers())
      successors[earlier.held_job()] = {job, &earlier};
  }
  const auto has_successor = [&](const pb::InventoryEntry& entry) { return successors.contains(entry.id().job()); };
  if (std::ranges::none_of(hello.replicas(), has_successor)) return std::nullopt;
  absl::flat_hash_set<ObjectId> used_ids;
  for (const pb::InventoryEntry& entry : hello.replicas()) used_ids.insert(from_proto(entry.id()));
  pb::Hello renamed = hello;
  // Of two equal replicas, the durable one gets the new id.
  std::stable_partition(renamed.mutable_replicas()->pointer_begin(), renamed.mutable_replicas()->pointer_end(),
                        [](const pb::InventoryEntry* entry) { return !entry->is_cache(); });
  for (pb::InventoryEntry& entry : *renamed.mutable_replicas()) {
    if (!has_successor(entry)) continue;
    const auto& [job, takeover] = successors.at(entry.id().job());
    const std::optional<ObjectId> id = find_new_id(*job, *takeover, entry);
    if (!id || !used_ids.insert(*id).second) continue;
    pb::ReplicaRename& rename = *welcome->add_renames();
    *rename.mutable_old_id() = entry.id();
    to_proto(*id, rename.mutable_new_id());
    to_proto(*id, entry.mutable_id());
  }
  return renamed;
}

}  // namespace handoff
