// The [external] table, and the suggestion for a job without one.
#include "job/resumed_graph.h"
#include "job_test_support.h"

namespace handoff {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;

class ExternalTableTest : public JobTest {
 protected:
  void SetUp() override {
    for (const char* name : {"A1", "A2", "B1", "db"}) write_text(name, name);
    write_text("sheet.csv", "sample,lane,fastq,sites\nA,1,A1,db\nA,2,A2,db\nB,1,B1,\n");
  }

  // Returns NAME=FILE for each external input of the task.
  Strings get_external_inputs(std::string_view task_name) const {
    Strings inputs;
    const pb::TaskSpec spec = get_spec(task_name);
    for (const pb::ExternalInput& input : spec.external_inputs())
      inputs.push_back(input.name() + "=" + std::filesystem::path(input.source().location()).filename().string());
    return inputs;
  }

  uint64_t get_fingerprint(std::string_view name) const { return graph_->get_fingerprint(get_task(name)); }

  std::string suggest_table(const std::string& command) {
    load_job("job.toml", "tasks.a.command = '''" + command + "'''");
    const size_t start = job_.external_suggestion.find("[external]\n");
    return start == std::string::npos ? "" : job_.external_suggestion.substr(start);
  }
};

constexpr std::string_view kJob = R"(tables = "sheet.csv"
files.script = "db"
external = {reads = "{fastq}", lane = "{sample}{lane}", sites = "{sites}"}
tasks.align = {for = ["sample", "lane"], inputs = ["external/reads", "files/script"], outputs = "o", command = "x"}
[tasks.merge]
for = "sample"
inputs = ["external/lane", "align/o"]
optional_inputs = ["external/sites", "files/script"]
command = "x")";

TEST_F(ExternalTableTest, MatchesLikeFilesAndAddsNoTask) {
  load_job("job.toml", kJob);
  EXPECT_THAT(get_task_names(),
              ElementsAre("align/A/1", "align/A/2", "align/B/1", "merge/A", "merge/B", "files/script"));
  EXPECT_EQ(graph_->get_array_count(), 3);
  EXPECT_THAT(get_external_inputs("align/A/2"), ElementsAre("reads=A2"));
  EXPECT_THAT(get_external_inputs("merge/A"), ElementsAre("1/lane=A1", "2/lane=A2", "sites=db"));
  EXPECT_THAT(get_external_inputs("merge/B"), ElementsAre("1/lane=B1"));
  EXPECT_THAT(get_input_paths("merge/B"), ElementsAre("align/1/o", "files/script"));
  const auto inputs = graph_->get_inputs(get_task("merge/B"));
  EXPECT_FALSE(graph_->is_optional_input(get_task("merge/B"), inputs[0]));
  EXPECT_TRUE(graph_->is_optional_input(get_task("merge/B"), inputs[1]));
}

TEST_F(ExternalTableTest, VersionChangesFingerprintsButNotTheDefinition) {
  load_job("job.toml", kJob);
  const uint64_t definition = hash_job_definition(*graph_);
  const uint64_t fingerprints[] = {get_fingerprint("align/A/1"), get_fingerprint("align/A/2")};
  write_text("A2", "resequenced");
  load_job("job.toml", kJob);
  EXPECT_EQ(get_fingerprint("align/A/1"), fingerprints[0]);
  EXPECT_NE(get_fingerprint("align/A/2"), fingerprints[1]);
  EXPECT_EQ(hash_job_definition(*graph_), definition);
  std::string other_job(kJob);
  load_job("job.toml", other_job.replace(other_job.find("{fastq}"), 0, "./"));
  EXPECT_NE(get_fingerprint("align/A/1"), fingerprints[0]);
  EXPECT_NE(hash_job_definition(*graph_), definition);
}

TEST_F(ExternalTableTest, EachFieldOfAFingerprintChangesTheDefinition) {
  write_text("old.sif", "old");
  write_text("new.sif", "newer");
  // The other steps have each value, so that no change adds a string.
  const std::string head = R"(external = {db = "db", other = "A1"}
files = {f = "A2", g = "B1"}
tasks.gate = {optional_outputs = ["p", "q"], container = "old.sif", inputs = ["external/*", "files/*"], command = "x"}
tasks.other = {outputs = ["o", "p"], container = "new.sif", env.A = "1", command = "y"}
[tasks.call]
)";
  const std::vector<Strings> alternatives = {
      {"command = 'x'", "command = 'y'"},
      {"container = 'old.sif'", "container = 'new.sif'", "container = false"},
      {"", "env.A = '1'"},
      {"", "background = 'kill'"},
      {"outputs = 'o'", "outputs = 'p'", "optional_outputs = 'o'"},
      {"inputs = ['gate/*']", "inputs = ['gate/p', 'gate/q']", "optional_inputs = ['gate/*']",
       "inputs = ['gate/*', 'files/f']", "inputs = ['gate/*', 'files/g']", "inputs = ['gate/*', 'external/db']",
       "inputs = ['gate/*', 'external/other']"}};
  std::map<uint64_t, std::string> jobs_by_definition;
  for (const Strings& changed_lines : alternatives) {
    for (const std::string& changed_line : changed_lines) {
      std::string job;
      for (const Strings& lines : alternatives) job += (&lines == &changed_lines ? changed_line : lines[0]) + "\n";
      load_job("job.toml", head + job);
      EXPECT_EQ(jobs_by_definition.try_emplace(hash_job_definition(*graph_), job).first->second, job);
    }
  }
}

TEST_F(ExternalTableTest, EmptyTableChangesNothingAndTheNameStaysUsable) {
  const std::string job = R"(tasks.external = {outputs = "o", command = "x"}
tasks.b = {inputs = "external/o", command = "x"})";
  load_job("job.toml", job);
  const std::string encoding = encode_graph(graph_->get_data(), /*version=*/3);
  load_job("job.toml", "external = {}\n" + job);
  EXPECT_EQ(encode_graph(graph_->get_data(), /*version=*/3), encoding);
  EXPECT_THAT(get_input_paths("b"), ElementsAre("external/o"));
}

TEST_F(ExternalTableTest, JsonLinesHasTheTableOnTheLineOfTheJob) {
  load_job("job.jsonl", R"({"name":"a","command":"x","inputs":["external/*","files/*"]}
{"external":{"db":"db","a/b":"A1"},"files":{"f":"B1"}})");
  EXPECT_THAT(get_external_inputs("a"), ElementsAre("db=db", "a/b=A1"));
  EXPECT_THAT(get_input_paths("a"), ElementsAre("files/f"));
  load_job("job.jsonl", "{\"external\":{}}\n{\"name\":\"a\",\"command\":\"/bin/x\"}");
  EXPECT_EQ(job_.external_suggestion, "");
}

TEST_F(ExternalTableTest, RefusesBadEntries) {
  const std::string reader = "\ntasks.a = {inputs = 'external/db', command = 'x'}";
  expect_errors(
      "job.toml",
      {{"external.db = 'db'\nexternal.other = 'db'" + reader, "job.toml:2", "no task lists external input \"other\""},
       {"external.bd = 'db'" + reader, "job.toml:2", "[external] has no entry \"db\""},
       {"external.db = ''" + reader, "job.toml:1", "is empty"},
       {"external.db = 1" + reader, "job.toml:1", "must be a path"},
       {"external.db = '{sample}'" + reader, "job.toml:1", "sample"},
       {"external.db = 'gopher://localhost/db'" + reader, "job.toml:1", "cannot read external/db"},
       {"external.db = 'db'\ntasks.external.command = 'x'" + reader, "job.toml:1", "is reserved"},
       {"external.db = 'db'", "job.toml:1", "no task lists"}});
  expect_errors("job.jsonl", {{"{\"external\":{\"db\":\"db\"}}\n{\"name\":\"a\",\"command\":\"x\"}", "job.jsonl:1",
                               "no task lists external input"}});
}

TEST_F(ExternalTableTest, SuggestsEachAbsolutePathOrUrl) {
  for (const char* command : {"cat /d/ref", "cat ${REF:-/d/ref}", "x --in=/d/ref,y", "x > '/d/ref'",
                              "x -B /d/ref:/d/ref", R"-(python3 -c "open(\"/d/ref\")")-", "cat /d/ref\\\n > out/x",
                              "(/d/ref)", "grep -f/d/ref", "grep -wf'/d/ref'", "gatk @/d/ref", "curl -F a=@/d/ref"}) {
    EXPECT_EQ(suggest_table(command), "[external]\nref = \"/d/ref\"\n# In the inputs of a: \"external/ref\"")
        << command;
  }
  EXPECT_THAT(suggest_table("cat /d/ref/$x.fq"), HasSubstr("ref = \"/d/ref/\"\n"));
  EXPECT_THAT(suggest_table("cat s3://b/a.fa /a.fa"), HasSubstr("a_fa = \"s3://b/a.fa\"\na_fa_2 = \"/a.fa\"\n"));
  EXPECT_THAT(suggest_table("get 'https://localhost/ref?token=7'"), testing::Not(HasSubstr("token")));
}

TEST_F(ExternalTableTest, SuggestsPathsInTheHomeDirectoryWithoutTheirExpansion) {
  const char* home = std::getenv("HOME");
  for (const char* command : {"cat ~/d/ref", "cat $HOME/d/ref", R"(cat "${HOME}/d/ref")", R"(cat "$HOME"/d/ref)",
                              "x -f$HOME/d/ref", "cat ${REF:-$HOME/d/ref}"}) {
    EXPECT_THAT(suggest_table(command), HasSubstr(fmt::format("ref = \"{}/d/ref\"\n", home ? home : "/HOME")))
        << command;
  }
  EXPECT_THAT(suggest_table("cat //d/ref"), HasSubstr("ref = \"//d/ref\"\n"));
}

TEST_F(ExternalTableTest, SuggestsNothingForDevicesAndRelativePaths) {
  for (const char* command : {"cat /dev/null in/*/x", "cat \"$d\"/ref ${d}/ref $(pwd)/ref ./ref",
                              "echo $((4 / 2)) a//b", "awk '/^#/ {print}'", "sed 's/a/b/' in/\"$x\"/y",
                              "cat a-b/c $MYHOME/x", "awk '$1~/chr/ && $2 ~/^a/'", "jq '.a //empty'", "sed s@/a@b@"})
    EXPECT_EQ(suggest_table(command), "") << command;
}

TEST_F(ExternalTableTest, SuggestsCellsUnlessFilesUsesThem) {
  write_text("sheet.csv", fmt::format("sample,Fastq,url\nA,{},x\nB,{},s3://b/k\n", (directory_ / "A1").string(),
                                      (directory_ / "B1").string()));
  const std::string job = "tables = 'sheet.csv'\ntasks.a = {for = 'sample', command = 'x'";
  load_job("job.toml", job + "}");
  EXPECT_THAT(job_.external_suggestion, HasSubstr("[external]\nfastq = \"{fastq}\"\nurl = \"{url}\"\n#"));
  load_job("job.toml", job + ", inputs = 'files/f', env.REF = '/ref'}\nfiles.f = '{fastq}'");
  EXPECT_THAT(job_.external_suggestion,
              EndsWith("]\nREF = \"/ref\"\nurl = \"{url}\"\n# In the inputs of a: \"external/REF\", \"external/url\""));
  load_job("job.toml", job + ", columns = []}");
  EXPECT_EQ(job_.external_suggestion, "");
}

TEST_F(ExternalTableTest, SuggestsAnUploadedCellForTheStepsThatDoNotDescendFromTheUpload) {
  write_text("sheet.csv", fmt::format("sample,fastq\nA,{}\n", (directory_ / "A1").string()));
  const std::string job = R"(tables = "sheet.csv"
files = {reads = "{fastq}", script = "db"}
tasks.qc = {for = "sample", inputs = "files/reads", outputs = "o", command = "x"}
tasks.report = {for = "sample", inputs = ["qc/o", "files/script"], command = "x"}
)";
  load_job("job.toml", job);
  EXPECT_EQ(job_.external_suggestion, "");
  load_job("job.toml", job + "tasks.align = {for = 'sample', inputs = 'files/script', command = 'x'}");
  EXPECT_THAT(job_.external_suggestion, EndsWith("\"{fastq}\"\n# In the inputs of align: \"external/fastq\""));
}

}  // namespace
}  // namespace handoff
