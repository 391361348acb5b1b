#include "base/checksum.h"

#include "test_support.h"

namespace handoff {
namespace {

TEST(ChecksumTest, EmptyInputHasTheXxh128Checksum) {
  EXPECT_EQ(format_checksum(Hasher().get_checksum()), "99aa06d3014798d86001c324468d497f");
}

// hash_bytes uses the baseline instruction set, so this also compares the two implementations.
TEST(ChecksumTest, StreamingMatchesOneShotForRandomSplits) {
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 300; ++iteration) {
    const std::string bytes = generate_bytes(random() % (1 << (iteration % 18)), iteration);
    Hasher hasher;
    for (size_t offset = 0, count = 0; offset < bytes.size(); offset += count) {
      count = random() % (2 << (random() % 14));
      hasher.add_bytes(std::string_view(bytes).substr(offset, count));
    }
    ASSERT_EQ(hasher.get_checksum(), hash_bytes(bytes)) << "iteration=" << iteration;
  }
}

TEST(ChecksumTest, CopiesAndHashesFiles) {
  const TemporaryDirectory directory;
  for (const size_t size_bytes : {0, 131072, 1'000'000}) {
    const std::string bytes = generate_bytes(size_bytes, 1);
    const FileDigest expected{size_bytes, hash_bytes(bytes)};
    ASSERT_OK(write_file(directory / "source", bytes));
    const FileDescriptor source = get_value(open_file(directory / "source", O_RDONLY));
    const FileDescriptor target = get_value(open_file(directory / "target", O_WRONLY | O_CREAT | O_TRUNC));
    EXPECT_EQ(get_value(copy_and_hash_file(source.get(), target.get())), expected);
    EXPECT_EQ(get_value(hash_file(directory / "target")), expected);
  }
}

}  // namespace
}  // namespace handoff
