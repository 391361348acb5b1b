// Finds paths that are, contain or lie in other paths.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace handoff {

// Returns false if `path` has only one component.
inline bool remove_last_component(std::string_view& path) {
  const size_t offset = path.rfind('/');
  path = path.substr(0, offset);
  return offset != std::string_view::npos;
}

class PathIndex {
 public:
  // `paths` must outlive the index.
  explicit PathIndex(const std::vector<std::string>& paths) : paths_(paths.begin(), paths.end()) {
    for (std::string_view path : paths) {
      while (remove_last_component(path) && ancestors_.insert(path).second) continue;
    }
  }

  // Returns the first of `paths` that is, contains or lies in an indexed path.
  std::optional<std::string> find_overlapping_path(const std::vector<std::string>& paths) const {
    const auto path = std::ranges::find_if(paths, [&](const std::string& other) { return overlaps_path(other); });
    return path == paths.end() ? std::nullopt : std::optional(*path);
  }

 private:
  bool overlaps_path(std::string_view path) const {
    if (ancestors_.contains(path)) return true;
    do {
      if (paths_.contains(path)) return true;
    } while (remove_last_component(path));
    return false;
  }

  absl::flat_hash_set<std::string_view> paths_;
  absl::flat_hash_set<std::string_view> ancestors_;
};

}  // namespace handoff
