#include "storage/exporter.h"

#include "base/check.h"
#include "storage/deadline_scope.h"
#include "storage/retry.h"
#include "storage/staged_export.h"
#include "storage/storage_errors.h"

namespace handoff {
namespace {

class ExportProcedure {
 public:
  ExportProcedure(ExportContext context, bool is_s3)
      : context_(std::move(context)),
        is_s3_(is_s3),
        staged_export_(is_s3 ? make_s3_export(context_) : make_file_export(context_)) {
    intent_.set_backup_name(compute_backup_name(context_.order.receipt().job_token()));
    intent_.set_lease_us(context_.lease_us);
  }

  // Returns the versions of the results. An export writes its marker and its intent before it lists the others, and so
  // does a submit with its epoch. Of two that race, at least one therefore sees the other.
  absl::StatusOr<std::vector<std::string>> write_results() {
    HANDOFF_RETURN_IF_ERROR(staged_export_->plan_uploads(&plan_));
    HANDOFF_RETURN_IF_ERROR(context_.write_marker(plan_));
    may_have_unknown_uploads_ = is_s3_;
    HANDOFF_RETURN_IF_ERROR(staged_export_->start_uploads(&intent_));
    may_have_unknown_uploads_ = false;
    HANDOFF_RETURN_IF_ERROR(context_.create_intent(intent_));
    HANDOFF_ASSIGN_OR_RETURN(obsolete_ids_, abort_predecessors());
    HANDOFF_RETURN_IF_ERROR(staged_export_->write_contents());
    may_have_published_ = true;
    return staged_export_->publish_results();
  }

  absl::StatusOr<pb::ExportReceipt> write_results_and_receipt() {
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> versions, write_results());
    // Nobody looks for the uploads of an export that has a receipt.
    if (const absl::Status status = staged_export_->abort_orphaned_uploads(); is_interruption(status)) return status;
    pb::ExportReceipt receipt = make_receipt(versions);
    HANDOFF_RETURN_IF_ERROR(context_.write_receipt(receipt));
    remove_records(context_.storage, context_.results_url, obsolete_ids_).IgnoreError();
    return receipt;
  }

  // Returns the error to report for `status`.
  absl::Status handle_failure(absl::Status status) {
    // A successor removes this export's files, which can fail any step. But a rule of the bucket or a restart of its
    // server may abort uploads too.
    const bool has_foreign_record = absl::IsAlreadyExists(status);
    if (absl::IsAborted(status) || absl::IsPermissionDenied(status) || has_foreign_record) {
      if (!absl::IsPermissionDenied(status)) status = replace_code(status, absl::StatusCode::kUnavailable);
      if (absl::Status fence_status = context_.check_fence().status(); absl::IsAborted(fence_status))
        status = std::move(fence_status);
    }
    const DeadlineScope cleanup(kCleanupTimeoutUs);
    // A submit may have removed the marker while this process was paused, before the uploads started.
    if (may_have_unknown_uploads_ && is_interruption(status)) context_.write_marker(plan_).IgnoreError();
    const absl::Status abort_status = is_s3_ ? abort_s3_export(context_.storage, context_.results_url, intent_)
                                             : abort_file_export(context_.results_url, context_.id, intent_);
    // Once a result may have changed, the intent must keep fencing the lower exports.
    if (!abort_status.ok() || may_have_published_ || has_foreign_record) return status;
    if (is_s3_) {
      // The marker stays, because it names the paths of the uploads whose ids have not arrived.
      context_.storage.remove_objects(std::array{get_record_url()}).IgnoreError();
    } else {
      remove_records(context_.storage, context_.results_url, {&context_.id, 1}).IgnoreError();
    }
    return status;
  }

 private:
  std::string get_record_url() const { return context_.id.get_record_url(context_.results_url); }

  // The marker of an aborted S3 export has what that has found out after its intent. Aborts the uploads of its backups.
  absl::Status apply_marker(const ExportId& id) {
    HANDOFF_ASSIGN_OR_RETURN(const pb::ExportIntent plan, read_marker(context_.storage, context_.results_url, id));
    pb::ExportIntent backups;
    for (const pb::ExportIntent::Upload& upload : plan.uploads()) {
      if (upload.path().starts_with(kBackupDirectory)) *backups.add_uploads() = upload;
      if (upload.is_repetition()) context_.repeated_upload_paths.insert(upload.path());
    }
    return abort_s3_export(context_.storage, context_.results_url, backups);
  }

  // Returns the exports whose records are obsolete once this one has its receipt: aborted ones, which would make the
  // next submit wait for a lease, and those of earlier epochs, which a manifest has.
  absl::StatusOr<std::vector<ExportId>> abort_predecessors() {
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<ExportId> lower_ids, context_.check_fence());
    std::vector<StoredRecord> records;
    for (const ExportId& id : lower_ids) records.push_back({id});
    HANDOFF_RETURN_IF_ERROR(read_records(context_.storage, context_.results_url, records));
    HANDOFF_RETURN_IF_ERROR(abort_intents(context_.storage, context_.results_url, records, context_.lease_us));
    std::vector<ExportId> obsolete_ids;
    for (const auto& [id, record] : records) {
      if (record.has_intent() || id.epoch < context_.id.epoch) obsolete_ids.push_back(id);
      if (record.has_intent() && is_s3_) HANDOFF_RETURN_IF_ERROR(apply_marker(id));
      if (id.epoch != context_.id.epoch || !context_.is_own_record(record)) continue;
      for (const pb::ExportReceipt::Result& result : record.receipt().results()) {
        if (!result.is_repetition()) context_.own_versions.emplace(result.path(), result.version());
      }
      for (const pb::ExportIntent::Upload& upload : record.intent().uploads()) {
        if (!upload.token().empty()) context_.own_uploads.emplace(upload.path(), upload.token());
      }
    }
    return obsolete_ids;
  }

  pb::ExportReceipt make_receipt(const std::vector<std::string>& versions) const {
    const pb::ExportResults& order = context_.order;
    pb::ExportReceipt receipt;
    *receipt.mutable_commit() = order.receipt();
    receipt.set_epoch(order.epoch());
    receipt.set_sequence(order.sequence());
    receipt.set_task_name(order.task_name());
    for (int index = 0; index < order.results_size(); ++index) {
      pb::ExportReceipt::Result& result = *receipt.add_results();
      result.set_path(order.results(index).path());
      *result.mutable_content() = order.results(index).content();
      result.set_attempt(order.results(index).id().attempt());
      result.set_version(versions[index]);
      result.set_is_repetition(staged_export_->is_repetition(result.path()));
    }
    return receipt;
  }

  ExportContext context_;
  const bool is_s3_;
  pb::ExportIntent plan_;  // The paths of the uploads, without their ids.
  pb::ExportIntent intent_;
  const std::unique_ptr<StagedExport> staged_export_;
  std::vector<ExportId> obsolete_ids_;
  bool may_have_unknown_uploads_ = false;
  bool may_have_published_ = false;
};

}  // namespace

absl::Status Exporter::export_results(const pb::ExportResults& order, std::span<const int> descriptors,
                                      TimeUs lease_us) {
  HANDOFF_CHECK(std::ssize(descriptors) == order.results_size(), "descriptor_count={} result_count={}",
                descriptors.size(), order.results_size());
  const std::string results_url = join_url(order.results_url(), "");
  HANDOFF_ASSIGN_OR_RETURN(const Url location, parse_url(results_url));
  if (location.is_http())
    return make_storage_error(absl::StatusCode::kInvalidArgument, results_url, "results need an s3:// or file:// URL");
  const ExportId id = ExportId::from_task(order.task_name(), order.epoch(), order.sequence());
  ExportProcedure procedure({*storage_, order, descriptors, results_url, id, lease_us,
                             compute_writer_id(order.receipt().job_token()), epoch_owners_},
                            location.scheme == UrlScheme::kS3);
  const absl::StatusOr<pb::ExportReceipt> receipt = procedure.write_results_and_receipt();
  if (!receipt.ok()) return procedure.handle_failure(receipt.status());
  bundler_.add_receipt(*storage_, results_url, *receipt);
  return absl::OkStatus();
}

absl::Status remove_results(Storage& storage, const ResultRemoval& removal, TimeUs lease_us) {
  pb::ExportResults order;
  order.set_task_name(removal.task_name);
  order.set_discards_replaced(removal.discards_replaced);
  order.mutable_receipt()->set_job_token(removal.job_token);
  for (const std::string& path : removal.paths) {
    pb::ExportResults::Result& result = *order.add_results();
    result.set_path(path);
    result.mutable_content()->set_is_absent(true);
  }
  const std::vector<int> descriptors(removal.paths.size(), -1);
  const std::string results_url = join_url(removal.results_url, "");
  HANDOFF_ASSIGN_OR_RETURN(const Url location, parse_url(results_url));
  uint64_t sequence = 0;
  EpochOwners epoch_owners;
  // A stall of half a lease before a deletion in S3 fails the attempt with kUnavailable.
  return retry_while_unavailable(lease_us, [&] {
    const ExportId id = ExportId::from_task(removal.task_name, removal.epoch, ++sequence);
    ExportProcedure procedure({storage, order, descriptors, results_url, id, lease_us, removal.epoch_id, epoch_owners},
                              location.scheme == UrlScheme::kS3);
    if (const absl::Status status = procedure.write_results().status(); !status.ok())
      return procedure.handle_failure(status);
    // The epoch fences the lower exports. Their records stay, because no manifest has their receipts yet.
    return remove_records(storage, results_url, {&id, 1});
  });
}

}  // namespace handoff
