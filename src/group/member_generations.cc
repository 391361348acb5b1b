// The part of Member that founds, joins and leaves generations, and admits the other members.
#include <algorithm>

#include "base/log.h"
#include "group/journal_comparison.h"
#include "group/journal_history.h"
#include "group/member.h"

namespace handoff {
namespace {

constexpr size_t kFoundingMemberIndex = 0;
constexpr TimeUs kReconfigurationIntervalUs = 200 * kMillisecond;
constexpr TimeUs kNoticeIntervalUs = 10 * kSecond;

// Limits the rate at which a consensus that fails is restarted.
constexpr TimeUs kRestartIntervalUs = kSecond;
// How long a member stays in a generation that delivers no entry although all three members are responsive.
constexpr TimeUs kElectionTimeoutUs = 10 * kSecond;  // No other member leads.
constexpr TimeUs kCatchUpTimeoutUs = 30 * kSecond;

bool is_waiting(const pb::MemberStatus* status) {
  return status != nullptr && status->incarnation() != 0 && !status->has_generation();
}

bool are_of_different_clusters(uint64_t cluster_id, uint64_t other_id) {
  return cluster_id != 0 && other_id != 0 && cluster_id != other_id;
}

bool has_incarnation(const google::protobuf::RepeatedField<uint64_t>& incarnations, uint64_t incarnation) {
  return std::ranges::find(incarnations, incarnation) != incarnations.end();
}

}  // namespace

void Member::handle_peer_status(size_t index, const pb::MemberStatus& status) {
  Peer& peer = peers_[index] = {status};
  if (status.seen_times_us_size() != kGroupSize) {  // The peer runs 0.3.0.
    peer.sent_after_us = host_.get_time();
  } else if (has_incarnation(status.seen_incarnations(), incarnation_)) {  // Otherwise it may be another clock.
    peer.sent_after_us = status.seen_times_us(static_cast<int>(index_));
  }
  advance_log();
}

const pb::MemberStatus* Member::find_peer(size_t index, TimeUs max_age_us) const {
  const Peer& peer = peers_[index];
  return peer.sent_after_us && host_.get_time() - *peer.sent_after_us <= max_age_us ? &peer.status : nullptr;
}

bool Member::is_in_generation(const pb::MemberStatus* status) const {
  return status != nullptr && status->generation().id() == membership_->generation.id();
}

// An etcd cluster adopts the oldest release among its participants, and admits no older one. So the member with the
// older release could never return after a restart.
absl::Status Member::check_etcd_release() const {
  size_t differing_count = 0;
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::MemberStatus* peer = find_peer(index);
    if (peer == nullptr || peer->etcd_release().empty() || peer->etcd_release() == etcd_release_) continue;
    if (++differing_count == 1 && !peer->has_generation()) continue;
    return absl::FailedPreconditionError(
        fmt::format("this member has etcd {} and member {} has etcd {}; install the same release on all three. To "
                    "change the group's release, stop all members first",
                    etcd_release_, index + 1, peer->etcd_release()));
  }
  return absl::OkStatus();
}

void Member::seek_generation() {
  if (pending_command_count_ > 0) return;
  if (const absl::Status status = check_etcd_release(); !status.ok()) return host_.report_failure(status);
  size_t reachable_count = 1;
  size_t foreign_count = 0;
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::MemberStatus* peer = find_peer(index);
    if (peer == nullptr) continue;
    ++reachable_count;
    const bool is_foreign = are_of_different_clusters(copy_.cluster_id, peer->cluster_id());
    foreign_count += is_foreign;
    if (is_foreign && peer->term() != 0) {
      return host_.report_failure(absl::FailedPreconditionError(
          fmt::format("the state directory has cluster_id={:016x} and the group's leader has cluster_id={:016x}; to "
                      "join this group, start the member with an empty --state-directory",
                      copy_.cluster_id, peer->cluster_id())));
    }
    if (has_incarnation(peer->generation().founders(), incarnation_)) return join_generation(peer->generation(), true);
    if (has_incarnation(peer->admitted_incarnations(), incarnation_)) return join_generation(peer->generation(), false);
  }
  if (host_.get_time() >= next_notice_us_) {
    next_notice_us_ = host_.get_time() + kNoticeIntervalUs;
    if (foreign_count > 0) {
      log_warning(
          "another member's state directory has a different cluster_id than this one's cluster_id={:016x}; "
          "start the wrong one with an empty --state-directory",
          copy_.cluster_id);
    } else {
      log_info("waiting for a leader or for all {} members, with reachable_count={} and journal_position={}",
               kGroupSize, reachable_count, copy_.version.position());
    }
  }
  if (are_peers_waiting()) found_generation();
}

bool Member::are_peers_waiting() const {
  const pb::MemberStatus own_status = get_status();
  for (size_t index = 0; index < kGroupSize; ++index) {
    if (index == index_) continue;
    const pb::MemberStatus* peer = find_peer(index);
    // Equal lists prove that each status is later than the moment at which the last member began to wait.
    if (!is_waiting(peer) || !std::ranges::equal(peer->seen_incarnations(), own_status.seen_incarnations()))
      return false;
    if (membership_ && has_incarnation(membership_->generation.founders(), peer->incarnation())) return false;
  }
  return true;
}

// Every acknowledged record is in two journals, so one that contains all three has it even if one disk is old. Every
// member compares the journals, so that each logs a conflict.
void Member::found_generation() {
  MemberStatuses statuses;
  pb::Generation generation;
  uint64_t cluster_id = 0;
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::MemberStatus& status = statuses[index] = index == index_ ? get_status() : peers_[index].status;
    if (are_of_different_clusters(cluster_id, status.cluster_id())) return;
    cluster_id |= status.cluster_id();
    generation.add_founders(status.incarnation());
    generation.set_number(std::max(generation.number(), get_reserved_number(status) + 1));
  }
  const std::optional<pb::JournalVersion> base = choose_base(statuses);
  if (!base && host_.get_time() >= next_conflict_notice_us_) {
    next_conflict_notice_us_ = host_.get_time() + kNoticeIntervalUs;
    log_warning("{}", describe_journal_choices(statuses, confirmation_.command));
  }
  if (!base || index_ != kFoundingMemberIndex) return;
  *generation.mutable_base() = *base;
  generation.set_id(host_.generate_id());
  join_generation(generation, true);
}

void Member::join_generation(const pb::Generation& generation, bool is_founder) {
  const pb::JournalVersion& base = generation.base();
  const bool is_base =
      is_founder && copy_.version.position() == base.position() && contains_journal(base, copy_.version);
  if (is_founder) {
    log_info("compared all journals: generation={} starts at journal_position={}, and this member has {}",
             generation.number(), base.position(), copy_.version.position());
  } else {
    log_info("joining generation={} to catch up with its leader", generation.number());
  }
  copy_.revision = 0;
  queue_copy_command(JoinGeneration{generation.number(), is_base, base, generation.id()});
  membership_ = Membership{.generation = generation,
                           .consensus = host_.start_consensus(generation, is_founder),
                           .received_revision = is_base ? kEmptyLogRevision : 0,
                           .last_entry_at_us = host_.get_time()};
  membership_->awaits_identity.fill(is_founder && base.generation() == 0);
}

void Member::leave_generation(std::string_view reason) {
  end_term(reason);
  log_warning("leaving generation={}: {}", membership_->generation.number(), reason);
  membership_.reset();
  incarnation_ = host_.generate_id();
}

// Leaving is as safe as a restart, but the member then needs both others to return. So it never leaves because another
// member is silent or stalled.
void Member::check_membership() {
  if (const absl::Status failure = membership_->consensus->get_state().failure; !failure.ok()) {
    if (host_.get_time() - membership_->last_entry_at_us <= kRestartIntervalUs) return;
    // On a full disk, a new participant would fail likewise.
    return get_errno(failure) == ENOSPC ? host_.report_failure(failure) : leave_generation(get_message(failure));
  }
  if (are_peers_waiting()) return leave_generation("both other members have left it");
  bool are_all_responsive = !is_scheduler_hung();
  TimeUs timeout_us = kElectionTimeoutUs;
  for (size_t index = 0; index < kGroupSize; ++index) {
    if (index == index_) continue;
    const pb::MemberStatus* peer = find_peer(index);
    are_all_responsive &= peer != nullptr;
    if (is_in_generation(peer) && peer->term() != 0) timeout_us = kCatchUpTimeoutUs;
  }
  // A new participant receives no entry until it has the whole database.
  const uint64_t downloaded_bytes = membership_->consensus->get_state().downloaded_bytes;
  const bool is_downloading = std::exchange(membership_->downloaded_bytes, downloaded_bytes) != downloaded_bytes;
  // A stall only suspends the timer, because each probe of a slow disk causes one.
  const TimeUs elapsed_us = !is_disk_hung() && can_peers_continue() ? kTickIntervalUs : 0;
  membership_->deadlock_us = are_all_responsive && !is_downloading ? membership_->deadlock_us + elapsed_us : 0;
  if (membership_->deadlock_us > timeout_us)
    leave_generation("all members are reachable, and its log does not advance");
}

void Member::reconfigure_consensus() {
  Consensus& consensus = *membership_->consensus;
  if (!consensus.get_state().is_leader || host_.get_time() < membership_->next_reconfiguration_us) return;
  membership_->next_reconfiguration_us = host_.get_time() + kReconfigurationIntervalUs;
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::MemberStatus* peer = find_peer(index);
    if (is_waiting(peer)) admit_peer(index);
    if (is_in_generation(peer) && !peer->is_voter()) consensus.promote_member(index);
  }
}

void Member::admit_peer(size_t index) {
  const pb::MemberStatus& peer = peers_[index].status;
  if (membership_->is_admitting || membership_->admitted_incarnations[index] == peer.incarnation() ||
      has_incarnation(membership_->generation.founders(), peer.incarnation())) {
    return;
  }
  // Only a current journal has the generation's cluster id.
  if (!is_current() || copy_.cluster_id == 0 || are_of_different_clusters(copy_.cluster_id, peer.cluster_id())) return;
  membership_->is_admitting = true;
  membership_->consensus->admit_member(index, [this, index, incarnation = peer.incarnation()](const auto& status) {
    membership_->is_admitting = false;
    if (status.ok()) membership_->admitted_incarnations[index] = incarnation;
  });
}

}  // namespace handoff
