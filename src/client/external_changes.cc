#include "client/external_changes.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "client/ancestry.h"
#include "client/named_paths.h"
#include "client/named_results.h"
#include "job/external_inputs.h"
#include "job/path_probe.h"
#include "job/sample_sheet.h"
#include "job/variable_use.h"

namespace handoff {
namespace {

// The revision of a path that had no data at its last record. Any other unrecorded change takes precedence.
constexpr uint64_t kAppearanceRevision = UINT64_MAX - 1;

class OwnChangeFinder {
 public:
  OwnChangeFinder(const JobGraph& graph, const ExternalRevisions& revisions, const VariableChoices& choices,
                  const std::filesystem::path& results_directory)
      : graph_(graph),
        revisions_(revisions),
        choices_(choices),
        has_spelling_change_(
            std::ranges::any_of(revisions, [](const auto& entry) { return !entry.first.starts_with('/'); })),
        named_paths_(graph),
        ancestry_(graph) {
    std::vector<std::string> changed_paths;
    for (const ExternalFileRecord& file : graph.get_data().external_files) {
      const std::string_view path = graph.get_data().get_string(file.path);
      if (file.size_bytes == kOversizedDirectory) oversized_paths_.insert(path);
      if (file.size_bytes == kUnresponsivePath) {
        unresponsive_paths_.insert(path);
      } else if (path.starts_with('/') && get_revision(path).revision != 0) {
        changed_paths.emplace_back(path);
      }
    }
    producers_ = find_result_producers(graph, changed_paths, results_directory);
  }

  // Returns the latest change of what `task` itself gets.
  ExternalChange find_change(TaskIndex task) {
    ExternalChange latest;
    named_paths_.for_each_path(task, [&](std::string_view variable, std::string_view path, bool is_column) {
      const uint64_t revision = get_revision(path).revision;
      if (revision == 0 || is_destination(task, path, is_column)) return;
      if (revision <= latest.revision || (variable == path && is_directory(path))) return;
      const VariableChoice choice =
          is_column ? find_column_choice(task, variable) : find_choice(format_choice_name(variable));
      if (choice == VariableChoice::kIgnore) return;
      // A variable that only a tool reads is mostly its log or cache. The first resume after the job's end asks.
      if (choice == VariableChoice::kNone && revision == kAppearanceRevision && get_revision(path).is_job_running &&
          !is_column && variable != path &&
          find_variable_use(graph_.get_argument_list(task), variable) == VariableUse::kNone)
        return;
      latest = {revision, variable, path, is_column, is_directory(path), oversized_paths_.contains(path)};
      latest.is_unresponsive = unresponsive_paths_.contains(path);
      latest.has_appeared = revision == kAppearanceRevision;
      latest.lacks_choice =
          choice == VariableChoice::kNone && (latest.is_directory || !is_column || latest.has_appeared);
    });
    if (!has_spelling_change_) return latest;
    const GraphData& data = graph_.get_data();
    graph_.for_each_column(task, [&](std::string_view name, std::string_view) {
      const uint64_t revision = get_revision(make_spelling_key(data, data.get_template(task), name)).revision;
      if (revision > latest.revision) latest = {revision, name};
    });
    return latest;
  }

 private:
  ExternalRevision get_revision(std::string_view path) const {
    const auto entry = revisions_.find(absl::string_view(path.data(), path.size()));
    return entry == revisions_.end() ? ExternalRevision{} : entry->second;
  }

  // Whether `path` is a result whose change is no change of an input of `task`.
  bool is_destination(TaskIndex task, std::string_view path, bool is_column) {
    const auto entry = producers_.find(absl::string_view(path.data(), path.size()));
    if (entry == producers_.end()) return false;
    const TaskIndex producer = entry->second;
    if (task == producer || ancestry_.is_ancestor(task, producer)) return true;
    // The other steps of the producer's row get its columns by default.
    if (!is_column || (!get_revision(path).is_first_delivery && !is_directory(path))) return false;
    bool is_shared = false;
    graph_.for_each_column(producer, [&](std::string_view, std::string_view value) { is_shared |= value == path; });
    return is_shared && !expands_column(task, path);
  }

  // Whether the command of `task` expands a column with the value `path`.
  bool expands_column(TaskIndex task, std::string_view path) const {
    bool is_expanded = false;
    graph_.for_each_column(task, [&](std::string_view name, std::string_view value) {
      is_expanded |= value == path && find_variable_use(graph_.get_argument_list(task), name) != VariableUse::kNone;
    });
    return is_expanded;
  }

  bool is_directory(std::string_view path) {
    if (unresponsive_paths_.contains(path)) return false;
    const auto [entry, is_new] = is_directory_.try_emplace(path);
    if (std::error_code error; is_new) entry->second = std::filesystem::is_directory(path, error);
    return entry->second;
  }

  // A pattern that was meant for a shell's variables must not keep the results of replaced files.
  VariableChoice find_choice(std::string_view name) const {
    const VariableChoice choice = find_variable_choice(choices_, std::string(name));
    return choice == VariableChoice::kIgnore && !choices_.contains(name) ? VariableChoice::kNone : choice;
  }

  // A column can have two variables, of which the user names one.
  VariableChoice find_column_choice(TaskIndex task, std::string_view variable) const {
    const std::string column = normalize_axis_name(variable);
    VariableChoice choice = VariableChoice::kNone;
    graph_.for_each_column(task, [&](std::string_view name, std::string_view) {
      if (choice == VariableChoice::kIgnore || normalize_axis_name(name) != column) return;
      if (const VariableChoice own_choice = find_choice(name); own_choice != VariableChoice::kNone) choice = own_choice;
    });
    return choice;
  }

  const JobGraph& graph_;
  const ExternalRevisions& revisions_;
  const VariableChoices& choices_;
  const bool has_spelling_change_;
  absl::flat_hash_map<std::string_view, bool> is_directory_;
  std::set<std::string_view> oversized_paths_;
  std::set<std::string_view> unresponsive_paths_;
  NamedPaths named_paths_;
  Ancestry ancestry_;
  absl::flat_hash_map<std::string, TaskIndex> producers_;  // Of the changed paths that are results.
};

void add_present_changes(const JobGraph& graph, const absl::flat_hash_map<std::string, ExternalFileState>& states,
                         ExternalRevisions* revisions) {
  for (const pb::ExternalFile& file : graph.list_external_files()) {
    const auto entry = states.find(file.path());
    if (entry != states.end() && entry->second.size_bytes != kAbsentCommandPath &&
        !entry->second.matches(ExternalFileState::from_proto(file)))
      (*revisions)[file.path()] = {entry->second.is_absent() ? kAppearanceRevision : UINT64_MAX,
                                   entry->second.size_bytes == kUndeliveredResult};
  }
}

}  // namespace

std::string format_choice_name(std::string_view variable) {
  return variable.starts_with('/') ? absl::StrReplaceAll(std::string(variable), {{",", "%2C"}}) : std::string(variable);
}

std::string ExternalChange::format_text() const {
  if (path.empty()) return fmt::format("the letter case of column {} has changed", variable);
  if (is_unresponsive)
    return fmt::format("{} cannot be compared: its file system has not responded within {} s", path,
                       kPathTimeoutSeconds);
  if (variable == path) {
    return fmt::format("file {}, which a command names, {}", path,
                       has_appeared ? "had no data at an earlier submit" : "has changed");
  }
  return fmt::format("{} {} of {}{} {}", is_directory ? "directory" : "file", path, is_column ? "column " : "env.",
                     variable,
                     is_oversized   ? fmt::format("has over {} entries, too many to compare", kMaxDirectoryEntryCount)
                     : has_appeared ? "had no data at an earlier submit"
                                    : "has changed");
}

ExternalRevisions find_external_revisions(const JobGraph& graph, const Manifest& manifest) {
  ExternalRevisions revisions;
  for (const auto& [path, record] : manifest.external_files) {
    if (record.revision != 0) revisions[path] = {record.revision, record.is_first_delivery};
  }
  add_present_changes(graph, manifest.external_files, &revisions);
  for (const auto& [key, history] : manifest.spellings) revisions.erase(key);
  return revisions;
}

std::vector<pb::ExternalFile> list_spellings(const JobGraph& graph) {
  std::vector<pb::ExternalFile> spellings = graph.list_external_files();
  std::erase_if(spellings, [](const pb::ExternalFile& file) { return file.path().starts_with('/'); });
  return spellings;
}

std::map<std::string, ExternalRevision> find_spelling_revisions(const std::vector<pb::ExternalFile>& spellings,
                                                                const Manifest& manifest, uint64_t revision) {
  std::map<std::string, ExternalRevision> revisions;
  for (const pb::ExternalFile& spelling : spellings) {
    const auto history = manifest.spellings.find(spelling.path());
    // Each history starts at revision 0.
    if (history != manifest.spellings.end() &&
        std::prev(history->second.upper_bound(revision))->second != spelling.modified_at_ns())
      revisions[spelling.path()] = {UINT64_MAX};
  }
  return revisions;
}

ExternalRevisions find_external_revisions(const JobGraph& graph, const std::vector<pb::ExternalFile>& earlier_files) {
  absl::flat_hash_map<std::string, ExternalFileState> states;
  for (const pb::ExternalFile& file : earlier_files) states[file.path()] = ExternalFileState::from_proto(file);
  ExternalRevisions revisions;
  add_present_changes(graph, states, &revisions);
  return revisions;
}

ExternalRevisions find_external_revisions(const JobGraph& graph, const MissingFiles& missing) {
  ExternalRevisions revisions;
  for (const pb::ExternalFile& file : graph.list_external_files()) {
    if (missing.paths.contains(file.path()) && !ExternalFileState{}.matches(ExternalFileState::from_proto(file)))
      revisions[file.path()] = {.revision = kAppearanceRevision, .is_first_delivery = true};
  }
  return revisions;
}

MissingFiles find_missing_files(const JobGraph& graph, const Manifest& manifest) {
  const std::set<std::string> paths = list_missing_paths(graph.list_external_files(), manifest);
  MissingFiles missing;
  NamedPaths named_paths(graph);
  for (TaskIndex task = 0; task < graph.get_task_count() && !paths.empty(); ++task) {
    if (graph.get_settings(task).is_upload) continue;
    named_paths.for_each_path(task, [&](std::string_view, std::string_view path, bool) {
      if (!paths.contains(std::string(path))) return;
      missing.paths.emplace(path);
      missing.fingerprints.insert(graph.get_fingerprint(task));
    });
  }
  return missing;
}

ExternalChanges::ExternalChanges(const JobGraph& graph, const ExternalRevisions& revisions,
                                 const VariableChoices& choices, const std::filesystem::path& results_directory,
                                 const std::set<uint64_t>& fingerprints) {
  if (revisions.empty()) return;
  OwnChangeFinder finder(graph, revisions, choices, results_directory);
  latest_changes_.resize(graph.get_task_count());
  for (const TaskIndex task : graph.get_topological_order()) {
    ExternalChange& latest = latest_changes_[task];
    if (fingerprints.empty() || fingerprints.contains(graph.get_fingerprint(task))) latest = finder.find_change(task);
    for (const ObjectIndex input : graph.get_inputs(task)) {
      const ExternalChange& inherited = latest_changes_[graph.get_producer(input)];
      if (inherited.revision > latest.revision) latest = inherited;
    }
  }
}

const ExternalChange* ExternalChanges::find_change(TaskIndex task, uint64_t revision) const {
  return !latest_changes_.empty() && latest_changes_[task].revision > revision ? &latest_changes_[task] : nullptr;
}

}  // namespace handoff
