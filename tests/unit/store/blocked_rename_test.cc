// The calls that the event loop makes do not wait for a rename. The linker routes rename through this file.
#include <future>
#include <thread>

#include "store_fixture.h"

namespace handoff::worker {
namespace {

thread_local std::function<void()> on_rename;

class BlockedRenameTest : public StoreTest {
 protected:
  // Runs `work` on another thread, and returns once its first rename is blocked.
  void block_rename_in(const std::function<void()>& work) {
    thread_ = std::jthread([this, work] {
      on_rename = [this] {
        blocked_.set_value();
        // A caller that waits for the rename fails the test after this timeout.
        EXPECT_EQ(released_.get_future().wait_for(std::chrono::seconds(30)), std::future_status::ready);
      };
      work();
    });
    blocked_.get_future().wait();
  }

  void release_rename() {
    released_.set_value();
    thread_.join();
  }

  template <typename Result>
  static void expect_pending(const std::future<Result>& call) {
    EXPECT_EQ(call.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  }

  std::promise<void> blocked_, released_;
  std::jthread thread_;
};

TEST_F(BlockedRenameTest, RemovalOfUnknownJobTakesNoCompleteReplicaWithIt) {
  ASSERT_OK(make_directories(directory_ / "jobs/1"));
  block_rename_in([&] { store_.scan_disk([](const std::string&) { return false; }); });
  const ObjectId id{1, 1, 1};
  EXPECT_OK(write_file(store_.begin_download(id, {1, hash_bytes("x")}), "x"));
  auto download = std::async(std::launch::async, [&] { return store_.finish_download(id).ok(); });
  auto creation = std::async(std::launch::async, [&] { return store_.make_job_directory(1).ok(); });
  expect_pending(download);
  expect_pending(creation);
  release_rename();
  EXPECT_FALSE(download.get());
  EXPECT_EQ(store_.find_replica(id), nullptr);
  EXPECT_TRUE(creation.get());
  EXPECT_TRUE(std::filesystem::is_directory(directory_ / "jobs/1"));
}

}  // namespace
}  // namespace handoff::worker

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker chooses these names.
extern "C" {

int __real_rename(const char* source, const char* target);

int __wrap_rename(const char* source, const char* target) {
  if (const auto callback = std::exchange(handoff::worker::on_rename, nullptr)) callback();
  return __real_rename(source, target);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
