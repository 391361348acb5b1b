#include "protocol/usage.h"

#include <algorithm>

namespace handoff {

void merge_array_usage(const pb::ArrayUsage& other, pb::ArrayUsage* array) {
  array->set_name(other.name());
  array->set_task_count(array->task_count() + other.task_count());
  pb::ResourceRequest& requested = *array->mutable_requested();
  requested.set_cpus(std::max(requested.cpus(), other.requested().cpus()));
  requested.set_memory_bytes(std::max(requested.memory_bytes(), other.requested().memory_bytes()));
  requested.set_disk_bytes(std::max(requested.disk_bytes(), other.requested().disk_bytes()));
  requested.set_timeout_seconds(std::max(requested.timeout_seconds(), other.requested().timeout_seconds()));
  array->set_measured_task_count(array->measured_task_count() + other.measured_task_count());
  array->set_run_seconds(array->run_seconds() + other.run_seconds());
  array->set_max_run_seconds(std::max(array->max_run_seconds(), other.max_run_seconds()));
  array->set_cpu_seconds(array->cpu_seconds() + other.cpu_seconds());
  if (array->run_seconds() > 0) array->set_mean_cpus(array->cpu_seconds() / array->run_seconds());
  array->set_peak_memory_bytes(std::max(array->peak_memory_bytes(), other.peak_memory_bytes()));
  array->set_output_bytes(array->output_bytes() + other.output_bytes());
  array->set_max_output_bytes(std::max(array->max_output_bytes(), other.max_output_bytes()));
}

}  // namespace handoff
