#include "group/journal_copy.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/file.h"
#include "base/random.h"
#include "group/generation_files.h"
#include "group/journal_history.h"
#include "journal/encoding.h"
#include "journal/journal_directory.h"

namespace handoff {
namespace {

TEST(JournalCopyTest, ReadsGenerationFileOfVersion1AndRefusesACorruptOne) {
  const std::filesystem::path directory = testing::TempDir() + "copy-test-" + generate_random_hex(8);
  ASSERT_TRUE(JournalCopy::open(directory).ok());
  std::string bytes = absl::HexStringToBytes("484f464647454e520100000011e5fd250100000000000000b7efdc830000000031");
  ASSERT_TRUE(write_file(directory / "journal/generation", bytes, 0600).ok());
  const auto copy = JournalCopy::open(directory);
  ASSERT_TRUE(copy.ok()) << copy.status();
  EXPECT_EQ((*copy)->get_state().version.generation(), 1);

  bytes.back() = '2';
  ASSERT_TRUE(write_file(directory / "journal/generation", bytes, 0600).ok());
  EXPECT_TRUE(absl::IsDataLoss(JournalCopy::open(directory).status()));
  ASSERT_TRUE(remove_recursively(directory).ok());
}

TEST(JournalCopyTest, RestoresThePreviousJournalAfterACrashBetweenTheTwoRenames) {
  const std::filesystem::path directory = testing::TempDir() + "copy-test-" + generate_random_hex(8);
  ApplyEntry command{kEmptyLogRevision + 1};
  pb::LogOperation::Record& record = *command.entry.add_operations()->mutable_record();
  record.set_position(1);
  record.set_payload("record");
  ASSERT_TRUE(JournalCopy::open(directory).value()->apply_commands({JoinGeneration{7, true, {}, 70}, command}).ok());
  std::filesystem::rename(directory / "journal", directory / "journal-previous");

  const pb::JournalVersion version = JournalCopy::open(directory).value()->get_state().version;
  EXPECT_EQ(version.generation(), 7);
  EXPECT_EQ(version.position(), 1);
  ASSERT_TRUE(remove_recursively(directory).ok());
}

TEST(JournalCopyTest, JournalThatEndsBeforeItsSyncedPositionOpensButIsNeverTheBase) {
  const std::filesystem::path directory = testing::TempDir() + "copy-test-" + generate_random_hex(8);
  const std::filesystem::path segment_path = directory / "journal/segment-00000000000000000001";
  ApplyEntry command{kEmptyLogRevision + 1};
  pb::LogOperation::Record& record = *command.entry.add_operations()->mutable_record();
  record.set_position(1);
  record.set_payload("record");
  std::unique_ptr<JournalCopy> copy = JournalCopy::open(directory).value();
  ASSERT_TRUE(copy->apply_commands({JoinGeneration{7, true, {}, 70}, command}).ok());
  const std::string backup = read_file(segment_path).value();
  record.set_position(2);
  ASSERT_TRUE(copy->apply_commands({command}).ok());
  ASSERT_TRUE(write_file(segment_path, backup).ok());

  copy = JournalCopy::open(directory).value();
  EXPECT_EQ(copy->get_state().version.position(), 1);
  EXPECT_TRUE(copy->apply_commands({JoinGeneration{8, false}}).ok());
  EXPECT_TRUE(absl::IsDataLoss(JournalCopy::open(directory).value()->apply_commands({JoinGeneration{9, true}})));
  std::filesystem::remove(directory / "journal/generation");
  EXPECT_TRUE(absl::IsDataLoss(JournalCopy::open(directory).status()));
  ASSERT_TRUE(remove_recursively(directory).ok());
}

class JournalHistoryTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_TRUE(remove_recursively(directory_).ok()); }

  // Appends one record for each character of `records`, and starts no epoch, like a release before 0.5.0.
  void append_records(const std::string& name, std::string_view records) {
    ASSERT_TRUE(make_directory_durably(directory_ / name).ok());
    const auto skip_batch = [](auto...) { return absl::OkStatus(); };
    Segment segment = recover_journal(directory_ / name / "journal", {skip_batch, skip_batch}).value();
    std::vector<std::string> payloads;
    for (const char record : records) payloads.emplace_back(1, record);
    ASSERT_TRUE(segment.commit_marked_group(std::move(payloads)).ok());
  }

  void run_single_scheduler(const std::string& name, std::string_view records) {
    const uint64_t position = load_version(name).position();
    ASSERT_TRUE(record_single_epoch(directory_ / name, position).ok());
    append_records(name, records);
  }

  // Writes the history of generation 2 of release 0.5.0, which follows one record of generation 1. A non-zero
  // `single_position` is where a single scheduler of that release has left the generation.
  void write_history_of_0_5_0(const std::string& name, char single_position) {
    std::string bytes = absl::HexStringToBytes("0802b90e0200000000000000c20e00c20e0e08011001b90e0100000000000000");
    if (single_position != 0) bytes += {'\x10', single_position};
    const FileMagic magic = {'H', 'O', 'F', 'F', 'H', 'I', 'S', 'T'};
    ASSERT_TRUE(write_checksummed_file(directory_ / name / "journal/history", magic, bytes).ok());
  }

  void copy_directory(const std::string& name, const std::string& target) {
    std::filesystem::copy(directory_ / name, directory_ / target, std::filesystem::copy_options::recursive);
  }

  pb::JournalVersion load_version(const std::string& name) {
    return JournalCopy::open(directory_ / name).value()->get_state().version;
  }

  uint64_t count_shared(const std::string& name, const std::string& other) {
    return count_shared_records(load_version(name), load_version(other));
  }

  const std::filesystem::path directory_ = testing::TempDir() + "history-test-" + generate_random_hex(8);
};

TEST_F(JournalHistoryTest, EachStartOfASingleSchedulerSeparatesItFromItsCopies) {
  run_single_scheduler("original", "ab");
  copy_directory("original", "backup");
  copy_directory("original", "fork");
  run_single_scheduler("original", "c");
  run_single_scheduler("original", "d");
  run_single_scheduler("fork", "cd");
  EXPECT_TRUE(contains_journal(load_version("original"), load_version("backup")));
  EXPECT_EQ(count_shared("original", "fork"), 2);
}

TEST_F(JournalHistoryTest, RecordsThatReplaceCutOnesBelongToNoEarlierEpoch) {
  run_single_scheduler("original", "a");
  copy_directory("original", "cut");
  run_single_scheduler("original", "bc");
  run_single_scheduler("original", "d");
  std::filesystem::copy(directory_ / "original/journal/history", directory_ / "cut/journal/history",
                        std::filesystem::copy_options::overwrite_existing);
  run_single_scheduler("cut", "wxyz");
  EXPECT_EQ(count_shared("original", "cut"), 1);
}

TEST_F(JournalHistoryTest, JournalsWithoutEpochsAreComparedByTheirRecords) {
  append_records("long", "abcd");
  append_records("lagging", "ab");
  append_records("other", "axcd");
  EXPECT_TRUE(contains_journal(load_version("long"), load_version("lagging")));
  EXPECT_EQ(count_shared("long", "other"), 1);
}

TEST_F(JournalHistoryTest, SingleSchedulerOf050SharesOnlyTheRecordsBeforeItsStart) {
  append_records("member", "abc");
  write_history_of_0_5_0("member", 0);
  append_records("single", "abxy");
  write_history_of_0_5_0("single", 2);
  EXPECT_EQ(count_shared("member", "single"), 2);
  run_single_scheduler("single", "z");
  EXPECT_EQ(count_shared("member", "single"), 2);
  copy_directory("member", "former-member");
  run_single_scheduler("former-member", "z");
  EXPECT_TRUE(contains_journal(load_version("former-member"), load_version("member")));
}

}  // namespace
}  // namespace handoff
