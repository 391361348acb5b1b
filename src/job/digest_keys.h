// The keys under which a manifest records what a rerun of a task must reproduce.
#pragma once

#include <optional>

#include "job/job_graph.h"

namespace handoff {

// The key of the digest that says which of the task's outputs are present. Only a task with optional outputs has one.
inline uint64_t make_presence_fingerprint(uint64_t fingerprint) { return mix_bits(fingerprint + 2); }

// With rerun=equivalent the bytes of a rerun may differ, but not the set of its present outputs.
inline bool must_reproduce_only_presence(const JobGraph& graph, TaskIndex task) {
  return graph.get_settings(task).rerun == RerunMode::kEquivalent && graph.has_optional_outputs(task);
}

// Returns the key of the digest that JobGraph::get_expected_digest refers to, or nothing if any outputs of a rerun are
// acceptable.
inline std::optional<uint64_t> find_digest_key(const JobGraph& graph, TaskIndex task) {
  const TaskSettings& settings = graph.get_settings(task);
  if (must_reproduce_only_presence(graph, task)) return make_presence_fingerprint(graph.get_fingerprint(task));
  if (settings.is_upload || settings.rerun == RerunMode::kEquivalent) return std::nullopt;
  return graph.get_fingerprint(task);
}

}  // namespace handoff
