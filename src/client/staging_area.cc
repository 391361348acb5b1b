#include "client/staging_area.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "base/file.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

constexpr char kDefaultAclName[] = "system.posix_acl_default";

}  // namespace

StagingArea::Inheritance StagingArea::read_inheritance(fs::path directory) {
  struct stat status {};
  while (::stat(directory.c_str(), &status) != 0 && directory.has_relative_path()) directory = directory.parent_path();
  Inheritance inheritance;
  if ((status.st_mode & S_ISGID) != 0) inheritance.group = status.st_gid;
  std::string& acl = inheritance.default_acl;
  acl.resize(std::max<ssize_t>(::getxattr(directory.c_str(), kDefaultAclName, nullptr, 0), 0));
  if (!acl.empty())
    acl.resize(std::max<ssize_t>(::getxattr(directory.c_str(), kDefaultAclName, acl.data(), acl.size()), 0));
  return inheritance;
}

absl::StatusOr<fs::path> StagingArea::prepare_directory(const fs::path& target) {
  const Inheritance expected = read_inheritance(target.parent_path());
  const std::lock_guard lock(mutex_);
  if (const auto entry = subdirectories_.find(expected); entry != subdirectories_.end()) return entry->second;
  const fs::path path = directory_ / fmt::format("group-{}", subdirectories_.size());
  HANDOFF_RETURN_IF_ERROR(make_directories(path));
  const Inheritance inherited = read_inheritance(path);
  if (inherited.default_acl != expected.default_acl) {
    const std::string& acl = expected.default_acl;
    if ((acl.empty() ? ::removexattr(path.c_str(), kDefaultAclName)
                     : ::setxattr(path.c_str(), kDefaultAclName, acl.data(), acl.size(), 0)) != 0)
      return make_errno_status(errno, "cannot set the default ACL of " + path.string());
  }
  if (inherited.group != expected.group) {
    // Only a member of a group can give it to a directory. The results of any other user get that user's own group.
    const bool has_group = expected.group && ::chown(path.c_str(), static_cast<uid_t>(-1), *expected.group) == 0;
    ::chmod(path.c_str(), kPrivateDirectoryMode | (has_group ? S_ISGID : 0));
  }
  return subdirectories_[expected] = path;
}

}  // namespace handoff
