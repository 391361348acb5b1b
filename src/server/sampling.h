#pragma once

#include "dashboard/dashboard.h"
#include "server/event_loop.h"

namespace handoff {

// Returns a function that collects the data of the dashboard and of /metrics on the thread that runs `io_context`.
Dashboard::SampleRequester make_sample_requester(asio::io_context& io_context, const Scheduler& scheduler,
                                                 const EventLoop& loop);

// Returns null with `--http off`.
absl::StatusOr<std::unique_ptr<Dashboard>> start_dashboard(const DashboardOptions& options,
                                                           Dashboard::SampleRequester request_sample);

}  // namespace handoff
