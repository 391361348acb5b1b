// Detects writes to a file or below a directory by comparing two walks.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace handoff::reaper {

// Returns a hash of the inode numbers, sizes and modification times of `path` and of everything below it, with symbolic
// links followed. Returns nothing if it cannot read a directory, if links form a cycle, or if a regular file has one of
// the `forbidden_inodes`.
std::optional<uint64_t> compute_tree_stamp(const char* path, std::span<const uint64_t> forbidden_inodes = {});

}  // namespace handoff::reaper
