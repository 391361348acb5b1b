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
      {{"ENVIRONMENT=BATCH"}, {"BASH_FUNC_align%%=() { bwa; }"}, {"BASH_FUNC_align%%", "ENVIRONMENT"}},
      {{"A=1"}, {"B=1"}, {"A", "B"}},
      {{"A=1"}, {"A=1", "A=2", "B=1"}, {}},
      {{"A=1", "A=2"}, {"A=2"}, {"A"}},
      {{"", "A=1"}, {"A=1"}, {"A"}},
      {{"A=1", ""}, {"A=2", ""}, {"A"}},
      {{"NODE=1", "NODE=2"}, {"NODE=3", "NODE=4"}, {}},
      {{"A\t\xff=1"}, {"A\t\xff=2"}, {"A??"}},
  };
  for (const auto& [earlier, present, expected_names] : test_cases) {
    EXPECT_EQ(merge_workers(earlier).list_changes(merge_workers(present)), expected_names)
        << testing::PrintToString(std::pair(earlier, present));
  }
}

TEST(EnvironmentDigestsTest, ComparesSearchPathsUnlessRecordLacksThem) {
  const EnvironmentDigests present = EnvironmentDigests::hash_assignments({"PATH=/a", "LD_LIBRARY_PATH=/b"});
  EXPECT_EQ(EnvironmentDigests::hash_assignments({"PATH=/c"}).list_changes(present),
            std::set<std::string>({"LD_LIBRARY_PATH", "PATH"}));
  EnvironmentDigests earlier = EnvironmentDigests::parse_text("+");
  EXPECT_TRUE(earlier.list_changes(present).empty());
  earlier.add_workers(present);
  EXPECT_TRUE(earlier.list_changes(present).empty());
}

TEST(EnvironmentDigestsTest, InstallationThatRelease030ExemptedIsFoundInUnresolvedPath) {
  // /proc/self/root is a symbolic link to /.
  const EnvironmentDigests present = EnvironmentDigests::hash_assignments(
      {"TOOL_HOME=/proc/self/root/usr", "OTHER_HOME=/usr", "PATH=/proc/self/root/usr/bin"},
      /*resolves_search_paths=*/true);
  EXPECT_EQ(EnvironmentDigests::parse_text("-").list_changes(present), std::set<std::string>({"OTHER_HOME"}));
  EXPECT_FALSE(EnvironmentDigests::hash_assignments({"PATH=/usr/bin"}).list_changes(present).contains("PATH"));
}

TEST(EnvironmentDigestsTest, ComparesRecordOfRelease030OnlyInVariablesThatItCovered) {
  const EnvironmentDigests present = EnvironmentDigests::parse_text(
      EnvironmentDigests::hash_assignments({"STY=1", "WINDOW=5", "PYTHONPATH=/a", "PATH=/opt/x/bin", "X_HOME=/opt/x",
                                            "SLURM_JOB_ID=1234", "SCRATCH=/s/1234", "ENVIRONMENT=BATCH", "REF=hg38"})
          .format_text());
  using Names = std::set<std::string>;
  EnvironmentDigests earlier = EnvironmentDigests::parse_text("-");
  EXPECT_EQ(earlier.list_changes(present), Names({"REF"}));
  EXPECT_EQ(present.list_changes(earlier), Names({"REF"}));
  EXPECT_EQ(EnvironmentDigests::parse_text("WINDOW=1").list_changes(present), Names({"REF", "WINDOW"}));
  // A job that continues after the upgrade has workers of both releases.
  earlier.add_workers(present);
  EXPECT_EQ(EnvironmentDigests::parse_text(earlier.format_text()).list_changes(present), Names({"REF"}));
}

TEST(EnvironmentDigestsTest, DigestOfAProxyOmitsItsCredentials) {
  const auto hash_variable = [](std::string_view assignment) {
    return EnvironmentDigests::hash_assignments({assignment}).format_text();
  };
  EXPECT_EQ(hash_variable("HTTPS_PROXY=http://user:p@ss@host:1"), hash_variable("HTTPS_PROXY=http://host:1"));
  EXPECT_EQ(hash_variable("https_proxy=user:pass@host"), hash_variable("https_proxy=host"));
  EXPECT_NE(hash_variable("HTTPS_PROXY=user:pass@host"), hash_variable("HTTPS_PROXY=user:pass@other"));
  EXPECT_NE(hash_variable("IMAGE=a@digest"), hash_variable("IMAGE=b@digest"));
}

}  // namespace
}  // namespace handoff
