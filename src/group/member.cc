// The part of Member that reads and writes the log.
#include "group/member.h"

#include <algorithm>

#include "base/log.h"
#include "base/units.h"
#include "group/journal_history.h"
#include "protocol/ids.h"

namespace handoff {
namespace {

// A term is the generation's number, followed by this many bits for the revision at which the term starts.
constexpr int kTermRevisionBits = 40;
// A leader announces its term for this long after a confirmation. No guarantee depends on it.
constexpr TimeUs kAnnouncementUs = 1500 * kMillisecond;
// An idle leader appends four entries per second, and an election takes up to 1.5 s.
constexpr TimeUs kCutOffTimeoutUs = 2 * kSecond;
// With the second after which a disk counts as hung, it must be well below the timeouts of check_membership.
constexpr TimeUs kDiskProbeIntervalUs = 3 * kSecond;
constexpr TimeUs kCompactionIntervalUs = kSecond;
// Entries are kept for a member that has been silent for up to this long. It then needs a full checkpoint.
constexpr TimeUs kRetentionUs = 10 * kSecond;

}  // namespace

Member::Member(size_t index, CopyState copy, MemberHost& host, std::string etcd_release,
               JournalConfirmation confirmation)
    : index_(index),
      host_(host),
      etcd_release_(std::move(etcd_release)),
      confirmation_(std::move(confirmation)),
      copy_(std::move(copy)),
      incarnation_(host.generate_id()) {}

void Member::handle_tick() {
  scheduler_wait_us_ += kTickIntervalUs;
  if (pending_command_count_ > 0) {
    copy_wait_us_ += kTickIntervalUs;
    // A probe stores nothing. If the others cannot continue either, as on a shared disk, an exit would end the group.
    if (!is_only_probe_pending_ || can_peers_continue()) copy_step_wait_us_ += kTickIntervalUs;
  }
  if (copy_step_wait_us_ > kDiskTimeoutUs) {
    return host_.report_failure(absl::UnavailableError(
        fmt::format("a write to the state directory has not returned for {}", format_duration(kDiskTimeoutUs))));
  }
  membership_ ? check_membership() : seek_generation();
  if (membership_) {
    probe_idle_disk();
    follow_log();
    reconfigure_consensus();
    check_election();
    seek_term();
    transfer_leadership_if_unable();
    transfer_leadership_if_isolated();
    transfer_leadership_without_contact();
    compact_log();
    advance_log();
    report_missing_identity();
  }
  host_.publish_status(get_status());
}

void Member::handle_copy_progress(const CopyState& copy, size_t command_count) {
  const bool has_new_damage = copy.graph_damage_count != copy_.graph_damage_count;
  copy_ = copy;
  pending_command_count_ -= command_count;
  copy_wait_us_ = copy_step_wait_us_ = 0;
  // A checkpoint that has already started may have passed the graph.
  if (copy_.lacks_graphs && is_current() && (has_new_damage || membership_->checkpoint_request == 0)) {
    membership_->checkpoint_request = host_.generate_id();
    log_warning("a stored graph is corrupt or missing; fetching the graphs from the leader");
  }
  if (!copy_.lacks_graphs && is_current() && membership_->checkpoint_request != 0) {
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
  if (copy_.space.free_bytes) status.set_free_bytes(*copy_.space.free_bytes);
  status.set_file_system_id(copy_.space.file_system_id);
  status.set_worker_count(worker_count_);
  status.set_etcd_release(etcd_release_);
  status.set_protocol_version(kProtocolVersion);
  status.set_time_us(host_.get_time());
  status.set_is_stalled(is_disk_hung() || is_scheduler_hung());
  for (size_t index = 0; index < kGroupSize; ++index) {
    status.add_seen_incarnations(index == index_ ? status.incarnation() : peers_[index].status.incarnation());
    status.add_seen_times_us(peers_[index].status.time_us());
  }
  if (!membership_) {
    status.set_confirmation_code(confirmation_.code);
    return status;
  }
  *status.mutable_generation() = membership_->generation;
  // A history is unbounded, and only a member that waits for a generation reads one.
  clear_history(*status.mutable_journal());
  const auto has_joined = [this](const Peer& peer) { return is_in_generation(&peer.status); };
  if (std::ranges::count_if(peers_, has_joined) == kGroupSize - 1) {
    clear_history(*status.mutable_generation()->mutable_base());
  }
  for (uint64_t incarnation : membership_->admitted_incarnations) status.add_admitted_incarnations(incarnation);
  status.set_is_voter(membership_->consensus->get_state().is_voter);
  status.set_is_current(is_current());
  status.set_lacks_graphs(copy_.lacks_graphs);
  status.set_contact_count(count_contacts());
  // A leader or a follower must be able to continue without any one member.
  const bool is_founding = find_member_without_identity().has_value();
  status.set_is_cut_off(is_founding || status.contact_count() == 0 ||
                        host_.get_time() - membership_->last_entry_at_us > kCutOffTimeoutUs);
  status.set_checkpoint_request(membership_->checkpoint_request);
  status.set_received_revision(membership_->received_revision);
  status.set_synced_revision(is_current() ? copy_.revision : 0);
  if (has_term_begun_ && !is_founding && host_.get_time() - log_->get_confirmation_time_us() < kAnnouncementUs) {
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
  membership_->deadlock_us = 0;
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

void Member::handle_damaged_graph(std::string token) { queue_copy_command(RepairGraph{std::move(token)}); }

void Member::queue_copy_command(CopyCommand command) {
  ++pending_command_count_;
  copy_idle_us_ = 0;
  is_only_probe_pending_ = std::holds_alternative<ProbeDisk>(command);
  host_.queue_copy_command(std::move(command));
}

// The consensus writes to the same disk before it delivers an entry, so a hang may leave the copy without a command.
void Member::probe_idle_disk() {
  if (pending_command_count_ > 0) return;
  copy_idle_us_ += kTickIntervalUs;
  if (copy_idle_us_ >= kDiskProbeIntervalUs) queue_copy_command(ProbeDisk{});
}

bool Member::can_peers_continue() const {
  for (size_t index = 0; index < kGroupSize; ++index) {
    if (index == index_) continue;
    if (const pb::MemberStatus* peer = find_peer(index); peer == nullptr || peer->is_stalled()) return false;
  }
  return true;
}

void Member::advance_log() {
  record_identities();
  if (!log_) return;
  update_free_space();
  // The leader acknowledges only what is at least queued for its own journal, which a clean stop then completes.
  if (!find_member_without_identity())
    log_->handle_sync(std::min(get_majority_revision(), membership_->received_revision), host_.get_time());
  if (std::optional<std::string> entry = log_->take_entry(host_.get_time())) {
    const auto finish_append = [this, log_count = log_count_](const absl::Status& status) {
      if (!log_ || log_count != log_count_) return;
      membership_->commit_deadline_us.reset();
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
    host_.begin_term(copy_.version.position());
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

void Member::update_free_space() {
  FreeSpace free_space;
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::MemberStatus* peer = find_peer(index);
    if (!is_in_generation(peer)) continue;
    free_space[index].file_system_id = peer->file_system_id();
    if (peer->is_current() && peer->has_free_bytes()) free_space[index].free_bytes = peer->free_bytes();
  }
  free_space[index_] = copy_.space;
  log_->set_free_space(free_space);
}

void Member::record_identities() {
  for (size_t index = 0; membership_ && index < kGroupSize; ++index) {
    const pb::JournalVersion& journal = index == index_ ? copy_.version : peers_[index].status.journal();
    if (journal.generation() != 0) membership_->awaits_identity[index] = false;
  }
}

std::optional<size_t> Member::find_member_without_identity() const {
  const auto& awaits_identity = membership_->awaits_identity;
  const size_t index = std::ranges::find(awaits_identity, true) - awaits_identity.begin();
  return index < kGroupSize ? std::optional(index) : std::nullopt;
}

void Member::report_missing_identity() {
  constexpr TimeUs kNoticeIntervalUs = 10 * kSecond;
  const std::optional<size_t> index = find_member_without_identity();
  if (!index || !has_term_begun_ || host_.get_time() < next_notice_us_) return;
  next_notice_us_ = host_.get_time() + kNoticeIntervalUs;
  log_warning("the new group acknowledges nothing until member {} has stored the group's journal", *index + 1);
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
