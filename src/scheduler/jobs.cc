#include "scheduler/jobs.h"

#include "base/status.h"
#include "base/units.h"
#include "scheduler/attempts.h"
#include "scheduler/directory.h"
#include "scheduler/parts.h"
#include "scheduler/persistence.h"
#include "scheduler/status.h"
#include "scheduler/tasks.h"

namespace handoff {
namespace {

// Ended jobs keep their graphs and task rows up to this many tasks in all, and the latest one always does.
constexpr size_t kMaxRetainedTaskCount = 250000;
constexpr size_t kMaxEndedJobCount = 1000;

// Freeing a large job takes too long for the event loop.
void free_in_background(State& state, std::shared_ptr<const void> garbage) {
  state.outbox.get_effects().background_work.push_back({[garbage = std::move(garbage)]() mutable { garbage.reset(); }});
}

std::vector<ObjectIndex> list_unsaved_uploads(const Job& job) {
  std::vector<ObjectIndex> objects;
  for (const TaskIndex task : job.saving_tasks) {
    if (!job.is_upload(task)) continue;
    std::ranges::copy_if(job.get_outputs(task), std::back_inserter(objects),
                         [&](ObjectIndex output) { return job.objects[output].is_needed(); });
  }
  return objects;
}

absl::Status check_upload_size(const State& state, const Job& job) {
  uint64_t upload_bytes = 0;
  for (const ObjectIndex object : list_unsaved_uploads(job)) upload_bytes += job.get_size(object);
  uint64_t capacity_bytes = 0;
  uint64_t worker_count = 0;
  for (const WorkerIndex index : state.live_workers) {
    if (state.get_worker(index).session == SessionState::kAwaited) return absl::OkStatus();
    capacity_bytes += state.get_worker(index).configured_capacity_bytes;
    ++worker_count;
  }
  const uint64_t copy_count = std::min<uint64_t>(worker_count, 2);
  if (upload_bytes * copy_count <= capacity_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "the job's input files are {}, and {} copies of them do not fit the disk limits of the {} workers, {} in all. "
      "Let the first task of each sample fetch bulk data instead of listing it in [files]",
      format_size(upload_bytes), copy_count, worker_count, format_size(capacity_bytes)));
}

void activate_job(State& state, Job& job) {
  state.live_jobs.push_back(&job);
  job.uploads.last_request_at = state.now;
  restore_parts(state, job);
  for (const TaskIndex task : job.plan->task_order) update_readiness(state, job, task);
}

void drop_on_worker(State& state, Job& job, WorkerEntry& worker) {
  const JobId id = job.get_id();
  for (const Key key : worker.list_attempts()) {
    if (get_job_id(key) == id) unregister_attempt(state, job, get_index(key), worker);
  }
  state.outbox.add_message(worker)->mutable_drop_job()->set_job(id);
}

// Attempts that have started continue until the job ends.
void stop_tasks(State& state, Job& job) {
  if (std::exchange(job.is_stopped, true)) return;
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    const TaskRow& row = job.ledger.tasks[task];
    if (row.state == TaskState::kAssigned)
      retract_attempt(state, state.get_worker(row.worker), make_key(job.get_id(), task));
    update_readiness(state, job, task);
  }
}

// During the grace period, the holder of any pending result may still report it.
bool may_have_collectable_results(const State& state, const Job& job) {
  return !job.collectable_results.empty() || (state.is_in_grace_period() && job.counts.pending_result_count > 0);
}

void limit_retention(State& state, JobId latest_id) {
  size_t task_count = state.jobs.at(latest_id)->ledger.tasks.size();
  size_t job_count = 0;
  std::vector<JobId> removed_ids;
  for (auto& [id, job] : state.jobs | std::views::reverse) {
    if (job->is_live() || id == latest_id) continue;
    task_count += job->ledger.tasks.size();
    const bool is_removed = ++job_count >= kMaxEndedJobCount;
    if (job->graph != nullptr && (task_count > kMaxRetainedTaskCount || is_removed)) {
      auto released = std::make_shared<Job>(Job{.ledger = job->ledger});
      released->ledger.release_graph();
      free_in_background(state, std::exchange(job, std::move(released)));
      state.outbox.add_record()->set_graph_released(id);
      state.outbox.get_effects().released_graphs.push_back(job->ledger.token);
    }
    if (is_removed) removed_ids.push_back(id);
  }
  for (const JobId id : removed_ids) {
    state.jobs.erase(id);
    state.outbox.add_record()->set_job_removed(id);
  }
}

}  // namespace

void send_job_token(State& state, const Job& job, WorkerEntry& worker) {
  pb::JobToken* message = state.outbox.add_message(worker)->mutable_job_token();
  message->set_job(job.get_id());
  message->set_token(job.ledger.token);
}

absl::StatusOr<JobId> accept_job(State& state, const std::string& token, std::shared_ptr<Job> job) {
  for (const auto& [id, existing] : state.jobs) {
    if (existing->ledger.token != token) continue;
    state.outbox.get_effects().released_graphs.push_back(token);
    free_in_background(state, std::move(job));
    return id;
  }
  if (absl::Status status = check_upload_size(state, *job); !status.ok()) {
    state.outbox.get_effects().released_graphs.push_back(token);
    return status;
  }
  Ledger& ledger = job->ledger;
  ledger.id = state.jobs.empty() ? 1 : state.jobs.rbegin()->first + 1;
  ledger.token = token;
  ledger.submitted_at_unix_ms = state.unix_ms;
  ledger.encode_job(state.outbox.add_record()->mutable_job());
  state.jobs[ledger.id] = job;
  for (const WorkerIndex index : state.live_workers) send_job_token(state, *job, state.get_worker(index));
  add_job_event(state, *job, "submitted", kNone,
                fmt::format("{} tasks", job->counts.open_task_count - job->uploads.open_task_count));
  activate_job(state, *job);
  std::ranges::copy(list_unsaved_uploads(*job), std::back_inserter(job->uploads.unplaced));
  state.last_slow_tick_at = 0;  // Saves the uploads that nothing reads, without a wait.
  return ledger.id;
}

absl::Status restore_jobs(State& state, const Scheduler::GraphLoader& load_graph) {
  for (auto& [id, job] : state.jobs) {
    const Ledger& ledger = job->ledger;
    if (!job->is_live() && ledger.tasks.empty()) continue;
    HANDOFF_ASSIGN_OR_RETURN(auto graph, load_graph(ledger.token));
    if (graph->get_task_count() != ledger.tasks.size() ||
        (job->is_live() && graph->get_object_count() != ledger.objects.size())) {
      return absl::DataLossError(fmt::format("the stored graph of job {} has task_count={}, and the journal has {}", id,
                                             graph->get_task_count(), ledger.tasks.size()));
    }
    job = restore_job(std::move(graph), std::move(job->ledger));
    if (job->is_live()) activate_job(state, *job);
  }
  return absl::OkStatus();
}

void end_job(State& state, Job& job, const char* final_state) {
  const JobId id = job.get_id();
  pb::JobStatus status = build_job_status(state, job);
  status.set_state(final_state);
  status.clear_notes();
  status.set_bytes_stored(0);
  pb::TaskCounts& counts = *status.mutable_task_counts();
  counts.set_cancelled(counts.waiting() + counts.ready() + counts.running());
  counts.set_waiting(0);
  counts.set_ready(0);
  counts.set_running(0);
  for (pb::ArrayStatus& array : *status.mutable_arrays()) array.set_running(0);
  add_job_event(state, job, "ended", kNone, final_state);
  state.log_line(fmt::format("job {} {} after {:.1f}s", id, final_state, status.elapsed_seconds()));

  for (const WorkerIndex index : state.live_workers) drop_on_worker(state, job, state.get_worker(index));
  forget_job_replicas(state, job);
  std::erase(state.live_jobs, &job);
  *state.outbox.add_record()->mutable_job_ended() = status;
  auto ended = std::make_shared<Job>();
  ended->graph = job.graph;
  ended->ledger = std::move(job.ledger);
  ended->ledger.final_status = std::move(status);
  job.ledger.objects = std::exchange(ended->ledger.objects, {});
  job.ledger.parts = std::exchange(ended->ledger.parts, {});
  free_in_background(state, std::exchange(state.jobs.at(id), ended));
  limit_retention(state, id);
}

void end_completed_jobs(State& state) {
  for (size_t index = state.live_jobs.size(); index-- > 0;) {
    Job& job = *state.live_jobs[index];
    const uint32_t max_failed_tasks = job.graph->get_max_failed_tasks();
    if (job.counts.open_task_count == 0 && job.counts.pending_result_count == 0) {
      const bool has_failed =
          !job.ledger.errors.empty() || job.counts.tasks_by_state[static_cast<int>(TaskState::kFailed)] > 0;
      end_job(state, job, has_failed ? "failed" : "finished");
    } else if (max_failed_tasks != 0 && job.exhausted_task_count >= max_failed_tasks) {
      if (may_have_collectable_results(state, job)) {
        stop_tasks(state, job);
        continue;
      }
      add_job_error(state, job,
                    fmt::format("the job was stopped: {} tasks failed and max_failed_tasks={}",
                                job.exhausted_task_count, max_failed_tasks));
      end_job(state, job, "failed");
    }
  }
}

}  // namespace handoff
