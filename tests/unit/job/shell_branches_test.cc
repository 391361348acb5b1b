#include <gtest/gtest.h>

#include <string>

#include "job/variable_use.h"

namespace handoff {
namespace {

using namespace std::string_literals;

VariableUse find_use(const std::string& script) { return find_variable_use("bash\0-c\0"s + script + '\0', "lane"); }

TEST(ShellBranchesTest, AssignmentThatMayNotRunLeavesUse) {
  const auto find_strict_use = [](const std::string& script) {
    return find_variable_use("bash\0-euo\0pipefail\0-c\0"s + script + '\0', "lane");
  };
  for (const std::string line : {"if false; then lane=1; fi",
                                 "if a\nthen\n  lane=1\nelif b; then\n  lane=2\nfi",
                                 "if a; then b; else lane=1; fi",
                                 "if a; then b; elif read lane; then c; else d; fi",
                                 "if a; then if b; then lane=1; fi; else lane=2; fi",
                                 "f() { lane=1; }",
                                 "function f {\n lane=1\n}",
                                 "f ()\n{\n local lane=1\n}",
                                 "echo 1 | read lane",
                                 "echo 1 |\n read lane",
                                 "read lane | cat",
                                 "ls | while read lane; do a; done",
                                 "{ lane=1; } | cat",
                                 "a |& read lane",
                                 "a && lane=1",
                                 "a ||\n lane=1",
                                 "a && # Comment.\n\n lane=1",
                                 "if a; then lane=1; else echo $(b) exit code; fi",
                                 "case x in x) lane=1 ;; *) echo $(b) `c` exit ;; esac",
                                 "a && { b; lane=1; }",
                                 "lane=1 &",
                                 "{ lane=1; } &",
                                 "case x in x) lane=1 ;; esac",
                                 "case x in x) a ;; *) lane=1 ;; esac",
                                 "case x in x*) lane=1 ;; esac",
                                 "case x in\n x) lane=1;;\n *) a\nesac",
                                 "while a; do lane=1; done",
                                 "for x in $y; do lane=1; done"}) {
    EXPECT_EQ(find_strict_use(line + "\necho ${lane:-0}"), VariableUse::kWithDefault) << line;
    EXPECT_EQ(find_use(line + "\necho $lane"), VariableUse::kRequired) << line;
    EXPECT_EQ(find_strict_use(line + "\necho $lane"), VariableUse::kRequired) << line;
    EXPECT_EQ(find_strict_use("sh -c '" + line + "\necho $lane'"), VariableUse::kRequired) << line;
  }
  for (const std::string script : {"if a; then lane=1; else echo $lane; fi", "lane=1 | echo $lane",
                                   "case x in x) lane=1;; y) echo $lane;; esac", "a && lane=1 || echo $lane"})
    EXPECT_EQ(find_use(script), VariableUse::kRequired) << script;
}

TEST(ShellBranchesTest, AssignmentOnEveryPathIsNoUse) {
  for (const std::string line : {"if a; then lane=1; else lane=2; fi",
                                 "if a; then lane=1; elif b; then lane=2; else lane=3; fi",
                                 "if read lane; then a; fi",
                                 "while read lane; do a; done < f",
                                 "for lane in 1; do a; done",
                                 "case x in a|b) lane=1 ;; *) lane=2 ;; esac",
                                 "case x in\n x) lane=1;;\n *) lane=2\nesac",
                                 "lane=1 && a",
                                 "a && lane=1 || lane=2",
                                 "lane=1; a | b &",
                                 "lane=1; if a; then b; fi",
                                 "a | b; lane=1",
                                 "a & lane=1",
                                 "read lane 2>&1",
                                 "read lane &> f",
                                 "read lane >| f",
                                 "f() { a; }; lane=1",
                                 "lane=$(a | b)",
                                 "a && b\nlane=1",
                                 "if a; then b | c; fi  # or |\nlane=1",
                                 "a &\nlane=1",
                                 "lane=1 || a"}) {
    EXPECT_EQ(find_use(line + "\necho ${lane:-0} $lane"), VariableUse::kNone) << line;
  }
  for (const std::string script :
       {"if a; then lane=1; echo $lane; fi", "a && lane=1 && echo $lane", "f() { local lane=$1; echo $lane; }",
        "ls | { read lane; echo $lane; }", "case x in a|b) lane=1; echo $lane;; esac",
        "ls | while read lane; do if a; then b; fi; echo $(a) done; echo $lane; done",
        "ls | while read lane; do\n a $lane | b $lane &\n c $lane\ndone", "a | awk '{ x; lane=1; print $lane }'"}) {
    EXPECT_EQ(find_use(script), VariableUse::kNone) << script;
  }
}

TEST(ShellBranchesTest, FollowsExitsAndOutcomesOfConditions) {
  for (const std::string script :
       {"if a; then lane=1; else exit 1; fi; echo $lane", "if a; then exit; else lane=1; fi; echo $lane",
        "case x in a) lane=1;; *) echo b; exit 1;; esac; echo $lane", "a && lane=1 || { b; exit 1; }; echo $lane",
        "for x in y; do if a; then lane=1; else continue; fi; echo $lane; done",
        "if a && lane=$(b); then echo $lane; fi", "while a && read lane\ndo echo $lane; done"})
    EXPECT_EQ(find_use(script), VariableUse::kNone) << script;
  for (const std::string script :
       {"a || exit 1; echo $lane", "if a; then lane=1; else b || exit 1; fi; echo $lane",
        "if a; then lane=1; else (exit 1); fi; echo $lane", "a && lane=1; case x in\nexit) b;; esac; echo $lane",
        "if a || lane=1; then echo $lane; fi", "if a && lane=1; then b; else echo $lane; fi",
        "if a && lane=1; then b; fi; echo $lane", "until a && lane=1; do echo $lane; done"})
    EXPECT_EQ(find_use(script), VariableUse::kRequired) << script;
  EXPECT_EQ(find_use("\"$@\"; exit\0sh\0-c\0echo $lane"s), VariableUse::kRequired);
}

TEST(ShellBranchesTest, ExpansionWhoseFailureIsIgnoredIsUse) {
  const auto find_use_after = [](const std::string& assignment, const std::string& line) {
    return find_variable_use("bash\0-euo\0pipefail\0-c\0"s + assignment + "\n" + line + '\0', "lane");
  };
  for (const std::string line : {"echo \"$(echo \"$lane\" | a)\"",
                                 "echo `a $lane`",
                                 "a < <(echo $lane)",
                                 "export x=$(a $lane)",
                                 "if echo $lane | a; then b; fi",
                                 "if a | b $lane; then c; fi",
                                 "echo $lane | a || b",
                                 "if (a $lane); then b; fi",
                                 "if echo $lane \\\n | a; then b; fi",
                                 "if a | awk '{ b; c }' |\n d $lane; then e; fi",
                                 "x=$(a $lane) || x=1",
                                 "(a $lane) || true",
                                 "f() { a $lane; }; echo $(f)",
                                 "x=$(a $lane)",
                                 "x=\"$(a $lane | b)\"",
                                 "(a $lane)",
                                 "a $lane | b",
                                 "a $lane || b | c",
                                 "if [ $lane = 1 ]; then a $lane | b; fi",
                                 "echo $(($lane + 1))",
                                 "echo $(a) $lane"}) {
    EXPECT_EQ(find_use_after("a && lane=1", line), VariableUse::kRequired) << line;
    EXPECT_EQ(find_use_after("lane=1", line), VariableUse::kNone) << line;
  }
}

}  // namespace
}  // namespace handoff
