// Every legal change of a task's state and of a replica's state. Any other change is a bug, and aborts.
#pragma once

#include <algorithm>
#include <utility>

#include "scheduler/core/worker_entry.h"

namespace handoff {

inline constexpr std::pair<TaskState, TaskState> kTaskTransitions[] = {
    {TaskState::kPending, TaskState::kAssigned},  // An attempt is sent to a worker.
    {TaskState::kPending, TaskState::kDone},      // It is skipped or adopted, or its rerun is no longer needed.
    {TaskState::kPending, TaskState::kFailed},    // An input cannot be made, or the task fits on no disk.
    {TaskState::kAssigned, TaskState::kPending},  // The attempt failed, was retracted or revoked, or was lost.
    {TaskState::kAssigned, TaskState::kSaving},   // It committed outputs that are unsynced or irreplaceable.
    {TaskState::kAssigned, TaskState::kDone},     // It committed.
    {TaskState::kAssigned, TaskState::kFailed},   // It was the last one allowed.
    {TaskState::kSaving, TaskState::kDone},       // Each needed output has its durable copies.
    {TaskState::kSaving, TaskState::kPending},    // An output was lost, or an input changed, before that.
    {TaskState::kDone, TaskState::kPending},      // A needed output is lost, or an input changed.
    {TaskState::kDone, TaskState::kSaving},       // An input file is lost, and its submitter is attached.
    {TaskState::kDone, TaskState::kFailed},       // An input changed, and the task cannot rerun.
};

inline constexpr std::pair<ReplicaState, ReplicaState> kReplicaTransitions[] = {
    {ReplicaState::kAbsent, ReplicaState::kIncoming},   // A download starts.
    {ReplicaState::kAbsent, ReplicaState::kCache},      // A connecting worker reports it.
    {ReplicaState::kAbsent, ReplicaState::kSyncing},    // An attempt commits it before its sync.
    {ReplicaState::kAbsent, ReplicaState::kDurable},    // An attempt commits it, or a connecting worker reports it.
    {ReplicaState::kIncoming, ReplicaState::kCache},    // The download is verified.
    {ReplicaState::kIncoming, ReplicaState::kDurable},  // The download is verified and synced.
    {ReplicaState::kCache, ReplicaState::kSyncing},     // The object lacks a durable copy.
    {ReplicaState::kCache, ReplicaState::kDurable},     // A connecting worker reports it as synced.
    {ReplicaState::kSyncing, ReplicaState::kDurable},   // It is synced and verified.
    {ReplicaState::kSyncing, ReplicaState::kCache},     // The connection broke.
    {ReplicaState::kDurable, ReplicaState::kCache},     // A worker restarted on an earlier copy of its directory.
};

inline bool is_legal_transition(TaskState from, TaskState to) {
  return from == to || std::ranges::count(kTaskTransitions, std::pair(from, to)) > 0;
}

// A replica may be lost or deleted in any state.
inline bool is_legal_transition(ReplicaState from, ReplicaState to) {
  return from == to || to == ReplicaState::kAbsent || std::ranges::count(kReplicaTransitions, std::pair(from, to)) > 0;
}

}  // namespace handoff
