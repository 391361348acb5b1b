#include <gmock/gmock.h>

#include "group/leader_log.h"

namespace handoff {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;
constexpr uint64_t kGibibyte = 1 << 30;

TEST(FreeSpaceTest, OneNearlyFullDiskRefusesOnlyAGraphThatWouldFillIt) {
  EXPECT_TRUE(check_free_space({kGibibyte, 3 * kMebibyte, kGibibyte}, kMebibyte).ok());
  EXPECT_THAT(check_free_space({kGibibyte, 3 * kMebibyte, kGibibyte}, kMebibyte + 1).ToString(),
              testing::HasSubstr("member 2 has free_bytes=3145728"));
  EXPECT_FALSE(check_free_space({kGibibyte, 3 * kMebibyte, 3 * kMebibyte}, 1).ok());
  EXPECT_TRUE(check_free_space({}, kGibibyte).ok());
}

TEST(FreeSpaceTest, GraphsCountUntilTheyAreDurable) {
  LeaderLog log(kEmptyLogRevision + 1);
  log.set_free_space({kGibibyte, 5000, kGibibyte});
  std::vector<absl::StatusCode> codes;
  const auto add_graph = [&](char digit) {
    log.add_graph(std::string(32, digit), std::make_shared<const std::string>(1000, 'x'),
                  [&](const absl::Status& status) { codes.push_back(status.code()); });
  };
  const auto replicate_entry = [&] {
    ASSERT_TRUE(log.take_entry(0));
    log.handle_commit();
    log.handle_sync(log.get_last_revision(), 0);
  };
  add_graph('a');
  add_graph('b');
  add_graph('a');  // A repeated submit needs no space.
  replicate_entry();
  add_graph('b');
  replicate_entry();
  using enum absl::StatusCode;
  EXPECT_THAT(codes, testing::ElementsAre(kResourceExhausted, kOk, kOk, kOk));
}

}  // namespace
}  // namespace handoff
