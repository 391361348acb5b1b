#include "group/etcd_program.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include "base/child_process.h"
#include "base/file.h"

namespace handoff {
namespace {

constexpr std::string_view kRequirement =
    "a group of schedulers needs etcd 3.4.10 or later, from conda-forge or from `apt-get install etcd-server` on "
    "Debian 12 or Ubuntu 24.04";

absl::StatusOr<std::filesystem::path> search_path() {
  const char* const variable = std::getenv("PATH");
  const std::vector<std::string> directories = absl::StrSplit(variable != nullptr ? variable : "/usr/bin", ':');
  for (const std::string& directory : directories) {
    const std::filesystem::path program = std::filesystem::path(directory) / "etcd";
    std::error_code error;
    if (is_regular_file(program, error) && access(program.c_str(), X_OK) == 0) return absolute(program, error);
  }
  return absl::NotFoundError(fmt::format("etcd is not on PATH; {}", kRequirement));
}

}  // namespace

absl::StatusOr<EtcdProgram> find_etcd_program(const std::filesystem::path& log_path) {
  HANDOFF_ASSIGN_OR_RETURN(std::filesystem::path path, search_path());
  // etcd refuses an unknown argument before it prints its version.
  std::vector<std::string> arguments = make_common_etcd_arguments();
  arguments.emplace_back("--version");
  HANDOFF_RETURN_IF_ERROR(write_file(log_path, ""));
  HANDOFF_ASSIGN_OR_RETURN(
      const pid_t process_id,
      spawn_program(path, arguments, {.log_path = log_path, .environment = make_etcd_environment()}));
  TEMP_FAILURE_RETRY(waitpid(process_id, nullptr, 0));
  HANDOFF_ASSIGN_OR_RETURN(const std::string output, read_file(log_path));
  const std::string first_line = output.substr(0, output.find('\n'));
  const std::vector<std::string> words = absl::StrSplit(first_line, absl::ByAnyChar(" ."));
  if (!first_line.starts_with("etcd Version: ") || words.size() < 4) {
    return absl::FailedPreconditionError(
        fmt::format("cannot use {}, which prints \"{}\"; {}", path.string(), first_line, kRequirement));
  }
  return EtcdProgram{std::move(path), fmt::format("{}.{}", words[2], words[3])};
}

// Inherited ETCD_* variables would configure etcd. Before Go 1.16, freed memory stays resident without this setting.
std::vector<std::string> make_etcd_environment() { return {"GODEBUG=madvdontneed=1"}; }

std::vector<std::string> make_common_etcd_arguments() {
  return {
      // No etcd process ever reads the files of an earlier one. Durability comes from the members' own journals.
      "--unsafe-no-fsync",
      // A follower starts an election after 1 to 2 timeouts without a heartbeat.
      "--heartbeat-interval=50",
      "--election-timeout=750",
      "--pre-vote",
      // The check would delay each admission by 5 s. A removal is always that of a participant that has stopped.
      "--strict-reconfig-check=false",
      // These two bound the memory and the disk space of etcd's own log. etcd keeps five snapshot files of a few KiB.
      "--snapshot-count=500",
      "--max-wals=1",
      fmt::format("--max-request-bytes={}", 256 << 20),
      fmt::format("--quota-backend-bytes={}", uint64_t{8} << 30),
      "--logger=zap",
      "--log-level=error",
      "--log-outputs=stderr",
  };
}

}  // namespace handoff
