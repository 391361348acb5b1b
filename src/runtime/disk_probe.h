// Detects a disk that blocks instead of failing. See journal/fault-tests.md.
#pragma once

#include <filesystem>
#include <thread>

#include "runtime/event_loop.h"

namespace handoff::worker {

// Returns a thread that rewrites and syncs one byte of `path` every few seconds, and posts a DiskProbed event before
// and after each time.
std::jthread start_disk_probe(EventLoop& loop, std::filesystem::path path);

}  // namespace handoff::worker
