#include "runtime/reaper/tree_stamp.h"

#include <initializer_list>

#include "runtime/reaper/system.h"

namespace handoff::reaper {
namespace {

constexpr int kMaxDepth = 128;

uint64_t hash_numbers(std::initializer_list<uint64_t> numbers) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  uint64_t hash = 0;
  for (const uint64_t number : numbers) {
    hash = (hash + number) * kOddMultiplier;
    hash ^= hash >> 32;
  }
  return hash;
}

// Returns false if the stamp is undefined. The hashes are summed, because the order of a directory's entries may
// change.
bool add_entry(long parent, const char* name, int depth, std::span<const uint64_t> forbidden_inodes, uint64_t& stamp) {
  struct stat status {};
  if (const long result = read_file_status(parent, name, status); result != 0) return result == -ENOENT;
  if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) return true;
  stamp += hash_numbers({status.st_ino, static_cast<uint64_t>(status.st_size),
                         static_cast<uint64_t>(status.st_mtim.tv_sec), static_cast<uint64_t>(status.st_mtim.tv_nsec)});
  if (S_ISREG(status.st_mode)) return std::ranges::count(forbidden_inodes, status.st_ino) == 0;
  const File directory(parent, name, O_RDONLY | O_DIRECTORY);
  bool is_defined = depth < kMaxDepth;
  const bool is_read = directory.visit_entries([&](const char* entry) {
    is_defined = is_defined && add_entry(directory.get_descriptor(), entry, depth + 1, forbidden_inodes, stamp);
  });
  return is_read && is_defined;
}

}  // namespace

std::optional<uint64_t> compute_tree_stamp(const char* path, std::span<const uint64_t> forbidden_inodes) {
  uint64_t stamp = 0;
  return add_entry(AT_FDCWD, path, 0, forbidden_inodes, stamp) ? std::optional(stamp) : std::nullopt;
}

}  // namespace handoff::reaper
