// Decides whether the copies of an object survive the loss of one failure domain.
//
// An object is protected by a copy in its job's store, or by two durable copies in different failure domains, of which
// one is on a worker without --ephemeral. retention.h says which objects require that.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "absl/status/status.h"

namespace handoff {

struct Job;
struct State;
struct WorkerEntry;

// The widest separation between any two copies.
enum class Spread : uint8_t { kNoCopy, kOneCopy, kTwoWorkers, kTwoMachines, kTwoZones };

struct Protection {
  Spread spread = Spread::kNoCopy;
  bool is_persistent = false;  // One of the copies is on a worker without --ephemeral.

  bool has_copy() const { return spread != Spread::kNoCopy; }
  bool covers(Protection other) const { return spread >= other.spread && (is_persistent || !other.is_persistent); }
  Protection limit_to(Protection other) const {
    return {std::min(spread, other.spread), is_persistent && other.is_persistent};
  }
  // Returns a number that rises with either field, and is positive if there is a copy.
  int get_score() const { return 2 * static_cast<int>(spread) + (is_persistent ? 1 : 0); }
  bool operator==(const Protection&) const = default;
};

inline constexpr Protection kSingleCopy = {Spread::kOneCopy};
inline constexpr Protection kFullProtection = {Spread::kTwoZones, true};

// The protection that copies on a set of workers give. The workers must outlive it.
class CopySet {
 public:
  // With `uses_zones`, only workers on machines of different zones are in different failure domains.
  explicit CopySet(bool uses_zones) : uses_zones_(uses_zones) {}

  void add_worker(const WorkerEntry& worker);
  void add_stored_copy() { protection_ = kFullProtection; }

  Protection get_protection() const { return protection_; }
  // Returns the protection after add_worker(worker).
  Protection predict_protection(const WorkerEntry& worker) const;

 private:
  bool uses_zones_;
  const WorkerEntry* first_worker_ = nullptr;
  Protection protection_;
};

// What the workers that stay can offer.
struct ClusterProtection {
  bool uses_zones = false;  // They state at least two zones.
  Protection best;          // Of an object with a copy on each of them.
  // The most bytes of second copies that fit outside the largest failure domain, and on persistent workers.
  int64_t capacity_bytes = 0;
};

// Returns what --protect demands for the objects of `job` that require protection.
Protection get_required_protection(const State& state, const Job& job);

// Whether the workers alone can give that protection, as far as their disks have space.
bool can_workers_protect(const State& state, const Job& job);

// Recomputes State::protection. After a change, it orders the copies that have become possible, and updates the jobs'
// waits. Otherwise it is linear in the workers.
void measure_protection(State& state);

// Sets Job::awaits_protection, which keeps the tasks whose outputs could not be protected from starting.
void update_protection_wait(State& state, Job& job);

// Returns what the cluster lacks for the open tasks or the retained outputs of `job`, or an empty string.
std::string describe_protection_wait(const State& state, const Job& job);

// Refuses a new job whose outputs need a store, because every worker is ephemeral.
absl::Status check_protection_is_possible(const State& state, const Job& job);

}  // namespace handoff
