#include "server/server.h"

#include <asio/signal_set.hpp>
#include <csignal>

#include "base/file.h"
#include "base/log.h"
#include "group/generation_files.h"
#include "journal/local_journal.h"
#include "net/access_file.h"
#include "net/listener.h"
#include "server/event_loop.h"
#include "server/group_server.h"
#include "server/sampling.h"
#include "server/single_announcer.h"
#include "server/state_directory.h"

namespace handoff {
namespace {

absl::Status run_single_scheduler(const ServerOptions& options, const Access& access) {
  HANDOFF_RETURN_IF_ERROR(check_journal_has_no_group(options.state_directory));
  HANDOFF_ASSIGN_OR_RETURN(const Address address, options.listen_address.empty()
                                                      ? choose_listen_address(access.schedulers.front())
                                                      : parse_address(options.listen_address));
  const TlsContext tls(access.secret);
  asio::io_context io_context(1);
  asio::signal_set signals(io_context, SIGTERM, SIGINT);
  GraphStore graphs(options.state_directory / "graphs");
  Scheduler scheduler(options.scheduler);
  std::optional<PeerChannels> peers;
  std::optional<EventLoop> loop;
  std::optional<SingleAnnouncer> announcer;

  // Until the journal has been replayed, connections wait in the queue of the io_context.
  const auto add_connection = [&](std::shared_ptr<Connection> peer) {
    if (peer->get_role() != PeerRole::kMember) return peers->io_threads.add_connection(*peer);
    if (announcer) announcer->add_connection(std::move(peer));
  };
  const auto start_keeper = [&](uint64_t cluster_id, JournaledSessions sessions) {
    return LeaseKeeper(io_context, peers.emplace(io_context, cluster_id, options.scheduler.lease_us),
                       std::move(sessions));
  };
  HANDOFF_ASSIGN_OR_RETURN(const auto listener, Listener::listen(io_context, tls, address, add_connection,
                                                                 get_scheduler_listener_options()));
  HANDOFF_ASSIGN_OR_RETURN(Segment segment,
                           restore_scheduler(options.state_directory / "journal", graphs, scheduler, start_keeper));
  HANDOFF_RETURN_IF_ERROR(record_single_epoch(options.state_directory, segment.get_next_position() - 1));
  const auto open_journal = [&](ProgressCallback on_progress) {
    const JournalOptions journal_options{options.fsync_delay_us, options.sync_each_record};
    return std::make_unique<LocalJournal>(graphs, std::move(segment), journal_options, std::move(on_progress));
  };
  loop.emplace(io_context, scheduler, *peers, open_journal, options.scheduler.lease_us, options.sync_each_record);
  announcer.emplace(io_context, loop->get_journal());
  HANDOFF_ASSIGN_OR_RETURN(const auto dashboard, start_dashboard({options.http_address, options.state_directory},
                                                                 make_sample_requester(io_context, scheduler, *loop)));

  signals.async_wait([&](const asio::error_code& error, int signal_number) {
    if (error) return;
    log_info("stopping on signal {}", signal_number);
    loop->request_stop();
  });
  log_info("the scheduler is listening on {}", format_address(listener->get_address()));
  return loop->run();
}

}  // namespace

absl::Status run_scheduler(const ServerOptions& options) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // A write past RLIMIT_FSIZE then fails like one on a full disk.
  raise_descriptor_limit();
  const AsyncLogScope async_log;
  HANDOFF_ASSIGN_OR_RETURN(const Access access, read_access_file(options.access_path));
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_state_directory(options.state_directory));
  return access.is_group() ? run_group_member(options, access) : run_single_scheduler(options, access);
}

}  // namespace handoff
