#include "server/backlog.h"

#include "base/check.h"

namespace handoff {
namespace {

OutgoingFrame make_heartbeat_ack(ConnectionId id, TimeUs sent_at_us, uint64_t session_epoch) {
  pb::SchedulerFrame frame;
  frame.set_session_epoch(session_epoch);
  frame.add_messages()->mutable_heartbeat_ack()->set_sent_at_us(sent_at_us);
  return {id, frame.SerializeAsString()};
}

}  // namespace

std::vector<OutgoingFrame> Backlog::take_inputs(LeaseRenewer renew_lease) {
  std::vector<OutgoingFrame> acks;
  for (Input& input : inbox_.take_inputs()) {
    if (input.kind == Input::Kind::kOpened) peers_.try_emplace(input.connection);
    const auto entry = peers_.find(input.connection);
    if (entry == peers_.end() || input.kind == Input::Kind::kOpened) {
      processed_bytes_ += input.memory_bytes;
    } else if (input.kind == Input::Kind::kHeartbeat && entry->second.waiting_hello != nullptr) {
      processed_bytes_ += input.memory_bytes;
      const TimeUs sent_at_us = input.get_message<pb::WorkerFrame>().messages(0).heartbeat().sent_at_us();
      acks.push_back(make_heartbeat_ack(input.connection, sent_at_us, renew_lease(*entry->second.waiting_hello)));
    } else if (input.kind == Input::Kind::kHello) {
      const pb::Hello& hello = input.get_message<pb::Hello>();
      entry->second.waiting_hello = &hello;
      // The lease may lapse before the worker's first heartbeat.
      if (const uint64_t epoch = renew_lease(hello); epoch != 0) {
        acks.push_back(make_heartbeat_ack(input.connection, hello.sent_at_us(), epoch));
      }
      hellos_.push_back(std::move(input));
    } else if (input.kind == Input::Kind::kReports || input.kind == Input::Kind::kWorkerClosed) {
      entry->second.has_closed = input.kind == Input::Kind::kWorkerClosed;
      reports_.push_back(std::move(input));
    } else {
      urgent_inputs_.push_back(std::move(input));
    }
  }
  inbox_.release_memory(std::exchange(processed_bytes_, 0));
  return acks;
}

void Backlog::process_urgent_inputs(InputHandler& handler) {
  for (; !urgent_inputs_.empty(); urgent_inputs_.pop_front()) process_input(urgent_inputs_.front(), handler);
}

void Backlog::process_queues(InputHandler& handler, TimeUs hello_budget_us, TimeUs report_budget_us) {
  process_queue(hellos_, handler, hello_budget_us);
  process_queue(reports_, handler, report_budget_us);
  inbox_.release_memory(std::exchange(processed_bytes_, 0));
}

void Backlog::process_queue(std::deque<Input>& queue, InputHandler& handler, TimeUs budget_us) {
  const TimeUs deadline_us = get_time_us() + budget_us;
  while (!queue.empty()) {
    process_input(queue.front(), handler);
    queue.pop_front();
    if (get_time_us() >= deadline_us) return;
  }
}

void Backlog::process_input(Input& input, InputHandler& handler) {
  processed_bytes_ += input.memory_bytes;
  const ConnectionId id = input.connection;
  const auto entry = peers_.find(id);
  if (entry == peers_.end()) return;
  switch (input.kind) {
    case Input::Kind::kOpened:
      return;
    case Input::Kind::kHello: {
      entry->second.waiting_hello = nullptr;
      // A worker whose Hello has timed out sends another one, and handling both would prolong the overload.
      if (entry->second.has_closed) return;
      google::protobuf::Arena arena;
      auto* frame = google::protobuf::Arena::CreateMessage<pb::WorkerFrame>(&arena);
      HANDOFF_CHECK(frame->ParseFromString(input.bytes), "a validated Hello of size={} is invalid", input.bytes.size());
      return handler.handle_worker_frame(id, *frame);
    }
    case Input::Kind::kHeartbeat:
      return handler.handle_heartbeat(id, input.get_message<pb::WorkerFrame>());
    case Input::Kind::kReports:
      return handler.handle_worker_frame(id, input.get_message<pb::WorkerFrame>());
    case Input::Kind::kRequest:
      return handler.handle_client_request(id, input.get_message<pb::ClientRequest>());
    case Input::Kind::kSubmit:
      return handler.handle_graph(id, input.get_message<pb::ClientRequest>().submit().token(), std::move(input.bytes));
    case Input::Kind::kWorkerClosed:
    case Input::Kind::kClientClosed:
      peers_.erase(entry);
      return handler.handle_disconnect(id);
  }
}

}  // namespace handoff
