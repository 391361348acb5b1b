#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "cli/cli.pb.h"
#include "cli/commands.h"
#include "cli/printer.h"
#include "client/scheduler_client.h"
#include "protocol/usage.h"

namespace handoff {
namespace {

// Adds all pages of the sums by array, or of the tasks, to `usage`. Returns false if only the totals are left.
absl::StatusOr<bool> fetch_pages(SchedulerClient& client, uint32_t job, bool sums_tasks, pb::JobUsage* usage) {
  absl::flat_hash_map<std::string, pb::ArrayUsage*> arrays;
  pb::ClientRequest request;
  request.mutable_usage()->set_job(job);
  request.mutable_usage()->set_sums_tasks(sums_tasks);
  do {
    HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply page, client.call(request));
    if (page.has_only_totals()) {
      print_notice(fmt::format("the tasks of job {} are no longer kept, only the totals of {} arrays", job,
                               page.array_usage_size()));
      usage->Clear();
      *usage->mutable_arrays() = page.array_usage();
      return false;
    }
    for (const pb::ArrayUsage& sums : page.array_usage()) {
      pb::ArrayUsage*& array = arrays[sums.name()];
      if (array == nullptr) array = usage->add_arrays();
      merge_array_usage(sums, array);
    }
    usage->mutable_tasks()->MergeFrom(page.task_usage());
    request.mutable_usage()->set_offset(page.next_offset());
  } while (request.usage().offset() != 0);
  return true;
}

absl::StatusOr<pb::JobUsage> fetch_usage(SchedulerClient& client, uint32_t job, bool includes_tasks) {
  pb::JobUsage usage;
  HANDOFF_ASSIGN_OR_RETURN(const bool has_tasks, fetch_pages(client, job, /*sums_tasks=*/true, &usage));
  if (has_tasks && includes_tasks)
    HANDOFF_RETURN_IF_ERROR(fetch_pages(client, job, /*sums_tasks=*/false, &usage).status());
  return usage;
}

}  // namespace

CommandResult run_usage_command(const CommonArguments& common, uint32_t job) {
  HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common));
  SchedulerClient client(access);
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobUsage usage, fetch_usage(client, job, common.print_json));
  const std::vector<Column> columns = {{"ARRAY", "name"},
                                       {"TASKS", "task_count"},
                                       {"MEASURED", "measured_task_count"},
                                       {"RUN TIME", "run_seconds"},
                                       {"LONGEST", "max_run_seconds"},
                                       {"timeout", "requested.timeout_seconds", /*hides_zero=*/true},
                                       {"CPU TIME", "cpu_seconds"},
                                       {"CPUS USED", "mean_cpus"},
                                       {"cpus", "requested.cpus"},
                                       {"PEAK MEMORY", "peak_memory_bytes", /*hides_zero=*/true},
                                       {"memory", "requested.memory_bytes", /*hides_zero=*/true},
                                       {"OUTPUT", "output_bytes"},
                                       {"LARGEST", "max_output_bytes"},
                                       {"disk", "requested.disk_bytes", /*hides_zero=*/true}};
  print_output(common.print_json ? format_json(usage)
                                 : format_table(list_messages(usage.arrays()), columns) +
                                       "\nThe lowercase columns are what the job requested for one task.\n");
  return kExitSuccess;
}

}  // namespace handoff
