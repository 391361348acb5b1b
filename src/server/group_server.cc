#include "server/group_server.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/file.h"
#include "base/log.h"
#include "base/shell_quote.h"
#include "group/member_service.h"
#include "net/socket.h"
#include "server/event_loop.h"
#include "server/free_memory.h"
#include "server/sampling.h"
#include "server/state_directory.h"

namespace handoff {
namespace {

constexpr auto kSampleTimeout = std::chrono::seconds(2);

// Whether a socket that listens on `listen_address` is the one at `address`.
bool is_served_by(const Address& address, const Address& listen_address) {
  asio::io_context io_context;
  const Endpoints endpoints = resolve_address(io_context, address);
  if (address.port != listen_address.port || !endpoints.ok()) return false;
  if (is_wildcard_host(listen_address.host)) {
    return std::ranges::any_of(*endpoints, [](const Endpoint& endpoint) {
      return open_bound_socket({endpoint.address(), 0}).ok();  // Only an address of this machine can be bound.
    });
  }
  const std::vector<Endpoint> listened = resolve_address(io_context, listen_address).value_or(std::vector<Endpoint>());
  return std::ranges::find_first_of(*endpoints, listened) != endpoints->end();
}

// Sets the index and the listen address. Without --listen, the member is the one whose address is on this machine.
absl::Status identify_member(const std::string& listen_text, MemberOptions& member) {
  const std::vector<Address>& addresses = member.access.schedulers;
  std::optional<Address> listen_address;
  if (!listen_text.empty()) {
    HANDOFF_ASSIGN_OR_RETURN(listen_address, parse_address(listen_text));
  }
  size_t match_count = 0;
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (!is_served_by(addresses[index], listen_address.value_or(Address{"0.0.0.0", addresses[index].port})) &&
        addresses[index] != listen_address) {
      continue;
    }
    member.index = index;
    ++match_count;
  }
  if (match_count != 1) {
    return absl::InvalidArgumentError(fmt::format(
        "--listen must be this member's address in the access file, one of {}", format_addresses(addresses)));
  }
  const Address& own_address = addresses[member.index];
  member.listen_address =
      listen_address && listen_address != own_address ? *listen_address : choose_listen_address(own_address);
  return absl::OkStatus();
}

// Lets the dashboard's thread reach the scheduler of the present term.
class LeaderSampler {
 public:
  // An empty function: no scheduler runs.
  void set_requester(Dashboard::SampleRequester requester) {
    const std::lock_guard lock(mutex_);
    requester_ = std::move(requester);
  }

  // Has jobs and workers only while a majority confirms that this member leads.
  Sample take_sample(const MemberService& service, size_t own_index) {
    Sample sample{.time_us = get_time_us()};
    const std::vector<pb::SchedulerStatus> members = service.list_members();
    // The lock keeps the scheduler's io_context, and with it the queued request, from being destroyed.
    if (const std::lock_guard lock(mutex_); requester_ && members[own_index].state() == "leader") {
      std::future<Sample> result = requester_();
      if (result.wait_for(kSampleTimeout) == std::future_status::ready) sample = result.get();
    }
    sample.schedulers = {members.begin(), members.end()};
    sample.member_index = own_index;
    return sample;
  }

 private:
  std::mutex mutex_;
  Dashboard::SampleRequester requester_;
};

absl::Status run_term(const ServerOptions& options, Term& term, std::unique_ptr<GraphCache> graphs,
                      MemberService& service, LeaderSampler& sampler) {
  SchedulerOptions scheduler_options = options.scheduler;
  scheduler_options.generation_id = term.get_generation_id();
  Scheduler scheduler(scheduler_options);
  std::optional<PeerChannels> peers;
  term.set_connection_handler(
      [&](const std::shared_ptr<Connection>& peer) { peers->io_threads.add_connection(*peer); });
  const auto start_keeper = [&](uint64_t cluster_id, JournaledSessions sessions) {
    peers.emplace(term.get_io_context(), cluster_id, options.scheduler.lease_us);
    return LeaseKeeper(
        term.get_io_context(), *peers, std::move(sessions),
        {[&] { return term.request_ticket(/*is_urgent=*/false); }, [&] { return term.get_confirmed_ticket(); }});
  };
  HANDOFF_ASSIGN_OR_RETURN(
      GraphsByToken needed_graphs,
      restore_leader(options.state_directory, term.get_synced_position(), std::move(graphs), scheduler, start_keeper));
  const auto open_journal = [&](ProgressCallback on_progress) {
    return term.open_journal(std::move(needed_graphs), std::move(on_progress));
  };
  EventLoop loop(term.get_io_context(), scheduler, *peers, open_journal, options.scheduler.lease_us,
                 options.sync_each_record);
  const PeriodicTimer heartbeat_timer(term.get_io_context(), MemberService::kHeartbeatIntervalUs,
                                      [&] { service.report_heartbeat(); });
  sampler.set_requester(make_sample_requester(term.get_io_context(), scheduler, loop));
  service.set_event_loop_running(true);
  const absl::Status status = loop.run();
  service.set_event_loop_running(false);
  sampler.set_requester(nullptr);
  return status;
}

// Returns the shell command that has started this process, without --confirm-journal.
absl::StatusOr<std::string> read_own_command() {
  HANDOFF_ASSIGN_OR_RETURN(const std::string bytes, read_file("/proc/self/cmdline"));
  const std::vector<std::string> arguments = absl::StrSplit(std::string(bytes, 0, bytes.size() - 1), '\0');
  std::vector<std::string> words;
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (arguments[index] == "--confirm-journal") {
      ++index;
    } else if (!arguments[index].starts_with("--confirm-journal=")) {
      words.push_back(quote_for_shell(arguments[index]));
    }
  }
  return absl::StrJoin(words, " ");
}

absl::Status run_member(const ServerOptions& options, const Access& access) {
  HANDOFF_ASSIGN_OR_RETURN(std::string command, read_own_command());
  MemberOptions member{.access = access,
                       .state_directory = options.state_directory,
                       .fsync_delay_us = options.fsync_delay_us,
                       .confirmation = {options.scheduler.confirmation_code, std::move(command)}};
  HANDOFF_RETURN_IF_ERROR(identify_member(options.listen_address, member));
  HANDOFF_ASSIGN_OR_RETURN(const std::unique_ptr<MemberService> service, MemberService::start(member));
  LeaderSampler sampler;
  const auto request_sample = [&] {
    std::promise<Sample> sample;
    sample.set_value(sampler.take_sample(*service, member.index));
    return sample.get_future();
  };
  const DashboardOptions dashboard_options{options.http_address, options.state_directory,
                                           derive_group_token(access.secret), member.index};
  HANDOFF_ASSIGN_OR_RETURN(const auto dashboard, start_dashboard(dashboard_options, request_sample));
  if (dashboard) service->set_dashboard_url(dashboard->get_url(access.schedulers[member.index].host));
  while (true) {
    auto graphs = std::make_unique<GraphCache>(options.state_directory / "graphs",
                                               std::bind_front(&MemberService::fetch_graph_from_peers, service.get()));
    const auto run_idle_work = [&] {
      for (std::string& token : graphs->update_entries()) service->report_damaged_graph(std::move(token));
      release_free_memory();  // Other threads free the blocks of an ended term for some time.
    };
    HANDOFF_ASSIGN_OR_RETURN(const std::shared_ptr<Term> term, service->wait_for_term(run_idle_work));
    if (!term) return absl::OkStatus();
    const absl::Status status = run_term(options, *term, std::move(graphs), *service, sampler);
    // The end of the term fails the journal, and also a restore that reads the files while the next term changes them.
    if (term->has_ended()) continue;
    if (absl::IsFailedPrecondition(status)) {
      log_warning(
          "to continue from another state directory, stop all members, start it with two empty ones, and confirm it");
    }
    if (!status.ok()) service->report_failure(status);
    return status;
  }
}

}  // namespace

absl::Status run_group_member(const ServerOptions& options, const Access& access) {
  const absl::Status status = run_member(options, access);
  if (absl::IsDataLoss(status)) {
    log_warning("if another member leads, start this one with an empty --state-directory to fetch the journal");
  }
  return status;
}

}  // namespace handoff
