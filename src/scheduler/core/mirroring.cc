#include "scheduler/core/mirroring.h"

#include "scheduler/core/booking.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/retention.h"

namespace handoff {

void review_output_copies(State& state, Job& job) {
  // A review is linear in the job, so this bounds its share of the CPU time.
  constexpr TimeUs kPausePerRowUs = 5;
  DiskBooking& booking = job.booking;
  if (job.is_held()) return book_output_copies(state, job, false);
  if (!booking.has_irreplaceable_output || state.admission.copy_count == 1 || state.is_in_grace_period() ||
      state.now < job.next_copy_review_at) {
    return;
  }
  const bool exceeds_pool =
      booking.held_bytes + booking.profile.get_peak(2 * job.tasks.size()) > state.admission.capacity_bytes;
  if (!exceeds_pool && !booking.has_output_copies && !job.totals.mirrors_outputs()) return;
  job.next_copy_review_at = state.now + kPausePerRowUs * static_cast<TimeUs>(job.tasks.size() + job.objects.size());

  const bool can_replicate = !job.mirrors_outputs() && booking.front_rank >= job.min_restore_rank &&
                             estimate_single_copy_peak(job) <= state.admission.mirror_capacity_bytes;
  const bool has_output_copies = job.mirrors_outputs() || (can_replicate && exceeds_pool);
  if (has_output_copies && !booking.has_output_copies) queue_replication(state, job);
  book_output_copies(state, job, has_output_copies);
}

void suspend_output_copies(State& state, Job& job) {
  // Each further stall costs half a lease, so the intervals between them double.
  job.min_restore_rank = job.booking.front_rank + (1U << std::min(job.shortage_count++, 24U));
  book_output_copies(state, job, false);
}

}  // namespace handoff
