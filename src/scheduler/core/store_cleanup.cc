#include "scheduler/core/store_cleanup.h"

#include "scheduler/core/journal.h"
#include "scheduler/core/storage_orders.h"

namespace handoff {
namespace {

// The token is random. Another cluster that shares the store has jobs with the same ids.
std::string make_prefix(const std::string& store_url, const std::string& token) { return store_url + "/" + token; }

std::string get_prefix(const std::string& url) { return url.substr(0, url.rfind('/')); }

void record_prefix(State& state, JobId job, const std::string& url, bool is_deleted, uint64_t results_epoch = 0) {
  commit_record(state, [&](pb::JournalRecord& record) {
    record.mutable_store_prefix()->set_job(job);
    record.mutable_store_prefix()->set_url(url);
    record.mutable_store_prefix()->set_is_deleted(is_deleted);
    record.mutable_store_prefix()->set_results_epoch(results_epoch);
  });
}

std::string get_results_url(const std::string& prefix) { return prefix.substr(0, prefix.rfind('#')); }

// Returns 0 for a prefix in a store. Jobs share an entry if a results URL is deleted and so repeats an epoch.
uint64_t get_results_epoch(const State& state, const std::string& prefix, const StoreDeletes& deletes) {
  return state.storage.prefixes.at({*deletes.ended_jobs.rbegin(), prefix});
}

// Each receipt answers one order. Any other order may have left an upload that no record names.
bool may_have_unfinished_export(const Job& job) {
  return job.totals.export_sequence() > 0 &&
         std::cmp_greater(job.totals.export_sequence(),
                          std::ranges::count_if(job.journaled.tasks, &TaskRow::has_receipt));
}

// A request that starts an S3 upload may take effect until its signature expires, so the uploads are aborted again at
// doubling intervals until then. Returns whether another order is due.
bool schedule_repeat(const State& state, const std::string& prefix, StoreDeletes& deletes) {
  constexpr TimeUs kSignatureLifetimeUs = 900 * kSecond;
  constexpr TimeUs kMinIntervalUs = 5 * kSecond;
  if (get_results_epoch(state, prefix, deletes) == 0 || !prefix.starts_with("s3://")) return false;
  if (!deletes.first_done_at) deletes.first_done_at = state.now;
  const TimeUs elapsed_us = state.now - *deletes.first_done_at;
  deletes.failures.retry_at = state.now + std::max(elapsed_us, kMinIntervalUs);
  return elapsed_us < kSignatureLifetimeUs;
}

StoreDeletes& edit_deletes(State& state, const std::string& prefix) {
  state.storage.due_deletes.insert(prefix);
  return state.storage.deletes[prefix];
}

// The orders that an earlier owner has caused did not see what `job` wrote.
void add_ended_job(State& state, const std::string& prefix, JobId job) {
  StoreDeletes& deletes = edit_deletes(state, prefix);
  if (!deletes.ended_jobs.insert(job).second || deletes.ended_jobs.size() == 1) return;
  deletes.has_new_writer = true;
  deletes.failures = {};
  deletes.first_done_at.reset();
}

// After a restart of the scheduler, any worker that has not reported yet may be writing.
bool may_have_writer(const State& state, const std::string& prefix) {
  return state.is_in_grace_period() || state.storage.write_counts.contains(prefix);
}

// Each retry goes to another worker, in case the fault is that of one.
WorkerEntry* choose_deleting_worker(State& state) {
  const size_t start = mix_bits(++state.target_choice_count) >> 1;
  for (size_t step = 0; step < state.live_workers.size(); ++step) {
    WorkerEntry& worker = state.get_worker(state.live_workers[(start + step) % state.live_workers.size()]);
    if (worker.session == SessionState::kActive && state.is_responsive(worker)) return &worker;
  }
  return nullptr;
}

void send_delete(State& state, const std::string& prefix, StoreDeletes& deletes, WorkerEntry& worker) {
  constexpr size_t kMaxUrlCount = 1000;
  deletes.order_id = add_storage_order(state, worker, {.kind = StorageKind::kDelete, .url = prefix});
  deletes.ordered_url_count = !deletes.ended_jobs.empty() ? 0 : std::min(deletes.urls.size(), kMaxUrlCount);
  deletes.has_new_writer = false;
  pb::DeleteStored& message = *state.outbox.add_message(worker)->mutable_delete_stored();
  message.set_order_id(deletes.order_id);
  if (!deletes.ended_jobs.empty()) {
    message.set_results_epoch(get_results_epoch(state, prefix, deletes));
    message.results_epoch() == 0 ? message.set_prefix_url(prefix) : message.set_results_url(get_results_url(prefix));
  }
  for (const std::string& url : deletes.urls | std::views::take(deletes.ordered_url_count)) message.add_urls(url);
}

}  // namespace

std::string begin_store_write(State& state, Job& job, ObjectIndex object, const WorkerEntry& worker) {
  const std::string prefix = make_prefix(job.graph->get_store_url(), job.journaled.token);
  if (!job.totals.has_store_prefix()) {
    state.change_totals(job).set_has_store_prefix(true);
    record_prefix(state, job.get_id(), prefix, /*is_deleted=*/false);
    record_changed_totals(state);
  }
  ++state.storage.write_counts[prefix];
  // The session epoch is journaled, so order ids may start again with each scheduler process.
  return fmt::format("{}/{}.{}.{}.{}", prefix, object, worker.index, worker.record.session_epoch(),
                     state.storage.next_order_id);
}

void end_store_write(State& state, const std::string& url) {
  const std::string prefix = get_prefix(url);
  if (--state.storage.write_counts.at(prefix) > 0) return;
  state.storage.write_counts.erase(prefix);
  if (state.storage.deletes.contains(prefix)) state.storage.due_deletes.insert(prefix);
}

void delete_store_url(State& state, const std::string& url) {
  edit_deletes(state, get_prefix(url)).urls.push_back(url);
}

void delete_cancelled_copies(State& state, WorkerEntry& worker) {
  for (const std::string& url : std::exchange(worker.storage.cancelled_urls, {})) {
    delete_store_url(state, url);
    end_store_write(state, url);
  }
}

void delete_store_prefixes(State& state, JobId job) {
  if (const Job* ending_job = state.find_live_job(job);
      ending_job != nullptr && may_have_unfinished_export(*ending_job)) {
    const uint64_t epoch = ending_job->graph->get_results_epoch();
    record_prefix(state, job, fmt::format("{}#{}", ending_job->graph->get_results_url(), epoch), /*is_deleted=*/false,
                  epoch);
  }
  for (const std::string& prefix : state.storage.list_prefixes(job)) add_ended_job(state, prefix, job);
}

void repeat_prefix_deletes(State& state, const pb::Hello& hello) {
  for (const pb::JobToken& token : hello.job_tokens()) {
    const auto entry = state.jobs.find(token.job());
    if (entry == state.jobs.end() || entry->second->is_live()) continue;
    const JournaledJob& job = entry->second->journaled;
    if (!job.totals.has_store_prefix()) continue;
    const std::string prefix = make_prefix(job.final_status->store_url(), job.token);
    // A job that has taken over may own it now.
    if (std::ranges::count(state.storage.prefixes | std::views::keys | std::views::values, prefix) == 0) {
      record_prefix(state, job.id, prefix, /*is_deleted=*/false);
      delete_store_prefixes(state, job.id);
    } else if (state.storage.deletes.contains(prefix)) {
      edit_deletes(state, prefix).has_new_writer = true;
    }
  }
}

void restore_store_cleanup(State& state) {
  for (const auto& [job, prefix] : state.storage.prefixes | std::views::keys) {
    if (state.find_live_job(job) == nullptr) add_ended_job(state, prefix, job);
  }
}

void send_store_deletes(State& state) {
  for (const std::string& prefix : std::exchange(state.storage.due_deletes, {})) {
    const auto entry = state.storage.deletes.find(prefix);
    if (entry == state.storage.deletes.end()) continue;
    StoreDeletes& deletes = entry->second;
    if (deletes.order_id != 0 || state.now < deletes.failures.retry_at ||
        (!deletes.ended_jobs.empty() && may_have_writer(state, prefix)))
      continue;
    WorkerEntry* worker = choose_deleting_worker(state);
    if (worker == nullptr) return;
    send_delete(state, prefix, deletes, *worker);
  }
}

void finish_store_delete(State& state, const std::string& prefix, const pb::StorageFinished* answer) {
  StoreDeletes& deletes = edit_deletes(state, prefix);
  deletes.order_id = 0;
  if (answer == nullptr) return;
  if (answer->failure() != pb::StorageFinished::FAILURE_NONE && !deletes.first_done_at)
    return add_failure(state, deletes.failures, answer->message());
  deletes.failures = {};
  deletes.urls.erase(deletes.urls.begin(), deletes.urls.begin() + static_cast<ptrdiff_t>(deletes.ordered_url_count));
  if (deletes.ordered_url_count == 0 && !deletes.has_new_writer) {
    if (schedule_repeat(state, prefix, deletes)) return;
    for (const JobId job : deletes.ended_jobs) record_prefix(state, job, prefix, /*is_deleted=*/true);
    state.storage.deletes.erase(prefix);
  } else if (deletes.urls.empty() && deletes.ended_jobs.empty()) {
    state.storage.deletes.erase(prefix);
  }
}

bool has_untried_store_deletes(const State& state) {
  return std::ranges::any_of(state.storage.deletes, [&](const auto& entry) {
    const auto& [prefix, deletes] = entry;
    return !deletes.ended_jobs.empty() && deletes.failures.count == 0 && !deletes.first_done_at &&
           !may_have_writer(state, prefix);
  });
}

std::vector<std::string> list_store_delete_notes(const State& state, JobId job) {
  std::vector<std::string> notes;
  for (const std::string& prefix : state.storage.list_prefixes(job)) {
    const StoreDeletes& deletes = state.storage.deletes.at(prefix);
    const std::string subject = state.storage.prefixes.at({job, prefix}) == 0
                                    ? prefix
                                    : "the incomplete uploads below " + get_results_url(prefix);
    if (deletes.failures.count > 0) {
      notes.push_back(fmt::format("workers keep trying to delete {}: {}", subject, deletes.failures.message));
    } else if (state.live_workers.empty() && !deletes.first_done_at) {
      notes.push_back(fmt::format("the next worker that joins deletes {}", subject));
    }
  }
  return notes;
}

}  // namespace handoff
