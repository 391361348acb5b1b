#include "group/journal_comparison.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
#include "group/journal_history.h"

namespace handoff {
namespace {

// A confirmation must still hold after a power cut that precedes the other members' fetch of the confirmed journal.
bool has_abandoned_journal(const pb::JournalVersion& version, const pb::JournalVersion& other) {
  return std::ranges::any_of(version.abandoned_journals(), [&](const pb::JournalEpoch& epoch) {
    return epoch.id() == other.epoch_id() && epoch.end_position() == other.position();
  });
}

// A group acknowledges a record once any two members have it, so the two lost directories may have had more records. No
// journal gets a generation's number before a second member has reserved it, so a power cut never causes this state.
bool has_single_survivor(const MemberStatuses& statuses) {
  const auto is_new = [](const pb::MemberStatus& status) {
    return status.journal().position() == 0 && get_reserved_number(status) == 0;
  };
  const auto has_group_journal = [](const pb::MemberStatus& status) { return status.journal().generation() != 0; };
  return std::ranges::count_if(statuses, is_new) == kGroupSize - 1 && std::ranges::any_of(statuses, has_group_journal);
}

std::optional<size_t> find_proven_index(const MemberStatuses& statuses) {
  if (has_single_survivor(statuses)) return std::nullopt;
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::JournalVersion& candidate = statuses[index].journal();
    const auto is_replaceable = [&](const pb::MemberStatus& other) {
      return contains_journal(candidate, other.journal()) || has_abandoned_journal(candidate, other.journal());
    };
    if (std::ranges::all_of(statuses, is_replaceable)) return index;
  }
  return std::nullopt;
}

// A journal is no choice if another one has all its records and more.
bool is_choice(const MemberStatuses& statuses, size_t index) {
  const pb::JournalVersion& journal = statuses[index].journal();
  return std::ranges::none_of(statuses, [&](const pb::MemberStatus& other) {
    return other.journal().position() > journal.position() && contains_journal(other.journal(), journal);
  });
}

// Returns nullopt if no member has a valid code, or if two codes name different journals.
std::optional<size_t> find_confirmed_index(const MemberStatuses& statuses) {
  std::optional<size_t> confirmed_index;
  for (size_t index = 0; index < kGroupSize; ++index) {
    const std::string code = compute_journal_code(statuses, index);
    if (std::ranges::count(statuses, code, &pb::MemberStatus::confirmation_code) == 0) continue;
    if (confirmed_index && !contains_journal(statuses[*confirmed_index].journal(), statuses[index].journal())) {
      return std::nullopt;
    }
    confirmed_index = confirmed_index.value_or(index);
  }
  return confirmed_index;
}

}  // namespace

// A state directory of 0.3.0 has only the journal's number.
uint64_t get_reserved_number(const pb::MemberStatus& status) {
  return std::max(status.reserved_generation(), status.journal().generation());
}

std::optional<pb::JournalVersion> choose_base(const MemberStatuses& statuses) {
  std::optional<size_t> index = find_proven_index(statuses);
  if (!index) index = find_confirmed_index(statuses);
  if (!index) return std::nullopt;
  pb::JournalVersion base = statuses[*index].journal();
  base.clear_abandoned_journals();
  for (const pb::MemberStatus& status : statuses) {
    if (contains_journal(base, status.journal())) {
      merge_epochs(status.journal(), base);
      continue;
    }
    pb::JournalEpoch& abandoned = *base.add_abandoned_journals();
    abandoned.set_id(status.journal().epoch_id());
    abandoned.set_end_position(status.journal().position());
  }
  return base;
}

std::string compute_journal_code(const MemberStatuses& statuses, size_t index) {
  const auto identify_journal = [](const pb::MemberStatus& status) {
    return fmt::format("{} {};", status.journal().epoch_id(), status.journal().position());
  };
  std::string text = identify_journal(statuses[index]);
  for (const pb::MemberStatus& status : statuses) text += identify_journal(status);
  return fmt::format("{:08x}", static_cast<uint32_t>(hash_bytes(text).low));
}

std::string describe_journal_choices(const MemberStatuses& statuses, std::string_view command) {
  std::string text = has_single_survivor(statuses)
                         ? "two members have new state directories, and the third journal lacks any records that only "
                           "the two lost directories had"
                         : "no member's journal provably contains the other two";
  text +=
      ". The group waits for --confirm-journal and changes no journal; see docs/failover.md. To continue a journal, "
      "restart this member with the command below it";
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::JournalVersion& journal = statuses[index].journal();
    text += fmt::format("\n  member {} has generation={} and journal_position={}", index + 1, journal.generation(),
                        journal.position());
    for (size_t other = 0; other < kGroupSize && journal.position() != 0; ++other) {
      if (other == index || statuses[other].journal().position() == 0) continue;
      text += fmt::format(", and {} records in common with member {}",
                          count_shared_records(journal, statuses[other].journal()), other + 1);
    }
    if (!is_choice(statuses, index)) continue;
    text += fmt::format("\n    {} --confirm-journal {}", command, compute_journal_code(statuses, index));
  }
  return text;
}

}  // namespace handoff
