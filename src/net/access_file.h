// The access file: the schedulers' addresses and the cluster secret, as versioned TOML.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/clock.h"
#include "net/address.h"

namespace handoff {

inline constexpr size_t kGroupSize = 3;
// The shortest time between two calls of reload_access by one process.
inline constexpr TimeUs kAccessReloadIntervalUs = 2 * kSecond;

struct Access {
  std::vector<Address> schedulers;  // One scheduler, or the members of a group.
  std::string secret;               // 64 hexadecimal digits.
  std::filesystem::path path;       // Set by read_access_file.

  bool is_group() const { return schedulers.size() > 1; }
};

// Requires one address, or kGroupSize different ones.
absl::Status check_scheduler_addresses(const std::vector<Address>& schedulers);

// Returns an Access with a new random secret.
Access generate_access(std::vector<Address> schedulers);

// Creates or replaces `path` atomically and durably, with mode 0600. If `path` is a symbolic link, `follows_link`
// selects whether its target or the link itself is replaced.
absl::Status write_access_file(const std::filesystem::path& path, const Access& access, bool follows_link = true);

// Refuses a file that the group or others can read or write.
absl::StatusOr<Access> read_access_file(const std::filesystem::path& path);

// Returns `access` with the present addresses of its file, or unchanged if that is invalid or has another secret.
Access reload_access(const Access& access);

}  // namespace handoff
