// Digests of the parts of each submitted task, by which a resume names what has changed a fingerprint. No result
// is lost without them, so they are not synced, and damaged lines are ignored. docs/formats.md describes the file.
#pragma once

#include <string>
#include <vector>

#include "client/manifest.h"
#include "job/job_graph.h"

namespace handoff {

// Returns the text to append for the tasks that `graph` runs. With `has_new_declarations`, it also has the kept ones
// with external inputs, which they may have declared since their last run.
std::string format_definitions(const JobGraph& graph, bool has_new_declarations);

// For each task that `is_kept` does not mark, compares the command, `env` and columns with those of its last run
// that `text` and `manifest` record. Returns phrases such as "column note is new", for the tasks that have any.
std::map<TaskIndex, std::vector<std::string>> list_definition_changes(const JobGraph& graph,
                                                                      const std::vector<bool>& is_kept,
                                                                      const Manifest& manifest,
                                                                      const std::string& text);

}  // namespace handoff
