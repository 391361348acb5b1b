#include "job/failure_keys.h"

namespace handoff {

absl::StatusOr<std::shared_ptr<const JobGraph>> remove_failure_keys(const JobGraph& graph) {
  GraphData data = graph.get_data();
  data.job.max_failed_tasks = 0;
  data.hold_on_failure_ms.clear();
  return JobGraph::create(std::move(data));
}

}  // namespace handoff
