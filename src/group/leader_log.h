// The writing end of the log during one term.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "group/consensus.h"
#include "group/free_space.h"
#include "journal/graph_store.h"
#include "journal/journal_backend.h"
#include "protocol/group.pb.h"

namespace handoff {

struct LeaderProgress {
  uint64_t durable_position = 0;  // Synced on a majority.
  uint64_t confirmed_ticket = 0;
  JournalMetrics metrics;
};

// Packs records and files into entries, one entry at a time. A large record spans several entries. Files travel in
// chunks beside the records, so that they delay no record for long. Performs no I/O; not thread-safe.
class LeaderLog {
 public:
  // The first entry starts the term, at `first_revision`.
  explicit LeaderLog(Revision first_revision) : first_revision_(first_revision), last_revision_(first_revision - 1) {}

  // Precedes the other `add` calls, except add_ticket. `graphs` are those that the journal needs at `position`; each
  // has one reference.
  void add_restored_state(uint64_t position, GraphsByToken graphs);
  void add_record(uint64_t position, std::string payload);
  // `ticket` is confirmed once a later entry has been committed. Tickets increase.
  void add_ticket(uint64_t ticket, bool is_urgent);

  // These count references, like GraphStore. `on_done` runs once the graph is synced on a majority, or at once if
  // the graph does not fit into the free space.
  void set_free_space(const FreeSpace& free_space) { free_space_ = free_space; }
  void add_graph(const std::string& token, SharedBytes bytes, Consensus::Callback on_done);
  void release_graph(const std::string& token);
  void remove_garbage();

  // A checkpoint starts after the last added record and ends with its snapshot. One runs at a time. A full one has
  // everything that a member without a journal needs.
  void request_full_checkpoint() { is_full_checkpoint_requested_ = true; }
  bool is_full_checkpoint_requested() const { return is_full_checkpoint_requested_; }
  void add_checkpoint_start();
  // `on_done` does not wait for a majority, which may itself need the next checkpoint.
  void add_snapshot(SharedBytes bytes, Consensus::Callback on_done);

  // Returns the entry for revision get_last_revision() + 1, if one is due and the previous one has been committed.
  std::optional<std::string> take_entry(TimeUs now_us);
  void handle_commit();
  // A majority has synced the entries up to `revision`.
  void handle_sync(Revision revision, TimeUs now_us);

  Revision get_first_revision() const { return first_revision_; }
  Revision get_last_revision() const { return last_revision_; }  // Of the last committed entry.
  Revision get_durable_revision() const { return durable_revision_; }
  // No other term had started at this time.
  TimeUs get_confirmation_time_us() const { return confirmed_at_us_; }
  const LeaderProgress& get_progress() const { return progress_; }

 private:
  // A file, or without `bytes` the removal of one graph or of all but `live_graphs`. They share a queue, because their
  // order matters.
  struct FileChange {
    std::string graph_token;
    SharedBytes bytes;
    bool is_repeated = false;
    Consensus::Callback on_done;
    size_t sent_bytes = 0;
    std::optional<pb::LogOperation::GraphList> live_graphs;
  };

  struct SentEntry {
    Revision revision = 0;
    TimeUs sent_at_us = 0;
    uint64_t position = 0;
    uint64_t ticket = 0;
    uint64_t record_count = 0;
    uint64_t payload_bytes = 0;
    std::vector<Consensus::Callback> on_durable;
  };

  struct Graph {
    SharedBytes bytes;
    size_t reference_count = 0;
  };

  bool is_entry_due(TimeUs now_us) const;
  void pack_operations(pb::LogEntry& entry, SentEntry& sent);
  void pack_file_changes(pb::LogEntry& entry, SentEntry& sent);

  const Revision first_revision_;
  Revision last_revision_;
  Revision durable_revision_ = 0;
  std::deque<pb::LogOperation> operations_;
  size_t sent_record_bytes_ = 0;  // Of the first operation.
  std::deque<FileChange> file_changes_;
  std::deque<SentEntry> sent_entries_;  // Those that are not durable yet.
  std::map<std::string, Graph> graphs_;
  FreeSpace free_space_;
  uint64_t unsynced_graph_bytes_ = 0;  // Of the new graphs that are not durable yet.
  uint64_t added_position_ = 0;
  uint64_t sent_position_ = 0;
  uint64_t added_ticket_ = 0;
  bool has_urgent_ticket_ = false;
  bool is_full_checkpoint_requested_ = false;
  bool is_appending_ = false;
  TimeUs last_sent_at_us_ = 0;
  TimeUs confirmed_at_us_ = 0;
  LeaderProgress progress_;
};

}  // namespace handoff
