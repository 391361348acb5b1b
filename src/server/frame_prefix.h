// Finds the first message of a serialized WorkerFrame without parsing the frame.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace handoff {

// The bytes before `end_offset` are a frame with only the first message. Without the bytes from `message_offset` to
// `end_offset`, the frame has only the other messages.
struct FramePrefix {
  uint32_t field_number = 0;  // Of the message's kind, in WorkerMessage.
  size_t message_offset = 0;
  size_t end_offset = 0;
};

// Returns field_number=0 unless `frame` starts with an optional session_epoch and a complete, non-empty message.
FramePrefix read_frame_prefix(std::string_view frame);

}  // namespace handoff
