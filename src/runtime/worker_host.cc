#include "runtime/worker_host.h"

#include <sys/signalfd.h>

#include <csignal>

#include "base/log.h"
#include "runtime/data_address.h"
#include "runtime/disk_probe.h"

namespace handoff::worker {
namespace {

// The timer's clock stops while the machine is suspended, and the state machine's clock does not.
constexpr TimeUs kMaxTimerDelayUs = kSecond;

}  // namespace

WorkerHost::WorkerHost(WorkerResources& resources)
    : resources_(resources),
      tls_(resources.access.secret),
      worker_(resources.config, resources.directory_state, get_time_us()),
      loop_(resources.config.cpus, [this](Event event) { handle_event(std::move(event)); }),
      replicas_(loop_, *resources.store, *resources.storage, resources.config, resources.skip_sync,
                resources.log_capacity_bytes),
      orders_(loop_, *resources.store, resources.storage),
      locator_(
          loop_.io_context, tls_, resources.access,
          [this] { handle_close(absl::UnavailableError("the group has a new leader")); },
          [this](const std::string& error) {
            apply_effect(Exit{1, error});
          }),
      signals_(loop_.io_context, resources.signals.release()),
      supervisor_socket_(loop_.io_context, resources.supervisor->get_descriptor()),
      timer_(loop_.io_context) {}

WorkerHost::~WorkerHost() {
  supervisor_socket_.release();
  if (attempts_) attempts_->kill_all_tasks();
  loop_.stop_pools();
}

absl::StatusOr<int> WorkerHost::run_until_exit() {
  HANDOFF_RETURN_IF_ERROR(replicas_.open_data_port(tls_, resources_.data_port_options));
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor put_listener, PutServer::listen(resources_.directory.path / kPutSocketName));
  attempts_.emplace(loop_, *resources_.store, replicas_, *resources_.launcher, resources_.directory.path,
                    resources_.config, std::move(put_listener), std::move(resources_.resource_units));
  for (const StoredReplica& replica : std::exchange(resources_.directory_state.replicas, {})) {
    replicas_.offer_replica(replica.id);
    replicas_.apply_effect(VerifyReplica{replica.id});
  }
  log_info("worker {} has cpus={} and disk_limit={}, and its data port is {}", resources_.config.name,
           resources_.config.cpus, resources_.config.disk_limit_bytes,
           format_address(replicas_.get_data_port().get_address()));

  disk_probe_ = start_disk_probe(loop_, resources_.directory.path / "probe");
  wait_for_signals();
  if (resources_.follows_time_limit) {
    time_limit_follower_.emplace(loop_.io_context, std::bind_front(&WorkerHost::handle_event, this));
    HANDOFF_RETURN_IF_ERROR(time_limit_follower_->start());
  }
  supervisor_socket_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code error) {
    if (!error) apply_effect(Exit{1, "the supervisor process has died"});
  });
  schedule_effects();
  loop_.io_context.run();
  return exit_code_;
}

void WorkerHost::wait_for_signals() {
  signals_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code error) {
    if (error) return;
    signalfd_siginfo signal;
    while (::read(signals_.native_handle(), &signal, sizeof(signal)) == sizeof(signal)) {
      if (signal.ssi_signo == SIGIO) {
        attempts_->handle_lease_breaks();
      } else {
        attempts_->record_worker_signal();
        if (signal_filter_.accept_signal(get_time_us(), static_cast<int>(signal.ssi_signo), signal.ssi_code))
          handle_event(DrainRequested{});
      }
    }
    wait_for_signals();
  });
}

TimeUs WorkerHost::read_worker_time() {
  const TimeUs now_us = get_time_us();
  const TimeUs stopped_us = time_limit_follower_ ? time_limit_follower_->measure_stop(now_us, kMaxTimerDelayUs) : 0;
  if (stopped_us > 0) worker_.handle_event(now_us, ProcessResumed{stopped_us});
  return now_us;
}

void WorkerHost::handle_event(Event event) {
  worker_.handle_event(read_worker_time(), std::move(event));
  schedule_effects();
}

void WorkerHost::schedule_effects() {
  // The events that are already queued run first and share one frame.
  if (!std::exchange(are_effects_scheduled_, true)) asio::post(loop_.io_context, [this] { apply_effects(); });
}

void WorkerHost::apply_effects() {
  are_effects_scheduled_ = false;
  const TimeUs now_us = read_worker_time();
  std::vector<Effect> effects = worker_.take_effects(now_us);
  attempts_->set_free_disk_bytes(worker_.get_free_disk_bytes(), worker_.get_releasing_disk_bytes());
  // The frame, which is last, reports the starts. It must leave before a command can kill this process.
  if (!effects.empty() && std::holds_alternative<SendFrame>(effects.back())) {
    const auto frame = effects.end() - 1;
    const auto is_start = [](const Effect& effect) { return std::holds_alternative<StartAttempt>(effect); };
    std::rotate(std::find_if(effects.begin(), frame, is_start), frame, effects.end());
  }
  // On a busy CPU, the file threads would otherwise run before the next command has started.
  std::ranges::stable_partition(effects, [](const Effect& effect) {
    return !std::holds_alternative<CollectOutputs>(effect) && !std::holds_alternative<PrepareAttempt>(effect);
  });
  for (Effect& effect : effects) {
    std::visit(
        [this](auto& value) {
          if constexpr (requires { attempts_->apply_effect(std::move(value)); }) {
            attempts_->apply_effect(std::move(value));
          } else if constexpr (requires { replicas_.apply_effect(std::move(value)); }) {
            replicas_.apply_effect(std::move(value));
          } else if constexpr (requires { orders_.apply_effect(value); }) {
            orders_.apply_effect(value);
          } else {
            apply_effect(value);
          }
        },
        effect);
  }
  attempts_->trim_input_cache(worker_.get_free_disk_bytes(), worker_.get_reserved_disk_bytes());
  const TimeUs deadline_us = worker_.get_next_deadline();
  if (deadline_us >= timer_deadline_us_) return;
  timer_deadline_us_ = std::min(deadline_us, now_us + kMaxTimerDelayUs);
  timer_.expires_after(std::chrono::microseconds(timer_deadline_us_ - now_us));
  timer_.async_wait([this](std::error_code error) {
    if (error) return;
    timer_deadline_us_ = kNever;
    schedule_effects();
  });
}

void WorkerHost::apply_effect(const Connect& /*effect*/) {
  locator_.locate_scheduler([this](const Address& address) {
    scheduler_address_ = address;
    connection_ = Connection::connect(loop_.io_context, tls_, address, PeerRole::kWorker,
                                      {.on_connected = [this] { handle_event(Connected{get_data_address()}); },
                                       .on_frame = [this](std::string_view frame) { handle_frame(frame); },
                                       .on_closed = [this](const absl::Status& cause) { handle_close(cause); }});
  });
}

std::string WorkerHost::get_data_address() {
  const Address& bound_address = replicas_.get_data_port().get_address();
  return format_addresses(
      choose_data_addresses(bound_address, resources_.advertised_address, scheduler_address_, *connection_), ",");
}

void WorkerHost::handle_frame(std::string_view frame) {
  FrameReceived event;
  if (!event.frame.ParseFromArray(frame.data(), static_cast<int>(frame.size()))) {
    return handle_close(absl::DataLossError("the scheduler sent a frame that cannot be parsed"));
  }
  last_connection_error_.clear();
  locator_.record_acceptance();
  handle_event(std::move(event));
}

void WorkerHost::handle_close(const absl::Status& cause) {
  if (absl::IsUnauthenticated(cause)) locator_.record_rejection();
  if (std::exchange(last_connection_error_, get_message(cause)) != get_message(cause)) {
    log_warning("scheduler {}: {}", format_address(scheduler_address_), get_message(cause));
  }
  apply_effect(Disconnect{});
  handle_event(Disconnected{});
}

void WorkerHost::apply_effect(const Disconnect& /*effect*/) {
  locator_.cancel_request();
  if (connection_ != nullptr) std::exchange(connection_, nullptr)->close();
}

void WorkerHost::apply_effect(const SendFrame& effect) {
  if (connection_ != nullptr) connection_->send_frame(effect.payload);
}

void WorkerHost::apply_effect(const SaveIdentity& effect) {
  loop_.retry_until_success([this, identity = effect.identity] {
    HANDOFF_RETURN_IF_ERROR(save_identity(resources_.directory.path, identity));
    loop_.post_event(IdentitySaved{});
    return absl::OkStatus();
  });
}

void WorkerHost::apply_effect(const SetLease& effect) {
  resources_.supervisor->set_deadline(effect.deadline_us);
  replicas_.get_data_port().set_serving_deadline(effect.serving_deadline_us);
}

void WorkerHost::apply_effect(const Log& effect) { log_info("{}", effect.line); }

void WorkerHost::apply_effect(const Exit& effect) {
  effect.exit_code == 0 ? log_info("{}", effect.message) : log_error("{}", effect.message);
  exit_code_ = effect.exit_code;
  loop_.io_context.stop();
}

}  // namespace handoff::worker
