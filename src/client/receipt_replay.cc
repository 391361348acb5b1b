#include "client/receipt_replay.h"

#include <algorithm>
#include <ranges>

#include "client/digest_tracker.h"

namespace handoff {
namespace {

using Receipts = std::span<const pb::ExportReceipt>;

// A job finishes only after it has exported again whatever a rerun has outdated. So the last receipt of each of its
// tasks holds, even if it precedes a rerun that has changed other outputs of an ancestor.
bool are_last_receipts_current(const pb::JobStatus& status) { return status.state() == "finished"; }

std::string format_result_lines(JobKey job, Receipts receipts, const pb::JobStatus& status, const Manifest& manifest) {
  DigestTracker tracker;
  std::vector<uint64_t> change_counts;
  for (const pb::ExportReceipt& receipt : receipts) {
    const pb::CommitReceipt& commit = receipt.commit();
    change_counts.push_back(
        receipt.results().empty() ? 0 : tracker.add_digests(commit.task_fingerprints(), commit.task_digests()));
  }
  tracker.invalidate_digests(status.unreproduced_fingerprints());
  std::string lines = tracker.apply_digests(manifest);
  std::vector<uint64_t> versions;
  for (size_t index = 0; index < receipts.size(); ++index) {
    const pb::ExportReceipt& receipt = receipts[index];
    const uint64_t revision =
        are_last_receipts_current(status) ? tracker.get_revision() : tracker.get_revision(change_counts[index]);
    for (const pb::ExportReceipt::Result& result : receipt.results()) {
      // A receipt has all results of one commit, whichever attempt first produced the bytes of each.
      const ResultRecord record{from_proto(result.content()), receipt.commit().fingerprint(), job,
                                static_cast<uint32_t>(receipt.sequence()), revision};
      lines += format_result_line(result.path(), record);
      versions.push_back(hash_version(hash_stored_version(result.version()), record.content));
    }
  }
  return lines + format_versions_line(std::move(versions));
}

// In an unfinished job, a check counts only if no later receipt shows other outputs of its ancestors.
std::string format_check_lines(JobKey job, Receipts receipts, const pb::JobStatus& status, const Manifest& manifest) {
  const auto is_check = [](const pb::ExportReceipt& receipt) { return receipt.results().empty(); };
  if (std::ranges::none_of(receipts, is_check)) return "";
  absl::flat_hash_map<uint64_t, uint64_t> last_digests;
  DigestTracker tracker(/*is_for_checks=*/true);
  std::vector<uint64_t> fingerprints;
  for (const pb::ExportReceipt& receipt : std::views::reverse(receipts)) {
    const pb::CommitReceipt& commit = receipt.commit();
    std::vector<uint64_t> digests;
    for (int index = 0; index < std::min(commit.task_fingerprints_size(), commit.task_digests_size()); ++index)
      digests.push_back(
          last_digests.try_emplace(commit.task_fingerprints(index), commit.task_digests(index)).first->second);
    const bool is_current = are_last_receipts_current(status) || std::ranges::equal(digests, commit.task_digests());
    if (!is_current || !is_check(receipt)) continue;
    tracker.add_digests(commit.task_fingerprints(), digests);
    fingerprints.push_back(commit.fingerprint());
  }
  std::string lines = tracker.apply_digests(manifest);
  for (const uint64_t fingerprint : fingerprints)
    lines += format_check_line(fingerprint, CheckRecord{tracker.get_revision(), job.token});
  return lines;
}

// A takeover writes no receipt for an adopted result that the location already has. Once it has finished, those results
// agree with its outputs, so a rerun in the job that delivered them no longer outdates them. Each record keeps its job,
// whose environment it has.
std::string format_renewal_lines(JobKey job, const Manifest& manifest) {
  // The takeover may have adopted other outputs than those of a third job's digest.
  const auto has_foreign_change = [&](const ResultRecord& record) {
    return std::ranges::any_of(manifest.change_revisions, [&](const auto& entry) {
      return entry.first != job.token && entry.first != record.job.token && entry.second > record.revision;
    });
  };
  const auto has_own_change = [&](const ResultRecord& record) {
    const auto entry = manifest.change_revisions.find(record.job.token);
    return entry != manifest.change_revisions.end() && entry->second > record.revision;
  };
  std::map<JobKey, std::string> lines_by_job;
  std::vector<uint64_t> indexes;
  for (auto [path, record] : manifest.results) {
    if (!manifest.is_kept(job.token, record) || !has_own_change(record) || has_foreign_change(record)) continue;
    record.revision = manifest.revision;
    lines_by_job[record.job] += format_result_line(path, record);
    indexes.push_back(manifest.result_line_count + indexes.size());
  }
  if (indexes.empty()) return "";
  std::string lines;
  for (const auto& [earlier_job, result_lines] : lines_by_job) lines += format_job_line(earlier_job) + result_lines;
  return lines + format_job_line(job) + format_kept_line(job.token, std::move(indexes));
}

}  // namespace

uint64_t hash_stored_version(std::string_view version) { return version.empty() ? 0 : hash_bytes(version).low | 1; }

void replay_receipts(JobKey job, Receipts receipts, const pb::JobStatus& status, const Manifest& manifest,
                     absl::FunctionRef<void(const std::string&)> append_lines) {
  const bool is_finished_takeover = are_last_receipts_current(status) && status.adopted_task_count() > 0;
  if (receipts.empty() && status.unreproduced_fingerprints().empty() && !is_finished_takeover) return;
  // The environment of a job only gains values, so the last receipt has all of them.
  append_lines(format_job_line(job) +
               (receipts.empty() ? "" : format_environment_line(job.token, receipts.back().commit().environment())));
  append_lines(format_result_lines(job, receipts, status, manifest));
  append_lines(format_check_lines(job, receipts, status, manifest));
  if (is_finished_takeover) append_lines(format_renewal_lines(job, manifest));
}

}  // namespace handoff
