// A frame is its payload's size, as a 32-bit little-endian integer, followed by the payload.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "base/status.h"
#include "net/byte_queue.h"

namespace handoff {

inline constexpr size_t kFrameHeaderBytes = 4;

// Little-endian.
void store_uint32(uint32_t value, char* bytes);
uint32_t load_uint32(const char* bytes);

// Appends a frame and returns its payload, for the caller to fill.
std::span<char> append_frame(ByteQueue& queue, size_t payload_bytes);

// Removes the first frame and returns its payload, or nullopt if it is incomplete. A header that announces more than
// `max_payload_bytes` is an error. Allocates nothing.
absl::StatusOr<std::optional<std::string_view>> take_frame(ByteQueue& queue, size_t max_payload_bytes);

}  // namespace handoff
