#include "runtime/disk_meter.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <linux/capability.h>
#include <sys/syscall.h>

#include <fstream>
#include <random>

#include "../base/test_support.h"

namespace handoff::worker {
namespace {

namespace fs = std::filesystem;

class DiskMeterTest : public testing::Test {
 protected:
  void create_empty_files(const std::string& prefix, int file_count) {
    for (int index = 0; index < file_count; ++index) append_bytes(fmt::format("{}{}", prefix, index), 0);
  }

  void append_bytes(const fs::path& path, size_t size_bytes) {
    std::ofstream(root_ / path, std::ios::app) << std::string(size_bytes, 'x');
  }

  uint64_t measure_without_backlog() {
    do {
      meter_.update_sizes();
    } while (meter_.has_backlog());
    return meter_.get_total_bytes();
  }

  uint64_t sum_file_sizes() const {
    uint64_t total_bytes = 0;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root_)) {
      if (entry.is_regular_file()) total_bytes += entry.file_size();
    }
    return total_bytes;
  }

  // Many operations fail, as for a missing parent.
  void apply_random_change(std::mt19937& random) {
    const auto draw_path = [&] {
      fs::path path = root_;
      for (size_t depth = 1 + random() % 3; depth > 0; --depth) path /= std::to_string(random() % 3);
      return path;
    };
    const fs::path path = draw_path();
    std::error_code error;
    switch (random() % 8) {
      case 0:
        fs::remove_all(path, error);
        break;
      case 1:
      case 2:
        fs::create_directories(path, error);
        break;
      case 3:
      case 4:
        fs::rename(path, draw_path(), error);
        break;
      default:
        append_bytes(path, random() % 1000);
    }
  }

  // Exits with the number of directory modes that hide a file. Permissions do not restrict root, so it drops its
  // capabilities.
  [[noreturn]] void measure_unreadable_directories(int file_count) {
    __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
    __user_cap_data_struct capabilities[_LINUX_CAPABILITY_U32S_3] = {};
    if (::syscall(SYS_capset, &header, capabilities) != 0) std::abort();
    create_empty_files("empty", file_count);
    int hidden_count = 0;
    for (const int mode : {0, 0300, 0600}) {
      const uint64_t expected_bytes = measure_without_backlog() + 100;
      const fs::path directory = root_ / fmt::format("{}-{}", file_count, mode);
      fs::create_directories(directory / "child");
      measure_without_backlog();
      append_bytes(directory / "child/file", 100);
      fs::permissions(directory, fs::perms(mode));
      hidden_count += measure_without_backlog() != expected_bytes;
    }
    std::_Exit(hidden_count);
  }

  TemporaryDirectory directory_;
  const fs::path root_ = (directory_ / "name").parent_path();
  DiskMeter meter_{root_, "excluded", [](const struct stat&) { return std::nullopt; }};
};

using DiskMeterDeathTest = DiskMeterTest;

TEST_F(DiskMeterDeathTest, CountsFilesInUnreadableDirectories) {
  EXPECT_EXIT(measure_unreadable_directories(0), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(measure_unreadable_directories(1000), testing::ExitedWithCode(0), "");
}

TEST_F(DiskMeterTest, AgreesWithAWalkAfterRandomChanges) {
  for (const int file_count : {0, 1000}) {
    create_empty_files("empty", file_count);
    for (int seed = 0; seed < 100; ++seed) {
      std::mt19937 random(seed);
      for (int index = 0; index < 30; ++index) apply_random_change(random);
      ASSERT_EQ(measure_without_backlog(), sum_file_sizes()) << "file_count=" << file_count << " seed=" << seed;
    }
    EXPECT_EQ(meter_.is_large(), file_count > 0);
  }
}

TEST_F(DiskMeterTest, BacklogDoesNotHideTheLatestFiles) {
  create_empty_files("old", 1000);
  EXPECT_EQ(measure_without_backlog(), 0);
  create_empty_files("new", 3000);
  append_bytes("large", 100);
  fs::create_directories(root_ / "a/b");
  append_bytes("a/b/large", 20);
  meter_.update_sizes();
  EXPECT_TRUE(meter_.has_backlog());
  EXPECT_EQ(meter_.get_total_bytes(), 120);
}

}  // namespace
}  // namespace handoff::worker
