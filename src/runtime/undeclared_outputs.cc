#include "runtime/undeclared_outputs.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/file.h"
#include "runtime/absent_outputs.h"

namespace handoff::worker {
namespace {

constexpr size_t kMaxListedCount = 10;

// Lists out/`directory`. A directory that the task has moved or linked from its inputs has its entries only in the
// task's view.
std::vector<std::string> list_output_directory(const Sandbox& sandbox, const std::string& directory) {
  const std::string path = sandbox.get_working_directory() + "/out/" + directory;
  return list_directory(sandbox.resolve_path(path).value_or(path)).value_or(std::vector<std::string>());
}

bool contains_declared_output(const std::string& directory, const std::set<std::string>& declared) {
  const auto next = declared.lower_bound(directory + "/");
  return next != declared.end() && next->starts_with(directory + "/");
}

// Adds the paths below out/`directory` that match `pattern`, without searching the `declared` ones. `directory` is
// empty or ends with a slash.
void add_matches(const Sandbox& sandbox, const std::string& directory, std::string_view pattern,
                 const std::set<std::string>& declared, std::set<std::string>* matches) {
  const size_t slash = pattern.find('/');
  const std::string component(pattern.substr(0, slash));
  for (const std::string& name : list_output_directory(sandbox, directory)) {
    const std::string path = directory + name;
    if (declared.contains(path) || ::fnmatch(component.c_str(), name.c_str(), 0) != 0) continue;
    if (slash != std::string_view::npos) {
      add_matches(sandbox, path + "/", pattern.substr(slash + 1), declared, matches);
    } else if (!contains_declared_output(path, declared)) {
      matches->insert("out/" + path);
    }
  }
}

// The parent directories of outputs exist before the command starts, so `mv work out/chunks` creates out/chunks/work.
// Returns an error if an optional output is absent and its file is in such a subdirectory.
std::optional<TaskError> find_misplaced_output(const Sandbox& sandbox, const std::set<std::string>& declared) {
  const pb::TaskSpec& spec = sandbox.get_spec();
  std::map<std::string, std::vector<int>> indexes_by_directory;
  for (const uint32_t optional_index : spec.optional_outputs()) {
    const int index = static_cast<int>(optional_index);
    const std::string& name = spec.output_names(index);
    for (size_t slash = name.find('/'); slash != std::string::npos; slash = name.find('/', slash + 1)) {
      indexes_by_directory[name.substr(0, slash + 1)].push_back(index);
    }
  }
  for (const auto& [directory, indexes] : indexes_by_directory) {
    for (const std::string& entry : list_output_directory(sandbox, directory)) {
      const std::string subdirectory = directory + entry;
      if (declared.contains(subdirectory) || contains_declared_output(subdirectory, declared)) continue;
      if (list_output_directory(sandbox, subdirectory).empty()) continue;
      for (const int index : indexes) {
        const std::string path = "out/" + subdirectory + "/" + spec.output_names(index).substr(directory.size());
        const absl::StatusOr<std::string> resolved = sandbox.resolve_path(sandbox.get_working_directory() + "/" + path);
        struct stat status;
        if (!resolved.ok() || ::stat(resolved->c_str(), &status) != 0 || !is_output_absent(sandbox, index)) continue;
        return TaskError{pb::OUTCOME_UNDECLARED_OUTPUT,
                         fmt::format("the command wrote {0}, which would be lost, and not the optional output out/{1}. "
                                     "The directory out/{2} exists before the command starts, so write into it, or "
                                     "remove it first. Keep scratch files out of out/{2}",
                                     path, spec.output_names(index), directory)};
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<TaskError> find_undeclared_outputs(const Sandbox& sandbox) {
  const pb::TaskSpec& spec = sandbox.get_spec();
  if (spec.output_patterns().empty() && spec.optional_outputs().empty()) return std::nullopt;
  const std::set<std::string> declared(spec.output_names().begin(),
                                       spec.output_names().begin() + sandbox.get_declared_output_count());
  std::set<std::string> matches;
  for (const std::string& pattern : spec.output_patterns()) {
    add_matches(sandbox, "", pattern, declared, &matches);
  }
  if (matches.empty()) return find_misplaced_output(sandbox, declared);
  const size_t listed_count = std::min(matches.size(), kMaxListedCount);
  return TaskError{
      pb::OUTCOME_UNDECLARED_OUTPUT,
      fmt::format("the command wrote {}{}, which would be lost: the name fits the pattern of a declared output, but "
                  "the placeholder has no such value. Add the value to its axis, or keep such files out of out/",
                  fmt::join(matches.begin(), std::next(matches.begin(), listed_count), ", "),
                  matches.size() > listed_count ? fmt::format(" and {} more", matches.size() - listed_count) : "")};
}

}  // namespace handoff::worker
