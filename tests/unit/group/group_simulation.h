// Three simulated members, and the faults that a test applies to them.
#pragma once

#include <deque>
#include <filesystem>
#include <functional>

#include "simulated_member.h"

namespace handoff::simulation {

// Every call may throw a Violation.
class GroupSimulation {
 public:
  // Starts the members on empty disks in a temporary directory, which the destructor removes.
  explicit GroupSimulation(uint64_t seed);
  ~GroupSimulation();

  GroupWorld& get_world() { return world_; }
  SimulatedMember& get_member(size_t index) { return members_[index]; }

  void run_for(TimeUs duration_us);
  // Returns false if `is_done` is still false after `timeout_us`.
  bool run_until(const std::function<bool()>& is_done, TimeUs timeout_us);
  // Runs until a further record is acknowledged and all members are current.
  void wait_for_recovery();

  void start_members();
  void stop_members();
  // These two require that the member is stopped. An empty `backup` is an empty disk.
  std::filesystem::path back_up_disk(size_t index);
  void restore_disk(size_t index, const std::filesystem::path& backup);
  // Requires that all members are stopped.
  void check_majority_on_disk() const;

 private:
  void hold_elections();

  const std::filesystem::path directory_;
  GroupWorld world_;
  std::deque<SimulatedMember> members_;
  size_t backup_count_ = 0;
};

}  // namespace handoff::simulation
