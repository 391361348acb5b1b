// A worker's data port: it serves and downloads replicas, accepts pushes and serves logs.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "net/address.h"
#include "net/tls_context.h"
#include "protocol/ids.h"
#include "protocol/worker.pb.h"

namespace handoff {

struct DataPortOptions {
  Address listen_address = {"0.0.0.0", 0};
  size_t network_thread_count = 1;
  // Many networks limit each TCP flow. Large objects from one peer use this many, and more while network threads are
  // idle. No thread has two connections to one peer, because their buffers would displace each other in its CPU's
  // cache.
  size_t connections_per_peer = 4;
  TimeUs silence_timeout_us = 5 * kSecond;  // A peer that sends nothing, not even a keep-alive, is unreachable.
  TimeUs replica_wait_us = 3 * kSecond;     // How long a request waits for a replica that cannot be served.
  TimeUs progress_interval_us = 200 * kMillisecond;
  size_t max_idle_connection_count = 512;  // Outgoing connections that are kept for reuse.
  // In each direction. Idle connections are closed to keep it, and a new outgoing one waits for a while.
  // DataPort::start lowers it to a share of RLIMIT_NOFILE.
  size_t connection_budget = SIZE_MAX;
  // Sends replicas unencrypted, with sendfile(2), between workers that both set it; requests stay in TLS. It saves
  // the CPU time of the cipher. It is off because objects can be personal data. Turn it on only on a trusted network
  // whose links are faster than one core encrypts. See journal/tls-against-sendfile.md.
  bool allow_plaintext = false;
};

struct Download {
  ObjectId id;
  uint64_t fetch_id = 0;  // Only echoed in the callbacks, as is source_worker_id.
  ObjectContent content;
  std::string source_address;  // Empty: a client will push the bytes.
  uint64_t source_worker_id = 0;
  std::filesystem::path path;  // Created with its missing ancestors, replacing any file. Ignored on a resume.
};

// They run on the data port's threads, one at a time, and must neither block nor call the port.
struct DataPortCallbacks {
  // The file is complete and verified, and not synced. The port serves it from an open descriptor, so the caller may
  // rename it. The caller must follow with add_replica or a removal, which closes that descriptor.
  std::function<void(const ObjectId& id, uint64_t fetch_id)> on_download_finished;
  // The partial file stays until the next start_download or a removal.
  std::function<void(const pb::FetchFailed& failure)> on_download_failed;
  std::function<void(const ObjectId& id, uint64_t fetch_id, uint64_t received_bytes)> on_download_progress;
  // The last byte of a complete replica has been read for a peer.
  std::function<void(const ObjectId& id)> on_replica_served;
  // The file of a complete replica is missing, truncated or unreadable. The caller verifies or drops it.
  std::function<void(const ObjectId& id)> on_replica_unreadable;
};

// Cumulative, in object bytes, as in pb::Heartbeat.
struct TransferCounters {
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  // Of the network threads, including their waits for a CPU. Those cover the work that the kernel or a tunnel does for
  // the transfers, and make the figure comparable with the run times of tasks.
  uint64_t cpu_us = 0;
};

// Runs on its own threads, which the destructor joins. Network threads own the connections and never wait for the disk;
// disk threads make the calls that may. Every method is thread-safe, takes effect at once and performs no I/O. The
// port never syncs or deletes a replica.
class DataPort {
 public:
  static absl::StatusOr<std::unique_ptr<DataPort>> start(const TlsContext& tls, const DataPortOptions& options,
                                                         DataPortCallbacks callbacks);
  virtual ~DataPort() = default;

  // The numeric bound address, with the actual port.
  virtual const Address& get_address() const = 0;
  virtual TransferCounters get_counters() const = 0;

  // Replicas are served only while get_time_us() < deadline_us. The initial value is 0.
  virtual void set_serving_deadline(TimeUs deadline_us) = 0;

  // While set, large downloads and the replicas that are not cached take no page cache. Affects speed only.
  virtual void set_cache_bypass(bool bypasses_cache) = 0;

  // Offers a complete replica, or gives it a new path. The file is open only while it is being sent.
  virtual void add_replica(const ObjectId& id, const ObjectContent& content, std::filesystem::path path) = 0;

  // Starts a download, or moves it to another source at its present offset. Its bytes are relayed as they arrive.
  // No effect if the replica is complete.
  virtual void start_download(Download download) = 0;

  // Lets a download from a peer also take ranges from these addresses, for a few progress intervals. Their failures are
  // not reported: the download's own source replaces what they did not deliver, or what failed the checksum.
  virtual void offer_sources(const ObjectId& id, const std::vector<std::string>& addresses) = 0;

  // Lets a download from a peer take each range from the member of `origin_address`'s swarm that has claimed it, and
  // claim ranges under `own_address`. Failures are handled as for offer_sources.
  virtual void join_swarm(const ObjectId& id, const std::string& origin_address, const std::string& own_address) = 0;

  // Measures the rate from a peer. `on_done` runs on a network thread.
  virtual void start_probe(const pb::Probe& probe, std::function<void(const pb::ProbeFinished&)> on_done) = 0;

  // Stops the transfers of these replicas, complete or partial, without a callback, and forgets them. Unknown ids are
  // ignored. `on_removed` runs on any thread once the port has closed their files and will not create them:
  // unlink a partial replica only after it.
  virtual void remove_replicas(std::vector<ObjectId> ids, std::function<void()> on_removed = {}) = 0;

  // Offers the log files of a running attempt to `handoff logs`.
  virtual void add_logs(const AttemptId& id, std::filesystem::path stdout_path, std::filesystem::path stderr_path) = 0;
  // Followers receive what the files hold now, and then the end. The files may be unlinked at once.
  virtual void remove_logs(const AttemptId& id) = 0;
};

}  // namespace handoff
