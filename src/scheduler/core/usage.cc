#include "scheduler/core/usage.h"

namespace handoff {
namespace {

// Every command uses CPU time. A row without any is of a task that has not run, or of release 0.2.0.
bool is_measured(const TaskRow& row) { return row.cpu_time_us > 0; }

class UsageSums {
 public:
  UsageSums(const Job& job, size_t max_array_count)
      : job_(job), max_array_count_(max_array_count), indexes_(job.graph->get_array_count(), kNone) {}

  // Returns false and adds nothing if the task's array would be one too many.
  bool add_task(TaskIndex task) {
    const TaskSettings& settings = job_.graph->get_settings(task);
    if (settings.is_upload) return true;
    uint32_t& index = indexes_[settings.array];
    if (index == kNone && sums_.size() == max_array_count_) return false;
    if (index == kNone) {
      index = sums_.size();
      sums_.push_back({.array = settings.array});
    }
    Sums& sums = sums_[index];
    const TaskRow& row = job_.get_row(task);
    const auto raise_maximum = [](uint64_t& maximum, uint64_t value) { maximum = std::max(maximum, value); };
    ++sums.task_count;
    raise_maximum(sums.requested_cpus, settings.cpus);
    raise_maximum(sums.requested_memory_bytes, settings.get_memory_bytes(row.memory_step));
    raise_maximum(sums.requested_disk_bytes, settings.disk_hint_bytes);
    raise_maximum(sums.timeout_ms, job_.graph->get_timeout_ms(task));
    if (!is_measured(row)) return true;
    ++sums.measured_task_count;
    sums.run_seconds += row.run_time_ms / 1000.0;
    sums.cpu_seconds += to_seconds(static_cast<TimeUs>(row.cpu_time_us));
    sums.output_bytes += row.output_bytes;
    raise_maximum(sums.max_run_time_ms, row.run_time_ms);
    raise_maximum(sums.peak_memory_bytes, row.peak_memory_bytes);
    raise_maximum(sums.max_output_bytes, row.output_bytes);
    return true;
  }

  void append_arrays(google::protobuf::RepeatedPtrField<pb::ArrayUsage>* arrays) const {
    for (const Sums& sums : sums_) {
      pb::ArrayUsage& array = *arrays->Add();
      array.set_name(job_.graph->get_array(sums.array).name);
      array.set_task_count(sums.task_count);
      array.set_measured_task_count(sums.measured_task_count);
      array.set_run_seconds(sums.run_seconds);
      array.set_max_run_seconds(static_cast<double>(sums.max_run_time_ms) / 1000);
      array.set_cpu_seconds(sums.cpu_seconds);
      if (array.run_seconds() > 0) array.set_mean_cpus(array.cpu_seconds() / array.run_seconds());
      array.set_peak_memory_bytes(sums.peak_memory_bytes);
      array.set_output_bytes(sums.output_bytes);
      array.set_max_output_bytes(sums.max_output_bytes);
      pb::ResourceRequest& requested = *array.mutable_requested();
      requested.set_cpus(sums.requested_cpus);
      requested.set_memory_bytes(sums.requested_memory_bytes);
      requested.set_disk_bytes(sums.requested_disk_bytes);
      requested.set_timeout_seconds(static_cast<double>(sums.timeout_ms) / 1000);
    }
  }

 private:
  // As in pb::ArrayUsage, which is several times slower to update.
  struct Sums {
    uint32_t array = 0;
    uint64_t task_count = 0;
    uint64_t measured_task_count = 0;
    double run_seconds = 0;
    uint64_t max_run_time_ms = 0;
    double cpu_seconds = 0;
    uint64_t peak_memory_bytes = 0;
    uint64_t output_bytes = 0;
    uint64_t max_output_bytes = 0;
    uint64_t requested_cpus = 0;
    uint64_t requested_memory_bytes = 0;
    uint64_t requested_disk_bytes = 0;
    uint64_t timeout_ms = 0;
  };

  const Job& job_;
  const size_t max_array_count_;
  std::vector<uint32_t> indexes_;  // Into `sums_`, by array.
  std::vector<Sums> sums_;         // In the order of the arrays' first tasks.
};

}  // namespace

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
  usage->set_is_measured(is_measured(row));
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

TaskIndex sum_usage_page(const Job& job, TaskIndex first_task,
                         google::protobuf::RepeatedPtrField<pb::ArrayUsage>* arrays) {
  // About 50 ms. Each page waits for a turn of the event loop, so a busy scheduler is slow to send many.
  constexpr uint32_t kMaxTaskCount = 1 << 21;
  constexpr size_t kMaxArrayCount = 10'000;
  const TaskIndex end_task = std::min(first_task + kMaxTaskCount, job.graph->get_task_count());
  UsageSums sums(job, kMaxArrayCount);
  TaskIndex task = first_task;
  while (task < end_task && sums.add_task(task)) ++task;
  sums.append_arrays(arrays);
  return task;
}

void build_usage_record(const Job& job, uint32_t max_array_count, pb::UsageRecord* record) {
  record->set_job(job.get_id());
  UsageSums sums(job, max_array_count);
  for (TaskIndex task = 0; task < job.journaled.tasks.size(); ++task) sums.add_task(task);
  sums.append_arrays(record->mutable_arrays());
}

}  // namespace handoff
