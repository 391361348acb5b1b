#include <cstring>

#include "job/names.h"
#include "job/resumed_graph.h"
#include "job_test_support.h"

namespace handoff {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kJsonLines = R"({"files":{"ref":"ref.fa"},"priority":1}
{"name":"a","command":"x","inputs":["files/ref"],"outputs":["o","p/q"],"results":["o"],"env":{"K":"v"},"timeout":"1m","memory":["1G","2G"]}
{"name":"b/c","command":["y","z"],"optional_inputs":["a/o"],"outputs":["o"],"results":["o"],"keep_logs":true,"array":"s","resources":{"gpu":1}})";

constexpr std::string_view kToml = R"(axes = {i = 2, j = ["x", "y"]}
files = {ref = "ref.fa"}
[tasks.a]
for = ["i"]
inputs = ["files/ref"]
outputs = ["{j}.o"]
command = "x"
[tasks.b]
for = ["j"]
inputs = ["a/{j}.o", "a[i=1]/*"]
outputs = ["o"]
results = ["o"]
command = "y")";

const CompileOptions kOptions{.known_contents = {{"ref.fa", {10, {1, 2}}}}};

// Calls every accessor and checks what the header of JobGraph promises.
void check_invariants(const JobGraph& graph) {
  ASSERT_EQ(graph.get_topological_order().size(), graph.get_task_count());
  std::vector<std::vector<TaskIndex>> consumers(graph.get_object_count());
  std::set<TaskIndex> earlier_tasks;
  for (const TaskIndex task : graph.get_topological_order()) {
    for (const ObjectIndex object : graph.get_inputs(task)) {
      ASSERT_TRUE(earlier_tasks.contains(graph.get_producer(object)));
      consumers.at(object).push_back(task);
    }
    ASSERT_TRUE(earlier_tasks.insert(task).second);
    ASSERT_LT(graph.get_settings(task).array, graph.get_array_count());
    ASSERT_TRUE(graph.find_task(graph.get_task_name(task)));
    pb::TaskSpec spec;
    ASSERT_TRUE(spec.ParseFromString(build_spec(graph, task).SerializeAsString()));
    ASSERT_EQ(spec.output_names_size(), graph.get_output_count(task));
    ASSERT_THAT(spec.input_labels_size(), testing::AnyOf(0, spec.input_paths_size()));
    ASSERT_THAT(spec.output_labels_size(), testing::AnyOf(0, spec.output_names_size()));
    for (const std::string& path : spec.input_paths()) ASSERT_EQ(find_path_problem(path), nullptr) << path;
  }
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    std::ranges::sort(consumers[object]);
    ASSERT_EQ(std::ranges::adjacent_find(consumers[object]), consumers[object].end());
    ASSERT_THAT(graph.get_consumers(object), testing::ElementsAreArray(consumers[object]));
    ASSERT_EQ(find_path_problem(graph.get_object_name(object)), nullptr);
    if (!graph.get_settings(graph.get_producer(object)).is_upload) continue;
    ASSERT_FALSE(graph.is_result(object));
    if (!consumers[object].empty()) graph.get_upload_content(object);
  }
}

TEST(JobGraphTest, RejectsTruncatedOrDamagedBytesAndOtherVersions) {
  const std::string bytes = get_value(compile_toml(kToml, kOptions)).graph->serialize();
  EXPECT_EQ(get_value(JobGraph::parse(bytes))->serialize(), bytes);
  EXPECT_FALSE(JobGraph::parse(bytes + "x").ok());
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    EXPECT_FALSE(JobGraph::parse(bytes.substr(0, offset)).ok()) << offset;
    std::string damaged = bytes;
    damaged[offset] ^= 1;
    EXPECT_FALSE(JobGraph::parse(damaged).ok()) << offset;
  }
  std::string next_version = bytes;
  next_version[8] = 7;
  EXPECT_THAT(get_message(JobGraph::parse(next_version).status()), HasSubstr("format version 7"));
}

TEST(JobGraphTest, MutatedGraphWithValidChecksumIsRejectedOrConsistent) {
  const std::string originals[] = {get_value(compile_toml(kToml, kOptions)).graph->serialize(),
                                   get_value(compile_json_lines(std::string(kJsonLines), kOptions)).graph->serialize()};
  int accepted_count = 0;
  for (uint64_t seed = 0; seed < 30'000 && !HasFailure(); ++seed) {
    std::minstd_rand random(mix_bits(seed));
    std::string bytes = originals[seed % 2];
    const size_t body_bytes = bytes.size() - sizeof(Checksum);
    for (int count = random() % 3; count >= 0; --count)
      bytes[random() % body_bytes] = random() % 2 ? random() % 8 : random();
    const Checksum checksum = hash_bytes(std::string_view(bytes).substr(0, body_bytes));
    std::memcpy(&bytes[body_bytes], &checksum, sizeof(checksum));
    const auto graph = JobGraph::parse(bytes);
    if (!graph.ok()) continue;
    SCOPED_TRACE(seed);
    ++accepted_count;
    check_invariants(**graph);
  }
  EXPECT_GT(accepted_count, 1000);
}

TEST(JobGraphTest, MutatedJobFileIsRejectedWithALineOrCompilesToAValidGraph) {
  constexpr std::string_view kCharacters = "abijoxy019/*.,={}[]\"'\\ \n";
  int accepted_count = 0;
  for (uint64_t seed = 0; seed < 20'000 && !HasFailure(); ++seed) {
    std::minstd_rand random(mix_bits(seed));
    std::string text(seed % 2 ? kToml : kJsonLines);
    for (int count = random() % 2; count >= 0; --count) {
      const size_t offset = random() % text.size();
      const std::string inserted = random() % 4 ? std::string(random() % 2, kCharacters[random() % kCharacters.size()])
                                                : text.substr(random() % text.size(), 8);
      text.replace(offset, random() % 3, inserted);
    }
    SCOPED_TRACE(text);
    const auto job = seed % 2 ? compile_toml(text, kOptions, "job") : compile_json_lines(text, kOptions, "job");
    if (job.ok()) {
      ++accepted_count;
      check_invariants(*get_value(JobGraph::parse(job->graph->serialize())));
    } else {
      EXPECT_THAT(std::string(get_message(job.status())), testing::ContainsRegex("^job:[1-9][0-9]*: ."));
    }
  }
  EXPECT_GT(accepted_count, 1000);
}

TEST(JobGraphTest, ResumedGraphTurnsKeptTasksIntoUploads) {
  const auto graph = get_value(compile_json_lines(std::string(kJsonLines), kOptions)).graph;
  const std::vector<bool> is_kept = {true, false, true};
  EXPECT_THAT(get_message(make_resumed_graph(*graph, is_kept, {}).status()), HasSubstr("a/o"));
  const ObjectContent content{5, {6, 7}, true};
  const auto resumed =
      get_value(JobGraph::parse(get_value(make_resumed_graph(*graph, is_kept, {{0, content}}))->serialize()));
  check_invariants(*resumed);
  EXPECT_TRUE(resumed->get_settings(0).is_upload);
  EXPECT_THAT(resumed->get_inputs(0), ElementsAre());
  EXPECT_EQ(resumed->get_upload_content(0), content);
  EXPECT_EQ(resumed->get_fingerprint(1), graph->get_fingerprint(1));
  EXPECT_EQ(build_spec(*resumed, 1).SerializeAsString(), build_spec(*graph, 1).SerializeAsString());
  EXPECT_TRUE(resumed->is_result(resumed->get_first_output(1)));
}

TEST(JobGraphTest, ResumedGraphUploadsEachReadOutputSeparately) {
  const auto graph = get_value(compile_toml(R"(
    axes.sample = ["S1"]
    tasks.a = { for = "sample", command = "true", outputs = ["x", "y"], results = ["x", "y"], keep_logs = true }
    tasks.b = { command = "true", inputs = ["a/x", "a/y"] })"))
                         .graph;
  const std::map<ObjectIndex, ObjectContent> contents = {{0, {5, {6, 7}}}, {1, {8, {9, 10}}}};
  const auto resumed =
      get_value(JobGraph::parse(get_value(make_resumed_graph(*graph, {true, false}, contents))->serialize()));
  const std::span<const ObjectIndex> inputs = resumed->get_inputs(1);
  EXPECT_NE(resumed->get_producer(inputs[0]), resumed->get_producer(inputs[1]));
  EXPECT_EQ(resumed->get_upload_content(inputs[1]), contents.at(1));
  EXPECT_EQ(resumed->get_object_name(inputs[1]), "a/S1/y");
  EXPECT_EQ(resumed->get_kept_result_count(), 4U);
  EXPECT_EQ(build_spec(*resumed, 1).SerializeAsString(), build_spec(*graph, 1).SerializeAsString());
}

}  // namespace
}  // namespace handoff
