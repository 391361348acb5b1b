#include "protocol/environment.h"

#include <gtest/gtest.h>

namespace handoff {
namespace {

// Each assignment is the environment of one worker.
EnvironmentDigests merge_workers(const std::vector<std::string_view>& assignments) {
  EnvironmentDigests merged;
  for (const std::string_view assignment : assignments)
    merged.add_workers(EnvironmentDigests::hash_assignments({assignment}));
  return EnvironmentDigests::parse_text(merged.format_text());
}

TEST(EnvironmentDigestsTest, ListsValuesThatNoPresentWorkerHas) {
  struct TestCase {
    std::vector<std::string_view> earlier;
    std::vector<std::string_view> present;
    std::set<std::string> expected_names;
  };
  const TestCase test_cases[] = {
      {{}, {"A=1"}, {}},
      {{"A=1"}, {}, {}},
      {{""}, {"A="}, {"A"}},
      {{"WINDOW=4"}, {"MIN_PID=90"}, {"MIN_PID", "WINDOW"}},
      {{"ENVIRONMENT=BATCH"}, {"BASH_FUNC_align%%=() { bwa; }"}, {"BASH_FUNC_align%%"}},
      {{"A=1"}, {"B=1"}, {"A", "B"}},
      {{"A=1"}, {"A=1", "A=2", "B=1"}, {}},
      {{"A=1", "A=2"}, {"A=2"}, {"A"}},
      {{"", "A=1"}, {"A=1"}, {"A"}},
      {{"A=1", ""}, {"A=2", ""}, {"A"}},
      {{"NODE=1", "NODE=2"}, {"NODE=3", "NODE=4"}, {}},
      {{"A\t\xff=1"}, {"A\t\xff=2"}, {"A??"}},
  };
  for (const auto& [earlier, present, expected_names] : test_cases) {
    EXPECT_EQ(merge_workers(earlier).list_changes(merge_workers(present), {}), expected_names)
        << testing::PrintToString(std::pair(earlier, present));
  }
}

}  // namespace
}  // namespace handoff
