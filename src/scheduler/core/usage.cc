#include "scheduler/core/usage.h"

#include "protocol/usage.h"

namespace handoff {

void record_usage(const Job& job, const pb::AttemptFinished& report, TaskRow* row) {
  row->run_time_ms = report.run_time_us() / kMillisecond;
  row->memory_step = job.get_row(report.id().task()).next_memory_step;
  row->cpu_time_us = report.cpu_time_us();
  row->peak_memory_bytes = report.peak_memory_bytes();
  row->output_bytes = 0;
  for (const pb::ObjectContent& output : report.outputs()) row->output_bytes += output.size_bytes();
}

void build_task_usage(const Job& job, TaskIndex task, pb::TaskUsage* usage) {
  const TaskRow& row = job.get_row(task);
  const TaskSettings& settings = job.graph->get_settings(task);
  usage->set_array(job.graph->get_array(settings.array).name);
  usage->set_attempt_count(row.attempt_count);
  // Every command uses CPU time. A row without any is of a task that has not run, or of release 0.2.0.
  usage->set_is_measured(row.cpu_time_us > 0);
  usage->set_run_seconds(row.run_time_ms / 1000.0);
  usage->set_cpu_seconds(to_seconds(static_cast<TimeUs>(row.cpu_time_us)));
  usage->set_peak_memory_bytes(row.peak_memory_bytes);
  usage->set_output_bytes(row.output_bytes);
  pb::ResourceRequest& requested = *usage->mutable_requested();
  requested.set_cpus(settings.cpus);
  requested.set_memory_bytes(settings.get_memory_bytes(row.memory_step));
  requested.set_disk_bytes(settings.disk_hint_bytes);
  requested.set_timeout_seconds(static_cast<double>(job.graph->get_timeout_ms(task)) / 1000);
}

void build_usage_record(const Job& job, uint32_t max_array_count, pb::UsageRecord* record) {
  record->set_job(job.get_id());
  std::vector<pb::ArrayUsage*> arrays(job.graph->get_array_count());
  pb::TaskUsage usage;
  for (TaskIndex task = 0; task < job.journaled.tasks.size(); ++task) {
    if (job.is_upload(task)) continue;
    pb::ArrayUsage*& array = arrays[job.graph->get_settings(task).array];
    if (array == nullptr && std::cmp_equal(record->arrays_size(), max_array_count)) continue;
    if (array == nullptr) array = record->add_arrays();
    build_task_usage(job, task, &usage);
    add_task_usage(usage, array);
  }
}

}  // namespace handoff
