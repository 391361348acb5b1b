#include "group/journal_comparison.h"

#include <gtest/gtest.h>

#include "group/generation_files.h"

namespace handoff {
namespace {

// Returns `journal` after `count` further generations of 10 records. `history` sets their ids apart.
pb::JournalVersion add_generations(pb::JournalVersion journal, int count, uint64_t history = 1) {
  for (; count > 0; --count) {
    pb::JournalVersion next;
    next.set_generation(std::max(journal.generation(), journal.ended_generation()) + 1);
    next.set_generation_id(1000 * history + next.generation());
    next.set_position(journal.position() + 10);
    next.mutable_ancestors()->Swap(journal.mutable_ancestors());
    *next.add_ancestors() = journal;
    while (next.ancestors_size() > kMaxAncestorCount) next.mutable_ancestors()->DeleteSubrange(0, 1);
    journal = next;
  }
  return journal;
}

// Returns `journal` after a single scheduler has added 10 records.
pb::JournalVersion end_group(pb::JournalVersion journal, uint64_t reserved_number) {
  pb::JournalVersion single;
  single.set_ended_generation(reserved_number);
  single.set_generation_id(99);
  single.set_position(journal.position() + 10);
  single.mutable_ancestors()->Swap(journal.mutable_ancestors());
  *single.add_ancestors() = journal;
  return single;
}

// Checks every order of the members. `expected` is null for a refusal. `reserved_number` is that of the last journal.
void expect_base(const std::array<pb::JournalVersion, kGroupSize>& journals, const pb::JournalVersion* expected,
                 uint64_t reserved_number = 0) {
  std::array<size_t, kGroupSize> order = {0, 1, 2};
  do {
    std::array<pb::MemberStatus, kGroupSize> statuses;
    for (size_t index = 0; index < kGroupSize; ++index) *statuses[order[index]].mutable_journal() = journals[index];
    statuses[order.back()].set_reserved_generation(reserved_number);
    const absl::StatusOr<pb::JournalVersion> base = choose_base(statuses);
    EXPECT_EQ(base.ok() ? base->ShortDebugString() : "refused", expected ? expected->ShortDebugString() : "refused");
  } while (std::ranges::next_permutation(order).found);
}

class JournalComparisonTest : public testing::Test {
 protected:
  const pb::JournalVersion empty_;
  const pb::JournalVersion common_ = add_generations({}, 1);
  const pb::JournalVersion current_ = add_generations(common_, 1);
};

TEST_F(JournalComparisonTest, RefusesAHistoryThatIsTooLongToCompare) {
  expect_base({add_generations(common_, kMaxAncestorCount + 2, 2), current_, current_}, nullptr);
}

TEST_F(JournalComparisonTest, RefusesAnotherHistoryThatHadASingleScheduler) {
  const pb::JournalVersion single = end_group(add_generations(common_, 1, 2), 2);
  expect_base({single, current_, current_}, nullptr);
  expect_base({add_generations(single, 1, 2), current_, current_}, nullptr);
}

TEST_F(JournalComparisonTest, RefusesTwoHistoriesWithOneMemberEach) {
  for (const int count : {1, 3}) {
    expect_base({add_generations(common_, count, 2), current_, empty_}, nullptr);
    expect_base({add_generations(common_, count, 2), current_, common_}, nullptr);
  }
}

TEST_F(JournalComparisonTest, RecoveryFromALaggingSurvivorNeedsASecondMember) {
  pb::JournalVersion lost = common_;
  lost.set_position(common_.position() + 5);
  expect_base({current_, lost, lost}, nullptr);
  expect_base({current_, lost, current_}, &current_);
}

TEST_F(JournalComparisonTest, TwoMembersOutvoteAnotherHistory) {
  expect_base({add_generations(common_, 3, 2), current_, current_}, &current_);
}

TEST_F(JournalComparisonTest, OneOldOrEmptyDiskIsNeverRefused) {
  for (const int count : {0, 1, kMaxAncestorCount + 2}) {
    const pb::JournalVersion previous = add_generations(common_, count);
    const pb::JournalVersion newest = add_generations(previous, 1);
    for (const pb::JournalVersion& old : {empty_, common_, previous}) {
      expect_base({newest, old, newest}, &newest);
      expect_base({newest, old, previous}, &newest);
      expect_base({newest, old, empty_}, &newest, /*reserved_number=*/newest.generation());
    }
    expect_base({newest, empty_, empty_}, &newest);
  }
}

TEST_F(JournalComparisonTest, SingleSchedulerSupersedesTheGroupThatItEnded) {
  pb::JournalVersion lagging = current_;
  lagging.set_position(current_.position() - 1);
  // The second number is that of a generation that the members have joined, and that has had no entry.
  for (const uint64_t reserved_number : {current_.generation(), current_.generation() + 1}) {
    const pb::JournalVersion single = end_group(current_, reserved_number);
    const pb::JournalVersion regrouped = add_generations(single, 1);
    expect_base({single, current_, lagging}, &single, reserved_number);
    expect_base({single, common_, empty_}, &single);
    expect_base({regrouped, current_, lagging}, &regrouped, reserved_number);
    expect_base({regrouped, single, empty_}, &regrouped);
    const pb::JournalVersion second_single = end_group(regrouped, regrouped.generation());
    expect_base({second_single, single, regrouped}, &second_single);
    expect_base({second_single, single, current_}, &second_single);
  }
}

TEST_F(JournalComparisonTest, RefusesALongerSingleSchedulerThatLacksARecordOfTheGroup) {
  pb::JournalVersion continued = current_;
  continued.set_position(current_.position() + 1);
  for (const uint64_t reserved_number : {current_.generation(), current_.generation() + 1}) {
    const pb::JournalVersion single = end_group(current_, reserved_number);
    const pb::JournalVersion regrouped = add_generations(single, 1);
    expect_base({single, continued, continued}, nullptr, reserved_number);
    expect_base({single, continued, current_}, nullptr, reserved_number);
    expect_base({single, continued, empty_}, nullptr, reserved_number);
    expect_base({regrouped, continued, continued}, nullptr, reserved_number);
    expect_base({regrouped, continued, regrouped}, &regrouped);
  }
}

TEST_F(JournalComparisonTest, RefusesASingleSchedulerWhoseMemberHadNotFetchedTheLastGeneration) {
  pb::JournalVersion single = end_group(common_, current_.generation());
  single.set_position(current_.position() + 1);
  expect_base({single, current_, current_}, nullptr);
  expect_base({add_generations(single, 1), current_, current_}, nullptr);
}

TEST_F(JournalComparisonTest, RefusesDifferentJournalsOfTwoSingleSchedulers) {
  pb::JournalVersion never_grouped;
  never_grouped.set_position(5);
  for (const pb::JournalVersion& single : {never_grouped, end_group(current_, current_.generation())}) {
    expect_base({single, single, single}, &single);
    pb::JournalVersion diverged = single;
    diverged.set_content_digest(1);
    expect_base({single, diverged, empty_}, nullptr);
    diverged.set_position(single.position() + 1);
    expect_base({single, diverged, empty_}, nullptr);
    expect_base({single, diverged, diverged}, nullptr);
  }
}

TEST_F(JournalComparisonTest, RefusesAFormerMemberThatContinuedPastItsSecondConversion) {
  pb::JournalVersion single = end_group(current_, current_.generation());
  const pb::JournalVersion regrouped = add_generations(single, 1);
  single.set_position(single.position() + 1);
  expect_base({regrouped, single, empty_}, nullptr);
  expect_base({end_group(regrouped, regrouped.generation()), single, empty_}, nullptr);
  expect_base({regrouped, single, regrouped}, &regrouped);
}

TEST_F(JournalComparisonTest, RefusesASingleSchedulerThatIsBehindTheGenerationThatItEnded) {
  const pb::JournalVersion single = end_group(current_, current_.generation());
  pb::JournalVersion continued = current_;
  continued.set_position(single.position() + 1);
  expect_base({single, continued, continued}, nullptr);
  expect_base({single, continued, empty_}, nullptr);
  // A member of an earlier generation may have records that were never acknowledged.
  pb::JournalVersion earlier = common_;
  earlier.set_position(single.position() + 1);
  expect_base({single, earlier, current_}, &single);
}

// Release 0.4.0 stored no history, so the position at which the single scheduler began is unknown.
TEST_F(JournalComparisonTest, SingleSchedulerWithoutAHistorySupersedesOnlyJournalsThatAreNotLonger) {
  pb::JournalVersion single = end_group(current_, current_.generation());
  single.clear_ancestors();
  pb::JournalVersion member;
  member.set_generation(current_.generation());
  member.set_position(single.position());
  expect_base({single, member, member}, &single);
  member.set_position(single.position() + 1);
  expect_base({single, member, member}, nullptr);
}

TEST_F(JournalComparisonTest, RefusesASingleSchedulerThatContinuedPastItsConversion) {
  pb::JournalVersion single;
  single.set_generation_id(99);
  single.set_position(5);
  const pb::JournalVersion group = add_generations(single, 1);
  for (const uint64_t position : {single.position() + 1, group.position() + 1}) {
    pb::JournalVersion diverged = single;
    diverged.set_position(position);
    expect_base({diverged, group, group}, nullptr);
    expect_base({diverged, group, empty_}, nullptr);
  }
}

TEST_F(JournalComparisonTest, BackupFromBeforeAConversionIsNeverRefused) {
  pb::JournalVersion single;
  single.set_generation_id(99);
  single.set_position(5);
  pb::JournalVersion backup = single;
  backup.set_generation_id(98);
  const pb::JournalVersion ended = end_group(add_generations(single, 1), 1);
  for (const uint64_t position : {single.position() - 1, single.position()}) {
    backup.set_position(position);
    for (int count = 1; count <= kMaxAncestorCount + 2; ++count) {
      for (const pb::JournalVersion& newest : {add_generations(single, count), add_generations(ended, count)}) {
        expect_base({newest, backup, empty_}, &newest);
      }
    }
  }
}

TEST_F(JournalComparisonTest, OutdatedBackupYieldsToItsGroupButNotToAnotherSingleScheduler) {
  pb::JournalVersion single;
  single.set_generation_id(99);
  single.set_position(5);
  const pb::JournalVersion group = add_generations(single, 1);
  for (const uint64_t position : {single.position() + 1, group.position() + 1}) {
    pb::JournalVersion outdated = single;
    outdated.set_position(position);
    outdated.set_is_outdated(true);
    expect_base({outdated, group, group}, &group);
    expect_base({outdated, group, single}, &group);
    expect_base({outdated, single, empty_}, nullptr);
    expect_base({outdated, outdated, empty_}, &outdated);
  }
}

TEST_F(JournalComparisonTest, ReservationOfAMemberWithAnotherHistoryConfirmsNothing) {
  const pb::JournalVersion abandoned = add_generations(common_, 2, 2);
  expect_base({abandoned, empty_, current_}, nullptr, /*reserved_number=*/abandoned.generation());
  // This member has joined the next generation of its own history, whose base lacks its last record.
  const pb::JournalVersion newest = add_generations(current_, 1);
  pb::JournalVersion longer = current_;
  longer.set_position(current_.position() + 1);
  expect_base({newest, empty_, longer}, &newest, /*reserved_number=*/newest.generation());
}

}  // namespace
}  // namespace handoff
