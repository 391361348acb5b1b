#pragma once

#include <list>
#include <mutex>

#include "storage/receipt.pb.h"
#include "storage/storage.h"

namespace handoff {

// Each worker leaves fewer receipts of a job than this outside its bundles.
inline constexpr int kReceiptsPerBundle = 64;

// Copies the receipts that one worker has written into bundles and then removes their markers, so that a resume needs
// one request for many receipts. Thread-safe.
class ReceiptBundler {
 public:
  // May write a bundle. After a failure of that, the markers stay. `results_url` ends with a slash.
  void add_receipt(Storage& storage, const std::string& results_url, const pb::ExportReceipt& receipt);

 private:
  struct OpenBundle {
    std::string job_key;
    pb::ReceiptBundle bundle;
  };

  std::mutex mutex_;
  std::list<OpenBundle> bundles_;  // One for each recent job. The most recently used one is first.
};

}  // namespace handoff
