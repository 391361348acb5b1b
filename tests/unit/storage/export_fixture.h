#pragma once

#include <fmt/format.h>

#include <mutex>
#include <set>

#include "base/archive.h"
#include "storage/exporter.h"
#include "storage/result_location.h"
#include "storage_fixture.h"

namespace handoff {

struct ExportCase {
  std::string task_name = "task";
  uint64_t epoch = 1;
  uint64_t sequence = 1;
  std::string contents;  // Of the result TASK/out, or of its archive.
  bool is_directory = false;
  bool discards_replaced = false;
  std::string job_token = "token";
};

inline std::string format_manifest(uint64_t epoch, std::string_view job_token) {
  return fmt::format("handoff-results\t1\nepoch\t1\t{}\t{:016x}\t0\t1\tend\n", epoch, compute_writer_id(job_token));
}

class ExportFixture : public StorageFixture {
 protected:
  // Also creates the manifest of the order's epoch, as its submit would have.
  pb::ExportResults make_order(const ExportCase& source) const {
    if (const std::lock_guard lock(mutex_); created_epochs_.emplace(url_, source.epoch).second) {
      const absl::Status status =
          get_location().create_epoch(source.epoch, format_manifest(source.epoch, source.job_token));
      EXPECT_TRUE(status.ok() || absl::IsAlreadyExists(status)) << status;
    }
    pb::ExportResults order;
    order.set_results_url(url_);
    order.set_epoch(source.epoch);
    order.set_sequence(source.sequence);
    order.set_task_name(source.task_name);
    order.set_discards_replaced(source.discards_replaced);
    order.mutable_receipt()->set_job_token(source.job_token);
    order.mutable_receipt()->set_journal_position(source.sequence);
    pb::ExportResults::Result& result = *order.add_results();
    result.set_path(source.task_name + "/out");
    result.mutable_content()->set_size_bytes(source.contents.size());
    result.mutable_content()->set_checksum_low(hash_bytes(source.contents).low);
    result.mutable_content()->set_checksum_high(hash_bytes(source.contents).high);
    result.mutable_content()->set_is_directory(source.is_directory);
    return order;
  }

  absl::Status export_result(const ExportCase& source) const {
    return Exporter(storage_).export_results(make_order(source), std::array{make_file(source.contents).get()},
                                             lease_us_);
  }

  // Returns the archive of a directory with `files`, each of which contains its name.
  std::string pack_files(std::initializer_list<std::string> files) const {
    const std::filesystem::path tree = directory_ / generate_random_hex(8);
    std::filesystem::create_directory(tree);
    for (const std::string& name : files) EXPECT_OK(write_file(tree / name, name));
    return pack_tree(tree);
  }
  std::string pack_tree(const std::filesystem::path& tree) const {
    const FileDescriptor archive = make_file("");
    EXPECT_OK(pack_directory(tree, archive.get()));
    return get_value(read_file(get_descriptor_path(archive.get())));
  }

  ResultLocation get_location() const { return {*storage_, url_}; }

  std::string read_version(const ResultPath& result) const {
    return get_value(get_location().read_result_versions({&result, 1})).front().value_or(ResultVersion()).version;
  }

  std::vector<std::string> read_backups() const {
    std::vector<std::string> backups;
    for (const std::string& name : list_names(url_ + ".handoff/replaced/"))
      backups.push_back(get_value(storage_->read_object(url_ + ".handoff/replaced/" + name)));
    return backups;
  }

  TimeUs lease_us_ = 60 * kSecond;

 private:
  mutable std::mutex mutex_;
  mutable std::set<std::pair<std::string, uint64_t>> created_epochs_;
};

}  // namespace handoff
