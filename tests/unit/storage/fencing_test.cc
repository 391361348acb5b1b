// Superseded exports that are paused at any step, or race with their successor.
#include <future>
#include <random>

#include "base/random.h"
#include "base/sleep.h"
#include "export_fixture.h"
#include "storage/parallel_calls.h"
#include "storage/s3_storage.h"

namespace {

// Runs before each rename or link of this thread. See CMakeLists.txt.
thread_local std::function<void()> before_rename;

}  // namespace

extern "C" int __real_rename(const char* source, const char* target);
extern "C" int __wrap_rename(const char* source, const char* target) {
  if (before_rename) before_rename();
  return __real_rename(source, target);
}

extern "C" int __real_link(const char* source, const char* target);
extern "C" int __wrap_link(const char* source, const char* target) {
  if (before_rename) before_rename();
  return __real_link(source, target);
}

namespace handoff {
namespace {

using testing::AnyOf;
using testing::Contains;

class FencingTest : public ExportFixture {
 protected:
  // Runs `run_successor` while the export of `source` is paused before its request or rename with `step_index`. Returns
  // false if it has fewer steps.
  bool interrupt_export(const ExportCase& source, int step_index, const std::function<void()>& run_successor) {
    bool was_paused = false;
    absl::Status status;
    make_order(source);  // The manifest is no step of the export.
    if (is_s3()) {
      set_faults(fmt::format(R"([{{"action": "delay", "count": {}}}, {{"action": "hold"}}])", step_index));
      take_requests();
      StorageConfig config = config_;
      config.default_bucket.endpoint = server_.proxy_url;
      std::future<absl::Status> result = std::async(std::launch::async, [&] {
        return Exporter(make_storage(config))
            .export_results(make_order(source), std::array{make_file(source.contents).get()}, lease_us_);
      });
      for (int count = 0; !was_paused && result.wait_for(std::chrono::milliseconds(2)) != std::future_status::ready;)
        was_paused = (count += take_requests().size()) > step_index;
      if (was_paused) run_successor();
      set_faults("[]");
      status = result.get();
    } else {
      before_rename = [&, count = 0]() mutable {
        if (count++ != step_index) return;
        was_paused = true;
        std::jthread{run_successor};
      };
      status = export_result(source);
      before_rename = nullptr;
    }
    EXPECT_THAT(status, AnyOf(HasCode(absl::StatusCode::kOk), HasCode(absl::StatusCode::kAborted)));
    return was_paused;
  }

  // Whichever receipt has the current version must describe the current bytes.
  void check_receipts(const ResultPath& result) const {
    const std::string version = read_version(result);
    for (const pb::ExportReceipt& receipt : get_value(get_location().read_receipts())) {
      if (receipt.results(0).version() != version) continue;
      EXPECT_EQ(get_value(get_location().hash_result(result)).checksum.low,
                receipt.results(0).content().checksum_low());
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Backends, FencingTest, testing::Values("file", "minio", "seaweedfs"), get_backend_name);

TEST_P(FencingTest, PausedExportNeverReplacesItsSuccessor) {
  // The successor starts only once the export is blocked, so no completion races with its abort.
  lease_us_ = 0;
  const std::string root_url = url_;
  // In S3, the export of a directory does not differ before it deletes surplus keys, which the next test covers.
  for (const bool is_directory : is_s3() ? std::vector{false} : std::vector{false, true}) {
    const std::string newer = is_directory ? pack_files({"newer"}) : "newer";
    const std::string older = is_directory ? pack_files({"older"}) : "older";
    int step_index = 0;
    for (;; ++step_index) {
      SCOPED_TRACE(step_index);
      url_ = fmt::format("{}{}-{}/", root_url, is_directory, step_index);
      ASSERT_OK(storage_->write_object(url_ + "task/out", "edited"));
      if (!interrupt_export({.contents = older, .is_directory = is_directory}, step_index, [&] {
            EXPECT_OK(export_result({.sequence = 2, .contents = newer, .is_directory = is_directory}));
          }))
        break;
      EXPECT_EQ(get_value(get_location().hash_result({"task/out", is_directory})).checksum, hash_bytes(newer));
      EXPECT_EQ(get_value(get_location().read_receipts()).back().results(0).version(),
                read_version({"task/out", is_directory}));
      EXPECT_THAT(read_backups(), Contains("edited"));
      check_receipts({"task/out", is_directory});
      EXPECT_EQ(count_incomplete_uploads(), 0);
    }
    EXPECT_GE(step_index, 5);
  }
}

TEST_P(FencingTest, PausedExportChangesNothingAfterASubmit) {
  lease_us_ = 0;  // As above. The submit would otherwise wait for the lease of the intent.
  const std::string root_url = url_;
  int step_index = 0;
  for (;; ++step_index) {
    SCOPED_TRACE(step_index);
    url_ = fmt::format("{}{}/", root_url, step_index);
    std::string version;
    if (!interrupt_export({.contents = "older"}, step_index, [&] {
          EXPECT_OK(get_location().create_epoch(2, ""));
          EXPECT_OK(get_location().abort_lower_exports(2, 0).status());
          EXPECT_OK(get_location().remove_receipts(2));
          version = read_version({"task/out"});
        }))
      break;
    EXPECT_EQ(read_version({"task/out"}), version);
    EXPECT_EQ(count_incomplete_uploads(), 0);
  }
  EXPECT_GE(step_index, 3);
}

// The highest export writes the bytes that the key has at first. Their ETag thus stays valid, which defeats If-Match.
// HANDOFF_RACE_TRIALS and HANDOFF_RACE_LEASE_MS repeat the measurements of journal/export-fencing.md.
TEST_P(FencingTest, HighestOfRacingExportsWins) {
  const auto get_setting = [](const char* name, int value) {
    return std::getenv(name) ? std::stoi(std::getenv(name)) : value;
  };
  lease_us_ = get_setting("HANDOFF_RACE_LEASE_MS", 1000) * kMillisecond;
  if (is_s3()) {
    use_proxy();
    set_faults(R"([{"action": "delay", "probability": 0.4, "seconds": 0.04}])");
  }
  run_in_parallel(get_setting("HANDOFF_RACE_TRIALS", 24), 12, [&](size_t trial) {
    const std::string task_name = std::to_string(trial);
    ASSERT_OK(export_result({.task_name = task_name, .sequence = 0, .contents = "B"}));
    run_in_parallel(3, 3, [&](size_t index) {
      std::minstd_rand random(1 + trial * 3 + index);
      random.discard(3);
      before_rename = [&] { sleep_unless_stopped({}, random() % 2 * (random() % (10 * kMillisecond))); };
      sleep_unless_stopped({}, random() % ((is_s3() ? 100 : 10) * kMillisecond));
      const absl::Status status =
          export_result({.task_name = task_name, .sequence = index + 1, .contents = {"ACB"[index]}});
      before_rename = nullptr;
      if (index == 2 || !absl::IsAborted(status)) {
        EXPECT_OK(status) << "trial=" << trial << " index=" << index;
      }
    });
    EXPECT_EQ(get_value(storage_->read_object(url_ + task_name + "/out")), "B") << "trial=" << trial;
  });
}

// The epochs and the sequences start again after a deletion.
TEST_P(FencingTest, JobFromBeforeADeletionNeitherWritesNorFences) {
  lease_us_ = 0;
  ASSERT_OK(export_result({.sequence = 5, .contents = "older", .job_token = "old"}));
  ASSERT_OK(export_result({.epoch = 2, .sequence = 5, .contents = "older", .job_token = "old"}));
  ASSERT_OK(export_result({.task_name = "other", .epoch = 2, .sequence = 5, .job_token = "old"}));
  // The records stay, as if they had arrived after the deletion.
  ASSERT_OK(storage_->remove_objects(std::array{get_manifest_url(url_, 1), get_manifest_url(url_, 2)}));
  ASSERT_OK(get_location().create_epoch(1, format_manifest(1, "new")));
  EXPECT_OK(export_result({.sequence = 2, .contents = "newer", .job_token = "new"}));
  for (const uint64_t sequence : {1, 2, 6})
    EXPECT_CODE(export_result({.sequence = sequence, .contents = "older", .job_token = "old"}), kAborted);
  EXPECT_EQ(get_value(storage_->read_object(url_ + "task/out")), "newer");
  EXPECT_THAT(get_value(get_location().read_receipts()), Contains(testing::Property(&pb::ExportReceipt::sequence, 2)));

  ASSERT_OK(get_location().create_epoch(2, format_manifest(2, "new")));
  EXPECT_OK(export_result({.task_name = "other", .epoch = 2, .sequence = 3, .job_token = "new"}));
}

TEST_P(FencingTest, ExportThatIsPausedDuringADeletionNeverReplacesTheNextJobsResult) {
  lease_us_ = 0;
  const std::string root_url = url_;
  for (int step_index = 0;; ++step_index) {
    SCOPED_TRACE(step_index);
    url_ = fmt::format("{}{}/", root_url, step_index);
    if (!interrupt_export({.sequence = 5, .contents = "older", .job_token = "old"}, step_index, [&] {
          // Like a user's tool, this aborts no upload.
          std::vector<std::string> urls = list_names(url_);
          for (std::string& url : urls) url.insert(0, url_);
          EXPECT_OK(is_s3() ? storage_->remove_objects(urls) : storage_->remove_directory(url_));
          EXPECT_OK(get_location().create_epoch(1, format_manifest(1, "new")));
          EXPECT_OK(storage_->write_object(url_ + "task/out", "newer"));
        }))
      break;
    EXPECT_EQ(get_value(storage_->read_object(url_ + "task/out")), "newer");
  }
}

// The first export of the second job ends after any step, or finishes.
TEST_P(FencingTest, EarlierJobsBytesGetABackupAlthoughTheNextJobHasRepeatedThem) {
  lease_us_ = 0;
  const std::string root_url = url_;
  bool was_paused = true;
  for (int step_index = 0; was_paused; ++step_index) {
    SCOPED_TRACE(step_index);
    url_ = fmt::format("{}{}/", root_url, step_index);
    ASSERT_OK(export_result({.contents = "equal", .job_token = "first"}));
    const auto export_rerun = [&] { EXPECT_OK(export_result({.epoch = 2, .sequence = 2, .contents = "other"})); };
    was_paused = interrupt_export({.epoch = 2, .contents = "equal"}, step_index, export_rerun);
    if (!was_paused) export_rerun();
    EXPECT_EQ(get_value(storage_->read_object(url_ + "task/out")), "other");
    EXPECT_THAT(read_backups(), Contains("equal"));
  }
}

class DeletionTest : public FencingTest {
 protected:
  void SetUp() override {
    FencingTest::SetUp();
    use_proxy();
    urls_ = {url_ + "a", url_ + "b"};
    for (const std::string& url : urls_) ASSERT_OK(storage_->write_object(url, "bytes"));
    take_requests();
  }

  // Deletes the first `key_count` objects, with a deadline that is relative to now.
  absl::Status remove_keys(size_t key_count, TimeUs send_us, TimeUs arrival_us) const {
    return remove_s3_objects(*storage_->get_s3_client(), std::span(urls_).first(key_count),
                             RequestDeadline{get_time_us() + send_us, get_time_us() + arrival_us});
  }

  std::vector<std::string> urls_;
};
INSTANTIATE_TEST_SUITE_P(Backends, DeletionTest, testing::Values("minio", "seaweedfs"), get_backend_name);

TEST_P(DeletionTest, IsNotSentAfterItsDeadline) {
  for (const size_t key_count : {1, 2}) EXPECT_CODE(remove_keys(key_count, 0, 600 * kSecond), kDeadlineExceeded);
  EXPECT_THAT(take_requests(), testing::IsEmpty());
}

TEST_P(DeletionTest, ServerRefusesItOnlyIfItArrivesLate) {
  constexpr TimeUs kDeadlineUs = 2 * kSecond;
  for (const size_t key_count : {1, 2}) {
    set_faults(R"([{"action": "hold"}])");
    auto result = std::async(std::launch::async, [&] { return remove_keys(key_count, kDeadlineUs, kDeadlineUs); });
    while (take_requests().empty() && result.wait_for(std::chrono::milliseconds(2)) != std::future_status::ready)
      continue;
    sleep_unless_stopped({}, kDeadlineUs);
    set_faults("[]");
    EXPECT_CODE(result.get(), kDeadlineExceeded);
    EXPECT_THAT(list_names(url_), testing::ElementsAre("a", "b"));
    take_requests();
  }
  for (const size_t key_count : {1, 2}) EXPECT_OK(remove_keys(key_count, 300 * kSecond, 600 * kSecond));
  EXPECT_EQ(take_requests().size(), 2);
  EXPECT_THAT(list_names(url_), testing::IsEmpty());
}

TEST_P(DeletionTest, IsRepeatedWithACurrentSignatureIfItIsRefusedInTime) {
  EXPECT_OK(remove_keys(2, 300 * kSecond, -10 * kSecond));
  EXPECT_EQ(take_requests().size(), 2);
  EXPECT_THAT(list_names(url_), testing::IsEmpty());
}

using VersionedBucketTest = FencingTest;
INSTANTIATE_TEST_SUITE_P(Backends, VersionedBucketTest, testing::Values("minio", "seaweedfs"), get_backend_name);

TEST_P(VersionedBucketTest, DirectoryBecomesAFile) {
  lease_us_ = 60 * kSecond;
  const std::string bucket_url = "s3://versioned-" + generate_random_hex(8);
  S3Client& client = *storage_->get_s3_client();
  ASSERT_OK(client.send_request({.method = "PUT", .url = bucket_url, .is_for_bucket = true}).status());
  ASSERT_OK(client
                .send_request({.method = "PUT",
                               .url = bucket_url,
                               .is_for_bucket = true,
                               .query = {{"versioning", ""}},
                               .body = R"(<VersioningConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/">)"
                                       "<Status>Enabled</Status></VersioningConfiguration>"})
                .status());
  url_ = bucket_url + "/out/";
  ASSERT_OK(export_result({.contents = pack_files({"a"}), .is_directory = true}));
  ASSERT_OK(export_result({.epoch = 2, .contents = "file"}));
  EXPECT_THAT(list_names(url_ + "task/"), testing::ElementsAre("out"));
  EXPECT_EQ(get_value(storage_->read_object(url_ + "task/out")), "file");
}

using S3FencingTest = FencingTest;
INSTANTIATE_TEST_SUITE_P(Backends, S3FencingTest, testing::Values("minio"), get_backend_name);

TEST_P(S3FencingTest, PausedExportDeletesNoKeyOfItsSuccessor) {
  lease_us_ = 2 * kSecond;
  const std::string newer = pack_files({"a", "b"});
  ASSERT_OK(export_result({.sequence = 1, .contents = newer, .is_directory = true}));
  // Its tenth request lists the keys, of which `b` is surplus.
  ASSERT_TRUE(interrupt_export({.sequence = 2, .contents = pack_files({"a"}), .is_directory = true}, 9, [&] {
    EXPECT_OK(export_result({.sequence = 3, .contents = newer, .is_directory = true}));
  }));
  EXPECT_EQ(get_value(get_location().hash_result({"task/out", true})).checksum, hash_bytes(newer));
}

TEST_P(S3FencingTest, SubmitWaitsForADeletionThatWasSent) {
  constexpr TimeUs kSuccessorLeaseUs = 500 * kMillisecond;
  lease_us_ = 8 * kSecond;
  ASSERT_OK(export_result({}));
  ASSERT_OK(get_location().create_epoch(2, ""));
  StorageConfig config = config_;
  config.default_bucket.endpoint = server_.proxy_url;
  set_faults(R"([{"action": "hold", "pattern": "DELETE .*/task/out$"}])");
  take_requests();
  std::future<absl::Status> result = std::async(std::launch::async, [&] {
    return remove_results(*make_storage(config), {url_, 2, "task", {"task/out"}, "token", true}, lease_us_);
  });
  bool is_deleting = false;
  while (!is_deleting && result.wait_for(std::chrono::milliseconds(2)) != std::future_status::ready) {
    for (const std::string& request : take_requests()) is_deleting |= request.starts_with("DELETE");
  }
  EXPECT_TRUE(is_deleting);
  EXPECT_OK(get_location().create_epoch(3, ""));
  const TimeUs start_us = get_time_us();
  const auto receipts = get_location().abort_lower_exports(3, kSuccessorLeaseUs);
  EXPECT_GE(get_time_us() - start_us, lease_us_ + lease_us_ / 4);
  set_faults("[]");
  EXPECT_CODE(result.get(), kAborted);
  // The removal has neither written a receipt nor removed that of epoch 1.
  EXPECT_EQ(get_value(receipts).size(), 1);
  EXPECT_EQ(get_value(get_location().read_receipts()).size(), 1);
}

TEST_P(S3FencingTest, SubmitWaitsForItsOwnLeaseAfterAnIntentOfRelease060) {
  constexpr TimeUs kSuccessorLeaseUs = kSecond;
  ASSERT_OK(export_result({.sequence = 1}));
  pb::ExportRecord record;
  record.set_format_version(1);
  record.mutable_intent()->add_uploads()->set_path("task/out");
  ASSERT_OK(storage_->write_object(ExportId::from_task("task", 1, 1).get_record_url(url_), record.SerializeAsString()));
  ASSERT_OK(get_location().create_epoch(2, ""));
  const TimeUs start_us = get_time_us();
  EXPECT_THAT(get_value(get_location().abort_lower_exports(2, kSuccessorLeaseUs)), testing::IsEmpty());
  EXPECT_GE(get_time_us() - start_us, kSuccessorLeaseUs);
}

TEST_P(FencingTest, RemovalWritesNoReceiptAndKeepsThatOfAnEarlierEpoch) {
  lease_us_ = 60 * kSecond;
  ASSERT_OK(export_result({}));
  ASSERT_OK(get_location().create_epoch(2, ""));
  ASSERT_OK(remove_results(*storage_, {url_, 2, "task", {"task/out"}, "token", true}, lease_us_));
  EXPECT_CODE(storage_->stat_object(url_ + "task/out").status(), kNotFound);
  EXPECT_THAT(get_value(get_location().read_receipts()),
              testing::ElementsAre(testing::Property(&pb::ExportReceipt::epoch, 1)));
}

// SeaweedFS cannot read an object whose completion has raced with its abort, so its backup would fail.
TEST_P(S3FencingTest, ObjectOfAnAbortedExportOfTheSameJobGetsNoBackup) {
  lease_us_ = 0;
  const std::string root_url = url_;
  for (const uint64_t epoch : {1, 2}) {
    bool was_published = false;
    for (int step_index = 0; !was_published; ++step_index) {
      url_ = fmt::format("{}{}-{}/", root_url, epoch, step_index);
      ASSERT_TRUE(interrupt_export({.contents = "older"}, step_index, [&] {
        was_published = !list_names(url_ + "task/").empty();
        if (!was_published) return;
        EXPECT_THAT(get_value(get_location().read_receipts()), testing::IsEmpty());
        EXPECT_OK(export_result({.epoch = epoch, .sequence = 2, .contents = "newer"}));
      }));
    }
    EXPECT_EQ(get_value(storage_->read_object(url_ + "task/out")), "newer");
    // For another job, it is an occupant like any other.
    EXPECT_EQ(read_backups(), epoch == 1 ? std::vector<std::string>() : std::vector<std::string>{"older"});
  }
}

TEST_P(S3FencingTest, UploadThatVanishesWithoutASuccessorIsAnOutage) {
  use_proxy();
  set_faults(R"([{"action": "error", "pattern": "partNumber", "status": 404, "code": "NoSuchUpload", "count": 1}])");
  EXPECT_CODE(export_result({}), kUnavailable);
  EXPECT_OK(export_result({.sequence = 2}));
}

TEST_P(S3FencingTest, BackupKeepsLinksAndExecutableBits) {
  const std::filesystem::path tree = directory_ / "tree";
  std::filesystem::create_directories(tree / "nested");
  ASSERT_OK(write_file(tree / "program", "bytes", 0755));
  std::filesystem::create_directory_symlink("nested", tree / "link");
  ASSERT_OK(export_result({.contents = pack_tree(tree), .is_directory = true}));
  ASSERT_OK(export_result({.epoch = 2, .contents = pack_files({"other"}), .is_directory = true}));
  const std::string backup_path = fmt::format("{}{}/task/out", kBackupDirectory, compute_backup_name("token"));
  EXPECT_EQ(get_value(get_location().hash_result({backup_path, true})).checksum, hash_bytes(pack_tree(tree)));
}

}  // namespace
}  // namespace handoff
