#include "server/server.h"

#include <asio/ip/address.hpp>
#include <asio/packaged_task.hpp>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>
#include <csignal>

#include "base/file.h"
#include "base/log.h"
#include "dashboard/dashboard.h"
#include "net/access_file.h"
#include "net/listener.h"
#include "net/socket.h"
#include "server/event_loop.h"
#include "server/sampling.h"
#include "server/state_directory.h"

namespace handoff {
namespace {

absl::StatusOr<Address> choose_listen_address(const std::string& listen_address, const Address& public_address) {
  if (!listen_address.empty()) return parse_address(listen_address);
  return is_loopback_host(public_address.host) ? public_address : Address{get_wildcard_host(), public_address.port};
}

}  // namespace

absl::Status run_scheduler(const ServerOptions& options) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // A write past RLIMIT_FSIZE then fails like one on a full disk.
  raise_descriptor_limit();
  HANDOFF_ASSIGN_OR_RETURN(const Access access, read_access_file(options.access_path));
  HANDOFF_ASSIGN_OR_RETURN(const Address address,
                           choose_listen_address(options.listen_address, access.schedulers.front()));
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_state_directory(options.state_directory));

  const TlsContext tls(access.secret);
  asio::io_context io_context(1);
  asio::signal_set signals(io_context, SIGTERM, SIGINT);
  GraphStore graphs(options.state_directory / "graphs");
  Scheduler scheduler(options.scheduler);
  std::optional<EventLoop> loop;

  // During the restore, peers wait in the listen backlog.
  const auto add_connection = [&](std::shared_ptr<Connection> peer) { loop->add_connection(std::move(peer)); };
  HANDOFF_ASSIGN_OR_RETURN(const auto listener, Listener::listen(io_context, tls, address, add_connection));
  HANDOFF_ASSIGN_OR_RETURN(Segment segment, restore_scheduler(options.state_directory / "journal", graphs, scheduler));
  loop.emplace(io_context, scheduler, graphs, std::move(segment),
               JournalOptions{.fsync_delay_us = options.fsync_delay_us, .sync_each_record = options.sync_each_record},
               options.scheduler.lease_us);

  std::unique_ptr<Dashboard> dashboard;
  if (options.http_address == "off") {
    HANDOFF_RETURN_IF_ERROR(remove_recursively(options.state_directory / Dashboard::kUrlFileName));
  } else {
    const auto request_sample = [&] {
      return asio::post(io_context, std::packaged_task<Sample()>([&] { return take_sample(scheduler, *loop); }));
    };
    HANDOFF_ASSIGN_OR_RETURN(dashboard,
                             Dashboard::start(options.http_address, options.state_directory, request_sample));
  }

  signals.async_wait([&](const asio::error_code& error, int signal_number) {
    if (error) return;
    log_info("stopping on signal {}", signal_number);
    loop->request_stop();
  });
  log_info("the scheduler is listening on {}", format_address(listener->get_address()));
  return loop->run();
}

}  // namespace handoff
