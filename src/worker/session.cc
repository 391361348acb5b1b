// The part of Worker that connects to the scheduler, performs the handshake and renews the lease.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "worker/worker.h"

namespace handoff::worker {
namespace {

// A longer cleanup reports no progress, because a process that keeps creating files could prolong it without end.
constexpr TimeUs kMaxCleanupUs = 600 * kSecond;
constexpr TimeUs kMinBackoffUs = 20 * kMillisecond;
constexpr TimeUs kMaxBackoffUs = kSecond;
constexpr TimeUs kConnectTimeoutUs = 5 * kSecond;
constexpr int kHungDiskLeaseCount = 6;

// A worker that waits longer than a lease for a dead connection is declared lost by the restarted scheduler.
// `lease_us` is 0 before the first Welcome.
TimeUs limit_to_lease(TimeUs timeout_us, TimeUs lease_us) {
  return lease_us > 0 ? std::min(lease_us, timeout_us) : timeout_us;
}

template <typename Id, typename Messages>
std::set<Id> collect_ids(const Messages& messages) {
  std::set<Id> ids;
  for (const auto& message : messages) ids.insert(from_proto(message));
  return ids;
}

}  // namespace

void Worker::dispatch_event(const Connected& event) {
  if (session_state_ != SessionState::kConnecting) return;
  session_state_ = SessionState::kAwaitingWelcome;
  session_deadline_us_ = context_.now_us + limit_to_lease(kWelcomeTimeoutUs, lease_us_);
  handshake_time_us_ = context_.now_us;
  next_heartbeat_us_ = context_.now_us + limit_to_lease(kWelcomeTimeoutUs, lease_us_) / 10;

  pb::WorkerFrame frame;
  pb::Hello* hello = frame.add_messages()->mutable_hello();
  hello->set_protocol_version(kProtocolVersion);
  hello->set_cluster_id(identity_.cluster_id);
  hello->set_journal_position(identity_.journal_position);
  hello->set_confirmation_count(identity_.confirmation_count);
  hello->set_worker_id(identity_.worker_id);
  hello->set_incarnation(context_.config.incarnation);
  hello->set_machine_id(context_.config.machine_id);
  hello->set_environment(context_.config.environment);
  hello->set_zone(context_.config.zone);
  hello->set_allocation(context_.config.allocation);
  hello->set_lock_id(context_.config.lock_id);
  hello->set_location_id(context_.config.location_id);
  for (const auto& [job, token] : identity_.job_tokens) {
    pb::JobToken* job_token = hello->add_job_tokens();
    job_token->set_job(job);
    job_token->set_token(token);
  }
  hello->set_name(context_.config.name);
  hello->set_data_address(event.data_address);
  hello->set_lifetime_us(get_lifetime());
  hello->set_cpus(context_.config.cpus);
  hello->set_memory_bytes(context_.config.memory_bytes);
  for (const auto& [name, count] : context_.config.resource_counts) {
    pb::ResourceCount* resource = hello->add_resources();
    resource->set_name(name);
    resource->set_count(count);
  }
  // The scheduler takes this as the size of the disk. The first heartbeat reports a temporary reduction.
  hello->set_disk_limit_bytes(std::max(get_usable_disk_bytes(), peak_usable_disk_bytes_));
  hello->set_is_ephemeral(context_.config.is_ephemeral);
  hello->set_sent_at_us(handshake_time_us_);
  replicas_.list_inventory(hello);
  attempts_.list_attempts(hello);
  context_.effects.emplace_back(SendFrame{frame.SerializeAsString()});
}

void Worker::dispatch_event(Disconnected /*event*/) {
  if (session_state_ == SessionState::kDisconnected) return;
  close_session(session_state_ == SessionState::kConnecting ? "the scheduler is unreachable"
                                                            : "the scheduler connection was closed");
}

void Worker::close_session(const std::string& reason) {
  session_state_ = SessionState::kDisconnected;
  orders_.abandon_orders();
  const TimeUs max_backoff_us =
      lease_us_ > 0 ? std::clamp(lease_us_ / 10, kMinBackoffUs, kMaxBackoffUs) : kMaxBackoffUs;
  backoff_us_ = std::clamp(2 * backoff_us_, kMinBackoffUs, max_backoff_us);
  const auto jitter_us =
      static_cast<TimeUs>(mix_bits(context_.config.incarnation + connect_count_) % (backoff_us_ / 2));
  session_deadline_us_ = context_.now_us + backoff_us_ - jitter_us;
  if (std::exchange(last_close_reason_, reason) != reason) context_.effects.emplace_back(Log{reason + "; retrying"});
}

void Worker::handle_welcome(const pb::Welcome& welcome, const pb::SchedulerFrame& frame) {
  if (identity_.cluster_id != 0 && identity_.cluster_id != welcome.cluster_id()) {
    return exit_process(1, fmt::format("the worker directory has cluster_id={:016x} and the scheduler has "
                                       "cluster_id={:016x}; pass --reset to delete the directory's data",
                                       identity_.cluster_id, welcome.cluster_id()));
  }
  identity_.cluster_id = welcome.cluster_id();
  identity_.confirmation_count = welcome.confirmation_count();
  session_state_ = SessionState::kWelcomed;
  session_epoch_ = frame.session_epoch();
  backoff_us_ = 0;
  last_close_reason_.clear();
  lease_us_ = static_cast<TimeUs>(welcome.lease_us());
  lease_deadline_us_ = handshake_time_us_ + lease_us_;
  session_deadline_us_ = lease_deadline_us_;
  heartbeat_interval_us_ = std::max(static_cast<TimeUs>(welcome.heartbeat_interval_us()), kMillisecond);
  const bool has_reduced_disk = get_usable_disk_bytes() < peak_usable_disk_bytes_;
  next_heartbeat_us_ = handshake_time_us_ + (has_reduced_disk ? 0 : heartbeat_interval_us_);
  context_.effects.emplace_back(Log{"connected to the scheduler"});

  is_cleaning_ = true;
  context_.reports.Clear();
  if (run_state_ == RunState::kDraining) report_drain();
  for (const pb::ReplicaRename& rename : welcome.renames()) {
    use_job(rename.new_id().job());
    replicas_.rename_replica(from_proto(rename.old_id()), from_proto(rename.new_id()));
  }
  const std::set<JobId> live_jobs(welcome.live_jobs().begin(), welcome.live_jobs().end());
  for (const auto& [job, state] : context_.jobs) {
    if (!live_jobs.contains(job)) drop_job(job);
  }
  std::erase_if(identity_.job_tokens, [&](const auto& entry) { return !live_jobs.contains(entry.first); });
  attempts_.keep_only(collect_ids<AttemptId>(welcome.resumed_attempts()));
  std::set<ObjectId> download_ids;
  for (const pb::SchedulerMessage& message : frame.messages()) {
    if (message.has_fetch()) download_ids.insert(from_proto(message.fetch().id()));
  }
  replicas_.keep_only(collect_ids<ObjectId>(welcome.kept_replicas()), download_ids);
}

// The scheduler has the Hello and has not handled it yet, because it is restoring its jobs or has many to handle.
void Worker::handle_early_ack(const pb::HeartbeatAck& ack, uint64_t session_epoch) {
  handshake_time_us_ = std::max(handshake_time_us_, ack.sent_at_us());
  session_deadline_us_ = handshake_time_us_ + limit_to_lease(kWelcomeTimeoutUs, lease_us_);
  // Once the lease has lapsed, only a Welcome can tell which attempts may continue.
  if (session_epoch == session_epoch_ && context_.now_us < lease_deadline_us_) {
    lease_deadline_us_ = std::max(lease_deadline_us_, ack.sent_at_us() + lease_us_);
  }
}

void Worker::handle_refusal(const pb::Refusal& refusal) {
  const std::string message = "the scheduler refused this worker: " + refusal.message();
  if (refusal.is_permanent()) return exit_process(1, message);
  context_.effects.emplace_back(Disconnect{});
  backoff_us_ = kMaxBackoffUs;
  close_session(message);
}

void Worker::dispatch_event(DiskProbed event) { disk_probe_start_us_ = event.is_pending ? context_.now_us : kNever; }

bool Worker::is_disk_hung() const {
  return lease_us_ > 0 && context_.now_us - kHungDiskLeaseCount * lease_us_ > disk_probe_start_us_;
}

void Worker::advance_session() {
  // Heartbeats would keep attempts here that cannot finish, so the worker stays away until the disk answers.
  if (is_disk_hung() && (session_state_ != SessionState::kDisconnected || context_.now_us >= session_deadline_us_)) {
    context_.effects.emplace_back(Disconnect{});
    close_session(fmt::format("a sync in the worker directory has not returned for {} leases", kHungDiskLeaseCount));
  }
  if (session_state_ == SessionState::kDisconnected && context_.now_us >= session_deadline_us_) {
    session_state_ = SessionState::kConnecting;
    session_deadline_us_ = context_.now_us + limit_to_lease(kConnectTimeoutUs, lease_us_);
    ++connect_count_;
    context_.effects.emplace_back(Connect{});
  }
  if (is_cleaning_ && is_cluster_id_durable_ && is_cleanup_complete()) is_cleaning_ = false;
  // Until the cleanup is complete, running tasks continue only for the rest of the previous session's lease.
  const SetLease lease = is_cleaning_ ? SetLease{std::min(applied_lease_.deadline_us, lease_deadline_us_), 0}
                                      : SetLease{lease_deadline_us_, lease_deadline_us_};
  if (std::exchange(applied_lease_, lease) != lease) context_.effects.emplace_back(lease);
}

void Worker::send_early_heartbeat() {
  if (session_state_ != SessionState::kAwaitingWelcome || context_.now_us < next_heartbeat_us_) return;
  next_heartbeat_us_ = context_.now_us + limit_to_lease(kWelcomeTimeoutUs, lease_us_) / 10;
  pb::WorkerFrame frame;
  frame.add_messages()->mutable_heartbeat()->set_sent_at_us(context_.now_us);
  context_.effects.emplace_back(SendFrame{frame.SerializeAsString()});
}

void Worker::send_frame() {
  if (session_state_ < SessionState::kWelcomed) {
    context_.reports.Clear();
    return send_early_heartbeat();
  }
  pb::WorkerFrame frame;
  frame.set_session_epoch(session_epoch_);
  // The scheduler handles a heartbeat ahead of its backlog if it is the first message of its frame.
  if (context_.now_us >= next_heartbeat_us_) {
    next_heartbeat_us_ = context_.now_us + heartbeat_interval_us_;
    pb::Heartbeat* heartbeat = frame.add_messages()->mutable_heartbeat();
    heartbeat->set_sent_at_us(context_.now_us);
    heartbeat->set_bytes_stored(context_.disk.stored_bytes);
    heartbeat->set_bytes_sent(statistics_.bytes_sent);
    heartbeat->set_bytes_received(statistics_.bytes_received);
    heartbeat->set_orphan_count(orphan_count_);
    heartbeat->set_is_idle(context_.now_us >= get_idle_deadline());
    heartbeat->set_busy_us(statistics_.busy_us);
    heartbeat->set_lifetime_us(get_lifetime());
    if (is_cleaning_ && context_.now_us - handshake_time_us_ < kMaxCleanupUs)
      heartbeat->set_removed_entry_count(statistics_.removed_entry_count);
    // The scheduler counts a deleted replica as free at once.
    replicas_.mark_overdue_deletes();
    heartbeat->set_disk_limit_bytes(subtract_saturating(get_usable_disk_bytes(), context_.disk.overdue_bytes));
  }
  if (session_state_ == SessionState::kWelcomed && !is_cleaning_) {
    session_state_ = SessionState::kReady;
    frame.add_messages()->mutable_ready();
  }
  const bool has_reports = session_state_ == SessionState::kReady && context_.reports.messages_size() > 0 &&
                           (frame.messages_size() > 0 || context_.has_urgent_report ||
                            context_.now_us >= next_report_us_ || !attempts_.has_backlog());
  if (frame.messages_size() == 0 && !has_reports) return;
  std::string payload = frame.SerializeAsString();
  if (has_reports) {
    // The concatenation of two serialized frames parses as one frame with the messages of both.
    context_.reports.AppendToString(&payload);
    next_report_us_ = context_.now_us + kReportIntervalUs;
    context_.has_urgent_report = false;
    context_.reports.Clear();
  }
  context_.effects.emplace_back(SendFrame{std::move(payload)});
}

void Worker::dispatch_event(const StatisticsUpdated& event) {
  statistics_ = event;
  if (Config& config = context_.config; config.has_default_disk_limit) {
    // The stored bytes are left out, because they include downloads that are not written yet.
    const uint64_t limit_bytes = compute_default_disk_limit(event.file_system_free_bytes);
    config.disk_limit_bytes = std::max(config.disk_limit_bytes, std::min(limit_bytes, config.max_disk_limit_bytes));
  }
  file_system_capacity_bytes_ = std::min(event.file_system_free_bytes, UINT64_MAX / 2) + context_.disk.stored_bytes;
  peak_usable_disk_bytes_ = std::max(peak_usable_disk_bytes_, get_usable_disk_bytes());
}

uint64_t Worker::get_usable_disk_bytes() const {
  return std::min(context_.config.disk_limit_bytes, file_system_capacity_bytes_);
}

}  // namespace handoff::worker
