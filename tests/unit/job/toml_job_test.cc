#include "job/job_description.h"
#include "job_test_support.h"

namespace handoff {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

constexpr std::string_view kPipeline = R"(
name = "variant-calling"
tables = ["samples.csv"]
priority = 3

[axes]
region = ["chr2", "chr10"]

[files]
"ref.fa" = "ref.fa"
"reads.fq" = "{sample}_{lane}.fq"

[tasks.index]
inputs = ["files/ref.fa"]
outputs = ["ref.fa", "ref.fa.fai"]
keep_logs = true
command = "index"

[tasks.align]
for = ["sample", "lane"]
inputs = ["index/*", "files/reads.fq"]
outputs = ["{region}.bam"]
command = "align"
max_concurrent = 5

[tasks.merge]
for = ["sample", "region"]
inputs = ["align/{region}.bam"]
outputs = ["merged.bam"]
command = "merge"

[tasks.call]
for = ["region"]
inputs = ["merge/merged.bam", "index/ref.fa"]
outputs = ["calls.vcf"]
results = ["calls.vcf"]
command = "call"
)";

class TomlJobTest : public JobTest {
 protected:
  void SetUp() override {
    write_text("samples.csv", "sample,lane,family\nS1,L1,F1\nS1,L2,F1\n007,L1,F1\nS3,L9,F2\n");
    for (const char* name : {"ref.fa", "S1_L1.fq", "S1_L2.fq", "007_L1.fq", "S3_L9.fq"}) write_text(name, name);
  }

  // Loads the pipeline with one more array, named "extra".
  void load_with_array(std::string_view keys) {
    load_job("job.toml", fmt::format("{}[tasks.extra]\ncommand = 'x'\n{}", kPipeline, keys));
  }

  std::map<std::string, uint64_t> get_fingerprints(std::string_view text = kPipeline) {
    load_job("job.toml", text);
    std::map<std::string, uint64_t> fingerprints;
    for (const std::string& name : get_task_names()) fingerprints[name] = graph_->get_fingerprint(get_task(name));
    return fingerprints;
  }

  Strings find_changed_tasks(const std::map<std::string, uint64_t>& before, std::string_view text = kPipeline) {
    Strings names;
    for (const auto& [name, fingerprint] : get_fingerprints(text)) {
      if (before.contains(name) && before.at(name) != fingerprint) names.push_back(name);
    }
    return names;
  }
};

TEST_F(TomlJobTest, ExpandsMatchesAndGathers) {
  load_job("job.toml", kPipeline);
  EXPECT_EQ(graph_->get_name(), "variant-calling");
  EXPECT_EQ(graph_->get_priority(), 3);
  EXPECT_EQ(graph_->get_task_count(), 1 + 4 + 6 + 2 + 5);
  EXPECT_EQ(graph_->get_data().templates.size(), 4 + 2);
  EXPECT_THAT(graph_->get_array(graph_->get_settings(get_task("align/007/L1")).array), testing::FieldsAre("align", 5));
  EXPECT_THAT(get_input_paths("align/S1/L2"), ElementsAre("index/ref.fa", "index/ref.fa.fai", "files/reads.fq"));
  EXPECT_EQ(job_.upload_paths.at(graph_->get_inputs(get_task("align/S1/L2"))[2]), directory_ / "S1_L2.fq");
  EXPECT_THAT(get_spec("align/S1/L2").output_names(), ElementsAre("chr2.bam", "chr10.bam"));
  EXPECT_THAT(get_spec("align/S1/L2").output_labels(), ElementsAre("chr2", "chr10"));
  EXPECT_THAT(get_environment("align/S1/L2"), ElementsAre("sample=S1", "lane=L2", "family=F1"));
  EXPECT_EQ(get_spec("align/S1/L2").index(), 1);
  EXPECT_THAT(get_input_paths("merge/S1/chr10"), ElementsAre("align/L1/chr10.bam", "align/L2/chr10.bam"));
  EXPECT_THAT(get_input_paths("merge/S3/chr2"), ElementsAre("align/L9/chr2.bam"));
  EXPECT_THAT(get_environment("merge/S1/chr10"), ElementsAre("sample=S1", "region=chr10", "family=F1"));
  EXPECT_THAT(get_input_paths("call/chr2"),
              ElementsAre("merge/S1/merged.bam", "merge/007/merged.bam", "merge/S3/merged.bam", "index/ref.fa"));
  EXPECT_THAT(get_spec("call/chr2").input_labels(), ElementsAre("S1\tchr2", "007\tchr2", "S3\tchr2", ""));
  EXPECT_THAT(get_result_names(),
              ElementsAre("index/stdout.log", "index/stderr.log", "call/chr2/calls.vcf", "call/chr10/calls.vcf"));
}

TEST_F(TomlJobTest, MatchesThroughTableRows) {
  load_with_array(
      "for = ['family']\ninputs = ['merge/*', 'files/reads.fq']\noutputs = ['{sample}.vcf', '{{x}}']\nresults = "
      "['{sample}.vcf']");
  EXPECT_THAT(get_input_paths("extra/F2"),
              ElementsAre("merge/S3/chr2/merged.bam", "merge/S3/chr10/merged.bam", "files/S3/L9/reads.fq"));
  EXPECT_THAT(get_spec("extra/F1").output_names(), ElementsAre("S1.vcf", "007.vcf", "{x}"));
  EXPECT_THAT(get_result_names(), testing::IsSupersetOf({"extra/F1/007.vcf", "extra/F2/S3.vcf"}));
}

TEST_F(TomlJobTest, GathersPlaceholderOfOutputName) {
  load_with_array("for = ['sample', 'lane']\ninputs = ['align/{region}.bam']");
  EXPECT_THAT(get_input_paths("extra/S1/L2"), ElementsAre("align/chr2.bam", "align/chr10.bam"));
}

TEST_F(TomlJobTest, BindingsSelectByAnotherColumn) {
  write_text("pairs.tsv", "pair\ttumor\tnormal\nP1\tS1\tS3\nP2\t007\t007\n");
  std::string text(kPipeline);
  text.replace(text.find("\"samples.csv\""), 0, "'pairs.tsv', ");
  load_job("job.toml", text + R"(
[tasks.somatic]
for = ["pair", "region"]
inputs = ["merge[sample={tumor}]/merged.bam", "merge[sample={normal}]/merged.bam"]
command = "x"
[tasks.lanes]
for = ["pair"]
inputs = ["align[sample={tumor}]/chr2.bam", "align[family=F2, lane=L9]/chr10.bam"]
command = "x")");
  EXPECT_THAT(get_input_paths("somatic/P1/chr10"), ElementsAre("merge/S1/merged.bam", "merge/S3/merged.bam"));
  EXPECT_THAT(get_input_names(*graph_, get_task("somatic/P1/chr10")),
              ElementsAre("merge/S1/chr10/merged.bam", "merge/S3/chr10/merged.bam"));
  EXPECT_THAT(get_environment("somatic/P1/chr10"),
              UnorderedElementsAre("pair=P1", "region=chr10", "tumor=S1", "normal=S3"));
  EXPECT_THAT(get_input_paths("somatic/P2/chr2"), ElementsAre("merge/007/merged.bam"));
  EXPECT_THAT(get_input_paths("lanes/P1"),
              ElementsAre("align/S1/L1/chr2.bam", "align/S1/L2/chr2.bam", "align/S3/L9/chr10.bam"));
}

TEST_F(TomlJobTest, ObjectUnderTwoPathsIsOneDependency) {
  load_with_array("for = ['sample', 'region']\ninputs = ['merge/merged.bam', 'merge[sample=S3]/merged.bam']");
  EXPECT_THAT(get_input_paths("extra/S3/chr2"), ElementsAre("merge/merged.bam", "merge/S3/merged.bam"));
  const auto inputs = graph_->get_inputs(get_task("extra/S3/chr2"));
  ASSERT_EQ(inputs.size(), 1);
  EXPECT_THAT(graph_->get_consumers(inputs[0]), ElementsAre(get_task("call/chr2"), get_task("extra/S1/chr2"),
                                                            get_task("extra/007/chr2"), get_task("extra/S3/chr2")));
}

TEST_F(TomlJobTest, JoinsTablesThatShareAColumn) {
  write_text("sites.csv", "Family,site\nF2,north\nF1,south\nF9,east\n");
  const std::string text = R"(tables = ["samples.csv", "sites.csv"]
[tasks.a]
for = ["sample"]
outputs = ["o"]
command = "x"
[tasks.b]
for = ["site"]
command = "x"
)";
  EXPECT_THAT(get_error("job.toml", text + "inputs = ['a/o']"), HasSubstr(R"(samples.csv has no row for family="F9")"));
  EXPECT_THAT(get_error("job.toml", "tables = [{path = 'samples.csv', partial = true}" + text.substr(text.find(',')) +
                                        "inputs = ['a/o']"),
              HasSubstr(R"("a" has no task with site="east")"));
  write_text("sites.csv", "Family,site\nF2,north\nf1,north\n");
  EXPECT_THAT(get_error("job.toml", text + "inputs = ['a/o']"), HasSubstr(R"(samples.csv has no row for family="f1")"));
  write_text("sites.csv", "Family,site\nF2,north\nF1,south\n");
  load_job("job.toml", text + "inputs = ['a/o']");
  EXPECT_THAT(get_input_paths("b/south"), ElementsAre("a/S1/o", "a/007/o"));
  EXPECT_THAT(get_environment("a/S3"), testing::Contains("site=north"));
}

TEST_F(TomlJobTest, ReadsFilePathsFromAColumn) {
  write_text("data/a.fq", "a");
  write_text("paths.csv", "sample,lane,fastq\nS1,L1,data/a.fq\nS1,L2,S1_L2.fq\n");
  load_job("job.toml", R"(tables = ["paths.csv"]
files.reads = "{fastq}"
tasks.row = {for = ["sample", "lane"], inputs = ["files/reads"], command = "x"}
tasks.all = {for = ["sample"], inputs = ["files/*"], command = "x"})");
  EXPECT_THAT(get_input_paths("row/S1/L1"), ElementsAre("files/reads"));
  EXPECT_THAT(get_input_paths("all/S1"), ElementsAre("files/data%2Fa.fq/reads", "files/S1_L2.fq/reads"));
}

TEST_F(TomlJobTest, NoGatheredDirectoryIsHiddenFromGlob) {
  write_text("paths.csv", "sample,lane,fastq,fraction\nS1,L1,./S1_L1.fq,.5\nS1,L2,S1_L2.fq,1\n");
  const auto make_job = [](std::string_view keys) {
    return fmt::format(
        "tables = 'paths.csv'\nfiles.reads = '{{fastq}}'\n"
        "tasks.thin = {{for = 'fraction', outputs = 'o', command = 'x'}}\ntasks.t = {{{}}}",
        keys);
  };
  load_job("job.toml", make_job("for = 'sample', inputs = 'files/reads', command = 'x'"));
  EXPECT_THAT(get_input_paths("t/S1"), ElementsAre("files/%2E%2FS1_L1.fq/reads", "files/S1_L2.fq/reads"));
  expect_errors("job.toml", {{make_job("inputs = 'thin/o', command = 'x'"), "job.toml:4", R"(directory ".5")"}});
  load_job("job.toml", make_job("for = ['sample', 'lane'], inputs = ['files/reads'], command = 'x'"));
  EXPECT_THAT(get_input_paths("t/S1/L1"), ElementsAre("files/reads"));
  load_job("job.toml", make_job("inputs = 'thin/o', command = 'cat $HANDOFF_INPUTS'"));
  EXPECT_THAT(get_input_paths("t"), ElementsAre("thin/.5/o", "thin/1/o"));
}

TEST_F(TomlJobTest, PathWithLeadingDotKeepsStoredFingerprint) {
  write_text("a.fq", "a\n");
  write_text("s.csv", "sample,lane,fq\nS,1,./a.fq\n");
  load_job("job.toml", R"(tables = ["s.csv"]
files.r = "{fq}"
tasks.one = {for = ["sample", "lane"], inputs = "files/r", outputs = "o", command = "cat in/files/r > out/o"})");
  EXPECT_EQ(graph_->get_fingerprint(get_task("one/S/1")), 0x1d7f50318a5a68c5U);  // From a manifest of 0.3.0.
}

TEST_F(TomlJobTest, ValuesAreVariablesAndNeverShellText) {
  write_text("odd.csv", "Sample ID,PATH,Note\n$(reboot),/data,\"a;\n'b'\"\n");
  load_job("job.toml", R"(tables = ["odd.csv"]
[tasks.a]
for = ["sample_id"]
wrapper = "nice -n 5"
env = {note = "mine"}
command = "echo {sample_id} $sample_id")");
  EXPECT_THAT(get_environment("a/$(reboot)"),
              UnorderedElementsAre("sample_id=$(reboot)", "path=/data", "Note=a;\n'b'", "note=mine"));
  EXPECT_THAT(get_spec("a/$(reboot)").arguments(),
              ElementsAre("bash", "-euo", "pipefail", "-c", "nice -n 5 \"$@\"", "wrapper", "bash", "-euo", "pipefail",
                          "-c", "echo {sample_id} $sample_id"));
}

TEST_F(TomlJobTest, FingerprintsChangeOnlyDownstreamOfAChange) {
  const auto before = get_fingerprints();
  std::string text(kPipeline);
  EXPECT_THAT(find_changed_tasks(before, text + "cpus = 8\nkeep_logs = true\n"), ElementsAre());
  EXPECT_THAT(find_changed_tasks(before, text + "env = {A = '1'}\n"), ElementsAre("call/chr10", "call/chr2"));
  text.replace(text.find("\"merge\""), 7, "'merge -f'");
  EXPECT_EQ(find_changed_tasks(before, text).size(), 6 + 2);
  write_text("S3_L9.fq", "fixed");
  EXPECT_THAT(find_changed_tasks(before), ElementsAre("align/S3/L9", "call/chr10", "call/chr2", "files/S3/L9/reads.fq",
                                                      "merge/S3/chr10", "merge/S3/chr2"));
  write_text("S3_L9.fq", "S3_L9.fq");
  write_text("S0_L1.fq", "new");
  write_text("samples.csv", "Family,SAMPLE,lane\nF3,S0,L1\nF1,S1,L1\nF1,S1,L2\nF1,007,L1\nF2,S3,L9\n");
  EXPECT_THAT(find_changed_tasks(before), ElementsAre("call/chr10", "call/chr2"));
}

TEST_F(TomlJobTest, DescribesArraysAndSandboxes) {
  load_job("job.toml", kPipeline);
  EXPECT_THAT(describe_job(*graph_), testing::AllOf(HasSubstr("job variant-calling: 13 tasks, 5 input files"),
                                                    HasSubstr("merge: 6 tasks"), HasSubstr("in/align/L2/chr2.bam")));
  EXPECT_THAT(describe_job_as_json(*graph_),
              testing::AllOf(HasSubstr("\"task_count\":13"), HasSubstr("\"in/align/L2/chr2.bam\"")));
}

TEST_F(TomlJobTest, RefusesTaskThatExceedsOneMessage) {
  const auto make_job = [](int input_count) {
    return fmt::format(
        "axes.i = {}\n[tasks.{}]\nfor = 'i'\ncommand = 'x'\noutputs = '{}'\n[tasks.b]\ncommand = 'x'\ninputs = '{}/*'",
        input_count, std::string(250, 'p'), std::string(250, 'o'), std::string(250, 'p'));
  };
  load_job("job.toml", make_job(110'000));
  EXPECT_THAT(get_spec("b").ByteSizeLong(), testing::AllOf(testing::Gt(50 << 20), testing::Lt(64 << 20)));
  expect_errors("job.toml", {{make_job(130'000), "job.toml:8", "task \"b\", which has 130000 inputs"}});
}

TEST_F(TomlJobTest, ReportsLineAndCause) {
  // The keys of array "b" start on line 10.
  const std::string start =
      "tables = ['samples.csv']\n[axes]\nn = 3000\n[tasks.a]\nfor = ['sample']\noutputs = ['o']\ncommand = "
      "'x'\n[tasks.b]\ncommand = 'x'\n";
  const std::string large = "[axes]\ni = 3000\nj = 1000\nk = 3000\n[tasks.a]\ncommand = 'x'\n";
  std::string deep_key = "a";
  for (int depth = 0; depth < 100'000; ++depth) deep_key += depth % 2 ? ".a" : " . 'a'";
  write_text("bad.csv", "sample,lane\nS1,L1\n../S2,L1\nS3,\n");
  write_text("empty.csv", "sample,fastq\nS1,\n");
  expect_errors(
      "job.toml",
      {
          {"name = 'x'\n", "job.toml:1", "no tasks"},
          {"name = 'x'\n[tasks.a\n", "job.toml:2", "invalid TOML"},
          {"\n" + deep_key + " = 1", "job.toml:2", "limit of 32 parts"},
          {"a = " + std::string(100'000, '['), "job.toml:1", "depth"},
          {"\n[task.a]\ncommand = 'x'", "job.toml:2", R"(did you mean "tasks"?)"},
          {"\n[[tasks]]\ncommand = 'x'", "job.toml:2", "must be a table"},
          {"[tasks]\ncommand = 'x'", "job.toml:2", "write [tasks.NAME]"},
          {"\ntables = ['none.csv']", "job.toml:2", "none.csv: No such file"},
          {"[axes]\nx = [\n1,\n1.10]", "job.toml:4", "put it in quotes"},
          {"[axes]\nx = ['a',\n'a']", "job.toml:3", "duplicate"},
          {"[axes]\nx = 0", "job.toml:2", "positive integer"},
          {"[axes]\nx = 9000000000000", "job.toml:2", "limit of 12000000"},
          {"tables = 'samples.csv'\naxes.Lane = 2", "job.toml:2", "already defined"},
          {"\n[tasks.'..']\ncommand = 'x'", "job.toml:2", "escape"},
          {"\n[tasks.a]\noutputs = []", "job.toml:2", R"("command" is missing)"},
          {start + "[tasks.a]", "job.toml:10", "redefine"},
          {start + "cpu = 2", "job.toml:10", R"(in [tasks.b]: unknown key "cpu"; did you mean "cpus"?)"},
          {start + "timeout = 01:00:00", "job.toml:10", "\"timeout\""},
          {start + "for = ['lane',\n'smaple']", "job.toml:11", R"(did you mean "sample"?)"},
          {start + "for = ['lane', 'Lane']", "job.toml:10", "twice"},
          {start + "outputs = ['{lane']", "job.toml:10", "unmatched brace"},
          {start + "outputs = ['{lane}', 'L1']", "job.toml:10", "duplicate output \"L1\""},
          {start + "inputs = ['a/o',\n'aa/o']", "job.toml:11", R"(no array is named "aa"; did you mean "a"?)"},
          {start + "inputs = ['a/p']", "job.toml:10", R"(task "a/S1" has no output "p")"},
          {start + "inputs = ['a[sample]/o']", "job.toml:10", "must have the form"},
          {start + "inputs = ['a[sample=S9]/o']", "job.toml:10", R"(has no task with sample="S9")"},
          {start + "inputs = ['a[n=1]/o']", "job.toml:10", "selects nothing"},
          {start + "inputs = ['files/x']", "job.toml:10", "[files] has no entry"},
          {start + "outputs = ['o']\ninputs = ['b/o']", "job.toml:11", "b -> b"},
          {start + "[files]\nreads = '{sample}.bam'", "job.toml:11", "cannot read files/S1/reads"},
          {start + "[files]\nref.fa = 'ref.fa'", "job.toml:11", "needs quotes"},
          {start + "for = 'sample'\ninputs = ['c/*', 'c[sample=S1]/*']\n[tasks.c]\nfor = 'sample'\noutputs = "
                   "'S1'\ncommand = 'x'",
           "job.toml:11", "collides"},
          {"tables = 'samples.csv'\n[tasks.a]\nfor = 'sample'\ncommand = 'cat $lane'", "job.toml:4",
           R"(rows with sample="S1" have 2 distinct values)"},
          {"tables = 'bad.csv'\ntasks.a = {for = 'sample', command = 'x'}", "bad.csv:3", "contains \"/\""},
          {"tables = 'bad.csv'\ntasks.a = {for = 'lane', command = 'x'}", "bad.csv:4", "is empty"},
          {"tables = 'empty.csv'\nfiles.r2 = '{fastq}'\ntasks.a = {for = 'sample', inputs = 'files/r2', command = 'x'}",
           "job.toml:3", R"(task "a/S1" needs file "r2", but column "fastq" is empty)"},
          {large + "for = ['i', 'j', 'k']", "job.toml:7", "9000000000 tasks exceed the limit of 12000000"},
          {large + "for = ['i', 'j']\noutputs = '{k}'", "job.toml:8", "outputs exceed the limit of 120000000"},
          {large + "outputs = '{i}-{j}'", "job.toml:7", "outputs of one task"},
          {large + "for = 'i'\noutputs = '{j}'\n[tasks.b]\ncommand = 'x'\nfor = 'k'\ninputs = 'a/*'", "job.toml:12",
           "inputs exceed the limit"},
      });
}

TEST_F(JobTest, StepKeepsItsContainerWithResourcesFromColumn) {
  write_text("s.csv", "sample,threads\nA,2\n");
  for (const char* image : {"default", "own"}) write_text(std::string(image) + "/bin/sh", "");
  load_job("job.toml", R"(tables = ["s.csv"]
container = "default"
tasks.own = {for = "sample", command = "x", cpus = "{threads}", container = "own"}
tasks.none = {for = "sample", command = "x", cpus = "{threads}", container = false}
tasks.inherited = {for = "sample", command = "x", cpus = "{threads}"})");
  EXPECT_THAT(get_spec("own/A").container().location(), testing::EndsWith("/own"));
  EXPECT_FALSE(get_spec("none/A").has_container());
  EXPECT_THAT(get_spec("inherited/A").container().location(), testing::EndsWith("/default"));
}

}  // namespace
}  // namespace handoff
