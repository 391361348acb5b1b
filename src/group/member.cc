// The part of Member that follows the log and leads. member_generations.cc has the membership.
#include "group/member.h"

#include <algorithm>

#include "base/log.h"
#include "base/units.h"

namespace handoff {
namespace {

// A term is the generation's number, followed by this many bits for the revision at which the term starts.
constexpr int kTermRevisionBits = 40;
// A leader announces its term for this long after a confirmation. No guarantee depends on it.
constexpr TimeUs kAnnouncementUs = 1500 * kMillisecond;
// After a term has started or ended, a participant may briefly still regard itself as the leader.
constexpr TimeUs kTermChangeDelayUs = 200 * kMillisecond;
constexpr TimeUs kCompactionIntervalUs = kSecond;
// Entries are kept for a member that has been silent for up to this long. It then needs a full checkpoint.
constexpr TimeUs kRetentionUs = 10 * kSecond;
constexpr TimeUs kDiskTimeoutUs = 60 * kSecond;
// The members' worker counts differ for up to a second when workers start or stop.
constexpr TimeUs kIsolationTimeoutUs = 2 * kSecond;

}  // namespace

Member::Member(size_t index, CopyState copy, MemberHost& host)
    : index_(index), host_(host), copy_(std::move(copy)), incarnation_(host.generate_id()) {}

void Member::handle_tick() {
  // The ticks of a paused process stop, so its pause does not count.
  if (pending_command_count_ > 0) copy_wait_us_ += kTickIntervalUs;
  if (copy_wait_us_ > kDiskTimeoutUs) {
    return host_.report_failure(absl::UnavailableError(
        fmt::format("a write to the state directory has not returned for {}", format_duration(kDiskTimeoutUs))));
  }
  membership_ ? check_membership() : seek_generation();
  if (membership_) {
    follow_log();
    reconfigure_consensus();
    seek_term();
    transfer_leadership_if_isolated();
    compact_log();
    advance_log();
  }
  host_.publish_status(get_status());
}

void Member::handle_peer_status(size_t index, const pb::MemberStatus& status) {
  peers_[index] = {status, host_.get_time()};
  advance_log();
}

void Member::handle_copy_progress(const CopyState& copy, size_t command_count) {
  copy_ = copy;
  pending_command_count_ -= command_count;
  copy_wait_us_ = 0;
  if (membership_ && membership_->checkpoint_request != 0 && is_current()) {
    membership_->checkpoint_request = 0;
    log_info("caught up with the leader at journal_position={}", copy_.version.position());
  }
  advance_log();
  host_.publish_status(get_status());
}

bool Member::is_current() const {
  return membership_ && membership_->received_revision != 0 && copy_.revision > membership_->gap_revision;
}

pb::MemberStatus Member::get_status() const {
  pb::MemberStatus status;
  status.set_incarnation(membership_ || pending_command_count_ == 0 ? incarnation_ : 0);
  status.set_member_index(index_);
  *status.mutable_journal() = copy_.version;
  status.set_cluster_id(copy_.cluster_id);
  status.set_reserved_generation(copy_.reserved_generation);
  status.set_worker_count(worker_count_);
  for (size_t index = 0; index < kGroupSize; ++index) {
    status.add_seen_incarnations(index == index_ ? status.incarnation() : peers_[index].status.incarnation());
  }
  if (!membership_) return status;
  *status.mutable_generation() = membership_->generation;
  for (uint64_t incarnation : membership_->admitted_incarnations) status.add_admitted_incarnations(incarnation);
  status.set_is_voter(membership_->consensus->get_state().is_voter);
  status.set_is_current(is_current());
  status.set_checkpoint_request(membership_->checkpoint_request);
  status.set_received_revision(membership_->received_revision);
  status.set_synced_revision(is_current() ? copy_.revision : 0);
  if (has_term_begun_ && host_.get_time() - log_->get_confirmation_time_us() < kAnnouncementUs) {
    status.set_term(membership_->generation.number() << kTermRevisionBits | log_->get_first_revision());
  }
  return status;
}

void Member::follow_log() {
  if (membership_->is_watching || !membership_->consensus->get_state().is_voter) return;
  membership_->is_watching = true;
  const Revision first_revision = membership_->received_revision == 0 ? 0 : membership_->received_revision + 1;
  const auto handle_start = [this, first_revision](Revision latest) {
    if (first_revision != 0) return;
    membership_->received_revision = membership_->gap_revision = latest;
    membership_->checkpoint_request = host_.generate_id();
  };
  const auto handle_end = [this](bool is_compacted) {
    membership_->is_watching = false;
    if (is_compacted) handle_gap();
  };
  membership_->consensus->watch_log(first_revision,
                                    {handle_start, std::bind_front(&Member::handle_entry, this), handle_end});
}

void Member::handle_entry(Revision revision, const std::string& bytes) {
  if (membership_->received_revision == 0) return;
  ApplyEntry command{revision};
  if (revision != membership_->received_revision + 1 || !command.entry.ParseFromString(bytes)) return handle_gap();
  membership_->received_revision = revision;
  membership_->last_entry_at_us = host_.get_time();
  if (command.entry.starts_term()) {
    membership_->term_changed_at_us = host_.get_time();
    if (log_ && revision > log_->get_first_revision()) end_term("another member has started a term");
  }
  queue_copy_command(std::move(command));
}

void Member::handle_gap() {
  log_info("the log no longer has the entry after revision={}; catching up", membership_->received_revision);
  end_term("this member has missed entries of the log");
  membership_->is_watching = false;
  membership_->received_revision = membership_->checkpoint_request = 0;
  queue_copy_command(SkipEntries{});
}

void Member::queue_copy_command(CopyCommand command) {
  ++pending_command_count_;
  host_.queue_copy_command(std::move(command));
}

// Any current member could lead safely. The leader of the consensus has the shortest path to a commit.
void Member::seek_term() {
  const Consensus::State state = membership_->consensus->get_state();
  if (log_ || !is_current() || !state.is_leader) return;
  // A current member has reserved the number itself.
  const auto has_reserved_number = [this](const Peer& peer) {
    return get_reserved_number(peer.status) >= membership_->generation.number();
  };
  if (std::ranges::none_of(peers_, has_reserved_number)) return;
  if (state.observed_at_us < membership_->term_changed_at_us + kTermChangeDelayUs) return;
  log_.emplace(membership_->received_revision + 1);
  ++log_count_;
  membership_->served_checkpoint_requests = {};
}

// The factor of two keeps the leadership from moving for a few workers, or back and forth. This member leads until its
// successor has started a term, so a failed transfer changes nothing.
void Member::transfer_leadership_if_isolated() {
  std::optional<size_t> successor;
  size_t worker_count_to_exceed = 2 * worker_count_;
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::MemberStatus* peer = find_peer(index);
    if (!is_in_generation(peer) || !peer->is_current() || peer->worker_count() <= worker_count_to_exceed) continue;
    successor = index;
    worker_count_to_exceed = peer->worker_count();
  }
  TimeUs& isolation_us = membership_->isolation_us;
  if (!successor || !membership_->consensus->get_state().is_leader) {
    isolation_us = 0;
    return;
  }
  isolation_us += kTickIntervalUs;
  if (isolation_us < kIsolationTimeoutUs) return;
  isolation_us = 0;
  log_warning("transferring the leadership to member {}, which reaches worker_count={} while this one reaches {}",
              *successor + 1, worker_count_to_exceed, worker_count_);
  membership_->consensus->transfer_leadership(*successor);
}

void Member::end_term(std::string_view reason) {
  if (!log_) return;
  log_.reset();
  membership_->term_changed_at_us = host_.get_time();
  if (!std::exchange(has_term_begun_, false)) return;
  log_warning("no longer the leader: {}", reason);
  host_.end_term();
}

void Member::advance_log() {
  if (!log_) return;
  log_->handle_sync(get_majority_revision(), host_.get_time());
  if (std::optional<std::string> entry = log_->take_entry(host_.get_time())) {
    const auto finish_append = [this, log_count = log_count_](const absl::Status& status) {
      if (!log_ || log_count != log_count_) return;
      status.ok() ? log_->handle_commit() : end_term(get_message(status));
      advance_log();
    };
    membership_->consensus->append_entry(log_->get_last_revision() + 1, *std::move(entry), finish_append);
  }
  if (!has_term_begun_) {
    if (std::min(log_->get_last_revision(), copy_.revision) < log_->get_first_revision()) return;
    has_term_begun_ = true;
    log_info("leading from journal_position={} in generation={}", copy_.version.position(),
             membership_->generation.number());
    host_.begin_term();
  }
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::MemberStatus* peer = find_peer(index);
    if (!is_in_generation(peer) || peer->checkpoint_request() == 0) continue;
    uint64_t& served_request = membership_->served_checkpoint_requests[index];
    if (served_request != peer->checkpoint_request()) log_->request_full_checkpoint();
    served_request = peer->checkpoint_request();
  }
  host_.report_term_progress(log_->get_progress(), log_->is_full_checkpoint_requested());
}

Revision Member::get_majority_revision() const {
  std::array<Revision, kGroupSize> revisions{};
  for (size_t index = 0; index < kGroupSize; ++index) {
    if (is_in_generation(&peers_[index].status)) revisions[index] = peers_[index].status.synced_revision();
  }
  revisions[index_] = is_current() ? copy_.revision : 0;
  std::ranges::sort(revisions);
  return revisions[kGroupSize / 2];
}

// The entries after the durable revision stay, so one of any two members can complete its journal and lead.
void Member::compact_log() {
  if (!log_ || host_.get_time() < membership_->next_compaction_us) return;
  membership_->next_compaction_us = host_.get_time() + kCompactionIntervalUs;
  Revision revision = std::min(log_->get_durable_revision(), membership_->received_revision);
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::MemberStatus* peer = find_peer(index, kRetentionUs);
    if (is_in_generation(peer) && peer->received_revision() != 0) {
      revision = std::min(revision, peer->received_revision());
    }
  }
  if (revision > kEmptyLogRevision) membership_->consensus->compact_log(revision);
}

}  // namespace handoff
