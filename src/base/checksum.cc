#include "base/checksum.h"

#define XXH_INLINE_ALL
#include <fmt/format.h>
#include <xxhash.h>

#include <optional>

#include "base/cancellation.h"
#include "base/checksum_avx2.h"
#include "base/file.h"
#include "base/sparse_writer.h"

namespace handoff {
namespace {

// Fits in the L2 cache together with the kernel's copy.
constexpr size_t kBufferBytes = 128 * 1024;

bool has_avx2() {
#ifdef __x86_64__
  return __builtin_cpu_supports("avx2");
#else
  return false;
#endif
}

absl::StatusOr<FileDigest> digest_stream(int source_descriptor, std::optional<int> target_descriptor) {
  thread_local const auto buffer = std::make_unique_for_overwrite<char[]>(kBufferBytes);
  Hasher hasher;
  std::optional<SparseWriter> writer;
  for (uint64_t size_bytes = 0;;) {
    HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
    HANDOFF_ASSIGN_OR_RETURN(const size_t count, read_all(source_descriptor, {buffer.get(), kBufferBytes}));
    hasher.add_bytes({buffer.get(), count});
    // Holes in a small file are not worth the system calls that find them.
    if (target_descriptor && !writer) {
      writer.emplace(*target_descriptor, count == kBufferBytes && has_holes(source_descriptor));
    }
    if (writer) HANDOFF_RETURN_IF_ERROR(writer->write_bytes({buffer.get(), count}));
    size_bytes += count;
    if (count == kBufferBytes) continue;
    return FileDigest{size_bytes, hasher.get_checksum()};
  }
}

}  // namespace

struct Hasher::State {
  XXH3_state_t xxh3;
};

Hasher::Hasher() : state_(std::make_unique<State>()) { XXH3_128bits_reset(&state_->xxh3); }
Hasher::Hasher(Hasher&&) noexcept = default;
Hasher& Hasher::operator=(Hasher&&) noexcept = default;
Hasher::~Hasher() = default;

void Hasher::add_bytes(std::string_view bytes) {
  if (bytes.empty()) return;
  if (has_avx2()) {
    update_xxh3_with_avx2(&state_->xxh3, bytes.data(), bytes.size());
  } else {
    XXH3_128bits_update(&state_->xxh3, bytes.data(), bytes.size());
  }
}

Checksum Hasher::get_checksum() const {
  const XXH128_hash_t hash = XXH3_128bits_digest(&state_->xxh3);
  return {hash.low64, hash.high64};
}

Checksum hash_bytes(std::string_view bytes) {
  // Only the streaming interface has an AVX2 implementation.
  if (constexpr size_t kMinStreamedBytes = 4096; bytes.size() >= kMinStreamedBytes) {
    Hasher hasher;
    hasher.add_bytes(bytes);
    return hasher.get_checksum();
  }
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.low64, hash.high64};
}

std::string format_checksum(const Checksum& checksum) {
  return fmt::format("{:016x}{:016x}", checksum.high, checksum.low);
}

absl::StatusOr<FileDigest> hash_file(int descriptor) { return digest_stream(descriptor, std::nullopt); }

absl::StatusOr<FileDigest> copy_and_hash_file(int source_descriptor, int target_descriptor) {
  return digest_stream(source_descriptor, target_descriptor);
}

absl::StatusOr<FileDigest> hash_file(const std::filesystem::path& path) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY));
  absl::StatusOr<FileDigest> digest = hash_file(file.get());
  if (!digest.ok()) return add_context(digest.status(), path.native());
  return digest;
}

}  // namespace handoff
