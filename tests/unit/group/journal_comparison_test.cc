#include "group/journal_comparison.h"

#include <gtest/gtest.h>

#include <random>

#include "group/journal_history.h"

namespace handoff {
namespace {

using Journals = std::array<pb::JournalVersion, kGroupSize>;

pb::JournalVersion add_records(pb::JournalVersion journal, int64_t count) {
  journal.set_position(journal.position() + count);
  return journal;
}

MemberStatuses make_statuses(const Journals& journals) {
  MemberStatuses statuses;
  for (size_t index = 0; index < kGroupSize; ++index) *statuses[index].mutable_journal() = journals[index];
  return statuses;
}

class JournalComparisonTest : public testing::Test {
 protected:
  // Returns `journal` after a run of a single scheduler.
  pb::JournalVersion run_single(const pb::JournalVersion& journal, int64_t record_count = 10) {
    return add_records(start_epoch(journal, ++last_id_), record_count);
  }

  // Returns `journal` after `count` further generations of 10 records.
  pb::JournalVersion run_group(pb::JournalVersion journal, int count = 1) {
    const uint64_t number = journal.generation() + count;
    for (; count > 0; --count) journal = run_single(journal);
    journal.set_generation(number);
    return journal;
  }

  uint64_t last_id_ = 0;
  const pb::JournalVersion empty_;
  const pb::JournalVersion single_ = run_single(empty_);
  const pb::JournalVersion common_ = run_group(single_);
  const pb::JournalVersion current_ = run_group(common_);
};

TEST_F(JournalComparisonTest, ContinuesOnlyAJournalThatContainsTheOthers) {
  struct TestCase {
    std::string_view name;
    Journals journals;
    bool is_first_continued;  // Otherwise the members wait.
  };
  const pb::JournalVersion ended = run_single(current_);
  const pb::JournalVersion regrouped = run_group(ended);
  const pb::JournalVersion ahead = add_records(current_, 1);
  const TestCase test_cases[] = {
      {"new group", {empty_, empty_, empty_}, true},
      {"lagging members", {ahead, current_, common_}, true},
      {"one empty disk", {ahead, current_, empty_}, true},
      {"very old backup", {run_group(current_, 100), common_, empty_}, true},
      {"backup from before the conversion", {current_, add_records(single_, -1), empty_}, true},
      {"conversion", {single_, empty_, empty_}, true},
      {"conversion with copies", {single_, single_, single_}, true},
      {"conversion beside an old backup", {run_single(single_), single_, empty_}, true},
      {"second conversion", {ended, current_, common_}, true},
      {"second conversion with empty disks", {ended, empty_, empty_}, true},
      {"power cut in a second conversion", {regrouped, ended, current_}, true},
      {"second single scheduler", {run_single(regrouped), ended, current_}, true},
      {"single scheduler that wrote nothing", {ahead, run_single(current_, 0), current_}, true},
      {"single survivor", {current_, empty_, empty_}, false},
      {"single survivor without records", {add_records(run_group(empty_), -10), empty_, empty_}, false},
      {"two histories", {run_group(common_), current_, empty_}, false},
      {"two histories and their ancestor", {run_group(common_, 3), current_, common_}, false},
      {"two members against one", {run_group(common_, 3), current_, current_}, false},
      {"two members against a long history", {run_group(common_, 100), current_, current_}, false},
      {"history that had a single scheduler", {run_group(run_single(common_)), current_, current_}, false},
      {"lost member beside a recovery", {current_, add_records(common_, 5), current_}, false},
      {"single scheduler on a lagging member", {ended, ahead, ahead}, false},
      {"group that outran a single scheduler", {ended, add_records(current_, 11), empty_}, false},
      {"conversion of a lagging member", {regrouped, ahead, regrouped}, false},
      {"two single schedulers", {run_single(single_), run_single(single_), empty_}, false},
      {"two former members", {ended, run_single(current_, 11), empty_}, false},
      {"single scheduler past its conversion", {add_records(single_, 1), common_, common_}, false},
      {"former member past its conversion", {add_records(ended, 1), regrouped, empty_}, false},
      {"short backup that has run", {run_single(add_records(single_, -5), 1), current_, current_}, false},
  };
  for (const auto& [name, journals, is_first_continued] : test_cases) {
    SCOPED_TRACE(name);
    std::array<size_t, kGroupSize> order = {0, 1, 2};
    do {
      const auto base = choose_base(make_statuses({journals[order[0]], journals[order[1]], journals[order[2]]}));
      ASSERT_EQ(base.has_value(), is_first_continued);
      if (!base) continue;
      EXPECT_EQ(base->epoch_id(), journals[0].epoch_id());
      EXPECT_EQ(base->position(), journals[0].position());
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST_F(JournalComparisonTest, MemberThatHasJoinedButNotFetchedIsNoLostDisk) {
  MemberStatuses statuses = make_statuses({common_, empty_, empty_});
  statuses[1].set_reserved_generation(common_.generation());
  EXPECT_TRUE(choose_base(statuses));
}

TEST_F(JournalComparisonTest, CodeOfAnyMemberConfirmsOneJournalOfOneConflict) {
  const pb::JournalVersion fork = run_group(common_, 3);
  MemberStatuses statuses = make_statuses({fork, current_, current_});
  statuses[0].set_confirmation_code(compute_journal_code(statuses, 1));
  statuses[1].set_confirmation_code(compute_journal_code(statuses, 2));
  statuses[2].set_confirmation_code("00000000");
  ASSERT_TRUE(choose_base(statuses));
  EXPECT_EQ(choose_base(statuses)->epoch_id(), current_.epoch_id());

  MemberStatuses contradicting = statuses;
  contradicting[2].set_confirmation_code(compute_journal_code(statuses, 0));
  EXPECT_FALSE(choose_base(contradicting));
  *statuses[0].mutable_journal() = add_records(fork, 1);
  EXPECT_FALSE(choose_base(statuses));
}

TEST_F(JournalComparisonTest, ConfirmationHoldsUntilTheAbandonedJournalIsReplaced) {
  const pb::JournalVersion fork = run_group(common_);
  MemberStatuses statuses = make_statuses({current_, fork, fork});
  statuses[0].set_confirmation_code(compute_journal_code(statuses, 0));
  pb::JournalVersion journal = run_group(choose_base(statuses).value());
  EXPECT_FALSE(contains_journal(journal, fork));
  EXPECT_FALSE(choose_base(make_statuses({journal, add_records(fork, 1), fork})));
  journal = run_group(choose_base(make_statuses({fork, fork, journal})).value());
  journal = run_group(choose_base(make_statuses({fork, journal, journal})).value());
  EXPECT_TRUE(contains_journal(journal, current_));
  journal = run_group(choose_base(make_statuses({journal, journal, journal})).value());
  EXPECT_FALSE(choose_base(make_statuses({fork, journal, journal})));
}

TEST_F(JournalComparisonTest, LaggingJournalWithoutEpochsStaysContainedAfterTheUpgrade) {
  const auto make_journal = [](uint64_t position) {
    pb::JournalVersion journal;
    for (uint64_t digest = 101; digest <= 100 + position; ++digest) journal.add_record_digests(digest);
    journal.set_epoch_id(100 + position);
    return add_records(journal, static_cast<int64_t>(position));
  };
  const auto base = choose_base(make_statuses({make_journal(3), make_journal(9), make_journal(5)}));
  const pb::JournalVersion upgraded = run_group(base.value());
  EXPECT_TRUE(choose_base(make_statuses({make_journal(3), upgraded, make_journal(5)})));
}

TEST_F(JournalComparisonTest, DescribesACommandForEachJournalThatNoLongerOneContains) {
  const MemberStatuses statuses = make_statuses({common_, current_, run_single(common_, 1)});
  const std::string text = describe_journal_choices(statuses, "handoff scheduler");
  for (size_t index = 0; index < kGroupSize; ++index) {
    const std::string command = "handoff scheduler --confirm-journal " + compute_journal_code(statuses, index);
    EXPECT_EQ(text.find(command) != std::string::npos, index != 0) << text;
  }
  EXPECT_NE(text.find("member 2 has generation=2 and journal_position=30, and 20 records in common with member 1"),
            std::string::npos);
}

// Builds a random tree of copies, cuts and starts, in which every record is unique.
TEST_F(JournalComparisonTest, SharedRecordCountEqualsTheCommonPrefixOfRandomCopies) {
  struct Copy {
    pb::JournalVersion version;
    std::vector<uint64_t> records;
  };
  std::mt19937_64 random(1);
  std::vector<Copy> copies(1);
  while (copies.size() < 300) {
    Copy copy = copies[copies.size() - 1 - random() % std::min<size_t>(copies.size(), 5)];
    copy.records.resize(copy.records.size() - random() % std::min<size_t>(copy.records.size() + 1, 3));
    copy.version.set_position(copy.records.size());
    if (random() % 4 != 0) copy.version = run_single(copy.version, static_cast<int64_t>(random() % 6));
    while (copy.records.size() < copy.version.position()) copy.records.push_back(random());
    copies.push_back(std::move(copy));
  }
  for (const Copy& copy : copies) {
    for (const Copy& other : copies) {
      ASSERT_EQ(count_shared_records(copy.version, other.version),
                std::ranges::mismatch(copy.records, other.records).in1 - copy.records.begin());
    }
  }
}

}  // namespace
}  // namespace handoff
