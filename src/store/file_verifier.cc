#include "store/file_verifier.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/file.h"

namespace handoff::worker {

// The kernel removes a page from all mappings when it evicts it, and a later read(2) does not map it again. So a page
// that is still mapped is the one that was hashed. mincore(2) would also count one that came from the disk again.
struct Verification {
  ~Verification() {
    if (address != MAP_FAILED) ::munmap(address, size_bytes);
  }

  TimeUs started_at_us = 0;
  std::unique_ptr<ChangeWatcher::Watch> watch;
  void* address = MAP_FAILED;
  size_t size_bytes = 0;
};

namespace {

// A quarter of the default vm.max_map_count.
constexpr size_t kMaxVerificationCount = 16384;

}  // namespace

absl::Status check_digest(const absl::StatusOr<FileDigest>& digest, SharedFile& file) {
  if (digest.ok() && *digest == file.digest) return absl::OkStatus();
  file.is_damaged = true;
  return digest.ok() ? absl::DataLossError(fmt::format("{} fails its checksum", file.path)) : digest.status();
}

FileVerifier::FileVerifier() : page_map_(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC)) {}

absl::Status FileVerifier::verify_file(const std::shared_ptr<SharedFile>& file, const std::string& link_path) {
  const std::lock_guard lock(file->mutex);
  if (const Verification* last = file->verification.get();
      last != nullptr && get_time_us() - last->started_at_us < kVerificationLifetimeUs && are_pages_mapped(*last) &&
      last->watch->is_unchanged(link_path)) {
    return absl::OkStatus();
  }
  file->verification = nullptr;
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor descriptor, open_file(link_path, O_RDONLY | O_NONBLOCK));
  // Most files have one reader, and do not pay for a mapping.
  std::shared_ptr<const Verification> verification;
  if (std::exchange(file->is_reused, true) && get_time_us() >= file->next_mapping_at_us) {
    verification = begin_verification(descriptor.get(), link_path, file->digest.size_bytes);
  }
  HANDOFF_RETURN_IF_ERROR(check_digest(hash_file(descriptor.get()), *file));
  if (verification == nullptr) return absl::OkStatus();
  if (!are_pages_mapped(*verification)) {
    // The file does not fit in memory, so that the mapping has cost a second pass.
    file->next_mapping_at_us = get_time_us() + kVerificationLifetimeUs;
    return absl::OkStatus();
  }
  file->verification = std::move(verification);
  const std::lock_guard files_lock(mutex_);
  verified_files_.insert(file);
  return absl::OkStatus();
}

std::shared_ptr<const Verification> FileVerifier::begin_verification(int descriptor, const std::string& link_path,
                                                                     uint64_t size_bytes) {
  if (const std::lock_guard lock(mutex_); verified_files_.size() >= kMaxVerificationCount) return nullptr;
  const auto verification = std::make_shared<Verification>();
  verification->started_at_us = get_time_us();
  verification->watch = watcher_.add_watch(link_path);
  if (verification->watch == nullptr) return nullptr;
  verification->size_bytes = size_bytes;
  verification->address = ::mmap(nullptr, size_bytes, PROT_READ, MAP_SHARED | MAP_POPULATE, descriptor, 0);
  return verification->address == MAP_FAILED ? nullptr : verification;
}

bool FileVerifier::are_pages_mapped(const Verification& verification) const {
  constexpr uint64_t kPresentBit = uint64_t{1} << 63;
  constexpr size_t kEntriesPerRead = 4096;
  const auto page_bytes = static_cast<size_t>(::getpagesize());
  const size_t first_page = reinterpret_cast<uintptr_t>(verification.address) / page_bytes;
  const size_t end_page = first_page + (verification.size_bytes + page_bytes - 1) / page_bytes;
  std::vector<uint64_t> entries;
  for (size_t page = first_page; page < end_page; page += entries.size()) {
    entries.resize(std::min(end_page - page, kEntriesPerRead));
    const std::span bytes(reinterpret_cast<char*>(entries.data()), entries.size() * sizeof(uint64_t));
    if (read_all_at(page_map_.get(), bytes, page * sizeof(uint64_t)).value_or(0) != bytes.size() ||
        std::ranges::any_of(entries, [](uint64_t entry) { return (entry & kPresentBit) == 0; })) {
      return false;
    }
  }
  return true;
}

void FileVerifier::expire_verifications(TimeUs now_us) {
  std::vector<std::shared_ptr<const Verification>> expired;  // Unmapped after the locks are released.
  const std::lock_guard files_lock(mutex_);
  std::vector<std::shared_ptr<SharedFile>> files(verified_files_.begin(), verified_files_.end());
  for (const std::shared_ptr<SharedFile>& file : files) {
    // The mutex is held while the file is being hashed.
    const std::unique_lock lock(file->mutex, std::try_to_lock);
    if (!lock || (file->verification && now_us - file->verification->started_at_us < kVerificationLifetimeUs)) continue;
    expired.push_back(std::move(file->verification));
    verified_files_.erase(file);
  }
}

void FileVerifier::forget_file(const std::shared_ptr<SharedFile>& file) {
  const std::lock_guard lock(file->mutex);
  file->next_mapping_at_us = INT64_MAX;
  file->verification = nullptr;
  const std::lock_guard files_lock(mutex_);
  verified_files_.erase(file);
}

}  // namespace handoff::worker
