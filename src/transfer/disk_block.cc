#include "transfer/disk_block.h"

#include <fmt/format.h>
#include <linux/openat2.h>
#include <sys/mman.h>

#include <algorithm>
#include <mutex>
#include <vector>

#include "base/file.h"

namespace handoff {
namespace {

constexpr std::align_val_t kAlignment{kDirectAlignmentBytes};
// malloc returns larger blocks to the kernel, so that each use would fault in new pages.
constexpr size_t kMinPooledBytes = 64 << 10;
constexpr size_t kPoolBytes = 128 * kMaxBlockBytes;
constexpr size_t kHugePageBytes = 2 << 20;

// Blocks of kMaxBlockBytes on huge pages, so that an O_DIRECT call pins one page and gives the disk one segment. The
// last one to be freed is used first, and those that were never used take no memory. Thread-safe.
class BlockPool {
 public:
  static BlockPool& get_instance() {
    static auto* const pool = new BlockPool;  // Threads may outlive main.
    return *pool;
  }

  // Returns null if every block is in use.
  char* take_block() {
    const std::lock_guard lock(mutex_);
    if (free_blocks_.empty()) return nullptr;
    char* const block = free_blocks_.back();
    free_blocks_.pop_back();
    return block;
  }

  void return_block(char* block) {
    const std::lock_guard lock(mutex_);
    free_blocks_.push_back(block);
  }

 private:
  BlockPool() {
    ::madvise(memory_, kPoolBytes, MADV_HUGEPAGE);
    for (size_t offset = 0; offset < kPoolBytes; offset += kMaxBlockBytes) free_blocks_.push_back(memory_ + offset);
  }

  char* const memory_ = static_cast<char*>(::operator new (kPoolBytes, std::align_val_t{kHugePageBytes}));
  std::mutex mutex_;
  std::vector<char*> free_blocks_;
};

uint64_t round_up(uint64_t value, uint64_t unit) { return (value + unit - 1) / unit * unit; }

}  // namespace

DiskBlock::DiskBlock(uint64_t offset, uint64_t end_offset)
    : offset_(offset), capacity_bytes_(std::min(end_offset, round_up(offset + 1, kMaxBlockBytes)) - offset) {
  const size_t memory_bytes = round_up(offset % kDirectAlignmentBytes + capacity_bytes_, kDirectAlignmentBytes);
  if (memory_bytes >= kMinPooledBytes) memory_ = {BlockPool::get_instance().take_block(), MemoryDeleter{true}};
  if (!memory_) memory_ = {static_cast<char*>(::operator new(memory_bytes, kAlignment)), MemoryDeleter{false}};
}

void DiskBlock::MemoryDeleter::operator()(char* memory) const {
  is_pooled ? BlockPool::get_instance().return_block(memory) : ::operator delete(memory, kAlignment);
}

size_t DiskBlock::append_bytes(std::string_view bytes) {
  const size_t count =
      bytes.copy(memory_.get() + offset_ % kDirectAlignmentBytes + size_bytes_, capacity_bytes_ - size_bytes_);
  size_bytes_ += count;
  return count;
}

absl::Status DiskBlock::read_file(const std::string& path, bool bypasses_cache) {
  // O_NONBLOCK keeps a FIFO from blocking the open.
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY | O_NONBLOCK));
  if (bypasses_cache) ::fcntl(file.get(), F_SETFL, O_DIRECT);
  const size_t padding_bytes = offset_ % kDirectAlignmentBytes;
  const size_t required_bytes = padding_bytes + capacity_bytes_;
  for (size_t read_bytes = 0; read_bytes < required_bytes;) {
    const ssize_t count = TEMP_FAILURE_RETRY(::pread(file.get(), memory_.get() + read_bytes,
                                                     round_up(required_bytes, kDirectAlignmentBytes) - read_bytes,
                                                     offset_ - padding_bytes + read_bytes));
    if (count < 0) return make_errno_status(errno, path);
    if (count == 0)
      return absl::DataLossError(fmt::format("{} ends before offset {}", path, offset_ + capacity_bytes_));
    read_bytes += count;
  }
  size_bytes_ = capacity_bytes_;
  return absl::OkStatus();
}

FileDescriptor open_without_waiting(const std::string& path) {
  // An update of the access time could wait for the file system's journal.
  return open_restricted(AT_FDCWD, path, O_RDONLY | O_NONBLOCK | O_NOATIME, RESOLVE_CACHED);
}

uint64_t find_cached_end(int descriptor, uint64_t offset, uint64_t end_offset) {
  // A read with RWF_NOWAIT would also tell, but it starts readahead.
  const auto page_bytes = static_cast<size_t>(::getpagesize());
  const uint64_t first_offset = offset - offset % page_bytes;
  const size_t mapped_bytes = round_up(end_offset - first_offset, page_bytes);
  void* const address =
      ::mmap(nullptr, mapped_bytes, PROT_NONE, MAP_SHARED, descriptor, static_cast<off_t>(first_offset));
  if (address == MAP_FAILED) return offset;
  std::vector<unsigned char> pages(mapped_bytes / page_bytes);
  ::mincore(address, mapped_bytes, pages.data());
  ::munmap(address, mapped_bytes);
  const auto absent_page = std::ranges::find_if(pages, [](unsigned char page) { return (page & 1) == 0; });
  return std::clamp<uint64_t>(first_offset + (absent_page - pages.begin()) * page_bytes, offset, end_offset);
}

}  // namespace handoff
