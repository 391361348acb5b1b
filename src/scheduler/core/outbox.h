// Collects the journal records and the messages of one turn.
#pragma once

#include <google/protobuf/arena.h>

#include <vector>

#include "protocol/journal.pb.h"
#include "scheduler/core/effects.h"
#include "scheduler/core/worker_entry.h"

namespace handoff {

class Outbox {
 public:
  Outbox();

  // The returned messages are valid until take_effects.
  pb::JournalRecord* add_record();
  // A message to a worker without a connection is discarded; the next handshake makes up for it.
  pb::SchedulerMessage* add_message(WorkerEntry& worker);
  void add_delete(WorkerEntry& worker, const ObjectId& id);
  void add_job_token(WorkerEntry& worker, const JournaledJob& job);
  void add_heartbeat_ack(const WorkerEntry& worker, TimeUs sent_at_us);
  void add_reply(ConnectionId connection, const pb::ClientReply& reply);
  void add_refusal(ConnectionId connection, const std::string& message, bool is_permanent);
  // Sends what is queued for `worker`, closes its connection and clears `worker.connection`.
  void close_connection(WorkerEntry& worker);

  Effects& get_effects() { return effects_; }
  bool has_records() const { return batch_ != nullptr; }
  uint64_t get_position() const { return position_; }
  void set_position(uint64_t position) { position_ = position; }
  Effects take_effects();

 private:
  void flush_frame(WorkerEntry& worker, bool close);

  std::vector<char> arena_block_;
  google::protobuf::Arena arena_;
  pb::JournalBatch* batch_ = nullptr;
  std::vector<WorkerEntry*> addressed_workers_;
  Effects effects_;
  uint64_t position_ = 0;  // Of the last batch that was taken.
};

}  // namespace handoff
