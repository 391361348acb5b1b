#include "group/journal_copy.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/file.h"
#include "base/random.h"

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
  ASSERT_TRUE(JournalCopy::open(directory).value()->apply_commands({JoinGeneration{7, true}, command}).ok());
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
  ASSERT_TRUE(copy->apply_commands({JoinGeneration{7, true}, command}).ok());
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

}  // namespace
}  // namespace handoff
