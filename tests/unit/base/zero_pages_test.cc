#include "base/zero_pages.h"

#include <gtest/gtest.h>

namespace handoff {
namespace {

constexpr size_t kBlockBytes = ZeroPageReleaser::kBlockBytes;

size_t release_all_blocks(ZeroPageReleaser& releaser, std::span<std::byte> table) {
  size_t released_bytes = 0;
  for (size_t count = 0; count <= table.size() / kBlockBytes; ++count)
    released_bytes += releaser.release_next_blocks(table);
  return released_bytes;
}

TEST(ZeroPagesTest, ReleasesSparseBlocksAndKeepsEveryByte) {
  std::vector<std::byte> table(8 * kBlockBytes, std::byte{1});
  ZeroPageReleaser releaser;
  EXPECT_EQ(release_all_blocks(releaser, table), 0);

  // The non-zero bytes are at many offsets within their pages.
  for (size_t index = 0; index < table.size(); ++index) table[index] = std::byte{index % 1'048'319 == 0};
  const std::vector<std::byte> expected = table;
  EXPECT_GT(release_all_blocks(releaser, table), 6 * kBlockBytes);
  EXPECT_TRUE(table == expected);
  EXPECT_EQ(release_all_blocks(releaser, table), 0);
}

TEST(ZeroPagesTest, LeavesSmallTableAlone) {
  std::vector<std::byte> table(kBlockBytes - 1);
  EXPECT_EQ(ZeroPageReleaser().release_next_blocks(table), 0);
  EXPECT_EQ(ZeroPageReleaser().release_next_blocks({}), 0);
}

}  // namespace
}  // namespace handoff
