#include "base/shortage.h"

#include <thread>

namespace handoff {
namespace {

constexpr TimeUs kRetryIntervalUs = 10 * kMillisecond;

thread_local ShortageScope* current_scope = nullptr;
thread_local uint64_t wait_count = 0;

}  // namespace

uint64_t ShortageScope::get_wait_count() { return wait_count; }

ShortageScope::ShortageScope(TimeUs timeout_us)
    : outer_scope_(std::exchange(current_scope, this)), remaining_us_(timeout_us) {}

ShortageScope::~ShortageScope() { current_scope = outer_scope_; }

bool ShortageScope::wait_for_retry(const absl::Status& error) {
  if (current_scope == nullptr || !is_shortage(error)) return false;
  if (current_scope->remaining_us_ <= 0) {
    current_scope->status_.Update(error);
    return false;
  }
  ++wait_count;
  current_scope->remaining_us_ -= kRetryIntervalUs;
  std::this_thread::sleep_for(std::chrono::microseconds(kRetryIntervalUs));
  return true;
}

}  // namespace handoff
