#include "base/cancellation.h"

#include "base/archive.h"
#include "store/input_cache.h"
#include "store_fixture.h"

namespace handoff::worker {
namespace {

class CancellationTest : public StoreTest {
 protected:
  CancellationTest() { source_.request_stop(); }

  std::stop_source source_;
};

TEST_F(CancellationTest, CancelledOutputLeavesNoFileInStore) {
  get_value(store_.make_job_directory(1));
  ASSERT_OK(write_file(directory_ / "output", "bytes"));
  const CancellationScope cancellation(source_.get_token());
  for (const bool must_copy : {false, true}) {
    EXPECT_TRUE(absl::IsCancelled(store_.add_file({1, 1, 1}, directory_ / "output", must_copy).status()));
    EXPECT_EQ(list_job_files(), std::vector<std::string>());
  }
}

TEST_F(CancellationTest, CancelledStagingDoesNotDamageReplica) {
  const std::shared_ptr<SharedFile> file = store_.find_replica(add_replica(1, "bytes"));
  {
    const CancellationScope cancellation(source_.get_token());
    EXPECT_TRUE(absl::IsCancelled(copy_shared_file(*file, directory_ / "copy", 0)));
    EXPECT_TRUE(absl::IsCancelled(store_.get_verifier().verify_file(file, file->path).status()));
  }
  EXPECT_FALSE(file->is_damaged);
  EXPECT_OK(store_.get_verifier().verify_file(file, file->path).status());
}

TEST_F(CancellationTest, ArchivesAreNeitherPackedNorUnpacked) {
  ASSERT_OK(make_directories(directory_ / "tree"));
  ASSERT_OK(write_file(directory_ / "tree/file", "bytes"));
  const auto pack_tree = [&](const char* name) {
    return pack_directory(directory_ / "tree", get_value(open_file(directory_ / name, O_WRONLY | O_CREAT)).get());
  };
  ASSERT_OK(pack_tree("archive"));
  const CancellationScope cancellation(source_.get_token());
  EXPECT_TRUE(absl::IsCancelled(pack_tree("second")));
  const FileDescriptor archive = get_value(open_file(directory_ / "archive", O_RDONLY));
  EXPECT_TRUE(absl::IsCancelled(unpack_directory(archive.get(), directory_ / "target", 0).status()));
}

}  // namespace
}  // namespace handoff::worker
