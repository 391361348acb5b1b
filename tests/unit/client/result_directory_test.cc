#include "client/result_directory.h"

#include <gmock/gmock.h>

#include "../base/test_support.h"
#include "client/resume.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

constexpr JobKey kJob = {0xfedcba9876543210, 7, 0x70};
constexpr JobKey kOtherJob = {0xfedcba9876543210, 8, 0x80};

ResultRecord make_record(std::string_view bytes, JobKey job = kJob, uint64_t fingerprint = 1, uint32_t attempt = 1) {
  return {{bytes.size(), hash_bytes(bytes)}, fingerprint, job, attempt};
}

class ResultDirectoryTest : public testing::Test {
 protected:
  std::unique_ptr<ResultDirectory> open_directory(JobKey job) {
    return get_value(ResultDirectory::open(open_claim(job), job));
  }

  // The claims have no paths, so they never conflict.
  ResultClaim& open_claim(JobKey job) {
    EXPECT_OK(ResultDirectory::prepare(directory_.get_path()));
    auto claim = ResultClaim::open(directory_.get_path(), job.token);
    if (!claim.ok()) {
      claim = ResultClaim::acquire(directory_.get_path(), {.token = job.token, .job = job.job},
                                   {.list_jobs = [] { return std::vector<pb::JobStatus>(); }});
    }
    return *claims_.emplace_back(get_value(std::move(claim)));
  }

  static absl::Status install_file(ResultDirectory& results, const std::string& path, std::string_view bytes,
                                   const ResultRecord& record, uint64_t digest_change_count = 0) {
    const StagedResult result{get_value(results.prepare_staging_directory(path)) / "0", path, record,
                              digest_change_count};
    EXPECT_OK(write_file(result.staged_path, bytes));
    return results.install_results({&result, 1});
  }

  absl::Status deliver_file(const std::string& path, std::string_view bytes, const ResultRecord& record) {
    return install_file(*open_directory(record.job), path, bytes, record);
  }

  TemporaryDirectory directory_;
  std::vector<std::unique_ptr<ResultClaim>> claims_;
};

using ManifestTest = ResultDirectoryTest;
using ResumeTest = ResultDirectoryTest;

TEST_F(ManifestTest, IgnoresLineTruncatedAtAnyByte) {
  const std::string path = "odd\tname\n\\ä/x";
  const std::string line = format_result_line(path, make_record("new"));
  for (size_t size = 0; size < line.size() - 1; ++size) {
    const TemporaryDirectory directory;
    ASSERT_OK(ResultDirectory::prepare(directory.get_path()));
    ASSERT_OK(append_to_manifest(
        directory.get_path(),
        format_job_line(kJob) + format_result_line(path, make_record("old")) + line.substr(0, size)));
    ASSERT_OK(append_to_manifest(directory.get_path(), format_overwrite_line(kJob)));
    const Manifest manifest = get_value(load_manifest(directory.get_path()));
    EXPECT_THAT(manifest.results, testing::ElementsAre(testing::Pair(path, make_record("old")))) << "size=" << size;
    EXPECT_EQ(manifest.overwriting_job, kJob);
  }
}

TEST_F(ManifestTest, NextCollectorRemovesInterruptedCreation) {
  ASSERT_OK(ResultDirectory::prepare(directory_.get_path()));
  const fs::path path = directory_ / ".handoff/.handoff-0123456789abcdef.tmp";
  ASSERT_OK(write_file(path, ""));
  open_directory(kJob);
  EXPECT_FALSE(has_entry(path));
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
  ASSERT_OK(open_claim(kOtherJob).allow_overwrite());
  ASSERT_OK(deliver_file("t/x", "other", make_record("other", kOtherJob)));
  EXPECT_EQ(get_value(read_file(directory_ / "t/x")), "other");
}

TEST_F(ResultDirectoryTest, TreatsJobWithSameNumberAndOtherTokenAsAnotherJob) {
  ASSERT_OK(deliver_file("t/x", "first", make_record("first")));
  const JobKey restored_job = {kJob.cluster_id, kJob.job, kJob.token + 1};
  EXPECT_TRUE(absl::IsFailedPrecondition(deliver_file("t/x", "other", make_record("other", restored_job))));
}

TEST_F(ResultDirectoryTest, LostClaimStopsOpenCollector) {
  ASSERT_OK(open_claim(kJob).allow_overwrite());
  const auto earlier = open_directory(kJob);
  ASSERT_OK(install_file(*earlier, "t/x", "first", make_record("first")));
  ASSERT_OK(open_claim(kJob).release());
  EXPECT_TRUE(absl::IsFailedPrecondition(install_file(*earlier, "t/x", "rerun", make_record("rerun"))));
  EXPECT_TRUE(absl::IsFailedPrecondition(install_file(*earlier, "t/y", "new", make_record("new"))));
}

TEST_F(ManifestTest, FindsKeptResultsByIndex) {
  const std::vector<uint64_t> indexes = {9, 0, 1, 2, 4, 8};
  ASSERT_OK(ResultDirectory::prepare(directory_.get_path()));
  ASSERT_OK(append_to_manifest(directory_.get_path(), format_kept_line(kJob.token, indexes)));
  const Manifest manifest = get_value(load_manifest(directory_.get_path()));
  for (uint64_t index = 0; index < 12; ++index) {
    EXPECT_EQ(manifest.is_kept(kJob.token, {.index = index}), std::ranges::count(indexes, index) == 1) << index;
    EXPECT_FALSE(manifest.is_kept(kOtherJob.token, {.index = index}));
  }
}

TEST_F(ResultDirectoryTest, ReplacesDirectoryByFile) {
  fs::create_directories(directory_ / "t/x/nested");
  ASSERT_OK(open_claim(kJob).allow_overwrite());
  EXPECT_TRUE(absl::IsAlreadyExists(deliver_file("t/x", "file", make_record("file"))));
  ResultRecord directory_record = make_record("archive", kOtherJob);
  directory_record.content.is_directory = true;
  ASSERT_OK(append_to_manifest(directory_.get_path(), format_result_line("t/x", directory_record)));
  ASSERT_OK(deliver_file("t/x", "file", make_record("file")));
  EXPECT_EQ(get_value(read_file(directory_ / "t/x")), "file");
}

TEST_F(ResultDirectoryTest, RefusesPathsOutsideResults) {
  for (const std::string& path : {std::string("t/../x"), (directory_ / "x").string(), std::string(".handoff/x")}) {
    EXPECT_TRUE(absl::IsInvalidArgument(deliver_file(path, "", make_record("")))) << path;
  }
}

TEST_F(ResultDirectoryTest, KeepsStagingDirectoryOfLiveCollector) {
  const auto first = get_value(ResultDirectory::open(open_claim(kJob), kJob));
  EXPECT_TRUE(absl::IsAlreadyExists(ResultDirectory::open(open_claim(kJob), kJob).status()));
  EXPECT_OK(ResultDirectory::open(open_claim(kOtherJob), kOtherJob).status());
  EXPECT_TRUE(fs::exists(ResultDirectory::get_staging_path(directory_.get_path(), kJob.token)));
}

TEST_F(ResumeTest, KeepsProducerOnlyIfItsResultsAreFromOneAttempt) {
  const CompiledJob job = get_value(compile_json_lines(
      R"({"name":"p","command":"true","outputs":["a","b"],"results":["a","b"]}
         {"name":"c","command":"true","inputs":["p/*"],"outputs":["x"],"results":["x"]})"));
  const uint64_t fingerprint = job.graph->get_fingerprint(0);
  ASSERT_OK(deliver_file("p/a", "a", make_record("a", kJob, fingerprint, 1)));
  ASSERT_OK(deliver_file("p/b", "b", make_record("b", kJob, fingerprint, 1)));
  struct TestCase {
    std::string_view name;
    ResultRecord second_record;
    uint64_t expected_kept_count;
  };
  const TestCase test_cases[] = {
      {"same attempt", make_record("b", kJob, fingerprint, 1), 1},
      {"other fingerprint", make_record("b", kJob, fingerprint + 1, 1), 0},
      {"other bytes", make_record("c", kJob, fingerprint, 1), 0},
      {"other attempt", make_record("b", kJob, fingerprint, 2), 0},
      {"other job", make_record("b", kOtherJob, fingerprint, 1), 0},
  };
  for (const auto& [name, record, expected_kept_count] : test_cases) {
    // As after a crash between the record and the rename.
    ASSERT_OK(
        append_to_manifest(directory_.get_path(), format_job_line(record.job) + format_result_line("p/b", record)));
    Manifest manifest;
    DirectoryStore store(directory_.get_path());
    const ResumedJob resumed = get_value(plan_resume(job, store, &manifest));
    EXPECT_EQ(resumed.kept_task_count, expected_kept_count) << name;
    EXPECT_EQ(resumed.job.upload_paths.size(), 2 * expected_kept_count) << name;
  }
}

// Tasks `a` and `b` deliver a copy of the output of `split`, which is not a result.
class SplitResumeTest : public ResultDirectoryTest {
 protected:
  uint64_t add_split_digest(ResultDirectory& results, uint64_t digest) const {
    return results.get_digest_tracker().add_digests({job_.graph->get_fingerprint(0)}, {digest});
  }

  void install_copy(ResultDirectory& results, JobKey job, const std::string& task, uint64_t change_count) const {
    const uint64_t fingerprint = job_.graph->get_fingerprint(job_.graph->find_task(task).value_or(0));
    ASSERT_OK(install_file(results, task + "/x", "x", make_record("x", job, fingerprint), change_count));
  }

  ResumedJob plan_job() const {
    Manifest manifest;
    DirectoryStore store(directory_.get_path());
    return get_value(plan_resume(job_, store, &manifest));
  }

  const CompiledJob job_ = get_value(compile_json_lines(
      R"({"name":"split","command":"true","outputs":["x"]}
         {"name":"a","command":"true","inputs":["split/x"],"outputs":["x"],"results":["x"]}
         {"name":"b","command":"true","inputs":["split/x"],"outputs":["x"],"results":["x"]})"));
};

TEST_F(SplitResumeTest, KeepsResultsOfConcurrentJobsOnlyIfTheirAncestorAgrees) {
  for (const uint64_t other_digest : {1, 3}) {
    fs::remove_all(directory_.get_path());
    const auto first = open_directory(kJob);
    const auto second = open_directory(kOtherJob);
    install_copy(*first, kJob, "a", add_split_digest(*first, 1));
    install_copy(*second, kOtherJob, "b", add_split_digest(*second, other_digest));
    EXPECT_EQ(plan_job().kept_results.size(), other_digest == 1 ? 2 : 0);
  }
}

TEST_F(SplitResumeTest, RestoresOwnDigestAfterConcurrentJobChangesIt) {
  const auto first = open_directory(kJob);
  const auto second = open_directory(kOtherJob);
  install_copy(*first, kJob, "a", add_split_digest(*first, 1));
  install_copy(*second, kOtherJob, "b", add_split_digest(*second, 3));
  install_copy(*first, kJob, "a", 0);
  EXPECT_THAT(plan_job().kept_results, testing::IsEmpty());
}

TEST_F(SplitResumeTest, OutdatesLateResultOfSupersededJob) {
  // The earlier job keeps `split`, so it has no digest for it.
  ASSERT_OK(ResultDirectory::allow_overwrite(directory_.get_path(), kJob));
  ASSERT_OK(append_to_manifest(directory_.get_path(), format_planned_line(kJob.token, 0)));
  const auto later = open_directory(kOtherJob);
  add_split_digest(*later, 1);
  install_copy(*later, kOtherJob, "a", add_split_digest(*later, 3));
  install_copy(*open_directory(kJob), kJob, "b", 0);
  EXPECT_THAT(plan_job().kept_results, testing::IsEmpty());
}

TEST_F(SplitResumeTest, KeepsResultListedBeforeChangeOfUnrelatedTask) {
  constexpr uint64_t kUnrelatedFingerprint = 77;
  const auto results = open_directory(kJob);
  add_split_digest(*results, 1);
  results->get_digest_tracker().add_digests({kUnrelatedFingerprint}, {1});
  const uint64_t change_count = add_split_digest(*results, 3);
  results->get_digest_tracker().add_digests({kUnrelatedFingerprint}, {2});
  install_copy(*results, kJob, "a", change_count);
  install_copy(*results, kJob, "b", change_count);
  EXPECT_THAT(plan_job().kept_results, testing::ElementsAre("a/x", "b/x"));
}

TEST_F(SplitResumeTest, OutdatesResultListedBeforeRollbackToDigestOfConcurrentJob) {
  const auto first = open_directory(kJob);
  const auto second = open_directory(kOtherJob);
  const uint64_t change_count = add_split_digest(*first, 1);
  install_copy(*first, kJob, "a", change_count);
  install_copy(*second, kOtherJob, "b", add_split_digest(*second, 3));
  add_split_digest(*first, 3);
  install_copy(*first, kJob, "a", change_count);
  EXPECT_THAT(plan_job().kept_results, testing::Not(testing::Contains("a/x")));
}

TEST_F(SplitResumeTest, OutdatesResultListedBeforeRollback) {
  const auto results = open_directory(kJob);
  const uint64_t first_change_count = add_split_digest(*results, 1);
  install_copy(*results, kJob, "b", add_split_digest(*results, 3));
  install_copy(*results, kJob, "a", first_change_count);
  EXPECT_THAT(plan_job().kept_results, testing::IsEmpty());
  install_copy(*results, kJob, "a", add_split_digest(*results, 3));
  EXPECT_THAT(plan_job().kept_results, testing::ElementsAre("a/x", "b/x"));
}

TEST_F(SplitResumeTest, ClaimFailsIfKeptResultWasReplacedAfterPlan) {
  const auto results = open_directory(kJob);
  install_copy(*results, kJob, "a", add_split_digest(*results, 1));
  const ResumedJob resumed = plan_job();
  ASSERT_OK(install_file(*results, "a/x", "rerun", make_record("rerun")));
  EXPECT_TRUE(absl::IsAborted(claim_results(resumed, kOtherJob, directory_.get_path())));
}

}  // namespace
}  // namespace handoff
