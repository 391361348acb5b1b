#include "runtime/undeclared_outputs.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <set>

#include "base/file.h"

namespace handoff::worker {
namespace {

constexpr size_t kMaxListedCount = 10;

// Adds the paths below out/`directory` that match `pattern`, without searching the `declared` ones. `directory` is
// empty or ends with a slash.
void add_matches(const Sandbox& sandbox, const std::string& directory, std::string_view pattern,
                 const std::set<std::string>& declared, std::set<std::string>* matches) {
  std::string listed_path = sandbox.get_working_directory() + "/out/" + directory;
  // A directory that the task has moved or linked from its inputs has its entries only in the task's view.
  listed_path = sandbox.resolve_path(listed_path).value_or(listed_path);
  const size_t slash = pattern.find('/');
  const std::string component(pattern.substr(0, slash));
  for (const std::string& name : list_directory(listed_path).value_or(std::vector<std::string>())) {
    const std::string path = directory + name;
    if (declared.contains(path) || ::fnmatch(component.c_str(), name.c_str(), 0) != 0) continue;
    if (slash != std::string_view::npos) {
      add_matches(sandbox, path + "/", pattern.substr(slash + 1), declared, matches);
    } else if (const auto next = declared.lower_bound(path + "/");
               next == declared.end() || !next->starts_with(path + "/")) {
      matches->insert("out/" + path);
    }
  }
}

}  // namespace

std::optional<TaskError> find_undeclared_outputs(const Sandbox& sandbox) {
  const pb::TaskSpec& spec = sandbox.get_spec();
  if (spec.output_patterns().empty()) return std::nullopt;
  const std::set<std::string> declared(spec.output_names().begin(),
                                       spec.output_names().begin() + sandbox.get_declared_output_count());
  std::set<std::string> matches;
  for (const std::string& pattern : spec.output_patterns()) {
    add_matches(sandbox, "", pattern, declared, &matches);
  }
  if (matches.empty()) return std::nullopt;
  const size_t listed_count = std::min(matches.size(), kMaxListedCount);
  return TaskError{
      pb::OUTCOME_UNDECLARED_OUTPUT,
      fmt::format("the command wrote {}{}, which would be lost: the name fits the pattern of a declared output, but "
                  "the placeholder has no such value. Add the value to its axis, or keep such files out of out/",
                  fmt::join(matches.begin(), std::next(matches.begin(), listed_count), ", "),
                  matches.size() > listed_count ? fmt::format(" and {} more", matches.size() - listed_count) : "")};
}

}  // namespace handoff::worker
