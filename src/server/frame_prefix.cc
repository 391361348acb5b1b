#include "server/frame_prefix.h"

#include <google/protobuf/io/coded_stream.h>

#include "protocol/worker.pb.h"

namespace handoff {
namespace {

// A tag is a field number followed by a wire type: 0 for a varint, and 2 for a message.
constexpr uint32_t kWireTypeBits = 3;
constexpr uint32_t kEpochTag = pb::WorkerFrame::kSessionEpochFieldNumber << kWireTypeBits;
constexpr uint32_t kMessageTag = pb::WorkerFrame::kMessagesFieldNumber << kWireTypeBits | 2;

}  // namespace

FramePrefix read_frame_prefix(std::string_view frame) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(frame.data()),
                                               static_cast<int>(frame.size()));
  if (uint64_t epoch; input.ExpectTag(kEpochTag) && !input.ReadVarint64(&epoch)) return {};
  const size_t message_offset = input.CurrentPosition();
  int message_bytes = 0;
  if (!input.ExpectTag(kMessageTag) || !input.ReadVarintSizeAsInt(&message_bytes) || message_bytes == 0) return {};
  const size_t end_offset = static_cast<size_t>(input.CurrentPosition()) + message_bytes;
  if (end_offset > frame.size()) return {};
  return {input.ReadTag() >> kWireTypeBits, message_offset, end_offset};
}

}  // namespace handoff
