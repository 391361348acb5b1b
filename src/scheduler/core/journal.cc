#include "scheduler/core/journal.h"

#include <absl/strings/numbers.h>
#include <google/protobuf/arena.h>

#include "base/checksum.h"
#include "base/status.h"
#include "base/utf8.h"
#include "protocol/attempt_exit.h"
#include "protocol/journal_batch.h"
#include "protocol/task_spec.h"

namespace handoff {
namespace {

// Keeps the start of `list`, within a budget of bytes.
void truncate_list(google::protobuf::RepeatedPtrField<std::string>* list, size_t max_bytes) {
  constexpr size_t kEntryBytes = 32;
  const int count = list->size();
  int kept_count = 0;
  for (; kept_count < count && max_bytes > kEntryBytes; ++kept_count) {
    std::string& entry = *list->Mutable(kept_count);
    if (entry.size() > max_bytes) entry = replace_invalid_utf8(entry.substr(0, max_bytes)) + "...";
    max_bytes -= std::min(max_bytes, entry.size() + kEntryBytes);
  }
  if (kept_count == count) return;
  list->DeleteSubrange(kept_count, count - kept_count);
  *list->Add() = fmt::format("... and {} more", count - kept_count);
}

void describe_failed_command(const Job& job, TaskIndex task, pb::AttemptReport* report) {
  constexpr size_t kListBytes = 4096;
  pb::TaskSpec* spec = report->mutable_spec();
  google::protobuf::RepeatedField<uint32_t> input_objects;
  build_attempt_spec(job, task, spec, &input_objects);
  InputDigest digest;
  for (const ObjectIndex input : input_objects) digest.add_input(job.get_object_row(input).checksum);
  report->set_input_digest(digest.get_value());
  spec->clear_input_labels();
  spec->clear_output_labels();
  spec->clear_optional_outputs();
  for (auto* list : {spec->mutable_arguments(), spec->mutable_environment(), spec->mutable_input_paths(),
                     spec->mutable_output_names()}) {
    truncate_list(list, kListBytes);
  }
}

JobId get_record_job(const pb::JournalRecord& record) {
  switch (record.kind_case()) {
    case pb::JournalRecord::kTask:
      return record.task().job();
    case pb::JournalRecord::kDelivery:
      return record.delivery().job();
    case pb::JournalRecord::kTotals:
      return record.totals().job();
    case pb::JournalRecord::kError:
      return record.error().job();
    case pb::JournalRecord::kEvent:
      return record.event().job();
    case pb::JournalRecord::kReport:
      return record.report().job();
    case pb::JournalRecord::kUsage:
      return record.usage().job();
    case pb::JournalRecord::kEnvironment:
      return record.environment().job();
    case pb::JournalRecord::kTakeover:
      return record.takeover().job();
    case pb::JournalRecord::kStoredCopy:
      return record.stored_copy().job();
    case pb::JournalRecord::kJobEnded:
      return record.job_ended().id();
    case pb::JournalRecord::kGraphReleased:
      return record.graph_released();
    default:
      return record.job_removed();
  }
}

// The ended job keeps the task rows. A snapshot on another thread may share it, so it is a new object.
void apply_job_end(State& state, std::shared_ptr<Job>& job, const pb::JobStatus& status) {
  auto ended = std::make_shared<Job>(Job{.journaled = std::move(job->journaled), .graph = job->graph});
  ended->journaled.final_status = status;
  job->journaled.objects = std::exchange(ended->journaled.objects, {});
  job->journaled.store_urls = std::exchange(ended->journaled.store_urls, {});
  job->journaled.takeover = std::exchange(ended->journaled.takeover, {});
  job->journaled.adopted_objects = std::exchange(ended->journaled.adopted_objects, {});
  state.live_jobs.erase(status.id());
  state.ended_jobs.push_back(status.id());
  state.retained_task_count += ended->journaled.tasks.size();
  state.free_in_background(std::exchange(job, std::move(ended)));
}

void apply_graph_release(State& state, std::shared_ptr<Job>& job) {
  auto released = std::make_shared<Job>(Job{.journaled = job->journaled});
  state.retained_task_count -= released->journaled.tasks.size();
  released->journaled.release_graph();
  state.free_in_background(std::exchange(job, std::move(released)));
}

// A snapshot lists the cleanup of a results URL, which the end of `held_job` adds later, before the takeover.
void inherit_store_prefixes(State& state, JobId job, JobId held_job) {
  for (const std::string& url : state.storage.list_prefixes(held_job)) {
    if (state.storage.prefixes.at({held_job, url}) != 0) continue;
    state.storage.prefixes.erase({held_job, url});
    state.storage.prefixes[{job, url}] = 0;
  }
}

// Release 0.6.0 could write the cleanup of a results URL to a snapshot without its `results_epoch`. A prefix in a store
// ends with a token, and so never with `#` and a number.
uint64_t get_results_epoch(const pb::StorePrefixRecord& record) {
  const size_t separator_index = record.url().rfind('#');
  uint64_t epoch = 0;
  const bool has_epoch =
      separator_index != std::string::npos && absl::SimpleAtoi(record.url().substr(separator_index + 1), &epoch);
  return has_epoch ? epoch : record.results_epoch();
}

void apply_store_prefix(State& state, const pb::StorePrefixRecord& record) {
  if (record.is_deleted()) {
    state.storage.prefixes.erase({record.job(), record.url()});
  } else {
    state.storage.prefixes[{record.job(), record.url()}] = get_results_epoch(record);
  }
}

bool apply_job_record(State& state, const pb::JournalRecord& record) {
  const auto entry = state.jobs.find(get_record_job(record));
  if (entry == state.jobs.end()) return false;
  JournaledJob& job = entry->second->journaled;
  switch (record.kind_case()) {
    case pb::JournalRecord::kTask:
      return std::max({record.task().worker(), record.task().committed_worker(), record.task().backup_worker()}) <=
                 state.workers.size() &&
             job.apply_task(record.task());
    case pb::JournalRecord::kDelivery:
      if (record.delivery().object() >= job.objects.size()) return false;
      job.objects.get_mutable(record.delivery().object()).delivery =
          static_cast<Delivery>(record.delivery().delivery());
      return true;
    case pb::JournalRecord::kStoredCopy:
      return job.apply_stored_copy(record.stored_copy());
    case pb::JournalRecord::kTotals:
      job.totals = record.totals();
      return true;
    case pb::JournalRecord::kEnvironment:
      job.environment = record.environment().digests();
      return true;
    case pb::JournalRecord::kTakeover:
      job.takeover = record.takeover();
      inherit_store_prefixes(state, job.id, job.takeover.held_job());
      job.adopted_objects = {job.takeover.objects().begin(), job.takeover.objects().end()};
      return job.takeover.objects_size() == job.takeover.held_objects_size() &&
             std::ranges::all_of(job.takeover.objects(),
                                 [&](ObjectIndex object) { return object < job.objects.size(); });
    case pb::JournalRecord::kError:
      job.add_error(record.error().message());
      return true;
    case pb::JournalRecord::kEvent:
      job.add_event(record.event().event());
      return true;
    case pb::JournalRecord::kReport:
      job.add_report(record.report().report());
      return true;
    case pb::JournalRecord::kUsage:
      apply_graph_release(state, entry->second);
      entry->second->journaled.usage = record.usage();
      return true;
    case pb::JournalRecord::kJobEnded:
      apply_job_end(state, entry->second, record.job_ended());
      return true;
    case pb::JournalRecord::kGraphReleased:
      apply_graph_release(state, entry->second);
      return true;
    case pb::JournalRecord::kJobRemoved:
      state.jobs_by_token.erase(job.token);
      state.removed_jobs.add_job(hash_bytes(job.token).low, job.id);
      state.retained_task_count -= job.tasks.size();
      state.ended_jobs.erase(std::ranges::find(state.ended_jobs, job.id));
      state.jobs.erase(entry);
      return true;
    default:
      return false;
  }
}

bool apply_worker_record(State& state, const pb::WorkerRecord& record) {
  if (record.index() > state.workers.size()) return false;
  if (record.index() == state.workers.size()) state.workers.push_back(std::make_unique<WorkerEntry>());
  state.get_worker(record.index()).index = record.index();
  state.get_worker(record.index()).record = record;
  state.workers_by_id[record.worker_id()] = record.index();
  if (record.location_id() != 0) state.workers_by_location.emplace(record.location_id(), record.index());
  return true;
}

void encode_batch(const pb::JournalBatch& batch, PartHandler handle_part) {
  std::string bytes;
  append_batch(batch, &bytes);
  handle_part(bytes);
}

void encode_removed_jobs(const RemovedJobs::Chunks& chunks, PartHandler handle_part) {
  pb::JournalBatch batch;
  pb::RemovedJobsRecord& record = *batch.add_records()->mutable_removed_jobs();
  for (const auto& chunk : chunks) {
    for (const RemovedJobs::Entry& entry : *chunk) {
      record.add_token_hashes(entry.token_hash);
      record.add_jobs(entry.id);
    }
  }
  encode_batch(batch, handle_part);
}

bool apply_removed_jobs(State& state, const pb::RemovedJobsRecord& record) {
  if (record.token_hashes_size() != record.jobs_size()) return false;
  for (int index = 0; index < record.jobs_size(); ++index)
    state.removed_jobs.add_job(record.token_hashes(index), record.jobs(index));
  return true;
}

// A submit has allocated the tables of `job` on another thread.
void apply_job_start(State& state, const pb::JobRecord& record, std::shared_ptr<Job> job) {
  if (job == nullptr) {
    job = std::make_shared<Job>();
    job->journaled.tasks.resize(record.task_count());
    job->journaled.objects = ObjectRows(record.object_count());
  }
  job->journaled.id = record.job();
  job->journaled.token = record.token();
  job->journaled.submitted_at_unix_ms = record.submitted_at_unix_ms();
  state.jobs_by_token[record.token()] = record.job();
  state.live_jobs[record.job()] = job.get();
  state.jobs[record.job()] = std::move(job);
}

// The only function that changes journaled state, both live and in replay. Returns false if `record` contradicts it.
bool apply_record(State& state, const pb::JournalRecord& record, std::shared_ptr<Job> prepared_job) {
  switch (record.kind_case()) {
    case pb::JournalRecord::kCluster:
      state.cluster = record.cluster();
      return true;
    case pb::JournalRecord::kWorker:
      return apply_worker_record(state, record.worker());
    case pb::JournalRecord::kJob:
      apply_job_start(state, record.job(), std::move(prepared_job));
      return true;
    case pb::JournalRecord::kRemovedJobs:
      return apply_removed_jobs(state, record.removed_jobs());
    case pb::JournalRecord::kStorePrefix:
      apply_store_prefix(state, record.store_prefix());
      return true;
    case pb::JournalRecord::kLog:
      state.logs.add_record(record.log());
      return true;
    case pb::JournalRecord::kPut:   // It takes effect with the record that commits its attempt.
    case pb::JournalRecord::kPart:  // A placement hint of record version 1.
      return true;
    default:
      return apply_job_record(state, record);
  }
}

size_t estimate_row_bytes(const JournaledJob& job) {
  constexpr size_t kTaskRowBytes = 64;
  constexpr size_t kObjectRowBytes = 40;
  return kTaskRowBytes * job.tasks.size() + kObjectRowBytes * job.objects.size();
}

// Concatenated batches parse as one, so a snapshot is encoded a few records at a time.
void encode_job(const Job& job, PartHandler handle_part) {
  constexpr int kRecordsPerChunk = 1024;
  const JournaledJob& journaled = job.journaled;
  pb::JournalBatch batch;
  const auto append_full_chunk = [&] {
    if (batch.records_size() < kRecordsPerChunk) return;
    encode_batch(batch, handle_part);
    batch.Clear();
  };
  journaled.encode_job(batch.add_records()->mutable_job());
  for (TaskIndex task = 0; task < journaled.tasks.size(); ++task) {
    const TaskRow& row = journaled.tasks[task];
    if (row.state == TaskState::kPending && row.attempt_count == 0 && !row.is_skipped()) continue;
    pb::TaskRecord* record = batch.add_records()->mutable_task();
    encode_task_row(journaled.id, task, row, record);
    if (!journaled.objects.empty()) {
      record->set_first_output(job.graph->get_first_output(task));
      for (const ObjectIndex output : job.get_outputs(task)) encode_object_row(journaled.objects[output], record);
    }
    append_full_chunk();
  }
  for (const auto& [object, url] : journaled.store_urls) {
    pb::StoredCopyRecord* record = batch.add_records()->mutable_stored_copy();
    record->set_job(journaled.id);
    record->set_object(object);
    record->set_url(url);
    record->set_is_exported(journaled.objects[object].is_exported);
    append_full_chunk();
  }
  pb::JobTotals* totals = batch.add_records()->mutable_totals();
  *totals = journaled.totals;
  totals->set_job(journaled.id);
  if (!journaled.environment.empty()) {
    pb::EnvironmentRecord* record = batch.add_records()->mutable_environment();
    record->set_job(journaled.id);
    record->set_digests(journaled.environment);
  }
  if (journaled.takeover.job() != 0) *batch.add_records()->mutable_takeover() = journaled.takeover;
  for (const std::string& message : journaled.errors) {
    pb::ErrorRecord* record = batch.add_records()->mutable_error();
    record->set_job(journaled.id);
    record->set_message(message);
  }
  for (const pb::JobEvent& event : journaled.events) {
    pb::EventRecord* record = batch.add_records()->mutable_event();
    record->set_job(journaled.id);
    *record->mutable_event() = event;
  }
  for (const ReportLog* log : {&journaled.failure_reports, &journaled.success_reports}) {
    for (const pb::AttemptReport& report : log->get_reports()) {
      pb::ReportRecord* record = batch.add_records()->mutable_report();
      record->set_job(journaled.id);
      *record->mutable_report() = report;
    }
  }
  if (journaled.final_status) *batch.add_records()->mutable_job_ended() = *journaled.final_status;
  if (journaled.usage.job() != 0) *batch.add_records()->mutable_usage() = journaled.usage;
  encode_batch(batch, handle_part);
}

}  // namespace

void commit_record(State& state, absl::FunctionRef<void(pb::JournalRecord&)> fill_record,
                   std::shared_ptr<Job> prepared_job) {
  pb::JournalRecord& record = *state.outbox.add_record();
  fill_record(record);
  HANDOFF_CHECK(apply_record(state, record, std::move(prepared_job)), "{}", record.ShortDebugString());
}

void update_worker_record(State& state, const WorkerEntry& worker, absl::FunctionRef<void(pb::WorkerRecord&)> edit) {
  commit_record(state, [&](pb::JournalRecord& record) { edit(*record.mutable_worker() = worker.record); });
}

void record_changed_totals(State& state) {
  for (const JobId id : std::exchange(state.worklists.changed_totals, {})) {
    const Job* job = state.find_live_job(id);
    if (job == nullptr) continue;
    commit_record(state, [&](pb::JournalRecord& record) { (*record.mutable_totals() = job->totals).set_job(id); });
  }
}

void add_job_error(State& state, const Job& job, const std::string& message) {
  if (!job.journaled.has_error_capacity()) return;
  commit_record(state, [&](pb::JournalRecord& record) {
    record.mutable_error()->set_job(job.get_id());
    record.mutable_error()->set_message(message);
  });
}

void add_job_event(State& state, const Job& job, const char* kind, TaskIndex task, std::string message) {
  commit_record(state, [&](pb::JournalRecord& record) {
    record.mutable_event()->set_job(job.get_id());
    pb::JobEvent* event = record.mutable_event()->mutable_event();
    event->set_time_unix_ms(state.unix_ms);
    event->set_kind(kind);
    if (task != kNone) event->set_task(job.graph->get_task_name(task));
    event->set_message(std::move(message));
  });
}

void add_attempt_report(State& state, const Job& job, TaskIndex task, const WorkerEntry& worker,
                        const pb::AttemptFinished& finished) {
  const pb::AttemptExit& exit = finished.exit();
  const bool has_full_logs = count_long_log_bytes(exit) > 0;
  if (has_full_logs) {
    commit_record(state, [&](pb::JournalRecord& record) {
      pb::LogRecord& log = *record.mutable_log();
      log.set_job(job.get_id());
      log.set_task_name(job.graph->get_task_name(task));
      log.set_attempt(finished.id().attempt());
      log.set_stdout_log(exit.stdout_tail());
      log.set_stderr_log(exit.stderr_tail());
    });
  }
  commit_record(state, [&](pb::JournalRecord& record) {
    record.mutable_report()->set_job(job.get_id());
    pb::AttemptReport* report = record.mutable_report()->mutable_report();
    report->set_task_name(job.graph->get_task_name(task));
    report->set_attempt(finished.id().attempt());
    report->set_worker(worker.get_name());
    *report->mutable_exit() = exit;
    truncate_logs(report->mutable_exit());
    report->set_has_truncated_logs(has_full_logs || finished.full_log_bytes() > 0);
    report->set_run_seconds(to_seconds(static_cast<TimeUs>(finished.run_time_us())));
    report->set_cpu_seconds(to_seconds(static_cast<TimeUs>(finished.cpu_time_us())));
    report->set_peak_memory_bytes(finished.peak_memory_bytes());
    if (exit.outcome() != pb::OUTCOME_SUCCEEDED) describe_failed_command(job, task, report);
  });
}

absl::Status replay_records(State& state, std::string_view bytes) {
  const auto make_parse_error = [size_bytes = bytes.size()] {
    return absl::DataLossError(fmt::format("a journal batch of {} bytes does not parse", size_bytes));
  };
  alignas(std::max_align_t) char arena_block[16 << 10];
  google::protobuf::Arena arena(arena_block, sizeof(arena_block));
  while (const std::optional<std::string_view> encoded = take_encoded_record(bytes)) {
    arena.Reset();
    pb::JournalRecord& record = *google::protobuf::Arena::CreateMessage<pb::JournalRecord>(&arena);
    if (!record.ParseFromArray(encoded->data(), static_cast<int>(encoded->size()))) return make_parse_error();
    if (const uint32_t version = record.cluster().format_version();
        record.has_cluster() && (version == 0 || version > kJournalRecordVersion)) {
      return absl::FailedPreconditionError(
          fmt::format("the journal has record format_version={}, and this release reads versions 1 to {}", version,
                      kJournalRecordVersion));
    }
    if (!apply_record(state, record, nullptr)) {
      return absl::DataLossError("a journal record contradicts the earlier ones: " + record.ShortDebugString());
    }
  }
  state.outbox.get_effects().background_work.clear();
  return bytes.empty() ? absl::OkStatus() : make_parse_error();
}

SnapshotEncoder copy_snapshot(State& state) {
  auto header = std::make_shared<pb::JournalBatch>();
  *header->add_records()->mutable_cluster() = state.cluster;
  for (const auto& worker : state.workers) *header->add_records()->mutable_worker() = worker->record;
  for (const auto& [key, results_epoch] : state.storage.prefixes) {
    pb::StorePrefixRecord* record = header->add_records()->mutable_store_prefix();
    record->set_job(key.first);
    record->set_url(key.second);
    record->set_results_epoch(results_epoch);
  }
  auto jobs = std::make_shared<std::vector<std::shared_ptr<const Job>>>();
  for (const JobId id : state.ended_jobs) jobs->push_back(state.jobs.at(id));
  for (const Job* job : state.list_live_jobs()) {
    jobs->push_back(std::make_shared<Job>(Job{.journaled = job->journaled, .graph = job->graph}));
  }
  SnapshotEncoder encoder;
  for (const auto& job : *jobs) encoder.expected_bytes += estimate_row_bytes(job->journaled);
  encoder.encode_parts = [header, jobs, removed_jobs = state.removed_jobs.share_entries(),
                          logs = state.logs.get_records()](PartHandler handle_part) {
    encode_batch(*header, handle_part);
    encode_removed_jobs(removed_jobs, handle_part);
    for (const auto& job : *jobs) encode_job(*job, handle_part);
    for (const auto& log : logs) {
      pb::JournalBatch batch;
      *batch.add_records()->mutable_log() = *log;
      encode_batch(batch, handle_part);
    }
  };
  return encoder;
}

}  // namespace handoff
