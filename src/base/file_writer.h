#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>

#include "base/file.h"

namespace handoff {

using FileWriter = absl::FunctionRef<absl::Status(int descriptor)>;

// Like replace_file_durably, for the contents that `write_contents` writes to an empty file.
absl::Status replace_file_with_writer(const std::filesystem::path& path, FileWriter write_contents,
                                      mode_t mode = kPrivateFileMode);

}  // namespace handoff
