#include "transfer/rate_probe.h"

#include <asio/steady_timer.hpp>

namespace handoff {
namespace {

struct RateProbe {
  void finish_probe() {
    if (!on_done) return;
    timer.cancel();
    if (result.received_bytes() > 0) result.set_duration_us(get_time_us() - start_us);
    std::exchange(on_done, nullptr)(result);
  }

  asio::steady_timer timer;
  std::function<void(const pb::ProbeFinished&)> on_done;
  pb::ProbeFinished result;
  StreamId stream = 0;
  TimeUs start_us = 0;  // Of the first chunk, so that the handshake does not count.
};

}  // namespace

void measure_rate(ConnectionSet& connections, const pb::Probe& request,
                  std::function<void(const pb::ProbeFinished&)> on_done) {
  const auto probe =
      std::make_shared<RateProbe>(RateProbe{asio::steady_timer(connections.io_context), std::move(on_done)});
  probe->result.set_source(request.source());
  PeerPool& peers = *connections.peers;
  StreamCallbacks callbacks;
  callbacks.on_bytes = [probe, &peers, max_duration_us = request.max_duration_us()](std::string_view bytes) {
    if (probe->start_us != 0) {
      probe->result.set_received_bytes(probe->result.received_bytes() + bytes.size());
      return absl::OkStatus();
    }
    probe->start_us = get_time_us();
    probe->timer.expires_after(std::chrono::microseconds(max_duration_us));
    probe->timer.async_wait([probe, &peers](asio::error_code) {
      peers.cancel_stream(probe->stream);
      probe->finish_probe();
    });
    return absl::OkStatus();
  };
  callbacks.on_end = [probe](const absl::Status&) { probe->finish_probe(); };
  pb::DataMessage message;
  message.set_read_zeros(request.size_bytes());
  const auto stream = peers.open_stream(request.source_address(), std::move(message), std::move(callbacks));
  if (!stream.ok()) return probe->finish_probe();
  probe->stream = *stream;
}

}  // namespace handoff
