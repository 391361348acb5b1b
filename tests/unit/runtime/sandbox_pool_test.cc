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
  ASSERT_TRUE(pool.acquire_sandbox(1, {}, path).ok());
  std::ofstream(path + "/stdout") << "first";
  std::ifstream reader(path + "/stdout");
  ASSERT_TRUE(pool.release_sandbox(1, path, true).ok());
  std::string next_path;
  ASSERT_TRUE(pool.acquire_sandbox(1, {}, next_path).ok());
  ASSERT_EQ(next_path, path);
  std::ofstream(path + "/stdout", std::ios::app) << "second";
  std::string text;
  reader >> text;
  EXPECT_EQ(text, "first");
  EXPECT_EQ(get_value(read_file(path + "/stdout")), "second");
}

}  // namespace
}  // namespace handoff::worker
