// A worker may have seen records that this journal lacks. Then either the journal is an outdated copy, or the worker
// has joined one. Only the operator can tell which, so the journal is marked, and does not start until it is confirmed.
#pragma once

#include <optional>
#include <string>

#include "protocol/worker.pb.h"
#include "scheduler/core/state.h"

namespace handoff {

// Returns what the worker has seen and this journal lacks, if anything.
std::optional<std::string> find_journal_conflict(const State& state, const pb::Hello& hello);
// Whether the operator has confirmed this journal since the worker's last session, so that a conflict is the worker's.
bool is_confirmed_against(const State& state, const pb::Hello& hello);
// Marks the journal and stops the scheduler.
void record_journal_conflict(State& state, const pb::Hello& hello, const std::string& evidence);
// At the start. Returns an error if the journal has a mark, unless SchedulerOptions::confirmation_code clears it.
absl::Status resolve_journal_conflict(State& state);

}  // namespace handoff
