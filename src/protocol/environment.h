// The variables that tasks inherit from their workers, as far as --resume compares them.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace handoff {

// Digests of the values that each variable has on a set of workers. Without a worker, it is unknown.
class EnvironmentDigests {
 public:
  // Takes the NAME=VALUE `assignments` of one worker, and leaves out the exempt variables except PATH and
  // LD_LIBRARY_PATH. With `resolves_search_paths`, those two count by the real paths of their directories.
  static EnvironmentDigests hash_assignments(const std::vector<std::string_view>& assignments,
                                             bool resolves_search_paths = false);
  static EnvironmentDigests hash_own_environment();
  // The inverse of format_text. Skips malformed digests.
  static EnvironmentDigests parse_text(std::string_view text);

  // Returns printable ASCII, which is empty if the environment is unknown. docs/formats.md describes it.
  std::string format_text() const;
  bool is_known() const { return is_known_; }
  // Whether it is known, and no worker had release 0.3.0.
  bool is_complete() const { return is_known_ && !is_incomplete_; }
  void add_workers(const EnvironmentDigests& other);

  // Returns the variables that have a value here that no worker of `present` has. Leaves out those that differ from
  // worker to worker on both sides, and those that one side has not recorded. An unknown environment differs from none.
  std::set<std::string> list_changes(const EnvironmentDigests& present) const;

 private:
  using Digests = std::set<uint32_t>;  // 0: the variable is unset.

  Digests get_digests(const std::string& name) const;
  std::set<std::string> merge_names(const EnvironmentDigests& other) const;
  // Whether release 0.3.0 may have left a value of `name` out of this record. `other` is the one it is compared with.
  bool may_omit_variable(const std::string& name, const EnvironmentDigests& other) const;

  bool is_known_ = false;
  bool is_incomplete_ = false;  // One of the workers had release 0.3.0, which recorded fewer variables.
  std::set<std::string> formerly_exempt_names_;  // By was_exempt_variable.
  std::map<std::string, Digests> variables_;
};

}  // namespace handoff
