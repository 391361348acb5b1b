#include "client/external_changes.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "job/external_inputs.h"
#include "job/sample_sheet.h"

namespace handoff {
namespace {

// The revision of a path that had no data at its last record. Any other unrecorded change takes precedence.
constexpr uint64_t kAppearanceRevision = UINT64_MAX - 1;

class OwnChangeFinder {
 public:
  OwnChangeFinder(const JobGraph& graph, const ExternalRevisions& revisions, const VariableChoices& choices)
      : graph_(graph),
        revisions_(revisions),
        choices_(choices),
        has_spelling_change_(
            std::ranges::any_of(revisions, [](const auto& entry) { return !entry.first.starts_with('/'); })) {
    for (const ExternalFileRecord& file : graph.get_data().external_files) {
      if (file.size_bytes == kOversizedDirectory) oversized_paths_.insert(graph.get_data().get_string(file.path));
    }
  }

  // Returns the latest change of what `task` itself gets.
  ExternalChange find_change(TaskIndex task) {
    ExternalChange latest;
    const auto add_path = [&](std::string_view variable, std::string_view path, bool is_column) {
      const uint64_t revision = path.starts_with('/') ? get_revision(path) : 0;
      if (revision <= latest.revision) return;
      const VariableChoice choice =
          is_column ? find_column_choice(task, variable) : find_choice(format_choice_name(variable));
      if (choice == VariableChoice::kIgnore) return;
      latest = {revision, variable, path, is_column, is_directory(path), oversized_paths_.contains(path)};
      latest.has_appeared = revision == kAppearanceRevision;
      latest.lacks_choice =
          choice == VariableChoice::kNone && (latest.is_directory || !is_column || latest.has_appeared);
    };
    const GraphData& data = graph_.get_data();
    graph_.for_each_column(task, [&](std::string_view name, std::string_view value) {
      add_path(name, value, /*is_column=*/true);
      if (!has_spelling_change_) return;
      const uint64_t revision = get_revision(make_spelling_key(data, data.get_template(task), name));
      if (revision > latest.revision) latest = {revision, name};
    });
    for_each_environment_path(graph_.get_environment_list(task), [&](std::string_view name, std::string_view path) {
      add_path(name, path, /*is_column=*/false);
    });
    const StringId arguments = data.get_template(task).arguments;
    const auto [entry, is_new] = command_paths_.try_emplace(arguments);
    if (is_new) entry->second = list_command_paths(data.get_string(arguments));
    for (const std::string_view path : entry->second) {
      if (get_revision(path) != 0 && !is_directory(path)) add_path(path, path, /*is_column=*/false);
    }
    return latest;
  }

 private:
  uint64_t get_revision(std::string_view path) const {
    const auto entry = revisions_.find(absl::string_view(path.data(), path.size()));
    return entry == revisions_.end() ? 0 : entry->second;
  }

  bool is_directory(std::string_view path) {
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
  absl::flat_hash_map<StringId, std::set<std::string_view>> command_paths_;  // By TaskTemplate::arguments.
};

void add_present_changes(const JobGraph& graph, const absl::flat_hash_map<std::string, ExternalFileState>& states,
                         ExternalRevisions* revisions) {
  for (const pb::ExternalFile& file : graph.list_external_files()) {
    const auto entry = states.find(file.path());
    if (entry != states.end() && !entry->second.matches(ExternalFileState::from_proto(file)))
      (*revisions)[file.path()] = entry->second.is_absent() ? kAppearanceRevision : UINT64_MAX;
  }
}

}  // namespace

std::string format_choice_name(std::string_view variable) {
  return variable.starts_with('/') ? absl::StrReplaceAll(std::string(variable), {{",", "%2C"}}) : std::string(variable);
}

std::string ExternalChange::format_text() const {
  if (path.empty()) return fmt::format("the letter case of column {} has changed", variable);
  if (variable == path) return fmt::format("file {}, which a command names, has changed", path);
  return fmt::format("{} {} of {}{} {}", is_directory ? "directory" : "file", path, is_column ? "column " : "env.",
                     variable,
                     is_oversized   ? fmt::format("has over {} entries, too many to compare", kMaxDirectoryEntryCount)
                     : has_appeared ? "had no data at an earlier submit"
                                    : "has changed");
}

ExternalRevisions find_external_revisions(const JobGraph& graph, const Manifest& manifest) {
  ExternalRevisions revisions;
  for (const auto& [path, record] : manifest.external_files) {
    if (record.revision != 0) revisions[path] = record.revision;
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

std::map<std::string, uint64_t> find_spelling_revisions(const std::vector<pb::ExternalFile>& spellings,
                                                        const Manifest& manifest, uint64_t revision) {
  std::map<std::string, uint64_t> revisions;
  for (const pb::ExternalFile& spelling : spellings) {
    const auto history = manifest.spellings.find(spelling.path());
    // Each history starts at revision 0.
    if (history != manifest.spellings.end() &&
        std::prev(history->second.upper_bound(revision))->second != spelling.modified_at_ns())
      revisions[spelling.path()] = UINT64_MAX;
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

ExternalChanges::ExternalChanges(const JobGraph& graph, const ExternalRevisions& revisions,
                                 const VariableChoices& choices) {
  if (revisions.empty()) return;
  OwnChangeFinder finder(graph, revisions, choices);
  latest_changes_.resize(graph.get_task_count());
  for (const TaskIndex task : graph.get_topological_order()) {
    ExternalChange& latest = latest_changes_[task] = finder.find_change(task);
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
