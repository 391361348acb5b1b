#include "journal/graph_store.h"

#include <fmt/format.h>

#include "base/file.h"
#include "journal/encoding.h"

namespace handoff {
namespace {

constexpr FileMagic kGraphMagic = {'H', 'O', 'F', 'F', 'G', 'R', 'P', 'H'};
constexpr size_t kTokenLength = 32;

}  // namespace

absl::Status check_graph_token(const std::string& token) {
  if (token.size() == kTokenLength && token.find_first_not_of("0123456789abcdef") == std::string::npos) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      fmt::format("a submit token must be {} lowercase hexadecimal digits", kTokenLength));
}

absl::Status make_token_conflict_error(const std::string& token) {
  return absl::AlreadyExistsError(fmt::format("submit token={} belongs to another graph", token));
}

absl::StatusOr<std::vector<std::string>> GraphStore::list_tokens() const {
  absl::StatusOr<std::vector<std::string>> names = list_directory(directory_);
  if (absl::IsNotFound(names.status())) return std::vector<std::string>();
  HANDOFF_RETURN_IF_ERROR(names.status());
  std::erase_if(*names, [this](const std::string& name) {
    std::error_code error;
    return !check_graph_token(name).ok() || !is_regular_file(symlink_status(directory_ / name, error));
  });
  return names;
}

absl::Status GraphStore::reset_references(const std::set<std::string>& live_tokens) {
  std::lock_guard lock(mutex_);
  reference_counts_.clear();
  for (const std::string& token : live_tokens) reference_counts_[token] = 1;
  return make_directory_durably(directory_);
}

absl::Status GraphStore::remove_garbage() {
  std::lock_guard lock(mutex_);
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> tokens, list_tokens());
  for (const std::string& token : tokens) {
    if (!reference_counts_.contains(token)) HANDOFF_RETURN_IF_ERROR(remove_recursively(directory_ / token));
  }
  return remove_temporary_files(directory_);
}

absl::Status GraphStore::store_graph(const std::string& token, std::string_view bytes) {
  HANDOFF_ASSIGN_OR_RETURN(const std::filesystem::path path, get_path(token));
  std::lock_guard lock(mutex_);
  const absl::StatusOr<std::string> stored = read_checksummed_file(path, kGraphMagic);
  if (absl::IsNotFound(stored.status())) {
    HANDOFF_RETURN_IF_ERROR(write_checksummed_file(path, kGraphMagic, bytes));
  } else {
    HANDOFF_RETURN_IF_ERROR(stored.status());
    if (*stored != bytes) return make_token_conflict_error(token);
    HANDOFF_RETURN_IF_ERROR(sync_directory(directory_));  // The earlier call may have failed after its rename.
  }
  ++reference_counts_[token];
  return absl::OkStatus();
}

absl::Status GraphStore::replace_graph(const std::string& token, std::string_view bytes) {
  HANDOFF_ASSIGN_OR_RETURN(const std::filesystem::path path, get_path(token));
  return write_checksummed_file(path, kGraphMagic, bytes);
}

absl::StatusOr<std::string> GraphStore::load_graph(const std::string& token) const {
  HANDOFF_ASSIGN_OR_RETURN(const std::filesystem::path path, get_path(token));
  return read_checksummed_file(path, kGraphMagic);
}

absl::Status GraphStore::release_graph(const std::string& token) {
  HANDOFF_ASSIGN_OR_RETURN(const std::filesystem::path path, get_path(token));
  std::lock_guard lock(mutex_);
  const auto entry = reference_counts_.find(token);
  if (entry != reference_counts_.end() && --entry->second > 0) return absl::OkStatus();
  reference_counts_.erase(token);
  return remove_recursively(path);
}

absl::StatusOr<std::filesystem::path> GraphStore::get_path(const std::string& token) const {
  HANDOFF_RETURN_IF_ERROR(check_graph_token(token));
  return directory_ / token;
}

}  // namespace handoff
