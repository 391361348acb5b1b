#include "storage/receipt_bundler.h"

#include <fmt/format.h>

#include "base/random.h"
#include "storage/export_records.h"

namespace handoff {
namespace {

// For a larger receipt, a request of its own costs little.
constexpr size_t kMaxReceiptBytes = 32 * 1024;
constexpr size_t kMaxJobCount = 16;

}  // namespace

void ReceiptBundler::add_receipt(Storage& storage, const std::string& results_url, const pb::ExportReceipt& receipt) {
  if (receipt.ByteSizeLong() > kMaxReceiptBytes) return;
  const std::string job_key = fmt::format("{} {} {}", receipt.epoch(), receipt.commit().job_token(), results_url);
  std::unique_lock lock(mutex_);
  if (const auto entry = std::ranges::find(bundles_, job_key, &OpenBundle::job_key); entry != bundles_.end()) {
    bundles_.splice(bundles_.begin(), bundles_, entry);
  } else {
    bundles_.push_front({job_key});
    if (bundles_.size() > kMaxJobCount) bundles_.pop_back();
  }
  *bundles_.front().bundle.add_receipts() = receipt;
  if (bundles_.front().bundle.receipts_size() < kReceiptsPerBundle) return;
  pb::ReceiptBundle bundle = std::move(bundles_.front().bundle);
  bundles_.pop_front();
  lock.unlock();
  bundle.set_format_version(kExportFormatVersion);
  const std::string url =
      fmt::format("{}{}{}.{}", results_url, kBundleDirectory, receipt.epoch(), generate_random_hex(16));
  if (!storage.write_object(url, bundle.SerializeAsString()).ok()) return;
  std::vector<std::string> marker_urls;
  for (const pb::ExportReceipt& bundled : bundle.receipts())
    marker_urls.push_back(ExportId::from_receipt(bundled).get_marker_url(results_url));
  storage.remove_objects(marker_urls).IgnoreError();
}

}  // namespace handoff
