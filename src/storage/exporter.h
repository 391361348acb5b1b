// Writes results to a results URL. docs/storage.md describes the fencing, and docs/formats.md the layout.
#pragma once

#include <memory>
#include <span>

#include "protocol/worker.pb.h"
#include "storage/export_records.h"
#include "storage/receipt_bundler.h"
#include "storage/storage.h"

namespace handoff {

// A worker has one. Thread-safe. Errors and cancellation are as in storage.h.
class Exporter {
 public:
  explicit Exporter(std::shared_ptr<Storage> storage) : storage_(std::move(storage)) {}

  // Writes the results of `order`, and then its receipt. `descriptors` has the open replica of each result, which for a
  // directory is its archive. An absent result has none, and only clears its path. Returns kAborted if a higher intent
  // or epoch exists or its epoch is another job's, kPermissionDenied if the manifest of its own epoch does not,
  // kInvalidArgument if a path is no valid key or the server does not list it, and kDataLoss if a replica does not have
  // its checksum. Waits for at least `lease_us` after it has aborted a lower intent in S3.
  //
  // Whatever occupies a result's path is kept below .handoff/replaced/, unless it has the same bytes, this epoch has
  // exported it, or the order discards it. An order must be executed at most once; a retry needs a higher sequence.
  absl::Status export_results(const pb::ExportResults& order, std::span<const int> descriptors, TimeUs lease_us);

 private:
  const std::shared_ptr<Storage> storage_;
  EpochOwners epoch_owners_;
  ReceiptBundler bundler_;
};

struct ResultRemoval {
  std::string results_url;
  uint64_t epoch = 0;  // The caller has created it, and no job exports with it.
  std::string task_name;
  std::vector<std::string> paths;  // Of results of that task.
  std::string job_token;           // Names the directory below .handoff/replaced/.
  bool discards_replaced = false;
  uint64_t epoch_id = 0;  // The random number in the manifest of `epoch`.
};

// The only way for a client to change a result at a URL. It is an export of absent results that leaves no receipt, with
// the fence and the errors of Exporter::export_results.
absl::Status remove_results(Storage& storage, const ResultRemoval& removal, TimeUs lease_us);

}  // namespace handoff
