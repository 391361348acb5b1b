#include <gmock/gmock.h>

#include "group/leader_log.h"

namespace handoff {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;
constexpr uint64_t kGibibyte = 1 << 30;

constexpr MemberSpace kAmple{kGibibyte};
constexpr MemberSpace kLow{3 * kMebibyte};
constexpr MemberSpace kFull{0};
constexpr MemberSpace kAway{};

TEST(FreeSpaceTest, OneFullDiskRefusesNothingWhileTwoMembersHaveRoom) {
  EXPECT_TRUE(check_free_space({kAmple, kFull, kAmple}, 100 * kMebibyte).ok());
  EXPECT_FALSE(check_free_space({kAmple, kLow, kLow}, 1).ok());
  EXPECT_TRUE(check_free_space({}, kGibibyte).ok());
}

TEST(FreeSpaceTest, RefusesAGraphThatWouldStopOneOfTheLastTwoMembers) {
  EXPECT_TRUE(check_free_space({kAmple, kLow, kAway}, kMebibyte).ok());
  EXPECT_THAT(check_free_space({kAmple, kLow, kAway}, kMebibyte + 1).ToString(),
              testing::HasSubstr("member 2 has free_bytes=3145728"));
}

TEST(FreeSpaceTest, MembersOnOneFileSystemShareItsFreeBytes) {
  constexpr MemberSpace kShared{1092 * kMebibyte, 1};
  constexpr MemberSpace kOther{1092 * kMebibyte, 2};
  EXPECT_TRUE(check_free_space({kShared, kShared, kShared}, 100 * kMebibyte).ok());
  EXPECT_FALSE(check_free_space({kShared, kShared, kShared}, 101 * kMebibyte).ok());
  EXPECT_TRUE(check_free_space({kShared, kOther, kShared}, 160 * kMebibyte).ok());
  EXPECT_FALSE(check_free_space({kShared, kOther, kShared}, 161 * kMebibyte).ok());
}

TEST(FreeSpaceTest, GraphsCountUntilTheyAreDurable) {
  LeaderLog log(kEmptyLogRevision + 1);
  log.set_free_space({kAmple, MemberSpace{5000}, kAway});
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
