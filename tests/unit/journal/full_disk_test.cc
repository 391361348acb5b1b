#include <sys/resource.h>

#include <csignal>

#include "journal_fixture.h"

namespace handoff {
namespace {

using FullDiskTest = JournalFixture;

TEST_F(FullDiskTest, CutsTornTailWhoseCopyDoesNotFit) {
  constexpr size_t kTailBytes = 4 << 20;
  std::filesystem::path path;
  uint64_t end_offset = 0;
  {
    Segment segment = recover().value();
    ASSERT_TRUE(segment.commit_marked_group(Records{"a"}).ok());
    path = segment.get_path();
    end_offset = segment.get_end_offset();
  }
  overwrite_bytes(path, end_offset, std::string(kTailBytes, 'x'));
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit original;
  getrlimit(RLIMIT_FSIZE, &original);
  const rlimit reduced{.rlim_cur = kTailBytes / 2, .rlim_max = original.rlim_max};
  setrlimit(RLIMIT_FSIZE, &reduced);
  const absl::Status status = recover().status();
  setrlimit(RLIMIT_FSIZE, &original);
  EXPECT_EQ(status, absl::OkStatus());
  EXPECT_THAT(records_, testing::ElementsAre("a"));
  EXPECT_EQ(std::filesystem::file_size(path), end_offset);
  EXPECT_THAT(list_files(), testing::ElementsAre(path.filename().string(), "synced-position"));
}

}  // namespace
}  // namespace handoff
