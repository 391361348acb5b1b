// Measures the bytes of a directory tree that processes are changing. See journal/disk-limit.md.
#pragma once

#include <absl/container/btree_map.h>
#include <dirent.h>
#include <sys/stat.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "runtime/process_tree.h"

namespace handoff::worker {

// The time of an update does not grow with the number of files. A small tree is walked whole. In a large one, inotify
// names the files that were created, closed, moved or deleted, the processes' descriptors name those that are being
// written, and a slow walk corrects the rest. Not thread-safe.
class DiskMeter {
 public:
  // Returns the bytes of a file that are charged elsewhere. Of such a file, only the growth counts.
  using ExemptBytesFinder = std::function<std::optional<uint64_t>(const struct stat&)>;

  // Counts the regular files outside the subdirectory `excluded_name` of `root`.
  DiskMeter(std::string root, const std::string& excluded_name, ExemptBytesFinder find_exempt_bytes);

  // Notes which files of the tree the processes have open, including deleted ones and those that they have
  // opened through kConstantSandboxPath. Later updates measure those.
  void find_open_files(const ProcessSet& processes);

  // Does a bounded amount of work.
  void update_sizes();
  // Walks the whole tree instead.
  void update_all_sizes();

  uint64_t get_total_bytes() const { return linked_bytes_ + unlinked_bytes_; }
  uint64_t get_file_bytes(ino_t inode) const;

  // Whether the tree is too large for one walk, so that find_open_files should precede every update.
  bool is_large() const { return is_large_; }
  // Whether changes are known that the updates so far have not covered.
  bool has_backlog() const {
    return has_unread_events_ || !changed_names_.empty() || !discovery_.is_done() || !new_directories_.is_done();
  }
  bool had_events() const { return had_events_; }

 private:
  struct File {
    // A file with links elsewhere counts in part.
    uint64_t get_bytes() const { return name_count >= link_count ? size_bytes : size_bytes * name_count / link_count; }

    uint64_t size_bytes = 0;
    uint64_t link_count = 1;
    uint64_t name_count = 0;  // In the tree.
  };
  struct Entry {
    ino_t inode = 0;       // 0: a subdirectory.
    uint64_t seen_at = 0;  // A value of `sequence_`.
  };
  struct Directory {
    absl::btree_map<std::string, Entry> entries;
    int watch = -1;
  };
  // A walk that can stop after any entry.
  struct Walk {
    bool is_done() const { return stream == nullptr && pending_paths.empty(); }

    std::vector<std::string> pending_paths;  // The last one is next.
    std::unique_ptr<DIR, int (*)(DIR*)> stream{nullptr, ::closedir};
    std::string path;  // Of `stream`.
    uint64_t opened_at = 0;
  };

  void advance_walk(Walk& walk, size_t entry_count);
  void open_next_directory(Walk& walk);
  void close_directory(Walk& walk);
  // Reads the state of one name, which is `stat_path` relative to the descriptor `parent`. Adds a subdirectory to
  // `walk`.
  void update_entry(const std::string& directory_path, const std::string& name, int parent, const char* stat_path,
                    Walk& walk);
  void remove_entry(const std::string& directory_path, const std::string& name);
  uint64_t get_counted_size(const struct stat& status) const;
  void update_file(const struct stat& status, int added_name_count);
  void read_events();
  void update_changed_names();
  void measure_open_files();

  const std::string root_;
  const std::string excluded_path_;
  const ExemptBytesFinder find_exempt_bytes_;
  dev_t device_ = 0;
  // The rehash of a large hash table would delay an update.
  absl::btree_map<std::string, Directory> directories_;  // By path.
  absl::btree_map<ino_t, File> files_;
  uint64_t linked_bytes_ = 0;  // Of `files_`.
  uint64_t sequence_ = 0;
  Walk verification_;     // Of the whole tree, repeated.
  Walk discovery_;        // Of directories whose changes no event has reported.
  Walk new_directories_;  // Of those that events have named.

  bool is_large_ = false;
  FileDescriptor events_;
  absl::btree_map<int, std::string> watched_paths_;
  std::deque<std::pair<int, std::string>> changed_names_;  // With their watches, oldest first. Not yet measured.
  bool is_fully_watched_ = true;                           // The limits of inotify were not reached.
  bool has_unread_events_ = false;
  bool had_events_ = false;

  absl::btree_map<ino_t, std::string> open_files_;  // The link under /proc, by inode.
  uint64_t unlinked_bytes_ = 0;                     // Of open files that are not in `files_`.
};

}  // namespace handoff::worker
