#include <gtest/gtest.h>

#include "base/file.h"
#include "base/random.h"
#include "group/journal_copy.h"
#include "group/leader_log.h"
#include "journal/journal_directory.h"

namespace handoff {
namespace {

constexpr size_t kMebibyte = 1 << 20;

class LargeRecordTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(copy_->apply_commands({JoinGeneration{1, true}}), absl::OkStatus()); }
  void TearDown() override { EXPECT_TRUE(remove_recursively(directory_).ok()); }

  // Commits the next entry of `log`, and checks that the log and the copy agree on what is durable.
  void replicate_entry(LeaderLog& log) {
    const std::string bytes = log.take_entry(0).value_or("");
    ASSERT_FALSE(bytes.empty());
    ASSERT_LT(bytes.size(), kMebibyte + 1000);
    log.handle_commit();
    ApplyEntry command{log.get_last_revision()};
    ASSERT_TRUE(command.entry.ParseFromString(bytes));
    ASSERT_EQ(copy_->apply_commands({command}), absl::OkStatus());
    log.handle_sync(command.revision, 0);
    ASSERT_EQ(log.get_progress().durable_position, copy_->get_state().version.position());
  }

  std::vector<std::string> read_records() const {
    std::vector<std::string> records;
    const auto add_record = [&](std::string_view payload) {
      records.emplace_back(payload);
      return absl::OkStatus();
    };
    EXPECT_TRUE(read_journal(directory_ / "journal", {.replay_record = add_record}).ok());
    return records;
  }

  const std::filesystem::path directory_ = testing::TempDir() + "record-test-" + generate_random_hex(8);
  const std::unique_ptr<JournalCopy> copy_ = JournalCopy::open(directory_).value();
};

TEST_F(LargeRecordTest, SpansEntriesOfBoundedSize) {
  LeaderLog log(kEmptyLogRevision + 1);
  log.add_restored_state(0, {});
  std::vector<std::string> records;
  for (const size_t size_bytes : {2 * kMebibyte, size_t{1}, 3 * kMebibyte, kMebibyte - 1, size_t{5}}) {
    std::string& record = records.emplace_back(size_bytes, '\0');
    for (size_t index = 0; index < size_bytes; ++index) record[index] = static_cast<char>(index % 251);
    log.add_record(records.size(), record);
  }
  while (log.get_progress().durable_position < records.size()) ASSERT_NO_FATAL_FAILURE(replicate_entry(log));
  EXPECT_TRUE(read_records() == records);
  EXPECT_EQ(log.get_progress().metrics.payload_bytes, 6 * kMebibyte + 5);
}

TEST_F(LargeRecordTest, NextTermDiscardsUnfinishedRecord) {
  LeaderLog log(kEmptyLogRevision + 1);
  log.add_restored_state(0, {});
  log.add_record(1, std::string(2 * kMebibyte, 'x'));
  replicate_entry(log);
  LeaderLog next_log(log.get_last_revision() + 1);
  next_log.add_restored_state(0, {});
  next_log.add_record(1, "record");
  replicate_entry(next_log);
  EXPECT_TRUE(read_records() == std::vector<std::string>{"record"});
}

}  // namespace
}  // namespace handoff
