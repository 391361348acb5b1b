#include "scheduler/persistence.h"

#include <google/protobuf/arena.h>

#include "base/status.h"
#include "base/utf8.h"

namespace handoff {
namespace {

// Keeps the start of `list`, within a budget of bytes. A cut inside a character would make the record unparsable.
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

void build_bounded_spec(const Job& job, TaskIndex task, pb::TaskSpec* spec) {
  constexpr size_t kListBytes = 4096;
  google::protobuf::RepeatedField<uint32_t> input_objects;
  job.graph->build_task_spec(task, spec, &input_objects);
  spec->clear_input_labels();
  spec->clear_output_labels();
  for (auto* list : {spec->mutable_arguments(), spec->mutable_environment(), spec->mutable_input_paths(),
                     spec->mutable_output_names()}) {
    truncate_list(list, kListBytes);
  }
}

JobId get_record_job(const pb::JournalRecord& record) {
  switch (record.kind_case()) {
    case pb::JournalRecord::kTask:
      return record.task().job();
    case pb::JournalRecord::kPart:
      return record.part().job();
    case pb::JournalRecord::kPut:
      return record.put().id().job();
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
    case pb::JournalRecord::kJobEnded:
      return record.job_ended().id();
    case pb::JournalRecord::kGraphReleased:
      return record.graph_released();
    default:
      return record.job_removed();
  }
}

// Returns false if `record` contradicts the state.
bool apply_job_record(State& state, const pb::JournalRecord& record) {
  const auto entry = state.jobs.find(get_record_job(record));
  if (entry == state.jobs.end()) return false;
  Ledger& ledger = entry->second->ledger;
  switch (record.kind_case()) {
    case pb::JournalRecord::kTask:
      return record.task().worker() <= state.workers.size() && ledger.apply_task(record.task());
    case pb::JournalRecord::kPart:
      return record.part().worker() <= state.workers.size() && ledger.apply_part(record.part());
    case pb::JournalRecord::kDelivery:
      if (record.delivery().object() >= ledger.objects.size()) return false;
      ledger.objects.get_mutable(record.delivery().object()).delivery =
          static_cast<Delivery>(record.delivery().delivery());
      break;
    case pb::JournalRecord::kTotals:
      ledger.totals = record.totals();
      break;
    case pb::JournalRecord::kError:
      ledger.add_error(record.error().message());
      break;
    case pb::JournalRecord::kEvent:
      ledger.add_event(record.event().event());
      break;
    case pb::JournalRecord::kReport:
      ledger.add_report(record.report().report());
      break;
    case pb::JournalRecord::kJobEnded:
      ledger.final_status = record.job_ended();
      ledger.parts = std::vector<pb::PartRecord>();
      ledger.objects = {};
      break;
    case pb::JournalRecord::kGraphReleased:
      ledger.release_graph();
      break;
    case pb::JournalRecord::kJobRemoved:
      state.jobs.erase(entry);
      break;
    default:
      break;
  }
  return true;
}

absl::Status apply_record(State& state, const pb::JournalRecord& record) {
  if (record.has_cluster()) {
    if (record.cluster().format_version() != kJournalRecordVersion) {
      return absl::FailedPreconditionError(
          fmt::format("the journal has record format_version={}, and this release reads version {}",
                      record.cluster().format_version(), kJournalRecordVersion));
    }
    state.cluster = record.cluster();
  } else if (record.has_worker() && record.worker().index() <= state.workers.size()) {
    const WorkerIndex index = record.worker().index();
    if (index == state.workers.size()) state.workers.push_back(std::make_unique<WorkerEntry>());
    state.get_worker(index).index = index;
    state.get_worker(index).record = record.worker();
  } else if (record.has_job()) {
    auto job = std::make_shared<Job>();
    job->ledger.id = record.job().job();
    job->ledger.token = record.job().token();
    job->ledger.submitted_at_unix_ms = record.job().submitted_at_unix_ms();
    job->ledger.tasks.resize(record.job().task_count());
    job->ledger.objects = ObjectRows(record.job().object_count());
    state.jobs[record.job().job()] = std::move(job);
  } else if (!apply_job_record(state, record)) {
    return absl::DataLossError("a journal record contradicts the earlier ones: " + record.ShortDebugString());
  }
  return absl::OkStatus();
}

// Concatenated batches parse as one, so a snapshot is encoded a few records at a time.
void encode_job(const Job& job, std::string* snapshot) {
  constexpr int kRecordsPerChunk = 1024;
  const Ledger& ledger = job.ledger;
  pb::JournalBatch batch;
  ledger.encode_job(batch.add_records()->mutable_job());
  for (TaskIndex task = 0; task < ledger.tasks.size(); ++task) {
    const TaskRow& row = ledger.tasks[task];
    if (row.state == TaskState::kPending && row.attempt_count == 0) continue;
    const bool has_outputs = !ledger.objects.empty();
    ledger.encode_task(task, job.graph->get_first_output(task), has_outputs ? job.graph->get_output_count(task) : 0,
                       batch.add_records()->mutable_task());
    if (batch.records_size() < kRecordsPerChunk) continue;
    batch.AppendToString(snapshot);
    batch.Clear();
  }
  for (const pb::PartRecord& part : ledger.parts) *batch.add_records()->mutable_part() = part;
  pb::JobTotals* totals = batch.add_records()->mutable_totals();
  *totals = ledger.totals;
  totals->set_job(ledger.id);
  for (const std::string& message : ledger.errors) {
    pb::ErrorRecord* record = batch.add_records()->mutable_error();
    record->set_job(ledger.id);
    record->set_message(message);
  }
  for (const pb::JobEvent& event : ledger.events) {
    pb::EventRecord* record = batch.add_records()->mutable_event();
    record->set_job(ledger.id);
    *record->mutable_event() = event;
  }
  for (const ReportLog* log : {&ledger.failure_reports, &ledger.success_reports}) {
    for (const pb::AttemptReport& report : log->get_reports()) {
      pb::ReportRecord* record = batch.add_records()->mutable_report();
      record->set_job(ledger.id);
      *record->mutable_report() = report;
    }
  }
  if (ledger.final_status) *batch.add_records()->mutable_job_ended() = *ledger.final_status;
  batch.AppendToString(snapshot);
}

}  // namespace

void record_cluster(State& state) { *state.outbox.add_record()->mutable_cluster() = state.cluster; }

void record_worker(State& state, const WorkerEntry& worker) {
  *state.outbox.add_record()->mutable_worker() = worker.record;
}

void record_task(State& state, const Job& job, TaskIndex task, bool with_outputs) {
  job.ledger.encode_task(task, job.graph->get_first_output(task), with_outputs ? job.graph->get_output_count(task) : 0,
                         state.outbox.add_record()->mutable_task());
}

void record_part(State& state, Job& job, uint32_t index, bool with_tasks) {
  const Part& part = job.placement.parts[index];
  pb::PartRecord* record = state.outbox.add_record()->mutable_part();
  record->set_job(job.get_id());
  record->set_index(index);
  record->set_worker(part.worker + 1);
  if (with_tasks) {
    record->mutable_tasks()->Add(part.tasks.begin(), part.tasks.end());
    record->set_peak_bytes(part.peak_bytes);
  }
  HANDOFF_CHECK(job.ledger.apply_part(*record), "part={} task_count={}", index, part.tasks.size());
}

void record_dirty_totals(State& state) {
  for (Job* job : state.live_jobs) {
    if (!std::exchange(job->are_totals_dirty, false)) continue;
    job->ledger.totals.set_job(job->get_id());
    *state.outbox.add_record()->mutable_totals() = job->ledger.totals;
  }
}

void add_job_error(State& state, Job& job, const std::string& message) {
  const size_t previous_count = job.ledger.errors.size();
  job.ledger.add_error(message);
  if (job.ledger.errors.size() == previous_count) return;
  pb::ErrorRecord* record = state.outbox.add_record()->mutable_error();
  record->set_job(job.get_id());
  record->set_message(message);
}

void add_job_event(State& state, Job& job, const char* kind, TaskIndex task, std::string message) {
  pb::EventRecord* record = state.outbox.add_record()->mutable_event();
  record->set_job(job.get_id());
  pb::JobEvent* event = record->mutable_event();
  event->set_time_unix_ms(state.unix_ms);
  event->set_kind(kind);
  if (task != kNone) event->set_task(job.graph->get_task_name(task));
  event->set_message(std::move(message));
  job.ledger.add_event(*event);
}

void add_attempt_report(State& state, Job& job, TaskIndex task, const WorkerEntry& worker,
                        const pb::AttemptExit& exit) {
  pb::ReportRecord* record = state.outbox.add_record()->mutable_report();
  record->set_job(job.get_id());
  pb::AttemptReport* report = record->mutable_report();
  report->set_task_name(job.graph->get_task_name(task));
  report->set_attempt(job.ledger.tasks[task].attempt_count);
  report->set_worker(worker.get_name());
  *report->mutable_exit() = exit;
  if (exit.outcome() != pb::OUTCOME_SUCCEEDED) build_bounded_spec(job, task, report->mutable_spec());
  job.ledger.add_report(*report);
}

absl::Status apply_journal_batch(State& state, std::string_view bytes) {
  google::protobuf::Arena arena;
  auto* batch = google::protobuf::Arena::CreateMessage<pb::JournalBatch>(&arena);
  if (!batch->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return absl::DataLossError(fmt::format("a journal batch of {} bytes does not parse", bytes.size()));
  }
  for (const pb::JournalRecord& record : batch->records()) HANDOFF_RETURN_IF_ERROR(apply_record(state, record));
  return absl::OkStatus();
}

std::function<std::string()> copy_snapshot(State& state) {
  auto header = std::make_shared<pb::JournalBatch>();
  *header->add_records()->mutable_cluster() = state.cluster;
  for (const auto& worker : state.workers) *header->add_records()->mutable_worker() = worker->record;
  auto jobs = std::make_shared<std::vector<std::shared_ptr<const Job>>>();
  for (const auto& [id, job] : state.jobs) {
    jobs->push_back(job->is_live() ? std::make_shared<Job>(Job{.ledger = job->ledger, .graph = job->graph}) : job);
  }
  return [header, jobs] {
    std::string snapshot = header->SerializeAsString();
    for (const auto& job : *jobs) encode_job(*job, &snapshot);
    return snapshot;
  };
}

}  // namespace handoff
