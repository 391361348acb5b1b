#include "scheduler/policy/default_policy.h"

#include "base/units.h"
#include "scheduler/policy/copy_choice.h"
#include "scheduler/policy/dispatch.h"
#include "scheduler/policy/explain.h"
#include "scheduler/policy/fetch_requests.h"
#include "scheduler/policy/forecaster.h"
#include "scheduler/policy/home_recovery.h"
#include "scheduler/policy/locality.h"
#include "scheduler/policy/parts.h"
#include "scheduler/policy/planner.h"
#include "scheduler/policy/preloads.h"
#include "scheduler/policy/queues.h"
#include "scheduler/policy/replication.h"
#include "scheduler/policy/stragglers.h"
#include "scheduler/policy/transfers.h"
#include "scheduler/policy/zone_survey.h"

namespace handoff {
namespace policy {
namespace {

class DefaultPolicy : public Policy {
 public:
  explicit DefaultPolicy(const Commands& commands) : state_(commands), replicator_(state_), planner_(state_) {}

  void handle_changes(std::span<const Change> changes, std::span<const WorkerIndex> loaded_workers) override {
    state_.workers.resize(state_.core.get_worker_count());
    state_.cluster.add_workers();
    shared_task_count_ = 0;
    // The other handlers may look at any job and any worker.
    for (const Change& change : changes) {
      if (change.kind == Change::kJobEnded || change.kind == Change::kJobStarted)
        planner_.cancel_plan(get_job_id(change.key));
      if (change.kind != Change::kJobEnded) continue;
      starting_jobs_.erase(get_job_id(change.key));
      forget_job(state_, get_job_id(change.key));
      import_pacer_.forget_job(get_job_id(change.key));
    }
    for (const Change& change : changes) {
      if (change.kind == Change::kWorkerChanged) update_worker(change.worker);
      zone_survey_.handle_change(change);
    }
    for (size_t index = 0; index < changes.size(); ++index) {
      if (index % kPreloadBatchSize == 0) preload_changes(state_, changes.subspan(index));
      const Change& change = changes[index];
      if (change.kind == Change::kJobStarted) add_job(get_job_id(change.key));
      if (JobState* job = state_.find_job(get_job_id(change.key))) handle_job_change(*job, change);
    }
    for (const WorkerIndex index : loaded_workers) {
      --state_.workers[index].scan_delay;
      state_.workers[index].changed_at = state_.core.get_time();
      state_.request_dispatch(index);
      state_.request_transfers(index);
    }
  }

  TurnResult take_turn(bool is_tick) override {
    if (is_tick) handle_tick();
    zone_survey_.advance_survey();
    bool is_adding_tasks = false;
    for (auto& [id, start] : starting_jobs_) is_adding_tasks |= !add_tasks(*state_.find_job(id), start);
    if (zone_survey_.should_delay_tasks() || awaits_workers() || state_.commands.is_paused() ||
        state_.usable_worker_count == 0)
      return {true, is_adding_tasks};
    for (const auto& apply_result : std::exchange(state_.background_results, {})) apply_result();
    refresh_jobs();
    recover_homes();
    place_tasks();
    review_deferred_tasks(is_tick);
    // Copies can wait, so they get only what the dispatch leaves of its budget.
    const WorkBudget dispatch_budget = state_.make_budget(WorkBudget::kDispatch);
    dispatch_tasks(state_, import_pacer_);
    if (is_tick) stragglers_.handle_tick();
    const bool has_due_copies = replicator_.request_copies(dispatch_budget);
    start_transfers(state_);
    if (state_.dispatch_workers.empty() && unplaced_tasks_.empty()) planner_.start_plan();
    const bool is_building_problem = planner_.continue_plan();
    return {!state_.idle_workers.empty(), is_building_problem || has_due_copies || !unplaced_tasks_.empty() ||
                                              !starting_jobs_.empty() || !refreshing_jobs_.empty() ||
                                              !state_.dispatch_workers.empty() || !state_.transfer_workers.empty()};
  }

  WorkerIndex suggest_copy_target(Key object) const override {
    const JobState* job = state_.find_job(get_job_id(object));
    return job == nullptr ? kNone : find_consumer_home(state_, *job, get_index(object));
  }

  float estimate_copy_value(Key object) const override {
    const JobState* job = state_.find_job(get_job_id(object));
    return job == nullptr ? 0 : job->risks[job->job.graph->get_producer(get_index(object))].value;
  }

  std::string describe_risk(const Job& job) const override {
    const JobState* entry = state_.find_job(job.get_id());
    return entry == nullptr ? "" : describe_deadline_risk(state_, *entry);
  }

  bool is_cross_zone(WorkerIndex source, WorkerIndex worker) const override {
    return state_.zones.get_time_factor(source, worker) > 1;
  }

  std::string describe_zone(const WorkerEntry& worker) const override { return state_.zones.describe_zone(worker); }

  std::string explain_task(const Job& job, TaskIndex task) const override {
    const JobState* entry = state_.find_job(job.get_id());
    return entry == nullptr ? "" : explain_placement(state_, *entry, task);
  }

  void add_etas(const Job& job, pb::JobStatus* status) const override {
    if (const JobState* entry = state_.find_job(job.get_id())) policy::add_etas(state_, *entry, status);
    stragglers_.describe_stragglers(job, status);
  }

  std::pair<size_t, TaskIndex> count_unfit_tasks(const Job& job) const override {
    const JobState* entry = state_.find_job(job.get_id());
    if (entry == nullptr || !entry->deferred_tasks.contains({Stage::kUnfit, 0})) return {0, kNone};
    const auto& ranks = entry->deferred_tasks.at({Stage::kUnfit, 0});
    return {ranks.size(), job.plan->task_order[*ranks.begin()]};
  }

 private:
  // A job that accepts no claims yet.
  struct JobStart {
    uint32_t added_task_count = 0;  // In the serial order.
    std::unique_ptr<HomeRecovery> recovery;
  };

  // After a restart, the first workers to reconnect would claim the parts whose data the others have. So tasks wait for
  // as long as workers keep returning.
  bool awaits_workers() {
    if (!is_restarting_) return false;
    const auto is_returning = [&](WorkerIndex index) {
      const SessionState session = state_.core.get_worker(index).session;
      return session == SessionState::kAwaited || session == SessionState::kConnecting;
    };
    const TimeUs deadline =
        std::max(last_return_at_, state_.core.get_start_time()) + state_.core.get_options().lease_us / 8;
    // The first worker may return late, because workers reconnect with a growing delay.
    if (last_return_at_ == 0 && state_.core.get_awaited_worker_count() > 0) return true;
    is_restarting_ = !state_.jobs.empty() && state_.core.get_time() < deadline &&
                     std::ranges::any_of(state_.core.get_live_workers(), is_returning);
    return is_restarting_;
  }

  // Adds the job's next tasks to the queues. Returns whether all have been added.
  bool add_tasks(JobState& job, JobStart& start) {
    constexpr int64_t kRowsPerQueuedTask = 4;
    // After a restart, the Hellos and reports of all workers make turns long, and so there are few of them.
    constexpr int64_t kRestoredJobFactor = 6;
    int64_t row_count = (has_run(job.job) ? kRestoredJobFactor : 1) * get_scan_row_count(state_.core.get_options());
    const std::vector<TaskIndex>& order = job.job.plan->task_order;
    if (start.added_task_count == 0) {
      if (!job.model.continue_refresh(row_count)) return false;
      start_regression_if_due(job);
    }
    while (start.added_task_count < order.size()) {
      if (row_count <= 0) return false;
      const TaskIndex task = order[start.added_task_count++];
      // A change may have queued it before the first estimates.
      if (job.tasks[task].stage != Stage::kNone) refresh_task(state_, job, task);
      update_task(job, task);
      const bool is_done = job.job.get_row(task).state == TaskState::kDone;
      if (is_done) replicator_.handle_commit(job, task);
      row_count -= is_done || job.job.tasks[task].is_ready ? kRowsPerQueuedTask : 1;
    }
    return true;
  }

  void recover_homes() {
    const WorkBudget budget = state_.make_budget(WorkBudget::kRecovery);
    absl::erase_if(starting_jobs_, [&](const auto& entry) {
      JobState& job = *state_.find_job(entry.first);
      if (entry.second.added_task_count < job.tasks.size()) return false;
      if (has_run(job.job) && !entry.second.recovery->continue_recovery(budget)) return false;
      job.accepts_claims = state_.has_new_shared_tasks = true;
      for (const WorkerIndex index : state_.core.get_live_workers()) state_.request_dispatch(index);
      return true;
    });
  }

  static bool has_run(const Job& job) { return job.counts.attempt_count > 0 || job.bytes_stored > 0; }

  ClusterCapacity get_capacity() const {
    return {state_.usable_worker_count, static_cast<double>(state_.usable_cpus), state_.usable_capacity_bytes,
            state_.cluster.get_typical_link_rate()};
  }

  void add_job(JobId id) {
    const Job* core_job = state_.core.find_live_job(id);
    if (core_job == nullptr) return;
    JobState& job = *(state_.jobs[id] = std::make_unique<JobState>(*core_job));
    import_pacer_.add_job(*core_job);
    job.started_at = state_.core.get_time();
    job.model.start_refresh(state_.core.get_time(), get_capacity());
    JobStart start = {.recovery = std::make_unique<HomeRecovery>(state_, job)};
    job.accepts_claims = add_tasks(job, start) && !has_run(job.job);
    if (!job.accepts_claims) starting_jobs_[id] = std::move(start);
  }

  void start_regression_if_due(JobState& job) {
    if (!job.model.is_regression_due()) return;
    auto factors = std::make_shared<std::vector<float>>();
    state_.commands.run_in_background(
        {[factors, graph = job.job.graph, plan = job.job.plan, samples = job.model.start_regression()] {
           *factors = predict_run_time_factors(*graph, *plan, samples);
         },
         [factors, this, id = job.job.get_id()] {
           state_.background_results.emplace_back([=, this] {
             if (JobState* live_job = state_.find_job(id)) {
               live_job->model.set_factors(std::move(*factors));
               state_.outdated_jobs.insert(id);
               start_regression_if_due(*live_job);
             }
           });
         }});
  }

  // Makes the task's stage agree with the core.
  void update_task(JobState& job, TaskIndex task) {
    count_open_task(state_, job, task);
    const TaskRow& row = job.job.get_row(task);
    if (row.state == TaskState::kDone && job.tasks[task].exited_at != 0 && job.job.can_rerun(task))
      state_.cluster.add_store_sample(row, std::exchange(job.tasks[task].exited_at, 0));
    const Stage stage = job.tasks[task].stage;
    if (row.state == TaskState::kAssigned) return mark_assigned(state_, job, task);
    if (stage == Stage::kAssigned) {
      if (row.state != TaskState::kPending) state_.workers[job.tasks[task].home].is_unpredictable = false;
      if (!job.deferred_tasks.empty()) changed_jobs_.insert(job.job.get_id());
      has_freed_space_ = true;
    }
    if (!job.job.tasks[task].is_ready) return dequeue_task(state_, job, task);
    if (stage != Stage::kNone && stage != Stage::kAssigned) return;
    // The output that a whole job reads can make millions of tasks ready at once.
    if (state_.get_home(job, task) == kNone && ++shared_task_count_ <= get_scan_row_count(state_.core.get_options()))
      return place_task(state_, job, task);
    dequeue_task(state_, job, task);
    unplaced_tasks_.push_back(job.job.get_key(task));
  }

  // A task with a home takes time in proportion to its inputs.
  void place_tasks() {
    for (const WorkBudget budget = state_.make_budget(WorkBudget::kWorklist);
         !unplaced_tasks_.empty() && !budget.is_spent(); unplaced_tasks_.pop_front()) {
      state_.commands.count_lookups(1);
      JobState* job = state_.find_job(get_job_id(unplaced_tasks_.front()));
      const TaskIndex task = get_index(unplaced_tasks_.front());
      if (job != nullptr && job->job.tasks[task].is_ready && job->tasks[task].stage == Stage::kNone)
        place_task(state_, *job, task);
    }
  }

  void handle_job_change(JobState& job, const Change& change) {
    const uint32_t index = get_index(change.key);
    switch (change.kind) {
      case Change::kTaskChanged:
        return update_task(job, index);
      case Change::kTaskCommitted: {
        const double seconds = to_seconds(change.duration_us) / state_.cluster.get_slowdown(change.worker);
        RunTimeResidual residual = job.model.add_sample(index, seconds);
        // A task that has shared its CPU with transfers says less about the worker.
        const WorkerEntry& worker = state_.core.get_worker(change.worker);
        residual.precision /= 1 + static_cast<double>(worker.incoming.transfer_count + worker.outgoing.transfer_count) /
                                      std::max(worker.cpus, 1U);
        // The time of an import is that of its source.
        if (job.job.graph->get_settings(index).is_import) residual.precision = 0;
        state_.cluster.add_run_sample(change.worker, residual, to_seconds(change.delay_us));
        state_.cluster.add_task_costs(worker, job.job.get_row(index));
        job.tasks[index].exited_at = state_.core.get_time() - change.delay_us;
        if (job.model.is_outdated()) state_.outdated_jobs.insert(job.job.get_id());
        start_regression_if_due(job);
        return replicator_.handle_commit(job, index);
      }
      case Change::kAttemptOvertaken:
        return stragglers_.handle_overtaken_attempt(job, change);
      case Change::kObjectAvailable:
        return handle_available_object(state_, job, index);
      case Change::kReplicaRemoved:
        return replicator_.handle_removed_copy(job, index);
      case Change::kDownloadFinished:
        replicator_.handle_finished_download(job, index);
        return handle_download_change(state_, change);
      case Change::kDownloadAdvanced:
      case Change::kDownloadInterrupted:
        return handle_download_change(state_, change);
      default:
        return;
    }
  }

  void update_worker(WorkerIndex index) {
    const WorkerEntry& worker = state_.core.get_worker(index);
    WorkerState& entry = state_.workers[index];
    const bool is_usable = state_.core.is_usable(worker);
    state_.zones.update_worker(worker, is_usable);
    state_.usable_worker_count += int{is_usable} - int{std::exchange(entry.is_usable, is_usable)};
    state_.usable_cpus -= std::exchange(entry.cpus, is_usable ? worker.cpus : 0);
    state_.usable_cpus += entry.cpus;
    state_.usable_capacity_bytes -=
        static_cast<double>(std::exchange(entry.capacity_bytes, is_usable ? worker.capacity_bytes : 0));
    state_.usable_capacity_bytes += static_cast<double>(entry.capacity_bytes);
    state_.request_dispatch(index);
    has_new_worker_ |= is_usable;
    if (is_usable && state_.usable_worker_count > max_usable_worker_count_) {
      max_usable_worker_count_ = state_.usable_worker_count;
      last_return_at_ = state_.core.get_time();
    }
    if (is_usable) return;
    while (!entry.queues.empty()) {
      const auto& [key, queue] = *entry.queues.begin();
      JobState& job = *state_.find_job(std::get<1>(key));
      move_task(state_, job, job.model.get_task(*(queue.runnable.empty() ? queue.fetching : queue.runnable).begin()),
                kNone);
    }
    for (const Key key : list_sorted_keys(entry.requests)) erase_request(state_, index, key);
    release_destinations(state_, index);
    if (worker.is_live()) return;
    // The entry stays for ever, so its empty tables give up their memory.
    entry.requests.rehash(0);
    entry.sources.rehash(0);
    entry.open_sources.clear();
    entry.waiting_destinations.clear();
  }

  void refresh_jobs() {
    if (5 * state_.usable_cpus > 6 * planned_cpus_ || 6 * state_.usable_cpus < 5 * planned_cpus_) {
      planned_cpus_ = state_.usable_cpus;
      for (const auto& [id, job] : state_.jobs) {
        job->model.mark_outdated();
        state_.outdated_jobs.insert(id);
      }
    }
    absl::erase_if(state_.outdated_jobs, [&](JobId id) {
      JobState& job = *state_.find_job(id);
      if (!job.model.is_refresh_due(state_.core.get_time()) || !refreshing_jobs_.insert(id).second) return false;
      job.model.start_refresh(state_.core.get_time(), get_capacity());
      job.next_refreshed_task = job.next_reviewed_group = 0;
      job.has_new_work = true;
      return true;
    });
    absl::erase_if(refreshing_jobs_, [&](JobId id) {
      JobState* job = state_.find_job(id);
      return job == nullptr || apply_estimates(*job);
    });
  }

  // Applies the model's estimates to the next tasks, and then to the next groups. Returns whether none is left.
  bool apply_estimates(JobState& job) {
    constexpr int64_t kRowsPerInput = 8;
    int64_t row_count = get_scan_row_count(state_.core.get_options());
    if (!job.model.continue_refresh(row_count)) return false;
    for (TaskIndex& task = job.next_refreshed_task; task < job.tasks.size(); ++task) {
      if (row_count <= 0) return false;
      count_open_task(state_, job, task);
      row_count -= refresh_task(state_, job, task) ? kRowsPerInput * (1 + std::ssize(job.job.get_inputs(task))) : 1;
    }
    return review_groups(state_, job, row_count);
  }

  // The job that admission serves first is looked at whenever space was freed, and the others in turn.
  void review_deferred_tasks(bool is_tick) {
    constexpr size_t kJobsPerTick = 64;
    absl::btree_set<JobId> ids = std::exchange(changed_jobs_, {});
    const bool has_new_worker = std::exchange(has_new_worker_, false);
    const bool has_freed_space = std::exchange(has_freed_space_, false);
    const auto& jobs = state_.deferring_jobs;
    if (jobs.empty()) return;
    if (has_new_worker) ids = jobs;
    if (has_freed_space || is_tick) {
      ids.insert({state_.commands.find_leading_job(), *jobs.begin()});
      for (size_t count = std::min(jobs.size(), is_tick ? kJobsPerTick : 2); count > 0; --count) {
        const auto next = jobs.upper_bound(last_reviewed_job_);
        ids.insert(last_reviewed_job_ = next == jobs.end() ? *jobs.begin() : *next);
      }
    }
    for (const JobId id : ids) {
      if (JobState* job = state_.find_job(id)) release_deferred_tasks(state_, *job, has_new_worker);
    }
  }

  // Some decisions change with time alone.
  void handle_tick() {
    const TimeUs now = state_.core.get_time();
    const double seconds = last_tick_at_ == 0 ? 0 : to_seconds(now - last_tick_at_);
    last_tick_at_ = now;
    const TimeUs interval_us =
        get_worker_scan_interval(state_.core.get_options(), state_.core.get_live_workers().size());
    const bool is_scan_due = now >= last_scan_at_ + interval_us;
    const double scan_seconds = last_scan_at_ == 0 ? 0 : to_seconds(now - last_scan_at_);
    if (is_scan_due) {
      last_scan_at_ = now;
      state_.cluster.advance_time(scan_seconds);
    }
    replicator_.handle_tick(seconds);
    if (state_.jobs.empty()) return;
    start_forecast(state_);
    if (is_scan_due) review_workers(scan_seconds);
  }

  // `seconds` have passed since the last call.
  void review_workers(double seconds) {
    const TimeUs now = state_.core.get_time();
    for (const WorkerIndex index : state_.core.get_live_workers()) {
      WorkerState& entry = state_.workers[index];
      const WorkerEntry& worker = state_.core.get_worker(index);
      if (entry.is_usable != state_.core.is_usable(worker)) update_worker(index);
      state_.cluster.add_traffic_sample(worker, {entry.incoming.carried_bytes, entry.outgoing.carried_bytes}, seconds);
      if (state_.has_starving_worker()) retract_waiting_attempts(state_, worker);
      // The longer nothing has happened on a worker, the less often it is looked at.
      if (!entry.is_usable || 8 * (now - entry.reviewed_at) < std::min(now - entry.changed_at, 8 * kSecond)) continue;
      entry.reviewed_at = now;
      entry.scan_delay = 0;
      retry_transfers(state_, index);
      if (!entry.queues.empty() || (entry.idle_order && !state_.sharing_jobs.empty())) state_.request_dispatch(index);
    }
  }

  PolicyState state_;
  ZoneSurvey zone_survey_{state_};
  ImportPacer import_pacer_{state_};
  Stragglers stragglers_{state_};
  Replicator replicator_;
  Planner planner_;
  absl::btree_set<JobId> changed_jobs_;     // They have deferred tasks, and one of their attempts has ended.
  absl::btree_set<JobId> refreshing_jobs_;  // apply_estimates has not finished.
  absl::btree_map<JobId, JobStart> starting_jobs_;
  std::deque<Key> unplaced_tasks_;
  int64_t shared_task_count_ = 0;  // Those without a home that have become ready in this turn.
  uint32_t max_usable_worker_count_ = 0;
  TimeUs last_return_at_ = 0;  // When that count last grew.
  bool is_restarting_ = true;
  JobId last_reviewed_job_ = 0;
  uint64_t planned_cpus_ = 0;
  TimeUs last_tick_at_ = 0;
  TimeUs last_scan_at_ = 0;
  bool has_new_worker_ = false;
  bool has_freed_space_ = false;
};

}  // namespace
}  // namespace policy

std::unique_ptr<Policy> make_default_policy(const Commands& commands) {
  return std::make_unique<policy::DefaultPolicy>(commands);
}

}  // namespace handoff
