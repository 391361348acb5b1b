#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cli/commands.h"
#include "cli/printer.h"
#include "client/scheduler_client.h"

namespace handoff {
namespace {

constexpr uint64_t kDefaultTableRowLimit = 1000;
constexpr uint64_t kMaxPageRows = 10000;

std::vector<Column> get_columns(Listing listing) {
  switch (listing) {
    case Listing::kJobs:
      return {{"ID", "id"},
              {"NAME", "name"},
              {"STATE", "state"},
              {"FINISHED", "task_counts.finished"},
              {"RUNNING", "task_counts.running"},
              {"FAILED", "task_counts.failed"},
              {"PRIORITY", "priority"},
              {"SUBMITTED", "submitted_at_unix_ms"},
              {"ELAPSED", "elapsed_seconds"}};
    case Listing::kWorkers:
      return {{"NAME", "name"},           {"STATE", "state"},
              {"CPUS", "cpus"},           {"TASKS", "attempt_count"},
              {"STORED", "bytes_stored"}, {"LIMIT", "disk_limit_bytes"},
              {"SENT", "bytes_sent"},     {"RECEIVED", "bytes_received"},
              {"ADDRESS", "address"},     {"ZONE", "zone"}};
    case Listing::kTasks:
      return {{"NAME", "name"},          {"STATE", "state"},   {"ATTEMPTS", "attempt_count"},
              {"RERUNS", "rerun_count"}, {"WORKER", "worker"}, {"RUN TIME", "run_seconds"}};
    case Listing::kObjects:
      return {{"NAME", "name"},
              {"STATE", "state"},
              {"SIZE", "size_bytes"},
              {"HOLDERS", "holders"},
              {"REFERENCES", "reference_count"},
              {"NEEDED BY", "needed_by"}};
    case Listing::kEvents:
      break;
  }
  return {{"TIME", "time_unix_ms"}, {"KIND", "kind"}, {"TASK", "task"}, {"MESSAGE", "message"}};
}

// Filters and pages a list that the scheduler returns whole. Returns the next offset, or 0 after the last row.
template <typename Row>
uint64_t select_rows(google::protobuf::RepeatedPtrField<Row>* rows, const ListArguments& arguments, uint64_t limit) {
  google::protobuf::RepeatedPtrField<Row> all_rows;
  all_rows.Swap(rows);
  for (uint64_t index = arguments.offset; std::cmp_less(index, all_rows.size()); ++index) {
    Row& row = all_rows[static_cast<int>(index)];
    if (!row.name().starts_with(arguments.name_prefix)) continue;
    if (!arguments.state.empty() && row.state() != arguments.state) continue;
    if (std::cmp_equal(rows->size(), limit)) return index;
    rows->Add(std::move(row));
  }
  return 0;
}

MessageList list_rows(const pb::ClientReply& reply) {
  MessageList rows;
  for (const MessageList& list :
       {list_messages(reply.jobs()), list_messages(reply.workers()), list_messages(reply.tasks()),
        list_messages(reply.objects()), list_messages(reply.events())}) {
    rows.insert(rows.end(), list.begin(), list.end());
  }
  return rows;
}

// Passes at most `limit` rows to `handle_page`. Returns the offset at which the listing continues, or 0.
absl::StatusOr<uint64_t> fetch_rows(SchedulerClient& client, Listing listing, uint32_t job,
                                    const ListArguments& arguments, uint64_t limit,
                                    absl::FunctionRef<void(const pb::ClientReply&)> handle_page) {
  pb::ClientRequest request;
  if (listing == Listing::kJobs || listing == Listing::kWorkers) {
    if (listing == Listing::kJobs) request.mutable_jobs();
    if (listing == Listing::kWorkers) request.mutable_workers();
    HANDOFF_ASSIGN_OR_RETURN(pb::ClientReply rows, client.call(request));
    const uint64_t next_offset = listing == Listing::kJobs ? select_rows(rows.mutable_jobs(), arguments, limit)
                                                           : select_rows(rows.mutable_workers(), arguments, limit);
    handle_page(rows);
    return next_offset;
  }
  pb::ListRequest& list = *(listing == Listing::kTasks     ? request.mutable_tasks()
                            : listing == Listing::kObjects ? request.mutable_objects()
                                                           : request.mutable_events());
  list.set_job(job);
  list.set_state(arguments.state);
  list.set_name_prefix(arguments.name_prefix);
  list.set_offset(arguments.offset);
  do {
    list.set_limit(std::min(limit, kMaxPageRows));
    HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply page, client.call(request));
    limit -= std::min<uint64_t>(limit, list_rows(page).size());
    handle_page(page);
    list.set_offset(page.next_offset());
  } while (list.offset() != 0 && limit > 0);
  return list.offset();
}

void print_rows(const CommonArguments& common, Listing listing, const pb::ClientReply& reply) {
  const MessageList rows = list_rows(reply);
  std::vector<Column> columns = get_columns(listing);
  if (std::ranges::any_of(reply.objects(), [](const pb::ObjectStatus& object) { return !object.stored_url().empty(); }))
    columns.push_back({"STORED AT", "stored_url"});
  print_output(common.print_json ? format_json(rows) : format_table(rows, columns));
}

std::string format_status(const pb::JobStatus& status) {
  std::vector<Column> fields = {{"Job", "id"},
                                {"Name", "name"},
                                {"State", "state"},
                                {"Submitted", "submitted_at_unix_ms"},
                                {"Elapsed", "elapsed_seconds"},
                                {"Attempts", "attempt_count"},
                                {"Reruns", "rerun_count"},
                                {"Results", "result_count"},
                                {"Delivered", "delivered_result_count"},
                                {"Written", "bytes_written"},
                                {"Transferred", "bytes_transferred"},
                                {"Stored", "bytes_stored"},
                                {"Peak stored", "peak_bytes_stored"}};
  if (status.backup_count() > 0) fields.push_back({"Backups", "backup_count"});
  if (status.straggler_count() > 0) fields.push_back({"Stragglers", "straggler_count"});
  if (status.bytes_imported() > 0) fields.push_back({"Imported", "bytes_imported"});
  if (!status.results_url().empty())
    fields.insert(fields.end(), {{"Results URL", "results_url"}, {"Exported", "bytes_exported"}});
  if (!status.store_url().empty())
    fields.insert(fields.end(),
                  {{"Store URL", "store_url"}, {"Spilled", "bytes_spilled"}, {"In store", "bytes_in_store"}});
  std::string text = format_fields(status, fields);
  const auto select_columns = [&](std::vector<Column> columns) {
    if (status.task_counts().skipped() == 0)
      std::erase_if(columns, [](const Column& column) { return column.field == "skipped"; });
    return columns;
  };
  text += "\n" + format_table({&status.task_counts()}, select_columns({{"WAITING", "waiting"},
                                                                       {"READY", "ready"},
                                                                       {"RUNNING", "running"},
                                                                       {"FINISHED", "finished"},
                                                                       {"SKIPPED", "skipped"},
                                                                       {"FAILED", "failed"},
                                                                       {"CANCELLED", "cancelled"}}));
  if (!status.arrays().empty()) {
    text +=
        "\n" + format_table(list_messages(status.arrays()), select_columns({{"ARRAY", "name"},
                                                                            {"TASKS", "task_count"},
                                                                            {"RUNNING", "running"},
                                                                            {"FINISHED", "finished"},
                                                                            {"SKIPPED", "skipped"},
                                                                            {"FAILED", "failed"},
                                                                            {"MEAN RUN TIME", "mean_run_seconds"}}));
  }
  if (!status.stragglers().empty()) {
    text += "\n" + format_table(list_messages(status.stragglers()), {{"STRAGGLER", "task"},
                                                                     {"WORKER", "worker"},
                                                                     {"RUN TIME", "run_seconds"},
                                                                     {"EXPECTED", "expected_seconds"},
                                                                     {"SPECULATE", "allows_backup"},
                                                                     {"BACKUP ON", "backup_worker"}});
  }
  if (!status.notes().empty() || !status.errors().empty()) text += "\n";
  for (const std::string& note : status.notes()) text += fmt::format("Note: {}\n", note);
  for (const std::string& error : status.errors()) text += fmt::format("Error: {}\n", error);
  return text;
}

}  // namespace

CommandResult run_status_command(const CommonArguments& common, uint32_t job) {
  HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common));
  pb::ClientRequest request;
  request.mutable_status()->set_job(job);
  HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, SchedulerClient(access).call(request));
  print_output(common.print_json ? format_json(reply.job_status()) : format_status(reply.job_status()));
  return kExitSuccess;
}

CommandResult run_list_command(const CommonArguments& common, Listing listing, uint32_t job,
                               const ListArguments& arguments) {
  HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common));
  SchedulerClient client(access);
  const uint64_t limit = arguments.limit.value_or(common.print_json ? 0 : kDefaultTableRowLimit);
  pb::ClientReply table;
  // The JSON of a large job has gigabytes, so it is printed page by page.
  JsonListPrinter json_printer;
  const auto handle_page = [&](const pb::ClientReply& page) {
    common.print_json ? json_printer.print_elements(list_rows(page)) : table.MergeFrom(page);
  };
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t next_offset,
                           fetch_rows(client, listing, job, arguments, limit == 0 ? UINT64_MAX : limit, handle_page));
  common.print_json ? json_printer.finish_list() : print_rows(common, listing, table);
  if (next_offset != 0) print_notice(fmt::format("the listing continues at --offset {}", next_offset));
  return kExitSuccess;
}

CommandResult run_drain_command(const CommonArguments& common, const std::string& name,
                                std::optional<TimeUs> kill_after_us, bool wait) {
  HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common));
  SchedulerClient client(access);
  pb::ClientRequest request;
  request.mutable_drain_worker()->set_name(name);
  if (kill_after_us) request.mutable_drain_worker()->set_kill_after_ms(*kill_after_us / kMillisecond);
  HANDOFF_ASSIGN_OR_RETURN(pb::ClientReply reply, client.call(request));
  const auto is_gone = [](const pb::WorkerStatus& worker) {
    return worker.state() == "drained" || worker.state() == "lost";
  };
  *request.mutable_drain_worker()->mutable_followed_workers() = reply.draining_workers();
  while (wait && !std::ranges::all_of(reply.workers(), is_gone)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    HANDOFF_ASSIGN_OR_RETURN(reply, client.call_until_answered(request));
  }
  print_rows(common, Listing::kWorkers, reply);
  if (wait && std::ranges::count(reply.workers(), "lost", &pb::WorkerStatus::state) > 0) {
    return absl::AbortedError(
        fmt::format("worker {} was lost before its drain was complete, was stopped with files, or has restarted; its "
                    "directory may hold the only copy of an object",
                    name));
  }
  return kExitSuccess;
}

}  // namespace handoff
