#include <sys/mman.h>

#include "protocol/journal_batch.h"
#include "scheduler_fixture.h"

namespace handoff {
namespace {

using SnapshotSizeTest = SchedulerTest;

TEST_F(SnapshotSizeTest, RestoresRecordsBeyond4GiB) {
  take_messages();
  const std::string records = scheduler_->take_snapshot()();

  // Unknown fields of 1 GiB stand for earlier records. They are skipped, so their pages are never allocated.
  const std::string_view field_header = "\x12\x80\x80\x80\x80\x04";
  const size_t field_bytes = field_header.size() + (size_t{1} << 30);
  const size_t records_offset = 4 * field_bytes;
  const size_t size_bytes = records_offset + records.size();
  void* const mapping =
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ASSERT_NE(mapping, MAP_FAILED);
  char* const snapshot = static_cast<char*>(mapping);
  for (size_t offset = 0; offset < records_offset; offset += field_bytes) {
    std::ranges::copy(field_header, snapshot + offset);
  }
  std::ranges::copy(records, snapshot + records_offset);

  Scheduler restored(options_);
  EXPECT_EQ(restored.restore_snapshot({snapshot, size_bytes}, 1), absl::OkStatus());
  EXPECT_EQ(restored.get_cluster_id(), scheduler_->get_cluster_id());
  munmap(mapping, size_bytes);
}

TEST_F(SnapshotSizeTest, RefusesBatchThatEndsInsideRecord) {
  take_messages();
  const std::string& batch = journal_.at(0);
  for (size_t size_bytes = 1; size_bytes < batch.size(); ++size_bytes) {
    EXPECT_TRUE(absl::IsDataLoss(Scheduler(options_).replay_batch(batch.substr(0, size_bytes)))) << size_bytes;
  }
}

TEST_F(SnapshotSizeTest, EncodesBatchLikeProtocolBuffers) {
  pb::JournalBatch batch;
  for (const size_t size_bytes : {0, 100, 200, 70'000}) {
    batch.add_records()->mutable_error()->set_message(std::string(size_bytes, 'x'));
  }
  batch.add_records();
  std::string bytes;
  append_batch(batch, &bytes);
  EXPECT_TRUE(bytes == batch.SerializeAsString());
}

TEST_F(SnapshotSizeTest, BoundsReportsOfEndedJobsAndScalesSnapshotInterval) {
  constexpr JobId kJobCount = 36;
  constexpr size_t kReportBytes = 4'000'000;
  for (JobId id = 1; id <= kJobCount; ++id) submit_task();
  take_messages();
  for (JobId id = 1; id <= kJobCount; ++id) {
    pb::JournalBatch batch;
    pb::ReportRecord& record = *batch.add_records()->mutable_report();
    record.set_job(id);
    record.mutable_report()->mutable_exit()->set_outcome(pb::OUTCOME_SUCCEEDED);
    record.mutable_report()->mutable_exit()->set_stdout_tail(std::string(kReportBytes, 'x'));
    ASSERT_EQ(scheduler_->replay_batch(batch.SerializeAsString()), absl::OkStatus());
    cancel_job(id);
    take_messages();
  }
  const size_t snapshot_bytes = scheduler_->take_snapshot()().size();
  EXPECT_LE(snapshot_bytes, size_t{128} << 20);
  EXPECT_GT(snapshot_bytes, (size_t{128} << 20) - kReportBytes);

  pb::JournalBatch batch;
  batch.add_records()->mutable_log()->set_stdout_log(std::string(options_.snapshot_interval_bytes, 'x'));
  ASSERT_EQ(scheduler_->replay_batch(batch.SerializeAsString()), absl::OkStatus());
  EXPECT_FALSE(scheduler_->is_snapshot_due());
}

}  // namespace
}  // namespace handoff
