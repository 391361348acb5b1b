#include "store/file_verifier.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <optional>

#include "base/file.h"
#include "base/shortage.h"
#include "store/writeback.h"

namespace handoff::worker {

// With a mapping: the kernel removes a page from all mappings when it evicts it, and a later read(2) does not map it
// again. So a page that is still mapped is the one that was hashed.
// Without one: a page returns from the disk only when a process reads it, and the watch also reports reads. So if no
// attempt has had the file, a page that is still cached is the one that was hashed.
struct Verification {
  ~Verification() {
    if (is_mapped()) ::munmap(address, size_bytes);
  }
  bool is_mapped() const { return address != MAP_FAILED; }

  TimeUs started_at_us = get_time_us();
  std::unique_ptr<ChangeWatcher::Watch> watch;
  void* address = MAP_FAILED;
  size_t size_bytes = 0;
};

namespace {

// Hashing a smaller file costs no more than proving that it has stayed in memory.
constexpr uint64_t kMinWatchedBytes = 512 << 10;
// Each takes an inotify watch and may take a mapping, and the kernel limits both.
constexpr size_t kMaxVerificationCount = 8192;

uint64_t count_pages(uint64_t size_bytes) { return (size_bytes + ::getpagesize() - 1) / ::getpagesize(); }

// The result of cachestat(2), which glibc 2.36 does not declare.
struct PageCounts {
  uint64_t cached = 0, dirty = 0, writeback = 0, evicted = 0, recently_evicted = 0;
};

// Returns nothing before Linux 6.5.
std::optional<PageCounts> read_page_counts(const std::string& path) {
  constexpr long kCachestatNumber = 451;
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  const uint64_t whole_file[2] = {};
  PageCounts counts;
  if (::syscall(kCachestatNumber, file.get(), whole_file, &counts, 0) != 0) return std::nullopt;
  return counts;
}

bool is_cached(const std::string& path, uint64_t size_bytes) {
  return read_page_counts(path).value_or(PageCounts{}).cached >= count_pages(size_bytes);
}

}  // namespace

absl::Status check_digest(const absl::StatusOr<FileDigest>& digest, SharedFile& file) {
  if (digest.ok() && *digest == file.digest) return absl::OkStatus();
  if (!is_shortage(digest.status()) && !absl::IsCancelled(digest.status())) file.is_damaged = true;
  return digest.ok() ? absl::DataLossError(fmt::format("{} fails its checksum", file.path)) : digest.status();
}

absl::Status check_writeback(SharedFile& file, int descriptor) {
  const std::lock_guard lock(file.writeback_mutex);
  if (descriptor >= 0) file.writeback_error.Update(take_writeback_error(descriptor, file.path));
  return file.writeback_error;
}

absl::Status sync_shared_file(SharedFile& file, int descriptor) {
  const absl::Status status = sync_file(descriptor);
  const std::lock_guard lock(file.writeback_mutex);
  file.writeback_error.Update(status);
  return file.writeback_error;
}

FileVerifier::FileVerifier() : page_map_(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC)) {}

void FileVerifier::record_hash(const std::shared_ptr<SharedFile>& file) {
  if (file->digest.size_bytes < kMinWatchedBytes) return;
  const std::lock_guard lock(file->mutex);
  if (file->has_reader || !is_cached(file->path, file->digest.size_bytes)) return;
  keep_verification(file, begin_verification(access_watcher_, *file, file->path));
}

absl::StatusOr<std::shared_ptr<const Verification>> FileVerifier::verify_file(const std::shared_ptr<SharedFile>& file,
                                                                              const std::string& link_path) {
  const std::lock_guard lock(file->mutex);
  const bool is_shared = std::exchange(file->has_reader, true);
  const Verification* const last = file->verification.get();
  // An earlier reader may have loaded pages through a mapping of its own, which raises no inotify event.
  if (last == nullptr || (is_shared && !last->is_mapped()) ||
      get_time_us() - last->started_at_us >= kVerificationLifetimeUs || !is_valid(*last, link_path)) {
    HANDOFF_RETURN_IF_ERROR(hash_link(file, link_path, is_shared));
  }
  return file->verification;
}

absl::Status FileVerifier::renew_verification(const std::shared_ptr<SharedFile>& file, const std::string& link_path) {
  const std::lock_guard lock(file->mutex);
  if (file->verification != nullptr && is_valid(*file->verification, link_path)) return absl::OkStatus();
  file->verification = nullptr;
  return check_digest(hash_file(link_path), *file);
}

absl::Status FileVerifier::hash_link(const std::shared_ptr<SharedFile>& file, const std::string& link_path,
                                     bool is_shared) {
  file->verification = nullptr;
  const uint64_t size_bytes = file->digest.size_bytes;
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor descriptor, open_file(link_path, O_RDONLY | O_NONBLOCK));
  if (size_bytes < kMinWatchedBytes) return check_digest(hash_file(descriptor.get()), *file);

  // A mapping costs as much as a hash, so the first reader makes none. Loading pages through one costs more still.
  const std::optional<PageCounts> counts = read_page_counts(link_path);
  std::shared_ptr<Verification> verification;
  if (is_shared && get_time_us() >= file->next_mapping_at_us &&
      (!counts || counts->cached >= count_pages(size_bytes) / 2)) {
    verification = begin_verification(change_watcher_, *file, link_path);
  }
  if (verification != nullptr) {
    verification->address = ::mmap(nullptr, size_bytes, PROT_READ, MAP_SHARED | MAP_POPULATE, descriptor.get(), 0);
  }
  HANDOFF_RETURN_IF_ERROR(check_digest(hash_file(descriptor.get()), *file));
  if (verification == nullptr) {
    // This serves renew_verification only.
    if (counts && !is_shared) keep_verification(file, begin_verification(access_watcher_, *file, link_path));
  } else if (verification->is_mapped() && are_pages_mapped(*verification)) {
    keep_verification(file, std::move(verification));
  } else if (!page_map_.is_open() || !is_cached(link_path, size_bytes)) {
    // The mapping cannot be checked, or the file does not fit in memory, so the next mapping would be wasted too.
    // A fully cached file is mapped again by its next reader, because the kernel has probably only moved a page.
    file->next_mapping_at_us = get_time_us() + kVerificationLifetimeUs;
  }
  return absl::OkStatus();
}

std::shared_ptr<Verification> FileVerifier::begin_verification(ChangeWatcher& watcher, const SharedFile& file,
                                                               const std::string& link_path) {
  if (const std::lock_guard lock(mutex_); verified_files_.size() >= kMaxVerificationCount) return nullptr;
  const auto verification = std::make_shared<Verification>();
  verification->size_bytes = file.digest.size_bytes;
  verification->watch = watcher.add_watch(link_path);
  return verification->watch != nullptr ? verification : nullptr;
}

void FileVerifier::keep_verification(const std::shared_ptr<SharedFile>& file,
                                     std::shared_ptr<const Verification> verification) {
  if (verification == nullptr || file->is_deleted) return;
  file->verification = std::move(verification);
  const std::lock_guard lock(mutex_);
  verified_files_.insert(file);
}

bool FileVerifier::is_valid(const Verification& verification, const std::string& link_path) const {
  const bool is_in_memory =
      verification.is_mapped() ? are_pages_mapped(verification) : is_cached(link_path, verification.size_bytes);
  return is_in_memory && verification.watch->is_unchanged(link_path);
}

bool FileVerifier::are_pages_mapped(const Verification& verification) const {
  constexpr uint64_t kPresentBit = uint64_t{1} << 63;
  constexpr size_t kEntriesPerRead = 4096;
  const size_t first_page = count_pages(reinterpret_cast<uintptr_t>(verification.address));
  const size_t end_page = first_page + count_pages(verification.size_bytes);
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
  absl::erase_if(verified_files_, [&](const std::shared_ptr<SharedFile>& file) {
    // The mutex is held while the file is being hashed.
    const std::unique_lock lock(file->mutex, std::try_to_lock);
    if (!lock || file->verification.use_count() > 1) return false;
    if (file->verification && now_us - file->verification->started_at_us < kVerificationLifetimeUs) return false;
    expired.push_back(std::move(file->verification));
    return true;
  });
}

void FileVerifier::forget_verification(const std::shared_ptr<SharedFile>& file) {
  const std::lock_guard lock(file->mutex);
  file->verification = nullptr;
  const std::lock_guard files_lock(mutex_);
  verified_files_.erase(file);
}

void FileVerifier::forget_deleted_file(const std::shared_ptr<SharedFile>& file) {
  if (file == nullptr) return;
  file->is_deleted = true;
  forget_verification(file);
}

}  // namespace handoff::worker
