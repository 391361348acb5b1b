#include "group/member_service.h"

#include <asio/post.hpp>
#include <csignal>

#include "base/log.h"
#include "base/random.h"
#include "group/graph_transfer.h"

namespace handoff {
namespace {

constexpr TimeUs kMaxMemberListAgeUs = 500 * kMillisecond;  // Less than an election takes.

}  // namespace

absl::StatusOr<std::unique_ptr<MemberService>> MemberService::start(MemberOptions options) {
  HANDOFF_ASSIGN_OR_RETURN(EtcdProgram etcd_program, find_etcd_program(options.state_directory / kEtcdLogName));
  HANDOFF_ASSIGN_OR_RETURN(std::unique_ptr<JournalCopy> copy, JournalCopy::open(options.state_directory));
  std::unique_ptr<MemberService> service(
      new MemberService(std::move(options), std::move(etcd_program), std::move(copy)));
  HANDOFF_ASSIGN_OR_RETURN(service->listener_,
                           Listener::listen(service->io_context_, service->tls_, service->options_.listen_address,
                                            std::bind_front(&MemberService::accept_connection, service.get()),
                                            get_scheduler_listener_options()));
  log_info("the scheduler is listening on {}, as member {} of {}", format_address(service->listener_->get_address()),
           service->options_.index + 1, kGroupSize);
  service->handle_tick();
  service->thread_ = std::jthread(&MemberService::run, service.get());
  return service;
}

MemberService::MemberService(MemberOptions options, EtcdProgram etcd_program, std::unique_ptr<JournalCopy> copy)
    : options_(std::move(options)),
      etcd_program_(std::move(etcd_program)),
      tls_(options_.access.secret),
      signals_(io_context_, SIGTERM, SIGINT),
      watcher_(io_context_, tls_, options_.access,
               {options_.index, std::bind_front(&MemberService::handle_peer_change, this)}),
      member_(new Member(options_.index, copy->get_state(), *this, etcd_program_.release, options_.confirmation)),
      tick_timer_(io_context_, Member::kTickIntervalUs, [this] { handle_tick(); }),
      writer_(
          std::move(copy), options_.fsync_delay_us,
          [this] {
            has_copy_step_ = true;
            watchdog_.report_progress();
          },
          [this](absl::StatusOr<CopyState> state, size_t command_count) {
            asio::post(io_context_, [this, state = std::move(state), command_count] {
              state.ok() ? member_->handle_copy_progress(*state, command_count) : report_failure(state.status());
            });
          }) {
  pthread_getcpuclockid(pthread_self(), &scheduler_cpu_clock_);
}

MemberService::~MemberService() { io_context_.stop(); }

void MemberService::run() {
  pthread_setname_np(pthread_self(), "member");
  signals_.async_wait([this](const asio::error_code& error, int signal_number) {
    if (error) return;
    log_info("stopping on signal {}", signal_number);
    io_context_.stop();
  });
  io_context_.run();
  listener_.reset();
  member_.reset();
  end_term();
  const std::lock_guard lock(mutex_);
  has_stopped_ = true;
  state_changed_.notify_all();
}

absl::StatusOr<std::shared_ptr<Term>> MemberService::wait_for_term(const std::function<void()>& run_idle_work) {
  while (true) {
    report_heartbeat();
    run_idle_work();
    std::unique_lock lock(mutex_);
    const auto interval = std::chrono::microseconds(kHeartbeatIntervalUs);
    if (!state_changed_.wait_for(lock, interval, [this] { return has_stopped_ || term_; })) continue;
    HANDOFF_RETURN_IF_ERROR(failure_);
    return term_;
  }
}

std::vector<pb::SchedulerStatus> MemberService::list_members() const {
  const std::lock_guard lock(mutex_);
  std::vector<pb::SchedulerStatus> members = members_;
  // After a pause of this process, another member may lead.
  pb::SchedulerStatus& own_row = members[options_.index];
  if (own_row.state() == "leader" && get_time_us() - members_time_us_ > kMaxMemberListAgeUs)
    own_row.set_state("catching-up");
  return members;
}

void MemberService::handle_tick() {
  watchdog_.report_progress();
  if (scheduler_progress_.add_sample(heartbeat_count_, read_clock_us(scheduler_cpu_clock_), is_event_loop_running_)) {
    member_->handle_scheduler_progress();
  }
  if (has_copy_step_.exchange(false)) member_->handle_copy_step();
  member_->set_worker_count(publisher_.count_workers());
  member_->handle_tick();
  const TimeUs status_time_us = get_time_us();
  const pb::MemberStatus own_status = add_dashboard_url(member_->get_status());
  const std::lock_guard lock(mutex_);
  members_time_us_ = status_time_us;
  members_.clear();
  for (size_t index = 0; index < kGroupSize; ++index) {
    members_.push_back(describe_member(watcher_.get_access().schedulers[index],
                                       index == options_.index ? &own_status : watcher_.get_status(index)));
  }
}

void MemberService::set_dashboard_url(std::string url) {
  asio::post(io_context_, [this, url = std::move(url)] { dashboard_url_ = url; });
}

void MemberService::report_damaged_graph(std::string token) {
  asio::post(io_context_, [this, token = std::move(token)] { member_->handle_damaged_graph(token); });
}

std::optional<std::string> MemberService::fetch_graph_from_peers(const std::string& token) const {
  const TlsContext tls(options_.access.secret);
  const std::vector<pb::SchedulerStatus> members = list_members();
  for (size_t index = 0; index < members.size(); ++index) {
    const absl::StatusOr<Address> address = parse_address(members[index].address());
    if (index == options_.index || members[index].state() == "unreachable" || !address.ok()) continue;
    absl::StatusOr<std::string> bytes = fetch_graph(tls, *address, token);
    if (bytes.ok()) return *std::move(bytes);
    log_warning("cannot fetch the graph with token={} from member {}: {}", token, index + 1,
                get_message(bytes.status()));
  }
  return std::nullopt;
}

pb::MemberStatus MemberService::add_dashboard_url(pb::MemberStatus status) const {
  status.set_dashboard_url(dashboard_url_);
  return status;
}

void MemberService::handle_peer_change(size_t index) {
  if (const pb::MemberStatus* status = watcher_.get_status(index)) member_->handle_peer_status(index, *status);
  const std::string_view error = get_message(watcher_.get_error(index));
  if (error == logged_errors_[index]) return;
  logged_errors_[index] = error;
  if (!error.empty()) return log_warning("cannot reach the member at {}", error);
  log_info("the member at {} answers", format_address(watcher_.get_access().schedulers[index]));
}

void MemberService::accept_connection(std::shared_ptr<Connection> connection) {
  if (connection->get_role() != PeerRole::kMember) {
    if (term_) term_->add_connection(*connection);
    return;
  }
  Connection* const key = connection.get();
  connection->set_callbacks({.on_frame = std::bind_front(&MemberService::handle_member_request, this, key),
                             .on_closed = [this, key](const absl::Status&) { new_connections_.erase(key); }});
  new_connections_[key] = std::move(connection);
}

void MemberService::handle_member_request(Connection* key, std::string_view frame) {
  std::shared_ptr<Connection> connection = std::move(new_connections_.extract(key).mapped());
  pb::MemberRequest request;
  if (!request.ParseFromArray(frame.data(), static_cast<int>(frame.size()))) return;
  if (request.has_graph_token()) return serve_graph(std::move(connection), request.graph_token());
  if (!request.has_tunnel()) return publisher_.add_watcher(std::move(connection), request.watch_progress());
  if (request.tunnel() == member_->get_generation_id() && request.tunnel() != 0)
    etcd_->accept_tunnel(std::move(connection));
}

void MemberService::serve_graph(std::shared_ptr<Connection> connection, const std::string& token) {
  Connection* const key = connection.get();
  connection->set_callbacks({.on_closed = [this, key](const absl::Status&) { new_connections_.erase(key); }});
  asio::post(graph_reader_, [this, token, requester = std::weak_ptr(connection)] {
    asio::post(io_context_,
               [this, requester, bytes = GraphStore(options_.state_directory / "graphs").load_graph(token)] {
                 const std::shared_ptr<Connection> live_requester = requester.lock();
                 if (!live_requester) return;
                 if (bytes.ok()) return send_graph(*live_requester, *bytes);
                 new_connections_.erase(live_requester.get());
               });
  });
  new_connections_[key] = std::move(connection);
}

void MemberService::post_log_update(std::shared_ptr<Term> term, Term::LogUpdate update) {
  asio::post(io_context_, [this, weak_term = std::weak_ptr(term), update = std::move(update)] {
    if (!term_ || term_ != weak_term.lock()) return;
    update(*member_->get_log());
    // The updates of one turn of the scheduler share an entry.
    if (std::exchange(is_log_advance_posted_, true)) return;
    asio::post(io_context_, [this] {
      is_log_advance_posted_ = false;
      member_->advance_log();
    });
  });
}

uint64_t MemberService::generate_id() { return generate_random_id(); }

std::unique_ptr<Consensus> MemberService::start_consensus(const pb::Generation& generation, bool is_founder) {
  const auto connect_to_peer = [this](size_t index) {
    constexpr ConnectionOptions kOptions{.handshake_timeout_us = 2 * kSecond};
    return Connection::connect(io_context_, tls_, watcher_.get_access().schedulers[index], PeerRole::kMember, {},
                               kOptions);
  };
  auto etcd = std::make_unique<EtcdConsensus>(
      io_context_, EtcdOptions{etcd_program_.path, options_.state_directory, options_.index, generation, is_founder,
                               connect_to_peer});
  etcd_ = etcd.get();
  generation_id_ = generation.id();
  return etcd;
}

void MemberService::begin_term(uint64_t position) {
  const std::lock_guard lock(mutex_);
  term_ = std::make_shared<Term>(position, std::bind_front(&MemberService::post_log_update, this), generation_id_);
  state_changed_.notify_all();
}

void MemberService::report_term_progress(const LeaderProgress& progress, bool is_checkpoint_requested) {
  term_->report_progress(progress, is_checkpoint_requested);
}

void MemberService::end_term() {
  const std::lock_guard lock(mutex_);
  if (term_) std::exchange(term_, nullptr)->end();
}

void MemberService::report_failure(const absl::Status& cause) {
  watchdog_.report_failure(cause);
  io_context_.stop();
  const std::lock_guard lock(mutex_);
  failure_.Update(cause);
}

}  // namespace handoff
