// The serialized graphs of live jobs, one file per submit token.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace handoff {

using SharedBytes = std::shared_ptr<const std::string>;
using GraphsByToken = std::map<std::string, SharedBytes>;

// A token that is not 32 lowercase hexadecimal digits is kInvalidArgument.
absl::Status check_graph_token(const std::string& token);
// Returns kAlreadyExists.
absl::Status make_token_conflict_error(const std::string& token);

// Thread-safe; every call blocks on the disk and checks its token.
// Graphs are reference-counted, because submits that repeat a token overlap with the release of an earlier one.
class GraphStore {
 public:
  explicit GraphStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

  const std::filesystem::path& get_directory() const { return directory_; }
  // Returns the names of the regular files that are tokens. The directory may be missing.
  absl::StatusOr<std::vector<std::string>> list_tokens() const;

  // Creates the directory, and gives one reference to each of `live_tokens` and none to others. Precedes store_graph.
  absl::Status reset_references(const std::set<std::string>& live_tokens);
  // Removes the graphs without a reference, and the files of interrupted writes. Other entries stay.
  absl::Status remove_garbage();

  // On success the graph is durable and has one more reference. A stored graph is never replaced:
  // other bytes for its token are kAlreadyExists.
  absl::Status store_graph(const std::string& token, std::string_view bytes);

  // For a copy of another store, which has counted the references. On success the graph is durable.
  absl::Status replace_graph(const std::string& token, std::string_view bytes);

  absl::StatusOr<std::string> load_graph(const std::string& token) const;

  // Drops one reference, and removes the graph with the last. A missing graph is not an error.
  absl::Status release_graph(const std::string& token);

 private:
  absl::StatusOr<std::filesystem::path> get_path(const std::string& token) const;

  const std::filesystem::path directory_;
  std::mutex mutex_;  // Serializes the calls that use reference_counts_.
  std::map<std::string, size_t> reference_counts_;
};

}  // namespace handoff
