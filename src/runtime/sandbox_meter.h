// Measures the bytes that an attempt adds to the disk.
#pragma once

#include "runtime/disk_meter.h"
#include "runtime/sandbox.h"

namespace handoff::worker {

// A DiskMeter that leaves out the linked inputs and counts each put once. Not thread-safe.
class SandboxMeter : public DiskMeter {
 public:
  explicit SandboxMeter(const Sandbox& sandbox);

  // Unless `is_complete`, takes a bounded time, and may miss what has_backlog() then announces.
  SandboxUsage measure_usage(bool is_complete = false);

 private:
  const Sandbox& sandbox_;
};

}  // namespace handoff::worker
