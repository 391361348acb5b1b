#include "storage/receipt_bundler.h"

#include <fmt/format.h>

#include "base/random.h"
#include "storage/export_records.h"

namespace handoff {
namespace {

// Each worker thus leaves fewer than this many receipts outside its bundles.
constexpr size_t kReceiptsPerWrite = 16;
constexpr size_t kMaxBundleBytes = 256 * 1024;
// For a larger receipt, a request of its own costs little.
constexpr size_t kMaxReceiptBytes = 32 * 1024;
constexpr size_t kMaxJobCount = 16;

}  // namespace

void ReceiptBundler::add_receipt(Storage& storage, const std::string& results_url, const pb::ExportReceipt& receipt) {
  if (receipt.ByteSizeLong() > kMaxReceiptBytes) return;
  pb::ReceiptBundle addition;
  addition.set_format_version(kExportFormatVersion);
  *addition.add_receipts() = receipt;
  const std::string job_key = fmt::format("{} {} {}", receipt.epoch(), receipt.commit().job_token(), results_url);
  std::unique_lock lock(mutex_);
  if (const auto entry = std::ranges::find(bundles_, job_key, &Bundle::job_key); entry != bundles_.end()) {
    bundles_.splice(bundles_.begin(), bundles_, entry);
  } else {
    bundles_.push_front(
        {job_key, fmt::format("{}{}{}.{}", results_url, kBundleDirectory, receipt.epoch(), generate_random_hex(8))});
    if (bundles_.size() > kMaxJobCount) bundles_.pop_back();
  }
  // Concatenated messages parse as one that has all their receipts.
  addition.AppendToString(&bundles_.front().contents);
  if (++bundles_.front().receipt_count % kReceiptsPerWrite != 0) return;
  const Bundle bundle = bundles_.front();
  if (bundle.contents.size() >= kMaxBundleBytes) bundles_.pop_front();
  lock.unlock();
  storage.write_object(bundle.url, bundle.contents).IgnoreError();
}

}  // namespace handoff
