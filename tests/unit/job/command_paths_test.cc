#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

#include "job/external_inputs.h"

namespace handoff {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;

TEST(CommandPathsTest, WordWithDelimitersGivesEachPossiblePath) {
  EXPECT_THAT(list_command_paths("cat /d/year=2026/ref"), ElementsAre("/d/year", "/d/year=2026/ref"));
  EXPECT_THAT(list_command_paths("cat /a,b:c"), ElementsAre("/a", "/a,b", "/a,b:c"));
  EXPECT_THAT(list_command_paths("x --in=/a,/b:/c"), ElementsAre("/a", "/b", "/c"));
  EXPECT_THAT(list_command_paths("x /a:$y /b,"), ElementsAre("/a", "/b", "/b,"));
}

TEST(CommandPathsTest, FindsPathThatIsRead) {
  for (const std::string& command :
       {"cat ${REF:-/ref}"s, "cat \"${REF-/ref}\""s, "cat ${REF:=/ref}"s, "echo 'ref -> /ref'; cat /ref"s,
        "grep -c '>' /ref"s, "grep \">\" '/ref'"s, "grep \\> /ref"s, "grep\0>\0/ref\0"s})
    EXPECT_THAT(list_command_paths(command), ElementsAre("/ref")) << command;
}

TEST(CommandPathsTest, OmitsWrittenAndComputedPaths) {
  for (const std::string& command :
       {"a > /log; cat /log"s, "a >>'/log'"s, "a 2> \"/y=1/log\""s, "tee\0/log\0"s, "a | tee -a /log"s, "cat ${d}/ref"s,
        "cat a-/ref"s, "cat /d/$x"s, "cat /d/{a,b}"s, "curl http://host/ref"s, "cat /dev/null"s})
    EXPECT_THAT(list_command_paths(command), ElementsAre()) << command;
}

TEST(CommandPathsTest, EndsPathAtEscapedQuoteOrLineContinuation) {
  for (const char* command :
       {R"-(python3 -c "open(\"/ref\")")-", R"-(sh -c "x \"open(\\\"/ref\\\")\"")-", "cat /ref\\\n  > out/x"})
    EXPECT_THAT(list_command_paths(command), ElementsAre("/ref")) << command;
  for (const char* command : {"cat /my\\ ref", "cat /re\\\nf", R"(sh -c "x > \"/log\"")"})
    EXPECT_THAT(list_command_paths(command), ElementsAre()) << command;
}

TEST(CommandPathsTest, ListsSharedMemoryButNoDevice) {
  EXPECT_THAT(list_command_paths("cat /dev/stdin /dev/shm/ref"), ElementsAre("/dev/shm/ref"));
}

}  // namespace
}  // namespace handoff
