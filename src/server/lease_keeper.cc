#include "server/lease_keeper.h"

namespace handoff {

LeaseKeeper::LeaseKeeper(asio::io_context& io_context, PeerChannels& peers, JournaledSessions sessions,
                         TicketSource tickets)
    : peers_(peers), sessions_(std::move(sessions)), tickets_(std::move(tickets)) {
  if (sessions_.epochs.empty()) return;
  thread_ = std::jthread([this, &io_context](const std::stop_token& stop_token) {
    constexpr auto kPollInterval = std::chrono::milliseconds(20);
    pthread_setname_np(pthread_self(), "lease-keeper");
    const std::stop_callback wake_on_stop(stop_token, [&] { asio::post(io_context, [] {}); });
    while (!stop_token.stop_requested()) {
      io_context.run_one_for(kPollInterval);
      acknowledge_heartbeats();
    }
  });
}

void LeaseKeeper::acknowledge_heartbeats() {
  std::vector<OutgoingFrame> acks =
      peers_.backlog.take_inputs([this](const pb::Hello& hello) { return sessions_.find_epoch(hello); });
  if (!acks.empty()) peers_.io_threads.queue_heartbeat_acks(std::move(acks), tickets_.request_ticket());
  peers_.io_threads.release_frames({.confirmed_ticket = tickets_.get_confirmed_ticket()});
}

}  // namespace handoff
