#include "group/term.h"

#include <thread>

#include "journal/graph_store.h"

namespace handoff {
namespace {

constexpr auto kCloseTimeout = std::chrono::seconds(5);

absl::Status make_term_ended_error() { return absl::UnavailableError("this scheduler is no longer the leader"); }

}  // namespace

class Term::Journal final : public JournalBackend {
 public:
  Journal(std::shared_ptr<Term> term, uint64_t position) : term_(std::move(term)), appended_position_(position) {}

  ~Journal() override {
    const std::lock_guard lock(term_->mutex_);
    term_->on_progress_ = nullptr;
  }

  uint64_t append_record(std::string payload) override {
    update_log([position = ++appended_position_, payload = std::move(payload)](LeaderLog& log) mutable {
      log.add_record(position, std::move(payload));
    });
    return appended_position_;
  }

  uint64_t request_ticket(bool is_urgent) override { return term_->request_ticket(is_urgent); }

  JournalProgress get_progress() const override {
    const LeaderProgress progress = read_progress();
    return {progress.durable_position, progress.confirmed_ticket};
  }

  void start_snapshot(SnapshotEncoder encode) override {
    set_checkpoint_running(*term_, true);
    update_log([](LeaderLog& log) { log.add_checkpoint_start(); });
    snapshot_thread_ = std::jthread([this, encode = std::move(encode)]() mutable {
      pthread_setname_np(pthread_self(), "snapshot");
      const auto bytes = std::make_shared<const std::string>(std::exchange(encode, {})());
      update_log([bytes, term = term_](LeaderLog& log) {
        log.add_snapshot(bytes, [term](const absl::Status&) { set_checkpoint_running(*term, false); });
      });
    });
  }

  bool is_snapshot_running() const override {
    const std::lock_guard lock(term_->mutex_);
    return term_->is_checkpoint_running_;
  }

  bool is_snapshot_requested() const override {
    const std::lock_guard lock(term_->mutex_);
    return term_->is_checkpoint_requested_;
  }

  absl::Status store_graph(const std::string& token, std::string bytes) override {
    HANDOFF_RETURN_IF_ERROR(check_graph_token(token));
    const auto result = std::make_shared<std::optional<absl::Status>>();
    const auto finish_store = [term = term_, result](const absl::Status& status) {
      const std::lock_guard lock(term->mutex_);
      // The threads share no Status, because ThreadSanitizer does not see its reference count.
      *result = absl::Status(status.code(), status.message());
      term->state_changed_.notify_all();
    };
    update_log([token, finish_store, graph = std::make_shared<const std::string>(std::move(bytes))](LeaderLog& log) {
      log.add_graph(token, graph, finish_store);
    });
    std::unique_lock lock(term_->mutex_);
    // After `close`, a majority that needs a checkpoint would never get it.
    term_->state_changed_.wait(lock,
                               [&] { return result->has_value() || term_->has_ended_ || term_->is_journal_closed_; });
    return std::exchange(*result, std::nullopt).value_or(make_term_ended_error());
  }

  absl::Status release_graph(const std::string& token) override {
    update_log([token](LeaderLog& log) { log.release_graph(token); });
    return absl::OkStatus();
  }

  absl::Status remove_garbage() override {
    update_log([](LeaderLog& log) { log.remove_garbage(); });
    return absl::OkStatus();
  }

  absl::Status get_status() const override { return term_->has_ended() ? make_term_ended_error() : absl::OkStatus(); }
  JournalMetrics get_metrics() const override { return read_progress().metrics; }

  // Learns whether this member still leads, and then waits briefly for a majority to sync the last record.
  absl::Status close() override {
    const uint64_t ticket = request_ticket(/*is_urgent=*/true);
    std::unique_lock lock(term_->mutex_);
    term_->is_journal_closed_ = true;
    term_->state_changed_.notify_all();
    const LeaderProgress& progress = term_->progress_;
    term_->state_changed_.wait(lock, [&] { return term_->has_ended_ || progress.confirmed_ticket >= ticket; });
    term_->state_changed_.wait_for(
        lock, kCloseTimeout, [&] { return term_->has_ended_ || progress.durable_position >= appended_position_; });
    return term_->has_ended_ ? make_term_ended_error() : absl::OkStatus();
  }

 private:
  static void set_checkpoint_running(Term& term, bool is_running) {
    const std::lock_guard lock(term.mutex_);
    term.is_checkpoint_running_ = is_running;
  }

  void update_log(LogUpdate update) { term_->post_update_(term_, std::move(update)); }

  LeaderProgress read_progress() const {
    const std::lock_guard lock(term_->mutex_);
    return term_->progress_;
  }

  const std::shared_ptr<Term> term_;
  uint64_t appended_position_;
  std::jthread snapshot_thread_;
};

std::unique_ptr<JournalBackend> Term::open_journal(GraphsByToken graphs, ProgressCallback on_progress) {
  {
    const std::lock_guard lock(mutex_);
    on_progress_ = std::move(on_progress);
  }
  post_update_(shared_from_this(), [position = synced_position_, graphs = std::move(graphs)](LeaderLog& log) mutable {
    log.add_restored_state(position, std::move(graphs));
  });
  return std::make_unique<Journal>(shared_from_this(), synced_position_);
}

uint64_t Term::request_ticket(bool is_urgent) {
  post_update_(shared_from_this(),
               [ticket = ++last_ticket_, is_urgent](LeaderLog& log) { log.add_ticket(ticket, is_urgent); });
  return last_ticket_;
}

uint64_t Term::get_confirmed_ticket() const {
  const std::lock_guard lock(mutex_);
  return progress_.confirmed_ticket;
}

bool Term::has_ended() const {
  const std::lock_guard lock(mutex_);
  return has_ended_;
}

void Term::add_connection(Connection& connection) {
  connection.move_to(io_context_, [this](std::shared_ptr<Connection> moved) { connection_handler_(std::move(moved)); });
}

void Term::report_progress(const LeaderProgress& progress, bool is_checkpoint_requested) {
  const std::lock_guard lock(mutex_);
  const bool has_advanced = progress.durable_position != progress_.durable_position ||
                            progress.confirmed_ticket != progress_.confirmed_ticket;
  progress_ = progress;
  is_checkpoint_requested_ = is_checkpoint_requested;
  if (!has_advanced) return;
  state_changed_.notify_all();
  if (on_progress_) on_progress_({progress.durable_position, progress.confirmed_ticket});
}

void Term::end() {
  const std::lock_guard lock(mutex_);
  has_ended_ = true;
  state_changed_.notify_all();
}

}  // namespace handoff
