#include "consensus_model.h"

#include "protocol/group.pb.h"

namespace handoff::simulation {
namespace {

constexpr TimeUs kElectionTimeoutUs = 750 * kMillisecond;
constexpr TimeUs kCallTimeoutUs = 5 * kSecond;

}  // namespace

class ConsensusModel::Participant final : public Consensus {
 public:
  Participant(ConsensusModel& model, size_t index, std::shared_ptr<Process> process)
      : model_(model), network_(model.network_), index_(index), process_(std::move(process)) {
    poll_state();
  }

  ~Participant() override { stop("destroyed"); }

  void stop(const std::string& cause) {
    if (model_.seats_[index_].participant == this) model_.seats_[index_].participant = nullptr;
    state_ = {.failure = absl::AbortedError(cause)};
  }

  bool is_running() const { return process_->is_running(); }
  State get_state() const override { return state_; }

  void append_entry(Revision revision, std::string entry, Callback on_done) override {
    propose_change(on_done, [&model = model_, revision, entry = std::move(entry)] {
      if (revision != model.last_revision_ + 1) return absl::AbortedError("conflict");
      model.entries_[++model.last_revision_] = entry;
      if (pb::LogEntry parsed; parsed.ParseFromString(entry) && parsed.starts_term()) model.term_revision_ = revision;
      return absl::OkStatus();
    });
  }

  void watch_log(Revision first_revision, WatchCallbacks callbacks) override {
    schedule_action(network_.draw_delay(), [=, this, watch_number = ++watch_count_] {
      if (watch_number != watch_count_) return;
      callbacks.on_start(applied_revision_);
      deliver_entries(watch_number, first_revision != 0 ? first_revision : applied_revision_ + 1, callbacks);
    });
  }

  void compact_log(Revision revision) override {
    propose_change(nullptr, [&entries = model_.entries_, revision] {
      entries.erase(entries.begin(), entries.lower_bound(revision));
      return absl::OkStatus();
    });
  }

  void admit_member(size_t index, Callback on_done) override {
    // A removal names the participant that the caller has listed, so a late one does not remove its replacement.
    const auto remove_listed = [&model = model_, index, listed_count = model_.seats_[index].admission_count] {
      Seat& seat = model.seats_[index];
      if (seat.admission_count != listed_count) return absl::NotFoundError("no such participant");
      if (seat.participant != nullptr) seat.participant->stop("removed");
      seat = {Role::kRemoved, false, listed_count};
      return absl::OkStatus();
    };
    const auto add_learner = [&seat = model_.seats_[index]] {
      if (seat.role != Role::kRemoved) return absl::AlreadyExistsError("the seat is taken");
      seat = {Role::kLearner, true, seat.admission_count + 1};
      return absl::OkStatus();
    };
    const auto finish_removal = [=, this](const absl::Status& status) {
      status.ok() ? propose_change(on_done, add_learner) : on_done(status);
    };
    propose_change(finish_removal, remove_listed);
  }

  void promote_member(size_t index) override {
    propose_change(nullptr, [&model = model_, index] {
      if (model.can_commit(index)) model.seats_[index].role = Role::kVoter;
      return absl::OkStatus();
    });
  }

  void transfer_leadership(size_t index) override {
    propose_change(nullptr, [&model = model_, source = index_, index] {
      if (model.leader_ == source && model.are_connected(source, index)) model.elect_leader(index);
      return absl::OkStatus();
    });
  }

 private:
  void schedule_action(TimeUs delay_us, Action action) {
    process_->schedule_action(delay_us, [lifetime = std::weak_ptr(lifetime_), action = std::move(action)] {
      if (!lifetime.expired()) action();
    });
  }

  // A few calls fail at once, and their change commits late all the same.
  void propose_change(const Callback& on_done, std::function<absl::Status()> apply_change) {
    const bool is_delayed = network_.random.draw_bool(0.0005);
    const TimeUs now_us = network_.events.get_time();
    const auto proposal = std::make_shared<Proposal>(index_, model_.election_count_, std::move(apply_change));
    if (state_.failure.ok()) {
      model_.schedule_commit(proposal, is_delayed ? network_.random.draw_integer(0, kCallTimeoutUs) : 0);
    }
    if (on_done) wait_for_result(proposal, is_delayed ? now_us : now_us + kCallTimeoutUs, on_done);
  }

  void wait_for_result(const std::shared_ptr<Proposal>& proposal, TimeUs deadline_us, const Callback& on_done) {
    schedule_action(network_.draw_delay(), [=, this] {
      if (proposal->result && model_.can_commit(index_)) return on_done(*proposal->result);
      if (network_.events.get_time() >= deadline_us) return on_done(absl::UnavailableError("timeout"));
      wait_for_result(proposal, deadline_us, on_done);
    });
  }

  void poll_state() {
    schedule_action(50 * kMillisecond, [this] {
      if (!state_.failure.ok()) return;
      state_.observed_at_us = network_.events.get_time();
      state_.downloaded_bytes = model_.downloaded_bytes_;
      if (model_.can_commit(index_)) {
        applied_revision_ = model_.last_revision_;
        state_.is_voter = model_.seats_[index_].role == Role::kVoter;
        state_.election_count = model_.election_count_;
      }
      // A deposed leader may learn of that late.
      if (model_.can_commit(index_) || network_.random.draw_bool(0.1)) state_.is_leader = model_.leader_ == index_;
      poll_state();
    });
  }

  void deliver_entries(uint64_t watch_number, Revision next_revision, const WatchCallbacks& callbacks) {
    schedule_action(network_.draw_delay(), [=, this]() mutable {
      if (watch_number != watch_count_ || !state_.failure.ok()) return;
      if (network_.random.draw_bool(0.0005)) return callbacks.on_end(/*is_compacted=*/false);
      if (model_.can_commit(index_)) applied_revision_ = model_.last_revision_;
      for (; next_revision <= applied_revision_; ++next_revision) {
        if (!model_.entries_.contains(next_revision)) return callbacks.on_end(/*is_compacted=*/true);
        callbacks.on_entry(next_revision, model_.entries_.at(next_revision));
      }
      deliver_entries(watch_number, next_revision, callbacks);
    });
  }

  ConsensusModel& model_;
  GroupNetwork& network_;
  const size_t index_;
  const std::shared_ptr<Process> process_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  State state_;
  Revision applied_revision_ = kEmptyLogRevision;
  uint64_t watch_count_ = 0;
};

std::unique_ptr<Consensus> ConsensusModel::start_participant(size_t index, std::shared_ptr<Process> process,
                                                             bool is_founder) {
  auto participant = std::make_unique<Participant>(*this, index, std::move(process));
  Seat& seat = seats_[index];
  if (seat.is_unused && seat.role == (is_founder ? Role::kVoter : Role::kLearner)) {
    seat.is_unused = false;
    seat.participant = participant.get();
  } else {
    participant->stop("its seat has been replaced");
  }
  return participant;
}

void ConsensusModel::crash_participant(size_t index) {
  if (Participant* participant = seats_[index].participant) participant->stop("crashed");
}

void ConsensusModel::check_leader() {
  const TimeUs now_us = network_.events.get_time();
  if (leader_ && has_majority(*leader_)) {
    election_at_us_.reset();
  } else if (!election_at_us_) {
    election_at_us_ = now_us + network_.random.draw_integer(kElectionTimeoutUs, 2 * kElectionTimeoutUs);
  } else if (now_us >= *election_at_us_) {
    hold_election();
  }
}

void ConsensusModel::hold_election() {
  const size_t first_candidate = network_.random.draw_integer(0, kGroupSize - 1);
  for (size_t offset = 0; offset < kGroupSize; ++offset) {
    if (elect_leader((first_candidate + offset) % kGroupSize)) return;
  }
  leader_.reset();
  election_at_us_.reset();
}

bool ConsensusModel::elect_leader(size_t index) {
  if (!has_majority(index)) return false;
  leader_ = index;
  ++election_count_;
  election_at_us_.reset();
  return true;
}

// A proposal waits for a majority. An election may drop it, of which its proposer learns nothing.
void ConsensusModel::schedule_commit(const std::shared_ptr<Proposal>& proposal, TimeUs delay_us) {
  network_.events.schedule_action(delay_us + network_.draw_delay(), [this, proposal] {
    const bool has_new_leader = proposal->election_count != election_count_;
    if (has_new_leader && network_.random.draw_bool(0.5)) return;
    if (leader_ && can_commit(has_new_leader ? *leader_ : proposal->proposer)) {
      proposal->result = proposal->apply_change();
    } else if (!has_new_leader && proposal.use_count() > 1) {
      schedule_commit(proposal, 0);
    }
  });
}

bool ConsensusModel::are_connected(size_t index, size_t other) const {
  const auto is_running = [this](size_t seat) {
    return seats_[seat].participant && seats_[seat].participant->is_running();
  };
  return is_running(index) && is_running(other) && (index == other || network_.are_connected(index, other));
}

bool ConsensusModel::has_majority(size_t index) const {
  int balance = 0;
  for (size_t other = 0; other < kGroupSize; ++other) {
    if (seats_[other].role == Role::kVoter) balance += are_connected(index, other) ? 1 : -1;
  }
  return seats_[index].role == Role::kVoter && are_connected(index, index) && balance > 0;
}

}  // namespace handoff::simulation
