// The results of jobs at a URL, which the workers write. docs/formats.md describes the manifests.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "client/result_store.h"
#include "protocol/client.pb.h"
#include "storage/result_location.h"

namespace handoff {

// The job that may export to a URL.
struct ExportingJob {
  uint64_t epoch = 0;              // 0: there has been none.
  uint64_t token = 0;              // From shorten_token.
  uint64_t definition_digest = 0;  // As in ClaimRecord.
};

// The manifest is the concatenation of one immutable object per epoch. A writer obtains two consecutive epochs: the
// first one stops every earlier export, and the second one has the lines that the writer has added since. So the
// results cannot change while it compares them, and of two concurrent writers at most one commits.
//
// A client may stall at any point. So it writes only objects that are named after its own epoch, deletes only the
// records of lower epochs, and changes a result only through remove_results of exporter.h.
//
// In these methods, `jobs` are those that the scheduler lists, of which only the last exporting job matters.
class UrlStore final : public ResultStore {
 public:
  // Reads the manifest without the receipts. `url` is from normalize_results_url.
  static absl::StatusOr<std::unique_ptr<UrlStore>> open(std::string url);

  // The highest epoch that this store has read or created.
  uint64_t get_epoch() const { return epoch_; }
  const ExportingJob& get_last_job() const { return state_.job; }

  // Adds the present receipts to `manifest`, and writes nothing. Neither method below may follow.
  absl::Status read_receipts(std::span<const pb::JobStatus> jobs, Manifest* manifest);
  // Stops the exports of all earlier jobs, and adds their receipts to `manifest`. Returns kAlreadyExists if another
  // client has created an epoch since `open`.
  absl::Status begin_update(std::span<const pb::JobStatus> jobs, Manifest* manifest);
  // Requires begin_update. Moves the results of the summary task at `paths` to .handoff/replaced/, or `discards` them.
  // Returns kAlreadyExists if another client has begun an update meanwhile, whose results then stay unchanged.
  absl::Status remove_summary(std::vector<std::string> paths, const std::string& job_token, bool discards);
  // Requires begin_update, and makes the lines since then durable. A job with a `token` other than 0 becomes the last
  // one, and has get_epoch(). Returns kAlreadyExists if another client has begun an update meanwhile.
  absl::Status commit_update(uint64_t token = 0, uint64_t definition_digest = 0, bool may_export = false);

  std::filesystem::path get_directory() const override { return {}; }
  std::string get_location() const override { return url_; }
  std::string locate_result(std::string_view path) const override;
  absl::Status update_manifest(Manifest* manifest) override;
  // The lines stay in memory until commit_update.
  absl::Status append_lines(Manifest* manifest, absl::FunctionRef<std::string()> format_lines) override;
  std::string read_definitions() override;
  // Requires begin_update, and may be called once after it.
  absl::Status append_definitions(std::string_view text) override;
  absl::StatusOr<std::vector<std::optional<ResultStamp>>> read_versions(const std::vector<std::string>& paths) override;
  absl::StatusOr<std::vector<bool>> compare_contents(const std::vector<std::string>& paths,
                                                     const Manifest& manifest) override;
  std::optional<uint64_t> measure_replaced_files() override;

 private:
  // The second line of each epoch's object.
  struct State {
    ExportingJob job;
    bool has_receipts = false;  // The manifest lacks the receipts of `job`.
  };

  UrlStore(std::shared_ptr<Storage> storage, std::string url);

  std::string locate_metadata(std::string_view name) const;
  // Reads the epochs above `epoch_`.
  absl::Status load_epochs();
  absl::Status load_directory_manifest();
  absl::Status create_epoch(const State& state);
  void apply_receipts(std::vector<pb::ExportReceipt> receipts, std::span<const pb::JobStatus> jobs, Manifest* manifest);

  const std::shared_ptr<Storage> storage_;
  const std::string url_;
  const ResultLocation location_;
  uint64_t epoch_ = 0;
  uint64_t epoch_id_ = 0;  // The random number of the last epoch that this store has created.
  State state_;
  std::string lines_;        // Manifest::parsed_bytes is an offset in them.
  size_t stored_bytes_ = 0;  // The part of `lines_` that the epochs have.
};

// Opens a results directory or URL for reading, and loads its `manifest`, with the receipts.
absl::StatusOr<std::unique_ptr<ResultStore>> read_result_store(const std::string& location,
                                                               std::span<const pb::JobStatus> jobs, Manifest* manifest);

// Returns `url` without a trailing slash, or kInvalidArgument unless workers can write results there.
absl::StatusOr<std::string> normalize_results_url(std::string_view url);

}  // namespace handoff
