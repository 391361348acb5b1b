// The part of Member that starts and ends terms, and transfers the leadership.
#include <algorithm>

#include "base/log.h"
#include "group/journal_comparison.h"
#include "group/member.h"

namespace handoff {
namespace {

// After a term has started or ended, a participant may briefly still regard itself as the leader.
constexpr TimeUs kTermChangeDelayUs = 200 * kMillisecond;
// An idle leader appends an entry every 250 ms.
constexpr TimeUs kCommitAfterElectionUs = 500 * kMillisecond;
// A transfer that has failed is repeated after this time.
constexpr TimeUs kTransferIntervalUs = 200 * kMillisecond;
// With an election or a transfer, and a restore, each of these two must fit into the 5 s of a failover.
constexpr TimeUs kHungDiskTimeoutUs = kSecond;
constexpr TimeUs kHungSchedulerTimeoutUs = 3 * kSecond / 2;
// The members' worker counts differ for up to a second when workers start or stop.
constexpr TimeUs kIsolationTimeoutUs = 2 * kSecond;
// Follows the second for which a status counts as a contact.
constexpr TimeUs kNoContactTimeoutUs = kSecond;

bool can_peer_lead(const pb::MemberStatus& peer) {
  return peer.is_current() && !peer.is_stalled() && !peer.lacks_graphs();
}

}  // namespace

bool Member::is_disk_hung() const { return copy_wait_us_ > kHungDiskTimeoutUs; }

bool Member::is_scheduler_hung() const { return scheduler_wait_us_ > kHungSchedulerTimeoutUs; }

// If no member has all graphs, one must try to restore its journal, which may not need the damaged graph.
bool Member::can_lead() const {
  if (!is_current() || is_disk_hung() || is_scheduler_hung()) return false;
  for (size_t index = 0; index < kGroupSize && copy_.lacks_graphs; ++index) {
    const pb::MemberStatus* peer = find_peer(index);
    if (is_in_generation(peer) && can_peer_lead(*peer)) return false;
  }
  return true;
}

size_t Member::count_contacts() const {
  size_t count = 0;
  for (size_t index = 0; index < kGroupSize; ++index) count += is_in_generation(find_peer(index));
  return count;
}

// An election may drop the pending entry, and the append would fail only after its timeout.
void Member::check_election() {
  const Consensus::State state = membership_->consensus->get_state();
  if (std::exchange(membership_->election_count, state.election_count) != state.election_count) {
    membership_->commit_deadline_us = host_.get_time() + (state.is_leader ? kCommitAfterElectionUs : 0);
  }
  if (membership_->commit_deadline_us && host_.get_time() >= *membership_->commit_deadline_us) {
    end_term("the members have held an election");
  }
}

// Any current member could lead safely. The leader of the consensus has the shortest path to a commit.
void Member::seek_term() {
  const Consensus::State state = membership_->consensus->get_state();
  if (log_ || !can_lead() || !state.is_leader) return;
  // A current member has reserved the number itself.
  const auto has_reserved_number = [this](const Peer& peer) {
    return get_reserved_number(peer.status) >= membership_->generation.number();
  };
  if (std::ranges::none_of(peers_, has_reserved_number)) return;
  if (state.observed_at_us < membership_->term_changed_at_us + kTermChangeDelayUs) return;
  log_.emplace(membership_->received_revision + 1);
  ++log_count_;
  membership_->commit_deadline_us.reset();
  membership_->served_checkpoint_requests = {};
}

// A successor that cannot lead either is of use if it reaches the third member. A running term needs no disk of its own
// while it reaches both followers, and a slow write must not cost a failover.
void Member::transfer_leadership_if_unable() {
  const bool is_able = has_term_begun_ ? !is_scheduler_hung() : can_lead();
  if (is_able && !is_disk_hung()) return;
  if (!membership_->consensus->get_state().is_leader || host_.get_time() < membership_->next_transfer_us) return;
  const auto get_rank = [this](size_t index) {
    return std::pair(can_peer_lead(peers_[index].status), peers_[index].sent_after_us);
  };
  std::optional<size_t> successor;
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::MemberStatus* peer = find_peer(index);
    if (!is_in_generation(peer) || !peer->is_voter()) continue;
    // The only current member fetches the graphs that it lacks once it leads.
    const bool is_more_current = !is_current() && peer->is_current() && !peer->is_stalled();
    const bool is_better =
        (!is_able && (can_peer_lead(*peer) || is_more_current)) || peer->contact_count() > count_contacts();
    if (is_better && (!successor || get_rank(index) > get_rank(*successor))) successor = index;
  }
  if (!successor) return;
  membership_->next_transfer_us = host_.get_time() + kTransferIntervalUs;
  if (is_scheduler_hung() || is_disk_hung()) {
    log_warning("transferring the leadership to member {}, because this member's {} hangs", *successor + 1,
                is_scheduler_hung() ? "scheduler thread" : "disk");
  }
  membership_->consensus->transfer_leadership(*successor);
}

// The factor of two keeps the leadership from moving for a few workers, or back and forth.
void Member::transfer_leadership_if_isolated() {
  std::optional<size_t> successor;
  size_t worker_count_to_exceed = 2 * worker_count_;
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::MemberStatus* peer = find_peer(index);
    if (!is_in_generation(peer) || !can_peer_lead(*peer) || peer->worker_count() <= worker_count_to_exceed) continue;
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

// The consensus can keep a leader that opens no connections, but only statuses make a record durable. Nothing is known
// about the other members, so each is tried in turn. The transfer fails if the leader is really cut off.
void Member::transfer_leadership_without_contact() {
  TimeUs& no_contact_us = membership_->no_contact_us;
  const bool lacks_contact = membership_->consensus->get_state().is_leader && count_contacts() == 0;
  no_contact_us = lacks_contact ? no_contact_us + kTickIntervalUs : 0;
  if (no_contact_us < kNoContactTimeoutUs) return;
  no_contact_us = 0;
  const size_t successor = (index_ + 1 + membership_->blind_transfer_count++ % (kGroupSize - 1)) % kGroupSize;
  log_warning("transferring the leadership to member {}, because this member receives no other member's status",
              successor + 1);
  membership_->consensus->transfer_leadership(successor);
}

void Member::end_term(std::string_view reason) {
  if (!log_) return;
  log_.reset();
  membership_->term_changed_at_us = host_.get_time();
  if (!std::exchange(has_term_begun_, false)) return;
  log_warning("no longer the leader: {}", reason);
  host_.end_term();
}

}  // namespace handoff
