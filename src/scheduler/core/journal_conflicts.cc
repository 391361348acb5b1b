#include "scheduler/core/journal_conflicts.h"

#include "protocol/confirmation_code.h"
#include "scheduler/core/journal.h"

namespace handoff {
namespace {

std::string describe_conflict(const pb::ClusterRecord& cluster) {
  return fmt::format(
      "{}. If this directory is the current one, start the scheduler, or every member of the group, with "
      "--confirm-journal {}, which refuses the workers that have joined another copy",
      cluster.outdated_error(), compute_confirmation_code(cluster));
}

}  // namespace

std::optional<std::string> find_journal_conflict(const State& state, const pb::Hello& hello) {
  if (hello.cluster_id() == 0) return std::nullopt;
  const auto known = state.workers_by_id.find(hello.worker_id());
  if (known == state.workers_by_id.end()) return "a session with this cluster that this journal does not have";
  // Records that were added since the restart that followed its last session do not cover what it saw before.
  const uint64_t max_position = state.get_worker(known->second).record.max_journal_position();
  const uint64_t position = max_position != 0 ? max_position : state.outbox.get_position();
  if (hello.journal_position() > position) {
    return fmt::format("journal_position={} where this journal ended at {}", hello.journal_position(), position);
  }
  for (const pb::JobToken& job_token : hello.job_tokens()) {
    if (state.has_other_token(job_token)) return fmt::format("another job {} than this journal", job_token.job());
  }
  // The journal may have passed the worker's position since the mark.
  if (hello.worker_id() == state.cluster.conflicting_worker_id()) return "records that this journal does not have";
  if (hello.confirmation_count() > state.cluster.confirmation_count()) {
    return "a --confirm-journal that this journal does not have";
  }
  return std::nullopt;
}

bool is_confirmed_against(const State& state, const pb::Hello& hello) {
  return hello.confirmation_count() < state.cluster.confirmation_count();
}

void record_journal_conflict(State& state, const pb::Hello& hello, const std::string& evidence) {
  commit_record(state, [&](pb::JournalRecord& record) {
    pb::ClusterRecord& cluster = *record.mutable_cluster() = state.cluster;
    cluster.set_outdated_error(fmt::format(
        "worker {} has seen {}, so --state-directory is an outdated copy, unless that worker has joined one. Nothing "
        "was deleted. Start the scheduler with the current state directory, or start it with an empty one and each "
        "worker with --reset",
        hello.name(), evidence));
    cluster.set_conflicting_worker_id(hello.worker_id());
    cluster.set_conflict_position(state.outbox.get_position());
    // The next confirmation outranks any that this worker has seen on another copy.
    cluster.set_confirmation_count(std::max(cluster.confirmation_count(), hello.confirmation_count()));
  });
  state.outbox.get_effects().fatal_error = describe_conflict(state.cluster);
}

absl::Status resolve_journal_conflict(State& state) {
  if (state.cluster.outdated_error().empty()) return absl::OkStatus();
  if (state.options.confirmation_code != compute_confirmation_code(state.cluster)) {
    return absl::FailedPreconditionError(describe_conflict(state.cluster));
  }
  commit_record(state, [&](pb::JournalRecord& record) {
    pb::ClusterRecord& cluster = *record.mutable_cluster() = state.cluster;
    cluster.clear_outdated_error();
    cluster.set_confirmation_count(cluster.confirmation_count() + 1);
  });
  state.log_line("this journal is confirmed as the current one; the option --confirm-journal is no longer needed");
  return absl::OkStatus();
}

}  // namespace handoff
