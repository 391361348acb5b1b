#include "client/collector.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <limits>
#include <thread>

#include "base/archive.h"
#include "base/file.h"
#include "base/file_time.h"
#include "base/parallel.h"
#include "client/check_recorder.h"
#include "client/metadata_calls.h"
#include "client/result_check.h"
#include "client/result_directory.h"
#include "client/work_queue.h"
#include "protocol/result_hash.h"
#include "transfer/data_client.h"
#include "transfer/incoming_file.h"
#include "transfer/replica_table.h"

namespace handoff {
namespace {

constexpr size_t kDownloadThreadCount = 4;
constexpr size_t kUnpackThreadCount = 8;
constexpr size_t kMaxDownloadBatch = 64;
// Each one has an open descriptor. One outage interrupts at most this many.
constexpr size_t kMaxInterruptedDownloadCount = kDownloadThreadCount * kMaxDownloadBatch;
// Results that are listed and not yet confirmed.
constexpr size_t kMaxActiveCount = 2048;
constexpr TimeUs kRetryDelayUs = 500 * kMillisecond;
// Downloads also fail when a worker dies, which the scheduler repairs, so only lasting failures are reported.
constexpr TimeUs kFailureReportDelayUs = 2 * kSecond;
constexpr TimeUs kFailureReportIntervalUs = 30 * kSecond;
// After the end of a job, its active collector still updates the manifest and removes its staging directory. A second
// collector waits this long for that, because the first may be suspended.
constexpr TimeUs kOtherCollectorTimeoutUs = 5 * kSecond;
constexpr std::chrono::milliseconds kOtherCollectorPollInterval{10};

// Replaces the downloaded archive of `result` by its directory.
absl::Status unpack_result(const StagedResult& result) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor archive, open_file(result.staged_path, O_RDONLY));
  HANDOFF_RETURN_IF_ERROR(remove_recursively(result.staged_path));
  const ObjectContent& content = result.record.content;
  const absl::StatusOr<UnpackedArchive> unpacked =
      unpack_directory(archive.get(), result.staged_path, content.modified_at_ns, /*syncs_files=*/true);
  if (!unpacked.ok()) return add_context(unpacked.status(), result.path);
  if (unpacked->digest.checksum == content.checksum) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("{}: the results directory's disk returned the archive with checksum {}, expected {}", result.path,
                  format_checksum(unpacked->digest.checksum), format_checksum(content.checksum)));
}

struct Download {
  pb::ObjectLocation location;
  std::filesystem::path staged_path;  // Empty for an absent result.
};

// A pipeline of three stages. The calling thread lists results, a pool downloads them to the staging directory, and
// one thread installs and confirms whatever has arrived during its previous sync.
class Collector {
 public:
  Collector(SchedulerClient& client, const JobBinding& binding, ResultDirectory& directory)
      : client_(client), confirming_client_(client), binding_(binding), job_(binding.job), directory_(directory) {}

  absl::StatusOr<pb::JobStatus> run() {
    std::vector<std::jthread> threads;
    while (true) {
      HANDOFF_ASSIGN_OR_RETURN(const pb::ClientRequest request, make_list_request());
      HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client_.call_until_answered(request));
      client_.get_observer().on_status(reply.job_status());
      if (has_job_ended(reply.job_status())) return reply.job_status();
      HANDOFF_RETURN_IF_ERROR(binding_.check_status(reply.job_status()));
      HANDOFF_ASSIGN_OR_RETURN(const bool is_giving_up, check_delivery_error(reply));
      if (threads.empty()) threads = start_threads();
      directory_.get_digest_tracker().set_environment_line(format_environment_line(job_.token, reply.environment()));
      const uint64_t change_count =
          directory_.get_digest_tracker().add_digests(reply.task_fingerprints(), reply.task_digests());
      if (is_giving_up) {
        std::this_thread::sleep_for(std::chrono::microseconds(kRetryDelayUs));
        continue;
      }
      {
        const std::lock_guard lock(mutex_);
        for (const pb::ObjectLocation& location : reply.locations()) {
          active_objects_[location.id().object()] = change_count;
        }
      }
      std::vector<pb::ObjectLocation> present_results;
      std::vector<Download> absent_results;
      for (const pb::ObjectLocation& location : reply.locations()) {
        location.content().is_absent() ? absent_results.push_back({location}) : present_results.push_back(location);
      }
      downloads_.push_items(std::move(present_results));
      installs_.push_items(std::move(absent_results));
    }
  }

 private:
  struct Failure {
    TimeUs first_time_us = 0;
    TimeUs retry_time_us = 0;
    absl::flat_hash_map<std::string, TimeUs> first_times_us;  // By the holder's address.
  };

  std::vector<std::jthread> start_threads() {
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < kDownloadThreadCount; ++index) {
      threads.emplace_back([this](const std::stop_token& stop) { run_downloads(stop); });
    }
    threads.emplace_back([this](const std::stop_token& stop) { stop_with_error(run_installs(stop)); });
    return threads;
  }

  absl::StatusOr<pb::ClientRequest> make_list_request() {
    std::unique_lock lock(mutex_);
    const bool has_capacity = changed_.wait_for(lock, std::chrono::milliseconds(kLongPollMs), [&] {
      return active_objects_.size() <= kMaxActiveCount / 2 || !error_.ok();
    });
    HANDOFF_RETURN_IF_ERROR(error_);
    pb::ClientRequest request = binding_.make_collect_request();
    pb::CollectRequest& collect = *request.mutable_collect();
    collect.set_max_count(has_capacity ? kMaxActiveCount - active_objects_.size() : 1);
    collect.set_wait_ms(has_capacity ? kLongPollMs : 0);
    collect.set_include_digests(true);
    for (const auto& [object, change_count] : active_objects_) collect.add_skipped_objects(object);
    const TimeUs now_us = get_time_us();
    for (const auto& [object, failure] : failures_) {
      if (now_us < failure.retry_time_us) collect.add_skipped_objects(object);
    }
    for (const ObjectId& id : std::exchange(corrupt_ids_, {})) to_proto(id, collect.add_corrupt());
    for (pb::FailedDownload& download : std::exchange(failed_downloads_, {}))
      *collect.add_failed() = std::move(download);
    return request;
  }

  // Returns the scheduler's delivery_error once the downloads in progress have failed too, and true until then.
  absl::StatusOr<bool> check_delivery_error(const pb::ClientReply& reply) {
    const std::lock_guard lock(mutex_);
    if (!reply.delivery_error().empty()) delivery_error_ = reply.delivery_error();
    if (delivery_error_.empty() || !active_objects_.empty()) return !delivery_error_.empty();
    return absl::UnavailableError(fmt::format("cannot collect the results of job {}: {}", job_.job, delivery_error_));
  }

  void stop_with_error(const absl::Status& error) {
    const std::lock_guard lock(mutex_);
    error_.Update(add_context(error, fmt::format("cannot collect the results of job {}", job_.job)));
    changed_.notify_all();
  }

  void run_downloads(const std::stop_token& stop) {
    DataClient data_client(client_.get_tls());
    while (!stop.stop_requested()) {
      const auto locations = downloads_.pop_items(stop, kMaxDownloadBatch, kDownloadThreadCount);
      std::vector<ObjectDownload> downloads(locations.size());
      const absl::Status staging_status = run_metadata_calls(locations.size(), [&](size_t index) {
        const pb::ObjectLocation& location = locations[index];
        HANDOFF_ASSIGN_OR_RETURN(const std::filesystem::path staging,
                                 directory_.prepare_staging_directory(location.path()));
        downloads[index] = {from_proto(location.id()),
                            from_proto(location.content()),
                            {location.addresses().begin(), location.addresses().end()},
                            staging / fmt::to_string(location.id().object())};
        downloads[index].resumable_file = take_resumable_file(downloads[index]);
        return absl::OkStatus();
      });
      if (!staging_status.ok()) return stop_with_error(staging_status);
      data_client.download_objects(downloads, [&](size_t index, const absl::Status& status) {
        if (!status.ok()) return handle_download_failure(locations[index], downloads[index], status);
        installs_.push_items({{locations[index], downloads[index].path}});
      });
    }
  }

  // Returns the file of an interrupted download of the same bytes, or else an empty one.
  std::shared_ptr<IncomingFile> take_resumable_file(const ObjectDownload& download) {
    const std::lock_guard lock(mutex_);
    const auto entry = interrupted_downloads_.extract(download.id.object);
    if (entry && entry.mapped().path == download.path && has_same_bytes(entry.mapped().content, download.content))
      return entry.mapped().resumable_file;
    return std::make_shared<IncomingFile>(download.path, download.content);
  }

  void handle_download_failure(const pb::ObjectLocation& location, const ObjectDownload& attempt,
                               const absl::Status& cause) {
    if (absl::IsInternal(cause)) return stop_with_error(add_context(cause, location.path()));
    const TimeUs now_us = get_time_us();
    const std::lock_guard lock(mutex_);
    active_objects_.erase(location.id().object());
    changed_.notify_all();
    if (attempt.resumable_file->get_size() > 0 && interrupted_downloads_.size() < kMaxInterruptedDownloadCount)
      interrupted_downloads_.emplace(attempt.id.object, attempt);
    if (absl::IsDataLoss(cause)) corrupt_ids_.push_back(from_proto(location.id()));
    Failure& failure = failures_.try_emplace(location.id().object(), Failure{now_us}).first->second;
    failure.retry_time_us = now_us + kRetryDelayUs;
    pb::FailedDownload& download = failed_downloads_.emplace_back();
    *download.mutable_id() = location.id();
    *download.mutable_addresses() = location.addresses();
    TimeUs latest_start_us = failure.first_time_us;
    for (const std::string& address : location.addresses())
      latest_start_us = std::max(latest_start_us, failure.first_times_us.try_emplace(address, now_us).first->second);
    download.set_duration_us(now_us - latest_start_us);
    if (now_us - failure.first_time_us < kFailureReportDelayUs || now_us < next_failure_report_us_) return;
    next_failure_report_us_ = now_us + kFailureReportIntervalUs;
    client_.get_observer().on_notice(fmt::format(
        "cannot download {} from any of its holders ({}): {}; retrying. The collector must be able to connect to the "
        "address that each worker advertises",
        location.path(), fmt::join(location.addresses(), ", "), get_message(cause)));
  }

  uint64_t get_digest_change_count(const pb::ObjectLocation& location) {
    const std::lock_guard lock(mutex_);
    return active_objects_.at(location.id().object());
  }

  absl::StatusOr<std::vector<StagedResult>> stage_results(const std::vector<Download>& downloads) {
    std::vector<StagedResult> results;
    std::vector<size_t> directory_indexes;
    run_in_parallel(downloads.size(), count_metadata_threads(downloads.size()), [&](size_t index) {
      const auto& [location, staged_path] = downloads[index];
      if (!location.content().is_absent())
        set_modification_time(staged_path.c_str(), location.content().modified_at_ns());
    });
    for (const auto& [location, staged_path] : downloads) {
      if (location.content().is_directory()) directory_indexes.push_back(results.size());
      results.push_back({staged_path,
                         location.path(),
                         {from_proto(location.content()), location.fingerprint(), job_, location.id().attempt()},
                         get_digest_change_count(location)});
    }
    std::vector<absl::Status> statuses(directory_indexes.size());
    run_in_parallel(statuses.size(), kUnpackThreadCount,
                    [&](size_t index) { statuses[index] = unpack_result(results[directory_indexes[index]]); });
    for (const absl::Status& status : statuses) HANDOFF_RETURN_IF_ERROR(status);
    return results;
  }

  absl::Status run_installs(const std::stop_token& stop) {
    while (true) {
      const std::vector<Download> downloads = installs_.pop_items(stop, kMaxActiveCount);
      if (downloads.empty()) return absl::OkStatus();
      HANDOFF_ASSIGN_OR_RETURN(const std::vector<StagedResult> results, stage_results(downloads));
      pb::ClientRequest request = binding_.make_collect_request();
      for (const auto& [location, staged_path] : downloads) *request.mutable_collect()->add_delivered() = location.id();
      HANDOFF_RETURN_IF_ERROR(directory_.install_results(results));
      HANDOFF_RETURN_IF_ERROR(confirming_client_.call_until_answered(request, stop).status());
      const std::lock_guard lock(mutex_);
      for (const auto& [location, staged_path] : downloads) {
        active_objects_.erase(location.id().object());
        failures_.erase(location.id().object());
      }
      delivery_error_.clear();
      changed_.notify_all();
    }
  }

  SchedulerClient& client_;
  SchedulerClient confirming_client_;
  const JobBinding& binding_;
  const JobKey job_;
  ResultDirectory& directory_;
  WorkQueue<pb::ObjectLocation> downloads_;
  WorkQueue<Download> installs_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable changed_;
  // An object is in the pipeline at most once, so a newer version is never installed before an older one.
  absl::flat_hash_map<ObjectIndex, uint64_t> active_objects_;  // With their StagedResult::digest_change_count.
  absl::flat_hash_map<ObjectIndex, Failure> failures_;
  absl::flat_hash_map<ObjectIndex, ObjectDownload> interrupted_downloads_;
  std::vector<ObjectId> corrupt_ids_;
  std::vector<pb::FailedDownload> failed_downloads_;
  TimeUs next_failure_report_us_ = 0;
  std::string delivery_error_;  // Since the last delivery.
  absl::Status error_;
};

absl::StatusOr<pb::ClientReply> fetch_deliveries(SchedulerClient& client, JobId job) {
  pb::ClientRequest request;
  request.mutable_deliveries()->set_job(job);
  return client.call_until_answered(request);
}

absl::Status renew_rerun_records(SchedulerClient& client, JobKey job, ResultDirectory& directory) {
  HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, fetch_deliveries(client, job.job));
  absl::flat_hash_set<uint64_t> hashes;
  for (const uint64_t hash : reply.result_hashes()) {
    if ((hash & kRerunResultBit) != 0) hashes.insert(hash & ~kRerunResultBit);
  }
  for (const uint64_t hash : reply.equivalent_result_hashes()) hashes.insert(hash & ~kRerunResultBit);
  directory.get_digest_tracker().set_environment_line(format_environment_line(job.token, reply.environment()));
  directory.get_digest_tracker().add_digests(reply.task_fingerprints(), reply.task_digests());
  return directory.renew_records(hashes);
}

absl::StatusOr<pb::JobStatus> collect_until_end(SchedulerClient& client, const JobBinding& binding) {
  auto directory = ResultDirectory::open(*binding.claim, binding.job, binding.manifest);
  if (absl::IsAlreadyExists(directory.status())) {
    client.get_observer().on_notice(fmt::format("{}; waiting for it", get_message(directory.status())));
  }
  TimeUs deadline_us = std::numeric_limits<TimeUs>::max();
  while (absl::IsAlreadyExists(directory.status())) {
    HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, client.poll_status(binding.job.job, kLongPollMs));
    if (has_job_ended(status)) {
      deadline_us = std::min(deadline_us, get_time_us() + kOtherCollectorTimeoutUs);
      if (get_time_us() >= deadline_us) return status;
      std::this_thread::sleep_for(kOtherCollectorPollInterval);
    }
    directory = ResultDirectory::open(*binding.claim, binding.job, binding.manifest);
  }
  HANDOFF_RETURN_IF_ERROR(directory.status());
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus first_status, client.poll_status(binding.job.job, 0));
  if (binding.is_read_only) return first_status;
  const bool has_kept_results = first_status.kept_result_count() > 0;
  (*directory)->set_has_kept_results(has_kept_results);
  (*directory)->set_discards_replaced(binding.discards_replaced);
  CheckRecorder check_recorder(client, binding.job, *binding.claim, has_kept_results);
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, Collector(client, binding, **directory).run());
  HANDOFF_RETURN_IF_ERROR((*directory)->invalidate_digests(status.unreproduced_fingerprints()));
  if ((status.state() == "finished" && status.rerun_count() + status.adopted_task_count() > 0) ||
      ((status.state() == "failed" || is_job_held(status)) && status.rerun_count() > 0))
    HANDOFF_RETURN_IF_ERROR(renew_rerun_records(client, binding.job, **directory));
  HANDOFF_RETURN_IF_ERROR(check_recorder.finish_recording());
  return status;
}

absl::Status check_finished_job(SchedulerClient& client, const JobBinding& binding, const pb::JobStatus& status) {
  const std::filesystem::path& directory = binding.claim->get_directory();
  HANDOFF_RETURN_IF_ERROR(update_manifest(directory, binding.manifest.get()));
  HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, fetch_deliveries(client, binding.job.job));
  restore_kept_ranges(binding.job, reply.kept_result_hashes(), binding.manifest.get());
  DirectoryStore store(directory);
  HANDOFF_RETURN_IF_ERROR(check_results_complete(store, binding.manifest.get(), binding.job, status));
  return check_result_versions(directory, *binding.manifest, binding.job, reply.result_hashes());
}

}  // namespace

absl::StatusOr<pb::JobStatus> collect_results(SchedulerClient& client, const JobBinding& binding) {
  HANDOFF_ASSIGN_OR_RETURN(const pb::JobStatus status, collect_until_end(client, binding));
  absl::Status check_status;
  if (status.state() == "finished") check_status = check_finished_job(client, binding, status);
  check_status.Update(binding.claim->release());
  HANDOFF_RETURN_IF_ERROR(check_status);
  return status;
}

absl::Status record_ended_jobs(SchedulerClient& client, const std::filesystem::path& directory,
                               const std::shared_ptr<Manifest>& manifest) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<pb::JobStatus> jobs, make_job_lister(client)());
  for (const pb::JobStatus& status : jobs) {
    if (!has_job_ended(status) || status.results_directory().id() != manifest->directory_id) continue;
    const JobKey job{client.get_cluster_id(), status.id(), shorten_token(status.token())};
    // A collector that has seen the end has released the claim, and so has any later job.
    absl::StatusOr<std::unique_ptr<ResultClaim>> claim = ResultClaim::open(directory, job.token);
    if (absl::IsNotFound(claim.status())) continue;
    HANDOFF_RETURN_IF_ERROR(claim.status());
    const JobBinding binding{
        .job = job, .directory = status.results_directory(), .claim = *std::move(claim), .manifest = manifest};
    HANDOFF_RETURN_IF_ERROR(collect_until_end(client, binding).status());
  }
  return absl::OkStatus();
}

}  // namespace handoff
