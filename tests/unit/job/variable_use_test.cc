#include "job/variable_use.h"

#include <gtest/gtest.h>

#include <string>

namespace handoff {
namespace {

using namespace std::string_literals;

VariableUse find_use(const std::string& script) { return find_variable_use("bash\0-c\0"s + script + '\0', "lane"); }

TEST(VariableUseTest, AssignmentThatDoesNotReachExpansionLeavesUse) {
  for (const std::string line :
       {"mkdir work  # The read group names the lane", "read x  # lane", "true # don't; lane=1",
        "awk -v lane=1 'BEGIN {}'", "lane=1 true", "lane='a b' other=2 true", "(lane=1; true)", "x=$(lane=1; true)",
        "sh -c 'lane=1; true'", "echo \"a; lane=1\"", "echo 'a\nlane=1'", "tool read lane", "read x < lane",
        "cat <<EOF\nit's\nlane=1\nEOF", "cat <<-'EOF'\nlane=1\n\tEOF", "echo wait for lane", "x=`lane=1`"}) {
    EXPECT_EQ(find_use(line + "\necho ${lane:-0}"), VariableUse::kWithDefault) << line;
    EXPECT_EQ(find_use(line + "\necho \"$lane\""), VariableUse::kRequired) << line;
  }
  for (const std::string script : {"lane=1 echo $lane", "awk -v lane=1 '{}' \"$lane\"", "sh -c \"lane=1; echo $lane\""})
    EXPECT_EQ(find_use(script), VariableUse::kRequired) << script;
}

TEST(VariableUseTest, AssignmentThatReachesExpansionIsNoUse) {
  for (const std::string line :
       {"lane=1", "lane='a b'  # It's a comment.", "lane=1 other=2", "lane=$(echo a b)", "lane=${x:-a b}", "lane=(a b)",
        "lane=\"a b\"; true", "export lane=1", "IFS=, read -r x lane < f", "printf -v lane x", "{ lane=1; }",
        "for ((lane = 0; lane < 2; ++lane)); do true; done", "cat <<EOF\nit's (\nEOF\nlane=1", "echo '' \\'; lane=1",
        "case x in *) lane=1 ;; esac", "x=$((1 << 2))\nlane=1", "cat <<< x\nlane=1", "echo ${#x} $#; lane=1"}) {
    EXPECT_EQ(find_use(line + "\necho ${lane:-0} \"$(echo $lane)\""), VariableUse::kNone) << line;
  }
  for (const std::string script :
       {"awk -v lane=1 '{ x; print $lane }'", "awk -v lane=1 \"{ print \\$lane }\"", "lane=1 sh -c 'echo $lane'",
        "sh -c 'lane=\"a b\"; echo $lane'", "sh -c \"lane=1; echo \\$lane\"", "(lane=1; echo $lane)", "lane=1 x=$lane",
        "ls | while read lane; do echo $lane; done", "sh <<'EOF'\nlane=1\necho $lane\nEOF"}) {
    EXPECT_EQ(find_use(script), VariableUse::kNone) << script;
  }
  EXPECT_EQ(find_variable_use("awk\0-v\0lane=1\0{ print $lane }\0"s, "lane"), VariableUse::kNone);
}

TEST(VariableUseTest, LookupWithoutDollarSignIsUse) {
  for (const std::string script :
       {R"(awk 'BEGIN { print ENVIRON["lane"] }')", R"(awk "BEGIN { print ENVIRON[\"lane\"] }")",
        R"(awk '"lane" in ENVIRON')", R"x(python3 -c "os.getenv('lane', 1)")x",
        "python3 <<E\nos.environ.get( 'lane')\nE", "perl -e 'print $ENV{lane}'", R"(Rscript -e 'Sys.getenv("lane")')",
        "node -e 'process.env[`lane`]'", "jq -n env.lane", "printenv lane", "[[ -v lane ]]", "test ! -v lane",
        "echo $((2 * lane))", "lane=1 true; printenv lane", "env lane=1 true; printenv lane",
        "env LC_ALL=C tool lane=all\necho ${lane:-none}", "env lane=1 echo $((lane))"}) {
    EXPECT_EQ(find_use(script), VariableUse::kWithDefault) << script;
  }
  for (const std::string script :
       {R"(python3 -c 'table["lane"] = os.environ["sample"]')", "grep -v lane", "cat conda-env.lane",
        "export lane=1; printenv lane", "lane=1 perl -e 'print $ENV{lane}'", R"x(lane=1 python3 -c "getenv('lane')")x",
        "lane=1; echo $((lane + 1))", "pytest -v lane", "/usr/bin/env lane=7 printenv lane",
        "timeout 9 env -u TZ lane=7 printenv lane", "let lane=7; echo $((lane * 2))",
        "env lane=1 perl -e 'print $ENV{lane}'", "echo $((1 + 1)) lane", "echo $(( $(grep -c lane f) + 1 ))"}) {
    EXPECT_EQ(find_use(script), VariableUse::kNone) << script;
  }
}

TEST(VariableUseTest, RecognizesAssignmentInCompoundCommands) {
  for (const std::string script :
       {"while IFS=' ' read -r lane x; do echo $lane; done", "while IFS=';' read -r lane; do echo $lane; done",
        "IFS=\"|\" read -r lane; echo $lane", "IFS=$' \\t' read lane; echo $lane", "builtin read lane; echo $lane",
        "time for lane in 1; do echo $lane; done", "function f { for lane in 1; do echo $lane; done; }",
        "(for lane in 1; do case $lane in 1) echo $lane;; esac; done)", "sh -c 'lane=1; echo '\"$x\"' $lane'",
        "cat <<END-OF-NOTE\ntext\nEND-OF-NOTE\nlane=1; echo $lane", "awk '{ for (lane=1; ; ) print $lane }'",
        "time while read -r lane; do echo $lane; done <<< 1"}) {
    EXPECT_EQ(find_use(script), VariableUse::kNone) << script;
  }
  for (const std::string script :
       {"(lane=1; case x in x) true;; esac); echo $lane", "(lane=1; echo in case x); echo $lane",
        "sh -c 'lane=1; echo '\"$lane\"", "sh -c 'lane=1'; sh -c 'echo $lane'", "IFS=' ' tool read lane; echo $lane",
        "awk '{ for (lane=1; ; ) x }'; echo $lane", "cat <<A-B\nA\nlane=1\nA-B\necho $lane"}) {
    EXPECT_EQ(find_use(script), VariableUse::kRequired) << script;
  }
}

}  // namespace
}  // namespace handoff
