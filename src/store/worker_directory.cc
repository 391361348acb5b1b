#include "store/worker_directory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <map>
#include <thread>

#include "base/checksum.h"
#include "base/clock.h"
#include "base/file.h"
#include "base/random.h"

namespace handoff::worker {
namespace {

namespace fs = std::filesystem;

// Version 2 has the same files. It keeps out the releases that delete a promoted cache copy as a stray file.
constexpr uint64_t kDirectoryVersion = 2;
constexpr std::string_view kJobKeyPrefix = "job_";
// The supervisor of a dead worker holds the lock until it has killed that worker's tasks.
constexpr TimeUs kLockTimeoutUs = 2 * kSecond;

absl::StatusOr<FileDescriptor> wait_for_lock(const fs::path& directory) {
  const TimeUs deadline_us = get_time_us() + kLockTimeoutUs;
  while (true) {
    absl::StatusOr<FileDescriptor> lock = lock_directory(directory);
    if (!absl::IsFailedPrecondition(lock.status()) || get_time_us() >= deadline_us) return lock;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

// The lines between the version and the checksum.
std::string format_identity(const Identity& identity) {
  std::string text =
      fmt::format("worker_id={}\ncluster_id={}\njournal_position={}\nconfirmation_count={}\n", identity.worker_id,
                  identity.cluster_id, identity.journal_position, identity.confirmation_count);
  if (identity.peak_usable_disk_bytes > 0)
    text += fmt::format("peak_usable_disk_bytes={}\n", identity.peak_usable_disk_bytes);
  for (const auto& [job, token] : identity.job_tokens) text += fmt::format("{}{}={}\n", kJobKeyPrefix, job, token);
  return text;
}

absl::StatusOr<Identity> read_identity(const fs::path& path) {
  HANDOFF_ASSIGN_OR_RETURN(const std::string text, read_file(path));
  const std::map<std::string, std::string> fields = absl::StrSplit(text, absl::ByAnyChar("=\n"));
  const auto parse_field = [&](const std::string& key, uint64_t* value) {
    return fields.contains(key) && absl::SimpleAtoi(fields.at(key), value);
  };
  uint64_t version = 0;
  if (parse_field("version", &version) && version > kDirectoryVersion) {
    return absl::FailedPreconditionError(fmt::format("{} has version={}, and this program reads versions 1 to {}",
                                                     path.string(), version, kDirectoryVersion));
  }
  absl::Status damage_error =
      absl::DataLossError(fmt::format("{} is damaged; pass --reset to delete the directory's data", path.string()));
  Identity identity;
  if (version == 0 || !parse_field("worker_id", &identity.worker_id) ||
      !parse_field("cluster_id", &identity.cluster_id) ||
      !parse_field("journal_position", &identity.journal_position)) {
    return damage_error;
  }
  parse_field("confirmation_count", &identity.confirmation_count);  // Releases up to 0.4.0 lack it and the checksum.
  parse_field("peak_usable_disk_bytes", &identity.peak_usable_disk_bytes);
  for (const auto& [key, value] : fields) {
    JobId job = 0;
    if (key.starts_with(kJobKeyPrefix) && absl::SimpleAtoi(key.substr(kJobKeyPrefix.size()), &job)) {
      identity.job_tokens[job] = value;
    }
  }
  if (fields.contains("checksum") && fields.at("checksum") != format_checksum(hash_bytes(format_identity(identity)))) {
    return damage_error;
  }
  return identity;
}

absl::StatusOr<Identity> create_identity(const fs::path& directory) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(directory / "jobs"));
  if (!names.empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "{} is not empty and {} is missing; choose another --directory, or pass --reset to delete the former",
        (directory / "jobs").string(), (directory / "identity").string()));
  }
  const Identity identity{.worker_id = generate_random_id()};
  HANDOFF_RETURN_IF_ERROR(save_identity(directory, identity));
  return identity;
}

// The worker replaces or restricts these entries. Without an identity, they may be the user's.
absl::Status check_reserved_names(const fs::path& directory) {
  std::error_code error;
  if (fs::exists(directory / "identity", error)) return absl::OkStatus();
  const auto get_type = [&](const char* name) { return fs::symlink_status(directory / name, error).type(); };
  const std::vector<std::string> programs = list_directory(directory / "bin").value_or(std::vector<std::string>());
  const std::pair<const char*, bool> entries[] = {
      {"bin", get_type("bin") == fs::file_type::directory &&
                  (programs.empty() || (programs.size() == 1 && get_type("bin/handoff") == fs::file_type::symlink))},
      {"probe", get_type("probe") == fs::file_type::regular && fs::file_size(directory / "probe", error) <= 1},
      {"put.socket", get_type("put.socket") == fs::file_type::socket}};
  for (const auto& [name, is_from_worker] : entries) {
    if (is_from_worker || !fs::exists(fs::symlink_status(directory / name, error))) continue;
    return absl::FailedPreconditionError(
        fmt::format("{} is not from a worker, which would change it; choose another --directory, such as {}",
                    (directory / name).string(), (directory / "handoff").string()));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<WorkerDirectory> open_worker_directory(const fs::path& path, bool reset) {
  HANDOFF_RETURN_IF_ERROR(check_reserved_names(path));
  HANDOFF_RETURN_IF_ERROR(make_private_directory(
      path, {"lock", "identity", "jobs", "bin", "probe", "put.socket", "undeletable-sandboxes"}));
  std::error_code error;
  WorkerDirectory directory{.path = fs::canonical(path, error)};
  if (error) return make_errno_status(error.value(), path.string());
  HANDOFF_ASSIGN_OR_RETURN(directory.lock, wait_for_lock(directory.path));
  if (reset) {
    HANDOFF_RETURN_IF_ERROR(remove_recursively(directory.path / "jobs"));
    HANDOFF_RETURN_IF_ERROR(remove_recursively(directory.path / "identity"));
  }
  HANDOFF_RETURN_IF_ERROR(remove_temporary_files(directory.path));
  HANDOFF_RETURN_IF_ERROR(make_directory_durably(directory.path / "jobs"));
  absl::StatusOr<Identity> identity = read_identity(directory.path / "identity");
  if (absl::IsNotFound(identity.status())) identity = create_identity(directory.path);
  HANDOFF_ASSIGN_OR_RETURN(directory.identity, std::move(identity));
  return directory;
}

absl::Status save_identity(const fs::path& directory, const Identity& identity) {
  const std::string lines = format_identity(identity);
  return replace_file_durably(directory / "identity", fmt::format("version={}\n{}checksum={}\n", kDirectoryVersion,
                                                                  lines, format_checksum(hash_bytes(lines))));
}

}  // namespace handoff::worker
