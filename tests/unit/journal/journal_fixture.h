#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "base/file.h"
#include "base/random.h"
#include "journal/journal_directory.h"

namespace handoff {

using Records = std::vector<std::string>;

class JournalFixture : public testing::Test {
 protected:
  void TearDown() override { EXPECT_TRUE(remove_recursively(directory_).ok()); }

  // Fills snapshot_, snapshot_position_ and records_.
  absl::StatusOr<Segment> recover() {
    snapshot_.clear();
    snapshot_position_ = 0;
    records_.clear();
    return recover_journal(directory_, {.restore_snapshot =
                                            [this](std::string_view snapshot, uint64_t position) {
                                              snapshot_ = snapshot;
                                              snapshot_position_ = position;
                                              return absl::OkStatus();
                                            },
                                        .replay_record =
                                            [this](std::string_view payload) {
                                              records_.emplace_back(payload);
                                              return absl::OkStatus();
                                            }});
  }

  Records recover_records() {
    EXPECT_EQ(recover().status(), absl::OkStatus());
    return records_;
  }

  std::string get_recovery_error() { return std::string(recover().status().message()); }

  std::vector<std::string> list_files() const { return list_directory(directory_).value(); }

  static void overwrite_bytes(const std::filesystem::path& path, uint64_t offset, std::string_view bytes) {
    ASSERT_TRUE(write_all_at(open_file(path, O_WRONLY).value().get(), bytes, offset).ok());
  }

  static void flip_bit(const std::filesystem::path& path, uint64_t offset, int bit = 0) {
    overwrite_bytes(path, offset, std::string(1, read_file(path).value().at(offset) ^ (1 << bit)));
  }

  const std::filesystem::path directory_ = testing::TempDir() + "journal-test-" + generate_random_hex(8);
  std::string snapshot_;
  uint64_t snapshot_position_ = 0;
  Records records_;
};

}  // namespace handoff
