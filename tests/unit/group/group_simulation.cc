#include "group_simulation.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "base/random.h"
#include "simulation/violation.h"

namespace handoff::simulation {
namespace {

namespace fs = std::filesystem;

constexpr TimeUs kRecoveryTimeoutUs = 120 * kSecond;

// The members' syncs would take most of the time on a disk.
fs::path choose_directory() {
  const fs::path parent = access("/dev/shm", W_OK) == 0 ? "/dev/shm" : testing::TempDir();
  return parent / ("group-test-" + generate_random_hex(8));
}

}  // namespace

GroupSimulation::GroupSimulation(uint64_t seed) : directory_(choose_directory()), world_(seed) {
  for (size_t index = 0; index < kGroupSize; ++index) {
    world_.members.push_back(&members_.emplace_back(world_, index, directory_ / std::to_string(index)));
  }
  start_members();
  hold_elections();
}

GroupSimulation::~GroupSimulation() {
  members_.clear();
  EXPECT_TRUE(remove_recursively(directory_).ok());
}

void GroupSimulation::run_for(TimeUs duration_us) {
  run_until([] { return false; }, duration_us);
}

bool GroupSimulation::run_until(const std::function<bool()>& is_done, TimeUs timeout_us) {
  for (const TimeUs deadline_us = world_.events.get_time() + timeout_us; !is_done(); world_.events.run_step()) {
    if (world_.events.get_time() >= deadline_us) return false;
  }
  return true;
}

void GroupSimulation::wait_for_recovery() {
  const size_t acknowledged_count = world_.acknowledged_ids.size();
  const auto is_current = [&](const SimulatedMember& member) {
    return member.is_alive() && member.get_status().is_current() &&
           member.get_status().journal().position() >= acknowledged_count;
  };
  const auto has_recovered = [&] {
    return world_.acknowledged_ids.size() > acknowledged_count && std::ranges::all_of(members_, is_current);
  };
  SIMULATION_EXPECT(run_until(has_recovered, kRecoveryTimeoutUs), "the group does not recover");
}

void GroupSimulation::start_members() {
  for (SimulatedMember& member : members_) member.start_process();
}

void GroupSimulation::stop_members() {
  for (SimulatedMember& member : members_) member.stop_process();
}

fs::path GroupSimulation::back_up_disk(size_t index) {
  fs::path backup = directory_ / fmt::format("backup-{}", ++backup_count_);
  fs::create_directories(members_[index].get_directory());
  fs::copy(members_[index].get_directory(), backup, fs::copy_options::recursive);
  return backup;
}

void GroupSimulation::restore_disk(size_t index, const fs::path& backup) {
  fs::remove_all(members_[index].get_directory());
  if (!backup.empty()) fs::rename(backup, members_[index].get_directory());
}

void GroupSimulation::check_majority_on_disk() const {
  const std::vector<uint64_t>& acknowledged = world_.acknowledged_ids;
  const auto has_all_records = [&](const SimulatedMember& member) {
    const std::vector<uint64_t> ids = member.read_record_ids();
    return std::ranges::mismatch(acknowledged, ids).in1 == acknowledged.end();
  };
  SIMULATION_EXPECT(std::ranges::count_if(members_, has_all_records) >= 2, "an acknowledged record is on one disk");
}

void GroupSimulation::hold_elections() {
  for (auto& [id, generation] : world_.generations) generation.hold_election(/*is_forced=*/false);
  world_.events.schedule_action(world_.random.draw_integer(0, kSecond), [this] { hold_elections(); });
}

}  // namespace handoff::simulation
