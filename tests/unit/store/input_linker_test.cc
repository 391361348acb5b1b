#include "store/input_linker.h"

#include <sys/mman.h>

#include <csignal>
#include <future>
#include <regex>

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
    links_[sandbox].owns_process = [](pid_t process) { return process == ::getpid(); };
    ASSERT_TRUE(linker_.link_file(store_.find_replica(id), get_input_path(sandbox), 0, links_[sandbox]));
  }

  // Returns once the writer is blocked by the lease.
  std::future<absl::Status> start_write(SandboxId sandbox) const {
    const fs::path path = get_input_path(sandbox);
    struct stat status {};
    EXPECT_EQ(::stat(path.c_str(), &status), 0);
    auto write = std::async(std::launch::async, [path] { return write_file(path, "changed"); });
    const std::regex breaking_lease(fmt::format("BREAKING .* {} \\S+:{} ", ::getpid(), status.st_ino));
    for (std::string locks; !std::regex_search(locks, breaking_lease);) locks = get_value(read_file("/proc/locks"));
    return write;
  }

  void overwrite_input(SandboxId sandbox) { finish_write(start_write(sandbox)); }

  void finish_write(std::future<absl::Status> write) {
    while (write.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) linker_.handle_lease_breaks();
    ASSERT_OK(write.get());
  }

  fs::path get_input_path(SandboxId sandbox) const { return directory_ / std::to_string(sandbox); }

  const std::string bytes_ = generate_bytes(1 << 20, 1);
  std::map<SandboxId, InputLinks> links_;
  std::vector<SandboxId> invalidated_;
  std::vector<ObjectId> damaged_ids_;
  uint64_t free_bytes_ = UINT64_MAX;
  InputLinker linker_{store_,
                      1,
                      {[this](SandboxId sandbox) { invalidated_.push_back(sandbox); },
                       [this](const ObjectId& id) { damaged_ids_.push_back(id); },
                       [this](uint64_t size_bytes) {
                         return size_bytes <= free_bytes_ ? absl::OkStatus() : make_errno_status(ENOSPC, "claim");
                       }}};
};

TEST_F(InputLinkerTest, SoleRunningUserKeepsInodeAndReplicaKeepsBytes) {
  const ObjectId id = add_replica(1, bytes_);
  link_input(id, 1, kRunning);
  link_input(id, 2, kNotStarted);
  link_input(id, 3, kFinished);
  EXPECT_EQ(fs::hard_link_count(get_replica_path(id)), 4);
  overwrite_input(1);
  EXPECT_EQ(invalidated_, std::vector<SandboxId>{2});
  EXPECT_TRUE(read_replica(id) == bytes_);
}

TEST_F(InputLinkerTest, WriteOfAnotherProgramInvalidatesSoleRunningUser) {
  const ObjectId id = add_replica(1, bytes_);
  link_input(id, 1, kRunning);
  links_[1].owns_process = [](pid_t) { return false; };
  overwrite_input(1);
  EXPECT_EQ(invalidated_, std::vector<SandboxId>{1});
  EXPECT_TRUE(read_replica(id) == bytes_);
}

TEST_F(InputLinkerTest, SoleUserBehindOverlayIsNotTheWriter) {
  links_[1].is_behind_overlay = true;
  link_input(add_replica(1, bytes_), 1, kRunning);
  overwrite_input(1);
  EXPECT_EQ(invalidated_, std::vector<SandboxId>{1});
}

TEST_F(InputLinkerTest, WriteInvalidatesAllRunningUsers) {
  const ObjectId id = add_replica(1, bytes_);
  for (SandboxId sandbox : {1, 2}) link_input(id, sandbox, kRunning);
  overwrite_input(1);
  EXPECT_EQ(invalidated_, (std::vector<SandboxId>{1, 2}));
  link_input(id, 3, kRunning);
  EXPECT_TRUE(get_value(read_file(get_input_path(3))) == bytes_);
}

TEST_F(InputLinkerTest, TruncationWithoutLeaseBreakInvalidatesAllUsers) {
  const ObjectId id = add_replica(1, bytes_);
  link_input(id, 1, kRunning);
  link_input(id, 2, kCollecting);
  ASSERT_TRUE(open_file(get_input_path(1), O_RDONLY | O_TRUNC).ok());
  linker_.check_links(links_[2]);
  EXPECT_EQ(invalidated_, (std::vector<SandboxId>{1, 2}));
  EXPECT_EQ(damaged_ids_, std::vector{id});
}

TEST_F(InputLinkerTest, LinkBeyondLeaseLimitIsWatched) {
  link_input(add_replica(1, "leased"), 1, kRunning);
  const ObjectId id = add_replica(2, bytes_);
  for (SandboxId sandbox : {2, 3, 4}) link_input(id, sandbox, kRunning);
  EXPECT_EQ(fs::hard_link_count(get_replica_path(id)), 4);
  fs::remove(get_input_path(2));
  linker_.check_links(links_[2]);
  EXPECT_TRUE(invalidated_.empty());

  void* const address =
      ::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, get_value(open_file(get_input_path(4), O_RDWR)).get(), 0);
  ++*static_cast<char*>(address);
  linker_.check_links(links_[3]);
  ::munmap(address, 1);
  linker_.check_links(links_[4]);
  EXPECT_EQ(invalidated_, (std::vector<SandboxId>{3, 4}));
}

TEST_F(InputLinkerTest, UserThatLinksDuringPendingBreakIsInvalidated) {
  const ObjectId id = add_replica(1, bytes_);
  link_input(id, 1, kRunning);
  std::future<absl::Status> write = start_write(1);
  link_input(id, 2, kNotStarted);
  finish_write(std::move(write));
  EXPECT_EQ(invalidated_, std::vector<SandboxId>{2});
}

TEST_F(InputLinkerTest, MakesNoCopyWithoutDiskSpace) {
  const ObjectId id = add_replica(1, "small");
  link_input(id, 1, kRunning);
  free_bytes_ = 4;
  link_input(id, 2, kNotStarted);
  ASSERT_FALSE(open_file(get_input_path(1), O_WRONLY | O_NONBLOCK).ok());
  linker_.handle_lease_breaks();
  EXPECT_EQ(invalidated_, (std::vector<SandboxId>{1, 2}));
  EXPECT_EQ(fs::hard_link_count(get_replica_path(id)), 3);
}

TEST_F(InputLinkerTest, UnreadableModeInvalidatesOnlyUsersThatRunTogether) {
  const ObjectId id = add_replica(1, bytes_);
  link_input(id, 1, kRunning);
  fs::permissions(get_input_path(1), fs::perms::none);
  link_input(id, 2, kRunning);
  fs::permissions(get_input_path(1), fs::perms::owner_read);
  linker_.check_links(links_[1]);
  EXPECT_TRUE(invalidated_.empty());
  fs::permissions(get_input_path(1), fs::perms::none);
  linker_.check_links(links_[2]);
  EXPECT_EQ(invalidated_, (std::vector<SandboxId>{1, 2}));
  EXPECT_EQ(fs::status(get_replica_path(id)).permissions(), fs::perms{kReplicaMode});
}

}  // namespace
}  // namespace handoff::worker
