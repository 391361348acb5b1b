#include "scheduler/core/outbox.h"

#include "protocol/journal_batch.h"

namespace handoff {

using google::protobuf::Arena;

Outbox::Outbox() : arena_block_(256 << 10), arena_(arena_block_.data(), arena_block_.size()) {}

pb::JournalRecord* Outbox::add_record() {
  if (batch_ == nullptr) batch_ = Arena::CreateMessage<pb::JournalBatch>(&arena_);
  return batch_->add_records();
}

pb::SchedulerMessage* Outbox::add_message(WorkerEntry& worker) {
  if (worker.connection == 0) return Arena::CreateMessage<pb::SchedulerMessage>(&arena_);
  if (worker.frame == nullptr) {
    worker.frame = Arena::CreateMessage<pb::SchedulerFrame>(&arena_);
    worker.frame->set_session_epoch(worker.record.session_epoch());
    addressed_workers_.push_back(&worker);
  }
  return worker.frame->add_messages();
}

void Outbox::add_delete(WorkerEntry& worker, const ObjectId& id) {
  pb::SchedulerMessage* message = worker.frame == nullptr ? nullptr : &*worker.frame->mutable_messages()->rbegin();
  if (message == nullptr || !message->has_delete_replicas() || message->delete_replicas().job() != id.job) {
    message = add_message(worker);
  }
  pb::DeleteReplicas* deletes = message->mutable_delete_replicas();
  deletes->set_job(id.job);
  deletes->add_objects(id.object);
  deletes->add_attempts(id.attempt);
}

void Outbox::add_job_token(WorkerEntry& worker, const JournaledJob& job) {
  pb::JobToken* message = add_message(worker)->mutable_job_token();
  message->set_job(job.id);
  message->set_token(job.token);
}

void Outbox::add_heartbeat_ack(const WorkerEntry& worker, TimeUs sent_at_us) {
  auto* frame = Arena::CreateMessage<pb::SchedulerFrame>(&arena_);
  frame->set_session_epoch(worker.record.session_epoch());
  frame->add_messages()->mutable_heartbeat_ack()->set_sent_at_us(sent_at_us);
  effects_.heartbeat_acks.push_back({worker.connection, frame->SerializeAsString()});
}

void Outbox::add_reply(ConnectionId connection, const pb::ClientReply& reply) {
  effects_.frames.push_back({connection, reply.SerializeAsString()});
}

void Outbox::add_refusal(ConnectionId connection, const std::string& message, bool is_permanent) {
  pb::SchedulerFrame frame;
  pb::Refusal* refusal = frame.add_messages()->mutable_refusal();
  refusal->set_message(message);
  refusal->set_is_permanent(is_permanent);
  effects_.frames.push_back({connection, frame.SerializeAsString(), true});
}

void Outbox::close_connection(WorkerEntry& worker) {
  if (worker.connection == 0) return;
  flush_frame(worker, true);
  worker.connection = 0;
}

void Outbox::flush_frame(WorkerEntry& worker, bool close) {
  std::string payload;
  if (worker.frame != nullptr) {
    worker.frame->set_journal_position(position_ + (has_records() ? 1 : 0));
    payload = std::exchange(worker.frame, nullptr)->SerializeAsString();
  }
  effects_.frames.push_back({worker.connection, std::move(payload), close});
}

Effects Outbox::take_effects() {
  for (WorkerEntry* worker : addressed_workers_) {
    if (worker->frame != nullptr) flush_frame(*worker, false);
  }
  addressed_workers_.clear();
  if (has_records()) {
    append_batch(*std::exchange(batch_, nullptr), &effects_.journal_batch);
    ++position_;
  }
  effects_.journal_position = position_;
  arena_.Reset();
  return std::exchange(effects_, {});
}

}  // namespace handoff
