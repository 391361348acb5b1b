// Finds the tasks that depend on a changed external file: one that a cell of the sheet names by its absolute path.
#pragma once

#include <string_view>
#include <vector>

#include "client/manifest.h"
#include "job/job_graph.h"

namespace handoff {

struct ExternalChange {
  uint64_t revision = 0;  // As in ExternalFileState. UINT64_MAX if the manifest does not have the change yet.
  std::string_view column;
  std::string_view path;
};

class ExternalChanges {
 public:
  // Leaves out the columns that `choices` ignores by name. `graph` and `manifest` must outlive the object.
  ExternalChanges(const JobGraph& graph, const Manifest& manifest, const VariableChoices& choices);

  // Returns the latest change of a file of `task` or of an ancestor, or null unless it followed the submit of the job
  // with `token`.
  const ExternalChange* find_change(TaskIndex task, uint64_t token) const;

 private:
  const Manifest& manifest_;
  std::vector<ExternalChange> latest_changes_;  // By task. Empty if no file has ever changed.
};

}  // namespace handoff
