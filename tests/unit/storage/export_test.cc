#include "export_fixture.h"
#include "storage/export_records.h"
#include "storage/parallel_calls.h"
#include "storage/part_pipeline.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

using ExportTest = ExportFixture;
INSTANTIATE_TEST_SUITE_P(Backends, ExportTest, testing::Values("file", "minio", "seaweedfs"), get_backend_name);

TEST_P(ExportTest, ReceiptHasTheVersionUntilTheResultChanges) {
  uint64_t sequence = 0;
  for (const std::string& contents : {std::string(), generate_bytes(kPartBytes + 1, 1), std::string("first")}) {
    ASSERT_OK(export_result({.task_name = "a b/+é%", .sequence = ++sequence, .contents = contents}));
    EXPECT_TRUE(get_value(storage_->read_object(url_ + "a b/+é%/out")) == contents);
    const std::vector<pb::ExportReceipt> receipts = get_value(get_location().read_receipts());
    ASSERT_EQ(receipts.size(), sequence);
    EXPECT_EQ(receipts.back().results(0).version(), read_version({"a b/+é%/out"}));
  }
  const std::string version = read_version({"a b/+é%/out"});
  ASSERT_OK(storage_->write_object(url_ + "a b/+é%/out", "other"));
  EXPECT_NE(read_version({"a b/+é%/out"}), version);
  EXPECT_EQ(read_version({"a b/+é%/out", true}), "");
  EXPECT_EQ(read_version({"a b/+é%/ou"}), "");
  EXPECT_THAT(read_backups(), IsEmpty());
  EXPECT_EQ(count_incomplete_uploads(), 0);
}

TEST_P(ExportTest, TaskWithoutResultsGetsAReceipt) {
  pb::ExportResults order = make_order({});
  order.clear_results();
  ASSERT_OK(Exporter(storage_).export_results(order, {}, lease_us_));
  EXPECT_EQ(get_value(get_location().read_receipts()).at(0).task_name(), "task");
}

TEST_P(ExportTest, DirectoryKeepsItsChecksum) {
  const fs::path tree = directory_ / "tree";
  fs::create_directories(tree / "nested/empty");
  const std::string long_name(120, 'n');
  ASSERT_OK(write_file(tree / "nested" / long_name, "bytes"));
  ASSERT_OK(write_file(tree / "nested.sh", "", 0755));
  fs::create_directory_symlink("nested", tree / "alias");
  fs::create_symlink("../alias/" + long_name, tree / "nested/link");
  fs::create_symlink("loop", tree / "loop");
  uint64_t sequence = 0;
  for (const std::string& archive : {pack_files({}), pack_files({"surplus"}), pack_tree(tree)}) {
    ASSERT_OK(export_result({.sequence = ++sequence, .contents = archive, .is_directory = true}));
    EXPECT_EQ(get_value(get_location().hash_result({"task/out", true})),
              (FileDigest{archive.size(), hash_bytes(archive)}));
    EXPECT_EQ(get_value(get_location().read_receipts()).back().results(0).version(), read_version({"task/out", true}));
  }
  EXPECT_EQ(get_value(storage_->read_object(url_ + "task/out/nested/link")), "bytes");
  EXPECT_THAT(read_backups(), IsEmpty());
  const std::string version = read_version({"task/out", true});
  ASSERT_OK(storage_->write_object(url_ + "task/out/added", ""));
  EXPECT_NE(read_version({"task/out", true}), version);
}

TEST_P(ExportTest, KeepsTheBytesThatItHasOnlyRepeatedWhenARerunReplacesThem) {
  ASSERT_OK(storage_->write_object(url_ + "task/out", "equal"));
  for (const uint64_t sequence : {1, 2}) ASSERT_OK(export_result({.sequence = sequence, .contents = "equal"}));
  EXPECT_THAT(read_backups(), IsEmpty());
  ASSERT_OK(export_result({.sequence = 3, .contents = "rerun"}));
  ASSERT_OK(export_result({.sequence = 4, .contents = "again"}));
  EXPECT_THAT(read_backups(), UnorderedElementsAre("equal"));
}

TEST_P(ExportTest, KeepsWhatItReplacesUnlessNothingIsLost) {
  ASSERT_OK(export_result({.sequence = 1, .contents = "equal"}));
  ASSERT_OK(export_result({.sequence = 2, .contents = "rerun"}));
  ASSERT_OK(storage_->write_object(url_ + "task/out", "discarded"));
  ASSERT_OK(export_result({.sequence = 3, .contents = "rerun", .discards_replaced = true}));
  EXPECT_THAT(read_backups(), IsEmpty());
  ASSERT_OK(storage_->write_object(url_ + "task/out", "edit!"));
  ASSERT_OK(export_result({.sequence = 4, .contents = "older"}));
  ASSERT_OK(export_result({.epoch = 2, .contents = "newer"}));
  EXPECT_THAT(read_backups(), UnorderedElementsAre("edit!", "older"));
  EXPECT_EQ(get_value(storage_->read_object(
                fmt::format("{}.handoff/replaced/{:016x}/task/out", url_, hash_bytes("token").low))),
            "edit!");
}

TEST_P(ExportTest, KeepsAnOccupantOfTheOtherType) {
  ASSERT_OK(storage_->write_object(url_ + "task/out", ""));
  ASSERT_OK(export_result({.sequence = 1, .contents = pack_files({"a"}), .is_directory = true}));
  ASSERT_OK(storage_->write_object(url_ + "task/out/notes", "notes"));
  ASSERT_OK(export_result({.sequence = 2, .contents = pack_files({"b"}), .is_directory = true}));
  EXPECT_THAT(list_names(url_ + "task/"), ElementsAre("out/b"));
  EXPECT_THAT(read_backups(), UnorderedElementsAre("", "notes", "a"));
  ASSERT_OK(export_result({.sequence = 3, .contents = "result"}));
  EXPECT_EQ(get_value(storage_->read_object(url_ + "task/out")), "result");
}

TEST_P(ExportTest, CorruptReplicaChangesNothing) {
  for (const bool is_directory : {false, true}) {
    std::string contents = pack_files({"a"});
    const pb::ExportResults order = make_order({.contents = contents, .is_directory = is_directory});
    contents[512] ^= 1;
    EXPECT_CODE(Exporter(storage_).export_results(order, std::array{make_file(contents).get()}, lease_us_), kDataLoss);
  }
  EXPECT_THAT(list_names(url_ + "task"), IsEmpty());
  EXPECT_THAT(list_names(url_ + ".handoff/exporting/"), IsEmpty());
  EXPECT_THAT(get_value(get_location().read_receipts()), IsEmpty());
  EXPECT_EQ(count_incomplete_uploads(), 0);
}

TEST_P(ExportTest, LowerExportIsSuperseded) {
  ASSERT_OK(export_result({.sequence = 10, .contents = "newer"}));
  EXPECT_CODE(export_result({.sequence = 9, .contents = "older"}), kAborted);
  const ResultLocation location = get_location();
  ASSERT_OK(location.create_epoch(10, "first"));
  ASSERT_OK(location.create_epoch(9, "other"));
  EXPECT_CODE(location.create_epoch(10, "second"), kAlreadyExists);
  EXPECT_THAT(get_value(location.list_epochs()), ElementsAre(1, 9, 10));
  EXPECT_EQ(get_value(location.abort_lower_exports(10, lease_us_)).size(), 1);
  ASSERT_OK(export_result({.task_name = "current", .epoch = 10}));
  ASSERT_OK(location.remove_receipts(10));
  EXPECT_CODE(export_result({.sequence = 11, .contents = "older"}), kAborted);
  EXPECT_EQ(get_value(storage_->read_object(url_ + "task/out")), "newer");
  EXPECT_EQ(get_value(location.read_receipts()).size(), 1);
  EXPECT_EQ(count_incomplete_uploads(), 0);
}

TEST_P(ExportTest, ExportWithoutItsManifestIsRefused) {
  ASSERT_OK(get_location().create_epoch(1, "of a later job, after the location was deleted"));
  const pb::ExportResults order = make_order({.epoch = 2});
  ASSERT_OK(storage_->remove_objects(std::array{get_manifest_url(url_, 2)}));
  EXPECT_CODE(Exporter(storage_).export_results(order, std::array{make_file("").get()}, lease_us_), kPermissionDenied);
  EXPECT_THAT(list_names(url_ + "task"), IsEmpty());
  EXPECT_EQ(count_incomplete_uploads(), 0);
}

TEST_P(ExportTest, ReturnsEachBundledReceiptOnceUntilItIsRemoved) {
  constexpr size_t kTaskCount = kReceiptsPerBundle + 1;
  Exporter exporter(storage_);
  const auto export_task = [&](size_t index) {
    pb::ExportResults order = make_order({.task_name = std::to_string(index), .sequence = index});
    order.clear_results();
    return exporter.export_results(order, {}, lease_us_);
  };
  ASSERT_OK(export_task(0));
  const std::string marker_url = url_ + ".handoff/pending/" + list_names(url_ + ".handoff/pending/").at(0);
  ASSERT_OK(run_until_error(kTaskCount - 1, 8, [&](size_t index) { return export_task(index + 1); }));
  EXPECT_EQ(list_names(url_ + ".handoff/pending/").size(), 1);
  // As if its worker had stopped after the bundle.
  ASSERT_OK(storage_->write_object(marker_url, ""));
  const std::vector<pb::ExportReceipt> receipts = get_value(get_location().abort_lower_exports(2, lease_us_));
  ASSERT_EQ(receipts.size(), kTaskCount);
  for (size_t index = 0; index < kTaskCount; ++index) EXPECT_EQ(receipts[index].sequence(), index);
  EXPECT_THAT(get_value(get_location().read_receipts(2)), IsEmpty());
  ASSERT_OK(get_location().remove_receipts(2));
  EXPECT_THAT(get_value(get_location().read_receipts()), IsEmpty());
}

TEST_P(ExportTest, RefusesARecordOfAnUnknownFormat) {
  ASSERT_OK(export_result({}));
  pb::ExportRecord record;
  record.set_format_version(2);
  const std::string directory_url = url_ + ".handoff/exports/";
  ASSERT_OK(storage_->write_object(directory_url + list_names(directory_url).at(0), record.SerializeAsString()));
  EXPECT_CODE(get_location().read_receipts(), kUnimplemented);
}

TEST_P(ExportTest, FindsTheVersionsOfManyResults) {
  // Most are missing, and they make the listing split.
  std::vector<ResultPath> results;
  for (const char* stem : {"S1", "S1-2", "é", "è"}) {
    for (int index = 0; index < 2100; ++index) results.push_back({fmt::format("{}/{}/out", stem, index)});
  }
  for (size_t index = 0; index < results.size(); index += 211)
    ASSERT_OK(storage_->write_object(url_ + results[index].path, results[index].path));
  const auto versions = get_value(get_location().read_result_versions(results));
  for (size_t index = 0; index < results.size(); ++index)
    ASSERT_EQ(versions[index].has_value(), index % 211 == 0) << index;
}

using ExportRequestTest = ExportFixture;
INSTANTIATE_TEST_SUITE_P(Backends, ExportRequestTest, testing::Values("minio"), get_backend_name);

TEST_P(ExportRequestTest, CountsTheRequestsOfExportsAndOfAResume) {
  constexpr size_t kTaskCount = kReceiptsPerBundle + 3;
  use_proxy();
  Exporter exporter(storage_);
  std::vector<ResultPath> results;
  for (size_t index = 0; index < kTaskCount; ++index) {
    const ExportCase source{.task_name = fmt::format("call/{}", index), .sequence = index, .contents = "bytes"};
    ASSERT_OK(exporter.export_results(make_order(source), std::array{make_file("bytes").get()}, lease_us_));
    results.push_back({source.task_name + "/out"});
  }
  EXPECT_EQ(take_requests().size(), 3 + 13 * kTaskCount + 2);  // The first ones write, list and read the manifest.
  const std::vector<pb::ExportReceipt> receipts = get_value(get_location().read_receipts());
  // The listings of the markers and of the bundles, one bundle, and the receipts that it lacks.
  EXPECT_EQ(take_requests().size(), 2 + 1 + 3);
  const auto versions = get_value(get_location().read_result_versions(results));
  EXPECT_EQ(take_requests().size(), 1);
  ASSERT_EQ(receipts.size(), kTaskCount);
  for (size_t index = 0; index < kTaskCount; ++index)
    EXPECT_EQ(receipts[index].results(0).version(), versions[index].value().version);
}

TEST_P(ExportRequestTest, BacksUpALargeObjectInParts) {
  std::string contents(65 << 20, 'x');
  contents.back() = 'y';
  ASSERT_OK(upload_bytes(url_ + "task/out", contents));
  ASSERT_OK(export_result({}));
  EXPECT_TRUE(read_backups() == std::vector{contents});
}

}  // namespace
}  // namespace handoff
