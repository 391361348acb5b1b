#include <gtest/gtest.h>

#include "net/connection.h"
#include "net/framing.h"

namespace handoff {
namespace {

// The Hello of a worker with 6,000,000 replicas exceeds 256 MiB.
TEST(FrameLimitTest, DefaultAdmitsExactlyTheSizesThatProtocolBuffersParses) {
  for (const uint32_t size_bytes : {(256U << 20) + 1, (1U << 31) - 1, 1U << 31}) {
    ByteQueue queue;
    store_uint32(size_bytes, queue.reserve_bytes(kFrameHeaderBytes));
    queue.commit_bytes(kFrameHeaderBytes);
    EXPECT_EQ(take_frame(queue, ConnectionOptions().max_frame_bytes).ok(), size_bytes < 1U << 31) << size_bytes;
  }
}

}  // namespace
}  // namespace handoff
