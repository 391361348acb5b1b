#include "storage/progress_timeout.h"

#include <fmt/format.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <system_error>
#include <thread>

#include "base/cancellation.h"
#include "base/timeout.h"

namespace handoff {
namespace {

struct Call {
  std::mutex mutex;
  std::condition_variable_any has_returned;
  std::optional<absl::Status> result;
  std::atomic<bool> has_progressed = false;
};

}  // namespace

absl::Status run_with_progress_timeout(TimeUs timeout_us,
                                       std::function<absl::Status(const ProgressCallback&)> function) {
  const auto call = std::make_shared<Call>();
  std::jthread thread;
  try {
    thread = std::jthread([call, function = std::move(function)](std::stop_token stop) {
      const CancellationScope scope(std::move(stop));
      absl::Status result = function([&] { call->has_progressed = true; });
      const std::lock_guard lock(call->mutex);
      call->result = std::move(result);
      call->has_returned.notify_one();
    });
  } catch (const std::system_error& error) {
    return absl::UnavailableError(fmt::format("cannot start a thread: {}", error.what()));
  }
  const std::stop_token stop = CancellationScope::get_token();
  std::unique_lock lock(call->mutex);
  for (SlicedTimeout timeout(timeout_us); !stop.stop_requested() && !timeout.has_expired();) {
    if (call->has_returned.wait_for(lock, stop, timeout.get_slice(), [&] { return call->result.has_value(); }))
      return *call->result;
    if (call->has_progressed.exchange(false)) timeout = SlicedTimeout(timeout_us);
  }
  thread.request_stop();
  thread.detach();
  HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
  return absl::DeadlineExceededError(fmt::format("the file system has not answered for {} s", to_seconds(timeout_us)));
}

}  // namespace handoff
