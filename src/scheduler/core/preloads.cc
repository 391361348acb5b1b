#include "scheduler/core/preloads.h"

namespace handoff {
namespace {

struct JobObject {
  const Job* job = nullptr;
  ObjectIndex index = 0;

  Key get_key() const { return job->get_key(index); }
};
using JobObjects = absl::InlinedVector<JobObject, 2 * kPreloadBatchSize>;

void add_valid_object(const State& state, JobId id, ObjectIndex object, JobObjects& objects) {
  const Job* job =
      !objects.empty() && objects.back().job->get_id() == id ? objects.back().job : state.find_live_job(id);
  if (job != nullptr && object < job->objects.size()) objects.push_back({job, object});
}

// Admission books an object at its producer and at the rank of its release.
void preload_booking(const Job& job, ObjectIndex object) {
  preload_task(job, job.graph->get_producer(object));
  job.booking.profile.preload_index(2 * size_t{job.booking.release_ranks[object]} + 1);
}

void preload_objects(const State& state, const JobObjects& objects) {
  constexpr size_t kMaxHolderCount = 4;
  const auto visit_holders = [&](const JobObject& object, const auto& visit) {
    for (const WorkerIndex holder : object.job->objects[object.index].holders | std::views::take(kMaxHolderCount))
      visit(state.get_worker(holder));
  };
  preload_in_stages(
      objects, [](const JobObject& object) { preload_object(*object.job, object.index); },
      [&](const JobObject& object) {
        preload_task(*object.job, object.job->graph->get_producer(object.index));
        visit_holders(object, preload_source);
      },
      [&](const JobObject& object) {
        visit_holders(object, [&](const WorkerEntry& holder) { preload_slot(holder.replicas, object.get_key()); });
      });
}

void preload_commit(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  preload_task(job, task);
  preload_in_stages(job.get_inputs(task), [&](ObjectIndex input) {
    preload_object(job, input);
    preload_slot(worker.input_user_counts, job.get_key(input));
  });
  preload_in_stages(job.get_outputs(task), [&](ObjectIndex output) {
    preload_object(job, output);
    preload_slot(worker.replicas, job.get_key(output));
  });
  preload_in_stages(job.plan->task_consumers[task], [&](TaskIndex consumer) { preload_task(job, consumer); });
  preload_in_stages(job.get_inputs(task), [&](ObjectIndex input) { preload_booking(job, input); });
  preload_in_stages(job.get_outputs(task), [&](ObjectIndex output) { preload_booking(job, output); });
}

}  // namespace

void preload_source(const WorkerEntry& worker) {
  preload_value(worker.session);
  preload_value(worker.health.exclusion);
  preload_value(worker.replicas);
  preload_value(worker.outgoing);
}

void preload_frame(const State& state, const WorkerEntry& worker, const pb::WorkerFrame& frame) {
  JobObjects objects;
  for (const pb::WorkerMessage& message : frame.messages()) {
    if (message.has_fetch_finished()) {
      const pb::ObjectId& id = message.fetch_finished().id();
      preload_slot(worker.downloads, make_key(id.job(), id.object()));
      add_valid_object(state, id.job(), id.object(), objects);
    } else if (message.has_attempt_finished()) {
      const pb::AttemptId& id = message.attempt_finished().id();
      if (const Job* job = state.find_live_job(id.job()); job != nullptr && id.task() < job->tasks.size())
        preload_commit(*job, id.task(), worker);
    }
  }
  preload_objects(state, objects);
}

void preload_listed_objects(const State& state, const std::deque<Key>& keys) {
  JobObjects objects;
  for (const Key key : keys | std::views::take(kPreloadBatchSize))
    add_valid_object(state, get_job_id(key), get_index(key), objects);
  preload_objects(state, objects);
}

void preload_assignment(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  preload_in_stages(job.get_inputs(task), [&](ObjectIndex input) {
    preload_object(job, input);
    preload_slot(worker.replicas, job.get_key(input));
    preload_slot(worker.input_user_counts, job.get_key(input));
  });
  preload_in_stages(job.get_outputs(task), [&](ObjectIndex output) { preload_object(job, output); });
  preload_in_stages(job.get_inputs(task),
                    [&](ObjectIndex input) { preload_task(job, job.graph->get_producer(input)); });
  preload_in_stages(job.get_outputs(task), [&](ObjectIndex output) { preload_booking(job, output); });
}

}  // namespace handoff
