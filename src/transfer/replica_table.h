#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/file_descriptor.h"
#include "protocol/ids.h"

namespace handoff {

// Where a replica or a log can be read. Immutable, so a reader can tell by its address whether the file has moved.
struct FileLocation {
  std::string path;  // A std::filesystem::path would take several times the memory.
  FileDescriptor file;
};

// Returns a location that owns `file`, and stays valid when the file is renamed or unlinked.
std::shared_ptr<const FileLocation> make_open_location(FileDescriptor file);

struct ServedReplica {
  ObjectContent content;
  std::shared_ptr<const FileLocation> location;
  uint64_t readable_bytes = 0;
  bool is_complete = false;
  bool is_downloading = false;
  uint32_t corruption_count = 0;  // Times that the bytes received so far were discarded.

  // Whether it has the bytes or is getting them.
  bool is_available() const { return is_complete || is_downloading; }
};

// Compares size and checksum. Identical bytes may be a file in one attempt and a directory in another.
bool has_same_bytes(const ObjectContent& left, const ObjectContent& right);

// Returns text such as "job=1 object=7".
std::string describe_object(const ObjectId& id);

// The replicas that a data port knows, and the streams that wait for them. Not thread-safe.
class ReplicaTable {
 public:
  ServedReplica* find_replica(const ObjectId& id);
  // Returns the available replica of any attempt of `id`'s object that has the most of `content`.
  std::optional<ObjectId> select_replica(const ObjectId& id, const ObjectContent& content) const;
  // Replaces any replica with that id.
  ServedReplica& put_replica(const ObjectId& id, ServedReplica replica);
  void erase_replica(const ObjectId& id);

  // Calls `wake` once, at the next wake_waiters for any attempt of `id`'s object or the next wake_all_waiters.
  // `wake` must not use the table.
  void add_waiter(const ObjectId& id, std::function<void()> wake);
  void wake_waiters(const ObjectId& id);
  void wake_all_waiters();

 private:
  std::map<ObjectId, ServedReplica> replicas_;
  std::map<std::pair<JobId, ObjectIndex>, std::vector<std::function<void()>>> waiters_;
};

}  // namespace handoff
