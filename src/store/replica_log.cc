#include "store/replica_log.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "base/file.h"
#include "base/random.h"
#include "base/shortage.h"

namespace handoff::worker {
namespace {

constexpr uint64_t kMaxLoggedBytes = 64 << 10;
constexpr uint64_t kSegmentBytes = 4 << 20;
constexpr size_t kMaxSegmentRecordCount = 1024;
constexpr size_t kMaxSegmentCount = 8;
// A replica that is deleted within this time is never written to the disk as a file.
constexpr TimeUs kSegmentLifetimeUs = 3 * kSecond;

bool is_linked(int descriptor) {
  struct stat status;
  return ::fstat(descriptor, &status) == 0 && status.st_nlink > 0;
}

}  // namespace

bool ReplicaLog::encode_record(const ObjectId& id, std::string& records) {
  const std::shared_ptr<SharedFile> replica = store_.find_replica(id);
  if (!replica || replica->digest.size_bytes > kMaxLoggedBytes) return false;
  const std::string header = fmt::format("{}/{}\n", id.job, format_replica_name({id, replica->digest}));
  const uint64_t record_bytes = header.size() + replica->digest.size_bytes;
  if (size_bytes_ + record_bytes > capacity_bytes_) return false;
  const absl::StatusOr<FileDescriptor> file = open_replica(replica->path);
  std::string bytes(replica->digest.size_bytes, '\0');
  if (!file.ok() || !read_all(file->get(), bytes).ok() || hash_bytes(bytes) != replica->digest.checksum) return false;
  records.append(header).append(bytes);
  size_bytes_ += record_bytes;
  return true;
}

std::vector<ObjectId> ReplicaLog::append_replicas(std::span<const ObjectId> ids) {
  struct Batch {
    std::string records;
    std::vector<ObjectId> ids;
  };
  std::map<JobId, Batch> batches;
  std::vector<ObjectId> other_ids;
  const auto commit_batch = [&](JobId job, const Batch& batch) {
    if (batch.ids.empty() || append_records(job, batch.records, batch.ids).ok()) return;
    other_ids.insert(other_ids.end(), batch.ids.begin(), batch.ids.end());
  };
  for (const ObjectId& id : ids) {
    Batch& batch = batches[id.job];
    const bool is_logged = segments_.size() <= kMaxSegmentCount && encode_record(id, batch.records);
    (is_logged ? batch.ids : other_ids).push_back(id);
    if (batch.records.size() >= kSegmentBytes) commit_batch(id.job, std::exchange(batch, {}));
  }
  for (const auto& [job, batch] : batches) commit_batch(job, batch);
  return other_ids;
}

absl::StatusOr<ReplicaLog::Segment*> ReplicaLog::get_open_segment(JobId job) {
  for (Segment& segment : segments_) {
    // The segment is unlinked if the job directory was removed and created again.
    if (segment.job == job && segment.file.is_open() && is_linked(segment.file.get())) return &segment;
  }
  HANDOFF_ASSIGN_OR_RETURN(const std::string directory, store_.make_job_directory(job));
  const std::string path = fmt::format("{}/{}{}", directory, generate_random_hex(8), kLogSuffix);
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_WRONLY | O_CREAT | O_EXCL));
  return &segments_.emplace_back(Segment{job, path, std::move(file), get_time_us()});
}

absl::Status ReplicaLog::append_records(JobId job, const std::string& records, std::span<const ObjectId> ids) {
  const absl::StatusOr<Segment*> opened = get_open_segment(job);
  if (!opened.ok()) size_bytes_ -= records.size();
  HANDOFF_ASSIGN_OR_RETURN(Segment * segment, opened);
  absl::Status status = write_all(segment->file.get(), records);
  if (status.ok()) status = sync_file(segment->file.get());
  if (status.ok() && segment->size_bytes == 0) status = store_.sync_job_directory(job);
  segment->size_bytes += records.size();
  segment->ids.insert(segment->ids.end(), ids.begin(), ids.end());
  if (!status.ok() || segment->size_bytes >= kSegmentBytes || segment->ids.size() >= kMaxSegmentRecordCount) {
    segment->file.reset();
  }
  return status;
}

bool ReplicaLog::sync_segment_replicas(Segment& segment) {
  std::erase_if(segment.ids, [&](const ObjectId& id) { return !store_.find_replica(id); });
  // Linux reports a failed writeback once and marks its pages clean, so a second sync would succeed without the bytes.
  if (!segment.has_failed_sync) {
    const std::vector<ObjectId> ids = std::exchange(segment.ids, {});
    const std::vector<absl::Status> statuses = store_.sync_replicas(ids);
    for (size_t index = 0; index < ids.size(); ++index) {
      if (statuses[index].ok() || !store_.find_replica(ids[index])) continue;
      segment.ids.push_back(ids[index]);
      // No sync has failed if the file could not be opened.
      const int error_number = get_errno(statuses[index]);
      segment.has_failed_sync |= error_number != EMFILE && error_number != ENFILE;
    }
  }
  return segment.ids.empty();
}

void ReplicaLog::checkpoint_segments(bool includes_all) {
  const TimeUs now_us = get_time_us();
  for (size_t count = segments_.size(); count > 0; --count) {
    Segment& segment = segments_.front();
    const bool is_full = count >= kMaxSegmentCount || size_bytes_ > capacity_bytes_ / 4 * 3;
    if (!includes_all && !is_full && now_us - segment.created_at_us < kSegmentLifetimeUs) return;
    segment.file.reset();
    store_.get_free_space().measure_bytes();
    if (sync_segment_replicas(segment) && remove_recursively(segment.path).ok()) {
      size_bytes_ -= segment.size_bytes;
      segments_.pop_front();
    } else {
      segment.created_at_us = now_us;
      segments_.splice(segments_.end(), segments_, segments_.begin());
    }
  }
}

absl::Status replay_log_segment(JobId job, const std::filesystem::path& path, LogRecords& unwritten_records) {
  HANDOFF_ASSIGN_OR_RETURN(const std::string contents, read_file(path));
  const std::string prefix = fmt::format("{}/", job);
  for (std::string_view rest = contents; rest.starts_with(prefix);) {
    const size_t line_end = rest.find('\n');
    if (line_end == std::string_view::npos) break;
    const std::string file_name(rest.substr(prefix.size(), line_end - prefix.size()));
    const std::optional<ReplicaName> name = parse_replica_name(job, file_name);
    if (!name || !name->digest) break;
    const std::string_view bytes = rest.substr(line_end + 1, name->digest->size_bytes);
    const FileDigest digest{bytes.size(), hash_bytes(bytes)};
    if (digest != *name->digest) break;
    rest.remove_prefix(line_end + 1 + bytes.size());

    const std::filesystem::path replica_path = path.parent_path() / file_name;
    if (hash_file(replica_path).value_or(FileDigest{UINT64_MAX}) == digest) {
      // The pages may be clean after a failed writeback, and the next sync would then not write them.
      const absl::StatusOr<FileDescriptor> file = open_file(replica_path, O_WRONLY | O_NONBLOCK);
      if (file.ok() && write_all(file->get(), bytes).ok()) continue;
    }
    HANDOFF_RETURN_IF_ERROR(remove_recursively(replica_path));
    const absl::Status status = write_file(replica_path, bytes, kReplicaMode);
    if (status.ok()) continue;
    if (!is_exhaustion(status)) return status;
    ::unlink(replica_path.c_str());
    unwritten_records[name->id] = {*name, std::string(bytes)};
  }
  return absl::OkStatus();
}

}  // namespace handoff::worker
