#include "group_simulation.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "base/random.h"
#include "discovery/member_watcher.h"
#include "simulation/violation.h"

namespace handoff::simulation {
namespace {

namespace fs = std::filesystem;

constexpr TimeUs kRecoveryTimeoutUs = 120 * kSecond;
constexpr TimeUs kLivenessTimeoutUs = 5 * kSecond;
constexpr TimeUs kFollowerTimeoutUs = 3 * kSecond;
constexpr TimeUs kTickIntervalUs = 50 * kMillisecond;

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
  handle_tick();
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

MemberStatuses GroupSimulation::get_statuses() const {
  MemberStatuses statuses;
  std::ranges::transform(members_, statuses.begin(), &SimulatedMember::get_status);
  return statuses;
}

bool GroupSimulation::needs_confirmation() const {
  const auto is_waiting = [](const SimulatedMember& member) {
    return member.is_alive() && member.get_generation_id() == 0 && member.get_status().incarnation() != 0;
  };
  return std::ranges::all_of(members_, is_waiting) && !choose_base(get_statuses());
}

void GroupSimulation::confirm_journal(size_t index) {
  const std::string code = compute_journal_code(get_statuses(), index);
  members_[index].stop_process();
  members_[index].start_process(code);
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

bool GroupSimulation::has_acknowledged_records(const SimulatedMember& member) const {
  const std::vector<uint64_t> ids = member.read_record_ids();
  return std::ranges::mismatch(world_.acknowledged_ids, ids).in1 == world_.acknowledged_ids.end();
}

void GroupSimulation::check_majority_on_disk() const {
  const auto has_all_records = std::bind_front(&GroupSimulation::has_acknowledged_records, this);
  SIMULATION_EXPECT(std::ranges::count_if(members_, has_all_records) >= 2, "an acknowledged record is on one disk");
}

void GroupSimulation::handle_tick() {
  for (auto& [id, generation] : world_.generations) generation.check_leader();
  check_liveness();
  check_followers();
  world_.events.schedule_action(kTickIntervalUs, [this] { handle_tick(); });
}

void GroupSimulation::check_liveness() {
  // A member learns only from the other's statuses that a record is on two disks.
  const auto is_pair_healthy = [&](size_t first, size_t second) {
    return members_[first].is_healthy() && members_[second].is_healthy() && world_.are_connected(first, second) &&
           !members_[first].are_statuses_delayed(second) && !members_[second].are_statuses_delayed(first);
  };
  const TimeUs now_us = world_.events.get_time();
  for (size_t third = 0; third < kGroupSize; ++third) {
    const size_t first = (third + 1) % kGroupSize;
    const size_t second = (third + 2) % kGroupSize;
    // A new group needs all three members until it has acknowledged its first record.
    const bool lacks_third =
        world_.acknowledged_ids.empty() && !(is_pair_healthy(first, third) && is_pair_healthy(second, third));
    if (!is_pair_healthy(first, second) || lacks_third) {
      pair_healthy_since_us_[third] = now_us;
    }
    const TimeUs request_us = std::max(pair_healthy_since_us_[third], world_.answered_until_us);
    SIMULATION_EXPECT(now_us - request_us <= kLivenessTimeoutUs,
                      "a request at time_us={} has no answer although members {} and {} are healthy", request_us, first,
                      second);
  }
}

void GroupSimulation::check_followers() {
  const TimeUs now_us = world_.events.get_time();
  for (size_t index = 0; index < kGroupSize; ++index) {
    FollowerDeadline& deadline = follower_deadlines_[index];
    if (members_[index].is_running()) {
      const pb::MemberStatus status = members_[index].get_status();
      const auto is_reachable = [&](size_t offset) {
        const size_t other = (index + offset) % kGroupSize;
        return members_[other].is_running() && world_.are_connected(index, other);
      };
      const bool keeps_up = (is_reachable(1) || is_reachable(2)) && status.journal().position() >= deadline.position;
      if (!keeps_up && describe_member({}, &status).state() == "follower") {
        SIMULATION_EXPECT(now_us < deadline.time_us, "member {} reports follower but does not keep up", index);
        continue;
      }
    }
    deadline = {now_us + kFollowerTimeoutUs, world_.acknowledged_ids.size()};
  }
}

}  // namespace handoff::simulation
