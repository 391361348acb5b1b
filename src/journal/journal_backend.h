// What the scheduler's event loop needs from a journal, be it on one disk or replicated.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/snapshot_encoder.h"
#include "base/status.h"

namespace handoff {

// Cumulative since construction.
struct JournalMetrics {
  uint64_t record_count = 0;
  uint64_t payload_bytes = 0;
  uint64_t sync_count = 0;
  TimeUs sync_time_us = 0;
  uint64_t snapshot_count = 0;
};

struct JournalProgress {
  uint64_t durable_position = 0;
  uint64_t confirmed_ticket = 0;

  bool includes(const JournalProgress& other) const {
    return durable_position >= other.durable_position && confirmed_ticket >= other.confirmed_ticket;
  }
};

// A journal calls it on any thread, whenever it has made progress. It must not call the journal.
using ProgressCallback = std::function<void(const JournalProgress&)>;

// The calls for graphs block, and any thread may make them. One thread makes all other calls.
class JournalBackend {
 public:
  virtual ~JournalBackend() = default;

  // Queues a non-empty record and returns its position. Performs no I/O.
  virtual uint64_t append_record(std::string payload) = 0;
  // A ticket is confirmed once it is certain that no other scheduler had taken over when it was requested.
  virtual uint64_t request_ticket(bool is_urgent) = 0;
  virtual JournalProgress get_progress() const = 0;

  // Stores the result of `encode` as the state after the records appended so far. Requires !is_snapshot_running().
  virtual void start_snapshot(SnapshotEncoder encode) = 0;
  virtual bool is_snapshot_running() const = 0;
  // Whether the journal needs a snapshot although the scheduler has none due.
  virtual bool is_snapshot_requested() const = 0;

  // As in GraphStore.
  virtual absl::Status store_graph(const std::string& token, std::string bytes) = 0;
  virtual absl::Status release_graph(const std::string& token) = 0;
  virtual absl::Status remove_garbage() = 0;

  // After an error, nothing more becomes durable or is confirmed.
  virtual absl::Status get_status() const = 0;
  virtual JournalMetrics get_metrics() const = 0;
  // Completes what it can of the queued work, and returns the status.
  virtual absl::Status close() = 0;
};

}  // namespace handoff
