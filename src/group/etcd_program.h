// Finds the etcd program, and checks that a member can use it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace handoff {

struct EtcdProgram {
  std::filesystem::path path;
  std::string release;  // MAJOR.MINOR
};

// Searches PATH, and runs the program once with its output in `log_path`. An error says what to install.
absl::StatusOr<EtcdProgram> find_etcd_program(const std::filesystem::path& log_path);

std::vector<std::string> make_etcd_environment();
// The arguments that are the same for every member and generation.
std::vector<std::string> make_common_etcd_arguments();

}  // namespace handoff
