#include "runtime/order_host.h"

#include <fmt/format.h>

#include "base/log.h"
#include "base/shortage.h"
#include "storage/result_location.h"
#include "storage/store_marker.h"
#include "storage/url.h"

namespace handoff::worker {
namespace {

pb::StorageFinished::Failure classify_failure(const absl::Status& status) {
  switch (status.code()) {
    case absl::StatusCode::kOk:
      return pb::StorageFinished::FAILURE_NONE;
    case absl::StatusCode::kUnavailable:
    case absl::StatusCode::kCancelled:
      return pb::StorageFinished::FAILURE_UNAVAILABLE;
    case absl::StatusCode::kDataLoss:
      return pb::StorageFinished::FAILURE_REPLICA;
    case absl::StatusCode::kAborted:
      return pb::StorageFinished::FAILURE_SUPERSEDED;
    case absl::StatusCode::kInvalidArgument:
      return pb::StorageFinished::FAILURE_INVALID_KEY;
    default:
      return pb::StorageFinished::FAILURE_REFUSED;
  }
}

}  // namespace

void OrderHost::start_order(OrderKey order, StorageThreads& threads, StorageThreads::Operation operation) {
  stop_sources_[order] = threads.start_operation(std::move(operation), [this, order](const absl::Status& status) {
    if (!status.ok() && !absl::IsCancelled(status)) log_warning("a storage order has failed: {}", get_message(status));
    OrderFinished event{order, classify_failure(status), std::string(get_message(status))};
    asio::post(loop_.io_context, [this, event = std::move(event)] {
      stop_sources_.erase(event.order);
      loop_.handle_event(event);
    });
  });
}

absl::StatusOr<FileDescriptor> OrderHost::open_source(const ObjectId& id, std::string_view url) const {
  const std::shared_ptr<SharedFile> replica = store_.find_replica(id);
  absl::StatusOr<FileDescriptor> file =
      replica ? open_replica(replica->path) : absl::NotFoundError("the replica is not complete");
  if (file.ok()) return file;
  return absl::Status(is_shortage(file.status()) ? absl::StatusCode::kUnavailable : absl::StatusCode::kDataLoss,
                      fmt::format("cannot write {}: {}", describe_url(url), get_message(file.status())));
}

void OrderHost::apply_effect(const StoreCopy& effect) {
  start_order(effect.order, write_threads_, [this, effect]() -> absl::Status {
    HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_source(effect.id, effect.url));
    HANDOFF_RETURN_IF_ERROR(check_store_marker(effect.url));
    return storage_->upload_file(effect.url, file.get(), {effect.content.size_bytes, effect.content.checksum});
  });
}

void OrderHost::apply_effect(const DeleteStored& effect) {
  start_order(effect.order, delete_threads_, [this, effect] {
    if (effect.is_stray_copy) return storage_->remove_upload(effect.urls.front());
    if (!effect.urls.empty()) HANDOFF_RETURN_IF_ERROR(check_store_marker(effect.urls.front()));
    HANDOFF_RETURN_IF_ERROR(storage_->remove_objects(effect.urls));
    if (!effect.results_url.empty()) {
      const ResultLocation location(*storage_, effect.results_url);
      HANDOFF_RETURN_IF_ERROR(location.abort_unfinished_exports(effect.results_epoch));
    }
    if (effect.prefix_url.empty()) return absl::OkStatus();
    HANDOFF_RETURN_IF_ERROR(check_store_marker(join_url(effect.prefix_url, "")));
    return storage_->remove_directory(effect.prefix_url);
  });
}

void OrderHost::apply_effect(const ExportResults& effect) {
  start_order(effect.order, write_threads_, [this, effect]() -> absl::Status {
    const pb::ExportResults& request = *effect.request;
    std::vector<FileDescriptor> files;
    std::vector<int> descriptors;
    auto replica = effect.replicas.begin();
    for (const pb::ExportResults::Result& result : request.results()) {
      files.emplace_back();
      if (!result.content().is_absent()) {
        HANDOFF_ASSIGN_OR_RETURN(files.back(), open_source(*replica++, join_url(request.results_url(), result.path())));
      }
      descriptors.push_back(files.back().get());
    }
    return exporter_.export_results(request, descriptors, effect.lease_us);
  });
}

void OrderHost::apply_effect(const CancelOrder& effect) {
  if (const auto entry = stop_sources_.find(effect.order); entry != stop_sources_.end()) entry->second.request_stop();
}

}  // namespace handoff::worker
