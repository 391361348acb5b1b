// The scheduler process: hosts the state machine on an event loop, with its journal, connections and dashboard.
#pragma once

#include <absl/status/status.h>

#include <filesystem>
#include <string>

#include "protocol/ids.h"
#include "scheduler/core/options.h"

namespace handoff {

struct ServerOptions {
  SchedulerOptions scheduler;
  std::filesystem::path access_path;
  std::filesystem::path state_directory;  // Created if it does not exist.
  // HOST:PORT. Empty: the port of the access file's address, on the interfaces that can serve that address.
  // For a group, it also tells which member this is.
  std::string listen_address;
  // HOST:PORT of the dashboard and /metrics, or "off". Empty: loopback, on port 7071 or, if that is taken, on a free
  // port. The URL, with its token, is written to `dashboard-url` in the state directory.
  std::string http_address;

  // For benchmarks only, so off by default: both only slow the journal down. journal/journal-design.md has the figures.
  TimeUs fsync_delay_us = 0;      // Added to every journal fsync, to emulate a slow disk.
  bool sync_each_record = false;  // One fsync per message that writes to the journal, instead of group commit.
};

// Restores the state directory and serves until SIGTERM or SIGINT, after which it returns OK. Returns an error if the
// scheduler cannot start or must stop, such as after a failed journal write.
absl::Status run_scheduler(const ServerOptions& options);

}  // namespace handoff
