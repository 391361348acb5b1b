// Finds the tasks that depend on a changed external file; see job/external_inputs.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "client/manifest.h"
#include "job/job_graph.h"

namespace handoff {

struct ExternalChange {
  uint64_t revision = 0;      // As in ExternalFileState. UINT64_MAX if the manifest does not have the change yet.
  std::string_view variable;  // Equal to `path` for a path in the command.
  std::string_view path;      // Empty if the letter case of the column has changed.
  bool is_column = true;      // Otherwise `variable` is from `env`.
  bool is_directory = false;
  bool is_oversized = false;     // It is not known whether the directory has changed.
  bool has_appeared = false;     // It had no data before. A task may have created it, so that needs a choice too.
  bool is_unresponsive = false;  // See kUnresponsivePath.
  // Tasks often write to a directory or to a path in `env` or the command, so its change needs --ignore-env or
  // --rerun-env.
  bool lacks_choice = false;

  std::string format_text() const;
};

// Returns the name of ExternalChange::variable in --ignore-env and --rerun-env, where a comma separates names.
std::string format_choice_name(std::string_view variable);

struct ExternalRevision {
  uint64_t revision = 0;           // As in ExternalChange.
  bool is_first_delivery = false;  // As in ExternalFileState. The return of a missing result counts as one.
  bool is_job_running = false;     // Its tasks may just have created a path that had no data.

  auto operator<=>(const ExternalRevision&) const = default;
};

// By path, for each external file that has changed.
using ExternalRevisions = absl::flat_hash_map<std::string, ExternalRevision>;

// Returns the changes at any time in `manifest`, and since then, except those of spellings.
ExternalRevisions find_external_revisions(const JobGraph& graph, const Manifest& manifest);
// Returns the changes since `earlier_files`.
ExternalRevisions find_external_revisions(const JobGraph& graph, const std::vector<pb::ExternalFile>& earlier_files);
// Returns those of `missing.paths` that have data now.
ExternalRevisions find_external_revisions(const JobGraph& graph, const MissingFiles& missing);

// Returns those of list_missing_paths that the tasks which `graph` runs name, with these tasks.
MissingFiles find_missing_files(const JobGraph& graph, const Manifest& manifest);

// Returns the external files of `graph` that are the spellings of columns.
std::vector<pb::ExternalFile> list_spellings(const JobGraph& graph);
// Returns those of `spellings` that differ from the ones at the Manifest::external_revision `revision`. Unlike a file,
// a spelling belongs to one job, so those of the jobs in between do not count.
std::map<std::string, ExternalRevision> find_spelling_revisions(const std::vector<pb::ExternalFile>& spellings,
                                                                const Manifest& manifest, uint64_t revision);

class ExternalChanges {
 public:
  // Leaves out the variables that `choices` ignores by name. `graph` must outlive the object. Unless `fingerprints` is
  // empty, only the paths of the tasks with those count.
  ExternalChanges(const JobGraph& graph, const ExternalRevisions& revisions, const VariableChoices& choices,
                  const std::filesystem::path& results_directory, const std::set<uint64_t>& fingerprints = {});

  // Returns the latest change of a file of `task` or of an ancestor, or null unless it follows `revision`.
  const ExternalChange* find_change(TaskIndex task, uint64_t revision) const;

 private:
  std::vector<ExternalChange> latest_changes_;  // By task. Empty if no file has changed.
};

}  // namespace handoff
