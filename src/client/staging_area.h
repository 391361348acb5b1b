// Gives a download the group and the ACL that it would get if it were created at its result path.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/status.h"

namespace handoff {

// A new file inherits from the directory in which it is created, and a rename changes nothing. So the staging
// directory has one subdirectory for each further combination of set-group-ID group and default ACL. Thread-safe.
class StagingArea {
 public:
  // `directory` must exist.
  explicit StagingArea(std::filesystem::path directory)
      : directory_(std::move(directory)), subdirectories_{{read_inheritance(directory_), directory_}} {}

  const std::filesystem::path& get_path() const { return directory_; }
  // Returns the directory in which to create the file that is later renamed to `target`.
  absl::StatusOr<std::filesystem::path> prepare_directory(const std::filesystem::path& target);

 private:
  struct Inheritance {
    std::optional<gid_t> group;  // Set if the directory has the set-group-ID bit.
    std::string default_acl;

    auto operator<=>(const Inheritance&) const = default;
  };

  // `directory` need not exist, in which case it will inherit from its nearest ancestor.
  static Inheritance read_inheritance(std::filesystem::path directory);

  const std::filesystem::path directory_;
  std::mutex mutex_;
  std::map<Inheritance, std::filesystem::path> subdirectories_;
};

}  // namespace handoff
