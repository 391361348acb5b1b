#include "simulated_member.h"

#include "journal/journal_directory.h"
#include "simulation/violation.h"

namespace handoff::simulation {
namespace {

void expect_ok(const absl::Status& status) { SIMULATION_EXPECT(status.ok(), "{}", status.ToString()); }

// Some graphs need several chunks.
SharedBytes make_graph(const std::string& token) {
  std::string bytes = token;
  bytes.resize(token.back() < '2' ? 700'000 : 100, token.front());
  return std::make_shared<const std::string>(std::move(bytes));
}

}  // namespace

SimulatedMember::SimulatedMember(GroupWorld& world, size_t index, std::filesystem::path directory)
    : world_(world), index_(index), directory_(std::move(directory)) {}

void SimulatedMember::start_process(std::string confirmation_code) {
  if (is_alive()) return;
  process_ = std::make_shared<Process>(world_.events);
  scheduler_thread_ = std::make_shared<Process>(world_.events);
  auto copy = JournalCopy::open(directory_);
  expect_ok(copy.status());
  copy_ = *std::move(copy);
  read_directory();
  member_.reset(new Member(index_, copy_->get_state(), *this, "", {.code = std::move(confirmation_code)}));
  process_->schedule_periodic_action(Member::kTickIntervalUs, [this, last_tick_us = get_time()]() mutable {
    // After a pause, the buffered messages may be handled before the first tick.
    const bool was_paused = get_time() - std::exchange(last_tick_us, get_time()) > Member::kTickIntervalUs;
    if (!was_paused || world_.random.draw_bool(0.3)) member_->handle_tick();
  });
  scheduler_thread_->schedule_periodic_action(Member::kTickIntervalUs, [this] {
    member_->handle_scheduler_progress();
    answer_requests();
  });
}

void SimulatedMember::stop_process(bool loses_queued_writes) {
  if (!is_alive()) return;
  if (!loses_queued_writes) write_commands(world_.random.draw_integer(0, commands_.size()));
  process_->mark_exited();
  scheduler_thread_->mark_exited();
  has_caught_up_ = false;
  member_.reset();
  application_.reset();
  copy_.reset();
  commands_.clear();
  is_writing_ = false;
}

void SimulatedMember::pause_process(TimeUs duration_us) {
  process_->pause_for(duration_us);
  scheduler_thread_->pause_for(duration_us);
}

void SimulatedMember::delay_statuses(size_t peer_index, TimeUs duration_us) {
  statuses_delayed_until_us_[peer_index] = std::max(statuses_delayed_until_us_[peer_index], get_time() + duration_us);
  last_status_arrival_us_[peer_index] = std::max(last_status_arrival_us_[peer_index], get_time() + duration_us);
}

void SimulatedMember::crash_consensus() {
  if (!is_alive() || member_->get_generation_id() == 0) return;
  world_.generations.at(member_->get_generation_id()).crash_participant(index_);
  crashed_incarnation_ = member_->get_status().incarnation();
  has_caught_up_ = false;
}

bool SimulatedMember::is_healthy() const {
  return has_caught_up_ && scheduler_thread_->is_running() && get_time() >= disk_hangs_until_us_;
}

// Each batch has a WorkerRecord with a unique id, and may start a job or end the one whose token is its `name`.
SimulatedMember::Application SimulatedMember::read_directory() const {
  Application application;
  const auto read_batch = [&](std::string_view bytes, auto...) {
    pb::JournalBatch batch;
    SIMULATION_EXPECT(batch.ParseFromString(std::string(bytes)), "a record of member {} does not parse", index_);
    application.all_records += bytes;
    for (const pb::JournalRecord& record : batch.records()) {
      if (record.has_job()) application.graphs[record.job().token()];
      if (record.has_job_ended()) application.graphs.erase(record.job_ended().name());
      if (record.has_worker()) application.record_ids.push_back(record.worker().worker_id());
    }
    return absl::OkStatus();
  };
  expect_ok(read_journal(directory_ / "journal", {read_batch, read_batch}).status());
  for (auto& [token, bytes] : application.graphs) {
    bytes = make_graph(token);
    const absl::StatusOr<std::string> stored = GraphStore(directory_ / "graphs").load_graph(token);
    SIMULATION_EXPECT(stored.ok() && *stored == *bytes, "member {} lacks graph {}", index_, token);
  }
  return application;
}

std::unique_ptr<Consensus> SimulatedMember::start_consensus(const pb::Generation& generation, bool is_founder) {
  joined_generation_id_ = generation.id();
  ConsensusModel& model = world_.generations.try_emplace(generation.id(), world_).first->second;
  return model.start_participant(index_, process_, is_founder);
}

void SimulatedMember::queue_copy_command(CopyCommand command) {
  commands_.push_back(std::move(command));
  schedule_write();
}

void SimulatedMember::write_commands(size_t count) {
  const auto end = commands_.begin() + static_cast<ptrdiff_t>(count);
  const uint64_t earlier_number = copy_->get_state().version.generation();
  expect_ok(copy_->apply_commands({std::move_iterator(commands_.begin()), std::move_iterator(end)}));
  commands_.erase(commands_.begin(), end);
  const uint64_t number = copy_->get_state().version.generation();
  if (number == earlier_number) return;
  const uint64_t stored_id = world_.stored_generation_ids.try_emplace(number, joined_generation_id_).first->second;
  SIMULATION_EXPECT(stored_id == joined_generation_id_, "two generations have stored number={}", number);
}

void SimulatedMember::schedule_write() {
  if (commands_.empty() || std::exchange(is_writing_, true)) return;
  process_->schedule_action(world_.draw_delay(), [this, count = commands_.size()] {
    is_writing_ = false;
    if (get_time() < disk_hangs_until_us_) return schedule_write();
    write_commands(count);
    member_->handle_copy_progress(copy_->get_state(), count);
    schedule_write();
  });
}

// A status reaches only the process that was connected when it was sent. It waits, in order, while the link is blocked.
void SimulatedMember::publish_status(const pb::MemberStatus& status) {
  has_caught_up_ |= status.is_current() && status.is_voter() && status.incarnation() != crashed_incarnation_;
  for (SimulatedMember* peer : world_.members) {
    if (peer == this || !peer->is_alive()) continue;
    const TimeUs link_ready_us = std::max(get_time(), world_.blocked_until[index_][peer->index_]);
    TimeUs& arrival_us = last_status_arrival_us_[peer->index_];
    arrival_us = std::max(arrival_us, link_ready_us + world_.draw_delay());
    peer->process_->schedule_action(arrival_us - get_time(),
                                    [this, peer, status] { peer->member_->handle_peer_status(index_, status); });
  }
}

void SimulatedMember::begin_term(uint64_t position) {
  ++world_.term_count;
  world_.latest_generation_id = member_->get_generation_id();
  application_ = std::make_shared<Application>();
  schedule_in_term(world_.random.draw_log_uniform(kMillisecond, kSecond), [this, position] {
    *application_ = read_directory();
    SIMULATION_EXPECT(application_->record_ids.size() == position, "member {} has not synced position={}", index_,
                      position);
    member_->get_log()->add_restored_state(application_->record_ids.size(), application_->graphs);
    pb::JournalRecord record;
    if (application_->record_ids.empty()) record.mutable_cluster()->set_cluster_id(generate_id());
    append_record(record);
    run_application();
  });
}

void SimulatedMember::schedule_in_term(TimeUs delay_us, Action action) {
  scheduler_thread_->schedule_action(delay_us,
                                     [this, application = std::weak_ptr(application_), action = std::move(action)] {
                                       if (application.expired()) return;
                                       action();
                                       member_->advance_log();
                                     });
}

void SimulatedMember::append_record(pb::JournalRecord record) {
  pb::JournalBatch batch;
  *batch.add_records() = std::move(record);
  batch.add_records()->mutable_worker()->set_worker_id(application_->record_ids.emplace_back(generate_id()));
  application_->all_records += batch.SerializeAsString();
  member_->get_log()->add_record(application_->record_ids.size(), batch.SerializeAsString());
}

void SimulatedMember::run_application() {
  Random& random = world_.random;
  Application& application = *application_;
  LeaderLog& log = *member_->get_log();
  pb::JournalRecord record;
  if (random.draw_bool(0.1)) {
    const std::string token = fmt::format("{:016x}{:016x}", random.draw_bits(), random.draw_bits());
    record.mutable_job()->set_token(token);
    log.add_graph(token, make_graph(token), [this, record, token](const absl::Status& status) {
      expect_ok(status);
      schedule_in_term(0, [this, record, token] {
        application_->graphs[token];
        append_record(record);
      });
    });
  } else if (random.draw_bool(0.1) && !application.graphs.empty()) {
    record.mutable_job_ended()->set_name(application.graphs.extract(application.graphs.begin()).key());
    append_record(record);
    log.release_graph(record.job_ended().name());
  } else if (random.draw_bool(0.5)) {
    append_record(record);
  }
  if (application.last_ticket % 8 == 1) log.remove_garbage();
  const ConsensusModel& consensus = world_.generations.at(member_->get_generation_id());
  application.was_leader_by_ticket[++application.last_ticket] =
      member_->get_generation_id() == world_.latest_generation_id &&
      consensus.get_term_revision() == log.get_first_revision();
  log.add_ticket(application.last_ticket, random.draw_bool(0.5));
  application.requests.push_back({get_time(), application.record_ids.size(), application.last_ticket});

  if (!application.is_checkpoint_running && (application.is_checkpoint_requested || random.draw_bool(0.03))) {
    application.is_checkpoint_running = true;
    log.add_checkpoint_start();
    schedule_in_term(random.draw_log_uniform(kMillisecond, kSecond), [this, snapshot = application.all_records] {
      member_->get_log()->add_snapshot(std::make_shared<const std::string>(snapshot),
                                       [this](const absl::Status&) { application_->is_checkpoint_running = false; });
    });
  }
  schedule_in_term(random.draw_log_uniform(kMillisecond, kSecond), [this] { run_application(); });
}

void SimulatedMember::answer_requests() {
  if (!application_) return;
  const LeaderProgress& progress = application_->progress;
  for (std::deque<Request>& requests = application_->requests; !requests.empty(); requests.pop_front()) {
    const Request& request = requests.front();
    if (request.position > progress.durable_position || request.ticket > progress.confirmed_ticket) return;
    world_.answered_until_us = std::max(world_.answered_until_us, request.time_us);
  }
}

void SimulatedMember::report_term_progress(const LeaderProgress& progress, bool is_checkpoint_requested) {
  application_->is_checkpoint_requested = is_checkpoint_requested;
  application_->progress = progress;
  auto& tickets = application_->was_leader_by_ticket;
  for (; !tickets.empty() && tickets.begin()->first <= progress.confirmed_ticket; tickets.erase(tickets.begin())) {
    SIMULATION_EXPECT(tickets.begin()->second, "member {} got a confirmation after it was deposed", index_);
  }
  std::vector<uint64_t>& acknowledged = world_.acknowledged_ids;
  for (size_t index = 0; index < progress.durable_position; ++index) {
    if (index == acknowledged.size()) acknowledged.push_back(application_->record_ids.at(index));
    SIMULATION_EXPECT(acknowledged[index] == application_->record_ids.at(index),
                      "member {} has replaced the acknowledged record at position={}", index_, index + 1);
  }
}

void SimulatedMember::report_failure(const absl::Status& cause) { expect_ok(cause); }

}  // namespace handoff::simulation
