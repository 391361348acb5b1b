#include <set>

#include "job/resumed_graph.h"
#include "job_test_support.h"

namespace handoff {
namespace {

using testing::ElementsAre;

constexpr std::string_view kPipeline = R"(
axes = { sample = ["A", "B"], chunk = 2 }
files.reference = "reference"
external.tool = "reference"

[tasks.merge]
for = "sample"
inputs = ["files/reference", "external/tool", "align/bam", "split/count"]
command = "true"

[tasks.align]
for = ["sample", "chunk"]
inputs = "split/{chunk}.fq"
outputs = "bam"
command = "true"

[tasks.split]
for = "sample"
outputs = "count"
optional_outputs = "{chunk}.fq"
results = "{chunk}.fq"
keep_logs = true
command = "true"

[tasks.everything]
for = "sample"
inputs = "split/*"
optional_inputs = "align/bam"
command = "true"

[tasks.overlap]
for = "sample"
inputs = ["split/{chunk}.fq", "split/0.fq"]
command = "true"
)";

class OptionalOutputsTest : public JobTest {
 protected:
  void SetUp() override { write_text("reference", "ACGT"); }

  bool is_skipped(std::string_view task, const std::set<std::string>& absent_names) const {
    const auto is_absent = [&](ObjectIndex object) { return absent_names.contains(graph_->get_object_name(object)); };
    return !graph_->find_absent_entry(get_task(task), is_absent).empty();
  }

  uint64_t get_fingerprint(std::string_view producer_keys, std::string_view consumer_keys) {
    load_job("job.jsonl",
             fmt::format("{{\"name\":\"p\",\"command\":\"true\",{}}}\n{{\"name\":\"c\",\"command\":\"true\",{}}}",
                         producer_keys, consumer_keys));
    return graph_->get_fingerprint(get_task("c"));
  }
};

TEST_F(OptionalOutputsTest, FollowTheRequiredOutputsAndPrecedeTheLogs) {
  load_job("job.toml", kPipeline);
  const pb::TaskSpec spec = get_spec("split/A");
  EXPECT_THAT(spec.output_names(), ElementsAre("count", "0.fq", "1.fq", "stdout.log", "stderr.log"));
  EXPECT_THAT(spec.optional_outputs(), ElementsAre(1, 2));
  EXPECT_THAT(spec.output_patterns(), ElementsAre("?*.fq"));
  EXPECT_THAT(get_result_names(), testing::Contains("split/B/1.fq"));
}

TEST_F(OptionalOutputsTest, TaskIsSkippedIfOneEntryMatchesOnlyAbsentOutputs) {
  load_job("job.toml", kPipeline);
  EXPECT_TRUE(is_skipped("align/A/1", {"split/A/1.fq"}));
  EXPECT_FALSE(is_skipped("align/A/0", {"split/A/1.fq", "split/B/0.fq"}));
  EXPECT_FALSE(is_skipped("merge/A", {"align/A/1/bam"}));
  EXPECT_TRUE(is_skipped("merge/A", {"align/A/0/bam", "align/A/1/bam"}));
  EXPECT_TRUE(is_skipped("overlap/A", {"split/A/0.fq"}));
  EXPECT_FALSE(is_skipped("overlap/A", {"split/A/1.fq"}));
  EXPECT_FALSE(graph_->may_be_skipped(get_task("everything/A")));
  EXPECT_FALSE(graph_->may_be_skipped(get_task("split/A")));
}

TEST_F(OptionalOutputsTest, ResumedGraphKeepsTheEntriesAndSuppliesAbsence) {
  load_job("job.toml", kPipeline);
  std::vector<bool> is_kept(graph_->get_task_count());
  is_kept[get_task("split/A")] = true;
  const ObjectIndex first_output = graph_->get_first_output(get_task("split/A"));
  const ObjectContent content = {1, {2, 3}};
  const auto resumed = make_resumed_graph(
      *graph_, is_kept, {{first_output, content}, {first_output + 1, content}, {first_output + 2, kAbsentContent}});
  graph_ = get_value(JobGraph::parse(get_value(resumed)->serialize()));
  const auto is_absent = [&](ObjectIndex object) { return graph_->get_upload_content(object).is_absent; };
  EXPECT_THAT(graph_->find_absent_entry(get_task("align/A/0"), is_absent), testing::IsEmpty());
  EXPECT_THAT(graph_->find_absent_entry(get_task("align/A/1"), is_absent), testing::SizeIs(1));
}

TEST_F(OptionalOutputsTest, FingerprintCoversWhatDecidesASkip) {
  constexpr std::string_view kOptional = R"("optional_outputs":["a","b"])";
  constexpr std::string_view kRequired = R"("outputs":["a","b"])";
  const std::set<uint64_t> fingerprints = {get_fingerprint(kRequired, R"("inputs":["p/*"])"),
                                           get_fingerprint(kOptional, R"("inputs":["p/*"])"),
                                           get_fingerprint(kOptional, R"("inputs":["p/a","p/b"])"),
                                           get_fingerprint(kOptional, R"("optional_inputs":["p/*"])")};
  EXPECT_EQ(fingerprints.size(), 4);
  EXPECT_EQ(get_fingerprint(kRequired, R"("inputs":["p/*"])"), get_fingerprint(kRequired, R"("inputs":["p/a","p/b"])"));
}

TEST_F(OptionalOutputsTest, ErrorsNameTheLineAndTheCause) {
  const std::string task = "[tasks.t]\ncommand = 'true'\n";
  expect_errors("job.toml", {{task + "optional_outputs = 1", "job.toml:3", "\"optional_outputs\" must be a string"},
                             {task + "optional_outputs = '../a'", "job.toml:3", "output name \"../a\""},
                             {task + "optional_outputs = '{chunk}'", "job.toml:3", "chunk"},
                             {task + "outputs = 'a'\noptional_outputs = 'a'", "job.toml:3", "duplicate output \"a\""}});
}

}  // namespace
}  // namespace handoff
