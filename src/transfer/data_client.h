// Blocking calls from a client to the data ports of workers.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "net/tls_context.h"
#include "protocol/ids.h"

namespace handoff {

class IncomingFile;

struct ObjectDownload {
  ObjectId id;
  ObjectContent content;
  std::vector<std::string> addresses;  // Holders, tried in order.
  std::filesystem::path path;          // Created with its missing ancestors, replacing any file.
  // Null, or the file for this `path` and `content`. It keeps its bytes after kUnavailable and kNotFound, and a later
  // call with the same file continues after them.
  std::shared_ptr<IncomingFile> resumable_file;
};

enum class LogStream { kStdout, kStderr };

// Keeps connections between calls, up to 1/128 of RLIMIT_NOFILE, so that the 12 threads of a client together leave most
// descriptors for files. Not thread-safe: use one per thread.
//
// A transfer whose connection breaks is resumed for as long as each connection advances it. If it cannot reconnect,
// it tries again for as long as it has run, but for 2 to 30 s.
//
// Errors: kUnavailable if a worker is unreachable or silent, kNotFound if it does not have or expect the object or
// attempt, kDataLoss on a checksum mismatch, and kInternal if a local file or the worker's disk failed.
class DataClient {
 public:
  explicit DataClient(const TlsContext& tls, TimeUs silence_timeout_us = 5 * kSecond);
  ~DataClient();

  // Downloads up to 64 objects at a time, from all their holders concurrently, and returns one status for each. A
  // file is verified, synced and closed after a success, and unlinked after a failure unless it is resumable.
  // `on_finished` gets each status as soon as it is known.
  std::vector<absl::Status> download_objects(
      std::span<const ObjectDownload> downloads,
      const std::function<void(size_t index, const absl::Status& status)>& on_finished = {});

  // Sends the file at `path` to a worker that expects it. Success means that the worker has verified it. kDataLoss
  // means that the file does not match `content`.
  absl::Status push_file(const std::string& address, const ObjectId& id, const ObjectContent& content,
                         const std::filesystem::path& path);

  // Passes on a running attempt's logs from their first byte: until the attempt ends if `follow`, and otherwise up to
  // their present end. kNotFound if the attempt has not started or has ended.
  absl::Status read_logs(const std::string& address, const AttemptId& id, bool follow,
                         const std::function<void(LogStream stream, std::string_view bytes)>& on_bytes);

 private:
  struct State;

  // Pushes over one stream. Sets `start_offset` once the worker has said how many bytes it has.
  absl::Status push_remaining_bytes(const std::string& address, const ObjectId& id, const ObjectContent& content,
                                    const std::filesystem::path& path, std::optional<uint64_t>* start_offset);

  std::unique_ptr<State> state_;
};

}  // namespace handoff
