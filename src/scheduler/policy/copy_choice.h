// Prices the loss of a task's outputs and their copies, and chooses the copies that pay.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

// What the outputs of one task need now.
struct CopyChoice {
  std::vector<std::pair<ObjectIndex, WorkerIndex>> copies;
  std::vector<ObjectIndex> stranded_objects;  // All their holders are ending, and no successor has the space.
  bool has_needed_output = false;
  bool should_retry = false;  // A copy is under way, or is due and has no target.
  // After this further cumulative hazard, another copy may pay.
  double next_hazard = std::numeric_limits<double>::infinity();
};

// Sets the task's OutputRisk from its commit. Returns the further cumulative hazard before which no copy pays, which
// spares most tasks a review, or nothing if no output is needed.
std::optional<double> assess_outputs(PolicyState& state, JobState& job, TaskIndex task);
// Chooses at most one further copy for each output. `get_requested_target` returns the worker for which a copy of an
// object is requested and not complete, or kNone.
CopyChoice choose_copies(PolicyState& state, JobState& job, TaskIndex task,
                         absl::FunctionRef<WorkerIndex(Key)> get_requested_target);
// Returns the home of a pending consumer that has no copy of the object, or kNone.
WorkerIndex find_consumer_home(const PolicyState& state, const JobState& job, ObjectIndex object);

// A result that no collector has taken by then may wait for hours.
inline constexpr TimeUs kResultWaitUs = 3 * kSecond;

}  // namespace handoff::policy
