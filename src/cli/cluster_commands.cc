#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "base/file.h"
#include "cli/cli.pb.h"
#include "cli/commands.h"
#include "cli/local_cluster.h"
#include "cli/printer.h"
#include "client/result_directory.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

pb::ClusterDescription describe_cluster(const fs::path& access_path, const Access& access) {
  pb::ClusterDescription description;
  description.set_access_file(fs::absolute(access_path).lexically_normal());
  description.set_scheduler(format_address(access.schedulers.front()));
  return description;
}

}  // namespace

absl::StatusOr<fs::path> get_access_path(const CommonArguments& common) {
  if (!common.access_path.empty()) return common.access_path;
  return absl::InvalidArgumentError(
      "no access file: pass --access FILE or set HANDOFF_ACCESS. `handoff cluster start` and `handoff access create` "
      "make one");
}

absl::StatusOr<Access> load_access(const CommonArguments& common) {
  HANDOFF_ASSIGN_OR_RETURN(const fs::path path, get_access_path(common));
  return read_access_file(path);
}

CommandResult run_access_create_command(const CommonArguments& common, const std::string& scheduler,
                                        const fs::path& output) {
  HANDOFF_ASSIGN_OR_RETURN(const Address address, parse_address(scheduler));
  if (address.port == 0 || is_wildcard_host(address.host)) {
    return absl::InvalidArgumentError(
        fmt::format("--scheduler {} is not an address that workers can reach", scheduler));
  }
  if (std::error_code error; has_entry(output) && fs::file_size(output, error) != 0) {
    return absl::AlreadyExistsError(
        fmt::format("--output {} exists; remove it first if no cluster needs its secret", output.string()));
  }
  const Access access = generate_access({address});
  HANDOFF_RETURN_IF_ERROR(write_access_file(output, access));
  if (common.print_json) print_output(format_json(describe_cluster(output, access)));
  return kExitSuccess;
}

CommandResult run_cluster_start_command(const CommonArguments& common, const LocalClusterOptions& options) {
  const fs::path own_path = get_cluster_access_path(options.directory);
  const fs::path named_path = common.access_path.empty() ? own_path : common.access_path;
  std::optional<Access> previous_access;
  // A directory keeps its address and secret, so copies of its access file stay valid after a restart.
  if (const fs::path& path = has_entry(own_path) ? own_path : named_path; has_entry(path)) {
    HANDOFF_ASSIGN_OR_RETURN(previous_access, read_access_file(path));
    if (path != own_path) print_notice("using the address and the secret of the existing access file " + path.string());
  }
  HANDOFF_ASSIGN_OR_RETURN(const Access access, start_local_cluster(options, previous_access));
  if (!has_entry(named_path)) {
    if (const absl::Status status = write_access_file(named_path, access); !status.ok()) {
      print_notice(get_message(status));
    }
  }

  pb::ClusterDescription description = describe_cluster(own_path, access);
  std::string url = read_file(get_cluster_state_directory(options.directory) / "dashboard-url").value_or("");
  absl::StripAsciiWhitespace(&url);
  description.set_dashboard_url(url);
  print_notice(fmt::format("started a scheduler at {} and {} workers in {}", description.scheduler(),
                           options.worker_count, options.directory.string()));
  if (!url.empty()) print_notice("the dashboard is at " + url);
  print_output(common.print_json
                   ? format_json(description)
                   : fmt::format("export HANDOFF_ACCESS={}\n", quote_for_shell(description.access_file())));
  return kExitSuccess;
}

CommandResult run_cluster_stop_command(const CommonArguments& common, const fs::path& directory) {
  HANDOFF_ASSIGN_OR_RETURN(const fs::path path,
                           directory.empty() ? get_access_path(common) : get_cluster_access_path(directory));
  HANDOFF_ASSIGN_OR_RETURN(const Access access, read_access_file(path));
  HANDOFF_RETURN_IF_ERROR(stop_local_cluster(access));
  if (common.print_json) print_output(format_json(describe_cluster(path, access)));
  return kExitSuccess;
}

}  // namespace handoff
