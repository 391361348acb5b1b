#include "client/external_fingerprints.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "client/source_history.h"
#include "job/external_table.h"
#include "job/names.h"
#include "job/resumed_graph.h"

namespace handoff {
namespace {

using EntryNames = std::set<std::string_view>;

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

// Compares external inputs with the paths that releases up to 0.5.0 recorded. Those records can prove a change. They
// cannot prove its absence, because the first record of a path may be newer than the job that read it.
class ChangeInspector {
 public:
  ChangeInspector(const JobGraph& graph, const Manifest& manifest, const std::optional<HeldJob>& held_job)
      : graph_(graph), manifest_(manifest), held_job_(held_job) {}

  // Whether `record` has changed since such a release ran `task` with `fingerprint`.
  bool has_recorded_change(TaskIndex task, uint64_t fingerprint, const ExternalRecord& record) {
    const FileEntry* file = find_recorded_file(graph_.get_data().get_string(record.location));
    return file != nullptr && std::ranges::any_of(list_jobs(task, fingerprint), [&](uint64_t token) {
             return !has_submit_time(token) && !matches_recorded_file(record, *file, fingerprint, token);
           });
  }

  // Jobs of releases up to 0.5.0 have none.
  bool has_submit_time(uint64_t token) const { return manifest_.outside.get_submit(token).submitted_at_ns != 0; }

 private:
  using FileEntry = std::pair<const std::string, RecordedFile>;

  // Returns the tokens of the jobs that may have run `task` with `fingerprint`, and whose outputs are still in use.
  std::set<uint64_t> list_jobs(TaskIndex task, uint64_t fingerprint) {
    if (producing_jobs_.empty()) producing_jobs_ = list_producing_jobs(graph_, manifest_);
    std::set<uint64_t> tokens = producing_jobs_[task];
    // A later job that ran the task after a recorded change may have reproduced the digest.
    if (const auto digest = manifest_.digests.find(fingerprint); digest != manifest_.digests.end() && tokens.empty())
      tokens.insert(digest->second.token);
    if (const auto check = manifest_.checks.find(fingerprint); check != manifest_.checks.end())
      tokens.insert(check->second.token);
    if (held_job_) tokens.insert(shorten_token(held_job_->token));
    return tokens;
  }

  const FileEntry* find_recorded_file(std::string_view location) const {
    const std::string path(location.substr(0, location.find_last_not_of('/') + 1));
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

  const JobGraph& graph_;
  const Manifest& manifest_;
  const std::optional<HeldJob>& held_job_;
  std::vector<std::set<uint64_t>> producing_jobs_;                // By task. Empty until it is needed.
  absl::flat_hash_map<std::string, RecordedFile> present_files_;  // By path.
};

class FingerprintResolver {
 public:
  // With `keeps_undecided`, a new entry that `choices` lacks counts as kept, and otherwise as a change.
  FingerprintResolver(const JobGraph& graph, const Manifest& manifest, const std::optional<HeldJob>& held_job,
                      const VariableChoices& choices, bool keeps_undecided)
      : data_(graph.get_data()),
        manifest_(manifest),
        records_(manifest.outside),
        choices_(choices),
        keeps_undecided_(keeps_undecided),
        inspector_(graph, manifest, held_job),
        has_unlisted_tasks_(held_job && !inspector_.has_submit_time(shorten_token(held_job->token))) {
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
  // By task, the new entries without a choice for which it has kept its fingerprint.
  const std::map<TaskIndex, EntryNames>& get_undecided_entries() const { return undecided_entries_; }

 private:
  uint64_t hash_input(const ExternalRecord& record) const {
    const bool is_missing = record.version_hash == 0;
    const uint64_t version_hash = is_missing ? find_recorded_hash(record.path_hash) : record.version_hash;
    const uint64_t sized_hash = is_missing
                                    ? find_recorded_hash(make_size_key(record, version_hash, RecordedSize::kLast))
                                    : hash_sized_version(data_, record);
    // The first size of an ETag is left out, so that the results of release 0.6.0 keep their fingerprints.
    const uint64_t first_hash =
        sized_hash == 0 ? 0 : find_recorded_hash(make_size_key(record, version_hash, RecordedSize::kFirst));
    return hash_external_input(data_, record, first_hash == 0 || first_hash == sized_hash ? version_hash : sized_hash);
  }

  uint64_t find_recorded_hash(uint64_t key) const {
    const auto entry = records_.versions.find(key);
    return entry == records_.versions.end() ? 0 : entry->second;
  }

  std::span<const uint64_t> get_declared_hashes(uint64_t fingerprint) const {
    const auto entry = records_.declarations.find(fingerprint);
    return entry == records_.declarations.end() ? std::span<const uint64_t>() : entry->second.input_hashes;
  }

  bool is_recorded(uint64_t fingerprint) const {
    return records_.indexes.contains(fingerprint) || manifest_.digests.contains(fingerprint) ||
           manifest_.checks.contains(fingerprint);
  }

  VariableChoice find_choice(std::string_view entry_name) const {
    return find_variable_choice(choices_, std::string(entry_name));
  }

  // Whether `choices_` revokes an earlier decision to keep the results of `task`.
  bool is_rerun_chosen(TaskIndex task) const {
    VariableChoice task_choice = VariableChoice::kNone;
    for (const uint32_t index : data_.get_external_inputs(task)) {
      const VariableChoice choice = find_choice(get_entry_name(data_, data_.external_records[index]));
      if (choice == VariableChoice::kIgnore) return false;
      task_choice = std::max(task_choice, choice);
    }
    return task_choice == VariableChoice::kRerun;
  }

  uint64_t choose_fingerprint(TaskIndex task, const Declaration& declaration) {
    const auto& [base_fingerprint, hashes] = declaration;
    if (hashes.empty()) return base_fingerprint;
    const uint64_t own_fingerprint = add_external_hashes(base_fingerprint, hashes);
    if (is_recorded(own_fingerprint) || (!choices_.empty() && is_rerun_chosen(task))) return own_fingerprint;
    std::vector<uint64_t> candidates;
    if (const auto entry = fingerprints_by_base_.find(base_fingerprint); entry != fingerprints_by_base_.end())
      candidates.assign(entry->second.begin(), entry->second.end());
    for (const uint64_t candidate : candidates) {
      if (std::ranges::equal(get_declared_hashes(candidate), hashes)) return candidate;
    }
    // A container has not seen the paths that it did not declare.
    if (data_.get_template(task).container != 0) return own_fingerprint;
    if (has_unlisted_tasks_ || is_recorded(base_fingerprint)) candidates.push_back(base_fingerprint);
    std::ranges::stable_sort(candidates, std::greater(),
                             [&](uint64_t candidate) { return get_declared_hashes(candidate).size(); });
    for (const uint64_t candidate : candidates) {
      std::optional<EntryNames> names = list_new_entries(task, candidate);
      if (!names) continue;
      std::erase_if(*names, [&](std::string_view name) { return find_choice(name) == VariableChoice::kIgnore; });
      if (names->empty()) return candidate;
      const auto is_undecided = [&](std::string_view name) { return find_choice(name) == VariableChoice::kNone; };
      if (!keeps_undecided_ || !std::ranges::all_of(*names, is_undecided)) break;
      undecided_entries_[task] = *std::move(names);
      return candidate;
    }
    return own_fingerprint;
  }

  // Returns the entries that `task` lists beside the inputs that `fingerprint` stands for, or nothing if one of its
  // inputs is known to have changed.
  std::optional<EntryNames> list_new_entries(TaskIndex task, uint64_t fingerprint) {
    const std::span<const uint64_t> earlier_hashes = get_declared_hashes(fingerprint);
    const std::string_view step_name = data_.get_string(data_.get_template(task).name);
    size_t earlier_count = 0;
    EntryNames names;
    for (const uint32_t index : data_.get_external_inputs(task)) {
      const ExternalRecord& record = data_.external_records[index];
      if (std::ranges::binary_search(earlier_hashes, hash_input(record))) {
        ++earlier_count;
        continue;
      }
      const std::string_view name = get_entry_name(data_, record);
      // An input that was already deleted when it was declared has no recorded version.
      if (std::ranges::binary_search(earlier_hashes, hash_external_input(data_, record, 0))) {
        ++earlier_count;
      } else if (records_.listings.contains(hash_external_listing(step_name, name))) {
        return std::nullopt;  // The entry has another version, or has gained a path, as for a new sample.
      }
      if (inspector_.has_recorded_change(task, fingerprint, record)) return std::nullopt;
      names.insert(name);
    }
    return earlier_count == earlier_hashes.size() ? std::optional(names) : std::nullopt;
  }

  const GraphData& data_;
  const Manifest& manifest_;
  const OutsideRecords& records_;
  const VariableChoices& choices_;
  const bool keeps_undecided_;
  ChangeInspector inspector_;
  const bool has_unlisted_tasks_;  // The manifest lacks the fingerprints of a held job of release 0.5.0.
  absl::flat_hash_map<uint64_t, std::set<uint64_t>> fingerprints_by_base_;
  std::map<TaskIndex, EntryNames> undecided_entries_;
  std::string lines_;
};

// Returns for each task whether it or a descendant has a result or a success in `manifest`.
std::vector<bool> find_tasks_with_records(const JobGraph& graph, const Manifest& manifest) {
  std::vector<bool> has_record(graph.get_task_count());
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    const uint64_t fingerprint = graph.get_fingerprint(task);
    has_record[task] =
        manifest.checks.contains(fingerprint) || std::ranges::any_of(graph.get_outputs(task), [&](ObjectIndex output) {
          if (!graph.is_result(output)) return false;
          const auto record = manifest.results.find(graph.get_object_name(output));
          return record != manifest.results.end() && record->second.fingerprint == fingerprint;
        });
  }
  has_record = find_unneeded_tasks(graph, std::move(has_record));
  has_record.flip();
  return has_record;
}

std::string format_first_size_lines(const GraphData& data, const OutsideRecords& records) {
  std::string lines;
  for (const ExternalRecord& record : data.external_records) {
    const uint64_t key = make_size_key(record, record.version_hash, RecordedSize::kFirst);
    if (const uint64_t hash = hash_sized_version(data, record); hash != 0 && !records.versions.contains(key))
      lines += fmt::format("sources\t{:x}:{:x}\tend\n", key, hash);
  }
  return lines;
}

}  // namespace

absl::StatusOr<ResolvedDeclarations> resolve_fingerprints(const Manifest& manifest,
                                                          const std::optional<HeldJob>& held_job,
                                                          const VariableChoices& choices, CompiledJob* job) {
  ResolvedDeclarations declarations;
  if (std::exchange(job->has_resolved_fingerprints, true)) return declarations;
  const std::shared_ptr<const JobGraph> graph = job->complete_graph ? job->complete_graph : job->graph;
  if (graph->get_data().external_records.empty()) {
    // Tasks that run without an input must not be taken later for those that have declared it.
    for (TaskIndex task = 0; task < graph->get_task_count() && !manifest.outside.declarations.empty(); ++task) {
      const auto entry = manifest.outside.declarations.find(graph->get_fingerprint(task));
      if (entry != manifest.outside.declarations.end() && !entry->second.input_hashes.empty())
        declarations.lines += format_declaration_line(entry->first, {entry->first});
    }
    return declarations;
  }
  std::shared_ptr<const JobGraph> resolved;
  const auto resolve_graph = [&](bool keeps_undecided) {
    FingerprintResolver resolver(*graph, manifest, held_job, choices, keeps_undecided);
    resolved = graph->recompute_fingerprints(
        [&](TaskIndex task, uint64_t base_fingerprint) { return resolver.resolve_task(task, base_fingerprint); });
    declarations.lines = resolver.take_lines();
    return resolver.get_undecided_entries();
  };
  // The first pass shows what a choice could keep. Without one, no task keeps its fingerprint.
  if (const auto undecided_entries = resolve_graph(/*keeps_undecided=*/true); !undecided_entries.empty()) {
    const std::vector<bool> has_record = find_tasks_with_records(*resolved, manifest);
    for (const auto& [task, names] : undecided_entries) {
      if (!held_job && !has_record[task]) continue;
      for (const std::string_view name : names) declarations.undecided_entries.emplace(name);
    }
    resolve_graph(/*keeps_undecided=*/false);
  }
  declarations.lines += format_first_size_lines(graph->get_data(), manifest.outside);
  if (job->complete_graph == nullptr) {
    job->graph = resolved;
  } else {
    job->complete_graph = resolved;
    HANDOFF_ASSIGN_OR_RETURN(job->graph, copy_fingerprints(*resolved, *job->graph));
  }
  return declarations;
}

}  // namespace handoff
