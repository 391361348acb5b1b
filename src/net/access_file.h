// The access file: the scheduler's address and the cluster secret, as versioned TOML.
#pragma once

#include <filesystem>
#include <string>

#include "net/address.h"

namespace handoff {

struct Access {
  Address scheduler;
  std::string secret;  // 64 hexadecimal digits.
};

// Returns an Access with a new random secret.
Access generate_access(Address scheduler);

// Creates or replaces `path` atomically and durably, with mode 0600.
absl::Status write_access_file(const std::filesystem::path& path, const Access& access);

// Refuses a file that the group or others can read or write.
absl::StatusOr<Access> read_access_file(const std::filesystem::path& path);

}  // namespace handoff
