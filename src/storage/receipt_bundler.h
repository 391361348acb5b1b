#pragma once

#include <list>
#include <mutex>

#include "storage/receipt.pb.h"
#include "storage/storage.h"

namespace handoff {

// Copies the receipts that one worker has written into bundles, so that a resume needs one request for many of them. A
// bundle is rewritten as it grows. It is only a cache: a reader requests each receipt that no bundle has. Thread-safe.
class ReceiptBundler {
 public:
  // May write a bundle, and ignores a failure of that. `results_url` ends with a slash.
  void add_receipt(Storage& storage, const std::string& results_url, const pb::ExportReceipt& receipt);

 private:
  struct Bundle {
    std::string job_key;
    std::string url;
    std::string contents;
    size_t receipt_count = 0;
  };

  std::mutex mutex_;
  std::list<Bundle> bundles_;  // One for each recent job. The most recently used one is first.
};

}  // namespace handoff
