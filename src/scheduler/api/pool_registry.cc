#include "scheduler/api/pool_registry.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "scheduler/api/pool_demand.h"

namespace handoff {

PoolRegistry::PoolRegistry(Core& core) : core_(core), view_(core.get_view()), ready_index_(view_) {
  core.set_change_observer([this](std::span<const Change> changes) { ready_index_.handle_changes(changes); });
}

bool PoolRegistry::is_responsive(const Pool& pool) const {
  // A pool is silent while it waits for a busy Slurm controller.
  constexpr TimeUs kMaxSilenceUs = 120 * kSecond;
  return view_.get_time() - pool.heard_at < kMaxSilenceUs;
}

void PoolRegistry::handle_request(ConnectionId connection, const pb::PoolRequest& request, pb::ClientReply* reply) {
  const auto [entry, is_new] = pools_.try_emplace(request.name());
  if (!is_new && !request.takes_over() && entry->second.request.instance() != request.instance()) {
    return reply->set_error(
        fmt::format("another `handoff pool` with the same arguments has taken over pool {}", request.name()));
  }
  Pool& own_pool = entry->second;
  // The command of a restarted pool may give its workers another time limit.
  if (own_pool.request.instance() != request.instance()) own_pool.overlong_tasks = {};
  own_pool.request = request;
  own_pool.connection = connection;
  own_pool.heard_at = view_.get_time();
  own_pool.unserved_tasks.clear();
  if (view_.get_awaited_worker_count() > 0) return reply->mutable_pool_demand()->set_is_recovering(true);

  const absl::flat_hash_set<std::string> drained_ids(request.drained_allocations().begin(),
                                                     request.drained_allocations().end());
  std::vector<const WorkerEntry*> workers;
  for (const WorkerIndex index : view_.get_live_workers()) {
    const std::optional<std::string_view> id = find_allocation_id(view_.get_worker(index), request.name());
    if (id) workers.push_back(&view_.get_worker(index));
    if (id && drained_ids.contains(std::string(*id))) core_.drain_worker(index, std::nullopt);
  }
  for (const auto& [task, cause] : own_pool.overlong_tasks.find_tasks(view_, request.name(), workers))
    core_.abort_task(task, cause);
  // So a pool with GPUs starts no worker for the tasks that a pool without them can run.
  std::vector<pb::WorkerShape> preferred_shapes;
  for (const auto& [name, pool] : pools_) {
    const pb::PoolRequest& other = pool.request;
    if (is_responsive(pool) && other.has_shape() && other.max_workers() > 0 && other.problem().empty() &&
        other.shape().resources_size() < request.shape().resources_size())
      preferred_shapes.push_back(other.shape());
  }
  *reply->mutable_pool_demand() = measure_pool_demand(view_, ready_index_, request, preferred_shapes);
  const bool needs_worker = assign_environment_checks(request) || view_.get_time() < worker_requested_until_;
  if (pb::PoolDemand& demand = *reply->mutable_pool_demand(); needs_worker) {
    demand.set_min_worker_count(std::max(demand.min_worker_count(), 1U));
    demand.set_has_live_jobs(true);
  }
  for (const Job& job : view_.get_jobs()) {
    if (!job.is_live() || !request.has_shape()) continue;
    if (std::string text = describe_unserved_tasks(job, ready_index_.get_groups(job), request.shape()); !text.empty())
      own_pool.unserved_tasks.emplace(job.get_id(), std::move(text));
  }
}

bool PoolRegistry::assign_environment_checks(const pb::PoolRequest& request) {
  bool needs_worker = false;
  for (const Job& job : view_.get_jobs()) {
    if (!job.is_live() || !awaits_environment(job)) continue;
    const std::vector<TaskIndex> tasks = list_representative_tasks(job);
    const auto may_fit = [&](const pb::PoolRequest& other) {
      return !other.has_shape() || can_fit_any_task(make_worker(other.shape()), job, tasks);
    };
    // Such a job would otherwise never end. It runs nothing, so it cannot mix two environments.
    const bool accepts_any_worker =
        job.counts.open_task_count == 0 && std::ranges::none_of(pools_, [&](const auto& entry) {
          return is_responsive(entry.second) && entry.second.request.max_workers() > 0 && may_fit(entry.second.request);
        });
    core_.set_accepts_any_worker(job.get_id(), accepts_any_worker);
    needs_worker |= accepts_any_worker || may_fit(request);
  }
  return needs_worker;
}

void PoolRegistry::handle_disconnect(ConnectionId connection) {
  absl::erase_if(pools_, [&](const auto& entry) { return entry.second.connection == connection; });
}

void PoolRegistry::request_worker() {
  constexpr TimeUs kRequestDurationUs = 5 * kSecond;
  worker_requested_until_ = view_.get_time() + kRequestDurationUs;
}

bool PoolRegistry::has_active_pool() const {
  return std::ranges::any_of(
      pools_, [&](const auto& entry) { return is_responsive(entry.second) && entry.second.request.max_workers() > 0; });
}

void PoolRegistry::add_notes(pb::ClientReply* reply) const {
  const auto add_job_notes = [&](pb::JobStatus& status) {
    if (status.state() != "running") return;
    for (const auto& [name, pool] : pools_) {
      if (!is_responsive(pool)) continue;
      // The note of describe_deadline_risk advises what a working pool does by itself.
      if (pool.request.max_workers() > 0 && pool.request.problem().empty()) {
        auto& notes = *status.mutable_notes();
        const auto note = std::ranges::find_if(
            notes, [](const std::string& text) { return text.starts_with("all workers reach their time limits"); });
        if (note != notes.end()) notes.erase(note);
      }
      if (const uint32_t count = pool.request.requested_count(); count > 0)
        status.add_notes(fmt::format("pool {} has requested {} worker{}", name, count, count == 1 ? "" : "s"));
      if (const auto entry = pool.unserved_tasks.find(status.id()); entry != pool.unserved_tasks.end())
        status.add_notes(fmt::format("pool {} starts no worker for {}", name, entry->second));
      if (!pool.request.problem().empty())
        status.add_notes(fmt::format("pool {} cannot start workers: {}", name, pool.request.problem()));
    }
  };
  if (reply->has_job_status()) add_job_notes(*reply->mutable_job_status());
  std::ranges::for_each(*reply->mutable_jobs(), add_job_notes);
}

}  // namespace handoff
