#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "simulation/policies.h"

namespace handoff::simulation {
namespace {

// Ready tasks that one turn skips because no worker is free for them, or because admission refuses them.
constexpr int kMaxSkippedCount = 64;

class GreedyPolicy : public Policy {
 public:
  explicit GreedyPolicy(const Commands& commands) : commands_(commands), core_(commands.get_view()) {}

  void handle_changes(std::span<const Change> changes, std::span<const WorkerIndex> loaded_workers) override {
    changed_workers_.insert(loaded_workers.begin(), loaded_workers.end());
    for (const Change& change : changes) {
      has_changes_ = true;
      if (change.worker != kNone) changed_workers_.insert(change.worker);
      if (change.kind == Change::kTaskChanged) queue_task(change.key);
      const Job* job = change.kind == Change::kJobStarted ? core_.find_live_job(get_job_id(change.key)) : nullptr;
      for (TaskIndex task = 0; job && task < job->tasks.size(); ++task) queue_task(job->get_key(task));
    }
  }

  TurnResult take_turn(bool is_tick) override {
    staging_tasks_.resize(core_.get_worker_count());
    staging_slot_counts_.resize(core_.get_worker_count());
    if (is_tick) changed_workers_.insert(core_.get_live_workers().begin(), core_.get_live_workers().end());
    if (!std::exchange(has_changes_, false) && changed_workers_.empty()) return {.has_idle_workers = true};
    advance_changed_workers();
    place_tasks();
    advance_changed_workers();
    return {.has_idle_workers = true};
  }

 private:
  const Job* find_job_if_ready(Key task) const {
    const Job* job = core_.find_live_job(get_job_id(task));
    return job && job->tasks[get_index(task)].is_ready ? job : nullptr;
  }

  void queue_task(Key task) {
    const Job* job = find_job_if_ready(task);
    if (job && !staging_keys_.contains(task)) ready_tasks_.emplace(job->get_key(job->get_rank(get_index(task))), task);
  }

  int64_t count_free_slots(const WorkerEntry& worker) const {
    return int64_t{worker.cpus} - worker.used_slots - staging_slot_counts_[worker.index];
  }

  const WorkerEntry* choose_worker(const Job& job, TaskIndex task, std::span<const WorkerEntry*> free_workers) const {
    absl::flat_hash_map<WorkerIndex, uint64_t> local_bytes;
    for (const ObjectIndex input : job.get_inputs(task)) {
      for (const WorkerIndex holder : job.objects[input].holders) local_bytes[holder] += job.get_size(input);
    }
    const auto get_score = [&](const WorkerEntry* worker) {
      const Demand demand = job.get_demand(task);
      return std::tuple(worker->can_fit(demand) && count_free_slots(*worker) >= worker->count_slots(demand),
                        worker->index != job.tasks[task].failed_worker, local_bytes[worker->index],
                        count_free_slots(*worker));
    };
    const WorkerEntry* best = std::ranges::max(free_workers, {}, get_score);
    return std::get<0>(get_score(best)) ? best : nullptr;
  }

  void place_tasks() {
    if (ready_tasks_.empty()) return;
    std::vector<const WorkerEntry*> free_workers;
    for (const WorkerIndex index : core_.get_live_workers()) {
      const WorkerEntry& worker = core_.get_worker(index);
      if (count_free_slots(worker) > 0 && core_.is_usable(worker)) free_workers.push_back(&worker);
    }
    int skipped_count = 0;
    for (auto entry = ready_tasks_.begin();
         entry != ready_tasks_.end() && !free_workers.empty() && skipped_count < kMaxSkippedCount;) {
      const Key task = entry->second;
      const Job* job = find_job_if_ready(task);
      const WorkerEntry* worker =
          job && commands_.is_admitted(task) ? choose_worker(*job, get_index(task), free_workers) : nullptr;
      if (job && !worker) {
        ++skipped_count;
        ++entry;
        continue;
      }
      entry = ready_tasks_.erase(entry);
      if (!worker) continue;
      const uint32_t slot_count = worker->count_slots(job->get_demand(get_index(task)));
      staging_keys_.insert(task);
      staging_tasks_[worker->index].emplace_back(task, slot_count);
      staging_slot_counts_[worker->index] += slot_count;
      changed_workers_.insert(worker->index);
      if (count_free_slots(*worker) == 0) std::erase(free_workers, worker);
    }
  }

  void advance_changed_workers() {
    for (const WorkerIndex index : std::exchange(changed_workers_, {})) {
      std::erase_if(staging_tasks_[index], [&](const std::pair<Key, uint32_t>& entry) {
        if (advance_task(entry.first, core_.get_worker(index))) return false;
        staging_slot_counts_[index] -= entry.second;
        staging_keys_.erase(entry.first);
        queue_task(entry.first);
        return true;
      });
    }
  }

  // Assigns the task or fetches its inputs. Returns whether it still waits for those.
  bool advance_task(Key task, const WorkerEntry& worker) {
    const Job* job = find_job_if_ready(task);
    if (!job) return false;
    if (!has_space(*job, get_index(task), worker) && staging_tasks_[worker.index].size() == 1)
      evict_replicas(task, worker);
    return has_space(*job, get_index(task), worker) &&
           commands_.assign_task(task, worker.index) == Refusal::kMissingInput &&
           std::ranges::all_of(job->get_inputs(get_index(task)),
                               [&](ObjectIndex input) { return fetch_object(*job, input, worker); });
  }

  bool has_space(const Job& job, TaskIndex task, const WorkerEntry& worker) const {
    uint64_t bytes = get_reservation_bytes(job, task, worker);
    for (const ObjectIndex input : job.get_inputs(task)) {
      if (!worker.replicas.contains(job.get_key(input))) bytes += job.get_size(input);
    }
    return bytes <= core_.estimate_free_bytes(worker);
  }

  // Returns whether `worker` has or is receiving `object` afterwards.
  bool fetch_object(const Job& job, ObjectIndex object, const WorkerEntry& worker) {
    const Key key = job.get_key(object);
    const Download* download = worker.find_download(key);
    if (worker.has_present_replica(key) || (download && download->source != kNone)) return true;
    if (job.objects[object].present_count == 0)
      return commands_.start_fetch(key, worker.index, kStoreSource, /*is_durable=*/false);
    const WorkerIndex source = std::ranges::min(job.objects[object].holders, {}, [&](WorkerIndex index) {
      const WorkerEntry& holder = core_.get_worker(index);
      return std::pair(!core_.can_download(key, worker, holder), holder.outgoing.active_bytes);
    });
    return commands_.start_fetch(key, worker.index, source, /*is_durable=*/false);
  }

  // Evicts what the core allows, except the inputs of `task`.
  void evict_replicas(Key task, const WorkerEntry& worker) {
    const auto inputs = core_.get_job(task).get_inputs(get_index(task));
    for (const Key key : worker.list_replicas()) {
      if (get_job_id(key) != get_job_id(task) || std::ranges::count(inputs, get_index(key)) == 0) {
        commands_.evict_replica(key, worker.index);
      }
    }
  }

  Commands commands_;
  const CoreView core_;
  absl::btree_set<std::pair<Key, Key>> ready_tasks_;  // The job and the rank, and the task.
  // By worker: the tasks that wait for their inputs there, with their slot counts.
  std::vector<std::vector<std::pair<Key, uint32_t>>> staging_tasks_;
  std::vector<uint32_t> staging_slot_counts_;
  absl::flat_hash_set<Key> staging_keys_;
  absl::btree_set<WorkerIndex> changed_workers_;
  bool has_changes_ = false;
};

}  // namespace

std::unique_ptr<Policy> make_greedy_policy(const Commands& commands) {
  return std::make_unique<GreedyPolicy>(commands);
}

}  // namespace handoff::simulation
