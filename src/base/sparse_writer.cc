#include "base/sparse_writer.h"

#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "base/file.h"

namespace handoff {
namespace {

constexpr size_t kBlockBytes = 4096;

bool is_zero(std::string_view block) {
  return block[0] == 0 && std::memcmp(block.data(), block.data() + 1, block.size() - 1) == 0;
}

}  // namespace

bool has_holes(int descriptor) {
  struct stat status;
  if (::fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return false;
  const off_t offset = ::lseek(descriptor, 0, SEEK_CUR);
  const off_t hole_offset = ::lseek(descriptor, 0, SEEK_HOLE);
  ::lseek(descriptor, offset, SEEK_SET);
  return hole_offset >= 0 && hole_offset < status.st_size;
}

absl::Status append_with_holes(int descriptor, std::string_view bytes, uint64_t offset) {
  size_t data_start = 0;
  const auto write_data = [&](size_t end) {
    return write_all_at(descriptor, bytes.substr(data_start, end - data_start), offset + data_start);
  };
  for (size_t start = 0; start < bytes.size();) {
    const std::string_view block = bytes.substr(start, kBlockBytes - (offset + start) % kBlockBytes);
    if (is_zero(block)) {
      HANDOFF_RETURN_IF_ERROR(write_data(start));
      data_start = start + block.size();
    }
    start += block.size();
  }
  if (bytes.empty() || data_start < bytes.size()) return write_data(bytes.size());
  if (::ftruncate(descriptor, static_cast<off_t>(offset + bytes.size())) == 0) return absl::OkStatus();
  return make_errno_status(errno, "ftruncate");
}

absl::Status SparseWriter::write_bytes(std::string_view bytes) {
  if (!skips_zeros_) return write_all(descriptor_, bytes);
  HANDOFF_RETURN_IF_ERROR(append_with_holes(descriptor_, bytes, size_bytes_));
  size_bytes_ += bytes.size();
  return absl::OkStatus();
}

}  // namespace handoff
