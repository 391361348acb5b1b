#include "runtime/shell_script.h"

#include <gtest/gtest.h>

#include <random>

#include "runtime/job_watch.h"
#include "runtime/path_references.h"

namespace handoff::worker {
namespace {

TEST(ShellScriptTest, FindsExactlyTheBackgroundCommands) {
  const std::pair<std::string_view, std::vector<std::string_view>> test_cases[] = {
      {"a; b | c && d& e", {"b | c && d"}},
      {"a |\n b &\nc \\\n d&", {"a |\n b ", "c \\\n d"}},
      {"a 2>&1 &> f <&3 |& b", {}},
      {R"sh(a '&' "&" \& $'\'&' `b &` ${c:-&} $((1 & 2)) "$(d ")&")" # &)sh", {}},
      {"((a & 1)); [[ a && (b || c) ]]; x=(if '&')", {}},
      {"cat <<-'E' > f&\n\ta & it's\n\tE\nb&", {"cat <<-'E' > f", "b"}},
      {"for x do a& done; for ((;;)); do b& done&", {"a", "b", "for ((;;)); do b& done"}},
      {"if a; then b& else c& fi > f", {"b", "c"}},
      {"case $a in (b|c) d& ;; e) f;& *) g& esac", {"d", "g"}},
      {"f() { a& }; function g { echo done }& }", {"a", "echo done }"}},
      {"tee >(a | b) <(c) >(d&)", {"a | b", "d", "d&"}},
  };
  for (const auto& [text, expected_jobs] : test_cases) {
    const std::optional<ShellScript> script = parse_shell_script(text);
    ASSERT_TRUE(script) << text;
    std::vector<std::string_view> jobs;
    for (const ShellJob& job : script->jobs) jobs.push_back(job.text);
    EXPECT_EQ(jobs, expected_jobs) << text;
  }
}

TEST(ShellScriptTest, RejectsWhatItCannotParse) {
  for (const std::string& text : std::vector<std::string>{"a '", "(a", "a)", "& a", "if a; then b", "a; done",
                                                          "coproc a", std::string(100'000, '(')}) {
    EXPECT_FALSE(parse_shell_script(text)) << text;
  }
}

TEST(ShellScriptTest, WatchesKeepTheJobsOfRandomScripts) {
  const std::vector<std::string> tokens = {"a ", "b ", "& ", "; ", "| ", "( ", ") ", "{ ", "} ", ">(", "$(", "'", "\n"};
  std::mt19937 random(1);
  int watched_count = 0;
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    std::string text;
    for (size_t count = random() % 10; count > 0; --count) text += tokens[random() % tokens.size()];
    const std::optional<std::string> watched = insert_job_watches(text, "log", [](std::string_view) { return true; });
    if (!watched) continue;
    ++watched_count;
    const std::optional<ShellScript> script = parse_shell_script(*watched);
    ASSERT_TRUE(script) << text;
    EXPECT_EQ(script->jobs.size(), parse_shell_script(text)->jobs.size()) << text;
  }
  EXPECT_GT(watched_count, 100);
}

TEST(ShellScriptTest, JobIncludesOnlyTheDefinitionsThatItUses) {
  const ShellScript script = *parse_shell_script("a=1; b=$a; c=2; for d in 3; do e; done; f() { g $b; }; do_it f&");
  EXPECT_EQ(expand_job_text(script, script.jobs.at(0)), "do_it f\nf() { g $b; }\nb=$a\na=1");
}

TEST(PathReferencesTest, RecognizesTheSpellingsOfAnOutput) {
  for (const char* text : {"a >> out/x.gz", "a $PWD/out/$name", "a out/x*", "cd out", "a -o out", "join('out', name)",
                           "cut -f2 $HANDOFF_OUTPUTS", "tail f > out/x.gz"}) {
    EXPECT_TRUE(names_output(text, "x.gz")) << text;
  }
  for (const char* text : {"a >> out/log", "echo timed out", "a > nohup.out", "a layout/x.gz", "tail -f out/x.gz"}) {
    EXPECT_FALSE(names_output(text, "x.gz")) << text;
  }
}

}  // namespace
}  // namespace handoff::worker
