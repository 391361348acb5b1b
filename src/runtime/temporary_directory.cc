#include "runtime/temporary_directory.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include "base/checksum.h"
#include "runtime/reaper/protocol.h"

namespace handoff::worker {
namespace {

// Leaves 55 bytes for the name of a socket. Chromium needs 45, and Python's multiprocessing 32.
constexpr size_t kMaxPathBytes = 52;

}  // namespace

std::string get_real_temporary_directory(const Sandbox& sandbox) {
  return fmt::format("{}/.tmp{}", sandbox.get_working_directory(), sandbox.has_constant_path ? 0 : sandbox.id);
}

std::string choose_temporary_directory(const Sandbox& sandbox) {
  static constexpr auto kPrograms =
      std::to_array<std::string_view>({"apptainer", "bwrap", "docker", "podman", "singularity"});
  return names_program(sandbox.get_spec(), kPrograms) ? sandbox.get_task_path(get_real_temporary_directory(sandbox))
                                                      : sandbox.short_temporary_directory;
}

std::string format_java_options(const std::string& directory, const std::string& user_options) {
  // The last value of a property counts.
  return fmt::format("{}{}{}", fmt::join(reaper::list_java_option_parts(directory), ""),
                     user_options.empty() ? "" : " ", user_options);
}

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
  std::string& path = sandbox.short_temporary_directory = get_real_temporary_directory(sandbox);
  if (std::rename((sandbox.path + "/tmp").c_str(), path.c_str()) != 0 && ::mkdir(path.c_str(), S_IRWXU) != 0) {
    return make_errno_status(errno, "cannot create " + path);
  }
  path = sandbox.get_task_path(path);
  if (path.size() > kMaxPathBytes && ensure_link()) path.replace(0, jobs_directory_.size(), link_path_);
  const bool has_colon = jobs_directory_.find(':') != std::string::npos;
  sandbox.program_directory = has_colon && ensure_link()
                                  ? link_path_ + "/../bin"
                                  : (std::filesystem::path(jobs_directory_).parent_path() / "bin").string();
  if (sandbox.get_spec().has_container()) sandbox.program_directory = sandbox.get_task_path(sandbox.path + "/bin");
  return absl::OkStatus();
}

void TemporaryDirectories::recycle_directory(const Sandbox& sandbox) {
  std::rename(get_real_temporary_directory(sandbox).c_str(), (sandbox.path + "/tmp").c_str());
}

void TemporaryDirectories::remove_link() const { ::unlink(link_path_.c_str()); }

}  // namespace handoff::worker
