#include "journal/journal.h"

#include <sys/resource.h>

#include <csignal>
#include <semaphore>

#include "journal_fixture.h"

namespace {

std::atomic<int> sync_error_number = 0;
std::mutex sync_mutex;  // A test holds it to block fdatasync.

}  // namespace

extern "C" int __real_fdatasync(int descriptor);
extern "C" int __wrap_fdatasync(int descriptor) {
  std::lock_guard lock(sync_mutex);
  errno = sync_error_number;
  return errno == 0 ? __real_fdatasync(descriptor) : -1;
}

namespace handoff {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class JournalTest : public JournalFixture {
 protected:
  void TearDown() override {
    sync_error_number = 0;
    journal_.reset();
    JournalFixture::TearDown();
  }

  void open_journal(const JournalOptions& options = {}) {
    journal_.emplace(recover().value(), options, [this] { notifications_.release(); });
  }

  // Returns false if the journal fails instead.
  bool commit_record(std::string payload) {
    const uint64_t position = journal_->append_record(std::move(payload));
    while (journal_->get_durable_position() < position && journal_->get_status().ok()) notifications_.acquire();
    return journal_->get_durable_position() == position;
  }

  // Appends 100 records while fdatasync blocks, and closes the journal.
  void append_during_sync() {
    {
      std::lock_guard lock(sync_mutex);
      for (int index = 0; index < 100; ++index) journal_->append_record("record");
      EXPECT_EQ(journal_->get_durable_position(), 0);
    }
    ASSERT_TRUE(journal_->close().ok());
    EXPECT_EQ(journal_->get_durable_position(), 100);
    EXPECT_EQ(recover_records().size(), 100);
  }

  std::string close_with_error() { return std::string(journal_->close().message()); }

  std::counting_semaphore<> notifications_{0};
  std::optional<Journal> journal_;
};

TEST_F(JournalTest, GroupsRecordsThatArriveDuringSync) {
  open_journal();
  append_during_sync();
  EXPECT_LE(journal_->get_metrics().sync_count, 2);
}

TEST_F(JournalTest, SyncsEachRecordOnRequest) {
  open_journal({.sync_each_record = true});
  append_during_sync();
  EXPECT_EQ(journal_->get_metrics().sync_count, 100);
}

TEST_F(JournalTest, DetectsCorruptionOfLastRecordAfterClose) {
  open_journal();
  ASSERT_TRUE(commit_record("a"));
  ASSERT_TRUE(journal_->close().ok());
  flip_bit(directory_ / list_files().front(), 64);
  EXPECT_THAT(get_recovery_error(), HasSubstr("is corrupt at offset=32"));
}

TEST_F(JournalTest, ReplacesEarlierFilesWithSnapshot) {
  for (uint64_t round = 0; round < 3; ++round) {
    open_journal();
    journal_->append_record("before");
    journal_->start_snapshot({[round](PartHandler handle_part) { handle_part(std::to_string(round)); }});
    journal_->append_record("after");
    ASSERT_TRUE(journal_->close().ok());
    EXPECT_EQ(list_files().size(), 3);
    EXPECT_THAT(recover_records(), ElementsAre("after"));
    EXPECT_EQ(snapshot_, std::to_string(round));
    EXPECT_EQ(snapshot_position_, 2 * round + 1);
  }
}

TEST_F(JournalTest, CommitsWhileSnapshotIsEncoded) {
  open_journal();
  std::binary_semaphore may_finish(0);
  journal_->start_snapshot({[&](PartHandler handle_part) {
    handle_part("st");
    may_finish.acquire();
    handle_part("");
    handle_part("ate");
  }});
  EXPECT_TRUE(commit_record("a"));
  EXPECT_TRUE(journal_->is_snapshot_running());
  may_finish.release();
  ASSERT_TRUE(journal_->close().ok());
  EXPECT_THAT(recover_records(), ElementsAre("a"));
  EXPECT_EQ(snapshot_, "state");
}

TEST_F(JournalTest, AcknowledgesNothingAfterFailedSync) {
  open_journal();
  ASSERT_TRUE(commit_record("a"));
  sync_error_number = EIO;
  EXPECT_FALSE(commit_record("b"));
  sync_error_number = 0;
  journal_->append_record("c");
  EXPECT_THAT(close_with_error(), HasSubstr("fdatasync: Input/output error"));
  EXPECT_EQ(journal_->get_durable_position(), 1);
  EXPECT_EQ(recover_records().front(), "a");
}

TEST_F(JournalTest, KeepsAcknowledgedRecordsWhenDiskIsFull) {
  open_journal();
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit original;
  getrlimit(RLIMIT_FSIZE, &original);
  const rlimit reduced{.rlim_cur = 2'500'000, .rlim_max = original.rlim_max};
  setrlimit(RLIMIT_FSIZE, &reduced);
  size_t acknowledged_count = 0;
  while (acknowledged_count < 100 && commit_record(std::string(300'000, 'a'))) ++acknowledged_count;
  setrlimit(RLIMIT_FSIZE, &original);
  EXPECT_THAT(close_with_error(), HasSubstr("File too large"));
  EXPECT_GT(acknowledged_count, 0);
  EXPECT_GE(recover_records().size(), acknowledged_count);
  open_journal();
  EXPECT_TRUE(commit_record("b"));
}

TEST_F(JournalTest, KeepsSegmentsAfterFailedSnapshot) {
  open_journal();
  ASSERT_TRUE(commit_record("a"));
  journal_->start_snapshot({[](PartHandler handle_part) {
    sync_error_number = ENOSPC;
    handle_part("state");
  }});
  EXPECT_THAT(close_with_error(), HasSubstr("No space left on device"));
  sync_error_number = 0;
  EXPECT_THAT(recover_records(), ElementsAre("a"));
}

}  // namespace
}  // namespace handoff
