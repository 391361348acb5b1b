#include "storage/source_version.h"

#include <future>

#include "../base/test_support.h"
#include "base/file_time.h"
#include "storage/progress_timeout.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

class SourceVersionTest : public testing::Test {
 protected:
  SourceVersionTest() {
    fs::create_directories(source_ / "nested/empty");
    EXPECT_OK(write_file(source_ / "nested/file", "first"));
    fs::create_symlink("nested/file", source_ / "link");
  }

  const TemporaryDirectory directory_;
  const fs::path source_ = directory_ / "source";
  const std::shared_ptr<Storage> storage_ = make_storage();
};

TEST_F(SourceVersionTest, NoticesEachChangeBelowADirectory) {
  const std::function<void()> changes[] = {
      [&] { set_modification_time((source_ / "nested/file").c_str(), 5); },
      [&] { EXPECT_OK(write_file(source_ / "new", "")); },
      [&] { fs::rename(source_ / "new", source_ / "renamed"); },
      [&] { fs::remove(source_ / "link"); },
  };
  for (const auto& apply_change : changes) {
    const pb::VersionedSource source = get_value(read_source_version(*storage_, source_.native()));
    EXPECT_OK(check_source_version(*storage_, source));
    apply_change();
    EXPECT_TRUE(absl::IsFailedPrecondition(check_source_version(*storage_, source)));
    EXPECT_TRUE(absl::IsFailedPrecondition(download_source(*storage_, source, directory_ / "copy")));
  }
}

TEST_F(SourceVersionTest, VersionDoesNotDependOnTheInode) {
  const pb::VersionedSource source = get_value(read_source_version(*storage_, "file://" + source_.native() + "/"));
  EXPECT_EQ(source.size_bytes(), 10);
  ASSERT_OK(download_source(*storage_, source, directory_ / "copy"));
  EXPECT_EQ(get_value(read_file(directory_ / "copy/link")), "first");
  EXPECT_EQ(get_value(read_source_version(*storage_, (directory_ / "copy").native())).version(), source.version());
}

TEST_F(SourceVersionTest, ReportsEachLocationSeparately) {
  fs::create_directory_symlink(".", source_ / "cycle");
  const std::vector<std::string> locations = {source_ / "link", source_ / "missing", source_ / "missing/", source_};
  const auto sources = read_source_versions(*storage_, locations);
  EXPECT_EQ(get_value(sources[0]).size_bytes(), 5);
  EXPECT_TRUE(absl::IsNotFound(sources[1].status()));
  EXPECT_TRUE(absl::IsNotFound(sources[2].status()));
  EXPECT_TRUE(absl::IsInvalidArgument(sources[3].status()));
}

TEST(ProgressTimeoutTest, ReturnsWhileTheCallIsBlocked) {
  std::promise<void> release;
  EXPECT_TRUE(absl::IsDeadlineExceeded(
      run_with_progress_timeout(kMillisecond, [blocker = release.get_future().share()](const ProgressCallback&) {
        blocker.wait();
        return absl::OkStatus();
      })));
  release.set_value();
}

}  // namespace
}  // namespace handoff
