// Runs one operation of the storage library, with the configuration of the environment. measure_storage.py times it.
#include <fmt/format.h>

#include <csignal>
#include <cstdlib>

#include "base/clock.h"
#include "base/file.h"
#include "storage/export_records.h"
#include "storage/exporter.h"
#include "storage/parallel_calls.h"
#include "storage/result_location.h"
#include "storage/url.h"

namespace handoff {
namespace {

constexpr char kUsage[] = R"(Usage: storage_bench download URL FILE
       storage_bench export RESULTS_URL FILE XXH128SUM   Writes RESULTS_URL/task/out.
       storage_bench export-many RESULTS_URL COUNT       Writes small results, as 32 workers would.
       storage_bench resume RESULTS_URL COUNT            Times the storage steps of a resume after export-many.
)";
constexpr TimeUs kLeaseUs = 5 * kSecond;
constexpr size_t kWorkerCount = 32;

std::string make_task_name(size_t index) { return fmt::format("call/S{}/chr{}", index / 20, index % 20); }

pb::ExportResults make_order(const std::string& url, const std::string& task_name, const FileDigest& digest) {
  pb::ExportResults order;
  order.set_results_url(url);
  order.set_epoch(1);
  order.set_task_name(task_name);
  order.mutable_receipt()->set_environment(std::string(500, 'e'));
  pb::ExportResults::Result& result = *order.add_results();
  result.set_path(task_name + "/out");
  result.mutable_content()->set_size_bytes(digest.size_bytes);
  result.mutable_content()->set_checksum_low(digest.checksum.low);
  result.mutable_content()->set_checksum_high(digest.checksum.high);
  return order;
}

absl::Status export_many(const std::shared_ptr<Storage>& storage, const std::string& url, size_t count) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor zeros, open_file("/dev/zero", O_RDONLY));
  const FileDigest digest{100, hash_bytes(std::string(100, '\0'))};
  return run_until_error(kWorkerCount, kWorkerCount, [&](size_t worker) {
    Exporter exporter(storage);
    for (size_t index = worker; index < count; index += kWorkerCount) {
      HANDOFF_RETURN_IF_ERROR(
          exporter.export_results(make_order(url, make_task_name(index), digest), std::array{zeros.get()}, kLeaseUs));
    }
    return absl::OkStatus();
  });
}

absl::Status time_resume(Storage& storage, const std::string& url, size_t count) {
  const ResultLocation location(storage, url);
  std::vector<ResultPath> results;
  for (size_t index = 0; index < count; ++index) results.push_back({make_task_name(index) + "/out"});
  const TimeUs start_us = get_time_us();
  HANDOFF_ASSIGN_OR_RETURN(const auto receipts, location.read_receipts());
  const TimeUs middle_us = get_time_us();
  HANDOFF_ASSIGN_OR_RETURN(const auto versions, location.read_result_versions(results));
  fmt::print(
      "receipt_count={} in {:.2f} s, version_count={} in {:.2f} s\n", receipts.size(), to_seconds(middle_us - start_us),
      std::ranges::count_if(versions, &std::optional<ResultVersion>::has_value), to_seconds(get_time_us() - middle_us));
  return absl::OkStatus();
}

absl::Status run_operation(const std::vector<std::string>& arguments) {
  if (arguments.size() < 3) return absl::InvalidArgumentError(kUsage);
  HANDOFF_ASSIGN_OR_RETURN(StorageConfig config, load_storage_config(""));
  const std::shared_ptr<Storage> storage = make_storage(std::move(config));
  const std::string& url = arguments[1];
  if (arguments[0].starts_with("export"))
    HANDOFF_RETURN_IF_ERROR(storage->write_object(get_manifest_url(join_url(url, ""), 1), ""));
  if (arguments[0] == "export-many") return export_many(storage, url, std::stoul(arguments[2]));
  if (arguments[0] == "resume") return time_resume(*storage, url, std::stoul(arguments[2]));
  if (arguments[0] == "download") {
    HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(arguments[2], O_WRONLY | O_CREAT | O_EXCL));
    return storage->download_file(url, {}, file.get()).status();
  }
  if (arguments[0] != "export" || arguments.size() != 4) return absl::InvalidArgumentError(kUsage);
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(arguments[2], O_RDONLY));
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t size_bytes, get_file_size(file.get()));
  const Checksum checksum{std::stoull(arguments[3].substr(16), nullptr, 16),
                          std::stoull(arguments[3].substr(0, 16), nullptr, 16)};
  return Exporter(storage).export_results(make_order(url, "task", {size_bytes, checksum}), std::array{file.get()},
                                          kLeaseUs);
}

}  // namespace
}  // namespace handoff

int main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  const absl::Status status = handoff::run_operation({arguments + 1, arguments + argument_count});
  if (!status.ok()) fmt::print(stderr, "{}\n", handoff::get_message(status));
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
