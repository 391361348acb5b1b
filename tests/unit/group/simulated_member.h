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
};

// Throws a Violation if a term lacks an acknowledged record or a graph, if a deposed leader gets a confirmation, or if
// journals store the same number for two generations.
class SimulatedMember final : private MemberHost {
 public:
  SimulatedMember(GroupWorld& world, size_t index, std::filesystem::path directory);

  void start_process();
  // A random prefix of the queued writes reaches the disk, unless `loses_queued_writes`.
  void stop_process(bool loses_queued_writes = false);
  void pause_process(TimeUs duration_us) { process_->pause_for(duration_us); }
  void delay_disk(TimeUs duration_us) { slow_disk_until_ = get_time() + duration_us; }

  bool is_alive() const { return member_ != nullptr; }
  // Requires is_alive().
  pb::MemberStatus get_status() const { return member_->get_status(); }
  const std::filesystem::path& get_directory() const { return directory_; }
  // Returns the ids of the records on disk, and checks that each graph that they need is there.
  std::vector<uint64_t> read_record_ids() const { return read_directory().record_ids; }

 private:
  struct Application {
    std::vector<uint64_t> record_ids;
    std::string all_records;  // Their concatenation is the snapshot.
    GraphsByToken graphs;
    std::map<uint64_t, bool> was_leader_by_ticket;
    uint64_t last_ticket = 0;
    bool is_checkpoint_running = false;
    bool is_checkpoint_requested = false;
  };

  Application read_directory() const;
  void write_commands(size_t count);
  void schedule_write();
  void run_application();
  void append_record(pb::JournalRecord record);
  void schedule_in_term(TimeUs delay_us, Action action);

  TimeUs get_time() const override { return world_.events.get_time(); }
  uint64_t generate_id() override { return world_.random.draw_bits() | 1; }
  std::unique_ptr<Consensus> start_consensus(const pb::Generation& generation, bool is_founder) override;
  void queue_copy_command(CopyCommand command) override;
  void publish_status(const pb::MemberStatus& status) override;
  void begin_term() override;
  void report_term_progress(const LeaderProgress& progress, bool is_checkpoint_requested) override;
  void end_term() override { application_.reset(); }
  void report_failure(const absl::Status& cause) override;

  GroupWorld& world_;
  const size_t index_;
  const std::filesystem::path directory_;
  TimeUs slow_disk_until_ = 0;
  std::array<TimeUs, kGroupSize> last_status_arrival_us_{};

  std::shared_ptr<Process> process_;
  std::unique_ptr<JournalCopy> copy_;
  std::deque<CopyCommand> commands_;
  bool is_writing_ = false;
  uint64_t joined_generation_id_ = 0;  // The queued commands belong to it.
  std::unique_ptr<Member> member_;
  std::shared_ptr<Application> application_;  // During a term.
};

}  // namespace handoff::simulation
