// What the tasks of a job get although their fingerprints do not cover it, and the versions of its external inputs. A
// results directory records both for each submit; see client/outside_records.h.
#pragma once

#include <string>
#include <string_view>

#include "job/graph_data.h"
#include "protocol/client.pb.h"

namespace handoff {

// Returns the SpellingRecord::key for the variables that `column` gives to the tasks of `task_template`.
std::string make_spelling_key(const GraphData& data, const TaskTemplate& task_template, std::string_view column);

// Sets `data->spellings`. Appends only the strings that are their keys.
void add_spellings(GraphData* data);

// The state of a graph is a sequence of entries, so that the scheduler can list it in pages.
size_t count_outside_entries(const GraphData& data);
void add_outside_entry(const GraphData& data, size_t index, pb::OutsideState* state);
pb::OutsideState list_outside_state(const GraphData& data);

}  // namespace handoff
