#pragma once

#include <filesystem>
#include <span>
#include <string_view>

#include "base/file.h"

namespace handoff {

// Like replace_file_durably, for contents that are the concatenation of `parts`.
absl::Status replace_file_with_parts(const std::filesystem::path& path, std::span<const std::string_view> parts,
                                     mode_t mode = kPrivateFileMode);

}  // namespace handoff
