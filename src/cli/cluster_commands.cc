#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "base/file.h"
#include "cli/cli.pb.h"
#include "cli/commands.h"
#include "cli/local_cluster.h"
#include "cli/printer.h"
#include "client/result_directory.h"
#include "client/scheduler_client.h"
#include "dashboard/dashboard.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

pb::ClusterDescription describe_cluster(const fs::path& access_path, const Access& access) {
  pb::ClusterDescription description;
  description.set_access_file(fs::absolute(access_path).lexically_normal());
  description.set_scheduler(format_address(access.schedulers.front()));
  for (const Address& address : access.schedulers) description.add_schedulers(format_address(address));
  return description;
}

// A member's index is its identity, so members that disagree about it form no majority.
absl::Status check_member_order(const Access& source, const Access& access) {
  for (size_t index = 0; source.is_group() && access.is_group() && index < kGroupSize; ++index) {
    const size_t source_index =
        std::ranges::find(source.schedulers, access.schedulers[index]) - source.schedulers.begin();
    if (source_index == index || source_index == kGroupSize) continue;
    // `source` may itself have the address at the wrong index. A member that is down takes its index at its next start.
    const size_t running_index = query_member_index(TlsContext(source.secret), source, source_index).value_or(index);
    if (running_index == index) continue;
    return absl::InvalidArgumentError(fmt::format(
        "--scheduler {} is member {} of the running group and would become member {}; write a new address in the "
        "position of the one that it replaces in {}. To move a new member that has started at the wrong position, stop "
        "it first",
        format_address(access.schedulers[index]), running_index + 1, index + 1, format_addresses(source.schedulers)));
  }
  return absl::OkStatus();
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

CommandResult run_access_create_command(const CommonArguments& common, const std::vector<std::string>& schedulers,
                                        const fs::path& output, const fs::path& secret_source) {
  Access access = generate_access({});
  for (const std::string& scheduler : schedulers) {
    HANDOFF_ASSIGN_OR_RETURN(const Address address, parse_address(scheduler));
    if (address.port == 0 || is_wildcard_host(address.host)) {
      return absl::InvalidArgumentError(
          fmt::format("--scheduler {} is not an address that workers can reach", scheduler));
    }
    access.schedulers.push_back(address);
  }
  HANDOFF_RETURN_IF_ERROR(add_context(check_scheduler_addresses(access.schedulers), "--scheduler"));
  if (!secret_source.empty()) {
    HANDOFF_ASSIGN_OR_RETURN(const Access source, read_access_file(secret_source));
    HANDOFF_RETURN_IF_ERROR(check_member_order(source, access));
    access.secret = source.secret;
  }
  if (std::error_code error;
      has_entry(output) && fs::file_size(output, error) != 0 && !fs::equivalent(output, secret_source, error)) {
    return absl::AlreadyExistsError(
        fmt::format("--output {} exists; remove it first if no cluster needs its secret", output.string()));
  }
  HANDOFF_RETURN_IF_ERROR(write_access_file(output, access));
  if (common.print_json) print_output(format_json(describe_cluster(output, access)));
  return kExitSuccess;
}

CommandResult run_schedulers_command(const CommonArguments& common) {
  HANDOFF_ASSIGN_OR_RETURN(const Access access, load_access(common));
  std::vector<pb::SchedulerStatus> rows;
  std::vector<Column> columns = {{"ADDRESS", "address"}, {"STATE", "state"}};
  if (access.is_group()) {
    HANDOFF_ASSIGN_OR_RETURN(rows, query_members(TlsContext(access.secret), access));
    columns.push_back({"JOURNAL POSITION", "journal_position"});
    columns.push_back({"DASHBOARD", "dashboard_url"});
    for (pb::SchedulerStatus& row : rows) {
      if (!row.dashboard_url().empty()) *row.mutable_dashboard_url() += "?token=" + derive_group_token(access.secret);
    }
  } else {
    // A follower of a group completes the handshake too, but answers no request.
    pb::ClientRequest request;
    request.mutable_workers();
    const absl::Status status = SchedulerClient(access).call(request).status();
    if (absl::IsUnauthenticated(status)) return status;
    rows.push_back(describe_member(access.schedulers.front(), nullptr));
    if (status.ok()) rows.back().set_state("leader");
  }
  print_output(common.print_json ? format_json(list_messages(rows)) : format_table(list_messages(rows), columns));
  const auto count_members = [&](std::string_view state) {
    return std::ranges::count(rows, state, &pb::SchedulerStatus::state);
  };
  if (count_members("leader") == 0 && count_members("unreachable") < std::ssize(rows)) {
    print_notice("no member that answers is the leader; without a leader, work is paused");
  }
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
  // The file of another directory is no copy, even if this one has got its address and secret from there.
  const absl::StatusOr<Access> copy = read_access_file(named_path);
  std::error_code error;
  const bool is_copy = has_entry(own_path) && copy.ok() && copy->secret == previous_access->secret &&
                       copy->schedulers.front() == previous_access->schedulers.front() &&
                       !has_entry(fs::canonical(named_path, error).parent_path() / get_scheduler_name(0));
  HANDOFF_ASSIGN_OR_RETURN(const Access access, start_local_cluster(options, previous_access));
  // A copy from before the cluster became a group has only the first address.
  if (!has_entry(named_path) || (is_copy && !copy->is_group() && access.is_group())) {
    if (const absl::Status status = write_access_file(named_path, access); !status.ok()) {
      print_notice(get_message(status));
    }
  }

  pb::ClusterDescription description = describe_cluster(own_path, access);
  // In a group, only the leader's dashboard shows the jobs.
  const Leader leader =
      find_leader(TlsContext(access.secret), access, kSecond).value_or(Leader{access.schedulers.front()});
  const size_t leader_index = std::ranges::find(access.schedulers, leader.address) - access.schedulers.begin();
  std::string url = read_file(options.directory / get_scheduler_name(leader_index) / "dashboard-url").value_or("");
  absl::StripAsciiWhitespace(&url);
  description.set_dashboard_url(url);
  print_notice(fmt::format("started {} at {} and {} workers in {}", access.is_group() ? "schedulers" : "a scheduler",
                           format_addresses(access.schedulers), options.worker_count, options.directory.string()));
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
  HANDOFF_RETURN_IF_ERROR(stop_local_cluster(access, directory));
  if (common.print_json) print_output(format_json(describe_cluster(path, access)));
  return kExitSuccess;
}

}  // namespace handoff
