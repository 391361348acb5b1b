#include "net/framing.h"

#include <endian.h>

#include <cstring>
#include <limits>

#include "base/check.h"

namespace handoff {

void store_uint32(uint32_t value, char* bytes) {
  value = htole32(value);
  std::memcpy(bytes, &value, sizeof(value));
}

uint32_t load_uint32(const char* bytes) {
  uint32_t value;
  std::memcpy(&value, bytes, sizeof(value));
  return le32toh(value);
}

std::span<char> append_frame(ByteQueue& queue, size_t payload_bytes) {
  HANDOFF_CHECK(payload_bytes <= std::numeric_limits<uint32_t>::max(), "payload_bytes={}", payload_bytes);
  char* const header = queue.reserve_bytes(kFrameHeaderBytes + payload_bytes);
  store_uint32(payload_bytes, header);
  queue.commit_bytes(kFrameHeaderBytes + payload_bytes);
  return {header + kFrameHeaderBytes, payload_bytes};
}

absl::StatusOr<std::optional<std::string_view>> take_frame(ByteQueue& queue, size_t max_payload_bytes) {
  const std::string_view bytes = queue.get_bytes();
  if (bytes.size() < kFrameHeaderBytes) return std::nullopt;
  const size_t payload_bytes = load_uint32(bytes.data());
  if (payload_bytes > max_payload_bytes) {
    return absl::OutOfRangeError(
        fmt::format("frame of {} bytes exceeds max_frame_bytes={}", payload_bytes, max_payload_bytes));
  }
  if (bytes.size() - kFrameHeaderBytes < payload_bytes) return std::nullopt;
  queue.consume_bytes(kFrameHeaderBytes + payload_bytes);
  return bytes.substr(kFrameHeaderBytes, payload_bytes);
}

}  // namespace handoff
