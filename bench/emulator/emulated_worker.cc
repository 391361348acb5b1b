#include "emulated_worker.h"

#include <charconv>

#include "base/check.h"
#include "base/log.h"
#include "base/random.h"

namespace handoff {
namespace {

uint64_t parse_number(std::string_view text) {
  uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

// Returns the value of an option of synthetic_task, or 0.
uint64_t get_option_value(const pb::TaskSpec& spec, std::string_view option) {
  for (int index = 0; index + 1 < spec.arguments_size(); ++index) {
    if (spec.arguments(index) == option) return parse_number(spec.arguments(index + 1));
  }
  return 0;
}

// The last arguments of synthetic_task are OUTPUT:BYTES, in the order of the outputs.
uint64_t get_output_size(const pb::TaskSpec& spec, int output_index, uint64_t default_bytes) {
  const int index = spec.arguments_size() - spec.output_names_size() + output_index;
  const std::string prefix = spec.output_names(output_index) + ":";
  if (index < 0 || !spec.arguments(index).starts_with(prefix)) return default_bytes;
  return parse_number(std::string_view(spec.arguments(index)).substr(prefix.size()));
}

}  // namespace

EmulatedWorker::EmulatedWorker(asio::io_context& io_context, ConnectQueue& connect_queue, Fleet& fleet, uint32_t index)
    : io_context_(io_context),
      connect_queue_(connect_queue),
      fleet_(fleet),
      member_(fleet.members[index]),
      name_(fmt::format("emulated-{}", index)),
      state_machine_({.name = name_,
                      .incarnation = generate_random_id(),
                      .cpus = fleet.options.cpus,
                      .memory_bytes = uint64_t{fleet.options.cpus} << 32,
                      .disk_limit_bytes = fleet.options.disk_limit_bytes},
                     {.identity = {.worker_id = index + 1}}, get_time_us()),
      locator_(io_context, fleet.tls, fleet.access, [this] { handle_close(); }),
      timer_(io_context) {
  advance();
}

void EmulatedWorker::kill() {
  member_.is_killed = true;
  apply_effect(worker::Disconnect{});
}

void EmulatedWorker::start_drain() {
  deliver_event(worker::DrainRequested{});
  advance();
}

void EmulatedWorker::deliver_event(worker::Event event) {
  state_machine_.handle_event(get_time_us(), std::move(event));
}

void EmulatedWorker::receive_frame(std::string_view payload) {
  if (member_.is_killed) return;
  worker::FrameReceived event;
  HANDOFF_CHECK(event.frame.ParseFromArray(payload.data(), payload.size()), "size={}", payload.size());
  for (const pb::SchedulerMessage& message : event.frame.messages()) {
    if (message.has_welcome()) ++fleet_.welcome_count;
    if (!message.has_attempt_ack()) continue;
    if (const auto entry = report_times_us_.extract(from_proto(message.attempt_ack().id()))) {
      fleet_.record_ack_latency(get_time_us() - entry.mapped());
    }
  }
  if (std::ranges::any_of(event.frame.messages(), &pb::SchedulerMessage::has_assign)) fleet_.record_assignment();
  deliver_event(worker::StatisticsUpdated{.bytes_sent = member_.sent_bytes, .bytes_received = received_bytes_});
  deliver_event(std::move(event));
  advance();
}

void EmulatedWorker::advance() {
  for (bool has_progress = true; has_progress;) {
    if (member_.is_killed) return;
    while (!delayed_actions_.empty() && delayed_actions_.begin()->first <= get_time_us()) {
      delayed_actions_.extract(delayed_actions_.begin()).mapped()();
    }
    const std::vector<worker::Effect> effects = state_machine_.take_effects(get_time_us());
    for (const worker::Effect& effect : effects) std::visit([this](const auto& kind) { apply_effect(kind); }, effect);
    has_progress = !effects.empty();
  }
  if (connection_) connection_->flush();

  TimeUs deadline_us = std::min(state_machine_.get_next_deadline(), get_time_us() + 10 * kSecond);
  if (!delayed_actions_.empty()) deadline_us = std::min(deadline_us, delayed_actions_.begin()->first);
  if (timer_deadline_us_ != 0 && timer_deadline_us_ <= deadline_us) return;
  timer_deadline_us_ = deadline_us;
  timer_.expires_after(std::chrono::microseconds(deadline_us - get_time_us()));
  timer_.async_wait([this](const asio::error_code& error) {
    if (error) return;
    timer_deadline_us_ = 0;
    advance();
  });
}

void EmulatedWorker::apply_effect(const worker::Connect&) {
  connect_queue_.add_connection([this, disconnect_count = disconnect_count_] {
    if (disconnect_count == disconnect_count_) start_connection();
  });
}

void EmulatedWorker::start_connection() {
  ConnectionCallbacks callbacks;
  callbacks.on_connected = [this] {
    deliver_event(worker::Connected{name_ + ".invalid:1"});
    advance();
  };
  callbacks.on_frame = [this](std::string_view payload) { receive_frame(payload); };
  callbacks.on_closed = [this](const absl::Status&) { handle_close(); };
  locator_.locate_scheduler([this, callbacks](const Address& address) {
    connection_ = Connection::connect(io_context_, fleet_.tls, address, PeerRole::kWorker, callbacks);
  });
}

void EmulatedWorker::handle_close() {
  apply_effect(worker::Disconnect{});
  deliver_event(worker::Disconnected{});
  advance();
}

void EmulatedWorker::apply_effect(const worker::Disconnect&) {
  ++disconnect_count_;
  locator_.cancel_request();
  connection_.reset();
}

void EmulatedWorker::apply_effect(const worker::SendFrame& effect) {
  if (connection_) connection_->queue_frame(effect.payload);
}

void EmulatedWorker::apply_effect(const worker::SetLease& effect) {
  const std::optional<TimeUs> previous_deadline_us = std::exchange(lease_deadline_us_, effect.deadline_us);
  if (effect.serving_deadline_us != 0 && previous_deadline_us && *previous_deadline_us < get_time_us())
    ++fleet_.lapsed_lease_count;
}

void EmulatedWorker::apply_effect(const worker::SaveIdentity&) { deliver_event(worker::IdentitySaved{}); }

void EmulatedWorker::apply_effect(const worker::PrepareAttempt& effect) {
  for (const ObjectId& input : effect.inputs) {
    HANDOFF_CHECK(replica_sizes_.contains(input), "{} lacks job={} object={}", name_, input.job, input.object);
  }
  sandboxes_[effect.sandbox].assign = effect.assign;
  deliver_event(worker::AttemptPrepared{effect.sandbox});
}

void EmulatedWorker::apply_effect(const worker::StartAttempt& effect) {
  Sandbox& sandbox = sandboxes_.at(effect.sandbox);
  sandbox.is_running = true;
  ++fleet_.started_attempt_count;
  ++member_.running_attempt_count;
  member_.has_started_attempt = true;
  const pb::Assign& assign = *sandbox.assign;
  // From 0.5 to 1.5 times the mean, so that the workers do not report in lockstep.
  const TimeUs run_time_us = get_option_value(assign.spec(), "--sleep-ms") * kMillisecond +
                             fleet_.options.task_ms * (500 + mix_bits(assign.id().task()) % 1000);
  const bool fails = assign.id().attempt() <= get_option_value(assign.spec(), "--fail-attempts");
  delayed_actions_.emplace(get_time_us() + run_time_us, [this, id = effect.sandbox, fails] {
    finish_attempt(id, fails ? pb::OUTCOME_FAILED : pb::OUTCOME_SUCCEEDED);
  });
}

void EmulatedWorker::apply_effect(const worker::KillAttempt& effect) {
  finish_attempt(effect.sandbox, pb::OUTCOME_KILLED);
}

void EmulatedWorker::finish_attempt(worker::SandboxId id, pb::Outcome outcome) {
  const auto entry = sandboxes_.find(id);
  if (entry == sandboxes_.end() || !std::exchange(entry->second.is_running, false)) return;
  --member_.running_attempt_count;
  if (outcome == pb::OUTCOME_SUCCEEDED) ++fleet_.finished_attempt_count;
  worker::AttemptExited event{.sandbox = id};
  event.exit.set_outcome(outcome);
  event.exit.set_exit_code(outcome == pb::OUTCOME_FAILED);
  deliver_event(std::move(event));
}

void EmulatedWorker::apply_effect(const worker::CollectOutputs& effect) {
  const pb::Assign& assign = *sandboxes_.at(effect.sandbox).assign;
  worker::OutputsStored event{.sandbox = effect.sandbox};
  // With --present-count N, only the first N outputs are written. The others must be optional.
  const uint64_t present_count = get_option_value(assign.spec(), "--present-count");
  for (int index = 0; index < assign.spec().output_names_size(); ++index) {
    if (present_count > 0 && std::cmp_greater_equal(index, present_count)) {
      event.outputs.push_back(kAbsentContent);
      continue;
    }
    const ObjectId id{assign.id().job(), assign.first_output_object() + index, assign.id().attempt()};
    const uint64_t size_bytes = get_output_size(assign.spec(), index, fleet_.options.default_output_bytes);
    event.outputs.push_back({size_bytes, {mix_bits(id.object + 1), mix_bits(~id.object)}});
    if (replica_sizes_.emplace(id, size_bytes).second) member_.stored_bytes += size_bytes;
  }
  report_times_us_[from_proto(assign.id())] = get_time_us();
  deliver_event(std::move(event));
}

void EmulatedWorker::apply_effect(const worker::RemoveSandbox& effect) {
  sandboxes_.erase(effect.sandbox);
  deliver_event(worker::SandboxRemoved{effect.sandbox});
}

void EmulatedWorker::apply_effect(const worker::StartDownload& effect) {
  HANDOFF_CHECK(!effect.source_address.empty(), "job={} has [files], which are not emulated", effect.id.job);
  const uint64_t size_bytes = effect.content.size_bytes;
  if (replica_sizes_.emplace(effect.id, size_bytes).second) member_.stored_bytes += size_bytes;
  if (!downloads_.insert_or_assign(effect.id, effect).second) return;
  const uint64_t rate = fleet_.options.link_bytes_per_second;
  link_idle_at_us_ = std::max(link_idle_at_us_, get_time_us()) + (rate == 0 ? 0 : size_bytes * kSecond / rate);
  delayed_actions_.emplace(link_idle_at_us_, [this, id = effect.id] { finish_download(id); });
}

void EmulatedWorker::finish_download(const ObjectId& id) {
  const auto entry = downloads_.extract(id);
  if (!entry) return;
  const worker::StartDownload& download = entry.mapped();
  Fleet::Member& source = fleet_.members.at(download.source_worker_id - 1);
  if (source.is_killed) return deliver_event(worker::DownloadFailed{id, download.token});
  source.sent_bytes += download.content.size_bytes;
  received_bytes_ += download.content.size_bytes;
  deliver_event(worker::DownloadVerified{id});
}

void EmulatedWorker::apply_effect(const worker::StartProbe& effect) {
  worker::ProbeFinished event;
  event.result.set_source(effect.probe.source());
  event.result.set_received_bytes(effect.probe.size_bytes());
  event.result.set_duration_us(kMillisecond);
  deliver_event(event);
}

void EmulatedWorker::apply_effect(const worker::SyncReplica& effect) {
  deliver_event(worker::ReplicaSynced{effect.id});
}

void EmulatedWorker::apply_effect(const worker::RenameReplica& effect) {
  if (const auto entry = replica_sizes_.extract(effect.old_id)) replica_sizes_[effect.id] = entry.mapped();
  deliver_event(worker::ReplicaRenamed{effect.old_id, effect.id});
}

void EmulatedWorker::apply_effect(const worker::DeleteReplicas& effect) {
  for (const ObjectId& id : effect.ids) {
    downloads_.erase(id);
    if (const auto entry = replica_sizes_.extract(id)) member_.stored_bytes -= entry.mapped();
  }
  deliver_event(worker::ReplicasDeleted{effect.ids});
}

void EmulatedWorker::apply_effect(const worker::RemoveJobDirectory& effect) {
  absl::erase_if(report_times_us_, [&](const auto& entry) { return entry.first.job == effect.job; });
  deliver_event(worker::JobDirectoryRemoved{effect.job});
}

void EmulatedWorker::apply_effect(const worker::ScanDisk&) {
  worker::DiskScanned event;
  for (const auto& [id, size_bytes] : replica_sizes_) event.replicas.push_back(id);
  deliver_event(std::move(event));
}

void EmulatedWorker::apply_effect(const worker::Log& effect) { log_debug("{}: {}", name_, effect.line); }

void EmulatedWorker::apply_effect(const worker::Exit& effect) {
  ++(effect.exit_code == 0 ? fleet_.complete_drain_count : fleet_.incomplete_drain_count);
  log_info("{} exits with code {}: {}", name_, effect.exit_code, effect.message);
  kill();
}

}  // namespace handoff
