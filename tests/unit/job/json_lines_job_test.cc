#include "base/archive.h"
#include "base/checksum.h"
#include "job/job_limits.h"
#include "job_test_support.h"

namespace handoff {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using JsonLinesJobTest = JobTest;

TEST_F(JsonLinesJobTest, ResolvesInputsOfLinesInAnyOrder) {
  load_job("job.jsonl",
           R"({"name":"merge","command":["prog","a b"],"inputs":["split/y","split/*"],"outputs":["z"],"results":["z"]}
{"name":"split","command":"true","outputs":["x","y"],"keep_logs":true})");
  EXPECT_EQ(graph_->get_name(), "job");
  EXPECT_THAT(graph_->get_topological_order(), ElementsAre(1, 0));
  EXPECT_THAT(get_input_paths("merge"), ElementsAre("split/y", "split/x"));
  EXPECT_THAT(get_spec("merge").arguments(), ElementsAre("prog", "a b"));
  EXPECT_THAT(get_spec("split").arguments(), ElementsAre("bash", "-euo", "pipefail", "-c", "true"));
  EXPECT_THAT(get_result_names(), ElementsAre("merge/z", "split/stdout.log", "split/stderr.log"));
  EXPECT_EQ(graph_->find_task("spl"), std::nullopt);
}

TEST_F(JsonLinesJobTest, ReadsEveryKey) {
  load_job(
      "job.jsonl",
      R"({"name":"t","command":["run"],"wrapper":["env","-i"],"cpus":"4","memory":"2GiB","disk":1000,"retries":0,)"
      R"("timeout":1.5,"env":{"B":2,"A":"x=y"},"rerun":"equivalent","array":"stage","max_concurrent":3,"inputs":null})"
      "\n"
      R"({"name":"nightly","priority":-2,"max_failed_tasks":7})");
  EXPECT_EQ(graph_->get_name(), "nightly");
  EXPECT_EQ(graph_->get_priority(), -2);
  EXPECT_EQ(graph_->get_max_failed_tasks(), 7);
  const TaskSettings& settings = graph_->get_settings(0);
  EXPECT_THAT(settings, testing::FieldsAre(4, uint64_t{2} << 30, 1000, 0, RerunMode::kEquivalent, false, false, false,
                                           0, false, false, 0, ElementsAre(), ElementsAre()));
  EXPECT_THAT(graph_->get_array(0), testing::FieldsAre("stage", 3));
  EXPECT_EQ(get_spec("t").timeout_ms(), 1500);
  EXPECT_THAT(get_spec("t").arguments(), ElementsAre("env", "-i", "run"));
  EXPECT_THAT(get_environment("t"), ElementsAre("A=x=y", "B=2"));
}

TEST_F(JsonLinesJobTest, AcceptsByteOrderMarkCarriageReturnsAndEmptyLines) {
  load_job("job.JSONL", "\ufeff{\"name\":\"a\",\"command\":\"x\"}\r\n\r\n  {\"name\":\"b\",\"command\":\"x\"}  \r\n");
  EXPECT_THAT(get_task_names(), ElementsAre("a", "b"));
}

TEST_F(JsonLinesJobTest, ResolvesNamesWithSlashes) {
  load_job("job.jsonl", R"({"name":"a","command":"x","outputs":["c/d"]}
{"name":"a/b","command":"x","outputs":["d"]}
{"name":"z","command":"x","inputs":["a/c/d","a/b/d"]})");
  EXPECT_THAT(graph_->get_inputs(2), ElementsAre(0, 1));
}

TEST_F(JsonLinesJobTest, HashesFilesAndDirectoriesThatHaveConsumers) {
  write_text("data/ref", "ACGT");
  write_text("data/index/part", generate_bytes(300'000, 1));
  load_job("job.jsonl", R"({"files":{"ref":"data/ref","index":"data/index","unused":"data/ref"}}
{"name":"a","command":"x","inputs":["files/ref","files/index"]})");
  const auto inputs = graph_->get_inputs(0);
  EXPECT_THAT(get_input_names(*graph_, 0), ElementsAre("files/ref", "files/index"));
  EXPECT_EQ(graph_->get_upload_content(inputs[0]), (ObjectContent{4, hash_bytes("ACGT")}));
  ASSERT_OK(
      pack_directory(directory_ / "data/index", get_value(open_file(directory_ / "tar", O_WRONLY | O_CREAT)).get()));
  const FileDigest archive = get_value(hash_file(directory_ / "tar"));
  EXPECT_EQ(graph_->get_upload_content(inputs[1]), (ObjectContent{archive.size_bytes, archive.checksum, true}));
  EXPECT_EQ(job_.upload_paths, (std::map<ObjectIndex, std::string>{{inputs[0], directory_ / "data/ref"},
                                                                   {inputs[1], directory_ / "data/index"}}));
  const TaskSettings& settings = graph_->get_settings(graph_->get_producer(inputs[0]));
  EXPECT_TRUE(settings.is_upload);
  EXPECT_EQ(settings.rerun, RerunMode::kNever);
}

TEST_F(JsonLinesJobTest, WildcardSelectsAllFiles) {
  load_job("job.jsonl", R"({"files":{"b":"job.jsonl","a":"job.jsonl"}}
{"name":"t","command":"x","inputs":["files/*"],"outputs":["o"]})");
  EXPECT_THAT(get_input_paths("t"), ElementsAre("files/b", "files/a"));
}

TEST_F(JsonLinesJobTest, ReportsLineAndCause) {
  const auto make_task = [](std::string_view name, std::string_view keys = "") {
    return fmt::format(R"({{"name":"{}","command":"x"{}{}}})"
                       "\n",
                       name, keys.empty() ? "" : ",", keys);
  };
  const std::string first = make_task("align", R"("outputs":["bam"])");
  std::vector<ErrorCase> error_cases = {
      {"", "job.jsonl:1", "no tasks"},
      {make_task("a", R"("inputs":["b/o"],"outputs":["o"])") + make_task("b", R"("inputs":["a/o"],"outputs":["o"])"),
       "job.jsonl:1", "cycle, in which each task reads an output of the next: a -> b -> a"},
      {R"({"priority":1})"
       "\n"
       R"({"priority":2})",
       "job.jsonl:2", "line 1 already has"},
  };
  const std::pair<std::string, std::string> second_lines[] = {
      {"{\"name\":", "invalid JSON at column 9"},
      {"[1]", "one JSON object"},
      {std::string(1'000'000, '['), "invalid JSON"},
      {std::string("{\0", 2), "UTF-8"},
      {R"({"name":"b"})", R"("command" is missing)"},
      {R"({"command":"x"})", R"("name" is missing)"},
      {R"({"name":"b","command":[]})", R"("command" is empty)"},
      {R"({"name":"b","command":["a",1]})", R"(each element of "command" must be a string)"},
      {R"({"name":"b","command":"a\u0000"})", "NUL"},
      {R"({"name":"b","command":")" + std::string(200'000, 'x') + "\"}", "limit of 131071"},
      {R"({"files":{"ref":"missing.fa"}})", "missing.fa: No such file"},
      {R"({"files":{"../ref":"job.jsonl"}})", "escape"},
      {make_task("align"), "duplicate task name \"align\", first used on line 1"},
      {make_task("../b"), "escape"},
      {make_task("files"), "reserved"},
      {make_task("b\\n"), "control character"},
      {make_task("b\xff"), "UTF-8"},
      {make_task(std::string(256, 'b')), "255 bytes"},
      {make_task("align/bam"), "collides as a path with output \"bam\""},
      {make_task("b", R"("ouputs":[])"), R"(unknown key "ouputs"; did you mean "outputs"?)"},
      {make_task("b", R"("for":["x"])"), R"(unknown key "for")"},
      {make_task("b", R"("cpus":1,"cpus":2)"), "duplicate key"},
      {make_task("b", R"("cpus":0)"), R"("cpus" must be an integer from 1)"},
      {make_task("b", R"("memory":"lots")"), "\"memory\""},
      {make_task("b", R"("timeout":-1)"), "\"timeout\""},
      {make_task("b", R"("rerun":"nevr")"), R"(did you mean "never"?)"},
      {make_task("b", R"("env":{"HANDOFF_CPUS":"1"})"), "reserved"},
      {make_task("b", R"("max_concurrent":1)"), "needs the key \"array\""},
      {make_task("b", R"("outputs":["/etc/x"])"), "absolute"},
      {make_task("b", R"("outputs":["x","x"])"), "duplicate output"},
      {make_task("b", R"("outputs":["x/y","x.z","x"])"), R"(output "x" collides with output "x/y")"},
      {make_task("b", R"("outputs":["x"],"results":["y"])"), "not in \"outputs\""},
      {make_task("b", R"("inputs":["align"])"), "PRODUCER/OUTPUT"},
      {make_task("b", R"("inputs":["/align"])"), "no task is named"},
      {make_task("b", R"("inputs":["algin/bam"])"), R"(no task is named "algin"; did you mean "align"?)"},
      {make_task("b", R"("inputs":["align/bai"])"), R"(has no output "bai"; did you mean "bam"?)"},
      {make_task("b", R"("inputs":["files/ref"])"), "has no entry"},
      {make_task("b", R"("inputs":["b/o"],"outputs":["o"])"), "b -> b"},
  };
  for (const auto& [line, cause] : second_lines) error_cases.push_back({first + line, "job.jsonl:2", cause});
  expect_errors("job.jsonl", error_cases);
}

TEST_F(JsonLinesJobTest, RefusesOversizedFileWithoutReadingIt) {
  write_text("job.jsonl", "");
  std::filesystem::resize_file(directory_ / "job.jsonl", kMaxJsonLinesBytes + 1);
  EXPECT_THAT(get_message(load_job_file(directory_ / "job.jsonl").status()), HasSubstr("limit of 8.0 GiB"));
}

TEST_F(JsonLinesJobTest, RefusesLineWithTooManyValuesBeforeBuildingIt) {
  EXPECT_THAT(get_error("job.jsonl", std::string(kMaxJsonLineValueCount + 1, '[')),
              HasSubstr("job.jsonl:1: the line exceeds the limit of 6000000 values"));
}

TEST_F(JsonLinesJobTest, CompilesLongChainThatSpansManyChunks) {
  constexpr int kTaskCount = 100'000;
  std::string text;
  for (int task = 0; task < kTaskCount; ++task) {
    text += fmt::format(R"({{"name":"t{}","command":"x","outputs":"o","inputs":"t{}/o"}})"
                        "\n",
                        task, task + 1);
  }
  load_job("job.jsonl", text + fmt::format(R"({{"name":"t{}","command":"x","outputs":"o"}})", kTaskCount));
  EXPECT_EQ(graph_->get_topological_order().front(), kTaskCount);
  EXPECT_THAT(get_input_paths("t77777"), ElementsAre("t77778/o"));
  EXPECT_THAT(get_error("job.jsonl", text),
              testing::StartsWith(R"(job.jsonl:100000: in task "t99999", key "inputs": unknown input)"));
  EXPECT_THAT(get_error("job.jsonl", text + "\n{\n" + text), testing::StartsWith("job.jsonl:100002: invalid JSON"));
}

TEST_F(JsonLinesJobTest, KeepsOrderOfEarlierAndLaterInputsAcrossChunks) {
  constexpr int kTaskCount = 12'000;
  write_text("reference", "text");
  // The lines have 6 kB, so the text of the first ones is freed before the last ones are read.
  std::string text = R"({"name":"named","files":{"ref":"reference"}})"
                     "\n"
                     R"({"name":"t0","command":"x","outputs":["o","p"]})";
  for (int task = 1; task < kTaskCount; ++task) {
    text += fmt::format(
        "\n"
        R"({{"name":"t{}","command":"{}","outputs":["o","p"],"inputs":["last/o","t{}/p","files/ref","t0/*"],)"
        R"("optional_inputs":"t{}/o"}})",
        task, std::string(6000, 'x'), task - 1, task / 2);
    if (task == 7) text.append(3'000'000, ' ');
  }
  load_job("job.jsonl", text + "\n" + R"({"name":"last","command":"x","outputs":"o"})");
  EXPECT_EQ(graph_->get_name(), "named");
  for (int task = 2; task < kTaskCount; task += 97) {
    ASSERT_THAT(get_input_names(*graph_, task), ElementsAre("last/o", fmt::format("t{}/p", task - 1), "files/ref",
                                                            "t0/o", "t0/p", fmt::format("t{}/o", task / 2)));
    ASSERT_FALSE(graph_->is_optional_input(task, graph_->get_inputs(task)[4]));
    ASSERT_TRUE(graph_->is_optional_input(task, graph_->get_inputs(task)[5]));
  }
}

TEST_F(JobTest, PlainArrayHasOneTaskPerIndex) {
  const CompiledJob job = get_value(compile_plain_array("20,1-7:3", {"/bin/echo", "$x"}, {.priority = 4}));
  graph_ = get_value(JobGraph::parse(job.graph->serialize()));
  EXPECT_THAT(get_task_names(), ElementsAre("array/1", "array/4", "array/7", "array/20"));
  EXPECT_EQ(graph_->get_priority(), 4);
  EXPECT_EQ(get_spec("array/20").index(), 20);
  EXPECT_THAT(get_spec("array/20").arguments(), ElementsAre("/bin/echo", "$x"));
  EXPECT_THAT(get_environment("array/20"), ElementsAre());
  for (const char* ranges : {"", "a", "5-1", "1-", "-1", "1-5:0", "1,1", "0-4000000000", "99999999999"}) {
    EXPECT_THAT(get_message(compile_plain_array(ranges, {"true"}).status()), testing::StartsWith("--array: "))
        << ranges;
  }
}

}  // namespace
}  // namespace handoff
