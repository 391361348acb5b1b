// Client requests that change the state or wait for it: submit, upload, collect, cancel and drain.
#pragma once

#include "scheduler/state.h"

namespace handoff {

void handle_submit(State& state, ConnectionId connection, const std::string& token, std::shared_ptr<Job> job);
void handle_request(State& state, ConnectionId connection, const pb::ClientRequest& request);
// Replies to the waiting requests whose event or deadline has come.
void answer_pending_requests(State& state);
void answer_pending_submits(State& state);
void drop_pending_requests(State& state, ConnectionId connection);

}  // namespace handoff
