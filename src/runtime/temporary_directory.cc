#include "runtime/temporary_directory.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include "base/checksum.h"

namespace handoff::worker {
namespace {

// Leaves 55 bytes for the name of a socket. Chromium needs 45, and Python's multiprocessing 32.
constexpr size_t kMaxPathBytes = 52;

std::string get_directory_path(const Sandbox& sandbox) {
  const bool has_wrapper = sandbox.get_spec().has_wrapper();
  return fmt::format("{}/tmp{}", has_wrapper ? sandbox.get_auxiliary_directory() : sandbox.get_work_parent(),
                     sandbox.id);
}

}  // namespace

TemporaryDirectories::TemporaryDirectories(const std::filesystem::path& worker_directory, uint64_t incarnation)
    : jobs_directory_(worker_directory / "jobs"),
      link_path_(fmt::format("/tmp/handoff-{:.10}", format_checksum(hash_bytes(std::to_string(incarnation))))) {}

bool TemporaryDirectories::ensure_link() const {
  struct stat status;
  if (::lstat(link_path_.c_str(), &status) != 0) {
    if (::symlink(jobs_directory_.c_str(), link_path_.c_str()) != 0 && errno != EEXIST) return false;
    if (::lstat(link_path_.c_str(), &status) != 0) return false;
  }
  return status.st_uid == ::geteuid();
}

absl::Status TemporaryDirectories::create_directory(Sandbox& sandbox) const {
  std::string& path = sandbox.temporary_directory = get_directory_path(sandbox);
  if (std::rename((sandbox.path + "/tmp").c_str(), path.c_str()) != 0 && ::mkdir(path.c_str(), S_IRWXU) != 0) {
    return make_errno_status(errno, "cannot create " + path);
  }
  // A container has its own /tmp.
  if (path.size() > kMaxPathBytes && !sandbox.get_spec().has_wrapper() && ensure_link()) {
    path.replace(0, jobs_directory_.size(), link_path_);
  }
  return absl::OkStatus();
}

void TemporaryDirectories::recycle_directory(const Sandbox& sandbox) {
  std::rename(get_directory_path(sandbox).c_str(), (sandbox.path + "/tmp").c_str());
}

void TemporaryDirectories::remove_link() const { ::unlink(link_path_.c_str()); }

}  // namespace handoff::worker
