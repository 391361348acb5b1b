// Keys that select rows and columns, optional inputs, resources, and warnings.
#include "job/resumed_graph.h"
#include "job_test_support.h"

namespace handoff {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

constexpr uint64_t kGibibyte = 1 << 30;

class JobKeysTest : public JobTest {
 protected:
  void SetUp() override {
    write_text("sheet.csv", "sample,lane,fq1,fq2,gb,notes\nA,L1,a1,a2,4,\nA,L2,a3,,4,late\nB,L1,b1,,16,\n");
    for (const char* name : {"a1", "a2", "a3", "b1"}) write_text(name, name);
  }

  // The keys of the array start on line 3.
  static std::string make_job(std::string_view keys, std::string_view command = "x") {
    return fmt::format("tables = 'sheet.csv'\n[tasks.t]\n{}\n{}", keys, "command = '" + std::string(command) + "'\n");
  }

  const TaskSettings& get_settings(std::string_view name) const { return graph_->get_settings(get_task(name)); }
};

TEST_F(JobKeysTest, WhereLimitsTasksVariablesAndOutputs) {
  load_job("job.toml", make_job("for = 'sample'\nwhere = ['fq2!=', 'gb = 4']\noutputs = '{lane}'", "echo $lane"));
  EXPECT_THAT(get_task_names(), ElementsAre("t/A"));
  EXPECT_THAT(get_environment("t/A"), testing::Contains("lane=L1"));
  EXPECT_THAT(get_spec("t/A").output_names(), ElementsAre("L1"));

  load_job("job.toml", make_job("for = 'sample'\nwhere = ['fq1=']\noutputs = 'o'") +
                           "[tasks.all]\noptional_inputs = 't/o'\ncommand = 'x'");
  EXPECT_THAT(get_task_names(), ElementsAre("all"));
  EXPECT_EQ(graph_->get_array_count(), 1);
  EXPECT_THAT(job_.warnings, ElementsAre(HasSubstr(R"("t" has no tasks)"), HasSubstr("exists for no task")));
}

TEST_F(JobKeysTest, ReadsTablesWithoutHeader) {
  const std::string job = R"(tables = [{path = "t.bed", columns = ["chrom", "start", "end"]}]
tasks.t = {for = ["chrom", "start"], command = "x"})";
  for (const char* text :
       {"chr1\t0\t10\nchr1\t10\t020\n", "sep=,\nchr1,0,10\r\nchr1,10,020",
        "track\tname=a\tcolor=0\nchr1\t0\t10\n\ufeffchr1\t10\t020", "chrom;start;end\nchr1;0;10\nchr1;10;020",
        "\ufeff#chrom\tstart\tend\nbrowser hide all\ntrack name=\"a b\"\nchr1\t0\t10\tx,y\n\nchr1\t10\t020\n"}) {
    write_text("t.bed", text);
    load_job("job.toml", job);
    EXPECT_THAT(get_task_names(), ElementsAre("t/chr1/0", "t/chr1/10")) << text;
    EXPECT_THAT(get_environment("t/chr1/10"), ElementsAre("chrom=chr1", "start=10", "end=020"));
  }
  for (const char* row : {"Total\t\t10", "Total\t0\t10", "\tSUM\t10"}) {
    write_text("t.bed", std::string("chr1\t0\t10\n") + row);
    expect_errors("job.toml", {{job, "t.bed:2", "may be a summary"}});
  }
  for (const std::string header : {"chr\tstart\tstop\n", "chr\tchromStart\tchromEnd\n"}) {
    write_text("t.bed", header + "chr1\t0\t10\n");
    // The second job ignores the columns that have numbers.
    expect_errors("job.toml", {{job, "t.bed:1", "may be a header"},
                               {"tables = [{path = 't.bed', columns = ['chrom']}]", "t.bed:1", "may be a header"}});
  }
  write_text("t.bed", "chrom\tstart\tend\nunmapped\tNA\tNA\nchr1\t0\t10\n");
  load_job("job.toml", job);
  EXPECT_THAT(get_task_names(), ElementsAre("t/unmapped/NA", "t/chr1/0"));
  write_text("t.bed", "# comment\nchr1\t0\t10\nchr2\t5\n");
  expect_errors("job.toml",
                {{job, "t.bed:3", "has 2 cells"},
                 {"tables = [{path = 't.bed', colums = ['a']}]", "job.toml:1", R"(did you mean "columns"?)"},
                 {"tables = [{path = 't.bed', columns = []}]", "job.toml:1", "must be a path or"},
                 {"tables = [{path = 't.bed', columns = ['a', 'A']}]", "job.toml:1", "both named"}});
}

TEST_F(JobKeysTest, EmptyCellIsNoFile) {
  const std::string files = "[files]\nr1 = '{fq1}'\nr2 = '{fq2}'";
  for (const char* keys : {"inputs = 'files/*'", "inputs = 'files/r1'\noptional_inputs = 'files/r2'"}) {
    load_job("job.toml", make_job(fmt::format("for = ['sample', 'lane']\n{}", keys)) + files);
    EXPECT_THAT(get_input_paths("t/A/L1"), ElementsAre("files/r1", "files/r2"));
    EXPECT_THAT(get_input_paths("t/B/L1"), ElementsAre("files/r1"));
  }
  EXPECT_THAT(get_error("job.toml", make_job("inputs = 'files/r2'") + files), HasSubstr(R"("fq2" is empty)"));
  std::filesystem::remove(directory_ / "b1");
  load_job("job.toml", make_job("for = 'sample'\nwhere = 'fq2!='\ninputs = ['files/r1', 'files/r2']") + files);
  EXPECT_THAT(get_input_paths("t/A"), ElementsAre("files/r1", "files/r2"));
}

TEST_F(JobKeysTest, ColumnsLimitVariablesAndFingerprint) {
  const std::string job = make_job("for = 'sample'\ncolumns = ['GB']");
  load_job("job.toml", job);
  EXPECT_THAT(get_environment("t/B"), ElementsAre("sample=B", "gb=16"));
  const uint64_t fingerprint = graph_->get_fingerprint(get_task("t/B"));
  expect_errors("job.toml",
                {{make_job("columns = []\nfor = 'sample'", "echo $gb"), "job.toml:3", R"(not in "columns")"},
                 {make_job("columns = ['gb']"), "job.toml:3", R"(no axis in "for")"},
                 {make_job("columns = ['note']"), "job.toml:3", R"(did you mean "notes"?)"}});
  for (const auto& [sheet, is_equal] : {std::pair("sample,gb,site\nB,16,x\n", true), {"sample,gb\nB,17\n", false}}) {
    write_text("sheet.csv", sheet);
    load_job("job.toml", job);
    EXPECT_EQ(graph_->get_fingerprint(get_task("t/B")) == fingerprint, is_equal);
  }
}

TEST_F(JobKeysTest, JobEnvironmentIsOverriddenByTheTasks) {
  load_job("job.toml", "env = {A = '1', B = '2'}\ntasks.t = {command = 'x', env = {B = '3'}}");
  EXPECT_THAT(get_environment("t"), ElementsAre("A=1", "B=3"));
  const uint64_t fingerprint = graph_->get_fingerprint(0);
  for (const char* text : {R"({"name":"t","command":"x","env":{"B":"3"}})"
                           "\n"
                           R"({"env":{"A":"1","B":"2"}})",
                           R"({"name":"t","command":"x","env":{"B":"3","A":"1"}})"}) {
    load_job("job.jsonl", text);
    EXPECT_THAT(get_environment("t"), ElementsAre("A=1", "B=3"));
    EXPECT_EQ(graph_->get_fingerprint(0), fingerprint);
  }
}

TEST_F(JobKeysTest, ResourcesComeFromColumns) {
  load_job("job.toml", make_job("for = 'sample'\ncolumns = []\nmemory = ['{gb}G', '20G', '30G', '40G']\ncpus = '{gb}'\n"
                                "disk = '{gb}G'\ntimeout = '{gb}s'\nresources = {gpu = '{gb}', none = 0}\n"
                                "retry_delay = '30s'\ncopy_inputs = true"));
  const TaskSettings& settings = get_settings("t/B");
  EXPECT_EQ(get_settings("t/A").memory_bytes, 4 * kGibibyte);
  EXPECT_EQ(settings.get_memory_bytes(0), 16 * kGibibyte);
  EXPECT_EQ(settings.get_memory_bytes(1), 20 * kGibibyte);
  EXPECT_EQ(settings.get_memory_bytes(9), 40 * kGibibyte);
  EXPECT_EQ(settings.retries, 3);
  EXPECT_EQ(settings.cpus, 16);
  EXPECT_EQ(settings.disk_hint_bytes, 16 * kGibibyte);
  EXPECT_EQ(settings.get_retry_delay_us(1), 30 * kSecond);
  EXPECT_EQ(settings.get_retry_delay_us(3), 120 * kSecond);
  EXPECT_EQ(settings.get_retry_delay_us(10000), 86400 * kSecond);
  EXPECT_THAT(settings.resources, ElementsAre(ResourceCount{"gpu", 16}));
  EXPECT_EQ(get_spec("t/A").timeout_ms(), 4000);
  EXPECT_EQ(get_spec("t/A").resources(0).count(), 4);
  EXPECT_TRUE(get_spec("t/A").copy_inputs());
  EXPECT_THAT(get_environment("t/A"), ElementsAre("sample=A"));
}

TEST_F(JobKeysTest, RefusesKeysThatCouldHaveNoEffect) {
  const auto make_case = [](std::string_view keys, std::string cause) {
    return ErrorCase{make_job(fmt::format("{}\nfor = 'sample'", keys)), "job.toml:3", std::move(cause)};
  };
  expect_errors("job.toml", {make_case("memory = '{lane}'", "2 distinct values"),
                             make_case("cpus = '{sample}'", R"(rows with sample="A")"),
                             make_case("memory = ['8G', '4G']", "ascending"),
                             make_case("memory = []", "empty list"),
                             make_case("retries = 0\nmemory = ['4G', '8G']", "never reaches"),
                             make_case("resources = {GPU = 1}", "lower-case"),
                             make_case("resources = {memory = 1}", "key of its own"),
                             make_case("resources = {gpu = 0.5}", "integer"),
                             make_case("retry_delay = '2d'", "limit of 24h"),
                             make_case("env = {PWD = '/'}", "working directory"),
                             make_case("results = '*'", R"(not in "outputs")"),
                             make_case("optional_inputs = 'tt/o'", "no array is named"),
                             {make_job("") + "[files]\n'{sample}.fq' = '{fq1}'", "job.toml:6", "placeholders"}});
}

TEST_F(JobKeysTest, WarnsOfUsualMistakes) {
  load_job("job.toml",
           make_job("memory = 8000\noutputs = '*.bam'\nfor = 'sample'", "cat {sample}") + "[files]\nr = 'a1'");
  EXPECT_THAT(job_.warnings, UnorderedElementsAre(HasSubstr("job.toml:3: in [tasks.t]: memory=8000 means 8000 bytes"),
                                                  HasSubstr("job.toml:4: in [tasks.t]: output \"*.bam\" is a literal"),
                                                  HasSubstr("job.toml:6: in [tasks.t]: {sample} is literal text"),
                                                  HasSubstr("job.toml:8: no task gets file \"r\"")));
  load_job("job.toml", make_job("memory = '8000M'\nfor = 'sample'", "cat ${sample} {1..3}"));
  EXPECT_THAT(job_.warnings, ElementsAre());
  load_job("job.jsonl", R"({"name":"t","command":"x","memory":8})");
  EXPECT_THAT(job_.warnings, ElementsAre(HasSubstr(R"(job.jsonl:1: in task "t", key "memory": memory=8 means)")));
}

TEST_F(JobKeysTest, InputIsOptionalUnlessItIsAlsoRequired) {
  load_job("job.jsonl", R"({"name":"p","command":"x","outputs":["a","b","c"]}
{"name":"t","command":"x","optional_inputs":["p/*"],"inputs":["p/b"]})");
  const auto resumed = get_value(make_resumed_graph(*graph_, {true, false}, {{0, {}}, {1, {}}, {2, {}}}));
  for (const auto& graph : {graph_, resumed}) {
    EXPECT_EQ(graph->get_inputs(1).size(), 3U);
    for (const ObjectIndex input : graph->get_inputs(1)) {
      EXPECT_EQ(graph->is_optional_input(1, input), graph->get_object_name(input) != "p/b");
    }
  }
  pb::TaskSpec spec;
  google::protobuf::RepeatedField<uint32_t> objects;
  graph_->build_task_spec(1, &spec, &objects, [](ObjectIndex object) { return object == 0; });
  EXPECT_THAT(spec.input_paths(), ElementsAre("p/b", "p/c"));
  EXPECT_THAT(objects, ElementsAre(1, 2));
}

TEST_F(JobKeysTest, FingerprintCoversTheIndexOnlyIfTheTaskNamesIt) {
  write_text("scripts/run.sh", "echo $HANDOFF_TASK_INDEX");
  const std::string job = R"(tables = "sheet.csv"
files = {script = "scripts/run.sh", scripts = "scripts", data = "a1"}
tasks.command = {for = "sample", command = "echo $HANDOFF_TASK_INDEX"}
tasks.script = {for = "sample", inputs = "files/script", command = "x"}
tasks.directory = {for = "sample", inputs = "files/scripts", command = "x"}
tasks.plain = {for = "sample", inputs = "files/data", command = "x"})";
  write_text("sheet.csv", "sample\nB\n");
  load_job("job.toml", job);
  const auto before = graph_;
  write_text("sheet.csv", "sample\nA\nB\n");
  load_job("job.toml", job);
  for (const std::string name : {"command/B", "script/B", "directory/B", "plain/B"}) {
    EXPECT_EQ(graph_->get_fingerprint(get_task(name)) == before->get_fingerprint(before->find_task(name).value()),
              name == "plain/B");
  }
}

TEST_F(JobKeysTest, ConstantDirectoryOfJobIsDefaultAndKeepsFingerprints) {
  const std::string steps = R"(tasks.plain = {command = "x"}
tasks.off = {command = "x", constant_directory = false}
tasks.on = {command = "x", constant_directory = true}
tasks.wrapped = {command = "x", wrapper = "env"})";
  const auto list_constant_tasks = [&] {
    Strings names = get_task_names();
    std::erase_if(names, [&](const std::string& name) {
      return graph_->get_data().get_template(get_task(name)).constant_directory == 0;
    });
    return names;
  };
  load_job("job.toml", steps);
  EXPECT_THAT(list_constant_tasks(), ElementsAre("on"));
  const uint64_t fingerprint = graph_->get_fingerprint(get_task("plain"));
  load_job("job.toml", "constant_directory = true\n" + steps);
  EXPECT_THAT(list_constant_tasks(), UnorderedElementsAre("plain", "on"));
  EXPECT_EQ(graph_->get_fingerprint(get_task("plain")), fingerprint);
  load_job("job.jsonl", "{\"name\":\"t\",\"command\":\"x\"}\n{\"constant_directory\":true}");
  EXPECT_THAT(list_constant_tasks(), ElementsAre("t"));
  expect_errors("job.toml",
                {{make_job("constant_directory = true\nwrapper = 'env'"), "job.toml:3", "excludes \"wrapper\""}});
}

TEST_F(JobKeysTest, SpeculateOfJobIsDefaultAndKeepsFingerprints) {
  const std::string steps = R"(tasks.plain = {command = "x"}
tasks.off = {command = "x", speculate = false}
tasks.on = {command = "x", speculate = true}
tasks.never = {command = "x", rerun = "never"})";
  const auto list_speculating_tasks = [&] {
    Strings names = get_task_names();
    std::erase_if(names, [&](const std::string& name) { return !get_settings(name).speculate; });
    return names;
  };
  load_job("job.toml", steps);
  EXPECT_THAT(list_speculating_tasks(), ElementsAre("on"));
  const uint64_t fingerprint = graph_->get_fingerprint(get_task("plain"));
  load_job("job.toml", "speculate = true\n" + steps);
  EXPECT_THAT(list_speculating_tasks(), UnorderedElementsAre("plain", "on"));
  EXPECT_EQ(graph_->get_fingerprint(get_task("plain")), fingerprint);
  load_job("job.jsonl", "{\"name\":\"t\",\"command\":\"x\"}\n{\"speculate\":true}");
  EXPECT_THAT(list_speculating_tasks(), ElementsAre("t"));
  expect_errors("job.toml", {{make_job("speculate = true\nrerun = 'never'"), "job.toml:3", "may run a task twice"}});
}

TEST_F(JobKeysTest, RefusesUnpairedSurrogateAndKeepsRawBytes) {
  load_job("job.jsonl", R"({"name":"t","command":"x","env":{"A":"\ud83d\ude00\\udce9","B":"caf)"
                        "\xe9\"}}");
  EXPECT_THAT(get_environment("t"), ElementsAre("A=\U0001F600\\udce9", "B=caf\xe9"));
  expect_errors("job.jsonl", {{R"({"name":"t","command":"caf\udce9"})", "job.jsonl:1", "unpaired surrogate"}});
}

TEST_F(JobKeysTest, RefusesOversizedLineWithoutLoadingTheFile) {
  write_text("job.jsonl", "{\"name\":\"t\",\"command\":\"x\"}\n[");
  std::filesystem::resize_file(directory_ / "job.jsonl", uint64_t{3} << 30);
  EXPECT_THAT(get_message(load_job_file(directory_ / "job.jsonl").status()),
              HasSubstr("job.jsonl:2: the line exceeds the limit of 256.0 MiB"));
}

}  // namespace
}  // namespace handoff
