// Helpers for tests that use files and absl::Status.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <random>
#include <string>

#include "base/check.h"
#include "base/file.h"
#include "base/random.h"

#define ASSERT_OK(expression) ASSERT_EQ((expression), absl::OkStatus())
#define EXPECT_OK(expression) EXPECT_EQ((expression), absl::OkStatus())

namespace handoff {

// Aborts on an error.
template <typename Value>
Value get_value(absl::StatusOr<Value> result) {
  HANDOFF_CHECK(result.ok(), "{}", result.status().ToString());
  return *std::move(result);
}

// A new directory that is removed on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() { std::filesystem::create_directory(path_); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { EXPECT_OK(remove_recursively(path_)); }

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path operator/(const std::filesystem::path& name) const { return path_ / name; }

 private:
  const std::filesystem::path path_ =
      std::filesystem::temp_directory_path() / ("handoff-test-" + generate_random_hex(8));
};

inline std::string generate_bytes(size_t size_bytes, uint64_t seed) {
  std::string bytes(size_bytes, '\0');
  std::ranges::generate(bytes, std::minstd_rand(seed + 1));
  return bytes;
}

}  // namespace handoff
