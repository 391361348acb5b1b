#include "client/result_claim.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <set>
#include <thread>

#include "base/file.h"
#include "client/letter_case.h"
#include "client/manifest.h"
#include "client/path_index.h"
#include "client/result_locations.h"
#include "job/names.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kClaimPrefix = "claim-";
constexpr char kFileName[] = "paths";
constexpr std::string_view kHeader = "handoff-claim\t1\n";
// A client notices within a long poll that its scheduler was replaced by another cluster's, and then exits.
constexpr TimeUs kForeignOwnerTimeoutUs = 4 * kLongPollMs * kMillisecond;
constexpr auto kPollInterval = std::chrono::milliseconds(100);

fs::path get_claim_path(const fs::path& directory, uint64_t token) {
  return directory / kMetadataDirectoryName / fmt::format("{}{:016x}", kClaimPrefix, token);
}

// NFS keeps a file that another process has open under a hidden name, and so its directory. list_tokens removes that.
absl::Status remove_claim(const fs::path& directory, uint64_t token) {
  HANDOFF_RETURN_IF_ERROR(remove_recursively(get_claim_path(directory, token) / kFileName));
  remove_recursively(get_claim_path(directory, token)).IgnoreError();
  return absl::OkStatus();
}

std::string format_upload_line(ObjectIndex object, const std::string& path) {
  return fmt::format("upload\t{}\t{}\n", absl::Utf8SafeCEscape(path), object);
}

std::string format_record(const ClaimRecord& record) {
  std::string text = fmt::format("{}definition\t{:016x}\n{}", kHeader, record.definition_digest,
                                 record.may_overwrite ? "overwrite\n" : "");
  if (record.job != 0) text += fmt::format("job\t{}\n", record.job);
  for (const std::string& path : record.result_paths) text += fmt::format("result\t{}\n", absl::Utf8SafeCEscape(path));
  for (const auto& [object, path] : record.upload_paths) text += format_upload_line(object, path);
  return text;
}

bool parse_line(absl::string_view line, ClaimRecord* record) {
  const std::vector<absl::string_view> fields = absl::StrSplit(line, '\t');
  if (line == "overwrite") return record->may_overwrite = true;
  if (fields.size() < 2) return line.empty();
  if (fields[0] == "definition") return absl::SimpleHexAtoi(fields[1], &record->definition_digest);
  if (fields[0] == "job") return absl::SimpleAtoi(fields[1], &record->job);
  if (fields[0] == "result") return absl::CUnescape(fields[1], &record->result_paths.emplace_back());
  ObjectIndex object = 0;
  return fields[0] == "upload" && absl::SimpleAtoi(fields.back(), &object) &&
         absl::CUnescape(fields[1], &record->upload_paths[object]);
}

absl::StatusOr<ClaimRecord> read_record(const fs::path& directory, uint64_t token) {
  const fs::path path = get_claim_path(directory, token) / kFileName;
  HANDOFF_ASSIGN_OR_RETURN(std::string text, read_file(path));
  const absl::Status error = describe_unknown_version(path, "a claim", text);
  if (!text.starts_with(kHeader)) return error;
  text.resize(text.rfind('\n'));  // A crash can truncate an appended line.
  ClaimRecord record{.token = token};
  for (const absl::string_view line : absl::StrSplit(absl::ClippedSubstr(text, kHeader.size()), '\n')) {
    if (!parse_line(line, &record)) return error;
  }
  return record;
}

absl::StatusOr<std::set<uint64_t>> list_tokens(const fs::path& directory) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(directory / kMetadataDirectoryName));
  std::set<uint64_t> tokens;
  for (const std::string& name : names) {
    uint64_t token = 0;
    if (!name.starts_with(kClaimPrefix) || !absl::SimpleHexAtoi(name.substr(kClaimPrefix.size()), &token)) continue;
    const fs::path path = get_claim_path(directory, token);
    if (has_entry(path / kFileName)) {
      tokens.insert(token);
    } else {
      remove_recursively(path).IgnoreError();  // Its creation or its removal was interrupted.
    }
  }
  return tokens;
}

struct OtherClaim {
  ClaimRecord record;
  bool is_open = false;  // In some process.
};

// Requires the metadata lock.
absl::StatusOr<std::vector<OtherClaim>> read_claims(const fs::path& directory, const std::set<uint64_t>& tokens) {
  std::vector<OtherClaim> claims;
  for (const uint64_t token : tokens) {
    HANDOFF_ASSIGN_OR_RETURN(ClaimRecord record, read_record(directory, token));
    HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file,
                             open_file(get_claim_path(directory, token) / kFileName, O_RDWR));
    claims.push_back({std::move(record), flock(file.get(), LOCK_EX | LOCK_NB) != 0});
  }
  return claims;
}

struct Review {
  std::vector<uint64_t> dead_tokens;
  const OtherClaim* owner = nullptr;         // The first live claim in the way.
  const pb::JobStatus* owner_job = nullptr;  // Null unless the scheduler lists it.
  std::string shared_path;
  bool is_same_job = false;
};

const pb::JobStatus* find_job(const OtherClaim& claim, const std::vector<pb::JobStatus>& jobs) {
  const auto job = std::ranges::find(jobs, claim.record.token,
                                     [](const pb::JobStatus& status) { return shorten_token(status.token()); });
  return job == jobs.end() ? nullptr : &*job;
}

// `job` is from find_job.
bool is_claim_live(const OtherClaim& claim, const pb::JobStatus* job) {
  return job != nullptr ? !has_job_ended(*job) : claim.is_open;
}

// `jobs` must be listed after `claims` were read: a submitter closes its claim only once the job exists.
Review review_claims(const ClaimRecord& record, bool attaches, const std::vector<OtherClaim>& claims,
                     const std::vector<pb::JobStatus>& jobs) {
  const PathIndex index(record.result_paths);
  Review review;
  for (const OtherClaim& claim : claims) {
    const pb::JobStatus* job = find_job(claim, jobs);
    const std::optional<std::string> path = index.find_overlapping_path(claim.record.result_paths);
    const bool is_same_job =
        claim.record.token == record.token ||
        (record.definition_digest != 0 && claim.record.definition_digest == record.definition_digest);
    const bool is_in_the_way = path || (is_same_job && attaches);
    const bool is_live = is_claim_live(claim, job);
    if (!is_live && (is_in_the_way || job != nullptr)) review.dead_tokens.push_back(claim.record.token);
    if (!is_live || !is_in_the_way || review.owner != nullptr) continue;
    review.owner = &claim;
    review.owner_job = job;
    review.shared_path = path.value_or("");
    review.is_same_job = is_same_job;
  }
  return review;
}

absl::Status describe_conflict(const fs::path& directory, const Review& review) {
  const std::string path = (directory / review.shared_path).string();
  if (review.owner_job == nullptr) {
    return absl::AlreadyExistsError(
        fmt::format("{} belongs to job {} of another cluster, whose client is still running; wait for it, stop it, or "
                    "choose another --results directory",
                    path, review.owner->record.job));
  }
  return absl::AlreadyExistsError(
      fmt::format("{0} belongs to job {1} ({2}), which has not ended; {3}, `handoff cancel {1}` stops it, or choose "
                  "another --results directory",
                  path, review.owner_job->id(), review.owner_job->name(),
                  review.is_same_job
                      ? "--resume attaches to it"
                      : "it differs from this job or is from an earlier release, so `handoff collect` continues it"));
}

absl::Status check_distinct_paths(const ResultLocations& locations) {
  if (locations.link_targets.empty()) return absl::OkStatus();
  const auto collision = find_path_collision({locations.result_paths.begin(), locations.result_paths.end()});
  if (!collision) return absl::OkStatus();
  return absl::AlreadyExistsError(fmt::format("symbolic links in {} give two results of this job the path {}",
                                              locations.directory.string(), collision->first));
}

}  // namespace

// The claim must exist, so that one of two simultaneous jobs sees the other.
absl::Status ResultClaim::check_other_directories(const ClaimOptions& options) {
  HANDOFF_ASSIGN_OR_RETURN(ResultLocations locations, locate_results(directory_, record_.result_paths));
  HANDOFF_RETURN_IF_ERROR(check_distinct_paths(locations));
  HANDOFF_RETURN_IF_ERROR(record_links(locations));
  HANDOFF_ASSIGN_OR_RETURN(const std::set<std::string> others, list_overlapping_directories(locations));
  const ClaimRecord located{.token = record_.token, .result_paths = std::move(locations.result_paths)};
  for (const std::string& other : others) {
    HANDOFF_ASSIGN_OR_RETURN(FileDescriptor lock, lock_metadata(other));
    HANDOFF_ASSIGN_OR_RETURN(std::set<uint64_t> tokens, list_tokens(other));
    tokens.erase(record_.token);
    if (tokens.empty()) continue;
    HANDOFF_ASSIGN_OR_RETURN(std::vector<OtherClaim> claims, read_claims(other, tokens));
    lock.reset();
    for (OtherClaim& claim : claims) {
      HANDOFF_ASSIGN_OR_RETURN(ResultLocations claimed, locate_results(other, claim.record.result_paths));
      claim.record.result_paths = std::move(claimed.result_paths);
    }
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<pb::JobStatus> jobs, options.list_jobs());
    const Review review = review_claims(located, /*attaches=*/false, claims, jobs);
    if (review.owner != nullptr) return describe_conflict({}, review);
    for (const uint64_t token : review.dead_tokens) previous_claims_.emplace_back(other, token);
  }
  return absl::OkStatus();
}

ResultClaim::ResultClaim(fs::path directory, ClaimRecord record)
    : directory_(std::move(directory)), record_(std::move(record)) {}

absl::StatusOr<std::unique_ptr<ResultClaim>> ResultClaim::acquire(const fs::path& directory, ClaimRecord record,
                                                                  const ClaimOptions& options) {
  std::unique_ptr<ResultClaim> claim(new ResultClaim(directory, std::move(record)));
  std::set<uint64_t> cleared_tokens;  // Of the claims that are not in the way, or not live.
  TimeUs foreign_deadline_us = 0;
  for (bool has_waited = false;;) {
    HANDOFF_ASSIGN_OR_RETURN(FileDescriptor lock, lock_metadata(directory));
    HANDOFF_ASSIGN_OR_RETURN(std::set<uint64_t> tokens, list_tokens(directory));
    if (std::ranges::includes(cleared_tokens, tokens)) {
      HANDOFF_RETURN_IF_ERROR(claim->create_file());
      lock.reset();
      HANDOFF_RETURN_IF_ERROR(check_letter_case(directory, claim->record_.result_paths, claim->get_path() / "probe"));
      HANDOFF_RETURN_IF_ERROR(claim->check_other_directories(options));
      return claim;
    }
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<OtherClaim> claims, read_claims(directory, tokens));
    lock.reset();
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<pb::JobStatus> jobs, options.list_jobs());
    Review review = review_claims(claim->record_, options.attaches, claims, jobs);
    claim->previous_claims_.clear();
    for (const uint64_t token : review.dead_tokens) claim->previous_claims_.emplace_back(directory, token);
    cleared_tokens = review.owner == nullptr ? std::move(tokens) : std::set<uint64_t>();
    if (review.owner == nullptr) continue;
    if (review.owner_job != nullptr) {
      // The claim of a collector has no digest, and that of release 0.4.0 covers the times of [files].
      if (!review.is_same_job && options.fetch_definition_digest) {
        HANDOFF_ASSIGN_OR_RETURN(const uint64_t digest, options.fetch_definition_digest(review.owner_job->id()));
        review.is_same_job = digest == claim->record_.definition_digest;
      }
      if (!review.is_same_job || !options.attaches) return describe_conflict(directory, review);
      absl::StatusOr<std::unique_ptr<ResultClaim>> attached = open(directory, review.owner->record.token);
      if (attached.ok()) (*attached)->record_.job = review.owner_job->id();
      if (!absl::IsNotFound(attached.status())) return attached;
    } else if (review.owner->record.job != 0) {
      if (foreign_deadline_us == 0) foreign_deadline_us = get_time_us() + kForeignOwnerTimeoutUs;
      if (get_time_us() > foreign_deadline_us) return describe_conflict(directory, review);
    } else if (!std::exchange(has_waited, true)) {
      options.on_notice(fmt::format("waiting for another command that is submitting a job for {}", directory.string()));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

absl::StatusOr<std::unique_ptr<ResultClaim>> ResultClaim::open(const fs::path& directory, uint64_t token) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_metadata(directory));
  HANDOFF_ASSIGN_OR_RETURN(ClaimRecord record, read_record(directory, token));
  std::unique_ptr<ResultClaim> claim(new ResultClaim(directory, std::move(record)));
  HANDOFF_RETURN_IF_ERROR(claim->open_file_shared());
  return claim;
}

ResultClaim::~ResultClaim() {
  if (is_created_here_ && record_.job == 0) release().IgnoreError();
}

fs::path ResultClaim::get_path() const { return get_claim_path(directory_, record_.token); }

bool ResultClaim::is_held() const { return has_entry(get_path() / kFileName); }

std::optional<std::string> ResultClaim::find_overlapping_path(const std::vector<std::string>& paths) const {
  return PathIndex(record_.result_paths).find_overlapping_path(paths);
}

absl::StatusOr<std::vector<ClaimRecord>> ResultClaim::list_other_live_claims(const ClaimOptions& options) const {
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor lock, lock_metadata(directory_));
  HANDOFF_ASSIGN_OR_RETURN(std::set<uint64_t> tokens, list_tokens(directory_));
  tokens.erase(record_.token);
  HANDOFF_ASSIGN_OR_RETURN(std::vector<OtherClaim> claims, read_claims(directory_, tokens));
  lock.reset();
  std::vector<ClaimRecord> records;
  if (claims.empty()) return records;
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<pb::JobStatus> jobs, options.list_jobs());
  for (OtherClaim& claim : claims) {
    if (is_claim_live(claim, find_job(claim, jobs))) records.push_back(std::move(claim.record));
  }
  return records;
}

absl::Status ResultClaim::create_file() {
  HANDOFF_RETURN_IF_ERROR(make_directory_durably(get_path()));
  HANDOFF_RETURN_IF_ERROR(replace_file_durably(get_path() / kFileName, format_record(record_)));
  is_created_here_ = true;
  return open_file_shared();
}

absl::Status ResultClaim::open_file_shared() {
  const fs::path path = get_path() / kFileName;
  HANDOFF_ASSIGN_OR_RETURN(file_, open_file(path, O_RDWR | O_APPEND));
  if (TEMP_FAILURE_RETRY(flock(file_.get(), LOCK_SH)) != 0) return make_errno_status(errno, path.string());
  return absl::OkStatus();
}

absl::Status ResultClaim::append_lines(std::string_view lines) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_metadata(directory_));
  HANDOFF_ASSIGN_OR_RETURN(const std::string text, read_file(get_descriptor_path(file_.get())));
  // A full disk or a crash may have truncated the last line, which could then parse as another one.
  if (!text.ends_with('\n') && ::ftruncate(file_.get(), static_cast<off_t>(text.rfind('\n') + 1)) != 0)
    return make_errno_status(errno, get_path().string());
  absl::Status status = write_all(file_.get(), lines);
  if (status.ok()) status = sync_file(file_.get());
  return add_context(status, get_path().string());
}

absl::Status ResultClaim::evict_previous_owners() {
  for (const auto& [directory, token] : std::exchange(previous_claims_, {})) {
    HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_metadata(directory));
    HANDOFF_RETURN_IF_ERROR(remove_claim(directory, token));
  }
  return absl::OkStatus();
}

absl::Status ResultClaim::record_job(JobId job) {
  record_.job = job;
  return append_lines(fmt::format("job\t{}\n", job));
}

absl::Status ResultClaim::allow_overwrite() {
  return std::exchange(record_.may_overwrite, true) ? absl::OkStatus() : append_lines("overwrite\n");
}

absl::Status ResultClaim::update_upload_paths(const std::map<ObjectIndex, std::string>& paths) {
  std::string lines;
  for (const auto& [object, path] : paths) {
    if (std::exchange(record_.upload_paths[object], path) != path) lines += format_upload_line(object, path);
  }
  return lines.empty() ? absl::OkStatus() : append_lines(lines);
}

absl::Status ResultClaim::release() {
  file_.reset();
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_metadata(directory_));
  return remove_claim(directory_, record_.token);
}

decltype(ClaimOptions::list_jobs) make_job_lister(SchedulerClient& client) {
  return [&client]() -> absl::StatusOr<std::vector<pb::JobStatus>> {
    pb::ClientRequest request;
    request.mutable_jobs();
    HANDOFF_RETURN_IF_ERROR(client.connect(kFirstConnectDurationUs));
    HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client.call_until_answered(request));
    return std::vector<pb::JobStatus>(reply.jobs().begin(), reply.jobs().end());
  };
}

}  // namespace handoff
