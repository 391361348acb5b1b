#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/part_handler.h"

namespace handoff {

// Encodes a copy of the scheduler's state, on any thread.
struct SnapshotEncoder {
  // Passes the snapshot's bytes in parts, so that a journal on a local disk never has all of them in memory.
  std::function<void(PartHandler)> encode_parts;
  // An estimate from above. A string that grows by doubling holds its bytes twice for a moment.
  size_t expected_bytes = 0;

  std::string operator()() const {
    std::string bytes;
    bytes.reserve(expected_bytes);
    encode_parts([&](std::string_view part) { bytes.append(part); });
    return bytes;
  }
};

}  // namespace handoff
