// The core's state for storage outside the cluster. Only StorageState::prefixes is journaled.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "scheduler/core/worker_entry.h"

namespace handoff {

// Failures without a success in between.
struct StorageFailures {
  uint32_t count = 0;
  TimeUs first_at = 0;
  TimeUs retry_at = 0;
  std::string message;  // Of the last one. It names the URL and the cause.
};

// The work of one kind that one worker does for one job.
struct StorageQueue {
  std::deque<uint32_t> waiting_indexes;  // Objects or tasks. JobStorage::writes says which of them still wait here.
  LinkLoad load;                         // Of the orders in progress.
  StorageFailures failures;
};

// A copy or an export that is in progress or in a queue.
struct StorageWrite {
  WorkerIndex worker = kNone;
  uint64_t order_id = 0;  // 0: it waits in the queue of `worker`.
};

struct JobStorage {
  absl::btree_map<std::pair<StorageKind, WorkerIndex>, StorageQueue> queues;
  absl::btree_map<std::pair<StorageKind, uint32_t>, StorageWrite> writes;  // By object or task.
  absl::btree_set<ObjectIndex> spills;    // They go to the store although they have their copies, to free a disk.
  absl::btree_set<ObjectIndex> restores;  // They have only a stored copy, and may need a replica without a consumer.
  // The first worker that has found the object's stored copy missing or different, and when it did.
  absl::btree_map<ObjectIndex, std::pair<WorkerIndex, TimeUs>> loss_reporters;
  std::array<TimeUs, 3> succeeded_at = {};  // The last success of any worker, by StorageKind.
  // By task, until an attempt of it ends in another way than with OUTCOME_STORAGE_UNAVAILABLE.
  absl::btree_map<TaskIndex, StorageFailures> source_outages;
  uint64_t bytes_in_store = 0;
  int64_t serial_peak_bytes = 0;  // The highest that spill_ahead has seen. Spills do not lower it.

  const StorageQueue& get_queue(StorageKind kind, WorkerIndex worker) const {
    static const StorageQueue kEmptyQueue;
    const auto entry = queues.find({kind, worker});
    return entry == queues.end() ? kEmptyQueue : entry->second;
  }
};

// What is to be deleted below one prefix.
struct StoreDeletes {
  std::vector<std::string> urls;
  absl::btree_set<JobId> ended_jobs;  // Its owners. If there is one, the whole prefix goes.
  // Of the DeleteStored in progress: its id, and how many of `urls` it has, which is 0 if it deletes the prefix.
  uint64_t order_id = 0;
  size_t ordered_url_count = 0;
  bool has_new_writer = false;  // A worker that may have written to the prefix has returned during that order.
  StorageFailures failures;
  std::optional<TimeUs> first_done_at;  // Of a results URL, whose order is repeated.
};

struct StorageState {
  // StorePrefixRecord.results_epoch by the owner and the URL. Only apply_record changes it.
  absl::btree_map<std::pair<JobId, std::string>, uint64_t> prefixes;
  absl::btree_map<std::string, uint32_t> write_counts;  // By prefix: the copies that a worker may be writing.
  absl::btree_map<std::string, StoreDeletes> deletes;   // By prefix.
  absl::btree_set<std::string> due_deletes;             // An order for these prefixes may be possible now.
  absl::btree_set<JobId> active_jobs;                   // They have queues or restores.
  absl::btree_set<std::tuple<JobId, StorageKind, WorkerIndex>> due_queues;  // These may be able to advance.
  absl::btree_set<Key> unexported_tasks;                                    // These may need an export.
  absl::btree_set<Key> export_retries;  // These need one, and no worker could start it.
  uint64_t next_order_id = 1;

  std::vector<std::string> list_prefixes(JobId job) const {
    std::vector<std::string> urls;
    for (auto entry = prefixes.lower_bound({job, ""}); entry != prefixes.end() && entry->first.first == job; ++entry)
      urls.push_back(entry->first.second);
    return urls;
  }
};

}  // namespace handoff
