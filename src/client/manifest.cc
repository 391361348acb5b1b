// docs/formats.md lists the fields of each kind of line. They mean:
//
// - `file`, `directory`, `absent`: A result, of which the last kind has size and checksum 0; the last line for a path
//   counts, unless a later one lies in that path. It is outdated if the digest of an ancestor has a higher REVISION.
// - `versions`, `refuted`: Each HASH combines the version of a result with the size and checksum that it had then. A
//   version covers the inode, size, modification time and change time of each entry. `refuted` revokes a hash.
//   Other hashes combine the fingerprint of a file:// import with a change time of its source; see import_check.cc.
// - `digest`: Covers the declared outputs of a task that a result descends from, and precedes that result. REVISION
//   exceeds every earlier one, unless the line only repeats a `checked_digest` or records a rejected rerun with DIGEST
//   0. A DIGEST of 0 is unknown. A task's logs have a line of their own, under a hash of its FINGERPRINT.
// - `digest`, under a second fingerprint: For a task with optional outputs, covers only which outputs are present. It
//   is the one that counts with `rerun = "equivalent"`.
// - `checked_digest`: Like `digest`, for outputs that only a check descends from. A rerun need not reproduce them.
// - `checked`: A task that leads to no result has succeeded in the job with TOKEN. REVISION is as for a result, and `-`
//   revokes an earlier line.
// - `environment`: The variables of the workers that ran a job's tasks, as `NAME=DIGEST,DIGEST` separated by spaces,
//   after the word `+`. A digest is the low 32 bits of the XXH3-128 of `NAME=VALUE`, and 0 means unset. PATH and
//   LD_LIBRARY_PATH have the real paths of their existing directories as VALUE, and are compared only if every worker
//   has PATH. The lines of one job add up. A job without one matches any environment.
// - `choice`: A name of --ignore-env, or after `=` one of --rerun-env; the last for a name counts.
// - `external`: The letter case of a column, with the path `STEP$COLUMN` and a digest as the time. A line is a change
//   if its size differs from the path's previous line, or the digest, or without two digests the time.
// - `indexes`: The HANDOFF_TASK_INDEX of each task that is new or has moved, in hexadecimal.
// - `sources`: The version of each external input that is new or has changed. A required one that is gone keeps its
//   last.
// - `listings`: Which step of a TOML job has listed which entry of `[external]`.
// - `declared`: The external inputs that FINGERPRINT stands for, each a hash of its name, path and version; the last
//   line counts. Without them, the task has BASE_FINGERPRINT. A task keeps an earlier fingerprint with
//   --keep-external.
// - `layout`: KEY stands for a step, its command, an entry and a column. VALUE has bit 0 if a submit had no directory
//   for that column in the entry's paths, and bit 1 if a submit had one; the last line counts.
// - `submitted`: The job with TOKEN has the `external` and `indexes` lines before this one. TIME_NS, since 1970, is
//   that of its submit.
// - `supplied`: The job with TOKEN has kept or may have adopted these tasks of the job with EARLIER_TOKEN, despite an
//   ignored change, or with an absent output. What it makes from them also has their variables.
// - `overwrite`: A job that was given --resume or --overwrite.
// - `job`: The random token of the job that the following lines with that CLUSTER_ID and JOB mean.
// - `kept`: The results that --resume kept for a job, such as `0-7,9-9`, by their index among the `file`, `directory`
//   and `absent` lines.
// - `planned`: The highest REVISION when a resume kept results. Once another job changes a digest, the further results
//   and checks of the job with TOKEN have REVISION 0.
// - `ancestors`: Limits that to the digests whose fingerprints have these low 32 bits: those of the kept results'
//   tasks, their ancestors and consumed logs.
// - `id`: The random number by which the scheduler knows this directory.
#include "client/manifest.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <vector>

#include "base/file.h"
#include "client/path_index.h"

namespace handoff {
namespace {

// The last field of every line, by which a truncated line is recognized.
constexpr char kEndField[] = "end";

namespace fs = std::filesystem;

using Fields = std::vector<absl::string_view>;

fs::path get_manifest_path(const fs::path& results_directory) {
  return results_directory / kMetadataDirectoryName / "manifest";
}

bool parse_job_key(const Fields& fields, const Manifest& manifest, JobKey* key) {
  if (!absl::SimpleHexAtoi(fields[1], &key->cluster_id) || !absl::SimpleAtoi(fields[2], &key->job)) return false;
  if (const auto entry = manifest.current_tokens.find(*key); entry != manifest.current_tokens.end()) {
    key->token = entry->second;
  }
  return true;
}

void parse_kept_ranges(absl::string_view text, std::map<uint64_t, uint64_t>* ranges) {
  for (const absl::string_view range : absl::StrSplit(text, ',')) {
    const std::pair<absl::string_view, absl::string_view> bounds = absl::StrSplit(range, '-');
    uint64_t first = 0;
    uint64_t last = 0;
    if (absl::SimpleAtoi(bounds.first, &first) && absl::SimpleAtoi(bounds.second, &last)) (*ranges)[first] = last;
  }
}

bool parse_result(const Fields& fields, const Manifest& manifest, ResultRecord* record, std::string* path) {
  record->content.is_directory = fields[0] == "directory";
  record->content.is_absent = fields[0] == "absent";
  return (fields[0] == "file" || record->content.is_directory || record->content.is_absent) &&
         parse_job_key(fields, manifest, &record->job) && absl::SimpleAtoi(fields[3], &record->attempt) &&
         absl::SimpleHexAtoi(fields[4], &record->fingerprint) &&
         absl::SimpleAtoi(fields[5], &record->content.size_bytes) && fields[6].size() == 32 &&
         absl::SimpleHexAtoi(fields[6].substr(0, 16), &record->content.checksum.high) &&
         absl::SimpleHexAtoi(fields[6].substr(16), &record->content.checksum.low) && absl::CUnescape(fields[7], path) &&
         absl::SimpleAtoi(fields[8], &record->revision);
}

void parse_environment_line(const Fields& fields, Manifest* manifest) {
  uint64_t token = 0;
  if (fields.size() == 4 && fields[0] == "environment" && absl::SimpleHexAtoi(fields[1], &token)) {
    auto& records = manifest->environments;
    EnvironmentRecord& record = records.try_emplace(token, EnvironmentRecord{.index = records.size()}).first->second;
    record.digests.add_workers(EnvironmentDigests::parse_text({fields[2].data(), fields[2].size()}));
    record.hash = hash_bytes(record.digests.format_text()).low;
  }
  std::string patterns;
  if (fields.size() == 3 && fields[0] == "choice" && absl::CUnescape(fields[1], &patterns)) {
    for (const auto& [name, choice] : parse_choices(patterns)) manifest->choices[name] = choice;
  }
}

void parse_supplied_line(const Fields& fields, Manifest* manifest) {
  SuppliedTask task;
  if (uint64_t token = 0; fields.size() == 5 && fields[0] == "supplied" && absl::SimpleHexAtoi(fields[1], &token) &&
                          absl::SimpleHexAtoi(fields[2], &task.token)) {
    for (const absl::string_view digits : absl::StrSplit(fields[3], ',')) {
      if (absl::SimpleHexAtoi(digits, &task.fingerprint)) manifest->supplied_tasks[token].push_back(task);
    }
  }
}

void apply_digest(uint64_t fingerprint, DigestRecord digest, Manifest* manifest) {
  const auto [entry, is_first] = manifest->digests.try_emplace(fingerprint);
  DigestRecord& previous = entry->second;
  const bool is_change = !is_first && digest.revision != previous.revision;
  if (!is_first && !is_change && digest.digest == previous.digest) {
    previous.is_only_checked = digest.is_only_checked;
    return;
  }
  digest.token = manifest->last_token;
  if (is_change) {
    manifest->change_revisions[digest.token] = digest.revision;
    manifest->changed_fingerprints[digest.token].emplace_back(digest.revision, static_cast<uint32_t>(fingerprint));
  }
  const bool has_same_environment =
      manifest->get_environment(digest.token).hash == manifest->get_environment(previous.token).hash &&
      manifest->outside.get_submit(digest.token).revision == manifest->outside.get_submit(previous.token).revision;
  digest.is_nondeterministic =
      previous.is_nondeterministic || digest.digest == 0 || (is_change && has_same_environment);
  previous = digest;
  manifest->revision = std::max(manifest->revision, digest.revision);
}

void parse_ancestors_line(const Fields& fields, Manifest* manifest) {
  uint64_t token = 0;
  if (fields.size() != 4 || fields[0] != "ancestors" || !absl::SimpleHexAtoi(fields[1], &token)) return;
  std::vector<uint32_t> fingerprints;
  for (const absl::string_view digits : absl::StrSplit(fields[2], ',')) {
    if (!absl::SimpleHexAtoi(digits, &fingerprints.emplace_back())) return;
  }
  std::ranges::sort(fingerprints);
  manifest->kept_ancestors[token] = std::move(fingerprints);
}

void parse_versions_line(const Fields& fields, Manifest* manifest) {
  if (fields.size() != 3 || (fields[0] != "versions" && fields[0] != "refuted")) return;
  for (const absl::string_view digits : absl::StrSplit(fields[1], ',')) {
    uint64_t hash = 0;
    if (!absl::SimpleHexAtoi(digits, &hash) || hash == 0) continue;
    if (fields[0] == "versions") {
      manifest->versions.insert(hash);
    } else {
      manifest->versions.erase(hash);
    }
  }
}

void parse_line(absl::string_view line, Manifest* manifest) {
  const Fields fields = absl::StrSplit(line, '\t');
  if (fields.back() != kEndField) return;
  parse_environment_line(fields, manifest);
  manifest->outside.parse_line(fields);
  parse_supplied_line(fields, manifest);
  parse_ancestors_line(fields, manifest);
  parse_versions_line(fields, manifest);
  if (JobKey job; fields.size() == 4 && fields[0] == "overwrite" && parse_job_key(fields, *manifest, &job)) {
    for (auto& [other_job, is_superseded] : manifest->is_superseded) is_superseded |= !other_job.matches(job);
    manifest->is_superseded.try_emplace(job, false);
    manifest->overwriting_job = job;
  }
  if (JobKey job; fields.size() == 5 && fields[0] == "job" && parse_job_key(fields, *manifest, &job) &&
                  absl::SimpleHexAtoi(fields[3], &job.token)) {
    manifest->current_tokens[job.without_token()] = job.token;
    manifest->last_token = job.token;
    manifest->is_superseded.try_emplace(job, false);
    if (manifest->overwriting_job && !manifest->overwriting_job->matches(job)) manifest->overwriting_job.reset();
  }
  if (uint64_t token = 0; fields.size() == 4 && fields[0] == "kept" && absl::SimpleHexAtoi(fields[1], &token)) {
    parse_kept_ranges(fields[2], &manifest->kept_ranges[token]);
    manifest->planned_revisions.try_emplace(token, manifest->revision);
  }
  if (uint64_t token = 0, revision = 0; fields.size() == 4 && fields[0] == "planned" &&
                                        absl::SimpleHexAtoi(fields[1], &token) &&
                                        absl::SimpleAtoi(fields[2], &revision)) {
    manifest->planned_revisions[token] = revision;
  }
  if (uint64_t id = 0; fields.size() == 3 && fields[0] == "id" && absl::SimpleHexAtoi(fields[1], &id)) {
    manifest->directory_id = id;
  }
  uint64_t fingerprint = 0;
  if (DigestRecord digest{.is_only_checked = fields[0] == "checked_digest"};
      fields.size() == 5 && (fields[0] == "digest" || digest.is_only_checked) &&
      absl::SimpleHexAtoi(fields[1], &fingerprint) && absl::SimpleHexAtoi(fields[2], &digest.digest) &&
      absl::SimpleAtoi(fields[3], &digest.revision)) {
    apply_digest(fingerprint, digest, manifest);
  }
  if (fields.size() == 5 && (fields[0] == "checked" || fields[0] == "check") &&
      absl::SimpleHexAtoi(fields[1], &fingerprint)) {
    CheckRecord& check = manifest->checks[fingerprint];
    // Releases up to 0.4.0 wrote `check`, without the digests of the outputs that the task had read.
    if (fields[0] == "check" || !absl::SimpleAtoi(fields[2], &check.revision) ||
        !absl::SimpleHexAtoi(fields[3], &check.token))
      manifest->checks.erase(fingerprint);
  }
  ResultRecord record;
  if (std::string path; fields.size() == 10 && parse_result(fields, *manifest, &record, &path)) {
    record.index = manifest->result_line_count++;
    for (std::string_view ancestor = path; remove_last_component(ancestor);)
      manifest->results.erase(absl::string_view(ancestor.data(), ancestor.size()));
    manifest->results[path] = record;
    manifest->is_superseded.try_emplace(record.job, false);
  }
}

}  // namespace

uint64_t hash_version(uint64_t stamp, const ObjectContent& content) {
  return stamp == 0 ? 0 : mix_bits(mix_bits(stamp + content.checksum.low) + content.checksum.high) + content.size_bytes;
}

uint64_t shorten_token(std::string_view token) { return std::max<uint64_t>(hash_bytes(token).low, 1); }

bool Manifest::has_changed_since_plan(uint64_t token, bool has_kept_results) const {
  const auto planned = planned_revisions.find(token);
  if (planned == planned_revisions.end()) return has_kept_results;
  const auto ancestors = kept_ancestors.find(token);
  for (const auto& [other_token, last_revision] : change_revisions) {
    if (other_token == token || last_revision <= planned->second) continue;
    if (ancestors == kept_ancestors.end()) return true;
    for (const auto& [change_revision, fingerprint] : changed_fingerprints.at(other_token)) {
      if (change_revision > planned->second && std::ranges::binary_search(ancestors->second, fingerprint)) return true;
    }
  }
  return false;
}

bool Manifest::is_kept(uint64_t token, const ResultRecord& record) const {
  const auto ranges = kept_ranges.find(token);
  if (ranges == kept_ranges.end()) return false;
  const auto next = ranges->second.upper_bound(record.index);
  return next != ranges->second.begin() && record.index <= std::prev(next)->second;
}

const EnvironmentRecord& Manifest::get_environment(uint64_t token) const {
  static const EnvironmentRecord kUnknown;
  const auto entry = environments.find(token);
  return entry == environments.end() ? kUnknown : entry->second;
}

bool has_entry(const fs::path& path) {
  std::error_code error;
  return fs::exists(fs::symlink_status(path, error));
}

absl::StatusOr<FileDescriptor> lock_metadata(const fs::path& directory) {
  const fs::path lock_path = directory / kMetadataDirectoryName / "lock";
  HANDOFF_RETURN_IF_ERROR(make_directories(directory));
  // The metadata has sample names and partial results. Unlike chmod, mkdir never clears an inherited set-group-ID bit.
  if (::mkdir(lock_path.parent_path().c_str(), kPrivateDirectoryMode) != 0 && errno != EEXIST)
    return make_errno_status(errno, lock_path.parent_path().string());
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor lock, open_file(lock_path, O_RDWR | O_CREAT, kUserFileMode));
  if (TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_EX)) != 0) return make_errno_status(errno, lock_path.string());
  return lock;
}

absl::Status describe_unknown_version(const fs::path& path, std::string_view kind, std::string_view text) {
  constexpr size_t kMaxHeaderBytes = 40;
  const std::string header(text.substr(0, std::min(text.find('\n'), kMaxHeaderBytes)));
  return absl::FailedPreconditionError(
      fmt::format("{} is not {} of version 1; its header is \"{}\"", path.string(), kind, absl::CEscape(header)));
}

absl::StatusOr<Manifest> load_manifest(const fs::path& results_directory) {
  Manifest manifest;
  HANDOFF_RETURN_IF_ERROR(update_manifest(results_directory, &manifest));
  return manifest;
}

absl::Status update_manifest(const fs::path& results_directory, Manifest* manifest) {
  const fs::path path = get_manifest_path(results_directory);
  const absl::StatusOr<FileDescriptor> file = open_file(path, O_RDONLY);
  if (absl::IsNotFound(file.status()) && manifest->parsed_bytes == 0) return absl::OkStatus();
  HANDOFF_RETURN_IF_ERROR(file.status());
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t size_bytes, get_file_size(file->get()));
  if (size_bytes < manifest->parsed_bytes) {
    return absl::FailedPreconditionError(fmt::format("{} was truncated while it was in use", path.string()));
  }
  std::string text(size_bytes - manifest->parsed_bytes, '\0');
  HANDOFF_RETURN_IF_ERROR(add_context(read_all_at(file->get(), text, manifest->parsed_bytes).status(), path.string()));
  if (manifest->parsed_bytes == 0 && !text.starts_with(kManifestHeader))
    return describe_unknown_version(path, "a results manifest", text);
  // A line without its newline may still be being written.
  text.resize(text.rfind('\n') + 1);
  parse_manifest_lines(text, manifest);
  return absl::OkStatus();
}

void parse_manifest_lines(std::string_view lines, Manifest* manifest) {
  for (const absl::string_view line : absl::StrSplit(absl::string_view(lines.data(), lines.size()), '\n'))
    parse_line(line, manifest);
  manifest->parsed_bytes += lines.size();
}

std::string format_result_line(std::string_view path, const ResultRecord& record) {
  return fmt::format("{}\t{:016x}\t{}\t{}\t{:016x}\t{}\t{}\t{}\t{}\t{}\n",
                     record.content.is_absent      ? "absent"
                     : record.content.is_directory ? "directory"
                                                   : "file",
                     record.job.cluster_id, record.job.job, record.attempt, record.fingerprint,
                     record.content.size_bytes, format_checksum(record.content.checksum),
                     absl::Utf8SafeCEscape({path.data(), path.size()}), record.revision, kEndField);
}

std::string format_versions_line(std::vector<uint64_t> hashes, bool are_refuted) {
  std::erase(hashes, 0);
  if (hashes.empty()) return "";
  return fmt::format("{}\t{:x}\t{}\n", are_refuted ? "refuted" : "versions", fmt::join(hashes, ","), kEndField);
}

std::string format_digest_line(uint64_t fingerprint, const DigestRecord& record) {
  return fmt::format("{}\t{:016x}\t{:016x}\t{}\t{}\n", record.is_only_checked ? "checked_digest" : "digest",
                     fingerprint, record.digest, record.revision, kEndField);
}

std::string format_check_line(uint64_t fingerprint, std::optional<CheckRecord> record) {
  return fmt::format("checked\t{:016x}\t{}\t{}\n", fingerprint,
                     record ? fmt::format("{}\t{:016x}", record->revision, record->token) : "-\t-", kEndField);
}

std::string format_environment_line(uint64_t token, std::string_view digests) {
  return digests.empty() ? "" : fmt::format("environment\t{:016x}\t{}\t{}\n", token, digests, kEndField);
}

std::string format_choice_lines(const VariableChoices& choices, const Manifest& manifest) {
  std::string lines;
  for (const auto& [name, choice] : choices) {
    if (!is_variable_pattern(name) && find_variable_choice(manifest.choices, name) != choice)
      lines += fmt::format("choice\t{}\t{}\n", absl::CEscape(format_choices({{name, choice}})), kEndField);
  }
  return lines;
}

std::string format_supplied_lines(uint64_t token, const std::vector<SuppliedTask>& tasks) {
  std::map<uint64_t, std::vector<uint64_t>> fingerprints_by_token;
  for (const SuppliedTask& task : tasks) fingerprints_by_token[task.token].push_back(task.fingerprint);
  std::string lines;
  for (const auto& [earlier_token, fingerprints] : fingerprints_by_token) {
    lines += fmt::format("supplied\t{:016x}\t{:016x}\t{:016x}\t{}\n", token, earlier_token,
                         fmt::join(fingerprints, ","), kEndField);
  }
  return lines;
}

std::string format_overwrite_line(JobKey job) {
  return fmt::format("overwrite\t{:016x}\t{}\t{}\n", job.cluster_id, job.job, kEndField);
}

std::string format_job_line(JobKey job) {
  return fmt::format("job\t{:016x}\t{}\t{:016x}\t{}\n", job.cluster_id, job.job, job.token, kEndField);
}

std::string format_kept_line(uint64_t token, std::vector<uint64_t> result_indexes) {
  std::ranges::sort(result_indexes);
  std::string ranges;
  for (size_t first = 0, last = 0; first < result_indexes.size(); first = ++last) {
    while (last + 1 < result_indexes.size() && result_indexes[last + 1] == result_indexes[last] + 1) ++last;
    ranges += fmt::format("{}{}-{}", first == 0 ? "" : ",", result_indexes[first], result_indexes[last]);
  }
  return fmt::format("kept\t{:016x}\t{}\t{}\n", token, ranges, kEndField);
}

std::string format_planned_line(uint64_t token, uint64_t revision) {
  return fmt::format("planned\t{:016x}\t{}\t{}\n", token, revision, kEndField);
}

std::string format_ancestors_line(uint64_t token, const std::vector<uint32_t>& fingerprints) {
  constexpr size_t kMaxCount = 100'000;  // Bounds the growth of the manifest per resume.
  if (fingerprints.size() > kMaxCount) return "";
  return fmt::format("ancestors\t{:016x}\t{:x}\t{}\n", token, fmt::join(fingerprints, ","), kEndField);
}

std::string format_directory_line(uint64_t directory_id) {
  return fmt::format("id\t{:016x}\t{}\n", directory_id, kEndField);
}

absl::Status append_to_manifest(const fs::path& results_directory, std::string_view lines, bool is_durable) {
  const fs::path path = get_manifest_path(results_directory);
  const absl::StatusOr<FileDescriptor> file = open_file(path, O_WRONLY | O_APPEND);
  if (absl::IsNotFound(file.status()))
    return replace_file_durably(path, fmt::format("{}{}", kManifestHeader, lines), kUserFileMode);
  HANDOFF_RETURN_IF_ERROR(file.status());
  // The leading newline ends a line that a crash has truncated.
  absl::Status status = write_all(file->get(), fmt::format("\n{}", lines));
  if (status.ok() && is_durable) status = sync_file(file->get());
  return add_context(status, path.string());
}

}  // namespace handoff
