#include "store/input_linker.h"

#include <csignal>
#include <future>

#include "store_fixture.h"

namespace handoff::worker {
namespace {

namespace fs = std::filesystem;
using enum InputLinks::Phase;

class InputLinkerTest : public StoreTest {
 protected:
  void SetUp() override { std::signal(SIGIO, SIG_IGN); }

  // Links the replica as the file `sandbox` of the test's directory.
  void link_input(const ObjectId& id, SandboxId sandbox, InputLinks::Phase phase) {
    links_[sandbox].sandbox = sandbox;
    links_[sandbox].phase = phase;
    ASSERT_OK(linker_.link_input(id, get_input_path(sandbox), links_[sandbox], claim_disk_));
  }

  void overwrite_input(SandboxId sandbox) {
    auto write = std::async(std::launch::async, [&] { return write_file(get_input_path(sandbox), "changed"); });
    while (write.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) linker_.handle_lease_breaks();
    ASSERT_OK(write.get());
  }

  fs::path get_input_path(SandboxId sandbox) const { return directory_ / std::to_string(sandbox); }

  const std::string large_bytes_ = generate_bytes(1 << 20, 1);
  std::map<SandboxId, InputLinks> links_;
  std::vector<SandboxId> invalidated_;
  uint64_t free_bytes_ = UINT64_MAX;
  const DiskClaim claim_disk_ = [this](uint64_t size_bytes) {
    return size_bytes <= free_bytes_ ? absl::OkStatus() : make_errno_status(ENOSPC, "claim");
  };
  InputLinker linker_{store_, 1, [this](SandboxId sandbox) { invalidated_.push_back(sandbox); }, claim_disk_};
};

TEST_F(InputLinkerTest, SoleRunningUserKeepsInodeAndReplicaKeepsBytes) {
  const ObjectId id = add_replica(1, large_bytes_);
  link_input(id, 1, kRunning);
  link_input(id, 2, kNotStarted);
  link_input(id, 3, kFinished);
  EXPECT_EQ(fs::hard_link_count(get_replica_path(id)), 4);
  overwrite_input(1);
  EXPECT_EQ(invalidated_, std::vector<SandboxId>{2});
  EXPECT_TRUE(read_replica(id) == large_bytes_);
}

TEST_F(InputLinkerTest, WriteInvalidatesAllRunningUsers) {
  const ObjectId id = add_replica(1, large_bytes_);
  for (SandboxId sandbox : {1, 2}) link_input(id, sandbox, kRunning);
  overwrite_input(1);
  EXPECT_EQ(invalidated_, (std::vector<SandboxId>{1, 2}));
  link_input(id, 3, kRunning);
  EXPECT_TRUE(get_value(read_file(get_input_path(3))) == large_bytes_);
}

TEST_F(InputLinkerTest, CopiesSmallSharedInputAndInputsBeyondLeaseLimit) {
  const ObjectId small_id = add_replica(1, "small");
  const ObjectId large_id = add_replica(2, large_bytes_);
  link_input(small_id, 1, kRunning);
  link_input(small_id, 2, kRunning);
  link_input(large_id, 3, kRunning);
  for (SandboxId sandbox : {2, 3}) EXPECT_EQ(fs::hard_link_count(get_input_path(sandbox)), 1);
  for (SandboxId sandbox : {1, 2}) linker_.release_links(links_[sandbox]);
  link_input(large_id, 4, kRunning);
  EXPECT_EQ(fs::hard_link_count(get_input_path(4)), 2);
}

TEST_F(InputLinkerTest, UserThatLinksDuringPendingBreakIsInvalidated) {
  const ObjectId id = add_replica(1, large_bytes_);
  link_input(id, 1, kRunning);
  ASSERT_FALSE(open_file(get_input_path(1), O_WRONLY | O_NONBLOCK).ok());
  link_input(id, 2, kNotStarted);
  overwrite_input(1);
  EXPECT_EQ(invalidated_, std::vector<SandboxId>{2});
}

TEST_F(InputLinkerTest, VerificationEndsWithItsLease) {
  const ObjectId id = add_replica(1, large_bytes_);
  link_input(id, 1, kFinished);
  linker_.release_links(links_[1]);
  ASSERT_OK(write_file(get_replica_path(id), generate_bytes(large_bytes_.size(), 2)));
  EXPECT_TRUE(absl::IsDataLoss(linker_.link_input(id, get_input_path(2), links_[2], claim_disk_)));
}

TEST_F(InputLinkerTest, MakesNoCopyWithoutDiskSpace) {
  const ObjectId id = add_replica(1, "small");
  link_input(id, 1, kRunning);
  free_bytes_ = 4;
  EXPECT_EQ(get_errno(linker_.copy_input(id, get_input_path(2), claim_disk_)), ENOSPC);
  link_input(id, 2, kNotStarted);
  ASSERT_FALSE(open_file(get_input_path(1), O_WRONLY | O_NONBLOCK).ok());
  linker_.handle_lease_breaks();
  EXPECT_EQ(invalidated_, (std::vector<SandboxId>{1, 2}));
  EXPECT_EQ(fs::hard_link_count(get_replica_path(id)), 3);
}

TEST_F(InputLinkerTest, UnreadableModeInvalidatesOnlyUsersThatRunTogether) {
  const ObjectId id = add_replica(1, large_bytes_);
  link_input(id, 1, kRunning);
  fs::permissions(get_input_path(1), fs::perms::none);
  link_input(id, 2, kRunning);
  fs::permissions(get_input_path(1), fs::perms::owner_read);
  linker_.has_seen_writer(links_[1]);
  EXPECT_TRUE(invalidated_.empty());
  fs::permissions(get_input_path(1), fs::perms::none);
  linker_.has_seen_writer(links_[2]);
  EXPECT_EQ(invalidated_, (std::vector<SandboxId>{1, 2}));
  EXPECT_EQ(fs::status(get_replica_path(id)).permissions(), fs::perms{kReplicaMode});
}

TEST_F(InputLinkerTest, RejectsCorruptReplica) {
  const ObjectId id = add_replica(1, "bytes");
  ASSERT_OK(write_file(get_replica_path(id), "bytez"));
  EXPECT_TRUE(absl::IsDataLoss(linker_.link_input(id, get_input_path(1), links_[1], claim_disk_)));
  EXPECT_TRUE(absl::IsDataLoss(linker_.copy_input(id, get_input_path(2), claim_disk_)));
}

}  // namespace
}  // namespace handoff::worker
