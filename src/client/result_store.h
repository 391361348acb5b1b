// What a resume needs from the location of a job's results, which is a directory or a URL.
#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "client/file_version.h"
#include "client/manifest.h"

namespace handoff {

// Result paths have the form TASK/OUTPUT. Not thread-safe.
class ResultStore {
 public:
  virtual ~ResultStore() = default;

  // Empty unless a collector on this machine writes the results.
  virtual std::filesystem::path get_directory() const = 0;
  // The directory or the URL.
  virtual std::string get_location() const = 0;
  // Returns the path or the URL of `path`, for messages.
  virtual std::string locate_result(std::string_view path) const = 0;

  // Applies the lines that `manifest` lacks.
  virtual absl::Status update_manifest(Manifest* manifest) = 0;
  // Updates `manifest`, and durably appends what `format_lines` then returns. No other client writes in between.
  virtual absl::Status append_lines(Manifest* manifest, absl::FunctionRef<std::string()> format_lines) = 0;

  // These two access the text of definition_log.h, which is empty after an error.
  virtual std::string read_definitions() = 0;
  virtual absl::Status append_definitions(std::string_view text) = 0;

  // Reads no result. An element is empty if the result is missing.
  virtual absl::StatusOr<std::vector<std::optional<ResultStamp>>> read_versions(
      const std::vector<std::string>& paths) = 0;
  // Reads each result, and returns whether it has the content that `manifest` records for it.
  virtual absl::StatusOr<std::vector<bool>> compare_contents(const std::vector<std::string>& paths,
                                                             const Manifest& manifest) = 0;

  // Returns the total size of the files below kReplacedDirectoryName, or nothing if there is none.
  virtual std::optional<uint64_t> measure_replaced_files() = 0;
};

class DirectoryStore final : public ResultStore {
 public:
  explicit DirectoryStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::filesystem::path get_directory() const override { return directory_; }
  std::string get_location() const override { return directory_; }
  std::string locate_result(std::string_view path) const override { return directory_ / path; }
  absl::Status update_manifest(Manifest* manifest) override;
  absl::Status append_lines(Manifest* manifest, absl::FunctionRef<std::string()> format_lines) override;
  std::string read_definitions() override;
  absl::Status append_definitions(std::string_view text) override;
  absl::StatusOr<std::vector<std::optional<ResultStamp>>> read_versions(const std::vector<std::string>& paths) override;
  absl::StatusOr<std::vector<bool>> compare_contents(const std::vector<std::string>& paths,
                                                     const Manifest& manifest) override;
  std::optional<uint64_t> measure_replaced_files() override;

 private:
  const std::filesystem::path directory_;
};

// Whether `status`, from hashing a result, says nothing about its content. Such an error must not outdate the result.
bool is_read_failure(const absl::Status& status);

}  // namespace handoff
