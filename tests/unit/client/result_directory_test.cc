#include "client/result_directory.h"

#include <gmock/gmock.h>

#include "../base/test_support.h"
#include "client/resume.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

constexpr JobKey kJob = {0xfedcba9876543210, 7};
constexpr JobKey kOtherJob = {0xfedcba9876543210, 8};

ResultRecord make_record(std::string_view bytes, JobKey job = kJob, uint64_t fingerprint = 1, uint32_t attempt = 1) {
  return {{bytes.size(), hash_bytes(bytes)}, fingerprint, job, attempt};
}

class ResultDirectoryTest : public testing::Test {
 protected:
  absl::Status deliver_file(const std::string& path, std::string_view bytes, const ResultRecord& record) {
    const auto results = get_value(ResultDirectory::open(directory_.get_path(), record.job));
    const StagedResult result{results->get_staging_directory() / "0", path, record};
    EXPECT_OK(write_file(result.staged_path, bytes));
    return results->install_results({&result, 1});
  }

  TemporaryDirectory directory_;
};

using ManifestTest = ResultDirectoryTest;
using ResumeTest = ResultDirectoryTest;

TEST_F(ManifestTest, IgnoresLineTruncatedAtAnyByte) {
  const std::string path = "odd\tname\n\\ä/x";
  const std::string line = format_result_line(path, make_record("new"));
  for (size_t size = 0; size < line.size() - 1; ++size) {
    const TemporaryDirectory directory;
    ASSERT_OK(ResultDirectory::prepare(directory.get_path()));
    ASSERT_OK(
        append_to_manifest(directory.get_path(), format_result_line(path, make_record("old")) + line.substr(0, size)));
    ASSERT_OK(append_to_manifest(directory.get_path(), format_overwrite_line(kJob)));
    const Manifest manifest = get_value(load_manifest(directory.get_path()));
    EXPECT_THAT(manifest.results, testing::ElementsAre(testing::Pair(path, make_record("old")))) << "size=" << size;
    EXPECT_THAT(manifest.overwriting_jobs, testing::ElementsAre(kJob));
  }
}

TEST_F(ManifestTest, RefusesUnknownVersion) {
  ASSERT_OK(ResultDirectory::prepare(directory_.get_path()));
  ASSERT_OK(write_file(directory_ / ".handoff/manifest", "handoff-results\t2\n"));
  EXPECT_TRUE(absl::IsFailedPrecondition(load_manifest(directory_.get_path()).status()));
}

TEST_F(ResultDirectoryTest, ReplacesOnlyOwnResultsUnlessAllowed) {
  ASSERT_OK(deliver_file("t/x", "first", make_record("first")));
  ASSERT_OK(deliver_file("t/x", "rerun", make_record("rerun")));
  EXPECT_TRUE(absl::IsFailedPrecondition(deliver_file("t/x", "other", make_record("other", kOtherJob))));
  EXPECT_EQ(get_value(read_file(directory_ / "t/x")), "rerun");
  ASSERT_OK(ResultDirectory::allow_overwrite(directory_.get_path(), kOtherJob));
  ASSERT_OK(deliver_file("t/x", "other", make_record("other", kOtherJob)));
  EXPECT_EQ(get_value(read_file(directory_ / "t/x")), "other");
}

TEST_F(ResultDirectoryTest, ReplacesDirectoryByFile) {
  fs::create_directories(directory_ / "t/x/nested");
  ASSERT_OK(ResultDirectory::allow_overwrite(directory_.get_path(), kJob));
  ASSERT_OK(deliver_file("t/x", "file", make_record("file")));
  EXPECT_EQ(get_value(read_file(directory_ / "t/x")), "file");
}

TEST_F(ResultDirectoryTest, RefusesPathsOutsideResults) {
  for (const std::string& path : {std::string("t/../x"), (directory_ / "x").string(), std::string(".handoff/x")}) {
    EXPECT_TRUE(absl::IsInvalidArgument(deliver_file(path, "", make_record("")))) << path;
  }
}

TEST_F(ResultDirectoryTest, KeepsStagingDirectoryOfLiveCollector) {
  const auto first = get_value(ResultDirectory::open(directory_.get_path(), kJob));
  EXPECT_TRUE(absl::IsAlreadyExists(ResultDirectory::open(directory_.get_path(), kJob).status()));
  EXPECT_OK(ResultDirectory::open(directory_.get_path(), kOtherJob).status());
  EXPECT_TRUE(fs::exists(first->get_staging_directory()));
}

TEST_F(ResumeTest, SkipsProducerOnlyIfItsResultsAreFromOneAttempt) {
  const CompiledJob job = get_value(compile_json_lines(
      R"({"name":"p","command":"true","outputs":["a","b"],"results":["a","b"]}
         {"name":"c","command":"true","inputs":["p/*"],"outputs":["x"],"results":["x"]})"));
  const uint64_t fingerprint = job.graph->get_fingerprint(0);
  ASSERT_OK(ResultDirectory::allow_overwrite(directory_.get_path(), kOtherJob));
  ASSERT_OK(deliver_file("p/a", "a", make_record("a", kJob, fingerprint, 1)));
  struct TestCase {
    std::string_view name;
    ResultRecord second_record;
    uint64_t expected_skipped_count;
  };
  const TestCase test_cases[] = {
      {"same attempt", make_record("b", kJob, fingerprint, 1), 1},
      {"other fingerprint", make_record("b", kJob, fingerprint + 1, 1), 0},
      {"other bytes", make_record("c", kJob, fingerprint, 1), 0},
      {"other attempt", make_record("b", kJob, fingerprint, 2), 0},
      {"other job", make_record("b", kOtherJob, fingerprint, 1), 0},
  };
  for (const auto& [name, record, expected_skipped_count] : test_cases) {
    ASSERT_OK(deliver_file("p/b", "b", record));
    const ResumedJob resumed = get_value(plan_resume(job, directory_.get_path()));
    EXPECT_EQ(resumed.skipped_task_count, expected_skipped_count) << name;
    EXPECT_EQ(resumed.job.upload_paths.size(), 2 * expected_skipped_count) << name;
  }
}

}  // namespace
}  // namespace handoff
