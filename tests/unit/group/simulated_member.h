// One machine of a simulated group: the production Member and JournalCopy, and a random writer in the scheduler's role.
#pragma once

#include <deque>
#include <filesystem>
#include <set>

#include "consensus_model.h"
#include "group/member.h"
#include "protocol/journal.pb.h"

namespace handoff::simulation {

class SimulatedMember;

struct GroupWorld : GroupNetwork {
  using GroupNetwork::GroupNetwork;

  std::map<uint64_t, ConsensusModel> generations;      // By id.
  uint64_t latest_generation_id = 0;                   // Of the last one in which a term has begun.
  std::map<uint64_t, uint64_t> stored_generation_ids;  // By the number that a journal has stored.
  std::vector<SimulatedMember*> members;
  std::vector<uint64_t> acknowledged_ids;  // Of the records that a leader has regarded as durable, by position - 1.
  uint64_t term_count = 0;
  TimeUs answered_until_us = 0;  // A leader has answered the requests up to this time.
};

// Throws a Violation if a term lacks an acknowledged record or a graph, if a deposed leader gets a confirmation, or if
// journals store the same number for two generations.
class SimulatedMember final : private MemberHost {
 public:
  SimulatedMember(GroupWorld& world, size_t index, std::filesystem::path directory);

  // `confirmation_code` is the value of --confirm-journal.
  void start_process(std::string confirmation_code = "");
  // A random prefix of the queued writes reaches the disk, unless `loses_queued_writes`.
  void stop_process(bool loses_queued_writes = false);
  void pause_process(TimeUs duration_us);
  void hang_scheduler_thread(TimeUs duration_us) { scheduler_thread_->pause_for(duration_us); }
  void hang_disk(TimeUs duration_us) { disk_hangs_until_us_ = get_time() + duration_us; }
  // The statuses for that member are buffered, while the consensus is not affected.
  void delay_statuses(size_t peer_index, TimeUs duration_us);
  bool are_statuses_delayed(size_t peer_index) const { return get_time() < statuses_delayed_until_us_[peer_index]; }
  void crash_consensus();

  bool is_alive() const { return member_ != nullptr; }
  bool is_running() const { return process_->is_running(); }
  // The member has not restarted since it last caught up, and neither its threads nor its disk hang.
  bool is_healthy() const;
  // Requires is_alive().
  pb::MemberStatus get_status() const { return member_->get_status(); }
  uint64_t get_generation_id() const { return member_->get_generation_id(); }
  const std::filesystem::path& get_directory() const { return directory_; }
  // Returns the ids of the records on disk, and checks that each graph that they need is there.
  std::vector<uint64_t> read_record_ids() const { return read_directory().record_ids; }

 private:
  // A client's request, which is answered once `position` is durable and its ticket is confirmed.
  struct Request {
    TimeUs time_us = 0;
    uint64_t position = 0;
    uint64_t ticket = 0;
  };

  struct Application {
    std::vector<uint64_t> record_ids;
    std::string all_records;  // Their concatenation is the snapshot.
    GraphsByToken graphs;
    std::map<uint64_t, bool> was_leader_by_ticket;
    uint64_t last_ticket = 0;
    std::deque<Request> requests;
    LeaderProgress progress;
    bool is_checkpoint_running = false;
    bool is_checkpoint_requested = false;
  };

  Application read_directory() const;
  void write_commands(size_t count);
  void schedule_write();
  void run_application();
  void answer_requests();
  void append_record(pb::JournalRecord record);
  void schedule_in_term(TimeUs delay_us, Action action);

  TimeUs get_time() const override { return world_.events.get_time(); }
  uint64_t generate_id() override { return world_.random.draw_bits() | 1; }
  std::unique_ptr<Consensus> start_consensus(const pb::Generation& generation, bool is_founder) override;
  void queue_copy_command(CopyCommand command) override;
  void publish_status(const pb::MemberStatus& status) override;
  void begin_term(uint64_t position) override;
  void report_term_progress(const LeaderProgress& progress, bool is_checkpoint_requested) override;
  void end_term() override { application_.reset(); }
  void report_failure(const absl::Status& cause) override;

  GroupWorld& world_;
  const size_t index_;
  const std::filesystem::path directory_;
  TimeUs disk_hangs_until_us_ = 0;
  std::array<TimeUs, kGroupSize> statuses_delayed_until_us_{};
  std::array<TimeUs, kGroupSize> last_status_arrival_us_{};

  std::shared_ptr<Process> process_;
  std::shared_ptr<Process> scheduler_thread_;
  bool has_caught_up_ = false;
  uint64_t crashed_incarnation_ = 0;  // Its consensus has crashed, which counts as a restart.
  std::unique_ptr<JournalCopy> copy_;
  std::deque<CopyCommand> commands_;
  bool is_writing_ = false;
  uint64_t joined_generation_id_ = 0;  // The queued commands belong to it.
  std::unique_ptr<Member> member_;
  std::shared_ptr<Application> application_;  // During a term.
};

}  // namespace handoff::simulation
