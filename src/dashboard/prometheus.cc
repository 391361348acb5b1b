#include "dashboard/prometheus.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <map>

#include "base/utf8.h"

namespace handoff {
namespace {

std::string format_label(std::string_view name, const std::string& value) {
  return fmt::format("{}=\"{}\"", name,
                     absl::StrReplaceAll(replace_invalid_utf8(value), {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

// Groups values by metric, as the format requires, and sums those with equal labels.
class MetricFamilies {
 public:
  void add_value(std::string_view name, std::string_view help, const std::string& labels, double value) {
    Family& family = families_[name];
    family.help = help;
    family.values[labels] += value;
  }

  std::string format_text() const {
    std::string text;
    const auto output = std::back_inserter(text);
    for (const auto& [name, family] : families_) {
      fmt::format_to(output, "# HELP handoff_{0} {1}\n# TYPE handoff_{0} {2}\n", name, family.help,
                     name.ends_with("_total") ? "counter" : "gauge");
      for (const auto& [labels, value] : family.values) {
        fmt::format_to(output, "handoff_{}{} {}\n", name, labels.empty() ? "" : "{" + labels + "}", value);
      }
    }
    return text;
  }

 private:
  struct Family {
    std::string_view help;
    std::map<std::string, double> values;
  };

  std::map<std::string_view, Family> families_;
};

void add_job(const pb::JobStatus& job, MetricFamilies& families) {
  families.add_value("jobs", "Jobs by state.", format_label("state", job.state()), 1);
  if (!is_live(job)) return;
  // Prometheus reserves the label `job` for the scrape target.
  const std::string labels = fmt::format("job_id=\"{}\",{}", job.id(), format_label("job_name", job.name()));
  const pb::TaskCounts& counts = job.task_counts();
  for (const auto& [state, count] : {std::pair("waiting", counts.waiting()), std::pair("ready", counts.ready()),
                                     std::pair("running", counts.running()), std::pair("finished", counts.finished()),
                                     std::pair("skipped", counts.skipped()), std::pair("failed", counts.failed()),
                                     std::pair("cancelled", counts.cancelled())}) {
    families.add_value("job_tasks", "Tasks by state.", labels + "," + format_label("state", state), count);
  }
  families.add_value("job_reruns_total", "Reruns of finished tasks.", labels, job.rerun_count());
  families.add_value("job_stored_bytes", "Bytes of all replicas.", labels, job.bytes_stored());
  families.add_value("job_written_bytes_total", "Bytes that tasks wrote.", labels, job.bytes_written());
  families.add_value("job_transferred_bytes_total", "Bytes moved between workers.", labels, job.bytes_transferred());
  families.add_value("job_imported_bytes_total", "Bytes imported from URLs.", labels, job.bytes_imported());
  families.add_value("job_exported_bytes_total", "Bytes written to the results URL.", labels, job.bytes_exported());
  families.add_value("job_spilled_bytes_total", "Bytes written to the job's store.", labels, job.bytes_spilled());
  families.add_value("job_store_bytes", "Bytes in the job's store.", labels, job.bytes_in_store());
  families.add_value("job_uncollected_results", "Results that wait for a collector or an export.", labels,
                     job.uncollected_result_count());
}

void add_worker(const pb::WorkerStatus& worker, MetricFamilies& families) {
  families.add_value("workers", "Workers by state.", format_label("state", worker.state()), 1);
  const std::string labels = format_label("worker", worker.name());
  families.add_value("worker_stored_bytes", "Bytes on disk.", labels, worker.bytes_stored());
  families.add_value("worker_disk_limit_bytes", "Usable disk space.", labels, worker.disk_limit_bytes());
  families.add_value("worker_attempts", "Assigned attempts.", labels, worker.attempt_count());
  // A counter that falls to 0 and returns would count as an increase.
  if (worker.is_heartbeat_awaited()) return;
  families.add_value("worker_sent_bytes_total", "Object bytes sent.", labels, worker.bytes_sent());
  families.add_value("worker_received_bytes_total", "Object bytes received.", labels, worker.bytes_received());
  families.add_value("worker_orphans_total", "Unlisted files found by disk scans.", labels, worker.orphan_count());
}

void add_scheduler(const pb::SchedulerStatus& member, MetricFamilies& families) {
  const std::string labels = format_label("address", member.address());
  for (const char* state : {"leader", "follower", "catching-up", "unreachable"}) {
    families.add_value("scheduler_state", "1 for the state of each member of the group.",
                       labels + "," + format_label("state", state), member.state() == state);
  }
  families.add_value("scheduler_journal_position", "Records that the member has synced.", labels,
                     member.journal_position());
}

}  // namespace

std::string format_prometheus_metrics(const Sample& sample) {
  MetricFamilies families;
  for (const Metric& metric : sample.metrics) families.add_value(metric.name, metric.help, "", metric.value);
  for (const pb::JobStatus& job : sample.jobs) add_job(job, families);
  for (const pb::WorkerStatus& worker : sample.workers) add_worker(worker, families);
  for (const pb::SchedulerStatus& member : sample.schedulers) add_scheduler(member, families);
  return families.format_text();
}

}  // namespace handoff
