#pragma once

#include "journal/graph_store.h"
#include "journal/journal.h"
#include "journal/journal_backend.h"

namespace handoff {

// The journal of a single scheduler. The lock on the state directory excludes others, so every ticket is confirmed.
class LocalJournal final : public JournalBackend {
 public:
  // `graphs` must outlive this object. `segment` and `options` are those of Journal.
  LocalJournal(GraphStore& graphs, Segment segment, const JournalOptions& options, ProgressCallback on_progress)
      : graphs_(graphs), journal_(std::move(segment), options, [this, on_progress = std::move(on_progress)] {
          on_progress({journal_.get_durable_position()});
        }) {}

  uint64_t append_record(std::string payload) override { return journal_.append_record(std::move(payload)); }
  uint64_t request_ticket(bool /*is_urgent*/) override { return 0; }
  JournalProgress get_progress() const override { return {journal_.get_durable_position()}; }
  void start_snapshot(SnapshotEncoder encode) override { journal_.start_snapshot(std::move(encode)); }
  bool is_snapshot_running() const override { return journal_.is_snapshot_running(); }
  bool is_snapshot_requested() const override { return false; }
  absl::Status store_graph(const std::string& token, std::string bytes) override {
    return graphs_.store_graph(token, bytes);
  }
  absl::Status release_graph(const std::string& token) override { return graphs_.release_graph(token); }
  absl::Status remove_garbage() override { return graphs_.remove_garbage(); }
  absl::Status get_status() const override { return journal_.get_status(); }
  JournalMetrics get_metrics() const override { return journal_.get_metrics(); }
  absl::Status close() override { return journal_.close(); }

 private:
  GraphStore& graphs_;
  Journal journal_;
};

}  // namespace handoff
