// The access file: the schedulers' addresses and the cluster secret, as versioned TOML.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "net/address.h"

namespace handoff {

struct Access {
  std::vector<Address> schedulers;  // One scheduler, or the members of a group.
  std::string secret;               // 64 hexadecimal digits.
};

// Returns an Access with a new random secret.
Access generate_access(std::vector<Address> schedulers);

// Creates or replaces `path` atomically and durably, with mode 0600.
absl::Status write_access_file(const std::filesystem::path& path, const Access& access);

// Refuses a file that the group or others can read or write.
absl::StatusOr<Access> read_access_file(const std::filesystem::path& path);

}  // namespace handoff
