#include "scheduler/policy/import_pacer.h"

#include "protocol/imports.h"

namespace handoff::policy {
namespace {

constexpr uint64_t kWaveCount = 2;
// The others are being synced or reported, which takes longer than the download of a small object.
constexpr uint32_t kMaxAssignedImportCount = 4 * kMaxRunningImportCount;

// Returns the pending reader of the import `task` that is first in the serial order, or kNone.
TaskIndex find_first_reader(PolicyState& state, const Job& job, TaskIndex task) {
  const std::span<const TaskIndex> readers = job.graph->get_consumers(job.graph->get_first_output(task));
  state.commands.count_lookups(readers.size());
  TaskIndex first_reader = kNone;
  for (const TaskIndex reader : readers) {
    if (job.get_row(reader).state != TaskState::kPending) continue;
    if (first_reader == kNone || job.get_rank(reader) < job.get_rank(first_reader)) first_reader = reader;
  }
  return first_reader;
}

bool is_hot_import(const Job& job, TaskIndex task) {
  return job.plan->is_hot_object[job.graph->get_first_output(task)];
}

// The tasks of other jobs do not count, because jobs take turns for the slots.
uint64_t count_queued_slots(const PolicyState& state, const JobState& job, const WorkerEntry& worker) {
  const auto& queues = state.workers[worker.index].queues;
  uint64_t slot_count = 0;
  for (auto entry = queues.lower_bound({job.negated_priority, job.job.get_id(), 0});
       entry != queues.end() && std::get<1>(entry->first) == job.job.get_id(); ++entry) {
    const auto& [runnable, fetching] = entry->second;
    const TaskIndex head = job.model.get_task(*(runnable.empty() ? fetching : runnable).begin());
    slot_count += (runnable.size() + fetching.size()) * job.tasks[head].slot_count;
  }
  return slot_count;
}

}  // namespace

std::vector<ImportPacer::Reader>& ImportPacer::get_waiting_readers(WorkerIndex worker) {
  if (worker >= readers_.size()) readers_.resize(worker + 1);
  std::erase_if(readers_[worker], [&](const Reader& reader) {
    const JobState* job = state_.find_job(get_job_id(reader.task));
    return job == nullptr || job->job.get_row(get_index(reader.task)).state != TaskState::kPending;
  });
  return readers_[worker];
}

bool ImportPacer::should_start_import(const JobState& job, TaskIndex task, const WorkerEntry& worker) {
  const auto is_import = [](const auto& entry) { return entry.second.slot_count == 0; };
  if (std::ranges::count_if(worker.attempts, is_import) >= kMaxAssignedImportCount) return false;
  if (is_hot_import(job.job, task)) return true;
  const TaskIndex own_reader = find_first_reader(state_, job.job, task);
  uint64_t waiting_slots = 0;
  uint32_t first_rank = kNone;
  for (const Reader& reader : get_waiting_readers(worker.index)) {
    if (get_job_id(reader.task) != job.job.get_id()) continue;
    if (get_index(reader.task) == own_reader) return true;
    waiting_slots += reader.slot_count;
    first_rank = std::min(first_rank, job.job.get_rank(get_index(reader.task)));
  }
  // The first of the waiting readers may descend from this import, and then the others would never make room.
  if (first_rank != kNone && job.job.get_rank(task) < first_rank) return true;
  // Queued tasks count only against a claim. The readers of its own imports may be more urgent than they are.
  const bool is_claim = job.tasks[task].home != worker.index;
  const uint64_t queued_slots = is_claim ? count_queued_slots(state_, job, worker) : 0;
  return std::min(worker.used_slots, worker.cpus) + std::max(waiting_slots, queued_slots) < kWaveCount * worker.cpus;
}

void ImportPacer::record_import(const JobState& job, TaskIndex task, const WorkerEntry& worker) {
  const TaskIndex reader = is_hot_import(job.job, task) ? kNone : find_first_reader(state_, job.job, task);
  if (reader == kNone) return;
  std::vector<Reader>& readers = get_waiting_readers(worker.index);
  const Key key = job.job.get_key(reader);
  if (std::ranges::count(readers, key, &Reader::task) > 0) return;
  const uint64_t reader_count = job.job.graph->get_consumers(job.job.graph->get_first_output(task)).size();
  const uint64_t slot_count = reader_count * worker.count_slots(job.job.get_demand(reader));
  readers.push_back({key, static_cast<uint32_t>(std::min<uint64_t>(slot_count, worker.cpus))});
}

}  // namespace handoff::policy
