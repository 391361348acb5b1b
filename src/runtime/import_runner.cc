#include "runtime/import_runner.h"

#include "runtime/task_runner.h"
#include "storage/source_version.h"

namespace handoff::worker {

absl::Status download_import(Storage& storage, Sandbox& sandbox) {
  const pb::TaskSpec& spec = sandbox.get_spec();
  sandbox.started_at_us = get_time_us();
  // The scheduler may start a task with less than its hint. The download cannot exceed the recorded size.
  HANDOFF_RETURN_IF_ERROR(sandbox.reservation.ensure_bytes(spec.import_source().size_bytes()));
  return download_source(storage, spec.import_source(),
                         sandbox.get_working_directory() + "/out/" + spec.output_names(0));
}

pb::AttemptExit classify_import(const absl::Status& status) {
  if (get_errno(status) != 0 && !absl::IsCancelled(status)) return make_error_exit(status);
  pb::AttemptExit exit;
  exit.set_message(std::string(get_message(status)));
  // A missing file or a refusal uses a retry, because another worker may have the mount or the credential.
  exit.set_outcome(status.ok()                          ? pb::OUTCOME_SUCCEEDED
                   : absl::IsCancelled(status)          ? pb::OUTCOME_KILLED
                   : absl::IsUnavailable(status)        ? pb::OUTCOME_STORAGE_UNAVAILABLE
                   : absl::IsFailedPrecondition(status) ? pb::OUTCOME_SOURCE_CHANGED
                                                        : pb::OUTCOME_FAILED);
  return exit;
}

}  // namespace handoff::worker
