#include <semaphore>

#include "journal/journal.h"
#include "journal_fixture.h"

namespace handoff {
namespace {

using DurableRecordTest = JournalFixture;

TEST_F(DurableRecordTest, DamageIsAnErrorFromTheMomentOfTheNotification) {
  const std::filesystem::path path = directory_ / "segment-00000000000000000001";
  std::string contents;  // What a crash at that moment leaves.
  std::binary_semaphore is_durable(0);
  Journal journal(recover().value(), {}, [&] {
    contents = read_file(path).value();
    is_durable.release();
  });
  journal.append_record("record");
  is_durable.acquire();
  ASSERT_TRUE(journal.close().ok());
  ASSERT_TRUE(write_file(path, contents).ok());
  flip_bit(path, contents.find("record"));
  EXPECT_THAT(get_recovery_error(), testing::HasSubstr("position=1 was synced and is invalid"));
}

TEST_F(DurableRecordTest, ZeroedOrTruncatedTailIsAnErrorUntilTheSyncedPositionIsRemoved) {
  Segment segment = recover().value();
  ASSERT_TRUE(segment.commit_marked_group(Records{"first"}).ok());
  const std::string zeroed = read_file(segment.get_path()).value();
  const std::string truncated = zeroed.substr(0, segment.get_end_offset());
  ASSERT_TRUE(segment.commit_marked_group(Records{"second"}).ok());
  for (const std::string& contents : {zeroed, truncated}) {
    ASSERT_TRUE(write_file(segment.get_path(), contents).ok());
    EXPECT_THAT(get_recovery_error(), testing::HasSubstr("position=2 was synced and is invalid or missing"));
    EXPECT_TRUE(read_file(segment.get_path()).value() == contents);
  }
  std::filesystem::remove(directory_ / "synced-position");
  EXPECT_EQ(recover_records(), Records{"first"});
}

TEST_F(DurableRecordTest, RecordThatARecoveryHasReplayedCountsAsSynced) {
  const std::filesystem::path path = recover()->get_path();
  const std::string empty_segment = read_file(path).value();
  ASSERT_TRUE(recover()->commit_group(Records{"record"}).ok());
  EXPECT_EQ(recover_records(), Records{"record"});
  ASSERT_TRUE(write_file(path, empty_segment).ok());
  EXPECT_THAT(get_recovery_error(), testing::HasSubstr("position=1 was synced and is invalid or missing"));
}

TEST_F(DurableRecordTest, MissingLastSegmentIsAnError) {
  ASSERT_TRUE(recover()->commit_marked_group(Records{"first"}).ok());
  ASSERT_TRUE(create_segment(directory_, 2)->commit_marked_group(Records{"second"}).ok());
  std::filesystem::remove(directory_ / "segment-00000000000000000002");
  EXPECT_THAT(get_recovery_error(), testing::HasSubstr("position=2 was synced and is invalid or missing"));
  std::filesystem::remove(directory_ / "segment-00000000000000000001");
  EXPECT_THAT(get_recovery_error(), testing::HasSubstr("segment-00000000000000000001 is missing"));
}

TEST_F(DurableRecordTest, CorruptSyncedPositionIsAnError) {
  ASSERT_TRUE(recover()->commit_marked_group(Records{"record"}).ok());
  flip_bit(directory_ / "synced-position", 16);
  EXPECT_THAT(get_recovery_error(), testing::HasSubstr("synced-position is corrupt"));
}

}  // namespace
}  // namespace handoff
