// The contract of storage.h, on every backend that can write.
#include "base/cancellation.h"
#include "storage/parallel_calls.h"
#include "storage/part_pipeline.h"
#include "storage/source_version.h"
#include "storage_fixture.h"

namespace handoff {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

using StorageTest = StorageFixture;
INSTANTIATE_TEST_SUITE_P(Backends, StorageTest, testing::Values("file", "minio", "seaweedfs"), get_backend_name);

TEST_P(StorageTest, ReturnsTheUploadedBytesOfEachSize) {
  for (const size_t size_bytes : {size_t{0}, size_t{1}, kPartBytes, 2 * kPartBytes + 1}) {
    SCOPED_TRACE(size_bytes);
    const std::string contents = generate_bytes(size_bytes, size_bytes);
    ASSERT_OK(upload_bytes(url_ + "a/object", contents));
    const ObjectInfo info = get_value(storage_->stat_object(url_ + "a/object"));
    EXPECT_EQ(info.size_bytes, size_bytes);
    EXPECT_EQ(get_value(storage_->download_file(url_ + "a/object", {info.version}, make_file("").get())),
              (FileDigest{size_bytes, hash_bytes(contents)}));
    const std::vector<ObjectInfo> entries = get_value(storage_->list_objects(url_));
    ASSERT_EQ(entries.size(), 1);
    EXPECT_EQ(entries[0].change_stamp, info.change_stamp);
  }
}

TEST_P(StorageTest, KeepsSpecialCharactersOfNames) {
  std::vector<std::string> names = {"a b+c/%41 é", "a&<b>'\"?#=;", "tab\there", "~!*(),:@$[]"};
  std::vector<std::string> urls;
  for (const std::string& name : names) ASSERT_OK(storage_->write_object(urls.emplace_back(url_ + name), name));
  EXPECT_EQ(list_names(url_), names);
  EXPECT_THAT(list_names(url_ + "a b+c/%4"), ElementsAre("%41 é"));
  for (const std::string& name : names) EXPECT_EQ(get_value(storage_->read_object(url_ + name)), name);
  urls.push_back(url_ + "missing");
  ASSERT_OK(storage_->remove_objects(urls));
  for (const std::string& url : urls) EXPECT_CODE(storage_->stat_object(url), kNotFound);
}

TEST_P(StorageTest, ListsByPrefixAndDepth) {
  for (const char* name : {"a/x", "a/y/z", "ab", "b"}) ASSERT_OK(storage_->write_object(url_ + name, ""));
  EXPECT_THAT(list_names(url_ + "a"), ElementsAre("a/x", "a/y/z", "ab"));
  EXPECT_THAT(list_names(url_, {.is_recursive = false}), ElementsAre("a/", "ab", "b"));
  EXPECT_THAT(list_names(url_ + "missing/"), IsEmpty());
  EXPECT_CODE(storage_->list_objects(url_, {.max_count = 3}), kOutOfRange);
}

TEST_P(StorageTest, ListsAndRemovesMoreThanOnePage) {
  constexpr size_t kCount = 1003;
  ASSERT_OK(run_until_error(kCount, kSmallRequestConcurrency, [&](size_t index) {
    return storage_->write_object(url_ + "many/" + std::to_string(index), "");
  }));
  ASSERT_OK(storage_->write_object(url_ + "many-more", ""));
  EXPECT_EQ(list_names(url_ + "many/").size(), kCount);
  ASSERT_OK(storage_->remove_directory(url_ + "many"));
  EXPECT_THAT(list_names(url_ + "many/"), IsEmpty());
  EXPECT_OK(storage_->stat_object(url_ + "many-more").status());
}

TEST_P(StorageTest, ExactlyOneCreationSucceeds) {
  // SeaweedFS makes each loser wait for seconds.
  std::vector<absl::Status> results(GetParam() == "seaweedfs" ? 2 : 8);
  run_in_parallel(results.size(), results.size(), [&](size_t index) {
    results[index] = storage_->create_object(url_ + "lock", std::to_string(index));
  });
  const size_t winner = std::stoul(get_value(storage_->read_object(url_ + "lock")));
  for (size_t index = 0; index < results.size(); ++index)
    EXPECT_THAT(results[index], HasCode(index == winner ? absl::StatusCode::kOk : absl::StatusCode::kAlreadyExists));
}

TEST_P(StorageTest, ReportsMissingAndChangedObjects) {
  const absl::Status missing = storage_->read_object(url_ + "object").status();
  EXPECT_CODE(missing, kNotFound);
  EXPECT_THAT(missing.ToString(), HasSubstr(url_ + "object"));
  ASSERT_OK(storage_->write_object(url_ + "object", "first"));
  const pb::VersionedSource source = get_value(read_source_version(*storage_, url_ + "object"));
  ASSERT_OK(storage_->write_object(url_ + "object", "second"));
  const absl::Status changed = download_source(*storage_, source, directory_ / "copy");
  EXPECT_CODE(changed, kFailedPrecondition);
  EXPECT_THAT(changed.ToString(), HasSubstr(url_ + "object"));
}

TEST_P(StorageTest, NoticesAChangeDuringADownload) {
  ASSERT_OK(upload_bytes(url_ + "object", generate_bytes(kPartBytes + 1, 1)));
  size_t received_bytes = 0;
  const auto change_once = [&](std::string_view bytes) {
    received_bytes += bytes.size();
    if (received_bytes != kPartBytes) return absl::OkStatus();
    const std::string contents = generate_bytes(kPartBytes + 2, 2);
    return is_s3() ? upload_bytes(url_ + "object", contents) : write_file(directory_ / "storage/object", contents);
  };
  EXPECT_CODE(storage_->download_object(url_ + "object", {}, change_once), kFailedPrecondition);
}

TEST_P(StorageTest, ReturnsTheErrorOfTheSinkUnchanged) {
  ASSERT_OK(storage_->write_object(url_ + "object", "bytes"));
  const absl::Status error = make_errno_status(EAGAIN, "sink");
  EXPECT_EQ(storage_->download_object(url_ + "object", {}, [&](std::string_view) { return error; }).status(), error);
}

TEST_P(StorageTest, FailedUploadLeavesNothing) {
  for (const size_t size_bytes : {size_t{1}, kPartBytes + 1}) {
    const std::string contents = generate_bytes(size_bytes, 1);
    const FileDescriptor file = make_file(contents);
    EXPECT_CODE(storage_->upload_file(url_ + "object", file.get(), {size_bytes, hash_bytes("other")}), kDataLoss);
    EXPECT_CODE(storage_->upload_file(url_ + "object", file.get(), {size_bytes + 1, hash_bytes(contents)}), kDataLoss);
    std::stop_source stop;
    stop.request_stop();
    const CancellationScope scope(stop.get_token());
    EXPECT_CODE(upload_bytes(url_ + "object", contents), kCancelled);
  }
  EXPECT_THAT(list_names(url_), IsEmpty());
  EXPECT_EQ(count_incomplete_uploads(), 0);
}

TEST_P(StorageTest, RemovesAnUploadWithItsEmptyDirectory) {
  for (const char* name : {"job/1", "job/10"}) ASSERT_OK(upload_bytes(url_ + name, name));
  ASSERT_OK(storage_->remove_upload(url_ + "job/1"));
  EXPECT_THAT(list_names(url_), ElementsAre("job/10"));
  for (int count = 0; count < 2; ++count) ASSERT_OK(storage_->remove_upload(url_ + "job/10"));
  EXPECT_CODE(storage_->stat_object(url_ + "job"), kNotFound);
}

TEST_P(StorageTest, ImportsADirectory) {
  for (const char* name : {"tree/a", "tree/b/c"}) ASSERT_OK(storage_->write_object(url_ + name, name));
  const pb::VersionedSource source = get_value(read_source_version(*storage_, url_ + "tree/"));
  EXPECT_EQ(source.size_bytes(), 14);
  ASSERT_OK(download_source(*storage_, source, directory_ / "copy"));
  EXPECT_EQ(get_value(read_file(directory_ / "copy/b/c")), "tree/b/c");
  ASSERT_OK(storage_->write_object(url_ + "tree/d", ""));
  EXPECT_CODE(check_source_version(*storage_, source), kFailedPrecondition);
  EXPECT_CODE(read_source_version(*storage_, url_ + "missing/"), kNotFound);
}

}  // namespace
}  // namespace handoff
