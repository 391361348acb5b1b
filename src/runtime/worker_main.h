// The entry points of the worker process and of the commands that belong to it. Each prints its own errors and returns
// the exit code of the process.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "protocol/ids.h"

namespace handoff {

struct WorkerOptions {
  std::filesystem::path access_path;
  std::filesystem::path directory;
  std::string name;                    // Empty: the host name.
  std::string zone;                    // Empty: the scheduler learns it.
  uint32_t cpus = 0;                   // 0: the CPUs that the process may use.
  uint64_t memory_bytes = 0;           // 0: the memory that the process may use.
  std::vector<std::string> resources;  // NAME=COUNT.
  uint64_t disk_limit_bytes = 0;       // 0: 90% of the space that the file system has for the directory.
  std::string listen_address;          // HOST:PORT of the data port. Empty: every interface, an ephemeral port.
  std::string advertise_address;       // Empty: see choose_data_addresses.
  TimeUs idle_timeout_us = 0;          // 0: none.
  TimeUs time_limit_us = 0;            // 0: none.
  bool follows_time_limit = false;     // Lines on stdin move the time limit. Requires time_limit_us > 0.
  TimeUs drain_timeout_us = 60 * kSecond;
  bool is_ephemeral = false;  // The caller deletes `directory` when the worker exits.
  bool reset = false;         // --reset: delete the directory's replicas and forget its cluster before starting.
  // --no-sync saves the disk writes of short-lived objects. It is off because a power loss then costs reruns and can
  // lose what cannot be recomputed; use it for scratch clusters. See journal/output-syncing.md.
  bool skip_sync = false;
  // --plaintext-data sends objects with sendfile, which saves the CPU time of encryption. It is off because genomes are
  // personal data; use it on a trusted network whose links outrun AES-GCM. See journal/tls-against-sendfile.md.
  bool plaintext_data = false;
};

// Returns Hello.location_id of the worker `name` on this machine. `directory` is a canonical path.
uint64_t compute_location_id(const std::string& name, const std::filesystem::path& directory);

// `handoff worker`. Must be called before the process starts any thread, because it forks the supervisor.
int run_worker(const WorkerOptions& options);

// `handoff put NAME FILE`, inside a task. `file` is a file, a directory, or "-" for stdin. Needs no access file.
int run_put(const std::string& name, const std::string& file);

}  // namespace handoff
