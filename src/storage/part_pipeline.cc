#include "storage/part_pipeline.h"

#include <atomic>
#include <deque>
#include <future>

#include "base/cancellation.h"

namespace handoff {
namespace {

// The bytes of all buffers in this process beyond the first one of each object.
std::atomic<size_t> shared_bytes = 0;

class PartPipeline {
 public:
  PartPipeline(uint64_t size_bytes, size_t part_bytes, const PartSteps& steps)
      : size_bytes_(size_bytes), part_bytes_(part_bytes), steps_(steps) {}

  ~PartPipeline() {
    stop_.request_stop();
    parts_.clear();
    shared_bytes -= reserved_bytes_;
  }

  absl::Status run_parts() {
    const std::stop_callback forward_stop(CancellationScope::get_token(), [&] { stop_.request_stop(); });
    for (uint64_t index = 0; index < count_parts(size_bytes_, part_bytes_); ++index) {
      const size_t buffer_bytes = std::min<uint64_t>(part_bytes_, size_bytes_ - index * part_bytes_);
      std::unique_ptr<char[]> memory;
      if (parts_.empty() || reserve_buffer()) {
        memory = std::make_unique_for_overwrite<char[]>(buffer_bytes);
      } else {
        HANDOFF_ASSIGN_OR_RETURN(memory, finish_oldest_part());
      }
      const std::span buffer(memory.get(), buffer_bytes);
      if (steps_.prepare) HANDOFF_RETURN_IF_ERROR(steps_.prepare(index, buffer));
      // If no thread can start, the deferred policy runs the part on this one.
      const auto policy =
          size_bytes_ <= part_bytes_ ? std::launch::deferred : std::launch::async | std::launch::deferred;
      parts_.push_back({index, std::move(memory), buffer, std::async(policy, [this, index, buffer] {
                          const CancellationScope scope(stop_.get_token());
                          return steps_.transfer(index, buffer);
                        })});
    }
    while (!parts_.empty()) HANDOFF_RETURN_IF_ERROR(finish_oldest_part().status());
    return absl::OkStatus();
  }

 private:
  struct Part {
    uint64_t index = 0;
    std::unique_ptr<char[]> memory;
    std::span<char> buffer;
    std::future<absl::Status> result;  // Its destructor waits for the transfer, so it follows `memory`.
  };

  bool reserve_buffer() {
    if (parts_.size() == kMaxConcurrentPartCount) return false;
    if (shared_bytes.fetch_add(part_bytes_) + part_bytes_ > kMaxSharedPartBytes) {
      shared_bytes -= part_bytes_;
      return false;
    }
    reserved_bytes_ += part_bytes_;
    return true;
  }

  // Returns the part's memory.
  absl::StatusOr<std::unique_ptr<char[]>> finish_oldest_part() {
    Part part = std::move(parts_.front());
    parts_.pop_front();
    HANDOFF_RETURN_IF_ERROR(part.result.get());
    if (steps_.finish) HANDOFF_RETURN_IF_ERROR(steps_.finish(part.index, part.buffer));
    return std::move(part.memory);
  }

  const uint64_t size_bytes_;
  const size_t part_bytes_;
  const PartSteps& steps_;
  std::stop_source stop_;
  std::deque<Part> parts_;
  size_t reserved_bytes_ = 0;
};

}  // namespace

absl::Status run_part_pipeline(uint64_t size_bytes, size_t part_bytes, const PartSteps& steps) {
  return PartPipeline(size_bytes, part_bytes, steps).run_parts();
}

}  // namespace handoff
