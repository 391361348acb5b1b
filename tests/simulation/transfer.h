// One object's bytes on their way from one node to another.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "protocol/worker.pb.h"
#include "simulation/world.h"

namespace handoff::simulation {

class Transfer : public std::enable_shared_from_this<Transfer> {
 public:
  struct Request {
    NodeId source = 0;
    NodeId target = 0;
    std::shared_ptr<Process> receiver;  // Runs the handlers.
    uint64_t offset = 0;
    uint64_t size_bytes = 0;
    std::function<SourceState()> get_source_state;
    std::function<void(uint64_t size_bytes, bool is_corrupt)> on_chunk;
    std::function<void(std::optional<pb::FetchFailed::Cause> failure)> on_end;
    // Set for a probe, which ends with the first chunk after that time. The network's counters omit its bytes.
    std::optional<TimeUs> probe_end_time;
  };

  static std::shared_ptr<Transfer> start_transfer(World& world, Request request);
  Transfer(World& world, Request request);

  // No handler runs afterwards.
  void cancel() { has_ended_ = true; }

 private:
  void schedule_poll(TimeUs delay_us);
  void send_chunks();
  void send_chunk(uint64_t size_bytes, bool is_corrupt);
  // Runs `action` in the receiver once `node` has spent the CPU time for a chunk of `size_bytes`.
  void spend_cpu_time(NodeId node, uint64_t size_bytes, Action action);
  void receive_chunk(uint64_t size_bytes, bool is_corrupt);
  void finish_transfer(std::optional<pb::FetchFailed::Cause> failure);

  World& world_;
  Request request_;
  uint64_t sent_offset_;
  uint32_t chunks_in_transit_ = 0;
  TimeUs last_progress_time_;
  TimeUs last_contact_time_;
  bool is_poll_scheduled_ = false;
  bool has_ended_ = false;
};

}  // namespace handoff::simulation
