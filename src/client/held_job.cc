#include "client/held_job.h"

#include <absl/container/flat_hash_set.h>

#include "client/job_binding.h"

namespace handoff {
namespace {

absl::StatusOr<bool> shares_result(SchedulerClient& client, JobId job, const JobGraph& graph) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> paths, list_result_paths(client, job));
  const absl::flat_hash_set<std::string_view> path_set(paths.begin(), paths.end());
  return std::ranges::any_of(std::views::iota(0U, graph.get_object_count()), [&](ObjectIndex object) {
    return graph.is_result(object) && path_set.contains(graph.get_object_name(object));
  });
}

}  // namespace

absl::StatusOr<HeldJob> fetch_job_records(SchedulerClient& client, const pb::JobStatus& status) {
  pb::ClientRequest request;
  request.mutable_checks()->set_job(status.id());
  request.mutable_checks()->set_limit(1);
  HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client.call_until_answered(request));
  return HeldJob{status.id(), status.token(), EnvironmentDigests::parse_text(reply.environment())};
}

absl::StatusOr<std::optional<HeldJob>> find_held_job(SchedulerClient& client, const JobGraph& graph,
                                                     const ResultStore& store, const Manifest& manifest) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<pb::JobStatus> jobs, make_job_lister(client)());
  for (const pb::JobStatus& status : jobs | std::views::reverse) {
    const bool has_same_directory =
        manifest.directory_id != 0 && status.results_directory().id() == manifest.directory_id;
    const bool has_same_location =
        store.get_directory().empty() ? status.results_url() == store.get_location() : has_same_directory;
    if (!is_job_held(status) || !has_same_location) continue;
    if (status.name() != graph.get_name()) {
      HANDOFF_ASSIGN_OR_RETURN(const bool is_related, shares_result(client, status.id(), graph));
      if (!is_related) continue;
    }
    HANDOFF_RETURN_IF_ERROR(check_original_directory(status, store.get_directory(), manifest));
    return fetch_job_records(client, status);
  }
  return std::nullopt;
}

}  // namespace handoff
