#include "group/leader_log.h"

namespace handoff {
namespace {

// etcd sends up to 1,000 entries in one message, which must stay below 2 GiB.
constexpr size_t kMaxRecordBytesPerEntry = 1 << 20;
constexpr size_t kMaxFileBytesPerEntry = 256 << 10;
// Heartbeats arrive all the time and are not urgent, so they share entries.
constexpr TimeUs kTicketIntervalUs = 40 * kMillisecond;
// The entries of an idle leader show the members that it is alive, and show it that it still leads.
constexpr TimeUs kIdleIntervalUs = 250 * kMillisecond;

}  // namespace

void LeaderLog::add_restored_state(uint64_t position, GraphsByToken graphs) {
  added_position_ = sent_position_ = position;
  pb::LogOperation::GraphList& list = *operations_.emplace_back().mutable_needed_graphs();
  for (auto& [token, bytes] : graphs) {
    list.add_tokens(token);
    graphs_[token] = {std::move(bytes), 1};
  }
}

void LeaderLog::add_record(uint64_t position, std::string payload) {
  pb::LogOperation::Record& record = *operations_.emplace_back().mutable_record();
  record.set_position(added_position_ = position);
  record.set_payload(std::move(payload));
}

void LeaderLog::add_ticket(uint64_t ticket, bool is_urgent) {
  added_ticket_ = ticket;
  has_urgent_ticket_ |= is_urgent;
}

void LeaderLog::add_graph(const std::string& token, SharedBytes bytes, Consensus::Callback on_done) {
  if (!graphs_.contains(token)) {
    const uint64_t size_bytes = bytes->size();
    const absl::Status status = check_free_space(free_space_, unsynced_graph_bytes_ + size_bytes);
    if (!status.ok()) return on_done(status);
    unsynced_graph_bytes_ += size_bytes;
    on_done = [this, size_bytes, on_durable = std::move(on_done)](const absl::Status& result) {
      unsynced_graph_bytes_ -= size_bytes;
      on_durable(result);
    };
  }
  Graph& graph = graphs_[token];
  if (graph.bytes && *graph.bytes != *bytes) return on_done(make_token_conflict_error(token));
  const bool is_repeated = ++graph.reference_count > 1;
  if (!is_repeated) graph.bytes = std::move(bytes);
  file_changes_.push_back({token, graph.bytes, is_repeated, std::move(on_done)});
}

void LeaderLog::release_graph(const std::string& token) {
  const auto graph = graphs_.find(token);
  if (graph == graphs_.end() || --graph->second.reference_count > 0) return;
  graphs_.erase(graph);
  file_changes_.push_back({token});
}

void LeaderLog::remove_garbage() {
  pb::LogOperation::GraphList& list = file_changes_.emplace_back().live_graphs.emplace();
  for (const auto& [token, graph] : graphs_) list.add_tokens(token);
}

void LeaderLog::add_checkpoint_start() {
  pb::LogOperation::CheckpointStart& start = *operations_.emplace_back().mutable_checkpoint_start();
  start.set_position(added_position_);
  start.set_is_full(std::exchange(is_full_checkpoint_requested_, false));
  if (!start.is_full()) return;
  for (const auto& [token, graph] : graphs_) file_changes_.push_back({token, graph.bytes, /*is_repeated=*/true});
}

void LeaderLog::add_snapshot(SharedBytes bytes, Consensus::Callback on_done) {
  file_changes_.push_back({.bytes = std::move(bytes), .on_done = std::move(on_done)});
}

bool LeaderLog::is_entry_due(TimeUs now_us) const {
  if (last_revision_ < first_revision_ || has_urgent_ticket_ || !operations_.empty() || !file_changes_.empty()) {
    return true;
  }
  return now_us - last_sent_at_us_ >=
         (added_ticket_ > progress_.confirmed_ticket ? kTicketIntervalUs : kIdleIntervalUs);
}

std::optional<std::string> LeaderLog::take_entry(TimeUs now_us) {
  if (is_appending_ || !is_entry_due(now_us)) return std::nullopt;
  is_appending_ = true;
  has_urgent_ticket_ = false;
  last_sent_at_us_ = now_us;
  SentEntry& sent = sent_entries_.emplace_back(last_revision_ + 1, now_us);
  pb::LogEntry entry;
  entry.set_starts_term(sent.revision == first_revision_);
  pack_operations(entry, sent);
  // A file change must not overtake an operation that was added before it.
  if (operations_.empty()) pack_file_changes(entry, sent);
  sent.position = sent_position_;
  sent.ticket = added_ticket_;
  return entry.SerializeAsString();
}

void LeaderLog::pack_operations(pb::LogEntry& entry, SentEntry& sent) {
  for (; !operations_.empty() && sent.payload_bytes < kMaxRecordBytesPerEntry; operations_.pop_front()) {
    pb::LogOperation& operation = operations_.front();
    if (operation.has_record()) {
      std::string& payload = *operation.mutable_record()->mutable_payload();
      const size_t free_bytes = kMaxRecordBytesPerEntry - sent.payload_bytes;
      if (payload.size() - sent_record_bytes_ > free_bytes) {
        entry.add_operations()->set_record_part(payload.substr(sent_record_bytes_, free_bytes));
        sent_record_bytes_ += free_bytes;
        sent.payload_bytes += free_bytes;
        return;
      }
      payload.erase(0, std::exchange(sent_record_bytes_, 0));
      sent_position_ = operation.record().position();
      sent.payload_bytes += payload.size();
      ++sent.record_count;
    }
    *entry.add_operations() = std::move(operation);
  }
}

void LeaderLog::pack_file_changes(pb::LogEntry& entry, SentEntry& sent) {
  for (size_t free_bytes = kMaxFileBytesPerEntry; !file_changes_.empty() && free_bytes > 0; file_changes_.pop_front()) {
    FileChange& change = file_changes_.front();
    if (change.live_graphs) {
      *entry.add_operations()->mutable_live_graphs() = *std::move(change.live_graphs);
      continue;
    }
    if (!change.bytes) {
      entry.add_operations()->set_removed_graph(change.graph_token);
      continue;
    }
    pb::LogOperation::Chunk& chunk = *entry.add_operations()->mutable_chunk();
    chunk.set_graph_token(change.graph_token);
    chunk.set_is_repeated(change.is_repeated);
    chunk.set_offset(change.sent_bytes);
    chunk.set_data(change.bytes->substr(change.sent_bytes, free_bytes));
    change.sent_bytes += chunk.data().size();
    free_bytes -= chunk.data().size();
    if (change.sent_bytes < change.bytes->size()) return;
    chunk.set_is_last(true);
    if (change.graph_token.empty()) {
      ++progress_.metrics.snapshot_count;
      change.on_done(absl::OkStatus());
    } else if (change.on_done) {
      sent.on_durable.push_back(std::move(change.on_done));
    }
  }
}

void LeaderLog::handle_commit() {
  is_appending_ = false;
  ++last_revision_;
  confirmed_at_us_ = sent_entries_.back().sent_at_us;
  progress_.confirmed_ticket = sent_entries_.back().ticket;
}

void LeaderLog::handle_sync(Revision revision, TimeUs now_us) {
  while (!sent_entries_.empty() && sent_entries_.front().revision <= std::min(revision, last_revision_)) {
    const SentEntry sent = std::move(sent_entries_.front());
    sent_entries_.pop_front();
    durable_revision_ = sent.revision;
    progress_.durable_position = sent.position;
    progress_.metrics.payload_bytes += sent.payload_bytes;
    if (sent.record_count > 0) {
      progress_.metrics.record_count += sent.record_count;
      progress_.metrics.sync_time_us += now_us - sent.sent_at_us;
      ++progress_.metrics.sync_count;
    }
    for (const Consensus::Callback& on_durable : sent.on_durable) on_durable(absl::OkStatus());
  }
}

}  // namespace handoff
