// Event dispatch, job directories, the identity file and the drain. session.cc has the scheduler connection.
#include "worker/worker.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace handoff::worker {
namespace {

constexpr TimeUs kIdentitySaveIntervalUs = kSecond;

}  // namespace

Worker::Worker(Config config, const DirectoryState& directory, TimeUs now_us)
    : context_{.config = std::move(config), .now_us = now_us},
      identity_(directory.identity),
      saved_identity_(directory.identity),
      is_cluster_id_durable_(directory.identity.cluster_id != 0),
      started_at_us_(now_us),
      last_busy_us_(now_us) {
  peak_usable_disk_bytes_ = std::min(identity_.peak_usable_disk_bytes, context_.config.disk_limit_bytes);
  for (JobId job : directory.jobs) use_job(job);
  for (const auto& [id, content] : directory.replicas) {
    use_job(id.job);
    replicas_.add_replica(id, content, 0);
  }
  for (const ObjectId& id : directory.unreadable_replicas) replicas_.add_unreadable_replica(id);
}

void Worker::advance_time(TimeUs now_us) {
  const TimeUs previous_us = std::exchange(context_.now_us, now_us);
  context_.leased_time_us += std::max<TimeUs>(0, std::min(now_us, applied_lease_.deadline_us) - previous_us);
  if (is_busy()) last_busy_us_ = now_us;
  if (session_state_ == SessionState::kDisconnected || now_us < session_deadline_us_) return;
  context_.effects.emplace_back(Disconnect{});
  close_session(session_state_ >= SessionState::kWelcomed ? "the lease has lapsed" : "the scheduler does not answer");
}

void Worker::handle_event(TimeUs now_us, Event event) {
  if (run_state_ == RunState::kExited) return;
  advance_time(now_us);
  // The drain's deadline may have killed the attempt, and the task itself may have sent the signal.
  if (auto* exited = std::get_if<AttemptExited>(&event); exited != nullptr && was_drain_signaled_) {
    exited->exit.set_follows_signal(true);
  }
  std::visit(
      [this](auto& value) {
        if constexpr (requires { attempts_.handle_event(std::move(value)); }) {
          attempts_.handle_event(std::move(value));
        } else if constexpr (requires { replicas_.handle_event(value); }) {
          replicas_.handle_event(value);
        } else {
          dispatch_event(std::move(value));
        }
      },
      event);
}

std::vector<Effect> Worker::take_effects(TimeUs now_us) {
  if (run_state_ != RunState::kExited) {
    advance_time(now_us);
    advance_drain();
  }
  if (run_state_ != RunState::kExited) {
    save_identity();
    advance_session();
    attempts_.enforce_timeouts();
    if (now_us < applied_lease_.serving_deadline_us) attempts_.start_attempts();
    replicas_.issue_effects();
    orders_.issue_effects();
    remove_job_directories();
    // Until now, each Hello has had the earlier environment, which running attempts may have used.
    if (session_state_ == SessionState::kReady && unreported_environment_) {
      context_.config.environment = std::move(unreported_environment_->environment);
      pb::EnvironmentChanged& report = *context_.add_report()->mutable_environment_changed();
      report.set_environment(context_.config.environment);
      report.set_check_index(unreported_environment_->check_index);
      unreported_environment_.reset();
    }
    send_frame();
  }
  return std::exchange(context_.effects, {});
}

TimeUs Worker::get_next_deadline() const {
  if (run_state_ == RunState::kExited) return kNever;
  TimeUs deadline_us =
      std::min({session_deadline_us_, replicas_.get_next_deadline(), orders_.get_next_deadline(), drain_exit_us_});
  if (session_state_ >= SessionState::kAwaitingWelcome) deadline_us = std::min(deadline_us, next_heartbeat_us_);
  if (context_.now_us < applied_lease_.deadline_us) deadline_us = std::min(deadline_us, attempts_.get_next_deadline());
  if (session_state_ == SessionState::kReady && context_.reports.messages_size() > 0) {
    deadline_us = std::min(deadline_us, next_report_us_);
  }
  if (context_.now_us < drain_kill_us_) deadline_us = std::min(deadline_us, drain_kill_us_);
  if (run_state_ == RunState::kRunning)
    deadline_us = std::min({deadline_us, get_drain_start(), get_disconnected_idle_deadline()});
  return deadline_us;
}

uint64_t Worker::get_free_disk_bytes() const {
  return subtract_saturating(context_.config.disk_limit_bytes, context_.disk.stored_bytes);
}

void Worker::dispatch_event(FrameReceived event) {
  for (pb::SchedulerMessage& message : *event.frame.mutable_messages()) {
    if (session_state_ == SessionState::kAwaitingWelcome && message.has_welcome()) {
      handle_welcome(message.welcome(), event.frame);
    } else if (session_state_ == SessionState::kAwaitingWelcome && message.has_heartbeat_ack()) {
      handle_early_ack(message.heartbeat_ack(), event.frame.session_epoch());
    } else if (session_state_ >= SessionState::kAwaitingWelcome && message.has_refusal()) {
      handle_refusal(message.refusal());
    } else if (session_state_ >= SessionState::kWelcomed && event.frame.session_epoch() == session_epoch_) {
      handle_message(message);
    }
    if (run_state_ >= RunState::kShuttingDown) return;
  }
  if (session_state_ >= SessionState::kWelcomed && event.frame.session_epoch() == session_epoch_) {
    identity_.journal_position = std::max(identity_.journal_position, event.frame.journal_position());
  }
}

void Worker::handle_message(pb::SchedulerMessage& message) {
  switch (message.kind_case()) {
    case pb::SchedulerMessage::kHeartbeatAck:
      lease_deadline_us_ = std::max(lease_deadline_us_, message.heartbeat_ack().sent_at_us() + lease_us_);
      session_deadline_us_ = lease_deadline_us_;
      return;
    case pb::SchedulerMessage::kAssign:
      use_job(message.assign().id().job());
      return attempts_.add_attempt(std::move(*message.mutable_assign()));
    case pb::SchedulerMessage::kKillAttempt:
      return attempts_.handle_kill(message.kill_attempt());
    case pb::SchedulerMessage::kPutAck:
      return attempts_.handle_put_ack(message.put_ack());
    case pb::SchedulerMessage::kRequestLogs:
      return attempts_.handle_log_request(message.request_logs());
    case pb::SchedulerMessage::kAttemptAck:
      return attempts_.handle_attempt_ack(message.attempt_ack());
    case pb::SchedulerMessage::kFetch:
      use_job(message.fetch().id().job());
      return replicas_.handle_fetch(message.fetch());
    case pb::SchedulerMessage::kDeleteReplicas: {
      const pb::DeleteReplicas& request = message.delete_replicas();
      for (int index = 0; index < std::min(request.objects_size(), request.attempts_size()); ++index) {
        replicas_.remove_replica({request.job(), request.objects(index), request.attempts(index)});
      }
      return;
    }
    case pb::SchedulerMessage::kJobToken:
      identity_.job_tokens[message.job_token().job()] = message.job_token().token();
      return;
    case pb::SchedulerMessage::kDropJob:
      identity_.job_tokens.erase(message.drop_job().job());
      return drop_job(message.drop_job().job());
    case pb::SchedulerMessage::kDropAttempts:
      return attempts_.forget_job(message.drop_attempts().job());
    case pb::SchedulerMessage::kVerifyReplica:
      return replicas_.verify_replica(from_proto(message.verify_replica().id()));
    case pb::SchedulerMessage::kOfferSources: {
      const pb::OfferSources& offer = message.offer_sources();
      context_.effects.emplace_back(
          OfferSources{from_proto(offer.id()), {offer.addresses().begin(), offer.addresses().end()}});
      return;
    }
    case pb::SchedulerMessage::kJoinSwarm: {
      const pb::JoinSwarm& join = message.join_swarm();
      context_.effects.emplace_back(JoinSwarm{from_proto(join.id()), join.origin_address(), join.own_address()});
      return;
    }
    case pb::SchedulerMessage::kProbe:
      context_.effects.emplace_back(StartProbe{message.probe()});
      return;
    case pb::SchedulerMessage::kCheckEnvironment:
      context_.effects.emplace_back(CheckEnvironment{message.check_environment().check_index()});
      return;
    case pb::SchedulerMessage::kSyncReplica:
      return replicas_.handle_sync_request(from_proto(message.sync_replica().id()));
    case pb::SchedulerMessage::kCheckDigest:
      context_.add_report()->mutable_digest_result()->set_matches(replicas_.compute_digest() ==
                                                                  message.check_digest().digest());
      return replicas_.start_scan();
    case pb::SchedulerMessage::kStoreCopy:
      return orders_.add_order(message.store_copy());
    case pb::SchedulerMessage::kDeleteStored:
      return orders_.add_order(message.delete_stored());
    case pb::SchedulerMessage::kExportResults:
      return orders_.add_order(std::move(*message.mutable_export_results()), lease_us_);
    case pb::SchedulerMessage::kShutdown:
      return start_shutdown(message.shutdown().keeps_replicas());
    default:
      return;
  }
}

void Worker::dispatch_event(const ReplicaCorrupt& event) {
  const SandboxId owner = replicas_.drop_corrupt_replica(event);
  if (owner != 0) attempts_.record_lost_output(owner, event.id);
}

void Worker::dispatch_event(const ReplicasRecovered& event) {
  bool has_restored = false;
  for (const StoredReplica& replica : event.replicas) {
    const auto job = context_.jobs.find(replica.id.job);
    if (job != context_.jobs.end() && job->second == JobDirectoryState::kInUse)
      has_restored |= replicas_.restore_replica(replica);
  }
  // Only a Hello reports a replica that the scheduler does not expect.
  if (!has_restored || session_state_ < SessionState::kAwaitingWelcome) return;
  context_.effects.emplace_back(Disconnect{});
  close_session("unreadable replicas have been verified");
}

void Worker::dispatch_event(const DiskScanned& event) {
  std::vector<ObjectId> found_ids = event.replicas;
  std::ranges::sort(found_ids);
  found_ids.erase(std::ranges::unique(found_ids).begin(), found_ids.end());
  attempts_.exclude_unfinished_outputs(found_ids);
  const uint64_t orphan_count = replicas_.finish_scan(found_ids) + event.stray_file_count;
  orphan_count_ += orphan_count;
  if (orphan_count > 0) context_.effects.emplace_back(Log{fmt::format("the disk scan found {} orphans", orphan_count)});
  for (const ObjectId& id : found_ids) {
    if (!context_.jobs.contains(id.job) && replicas_.has_files(id.job))
      context_.jobs.emplace(id.job, JobDirectoryState::kDropped);
  }
}

void Worker::use_job(JobId job) {
  const bool is_removing = context_.is_removing_directory(job);
  context_.jobs[job] = is_removing ? JobDirectoryState::kRemovingThenInUse : JobDirectoryState::kInUse;
}

void Worker::drop_job(JobId job) {
  orders_.cancel_job(job);
  if (!context_.jobs.contains(job)) return;
  attempts_.forget_job(job);
  replicas_.remove_job(job);
  context_.jobs[job] = context_.is_removing_directory(job) ? JobDirectoryState::kRemoving : JobDirectoryState::kDropped;
}

void Worker::remove_job_directories() {
  for (auto& [job, state] : context_.jobs) {
    if (state != JobDirectoryState::kDropped || replicas_.has_files(job) || attempts_.has_attempts(job)) continue;
    state = JobDirectoryState::kRemoving;
    context_.effects.emplace_back(RemoveJobDirectory{job});
  }
}

void Worker::dispatch_event(JobDirectoryRemoved event) {
  if (context_.jobs.at(event.job) == JobDirectoryState::kRemoving) {
    context_.jobs.erase(event.job);
  } else {
    context_.jobs[event.job] = JobDirectoryState::kInUse;
  }
}

void Worker::save_identity() {
  if (session_state_ >= SessionState::kWelcomed) identity_.peak_usable_disk_bytes = peak_usable_disk_bytes_;
  const bool is_update_due = context_.now_us >= next_identity_save_us_ && identity_ != saved_identity_;
  if (is_saving_identity_ || (identity_.cluster_id == saved_identity_.cluster_id && !is_update_due)) return;
  is_saving_identity_ = true;
  saved_identity_ = identity_;
  next_identity_save_us_ = context_.now_us + kIdentitySaveIntervalUs;
  context_.effects.emplace_back(SaveIdentity{identity_});
}

void Worker::dispatch_event(IdentitySaved /*event*/) {
  is_saving_identity_ = false;
  is_cluster_id_durable_ = saved_identity_.cluster_id != 0;
}

bool Worker::is_cleanup_complete() const {
  return !attempts_.has_forgotten_attempts() && !replicas_.has_pending_deletes() && !orders_.has_cancelled_orders() &&
         std::ranges::all_of(context_.jobs, [](const auto& job) { return job.second == JobDirectoryState::kInUse; });
}

TimeUs Worker::get_idle_deadline() const {
  return context_.config.idle_timeout_us > 0 && !is_busy() ? last_busy_us_ + context_.config.idle_timeout_us : kNever;
}

// Returns when an idle worker stops waiting for the scheduler's decision. Each renewal of the lease postpones it.
TimeUs Worker::get_disconnected_idle_deadline() const {
  const Config& config = context_.config;
  // A time limit bounds the wait already, and a batch system deletes the replicas with the allocation.
  if (get_idle_deadline() == kNever || config.time_limit_us > 0) return kNever;
  return std::max(last_busy_us_, lease_deadline_us_) + config.idle_timeout_us + config.drain_timeout_us;
}

TimeUs Worker::get_drain_start() const {
  const Config& config = context_.config;
  // A drain has a timeout, so an idle worker with replicas leaves the decision to the scheduler: see Heartbeat.is_idle.
  TimeUs start_us = replicas_.has_verified_replicas() ? kNever : get_idle_deadline();
  if (config.time_limit_us > 0) {
    start_us = std::min(start_us, started_at_us_ + config.time_limit_us - config.get_final_drain_us());
  }
  return start_us;
}

void Worker::dispatch_event(DrainRequested /*event*/) {
  if (std::exchange(was_drain_signaled_, true)) return exit_process(1, "a second signal ended the drain");
  const TimeUs timeout_us = context_.config.drain_timeout_us;
  // A drain that lasts until the time limit may be longer than the sender of the signal waits.
  if (run_state_ == RunState::kDraining && drain_exit_us_ > context_.now_us + timeout_us) {
    drain_kill_us_ = std::min(drain_kill_us_, context_.now_us + timeout_us / 2);
    drain_exit_us_ = context_.now_us + timeout_us;
    report_drain();
  }
  start_drain(timeout_us, "a signal");
}

void Worker::start_drain(TimeUs timeout_us, const std::string& reason) {
  if (run_state_ != RunState::kRunning) return;
  if (context_.config.time_limit_us > 0) {
    timeout_us = std::min(timeout_us, started_at_us_ + context_.config.time_limit_us - context_.now_us);
  }
  run_state_ = RunState::kDraining;
  drain_kill_us_ = context_.now_us + timeout_us / 2;
  drain_exit_us_ = context_.now_us + timeout_us;
  context_.effects.emplace_back(Log{fmt::format("draining after {}, for at most {} s", reason, timeout_us / kSecond)});
  report_drain();
}

void Worker::dispatch_event(EnvironmentChanged event) {
  if (event.check_index == 0 && unreported_environment_) event.check_index = unreported_environment_->check_index;
  unreported_environment_ = std::move(event);
}

void Worker::report_drain() {
  const TimeUs remaining_us = std::max<TimeUs>(0, drain_kill_us_ - context_.now_us);
  pb::DrainRequest* request = context_.add_report()->mutable_drain_request();
  request->set_kill_after_ms(remaining_us / kMillisecond);
  request->set_was_signaled(was_drain_signaled_);
}

void Worker::advance_drain() {
  if (context_.now_us >= get_drain_start()) start_drain(context_.config.drain_timeout_us, "its idle or time limit");
  if (run_state_ == RunState::kRunning && context_.now_us >= get_disconnected_idle_deadline())
    return exit_process(1, "--idle-timeout passed without a scheduler; the replicas stay in the worker directory");
  if (run_state_ == RunState::kDraining) {
    attempts_.end_attempts(context_.now_us >= drain_kill_us_);
    const bool holds_nothing = attempts_.is_empty() && !replicas_.has_verified_replicas();
    if (holds_nothing && session_state_ == SessionState::kDisconnected) start_shutdown(/*keeps_replicas=*/false);
  }
  if (run_state_ == RunState::kShuttingDown && is_cleanup_complete() && orders_.is_empty()) {
    exit_process(0, context_.jobs.empty()
                        ? "the drain is complete"
                        : "the drain is complete; second copies that no peer can take stay in the worker directory");
  } else if (context_.now_us >= drain_exit_us_) {
    exit_process(1, "the drain reached its deadline; the remaining replicas stay in the worker directory");
  }
}

void Worker::start_shutdown(bool keeps_replicas) {
  run_state_ = RunState::kShuttingDown;
  drain_exit_us_ = std::min(drain_exit_us_, context_.now_us + context_.config.drain_timeout_us);
  if (std::exchange(session_state_, SessionState::kDisconnected) != SessionState::kDisconnected) {
    context_.effects.emplace_back(Disconnect{});
  }
  session_deadline_us_ = kNever;
  orders_.abandon_orders();
  if (keeps_replicas) return;
  for (const auto& [job, state] : context_.jobs) drop_job(job);
}

void Worker::exit_process(int exit_code, std::string message) {
  run_state_ = RunState::kExited;
  context_.effects.emplace_back(Exit{exit_code, std::move(message)});
}

}  // namespace handoff::worker
