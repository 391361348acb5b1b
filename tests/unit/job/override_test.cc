// The overrides of --set.
#include "job_test_support.h"

namespace handoff {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kToml = R"(tables = 'a.csv'
env = {REF = 'hg19', MODE = 'fast'}
axes = {region = ['chr1'], caller = 2}
files."ref.fa" = 'a.csv'
[tasks.map]
for = ['sample', 'region']
inputs = 'files/ref.fa'
outputs = 'o'
command = 'map'
[tasks.call]
inputs = 'map/o'
command = 'call'
)";

constexpr std::string_view kJsonLines = R"({"name":"t","command":"x","inputs":["files/ref"]}
{"env":{"REF":"hg19","MODE":"fast"},"files":{"ref":"a.csv"}})";

class OverrideTest : public JobTest {
 protected:
  void SetUp() override {
    write_text("a.csv", "sample\nA\n");
    write_text("b.csv", "sample\nB\n007\n");
  }

  // Returns the stored form of the graph, or the error message.
  std::string compile_job(std::string_view text, const Strings& overrides = {}) {
    const std::string name = text.starts_with('{') ? "job.jsonl" : "job.toml";
    write_text(name, text);
    const absl::StatusOr<CompiledJob> job = load_job_file(directory_ / name, {.overrides = overrides});
    return job.ok() ? job->graph->serialize() : std::string(get_message(job.status()));
  }
};

TEST_F(OverrideTest, GivesTheGraphOfTheEditedFile) {
  struct TestCase {
    std::string_view text;
    Strings overrides;
    std::string old_text;
    std::string new_text;
  };
  const TestCase test_cases[] = {
      {kToml, {"env.REF='x'", R"(env.REF="hg38")"}, "hg19", "hg38"},
      {kToml, {"env={REF='hg19'}"}, ", MODE = 'fast'", ""},
      {kToml, {"tables=['b.csv']"}, "a.csv", "b.csv"},
      {kToml, {"files.'ref.fa'='b.csv'"}, "\" = 'a.csv'", "\" = 'b.csv'"},
      {kToml, {"axes.region = ['chr2', 'chr3']"}, "'chr1'", "'chr2', 'chr3'"},
      {kToml, {"tasks.map.env.A=1", "tasks.map.cpus=4"}, "[tasks.call]", "cpus = 4\nenv.A = 1\n[tasks.call]"},
      {kToml, {"tasks.call={command='call'}"}, "inputs = 'map/o'", ""},
      {kToml, {"priority=3"}, "tables", "priority = 3\ntables"},
      {kJsonLines, {"env.REF='hg38'"}, "hg19", "hg38"},
      {kJsonLines, {"env={REF='hg19'}"}, R"(,"MODE":"fast")", ""},
      {kJsonLines, {"files.ref='b.csv'"}, "a.csv", "b.csv"},
      {R"({"name":"t","command":"x"})", {"env.A=1"}, "}", "}\n{\"env\":{\"A\":1}}"},
  };
  for (const auto& [text, overrides, old_text, new_text] : test_cases) {
    SCOPED_TRACE(overrides[0]);
    const std::string graph = compile_job(text, overrides);
    EXPECT_OK(JobGraph::parse(graph).status());
    EXPECT_NE(graph, compile_job(text));
    EXPECT_EQ(graph, compile_job(std::string(text).replace(text.find(old_text), old_text.size(), new_text)));
  }
}

TEST_F(OverrideTest, NamesTheOptionInErrors) {
  const std::tuple<std::string_view, std::string, std::string> error_cases[] = {
      {kToml, "env.REF=hg38", "with text in quotes"},
      {kToml, "env.REF", "expected KEY=VALUE"},
      {kToml, "[env]", "expected KEY=VALUE"},
      {kToml, "", "expected KEY=VALUE"},
      {kToml, "table='b.csv'", R"(did you mean "tables"?)"},
      {kToml, "tables='none.csv'", "No such file"},
      {kToml, "env.REF=1.10", "must be a string"},
      {kToml, "axes.regoin=['chr2']", R"(did you mean "region"?)"},
      {kToml, "axes.region=['chr2', 'chr2']", "duplicate"},
      {kToml, "files.ref.fa='b.csv'", R"(has no "ref")"},
      {kToml, "tasks.mpa.cpus=2", R"(did you mean "map"?)"},
      {kToml, "tasks.map.cpus=0", R"(in [tasks.map]: "cpus" must be an integer)"},
      {kJsonLines, "tasks.t.cpus=2", R"(unknown key "tasks")"},
      {kJsonLines, "files.rfe='b.csv'", R"(did you mean "ref"?)"},
  };
  for (const auto& [text, assignment, cause] : error_cases)
    EXPECT_THAT(compile_job(text, {assignment}), AllOf(StartsWith("--set " + assignment + ":"), HasSubstr(cause)));
}

}  // namespace
}  // namespace handoff
