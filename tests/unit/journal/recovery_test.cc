#include <fmt/format.h>

#include <random>

#include "journal/encoding.h"
#include "journal_fixture.h"

namespace handoff {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint64_t kHeaderBytes = 32;  // Of a file and of a record.
const std::string kFirstSegment = "segment-00000000000000000001";
const std::string kThirdSegment = "segment-00000000000000000003";
const std::string kSnapshot = "snapshot-00000000000000000002";

class RecoveryTest : public JournalFixture {
 protected:
  // Appends the groups to the journal and returns the offset of each, and then the end offset.
  std::vector<uint64_t> commit_groups(const std::vector<Records>& groups) {
    Segment segment = recover().value();
    std::vector<uint64_t> offsets = {segment.get_end_offset()};
    for (const Records& group : groups) {
      EXPECT_TRUE(segment.commit_group(group).ok());
      offsets.push_back(segment.get_end_offset());
    }
    return offsets;
  }

  void write_two_segments() {
    commit_groups({{"a", "b"}});
    ASSERT_TRUE(create_segment(directory_, 3).value().commit_group(Records{"c"}).ok());
  }

  const std::filesystem::path path_ = directory_ / kFirstSegment;
};

TEST_F(RecoveryTest, ReplaysRecordsAcrossRestarts) {
  const std::string large(3 << 20, 'x');
  commit_groups({{"a", "b"}, {""}, {large}});
  commit_groups({{"c"}});
  EXPECT_TRUE(recover_records() == (Records{"a", "b", large, "c"}));
  EXPECT_EQ(recover()->get_next_position(), 5);
}

TEST_F(RecoveryTest, CutsTailThatIsTruncatedAtAnyOffset) {
  const auto offsets = commit_groups({{"a"}, {"unsynced"}});
  const std::string contents = read_file(path_).value();
  for (uint64_t size = offsets[1]; size < offsets[2]; ++size) {
    ASSERT_TRUE(write_file(path_, contents.substr(0, size)).ok());
    EXPECT_THAT(recover_records(), ElementsAre("a")) << "size=" << size;
  }
}

TEST_F(RecoveryTest, CutsLastGroupWhoseLaterPagesPersistedFirst) {
  const auto offsets = commit_groups({{"a"}, {std::string(8000, 'b'), "stale"}});
  overwrite_bytes(path_, offsets[1], std::string(4096 - offsets[1], '\0'));
  EXPECT_THAT(recover_records(), ElementsAre("a"));
  // A new record of the same size must not revive the one after it.
  commit_groups({{std::string(8000, 'c')}});
  EXPECT_EQ(recover_records().size(), 2);
}

TEST_F(RecoveryTest, IgnoresRecordsOfAnotherJournalInsideTornPayload) {
  const auto foreign_offsets = commit_groups({{"a"}, {"b"}, {"c"}});
  const std::string foreign_journal = read_file(path_)->substr(0, foreign_offsets.back());
  ASSERT_TRUE(remove_recursively(directory_).ok());
  const auto offsets = commit_groups({{foreign_journal}});
  flip_bit(path_, offsets[0]);
  EXPECT_THAT(recover_records(), ElementsAre());
}

TEST_F(RecoveryTest, ReportsFlippedBitAtAnyOffsetBeforeLastGroup) {
  const auto offsets = commit_groups({{"first"}, {"second"}, {""}});
  for (uint64_t offset = 0; offset < offsets[2]; ++offset) {
    const uint64_t expected_offset = offset < offsets[0] ? 0 : offsets[offset >= offsets[1]];
    flip_bit(path_, offset);
    EXPECT_THAT(get_recovery_error(),
                HasSubstr(fmt::format("{} is corrupt at offset={}:", path_.string(), expected_offset)));
    flip_bit(path_, offset);
  }
  EXPECT_THAT(recover_records(), ElementsAre("first", "second"));
}

TEST_F(RecoveryTest, ReportsZerosBeforeLastGroup) {
  const auto offsets = commit_groups({{"a"}, {std::string(20000, 'b')}, {"c"}});
  overwrite_bytes(path_, offsets[1], std::string(offsets[2] - offsets[1], '\0'));
  EXPECT_THAT(get_recovery_error(), HasSubstr(fmt::format("offset={}: the record with position=2", offsets[1])));
}

TEST_F(RecoveryTest, ReportsTruncatedEarlierSegment) {
  write_two_segments();
  std::filesystem::resize_file(path_, 2 * kHeaderBytes + 1);
  EXPECT_THAT(get_recovery_error(), AllOf(HasSubstr(kFirstSegment), HasSubstr("offset=65")));
}

TEST_F(RecoveryTest, ReportsMissingFirstSegment) {
  write_two_segments();
  std::filesystem::remove(path_);
  EXPECT_THAT(get_recovery_error(), HasSubstr(kFirstSegment + " is missing"));
}

TEST_F(RecoveryTest, ReportsMissingSegmentAfterSnapshot) {
  write_two_segments();
  ASSERT_TRUE(store_snapshot(directory_, 2, "state").ok());
  std::filesystem::remove(directory_ / kThirdSegment);
  EXPECT_THAT(get_recovery_error(), HasSubstr(kThirdSegment + " is missing"));
}

TEST_F(RecoveryTest, ReportsCorruptOrTruncatedSnapshot) {
  write_two_segments();
  ASSERT_TRUE(store_snapshot(directory_, 2, "state").ok());
  flip_bit(directory_ / kSnapshot, kHeaderBytes + 2);
  EXPECT_THAT(get_recovery_error(), HasSubstr(kSnapshot + " is corrupt at offset=32"));
  std::filesystem::resize_file(directory_ / kSnapshot, kHeaderBytes + 1);
  EXPECT_THAT(get_recovery_error(), HasSubstr(kSnapshot + " is corrupt at offset=33"));
}

TEST_F(RecoveryTest, RefusesOtherFormatVersion) {
  commit_groups({{"a"}});
  auto header = load_header<FileHeader>(read_file(path_).value());
  header.version = 2;
  header.header_crc = compute_header_crc(header);
  overwrite_bytes(path_, 0, view_bytes(header));
  EXPECT_THAT(get_recovery_error(), HasSubstr("has format version=2, and this program reads version=1"));
}

TEST_F(RecoveryTest, NamesOffsetOfRecordThatHandlerRejects) {
  commit_groups({{"a"}});
  const auto reject = [](std::string_view) { return absl::DataLossError("unknown job"); };
  EXPECT_THAT(std::string(recover_journal(directory_, {.replay_record = reject}).status().message()),
              HasSubstr(kFirstSegment + " at offset=32: unknown job"));
}

TEST_F(RecoveryTest, CompletesInterruptedSnapshotCleanup) {
  write_two_segments();
  const std::string first_segment = read_file(path_).value();
  ASSERT_TRUE(store_snapshot(directory_, 2, "state").ok());
  ASSERT_TRUE(write_file(path_, first_segment).ok());
  ASSERT_TRUE(write_file(directory_ / ".handoff-0.tmp", "partial").ok());
  EXPECT_THAT(recover_records(), ElementsAre("c"));
  EXPECT_EQ(snapshot_, "state");
  EXPECT_THAT(list_files(), ElementsAre(kThirdSegment, kSnapshot, "synced-position"));
}

// Damages random ranges. Inside the last group, recovery returns a prefix that has all earlier groups. Before it,
// recovery fails and leaves the file as it is.
TEST_F(RecoveryTest, FuzzesDamage) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ASSERT_TRUE(remove_recursively(directory_).ok());
    std::mt19937_64 random(seed);
    std::vector<Records> groups(2 + random() % 4);
    Records expected;
    for (Records& group : groups) {
      group.resize(1 + random() % 4);
      for (std::string& record : group) {
        record.resize(1 + random() % (1 << random() % 14));
        for (char& byte : record) byte = random() % 3 == 0 ? 0 : random();
        expected.push_back(record);
      }
    }
    const auto offsets = commit_groups(groups);
    const uint64_t tail_offset = offsets[groups.size() - 1];
    const bool is_in_tail = random() % 2 == 0;
    const uint64_t begin = is_in_tail ? tail_offset : 0;
    const uint64_t end = is_in_tail ? offsets.back() + 512 : tail_offset;
    const std::string original = read_file(path_).value();
    for (int count = 1 + random() % 3; count > 0; --count) {
      const uint64_t offset = begin + random() % (end - begin);
      std::string damage(std::min<uint64_t>(1 + random() % 4096, end - offset), '\0');
      if (random() % 2 == 0) std::generate(damage.begin(), damage.end(), std::ref(random));
      overwrite_bytes(path_, offset, damage);
    }
    const std::string damaged = read_file(path_).value();

    const absl::Status status = recover().status();
    if (is_in_tail || damaged == original) {
      ASSERT_EQ(status, absl::OkStatus());
      ASSERT_GE(records_.size(), expected.size() - groups.back().size());
    } else {
      ASSERT_TRUE(absl::IsDataLoss(status)) << status;
      ASSERT_TRUE(read_file(path_).value() == damaged);
    }
    ASSERT_LE(records_.size(), expected.size());
    ASSERT_TRUE(std::equal(records_.begin(), records_.end(), expected.begin()));
  }
}

}  // namespace
}  // namespace handoff
