#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <mutex>

#include "transfer/disk_scheduler.h"
#include "transfer/peer_pool.h"
#include "transfer/replica_table.h"
#include "transfer/swarm_table.h"

namespace handoff {

// A stream has at most one disk call in progress, so this many streams can wait for the disk without delaying others.
inline constexpr size_t kSpareDiskThreadCount = 12;

// Outgoing connections, at most one to each peer, and the network thread that owns them.
struct ConnectionSet {
  asio::io_context& io_context;
  std::unique_ptr<PeerPool> peers;  // Only for the thread that runs `io_context`.
  size_t open_range_count = 0;      // Guarded by the port's mutex.
};

// The downloads from one peer.
struct PeerLoad {
  size_t fetcher_count = 0;
  std::vector<size_t> open_range_counts;  // By connection set.
};

// What the threads of one data port share.
struct PortState {
  PortState(DataPortOptions port_options, DataPortCallbacks port_callbacks)
      : options(std::move(port_options)), callbacks(std::move(port_callbacks)) {}

  const DataPortOptions options;
  const DataPortCallbacks callbacks;
  asio::io_context disk_context;                  // All disk threads run it.
  std::deque<asio::io_context> network_contexts;  // One thread runs each.
  DiskScheduler disk_scheduler{disk_context,
                               {.thread_count = 2 * options.network_thread_count + kSpareDiskThreadCount,
                                .max_extra_thread_count = 256,
                                .max_reads_per_file = 2 * options.network_thread_count + 2,
                                .timeout_us = options.silence_timeout_us,
                                .interval_us = options.progress_interval_us}};
  std::vector<ConnectionSet> connection_sets;
  std::atomic<TimeUs> serving_deadline_us = 0;
  std::atomic<bool> bypasses_cache = false;
  std::atomic<uint64_t> bytes_sent = 0;
  std::atomic<uint64_t> bytes_received = 0;

  // Guards the rest, the DownloadManager and the calls of `callbacks`. No I/O or copy of data happens under it.
  std::mutex mutex;
  ReplicaTable replicas;
  SwarmTable swarms;
  size_t fetcher_count = 0;  // Downloads that are receiving from a peer.
  std::map<std::string, PeerLoad> peer_loads;
  std::map<AttemptId, std::array<std::filesystem::path, 2>> log_paths;  // stdout and stderr.
};

}  // namespace handoff
