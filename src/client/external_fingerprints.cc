#include "client/external_fingerprints.h"

#include <algorithm>
#include <ranges>

#include "client/result_times.h"
#include "client/source_history.h"
#include "job/external_table.h"
#include "job/names.h"
#include "job/resumed_graph.h"
#include "storage/storage.h"

namespace handoff {
namespace {

// Returns by task the tokens of the jobs whose runs of it the recorded results may have been made from.
std::vector<std::set<uint64_t>> list_producing_jobs(const JobGraph& graph, const Manifest& manifest) {
  std::vector<std::set<uint64_t>> tokens(graph.get_task_count());
  for (const TaskIndex task : std::views::reverse(graph.get_topological_order())) {
    for (const ObjectIndex output : graph.get_outputs(task)) {
      const auto record =
          graph.is_result(output) ? manifest.results.find(graph.get_object_name(output)) : manifest.results.end();
      if (record != manifest.results.end()) tokens[task].insert(record->second.job.token);
      // The readers of a result are outdated once it has other bytes, unless those count as equivalent.
      if (record != manifest.results.end() && graph.get_settings(task).rerun != RerunMode::kEquivalent) continue;
      for (const TaskIndex consumer : graph.get_consumers(output))
        tokens[task].insert(tokens[consumer].begin(), tokens[consumer].end());
    }
  }
  return tokens;
}

// Whether `arguments` has a path in in/external that names none of `entry_names`, such as in/external/*.
bool reads_other_links(std::string_view arguments, const std::set<std::string_view>& entry_names) {
  constexpr std::string_view kDirectory = "in/external";
  for (size_t start = 0; (start = arguments.find(kDirectory, start)) != arguments.npos; start += kDirectory.size()) {
    const size_t end = arguments.find_first_of(std::string_view("\0\t\n ;&|<>", 9), start);
    const std::string_view word = arguments.substr(start, end - start).substr(kDirectory.size());
    if (std::ranges::none_of(entry_names, [&](std::string_view name) { return word.find(name) != word.npos; }))
      return true;
  }
  return false;
}

// Decides whether an input has had its present version since before a task ran.
class ChangeInspector {
 public:
  ChangeInspector(Storage& storage, const JobGraph& graph, const Manifest& manifest,
                  const std::filesystem::path& results_directory, const std::optional<HeldJob>& held_job)
      : storage_(storage),
        graph_(graph),
        manifest_(manifest),
        results_directory_(results_directory),
        held_job_(held_job) {}

  // Returns the tokens of the jobs that may have run `task` with `fingerprint`, and whose outputs are still in use.
  std::set<uint64_t> list_jobs(TaskIndex task, uint64_t fingerprint) {
    if (producing_jobs_.empty()) producing_jobs_ = list_producing_jobs(graph_, manifest_);
    std::set<uint64_t> tokens = producing_jobs_[task];
    // A later job of release 0.5.0 that ran the task after a recorded change may have reproduced the digest.
    if (const auto digest = manifest_.digests.find(fingerprint);
        digest != manifest_.digests.end() && (tokens.empty() || has_submit_time(digest->second.token)))
      tokens.insert(digest->second.token);
    if (const auto check = manifest_.checks.find(fingerprint); check != manifest_.checks.end())
      tokens.insert(check->second.token);
    if (held_job_) tokens.insert(shorten_token(held_job_->token));
    return tokens;
  }

  bool is_unchanged_since(const ExternalRecord& record, uint64_t fingerprint, uint64_t token) {
    const std::string location(graph_.get_data().get_string(record.location));
    if (const auto file = find_recorded_file(location); file != nullptr && !has_submit_time(token))
      return matches_recorded_file(record, *file, fingerprint, token);
    if (record.version_hash == 0) return true;
    const auto [entry, is_new] = change_times_ns_.try_emplace(location);
    if (is_new) entry->second = read_source_change_time_ns(storage_, location);
    return entry->second < find_submit_time_ns(token);
  }

  // Jobs of releases up to 0.5.0 have none.
  bool has_submit_time(uint64_t token) const { return manifest_.outside.get_submit(token).submitted_at_ns != 0; }

 private:
  using FileEntry = std::pair<const std::string, RecordedFile>;

  const FileEntry* find_recorded_file(const std::string& location) const {
    const std::string path = location.substr(0, location.find_last_not_of('/') + 1);
    for (const std::string& key : {path, path + "/"}) {
      if (const auto file = manifest_.outside.files.find(key); file != manifest_.outside.files.end()) return &*file;
    }
    return nullptr;
  }

  bool matches_recorded_file(const ExternalRecord& record, const FileEntry& file, uint64_t fingerprint,
                             uint64_t token) {
    const auto& [path, recorded] = file;
    if (recorded.revision > manifest_.outside.get_submit(token).revision) return false;
    if (record.version_hash == 0) return true;
    const auto [entry, is_new] = present_files_.try_emplace(path);
    if (is_new) entry->second = read_recorded_form(path);
    const RecordedFile& present = entry->second;
    if (const auto missing = manifest_.outside.missing_files.find(token);
        missing != manifest_.outside.missing_files.end() && missing->second.paths.contains(path) &&
        (missing->second.fingerprints.empty() || missing->second.fingerprints.contains(fingerprint)))
      return present.modified_at_ns == 0;
    if (recorded.size_bytes == 0 && recorded.modified_at_ns == RecordedFile::kEmptyFileTime)
      return present.size_bytes == 0;
    return present.modified_at_ns == recorded.modified_at_ns &&
           (present.modified_at_ns == 0 || present.size_bytes == recorded.size_bytes);
  }

  // Returns a time that is not after the job's submit. 0: unknown.
  int64_t find_submit_time_ns(uint64_t token) {
    if (has_submit_time(token)) return manifest_.outside.get_submit(token).submitted_at_ns;
    if (held_job_ && token == shorten_token(held_job_->token)) return held_job_->submitted_at_ns;
    if (!earliest_times_ns_) earliest_times_ns_ = read_earliest_job_times(results_directory_, manifest_);
    return (*earliest_times_ns_)[token];
  }

  Storage& storage_;
  const JobGraph& graph_;
  const Manifest& manifest_;
  const std::filesystem::path& results_directory_;
  const std::optional<HeldJob>& held_job_;
  std::vector<std::set<uint64_t>> producing_jobs_;                // By task. Empty until it is needed.
  absl::flat_hash_map<std::string, int64_t> change_times_ns_;     // By location.
  absl::flat_hash_map<std::string, RecordedFile> present_files_;  // By path.
  std::optional<std::map<uint64_t, int64_t>> earliest_times_ns_;  // By token.
};

class FingerprintResolver {
 public:
  FingerprintResolver(const JobGraph& graph, const Manifest& manifest, const std::optional<HeldJob>& held_job,
                      ChangeInspector& inspector)
      : data_(graph.get_data()),
        manifest_(manifest),
        records_(manifest.outside),
        has_unlisted_tasks_(held_job && !inspector.has_submit_time(shorten_token(held_job->token))),
        inspector_(inspector) {
    for (const auto& [fingerprint, declaration] : records_.declarations)
      fingerprints_by_base_[declaration.base_fingerprint].insert(fingerprint);
  }

  // Returns the fingerprint of `task`, which is `base_fingerprint` without its external inputs.
  uint64_t resolve_task(TaskIndex task, uint64_t base_fingerprint) {
    Declaration declaration{base_fingerprint};
    for (const uint32_t index : data_.get_external_inputs(task))
      declaration.input_hashes.push_back(hash_input(data_.external_records[index]));
    std::ranges::sort(declaration.input_hashes);
    const uint64_t fingerprint = choose_fingerprint(task, declaration);
    if (!std::ranges::equal(get_declared_hashes(fingerprint), declaration.input_hashes))
      lines_ += format_declaration_line(fingerprint, declaration);
    return fingerprint;
  }

  std::string take_lines() { return std::move(lines_); }

 private:
  uint64_t hash_input(const ExternalRecord& record) const {
    const auto recorded = record.version_hash == 0 ? records_.versions.find(record.path_hash) : records_.versions.end();
    return hash_external_input(data_, record,
                               recorded == records_.versions.end() ? record.version_hash : recorded->second);
  }

  std::span<const uint64_t> get_declared_hashes(uint64_t fingerprint) const {
    const auto entry = records_.declarations.find(fingerprint);
    return entry == records_.declarations.end() ? std::span<const uint64_t>() : entry->second.input_hashes;
  }

  bool is_recorded(uint64_t fingerprint) const {
    return records_.indexes.contains(fingerprint) || manifest_.digests.contains(fingerprint) ||
           manifest_.checks.contains(fingerprint);
  }

  uint64_t choose_fingerprint(TaskIndex task, const Declaration& declaration) {
    const auto& [base_fingerprint, hashes] = declaration;
    if (hashes.empty()) return base_fingerprint;
    std::set<uint64_t> candidates;
    if (const auto entry = fingerprints_by_base_.find(base_fingerprint); entry != fingerprints_by_base_.end())
      candidates = entry->second;
    for (const uint64_t candidate : candidates) {
      if (std::ranges::equal(get_declared_hashes(candidate), hashes)) return candidate;
    }
    const uint64_t own_fingerprint = add_external_hashes(base_fingerprint, hashes);
    if (is_recorded(own_fingerprint)) return own_fingerprint;
    if (has_unlisted_tasks_ || is_recorded(base_fingerprint)) candidates.insert(base_fingerprint);
    const auto earlier =
        std::ranges::find_if(candidates, [&](uint64_t candidate) { return can_keep_fingerprint(task, candidate); });
    return earlier == candidates.end() ? own_fingerprint : *earlier;
  }

  // Whether `task` has all inputs that `fingerprint` stands for, and the others are only declared later and unchanged.
  bool can_keep_fingerprint(TaskIndex task, uint64_t fingerprint) {
    const std::span<const uint64_t> earlier_hashes = get_declared_hashes(fingerprint);
    const std::string_view step_name = data_.get_string(data_.get_template(task).name);
    size_t earlier_count = 0;
    bool has_new_entry = false;
    std::set<std::string_view> earlier_entries;
    std::vector<const ExternalRecord*> unproven_records;
    for (const uint32_t index : data_.get_external_inputs(task)) {
      const ExternalRecord& record = data_.external_records[index];
      const bool is_same = std::ranges::binary_search(earlier_hashes, hash_input(record));
      // An input that was already deleted when it was declared has no recorded version.
      if (is_same || std::ranges::binary_search(earlier_hashes, hash_external_input(data_, record, 0))) {
        ++earlier_count;
        earlier_entries.insert(get_entry_name(data_, record));
      } else if (records_.listings.contains(hash_external_listing(step_name, get_entry_name(data_, record)))) {
        return false;  // The entry has gained a path, as for a new sample.
      } else {
        has_new_entry = true;
      }
      if (!is_same) unproven_records.push_back(&record);
    }
    if (earlier_count != earlier_hashes.size() ||
        (has_new_entry && reads_other_links(data_.get_string(data_.get_template(task).arguments), earlier_entries)))
      return false;
    const std::set<uint64_t> tokens = inspector_.list_jobs(task, fingerprint);
    return !tokens.empty() && std::ranges::all_of(unproven_records, [&](const ExternalRecord* record) {
      return std::ranges::all_of(
          tokens, [&](uint64_t token) { return inspector_.is_unchanged_since(*record, fingerprint, token); });
    });
  }

  const GraphData& data_;
  const Manifest& manifest_;
  const OutsideRecords& records_;
  const bool has_unlisted_tasks_;  // The manifest lacks the fingerprints of a held job of release 0.5.0.
  ChangeInspector& inspector_;
  absl::flat_hash_map<uint64_t, std::set<uint64_t>> fingerprints_by_base_;
  std::string lines_;
};

}  // namespace

absl::StatusOr<std::string> resolve_fingerprints(const Manifest& manifest,
                                                 const std::filesystem::path& results_directory,
                                                 const std::optional<HeldJob>& held_job, CompiledJob* job) {
  if (std::exchange(job->has_resolved_fingerprints, true)) return "";
  const std::shared_ptr<const JobGraph> graph = job->complete_graph ? job->complete_graph : job->graph;
  if (graph->get_data().external_records.empty()) {
    // Tasks that run without an input must not be taken later for those that have declared it.
    std::string lines;
    for (TaskIndex task = 0; task < graph->get_task_count() && !manifest.outside.declarations.empty(); ++task) {
      const auto entry = manifest.outside.declarations.find(graph->get_fingerprint(task));
      if (entry != manifest.outside.declarations.end() && !entry->second.input_hashes.empty())
        lines += format_declaration_line(entry->first, {entry->first});
    }
    return lines;
  }
  HANDOFF_ASSIGN_OR_RETURN(StorageConfig storage_config, load_storage_config(""));
  const std::shared_ptr<Storage> storage = make_storage(std::move(storage_config));
  ChangeInspector inspector(*storage, *graph, manifest, results_directory, held_job);
  FingerprintResolver resolver(*graph, manifest, held_job, inspector);
  const std::shared_ptr<const JobGraph> resolved = graph->recompute_fingerprints(
      [&](TaskIndex task, uint64_t base_fingerprint) { return resolver.resolve_task(task, base_fingerprint); });
  if (job->complete_graph == nullptr) {
    job->graph = resolved;
  } else {
    job->complete_graph = resolved;
    HANDOFF_ASSIGN_OR_RETURN(job->graph, copy_fingerprints(*resolved, *job->graph));
  }
  return resolver.take_lines();
}

}  // namespace handoff
