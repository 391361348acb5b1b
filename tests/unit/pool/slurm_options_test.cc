#include "pool/slurm_options.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

namespace handoff {
namespace {

std::vector<std::string> split_words(const char* text) { return absl::StrSplit(text, ' ', absl::SkipEmpty()); }

TEST(SlurmOptionsTest, RefusesOptionsThatHideOrMultiplyTheJobs) {
  const std::pair<const char*, const char*> test_cases[] = {{"--mem 1G --array=1-4", "--array"},
                                                            {"-a1-4", "--array"},
                                                            {"-J name", "--job-name"},
                                                            {"--wait", "--wait"},
                                                            {"--wrap true", "--wrap"},
                                                            {"--mem=1G script.sh", "script.sh is not"},
                                                            {"--mem 1G script.sh", "script.sh is not"},
                                                            {"--exclusive worker.sbatch", "worker.sbatch is not"}};
  for (const auto& [options, expected_text] : test_cases)
    EXPECT_THAT(std::string(check_sbatch_options(split_words(options)).message()), testing::HasSubstr(expected_text));
  for (const char* options : {"", "-A lab -p long --wait-all-nodes=1 --time 8:00:00 --exclusive"})
    EXPECT_EQ(check_sbatch_options(split_words(options)), absl::OkStatus());
}

TEST(SlurmOptionsTest, PredictsTheShapeOnlyIfTheOptionsDetermineIt) {
  struct TestCase {
    const char* options;
    const char* worker_options;
    uint32_t expected_cpus;  // 0: there is no prediction.
    uint64_t expected_memory_mib;
  };
  const TestCase test_cases[] = {{"--cpus-per-task 16 --mem 64G", "--disk-limit=1G", 16, 65536},
                                 {"-c4 --mem=500", "", 4, 500},
                                 {"-c 2 -c 3 --mem-per-cpu=2GB", "", 3, 6144},
                                 {"-c 2", "", 0, 0},
                                 {"-c 2 --mem=0", "", 0, 0},
                                 {"--mem=1G", "", 0, 0},
                                 {"-c 2 --mem=1G --exclusive", "", 0, 0},
                                 {"-c 2 --mem=1G --gres=gpu:1", "", 0, 0},
                                 {"-c 2 --mem=1G", "--resource=license=1", 0, 0}};
  for (const auto& [options, worker_options, expected_cpus, expected_memory_mib] : test_cases) {
    SCOPED_TRACE(options);
    const pb::WorkerShape shape =
        predict_worker_shape(split_words(options), split_words(worker_options)).value_or(pb::WorkerShape());
    EXPECT_EQ(shape.cpus(), expected_cpus);
    EXPECT_EQ(shape.memory_bytes(), expected_memory_mib << 20);
  }
}

}  // namespace
}  // namespace handoff
