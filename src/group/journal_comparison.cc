#include "group/journal_comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "group/generation_files.h"

namespace handoff {
namespace {

uint64_t get_last_generation(const pb::JournalVersion& version) {
  return std::max(version.generation(), version.ended_generation());
}

// Orders journals. All empty ones are equal.
std::tuple<uint64_t, bool, uint64_t> get_sort_key(const pb::JournalVersion& version) {
  if (version.position() == 0) return {};
  return {get_last_generation(version), version.ended_generation() != 0, version.position()};
}

// A journal without any generation is that of a single scheduler that has not recorded whether a group preceded it.
bool is_newer(const pb::JournalVersion& version, const pb::JournalVersion& other) {
  if (version.position() != 0 && other.position() != 0 && version.is_outdated() != other.is_outdated()) {
    return other.is_outdated();
  }
  if (get_last_generation(version) == 0 || get_last_generation(other) == 0) {
    return version.position() > other.position();
  }
  return get_sort_key(version) > get_sort_key(other);
}

// Whether `version` is known to be in the generation of `earlier`, or to descend from it.
bool continues_generation(const pb::JournalVersion& version, const pb::JournalVersion& earlier) {
  return is_same_generation(version, earlier) ||
         std::ranges::any_of(version.ancestors(), std::bind_front(is_same_generation, std::cref(earlier)));
}

// Whether `version` is known to belong to another history than the generation of `other`.
bool bypasses_generation(const pb::JournalVersion& version, const pb::JournalVersion& other) {
  if (version.generation() == 0 || other.generation() == 0 || continues_generation(version, other)) return false;
  if (version.generation() == other.generation()) return version.generation_id() != 0;
  // A generation without records is no base, and one without an id has no entry among the ancestors.
  if (other.position() == 0 || other.generation_id() == 0) return false;
  if (version.ancestors().empty()) return true;
  const auto has_ended_it = [&](const pb::JournalVersion& ancestor) {
    return ancestor.ended_generation() >= other.generation();
  };
  return std::ranges::none_of(version.ancestors(), has_ended_it) &&
         (version.ancestors_size() < kMaxAncestorCount || version.ancestors(0).generation() <= other.generation());
}

// Every later generation continues one that two members have, unless a recovery has started from a single directory.
// The numbers of two such histories do not show their order, so the history that two members have outranks the other.
bool is_outvoted(const pb::JournalVersion& version, const pb::JournalVersion& second, const pb::JournalVersion& third) {
  return (continues_generation(third, second) && bypasses_generation(version, second)) ||
         (continues_generation(second, third) && bypasses_generation(version, third));
}

// Whether `newest` is known to have the records of `other`, or to come from a single scheduler that has ended its
// generation. Journals without ids have only their order.
bool supersedes_journal(const pb::JournalVersion& newest, const pb::JournalVersion& other) {
  if (other.position() == 0) return true;
  // A worker also marks the current journal if it has joined an old copy, so the mark alone does not let a copy win.
  if (other.is_outdated() && std::max(get_last_generation(newest), get_last_generation(other)) != 0) return true;
  // Nothing shows whether the shorter of two single schedulers' journals is a prefix of the longer one.
  if (newest.generation() == 0 && other.generation() == 0 && newest.ended_generation() == other.ended_generation()) {
    return newest.position() == other.position() && newest.content_digest() == other.content_digest();
  }
  if (get_last_generation(other) == 0) return true;
  if (other.generation() == 0) {
    return std::ranges::any_of(newest.ancestors(), [&](const pb::JournalVersion& ancestor) {
      return std::pair(ancestor.ended_generation(), ancestor.position()) >=
             std::pair(other.ended_generation(), other.position());
    });
  }
  // The other members may have continued the generation while the single scheduler ran.
  if (newest.ended_generation() == other.generation() && newest.position() < other.position()) return false;
  if (other.generation_id() == 0 || is_same_generation(newest, other)) return true;
  // If the position at which a single scheduler began is unknown, it ends the generation of its journal, and later ones
  // that the member had joined but not fetched.
  bool can_end_other = newest.ancestors_size() < kMaxAncestorCount;
  for (const pb::JournalVersion& ancestor : newest.ancestors()) {
    if (is_same_generation(ancestor, other) && ancestor.position() >= other.position()) return true;
    if (can_end_other && ancestor.ended_generation() >= other.generation()) return true;
    if (ancestor.generation() == 0) continue;
    can_end_other =
        ancestor.position() == 0 && (ancestor.generation() < other.generation() || is_same_generation(ancestor, other));
  }
  return can_end_other && newest.generation() == 0;
}

// Whether `single` has never been in a group, and has continued past the position at which the groups of `other` began.
// Either one may be the abandoned history, however many members have it.
bool has_diverged_before_group(const pb::JournalVersion& single, const pb::JournalVersion& other) {
  if (get_last_generation(single) != 0 || !single.ancestors().empty() || single.is_outdated()) return false;
  if (other.ancestors().empty() || other.is_outdated()) return false;
  const uint64_t base_position = other.ancestors(0).position();  // 0: unknown, or the group began empty.
  return base_position != 0 && single.position() > base_position;
}

// Whether a second member shows that the history of `newest` went on after the last generation of `other`.
bool is_confirmed(const pb::JournalVersion& newest, const pb::MemberStatus& other, const pb::MemberStatus& third) {
  const uint64_t other_number = get_last_generation(other.journal());
  if (other_number >= get_last_generation(newest)) return false;
  // A single scheduler's ended_generation may be one that its member had only joined, so it continues none of those.
  if (newest.generation() == 0 && !newest.ancestors().empty() &&
      other.journal().generation() >= newest.ancestors().rbegin()->generation())
    return false;
  // A member keeps the number that it reserved in an abandoned history when it fetches another history's journal.
  const auto has_joined_newest = [&](const pb::MemberStatus& status) {
    return get_reserved_number(status) >= get_last_generation(newest) && !bypasses_generation(newest, status.journal());
  };
  return has_joined_newest(other) || has_joined_newest(third) ||
         (third.journal().generation() > other_number && continues_generation(newest, third.journal()));
}

std::string describe_journal(size_t index, const pb::JournalVersion& version) {
  return fmt::format("member {} ({}generation={}, journal_position={})", index + 1,
                     version.ended_generation() != 0 ? "ended_" : "", get_last_generation(version), version.position());
}

}  // namespace

// A state directory of 0.3.0 has only the journal's number.
uint64_t get_reserved_number(const pb::MemberStatus& status) {
  return std::max(status.reserved_generation(), get_last_generation(status.journal()));
}

absl::StatusOr<pb::JournalVersion> choose_base(const std::array<pb::MemberStatus, kGroupSize>& statuses) {
  const auto get_journal = [&](size_t index) -> const pb::JournalVersion& {
    return statuses[index % kGroupSize].journal();
  };
  const auto is_candidate = [&](size_t index) {
    return !is_outvoted(get_journal(index), get_journal(index + 1), get_journal(index + 2));
  };
  pb::JournalVersion base;
  size_t base_index = 0;
  for (size_t index = 0; index < kGroupSize; ++index) {
    if (!is_candidate(index) || !is_newer(get_journal(index), base)) continue;
    base = get_journal(index);
    base_index = index;
  }
  for (size_t offset = 1; offset < kGroupSize; ++offset) {
    const size_t index = (base_index + offset) % kGroupSize;
    const size_t third_index = (index + offset) % kGroupSize;
    if (!is_candidate(index)) continue;
    const pb::JournalVersion& other = get_journal(index);
    if (!has_diverged_before_group(base, other) && !has_diverged_before_group(other, base) &&
        (supersedes_journal(base, other) || is_confirmed(base, statuses[index], statuses[third_index])))
      continue;
    return absl::FailedPreconditionError(fmt::format(
        "the journals of {} and {} may have different histories, and {} does not show which is current. The group "
        "waits and changes no journal. Keep the newest --state-directory of the history that is to continue, and "
        "restart the other two with empty ones; see docs/failover.md",
        describe_journal(base_index, base), describe_journal(index, other),
        describe_journal(third_index, get_journal(third_index))));
  }
  return base;
}

}  // namespace handoff
