#include "store/input_linker.h"

#include <sys/mman.h>

#include <csignal>

#include "store/input_cache.h"
#include "store_fixture.h"

namespace handoff::worker {
namespace {

namespace fs = std::filesystem;
using enum InputLinks::Phase;
using enum InputLinker::Guard;
using Sandboxes = std::vector<SandboxId>;

class InputLinkerTest : public StoreTest {
 protected:
  void SetUp() override { std::signal(SIGIO, SIG_IGN); }

  // Links `file` as the file `sandbox` of the test's directory.
  bool link_file(const std::shared_ptr<SharedFile>& file, InputLinker::Guard guard, SandboxId sandbox,
                 InputLinks::Phase phase) {
    links_[sandbox].sandbox = sandbox;
    if (!linker_.link_file(file, get_input_path(sandbox), 0, guard, links_[sandbox])) return false;
    links_[sandbox].phase = phase;
    return true;
  }
  bool link_copy(SandboxId sandbox, InputLinks::Phase phase) { return link_file(copy_, kWatch, sandbox, phase); }
  bool link_replica(SandboxId sandbox, InputLinks::Phase phase) {
    return link_file(store_.find_replica(id_), kLease, sandbox, phase);
  }

  fs::path get_input_path(SandboxId sandbox) const { return directory_ / std::to_string(sandbox); }

  const std::string bytes_ = generate_bytes(1 << 20, 1);
  const ObjectId id_ = add_replica(1, bytes_);
  InputCache cache_{store_};
  const std::shared_ptr<SharedFile> copy_ = get_value(cache_.acquire_copy(id_, {bytes_.size()}))->entries[0].file;
  std::map<SandboxId, InputLinks> links_;
  Sandboxes invalidated_;
  std::vector<ObjectId> damaged_ids_;
  InputLinker linker_{store_,
                      1,
                      {[this](SandboxId sandbox) { invalidated_.push_back(sandbox); },
                       [this](const ObjectId& id) { damaged_ids_.push_back(id); }, [](const ObjectId&) {}}};
};

TEST_F(InputLinkerTest, WriteOfAnotherProgramInvalidatesSoleRunningUser) {
  ASSERT_TRUE(link_copy(1, kRunning) && link_copy(2, kNotStarted) && link_copy(3, kFinished));
  ASSERT_OK(write_file(copy_->path, "changed"));
  EXPECT_FALSE(link_copy(4, kNotStarted));
  linker_.finish_attempt(links_[1]);
  EXPECT_EQ(invalidated_, (Sandboxes{1, 2}));
  EXPECT_TRUE(copy_->is_damaged);
  EXPECT_TRUE(read_replica(id_) == bytes_);
}

TEST_F(InputLinkerTest, WriteInvalidatesAllRunningUsers) {
  ASSERT_TRUE(link_copy(1, kRunning) && link_copy(2, kCollecting));
  ASSERT_TRUE(open_file(get_input_path(1), O_RDONLY | O_TRUNC).ok());
  linker_.check_next_files();
  EXPECT_EQ(invalidated_, (Sandboxes{1, 2}));
  EXPECT_TRUE(store_.find_replica(id_)->has_conflict);
  EXPECT_TRUE(damaged_ids_.empty());
}

TEST_F(InputLinkerTest, WriteThroughMappingIsDetected) {
  ASSERT_TRUE(link_copy(1, kRunning) && link_copy(2, kRunning) && link_copy(3, kRunning));
  fs::remove(get_input_path(1));
  linker_.finish_attempt(links_[1]);
  EXPECT_TRUE(invalidated_.empty());

  const fs::file_time_type time = fs::last_write_time(get_input_path(3));
  void* const address =
      ::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, get_value(open_file(get_input_path(3), O_RDWR)).get(), 0);
  ++*static_cast<char*>(address);
  fs::last_write_time(get_input_path(3), time);
  linker_.check_links(links_[2]);
  ::munmap(address, 1);
  EXPECT_EQ(invalidated_, (Sandboxes{2, 3}));
}

TEST_F(InputLinkerTest, SoleUserBehindOverlayIsNotTheWriter) {
  links_[1].is_behind_overlay = true;
  ASSERT_TRUE(link_copy(1, kRunning));
  ASSERT_OK(write_all_at(get_value(open_file(get_input_path(1), O_WRONLY)).get(), "changed", 0));
  linker_.check_links(links_[1]);
  EXPECT_EQ(invalidated_, Sandboxes{1});
}

TEST_F(InputLinkerTest, ChangedModeInvalidatesUsersThatRunTogether) {
  ASSERT_TRUE(link_copy(1, kRunning) && link_copy(2, kRunning));
  fs::permissions(get_input_path(1), fs::perms::owner_all);
  linker_.finish_attempt(links_[2]);
  EXPECT_EQ(invalidated_, (Sandboxes{1, 2}));
}

TEST_F(InputLinkerTest, UnreadableModeOfReplicaInvalidatesUsersThatRunTogetherAndIsUndone) {
  ASSERT_TRUE(link_replica(1, kRunning) && link_replica(2, kRunning));
  fs::permissions(get_input_path(1), fs::perms::none);
  linker_.finish_attempt(links_[2]);
  linker_.finish_attempt(links_[1]);
  EXPECT_EQ(invalidated_, (Sandboxes{1, 2}));
  EXPECT_EQ(fs::status(get_replica_path(id_)).permissions(), fs::perms{kReplicaMode});
  EXPECT_TRUE(damaged_ids_.empty());
}

TEST_F(InputLinkerTest, SoleRunningUserKeepsItsModeUntilItFinishes) {
  ASSERT_TRUE(link_replica(1, kRunning) && link_replica(2, kNotStarted) && link_replica(3, kNotStarted));
  fs::permissions(get_input_path(1), fs::perms::owner_read);
  EXPECT_FALSE(link_replica(4, kNotStarted));
  linker_.start_attempt(links_[2]);
  linker_.finish_attempt(links_[2]);
  EXPECT_EQ(fs::status(get_input_path(1)).permissions(), fs::perms::owner_read);
  linker_.finish_attempt(links_[1]);
  EXPECT_EQ(fs::status(get_replica_path(id_)).permissions(), fs::perms{kReplicaMode});
  linker_.start_attempt(links_[3]);
  EXPECT_EQ(invalidated_, Sandboxes{2});
}

TEST_F(InputLinkerTest, WriterOfLeasedReplicaIsNotLetThrough) {
  ASSERT_TRUE(link_replica(1, kRunning) && link_replica(2, kNotStarted));
  ASSERT_FALSE(open_file(get_input_path(1), O_WRONLY | O_NONBLOCK).ok());
  linker_.handle_lease_breaks();
  EXPECT_EQ(invalidated_, (Sandboxes{1, 2}));
  EXPECT_FALSE(link_replica(3, kNotStarted));
  EXPECT_FALSE(open_file(get_input_path(1), O_WRONLY | O_NONBLOCK).ok());
  EXPECT_TRUE(read_replica(id_) == bytes_);
}

TEST_F(InputLinkerTest, TruncationOfLeasedReplicaInvalidatesItsSoleUser) {
  ASSERT_TRUE(link_replica(1, kRunning));
  ASSERT_TRUE(open_file(get_input_path(1), O_RDONLY | O_TRUNC).ok());
  linker_.check_links(links_[1]);
  EXPECT_EQ(invalidated_, Sandboxes{1});
  EXPECT_EQ(damaged_ids_, std::vector{id_});
}

TEST_F(InputLinkerTest, LeaseBeyondLimitIsRefused) {
  const std::shared_ptr<SharedFile> other = store_.find_replica(add_replica(2, "other"));
  ASSERT_TRUE(link_replica(1, kRunning));
  EXPECT_FALSE(link_file(other, kLease, 2, kRunning));
  EXPECT_FALSE(fs::exists(get_input_path(2)));
  linker_.release_links(links_[1]);
  EXPECT_TRUE(link_file(other, kLease, 2, kRunning));
}

}  // namespace
}  // namespace handoff::worker
