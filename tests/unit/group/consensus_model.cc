#include "consensus_model.h"

#include "protocol/group.pb.h"

namespace handoff::simulation {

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
    const auto replace_seat = [&model = model_, index](Role role) {
      if (Participant* participant = model.seats_[index].participant) participant->stop("removed");
      model.seats_[index] = {role, role != Role::kRemoved};
      return absl::OkStatus();
    };
    const auto add_learner = [=, this](const absl::Status& status) {
      status.ok() ? propose_change(on_done, std::bind_front(replace_seat, Role::kLearner)) : on_done(status);
    };
    propose_change(add_learner, std::bind_front(replace_seat, Role::kRemoved));
  }

  void promote_member(size_t index) override {
    propose_change(nullptr, [&model = model_, index] {
      if (model.can_commit(index)) model.seats_[index].role = Role::kVoter;
      return absl::OkStatus();
    });
  }

  void transfer_leadership(size_t index) override {
    propose_change(nullptr, [&model = model_, index] {
      if (model.has_majority(index)) model.leader_ = index;
      return absl::OkStatus();
    });
  }

 private:
  void schedule_action(TimeUs delay_us, Action action) {
    process_->schedule_action(delay_us, [lifetime = std::weak_ptr(lifetime_), action = std::move(action)] {
      if (!lifetime.expired()) action();
    });
  }

  // The change may also commit late, after its proposer has got an error or has stopped.
  void propose_change(const Callback& on_done, std::function<absl::Status()> apply_change) {
    const bool is_delayed = network_.random.draw_bool(0.0005);
    const TimeUs delay_us = is_delayed ? network_.random.draw_integer(0, 5 * kSecond) : network_.draw_delay();
    const auto result = std::make_shared<std::optional<absl::Status>>();
    if (state_.failure.ok() && model_.can_commit(index_)) {
      network_.events.schedule_action(delay_us, [&model = model_, result, apply_change = std::move(apply_change)] {
        if (model.leader_ && model.has_majority(*model.leader_)) *result = apply_change();
      });
    }
    if (!on_done) return;
    schedule_action((is_delayed ? 0 : delay_us) + network_.draw_delay(), [this, result, on_done] {
      if (*result && model_.can_commit(index_)) return on_done(**result);
      schedule_action(network_.random.draw_integer(0, 5 * kSecond),
                      [=] { on_done(absl::UnavailableError("timeout")); });
    });
  }

  void poll_state() {
    schedule_action(50 * kMillisecond, [this] {
      if (!state_.failure.ok()) return;
      state_.observed_at_us = network_.events.get_time();
      if (model_.can_commit(index_)) {
        applied_revision_ = model_.last_revision_;
        state_.is_voter = model_.seats_[index_].role == Role::kVoter;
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

void ConsensusModel::hold_election(bool is_forced) {
  if (!is_forced && leader_ && has_majority(*leader_)) return;
  const size_t candidate = network_.random.draw_integer(0, kGroupSize - 1);
  if (has_majority(candidate)) leader_ = candidate;
}

bool ConsensusModel::are_connected(size_t index, size_t other) const {
  const auto is_running = [this](size_t seat) {
    return seats_[seat].participant && seats_[seat].participant->is_running();
  };
  return is_running(index) && is_running(other) &&
         (index == other || (network_.can_send(index, other) && network_.can_send(other, index)));
}

bool ConsensusModel::has_majority(size_t index) const {
  int balance = 0;
  for (size_t other = 0; other < kGroupSize; ++other) {
    if (seats_[other].role == Role::kVoter) balance += are_connected(index, other) ? 1 : -1;
  }
  return seats_[index].role == Role::kVoter && are_connected(index, index) && balance > 0;
}

}  // namespace handoff::simulation
