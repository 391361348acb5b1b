// Refuses results that a case-insensitive file system, such as SMB or exFAT, would store in one file.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "client/manifest.h"

namespace handoff {

// Returns kAlreadyExists if `directory` cannot tell two of `result_paths` apart. Creates and removes `probe_directory`,
// which must be on its file system.
absl::Status check_letter_case(const std::filesystem::path& directory, const std::vector<std::string>& result_paths,
                               const std::filesystem::path& probe_directory);

// Returns kAlreadyExists if one of `unrecorded_paths`, which exist, is a result of `manifest` in another letter case.
absl::Status check_recorded_letter_case(const std::filesystem::path& directory, const Manifest& manifest,
                                        const std::vector<std::string>& unrecorded_paths);

}  // namespace handoff
