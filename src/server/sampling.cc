#include "server/sampling.h"

#include <sys/resource.h>

#include <asio/packaged_task.hpp>
#include <asio/post.hpp>

#include "base/file.h"

namespace handoff {
namespace {

std::vector<Metric> collect_metrics(const SchedulerMetrics& scheduler, const EventLoop& loop) {
  std::vector<Metric> metrics;
  const auto add_metric = [&](std::string_view name, std::string_view help, double value) {
    metrics.push_back({name, help, value});
  };
  add_metric("attempts_total", "Attempts assigned, including those that moved before their start.",
             scheduler.attempt_count);
  add_metric("commits_total", "Attempts committed.", scheduler.commit_count);
  add_metric("failed_attempts_total", "Attempts that failed.", scheduler.failed_attempt_count);
  add_metric("reruns_total", "Reruns of finished tasks that committed.", scheduler.rerun_count);
  add_metric("location_updates_total", "Replicas added or removed.", scheduler.location_update_count);
  add_metric("reference_updates_total", "Reference counts changed.", scheduler.reference_update_count);
  add_metric("transfers_total", "Transfers between workers.", scheduler.transfer_count);
  add_metric("evictions_total", "Redundant replicas deleted under disk pressure.", scheduler.eviction_count);
  add_metric("stolen_tasks_total", "Queued tasks moved to another worker.", scheduler.moved_task_count);
  add_metric("lost_workers_total", "Workers that were declared lost, or crashed and restarted before that.",
             scheduler.lost_worker_count + scheduler.crashed_worker_count);
  add_metric("digest_mismatches_total", "Replica digests that differed.", scheduler.digest_mismatch_count);

  const JournalMetrics journal = loop.get_journal().get_metrics();
  add_metric("journal_records_total", "Journal records synced.", journal.record_count);
  add_metric("journal_bytes_total", "Payload bytes of those records.", journal.payload_bytes);
  add_metric("journal_syncs_total", "Group commits.", journal.sync_count);
  add_metric("journal_sync_seconds_total", "Time spent in group commits.", to_seconds(journal.sync_time_us));
  add_metric("journal_snapshots_total", "Snapshots stored.", journal.snapshot_count);

  const EventLoopMetrics& turns = loop.get_metrics();
  add_metric("loop_turns_total", "Turns of the event loop.", turns.turn_count);
  add_metric("loop_messages_total", "Messages from workers and clients.", turns.message_count);
  add_metric("loop_busy_seconds_total", "Time spent in turns.", to_seconds(turns.busy_time_us));
  add_metric("loop_longest_turn_seconds", "The longest turn.", to_seconds(turns.longest_turn_us));
  add_metric("loop_cpu_seconds_total", "CPU time of the loop's thread.", to_seconds(turns.cpu_time_us));
  add_metric("loop_longest_turn_cpu_seconds", "The most CPU time in one turn.", to_seconds(turns.longest_turn_cpu_us));
  add_metric("loop_stalls_total", "Turns longer than 100 ms.", turns.stall_count);

  const PeerChannels& peers = loop.get_peers();
  add_metric("connections", "Open connections of workers and clients.", peers.backlog.get_connection_count());
  add_metric("control_received_bytes_total", "Message bytes received.", peers.io_threads.get_received_bytes());
  add_metric("control_sent_bytes_total", "Message bytes sent.", peers.io_threads.get_sent_bytes());

  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  add_metric("process_cpu_seconds_total", "CPU time of all threads.",
             to_seconds(read_clock_us(CLOCK_PROCESS_CPUTIME_ID)));
  add_metric("process_peak_memory_bytes", "Peak resident set size.", usage.ru_maxrss * 1024.0);
  return metrics;
}

// The bounds keep a sample short, because it is taken on the event loop.
void add_failures(const Scheduler& scheduler, Sample& sample) {
  constexpr size_t kMaxJobCount = 20;
  for (const pb::JobStatus* job : sample.list_displayed_jobs()) {
    if (sample.failures.size() == kMaxJobCount) return;
    std::vector<pb::TaskFailure> failures = scheduler.list_failures(job->id());
    if (!failures.empty()) sample.failures[job->id()] = std::move(failures);
  }
}

Sample take_sample(const Scheduler& scheduler, const EventLoop& loop) {
  Sample sample{.time_us = get_time_us(), .metrics = collect_metrics(scheduler.get_metrics(), loop)};
  pb::ClientRequest request;
  request.mutable_jobs();
  sample.jobs = std::move(*scheduler.answer_query(request).mutable_jobs());
  request.mutable_workers();
  sample.workers = std::move(*scheduler.answer_query(request).mutable_workers());
  add_failures(scheduler, sample);
  return sample;
}

}  // namespace

Dashboard::SampleRequester make_sample_requester(asio::io_context& io_context, const Scheduler& scheduler,
                                                 const EventLoop& loop) {
  return [&] {
    return asio::post(io_context, std::packaged_task<Sample()>([&] { return take_sample(scheduler, loop); }));
  };
}

absl::StatusOr<std::unique_ptr<Dashboard>> start_dashboard(const DashboardOptions& options,
                                                           Dashboard::SampleRequester request_sample) {
  if (options.http_address != "off") return Dashboard::start(options, std::move(request_sample));
  HANDOFF_RETURN_IF_ERROR(remove_recursively(options.state_directory / Dashboard::kUrlFileName));
  return nullptr;
}

}  // namespace handoff
