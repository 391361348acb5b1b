#include "server/backlog.h"

#include <numeric>

#include "base/check.h"

namespace handoff {

void Backlog::take_inputs(InputHandler& handler) {
  for (Input& input : inbox_.take_inputs()) {
    if (input.kind == Input::Kind::kOpened) is_open_by_connection_[input.connection] = true;
    if (input.kind == Input::Kind::kWorkerClosed && has_connection(input.connection)) {
      is_open_by_connection_[input.connection] = false;
    }
    if (input.kind == Input::Kind::kHello) {
      hellos_.push_back(std::move(input));
    } else if (input.kind == Input::Kind::kReports || input.kind == Input::Kind::kWorkerClosed) {
      reports_.push_back(std::move(input));
    } else {
      process_input(input, handler);
    }
  }
  inbox_.release_memory(std::exchange(processed_bytes_, 0));
}

void Backlog::process_queues(InputHandler& handler, TimeUs deadline_us) {
  process_queue(hellos_, handler, std::midpoint(get_time_us(), deadline_us));
  process_queue(reports_, handler, deadline_us);
  if (get_time_us() < deadline_us) process_queue(hellos_, handler, deadline_us);
  inbox_.release_memory(std::exchange(processed_bytes_, 0));
}

void Backlog::process_queue(std::deque<Input>& queue, InputHandler& handler, TimeUs deadline_us) {
  while (!queue.empty()) {
    process_input(queue.front(), handler);
    queue.pop_front();
    if (get_time_us() > deadline_us) return;
  }
}

void Backlog::process_input(Input& input, InputHandler& handler) {
  processed_bytes_ += input.memory_bytes;
  const ConnectionId id = input.connection;
  const auto entry = is_open_by_connection_.find(id);
  if (entry == is_open_by_connection_.end()) return;
  switch (input.kind) {
    case Input::Kind::kOpened:
      return;
    case Input::Kind::kHello: {
      // A worker whose Hello has timed out sends another one, and handling both would prolong the overload.
      if (!entry->second) return;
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
      is_open_by_connection_.erase(entry);
      return handler.handle_disconnect(id);
  }
}

}  // namespace handoff
