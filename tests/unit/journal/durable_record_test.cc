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

}  // namespace
}  // namespace handoff
