#include "runtime/sandbox_pool.h"

#include <gmock/gmock.h>

#include <fstream>

#include "../base/test_support.h"

namespace handoff::worker {
namespace {

TEST(SandboxPoolTest, OpenLogKeepsItsBytesWhenItsSandboxIsReused) {
  const TemporaryDirectory directory;
  std::filesystem::create_directory(directory / "jobs");
  ReplicaStore store(directory / "jobs");
  SandboxPool pool(store, 1);
  std::string path;
  ASSERT_TRUE(pool.acquire_sandbox(1, StagingMethod::kCopies, {}, path).ok());
  std::ofstream(path + "/stdout") << "first";
  std::ifstream reader(path + "/stdout");
  const FileDescriptor sandbox = get_value(open_file(path, O_PATH));
  ASSERT_TRUE(pool.release_sandbox(1, StagingMethod::kCopies, path, true).ok());
  std::string next_path;
  ASSERT_TRUE(pool.acquire_sandbox(1, StagingMethod::kCopies, {}, next_path).ok());
  ASSERT_NE(next_path, path);
  ASSERT_TRUE(std::filesystem::equivalent(next_path, get_descriptor_path(sandbox.get())));
  std::ofstream(next_path + "/stdout", std::ios::app) << "second";
  std::string text;
  reader >> text;
  EXPECT_EQ(text, "first");
  EXPECT_EQ(get_value(read_file(next_path + "/stdout")), "second");
}

TEST(SandboxPoolTest, RecyclesOnlyInputCopiesThatNothingElseReferences) {
  namespace fs = std::filesystem;
  const TemporaryDirectory directory;
  fs::create_directory(directory / "jobs");
  ReplicaStore store(directory / "jobs");
  SandboxPool pool(store, 1);
  const InputLayout layout = {{"linked", "x"}, {"open", "x"}, {"renamed", "x"}, {"unneeded", "x"}};
  std::string path;
  ASSERT_TRUE(pool.acquire_sandbox(1, StagingMethod::kCopies, layout, path).ok());
  fs::path inputs = path + "/work/in";
  for (const auto& [name, file_name] : layout)
    ASSERT_TRUE(write_file(inputs / name / file_name, name, kReplicaMode).ok());
  fs::create_hard_link(inputs / "linked/x", directory / "link");
  std::ifstream reader(inputs / "open/x");
  ASSERT_TRUE(pool.release_sandbox(1, StagingMethod::kCopies, path, /*may_reuse=*/true).ok());
  ASSERT_TRUE(pool.acquire_sandbox(1, StagingMethod::kCopies,
                                   {{"linked", "x"}, {"open", "x"}, {"new", "y"}, {"unneeded", ""}}, path)
                  .ok());
  inputs = path + "/work/in";

  std::vector<std::string> entries;
  for (const auto& entry : fs::recursive_directory_iterator(inputs)) entries.push_back(fs::relative(entry, inputs));
  EXPECT_THAT(entries, testing::UnorderedElementsAre("linked", "open", "new", "new/y", "unneeded"));
  EXPECT_EQ(get_value(read_file(inputs / "new/y")), "");
  EXPECT_EQ(get_value(read_file(directory / "link")), "linked");
  std::string text;
  reader >> text;
  EXPECT_EQ(text, "open");
}

}  // namespace
}  // namespace handoff::worker
