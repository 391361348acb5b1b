#include "runtime/replica_host.h"

#include <asio/steady_timer.hpp>
#include <thread>

#include "base/log.h"
#include "base/removal_count.h"
#include "base/shortage.h"
#include "runtime/stored_copy_download.h"
#include "runtime/task_runner.h"

namespace handoff::worker {
namespace {

constexpr auto kRetryDelay = std::chrono::seconds(1);
constexpr TimeUs kRenameWarningIntervalUs = 60 * kSecond;

void run_after_retry_delay(EventLoop& loop, std::function<void()> work, std::chrono::microseconds delay = kRetryDelay) {
  const auto timer = std::make_shared<asio::steady_timer>(loop.io_context, delay);
  timer->async_wait([timer, work = std::move(work)](std::error_code) { work(); });
}

}  // namespace

absl::Status ReplicaHost::open_data_port(const TlsContext& tls, const DataPortOptions& options) {
  DataPortCallbacks callbacks{
      .on_download_finished = [this](
                                  const ObjectId& id,
                                  uint64_t) { asio::post(loop_.download_pool, [this, id] { finish_download(id); }); },
      .on_download_failed =
          [this](const pb::FetchFailed& failure) {
            loop_.post_event(DownloadFailed{from_proto(failure.id()), failure.fetch_id(), failure.cause()});
          },
      .on_download_progress =
          [this](const ObjectId& id, uint64_t, uint64_t bytes) {
            loop_.post_event(DownloadProgressed{id, bytes});
          },
      .on_replica_served =
          [this](const ObjectId& id) {
            page_cache_.record_event(PageCache::Event::kServed, {&id, 1});
          },
      .on_replica_unreadable = [this](const ObjectId& id) { loop_.post_event(ReplicaUnreadable{id}); }};
  // A child of a killed worker that had not yet reached exec keeps that worker's port until it has exited.
  constexpr TimeUs kBindTimeoutUs = 5 * kSecond;
  const TimeUs deadline_us = get_time_us() + kBindTimeoutUs;
  absl::StatusOr<std::unique_ptr<DataPort>> port = DataPort::start(tls, options, callbacks);
  while (get_errno(port.status()) == EADDRINUSE && get_time_us() < deadline_us) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    port = DataPort::start(tls, options, callbacks);
  }
  HANDOFF_ASSIGN_OR_RETURN(data_port_, std::move(port));
  loop_.retry_until_success([this] { return store_.restore_logged_replicas(); });
  schedule_quarantine_check(kRetryDelay);
  return absl::OkStatus();
}

void ReplicaHost::offer_replica(const ObjectId& id) {
  if (const std::shared_ptr<SharedFile> file = store_.find_replica(id)) {
    data_port_->add_replica(id, {file->digest.size_bytes, file->digest.checksum}, file->path);
  }
}

void ReplicaHost::publish_replicas(const std::vector<ObjectId>& ids, SyncQueue::Callback on_done) {
  sync_queue_.sync_replicas(ids, [this, ids, on_done = std::move(on_done)](const absl::Status& status) {
    finish_publication(ids, status);
    on_done(status);
  });
}

void ReplicaHost::publish_outputs(const std::vector<ObjectId>& ids, const OutputsStored& event,
                                  TimeUs early_report_delay_us) {
  const auto is_reported = std::make_shared<std::atomic<bool>>();
  if (early_report_delay_us > 0) {
    const auto timer =
        std::make_shared<asio::steady_timer>(loop_.io_context, std::chrono::microseconds(early_report_delay_us));
    timer->async_wait([this, timer, ids, event, is_reported](std::error_code) {
      if (early_report_count_ == max_early_report_count_ || is_reported->exchange(true)) return;
      ++early_report_count_;
      for (const ObjectId& id : ids) offer_replica(id);
      loop_.handle_event(OutputsStored{event.sandbox, event.outputs, /*is_syncing=*/true});
    });
  }
  sync_queue_.sync_replicas(ids, [this, ids, event, is_reported](const absl::Status& status) {
    if (is_reported->exchange(true)) {
      asio::post(loop_.io_context, [this] { --early_report_count_; });
      return report_sync(ids, status);
    }
    finish_publication(ids, status);
    if (status.ok()) return loop_.post_event(event);
    loop_.post_event(OutputsFailed{event.sandbox, make_error_exit(status).outcome(), std::string(get_message(status))});
  });
}

void ReplicaHost::finish_publication(const std::vector<ObjectId>& ids, const absl::Status& status) {
  if (!status.ok()) return discard_replicas(ids);
  for (const ObjectId& id : ids) offer_replica(id);
  page_cache_.record_event(PageCache::Event::kSynced, ids);
}

void ReplicaHost::report_sync(std::span<const ObjectId> ids, const absl::Status& status) {
  if (!status.ok()) log_warning("cannot sync a replica: {}", get_message(status));
  page_cache_.record_event(PageCache::Event::kSynced, ids);
  for (const ObjectId& id : ids) loop_.post_event(ReplicaSynced{id, status.ok()});
}

void ReplicaHost::discard_replicas(const std::vector<ObjectId>& ids) {
  // The periodic scan finds a file whose delete has failed.
  for (const ObjectId& id : ids) store_.delete_replica(id).IgnoreError();
}

bool ReplicaHost::report_if_corrupt(const ObjectId& id, std::optional<uint64_t> token) {
  if (!store_.is_corrupt(id)) return false;
  const bool is_unreadable = store_.is_unreadable(id);
  log_warning("{} replica: job={} object={} attempt={}",
              is_unreadable ? "quarantining an unreadable" : "dropping a corrupt or missing", id.job, id.object,
              id.attempt);
  loop_.post_event(ReplicaCorrupt{id, token, is_unreadable});
  return true;
}

void ReplicaHost::schedule_quarantine_check(std::chrono::microseconds delay) {
  if (!store_.has_quarantined_replicas() || std::exchange(is_checking_quarantine_, true)) return;
  const auto verify_replicas = [this] {
    const TimeUs started_at_us = get_time_us();
    const ReplicasRecovered event{store_.verify_quarantined_replicas()};
    // A large file with a bad sector must not keep the disk busy.
    const std::chrono::microseconds next_delay(std::min(9 * (get_time_us() - started_at_us), 60 * kSecond));
    asio::post(loop_.io_context, [this, event, next_delay] {
      if (!event.replicas.empty()) loop_.handle_event(event);
      is_checking_quarantine_ = false;
      schedule_quarantine_check(kRetryDelay + next_delay);
    });
  };
  run_after_retry_delay(
      loop_, [this, verify_replicas] { asio::post(promotion_pool_, verify_replicas); }, delay);
}

void ReplicaHost::apply_effect(const RestoreReplica& effect) {
  store_.restore_quarantined_replica(effect.id);
  offer_replica(effect.id);
}

void ReplicaHost::apply_effect(const StartDownload& effect) {
  if (const auto entry = url_downloads_.find(effect.id); entry != url_downloads_.end()) {
    UrlDownload& download = entry->second;
    if (download.request.source_url == effect.source_url && !download.next_request) {
      download.request.token = effect.token;
    } else {
      download.next_request = effect;
      download.stop_source.request_stop();
    }
    return;
  }
  downloading_ids_.insert(effect.id);
  std::string path =
      store_.begin_download(effect.id, {effect.content.size_bytes, effect.content.checksum}, effect.is_cache);
  if (!effect.source_url.empty()) return start_url_download(effect, std::move(path));
  data_port_->start_download({.id = effect.id,
                              .fetch_id = effect.token,
                              .content = effect.content,
                              .source_address = effect.source_address,
                              .source_worker_id = effect.source_worker_id,
                              .path = std::move(path)});
}

void ReplicaHost::start_url_download(const StartDownload& request, std::string path) {
  const ObjectId id = request.id;
  UrlDownload& download = url_downloads_[id] = {request};
  const auto download_copy = [this, request, path = std::move(path)] {
    // A download from a peer may have finished just before the data port was told to stop it.
    if (store_.find_replica(request.id)) return absl::OkStatus();
    HANDOFF_RETURN_IF_ERROR(download_stored_copy(storage_, request, path, [&](uint64_t received_bytes) {
      loop_.post_event(DownloadProgressed{request.id, received_bytes});
    }));
    store_download(request.id);
    return absl::OkStatus();
  };
  const auto start_thread = [this, request, download_copy, &download] {
    if (download.stop_source.stop_requested()) return end_url_download(request.id, DownloadFailed{});
    download.stop_source = url_threads_.start_operation(download_copy, [this, request](const absl::Status& status) {
      std::optional<DownloadFailed> failure;
      if (!status.ok()) failure = describe_failed_download(request, status);
      asio::post(loop_.io_context, [this, id = request.id, failure] { end_url_download(id, failure); });
    });
  };
  data_port_->remove_replicas({id}, [this, start_thread] {
    asio::post(loop_.download_pool, [this, start_thread] { asio::post(loop_.io_context, start_thread); });
  });
}

void ReplicaHost::end_url_download(const ObjectId& id, std::optional<DownloadFailed> failure) {
  const UrlDownload download = std::move(url_downloads_.extract(id).mapped());
  if (!downloading_ids_.contains(id)) return;
  if (!failure) return report_download(id);
  if (download.next_request) return apply_effect(*download.next_request);
  log_warning("the download of a stored copy has failed: {}", failure->message);
  failure->token = download.request.token;
  loop_.handle_event(*std::move(failure));
}

void ReplicaHost::store_download(const ObjectId& id) {
  if (absl::Status status = store_.finish_download(id); !status.ok()) log_warning("{}", get_message(status));
  page_cache_.record_event(PageCache::Event::kDownloaded, {&id, 1});
}

void ReplicaHost::report_download(const ObjectId& id) {
  if (downloading_ids_.erase(id) == 0) return;
  offer_replica(id);
  loop_.handle_event(DownloadVerified{id, store_.find_replica(id) != nullptr});
}

void ReplicaHost::finish_download(const ObjectId& id) {
  store_download(id);
  asio::post(loop_.io_context, [this, id] { report_download(id); });
}

void ReplicaHost::apply_effect(const SyncReplica& effect) {
  const std::shared_ptr<SharedFile> replica = store_.find_replica(effect.id);
  if (!replica) return loop_.post_event(ReplicaSynced{effect.id, false});
  if (effect.is_durable) {
    asio::post(promotion_pool_, [this, id = effect.id] {
      loop_.post_event(ReplicaSynced{id, !report_if_corrupt(id)});
    });
    return;
  }
  const auto report_status = [this, id = effect.id](const absl::Status& status) { report_sync({&id, 1}, status); };
  if (!replica->is_cache) {
    return sync_queue_.sync_replicas({effect.id}, [this, id = effect.id, report_status](const absl::Status& status) {
      if (status.ok()) store_.confirm_download(id);
      report_status(status);
    });
  }
  asio::post(promotion_pool_, [this, id = effect.id, report_status] {
    const absl::Status status = store_.promote_replica(id);
    if (!absl::IsAborted(status)) return report_status(status);
    // The copy may be the last one. The state machine repeats the promotion for as long as it keeps the replica.
    log_debug("cannot promote a replica yet: {}", get_message(status));
    run_after_retry_delay(loop_, [this, id] { loop_.handle_event(ReplicaSynced{id, false, /*must_repeat=*/true}); });
  });
}

void ReplicaHost::apply_effect(const RenameReplica& effect) {
  const auto finish_rename = [this, effect](const absl::Status& status) {
    if (status.ok()) {
      finish_publication({effect.id}, status);
    } else {
      // The bytes were durable under the old name, so they are read again instead of being discarded.
      log_warning("cannot sync a replica of a held job: {}", get_message(status));
      store_.mark_unreadable(effect.id);
      loop_.post_event(ReplicaCorrupt{effect.id, std::nullopt, /*is_unreadable=*/true});
    }
    loop_.post_event(ReplicaRenamed{effect.old_id, effect.id});
  };
  asio::post(loop_.download_pool, [this, effect, finish_rename] {
    const absl::Status status = store_.rename_replica(effect.old_id, effect.id, effect.is_cache);
    if (!store_.find_replica(effect.id)) return report_rename_failure(effect, status);
    ++removed_entry_count;
    if (!effect.is_cache) return sync_queue_.sync_replicas({effect.id}, finish_rename);
    offer_replica(effect.id);
    loop_.post_event(ReplicaRenamed{effect.old_id, effect.id});
  });
}

void ReplicaHost::report_rename_failure(const RenameReplica& effect, const absl::Status& status) {
  if (get_time_us() >= next_rename_warning_us_) {
    next_rename_warning_us_ = get_time_us() + kRenameWarningIntervalUs;
    log_warning("cannot take over a replica of a held job: {}", get_message(status));
  }
  const ReplicaRenamed event{effect.old_id, effect.id, false, /*must_repeat=*/!store_.is_missing(effect.old_id)};
  if (!event.must_repeat) return loop_.post_event(event);
  run_after_retry_delay(loop_, [this, event] { loop_.handle_event(event); });
}

void ReplicaHost::apply_effect(const VerifyReplica& effect) {
  asio::post(loop_.background_pool, [this, effect] { report_if_corrupt(effect.id, effect.token); });
}

void ReplicaHost::apply_effect(const DeleteReplicas& effect) {
  // The files are deleted once every download that may write them has released this token.
  const std::shared_ptr<void> token(nullptr, [this, ids = std::make_shared<std::vector<ObjectId>>(effect.ids)](void*) {
    // The unlink must follow the rename of a download that has just finished.
    asio::post(loop_.download_pool,
               [this, ids] { loop_.retry_until_success([this, ids] { return delete_files(*ids); }); });
  });
  for (const ObjectId& id : effect.ids) {
    downloading_ids_.erase(id);
    const auto download = url_downloads_.find(id);
    if (download == url_downloads_.end()) continue;
    download->second.stop_source.request_stop();
    download->second.delete_tokens.push_back(token);
  }
  data_port_->remove_replicas(effect.ids, [token] {});
}

absl::Status ReplicaHost::delete_files(std::vector<ObjectId>& remaining_ids) {
  absl::Status first_error;
  ReplicasDeleted event;
  for (const ObjectId& id : std::exchange(remaining_ids, {})) {
    const absl::Status status = store_.delete_replica(id);
    (status.ok() ? event.ids : remaining_ids).push_back(id);
    if (status.ok()) ++removed_entry_count;
    first_error.Update(status);
  }
  page_cache_.record_event(PageCache::Event::kDeleted, event.ids);
  if (!event.ids.empty()) loop_.post_event(std::move(event));
  if (store_.has_quarantined_replicas())
    asio::post(loop_.io_context, [this] { schedule_quarantine_check(kRetryDelay); });
  return first_error;
}

}  // namespace handoff::worker
