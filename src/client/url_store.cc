#include "client/url_store.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/parallel.h"
#include "base/random.h"
#include "client/receipt_replay.h"
#include "job/summary_task.h"
#include "storage/exporter.h"
#include "storage/url.h"

namespace handoff {
namespace {

constexpr size_t kReadThreadCount = 8;
// The lease of a client's own removals, and its least wait for a superseded export. It equals the default lease.
constexpr TimeUs kAbortDelayUs = 10 * kSecond;

absl::Status describe_concurrent_submit(const std::string& url) {
  return absl::AlreadyExistsError(fmt::format("another command is submitting a job for {}; run this one again", url));
}

// Requires an epoch at `url`, which may have been a results directory. A collector looks for epochs while it holds the
// metadata lock, so none changes a result after this call.
absl::Status wait_for_collectors(const std::string& url) {
  HANDOFF_ASSIGN_OR_RETURN(const Url parsed, parse_url(url));
  const std::filesystem::path directory = parsed.path;
  if (parsed.scheme != UrlScheme::kFile || !has_entry(directory / kMetadataDirectoryName / "lock"))
    return absl::OkStatus();
  return lock_metadata(directory).status();
}

}  // namespace

absl::StatusOr<std::string> normalize_results_url(std::string_view url) {
  HANDOFF_ASSIGN_OR_RETURN(const Url parsed, parse_url(url));
  if (parsed.is_http())
    return absl::InvalidArgumentError(
        fmt::format("results cannot be written to {}; use an s3:// or a file:// URL", describe_url(url)));
  if (parsed.scheme != UrlScheme::kFile) return normalize_url(url);
  const std::filesystem::path path = std::filesystem::path(parsed.path).lexically_normal();
  if (!path.has_relative_path())
    return absl::InvalidArgumentError("results cannot be written to file:///, the root directory");
  if (std::error_code error; parsed.path.find("/..") != std::string::npos &&
                             std::filesystem::weakly_canonical(parsed.path + "/", error) / "" !=
                                 std::filesystem::weakly_canonical(path / "", error) / "") {
    return absl::InvalidArgumentError(fmt::format(
        "{} has `..` after a symbolic link, so it is not {}; write the path without `..`", url, path.native()));
  }
  return normalize_url(convert_to_url(path.native()));
}

absl::StatusOr<std::unique_ptr<ResultStore>> read_result_store(const std::string& location,
                                                               std::span<const pb::JobStatus> jobs,
                                                               Manifest* manifest) {
  if (is_url(location)) {
    HANDOFF_ASSIGN_OR_RETURN(std::unique_ptr<UrlStore> store, UrlStore::open(location));
    HANDOFF_RETURN_IF_ERROR(store->read_receipts(jobs, manifest));
    return store;
  }
  auto store = std::make_unique<DirectoryStore>(location);
  HANDOFF_RETURN_IF_ERROR(store->update_manifest(manifest));
  return store;
}

UrlStore::UrlStore(std::shared_ptr<Storage> storage, std::string url)
    : storage_(std::move(storage)), url_(std::move(url)), location_(*storage_, url_) {}

absl::StatusOr<std::unique_ptr<UrlStore>> UrlStore::open(std::string url) {
  HANDOFF_ASSIGN_OR_RETURN(StorageConfig config, load_storage_config(""));
  std::unique_ptr<UrlStore> store(new UrlStore(make_storage(std::move(config)), std::move(url)));
  HANDOFF_RETURN_IF_ERROR(store->load_epochs());
  if (store->epoch_ == 0) HANDOFF_RETURN_IF_ERROR(store->load_directory_manifest());
  return store;
}

std::string UrlStore::locate_result(std::string_view path) const { return join_url(url_, path); }

std::string UrlStore::locate_metadata(std::string_view name) const {
  return locate_result(fmt::format("{}/{}", kMetadataDirectoryName, name));
}

absl::Status UrlStore::load_epochs() {
  HANDOFF_ASSIGN_OR_RETURN(std::vector<uint64_t> epochs, location_.list_epochs());
  std::erase_if(epochs, [&](uint64_t epoch) { return epoch <= epoch_; });
  std::vector<absl::StatusOr<std::string>> texts(epochs.size());
  run_in_parallel(epochs.size(), kReadThreadCount,
                  [&](size_t index) { texts[index] = location_.read_manifest(epochs[index]); });
  for (size_t index = 0; index < epochs.size(); ++index) {
    const std::string url = locate_metadata(fmt::format("manifest-{}", ++epoch_));
    if (epochs[index] != epoch_) {
      return absl::FailedPreconditionError(fmt::format(
          "{} is missing, and the later manifests depend on it; restore it, or delete {} to recompute every result",
          url, locate_metadata("")));
    }
    HANDOFF_ASSIGN_OR_RETURN(const std::string text, std::move(texts[index]));
    const std::string_view lines = std::string_view(text).substr(std::min(text.size(), kManifestHeader.size()));
    const std::vector<absl::string_view> fields =
        absl::StrSplit(absl::string_view(lines.data(), std::min(lines.size(), lines.find('\n'))), '\t');
    if (!text.starts_with(kManifestHeader) || !text.ends_with('\n') || fields.size() != 7 || fields[0] != "epoch" ||
        !absl::SimpleAtoi(fields[2], &state_.job.epoch) || !absl::SimpleHexAtoi(fields[3], &state_.job.token) ||
        !absl::SimpleHexAtoi(fields[4], &state_.job.definition_digest) ||
        !absl::SimpleAtob(fields[5], &state_.has_receipts))
      return describe_unknown_version(url, "a results manifest", text);
    lines_ += lines;
    stored_bytes_ = lines_.size();
  }
  return absl::OkStatus();
}

// The location may have been a results directory, or be a copy of one. Its lines then become part of the first epoch.
absl::Status UrlStore::load_directory_manifest() {
  const std::string url = locate_metadata("manifest");
  const absl::StatusOr<std::string> text = storage_->read_object(url);
  if (absl::IsNotFound(text.status())) return absl::OkStatus();
  HANDOFF_RETURN_IF_ERROR(text.status());
  if (!text->starts_with(kManifestHeader)) return describe_unknown_version(url, "a results manifest", *text);
  lines_ = text->substr(kManifestHeader.size()) + "\n";
  return absl::OkStatus();
}

absl::Status UrlStore::create_epoch(const State& state) {
  // The random number tells this object from that of a concurrent client.
  epoch_id_ = generate_random_id();
  const std::string text = fmt::format("{}epoch\t{:016x}\t{}\t{:016x}\t{:016x}\t{:d}\tend\n{}", kManifestHeader,
                                       epoch_id_, state.job.epoch, state.job.token, state.job.definition_digest,
                                       state.has_receipts, std::string_view(lines_).substr(stored_bytes_));
  const absl::Status status = location_.create_epoch(epoch_ + 1, text);
  if (absl::IsAlreadyExists(status)) return describe_concurrent_submit(url_);
  HANDOFF_RETURN_IF_ERROR(status);
  ++epoch_;
  state_ = state;
  stored_bytes_ = lines_.size();
  return absl::OkStatus();
}

void UrlStore::apply_receipts(std::vector<pb::ExportReceipt> receipts, std::span<const pb::JobStatus> jobs,
                              Manifest* manifest) {
  const auto append = [&](const std::string& lines) { append_lines(manifest, [&] { return lines; }).IgnoreError(); };
  append("");
  if (!state_.has_receipts) return;
  // A job from before a deletion of the location may have the same epoch.
  std::erase_if(receipts, [&](const pb::ExportReceipt& receipt) {
    return shorten_token(receipt.commit().job_token()) != state_.job.token;
  });
  const auto job = std::ranges::find(jobs, state_.job.token,
                                     [](const pb::JobStatus& status) { return shorten_token(status.token()); });
  replay_receipts(make_export_key(state_.job.epoch, state_.job.token), receipts,
                  job != jobs.end() ? *job : pb::JobStatus::default_instance(), *manifest, append);
}

absl::Status UrlStore::read_receipts(std::span<const pb::JobStatus> jobs, Manifest* manifest) {
  std::vector<pb::ExportReceipt> receipts;
  // A client that commits an update meanwhile removes the receipts.
  for (uint64_t previous_epoch = 0; state_.has_receipts && std::exchange(previous_epoch, epoch_) != epoch_;) {
    HANDOFF_ASSIGN_OR_RETURN(receipts, location_.read_receipts(state_.job.epoch));
    HANDOFF_RETURN_IF_ERROR(load_epochs());
  }
  apply_receipts(std::move(receipts), jobs, manifest);
  return absl::OkStatus();
}

absl::Status UrlStore::begin_update(std::span<const pb::JobStatus> jobs, Manifest* manifest) {
  HANDOFF_RETURN_IF_ERROR(create_epoch(state_));
  HANDOFF_RETURN_IF_ERROR(wait_for_collectors(url_));
  // Even if no job has exported since the last update, a stalled client may be removing a summary.
  HANDOFF_ASSIGN_OR_RETURN(std::vector<pb::ExportReceipt> receipts,
                           location_.abort_lower_exports(epoch_, kAbortDelayUs, state_.job.epoch));
  apply_receipts(std::move(receipts), jobs, manifest);
  return absl::OkStatus();
}

absl::Status UrlStore::remove_summary(std::vector<std::string> paths, const std::string& job_token, bool discards) {
  if (paths.empty()) return absl::OkStatus();
  const absl::Status status = remove_results(
      *storage_, {url_, epoch_, std::string(kSummaryTaskName), std::move(paths), job_token, discards, epoch_id_},
      kAbortDelayUs);
  return absl::IsAborted(status) ? describe_concurrent_submit(url_) : status;
}

absl::Status UrlStore::commit_update(uint64_t token, uint64_t definition_digest, bool may_export) {
  HANDOFF_RETURN_IF_ERROR(
      create_epoch(token == 0 ? State{state_.job} : State{{epoch_ + 1, token, definition_digest}, may_export}));
  // Receipts that stay are ignored, and a later update removes them.
  location_.remove_receipts(epoch_ - 1).IgnoreError();
  return absl::OkStatus();
}

absl::Status UrlStore::update_manifest(Manifest* manifest) {
  parse_manifest_lines(std::string_view(lines_).substr(manifest->parsed_bytes), manifest);
  return absl::OkStatus();
}

absl::Status UrlStore::append_lines(Manifest* manifest, absl::FunctionRef<std::string()> format_lines) {
  HANDOFF_RETURN_IF_ERROR(update_manifest(manifest));
  lines_ += format_lines();
  return update_manifest(manifest);
}

std::string UrlStore::read_definitions() {
  // The file of a former results directory has no epoch in its name, and so comes first.
  std::vector<ObjectInfo> objects = storage_->list_objects(locate_metadata(kDefinitionsName), {.is_recursive = false})
                                        .value_or(std::vector<ObjectInfo>());
  std::ranges::stable_sort(objects, {}, [](const ObjectInfo& object) { return object.name.size(); });
  std::vector<std::string> texts(objects.size());
  run_in_parallel(objects.size(), kReadThreadCount, [&](size_t index) {
    texts[index] = storage_->read_object(locate_metadata(objects[index].name)).value_or("");
  });
  return fmt::to_string(fmt::join(texts, ""));
}

absl::Status UrlStore::append_definitions(std::string_view text) {
  return storage_->write_object(locate_metadata(fmt::format("{}-{}", kDefinitionsName, epoch_)), text);
}

absl::StatusOr<std::vector<std::optional<ResultStamp>>> UrlStore::read_versions(const std::vector<std::string>& paths) {
  // A job does not declare whether a result is a file or a directory.
  std::vector<ResultPath> results;
  results.reserve(2 * paths.size());
  for (const std::string& path : paths) results.insert(results.end(), {{path, false}, {path, true}});
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::optional<ResultVersion>> versions,
                           location_.read_result_versions(results));
  std::vector<std::optional<ResultStamp>> stamps(paths.size());
  for (size_t index = 0; index < paths.size(); ++index) {
    const std::optional<ResultVersion>& file = versions[2 * index];
    const std::optional<ResultVersion>& directory = versions[2 * index + 1];
    // In S3, a key can be an object and a prefix at once. Only a checksum then tells whether the result is intact.
    if (const std::optional<ResultVersion>& version = file ? file : directory)
      stamps[index] = {file && directory ? 0 : hash_stored_version(version->version), version->modified_at_ns};
  }
  return stamps;
}

absl::StatusOr<std::vector<bool>> UrlStore::compare_contents(const std::vector<std::string>& paths,
                                                             const Manifest& manifest) {
  std::vector<absl::StatusOr<FileDigest>> digests(paths.size());
  std::atomic<bool> has_failed = false;
  run_in_parallel(paths.size(), kReadThreadCount, [&](size_t index) {
    if (has_failed) return;
    digests[index] = location_.hash_result({paths[index], manifest.results.at(paths[index]).content.is_directory});
    if (is_read_failure(digests[index].status())) has_failed = true;
  });
  std::vector<bool> matches(paths.size());
  for (size_t index = 0; index < paths.size(); ++index) {
    const absl::StatusOr<FileDigest>& digest = digests[index];
    if (is_read_failure(digest.status())) return digest.status();
    const ObjectContent& content = manifest.results.at(paths[index]).content;
    matches[index] = digest.ok() && digest->size_bytes == content.size_bytes && digest->checksum == content.checksum;
  }
  return matches;
}

std::optional<uint64_t> UrlStore::measure_replaced_files() {
  const absl::StatusOr<std::vector<ObjectInfo>> objects =
      storage_->list_objects(locate_metadata(kReplacedDirectoryName) + "/", {.follows_links = false});
  std::optional<uint64_t> size_bytes;
  for (const ObjectInfo& object : objects.value_or(std::vector<ObjectInfo>())) {
    if (!object.is_directory) size_bytes = size_bytes.value_or(0) + object.size_bytes;
  }
  return size_bytes;
}

}  // namespace handoff
