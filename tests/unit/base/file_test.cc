#include <gmock/gmock.h>
#include <sys/stat.h>

#include "test_support.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

TEST(FileTest, ErrorKeepsPathAndErrorNumber) {
  const TemporaryDirectory directory;
  const absl::Status status = add_context(read_file(directory / "missing").status(), "load");
  EXPECT_TRUE(absl::IsNotFound(status));
  EXPECT_EQ(get_errno(status), ENOENT);
  EXPECT_EQ(get_message(status), "load: open " + (directory / "missing").string() + ": No such file or directory");
  EXPECT_TRUE(absl::IsResourceExhausted(make_errno_status(ENOSPC, "write")));
  EXPECT_TRUE(absl::IsResourceExhausted(make_errno_status(EDQUOT, "write")));
}

TEST(FileTest, ReadsPipeOfUnknownSize) {
  int descriptors[2];
  ASSERT_EQ(::pipe(descriptors), 0);
  const FileDescriptor reader(descriptors[0]);
  const std::string bytes = generate_bytes(8000, 1);
  ASSERT_OK(write_all(FileDescriptor(descriptors[1]).get(), bytes));
  EXPECT_EQ(get_value(read_file(fmt::format("/proc/self/fd/{}", reader.get()))), bytes);
}

TEST(FileTest, ReplaceSetsModeAndLeavesNoTemporaryFile) {
  const TemporaryDirectory directory;
  ASSERT_OK(write_file(directory / "file", "old contents"));
  ASSERT_OK(replace_file_durably(directory / "file", "new", 0600));
  EXPECT_EQ(get_value(read_file(directory / "file")), "new");
  EXPECT_EQ(fs::status(directory / "file").permissions(), fs::perms(0600));
  ASSERT_OK(make_directories(directory / "directory/child"));
  EXPECT_FALSE(replace_file_durably(directory / "directory", "new").ok());
  EXPECT_THAT(get_value(list_directory(directory.get_path())), testing::ElementsAre("directory", "file"));
}

TEST(FileTest, DirectoryLockIsExclusiveUntilClosed) {
  const TemporaryDirectory directory;
  FileDescriptor lock = get_value(lock_directory(directory.get_path()));
  EXPECT_TRUE(absl::IsFailedPrecondition(lock_directory(directory.get_path()).status()));
  lock.reset();
  EXPECT_OK(lock_directory(directory.get_path()).status());
}

TEST(RemoveTest, FollowsNoSymbolicLink) {
  const TemporaryDirectory directory;
  ASSERT_OK(make_directories(directory / "kept/child"));
  ASSERT_OK(make_directories(directory / "tree"));
  for (const char* name : {"tree/link", "link"}) fs::create_symlink(directory / "kept", directory / name);
  for (const char* name : {"tree", "link", "missing"}) EXPECT_OK(remove_recursively(directory / name));
  EXPECT_THAT(get_value(list_directory(directory.get_path())), testing::ElementsAre("kept"));
  EXPECT_TRUE(fs::exists(directory / "kept/child"));
}

TEST(RemoveTest, RemovesWideTreeAndTreeDeeperThanPathMax) {
  const TemporaryDirectory directory;
  ASSERT_OK(make_directories(directory / "tree"));
  for (int index = 0; index < 2000; ++index) ASSERT_OK(write_file(directory / "tree" / std::to_string(index), ""));
  FileDescriptor parent = get_value(open_file(directory / "tree", O_RDONLY));
  for (int depth = 0; depth < 1500; ++depth) {
    ASSERT_EQ(::mkdirat(parent.get(), "child", 0700), 0);
    parent.reset(::openat(parent.get(), "child", O_RDONLY));
  }
  parent.reset();
  EXPECT_OK(remove_recursively(directory / "tree"));
  EXPECT_FALSE(fs::exists(directory / "tree"));
}

// Permissions do not restrict root, so the child process gives that user up.
[[noreturn]] void remove_inaccessible_tree(const fs::path& root) {
  constexpr uid_t kNobody = 65534;
  HANDOFF_CHECK(::geteuid() != 0 || ::seteuid(kNobody) == 0, "seteuid failed with errno={}", errno);
  fs::create_directories(root / "read_only/unreadable/child");
  fs::permissions(root / "read_only/unreadable", fs::perms::none);
  fs::permissions(root / "read_only", fs::perms(0500));
  fs::permissions(root, fs::perms::none);
  std::_Exit(remove_recursively(root).ok() && !fs::exists(root) ? 0 : 1);
}

TEST(RemoveDeathTest, RemovesDirectoriesWithoutPermissions) {
  const TemporaryDirectory directory;
  fs::permissions(directory.get_path(), fs::perms::all);
  EXPECT_EXIT(remove_inaccessible_tree(directory / "tree"), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace handoff
