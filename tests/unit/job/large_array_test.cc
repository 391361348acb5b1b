// Arrays with so many inputs that several threads match them.
#include "job_test_support.h"

namespace handoff {
namespace {

using testing::HasSubstr;
using LargeArrayTest = JobTest;

constexpr char kProducer[] = R"(
axes = { sample = 700, lane = 30, chunk = 30 }
tasks.split = { for = ["sample", "lane"], outputs = "c{chunk}", command = "true" }
[tasks.merge]
for = ["sample", "chunk"]
command = "true"
)";

TEST_F(LargeArrayTest, EachTaskGetsItsInputsInOrder) {
  load_job("job.toml", std::string(kProducer) + R"(inputs = "split/c{chunk}")");
  for (int sample = 0; sample < 700; sample += 9) {
    Strings expected_names;
    for (int lane = 0; lane < 30; ++lane)
      expected_names.push_back(fmt::format("split/{}/{}/c{}", sample, lane, sample % 30));
    const TaskIndex task = graph_->find_task(fmt::format("merge/{}/{}", sample, sample % 30)).value();
    ASSERT_EQ(get_input_names(*graph_, task), expected_names);
  }
}

TEST_F(LargeArrayTest, OptionalInputThatExistsGivesNoWarning) {
  load_job("job.toml", std::string(kProducer) + R"(optional_inputs = "split/c{chunk}")");
  EXPECT_THAT(job_.warnings, testing::Each(testing::Not(HasSubstr("exists for no task"))));
  const TaskIndex task = graph_->find_task("merge/699/29").value();
  EXPECT_TRUE(graph_->is_optional_input(task, graph_->get_inputs(task).back()));
}

TEST_F(LargeArrayTest, ErrorNamesFirstTaskAndItsLine) {
  for (const char* key : {"inputs", "optional_inputs"}) {
    EXPECT_THAT(get_error("job.toml", fmt::format(R"({}{} = "split/d{{chunk}}")", kProducer, key)),
                testing::AllOf(testing::StartsWith("job.toml:7: "), HasSubstr(R"("split/0/0" has no output "d0")")));
  }
}

}  // namespace
}  // namespace handoff
