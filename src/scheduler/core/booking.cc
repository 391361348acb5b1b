#include "scheduler/core/booking.h"

#include <absl/container/flat_hash_set.h>
#include "base/populate.h"

#include <cmath>
#include <numeric>

namespace handoff {
namespace {

// Keeps sums over millions of tasks within int64_t, whatever a hint says.
constexpr uint64_t kMaxBookedBytes = uint64_t{1} << 40;

const SizeSamples& get_samples(const Job& job, TaskIndex task) {
  return job.booking.classes[job.plan->task_classes[task]];
}

const BookedSizes& get_booked_means(const Job& job, TaskIndex task) {
  const SizeSamples& samples = get_samples(job, task);
  return task < job.booking.first_outdated_task ? samples.current_means : samples.outdated_means;
}

// A rerun is expected to write the same sizes.
int64_t get_booked_size(const Job& job, TaskIndex task, ObjectIndex output) {
  if (job.get_row(task).committed_attempt != 0) return static_cast<int64_t>(job.get_size(output));
  const std::vector<int64_t>& sizes = get_booked_means(job, task).output_bytes;
  return sizes.empty() ? 0 : sizes[(output - job.graph->get_first_output(task)) % sizes.size()];
}

int64_t get_booked_sandbox_bytes(const Job& job, TaskIndex task, const ObjectRow& input) {
  return static_cast<int64_t>(get_sandbox_bytes(input, job.graph->get_settings(task).copy_inputs));
}

void add_sandbox_bytes(State& state, Job& job, TaskIndex task, int64_t bytes) {
  if (bytes == 0) return;
  book_task(state, job, task, -1);
  job.tasks[task].sandbox_input_bytes += bytes;
  book_task(state, job, task, 1);
}

// Calls `handle_copy` with each consumer that copies outputs of `task`, and the most bytes that the hint allows those.
// An unpacked directory needs no such booking: its hint covers twice its size, and stays until the last consumer.
template <typename Handler>
void visit_hinted_copies(const Job& job, TaskIndex task, Handler handle_copy) {
  const auto bytes = static_cast<int64_t>(std::min(job.graph->get_settings(task).disk_hint_bytes, kMaxBookedBytes));
  absl::flat_hash_set<TaskIndex> consumers;
  for (const ObjectIndex output : job.get_outputs(task)) {
    for (const TaskIndex consumer : job.graph->get_consumers(output)) {
      if (job.graph->get_settings(consumer).copy_inputs && consumers.insert(consumer).second)
        handle_copy(consumer, bytes);
    }
  }
}

void add_allocation(Job& job, TaskIndex task, int64_t bytes) {
  job.booking.profile.add_value(2 * size_t{job.get_rank(task)}, bytes);
  job.booking.future_bytes += bytes;
}

void add_release(Job& job, uint32_t rank, int64_t bytes) {
  if (bytes != 0) job.booking.profile.add_value(2 * size_t{rank} + 1, -bytes);
}

void add_held_bytes(Job& job, TaskIndex task, int64_t bytes) {
  job.booking.held_bytes += bytes;
  job.booking.second_copy_bytes += get_second_copy_bytes(job, task, bytes);
}

void add_task(Job& job, TaskIndex task, int sign) {
  const TaskState state = job.get_row(task).state;
  if (state > TaskState::kAssigned) return;
  if (const int64_t input_bytes = sign * job.tasks[task].sandbox_input_bytes; input_bytes != 0) {
    add_release(job, job.get_rank(task), input_bytes);
    if (state == TaskState::kPending) {
      add_allocation(job, task, input_bytes);
    } else {
      job.booking.held_bytes += input_bytes;
    }
  }
  int64_t bytes = get_booked_bytes(job, task);
  if (bytes == 0) return;
  if (state == TaskState::kPending) {
    add_allocation(job, task, sign * bytes);
    if (job.graph->get_settings(task).disk_hint_bytes == 0) job.booking.estimated_bytes += sign * bytes;
  } else {
    add_held_bytes(job, task, sign * bytes);
  }
  // Scratch files go when the task ends. Any part of a hint may be the output that stays longest.
  const bool is_bound = job.graph->get_settings(task).disk_hint_bytes > 0 && job.get_row(task).committed_attempt == 0;
  uint32_t last_rank = job.get_rank(task);
  for (const ObjectIndex output : job.get_outputs(task)) {
    if (is_bound) {
      last_rank = std::max(last_rank, job.booking.release_ranks[output]);
      continue;
    }
    const int64_t size = std::min(bytes, get_booked_size(job, task, output) * job.get_booked_copy_count(task));
    add_release(job, job.booking.release_ranks[output], sign * size);
    bytes -= size;
  }
  add_release(job, last_rank, sign * bytes);
}

Booking get_due_booking(const Job& job, ObjectIndex object) {
  const Object& entry = job.objects[object];
  if (!entry.is_needed() && job.is_never_output(object) && !entry.holders.empty() && !job.is_in_store(object))
    return Booking::kKept;
  if (entry.reference_count == 0 &&
      (entry.hold_count == 0 || job.can_recompute(object) || job.totals.mirrors_outputs()))
    return Booking::kNone;
  if (job.is_stored_durably(object)) return Booking::kNone;  // Its replicas yield their space to anything else.
  if (!entry.holders.empty()) return Booking::kStored;
  const TaskIndex producer = job.graph->get_producer(object);
  if (job.is_upload(producer)) return Booking::kAwaitedUpload;
  // A lost output that is not saved yet keeps its space, because it returns or its task runs again.
  return job.is_never_output(object) && job.get_row(producer).state == TaskState::kSaving ? Booking::kStored
                                                                                          : Booking::kNone;
}

void add_object(Job& job, ObjectIndex object, int sign) {
  const Object& entry = job.objects[object];
  if (entry.booking == Booking::kNone) return;
  const TaskIndex producer = job.graph->get_producer(object);
  const int64_t bytes = sign * static_cast<int64_t>(job.get_size(object)) * job.get_booked_copy_count(producer);
  if (entry.booking != Booking::kKept) add_release(job, job.booking.release_ranks[object], bytes);
  if (entry.booking == Booking::kAwaitedUpload) return add_allocation(job, producer, bytes);
  add_held_bytes(job, producer, bytes);
  job.tasks[producer].stored_bytes += bytes;
  if (job.get_rank(producer) < job.booking.front_rank) job.booking.in_order_bytes += bytes;
}

void move_front(Job& job, uint32_t open_rank) {
  DiskBooking& booking = job.booking;
  const std::vector<TaskIndex>& order = job.plan->task_order;
  while (booking.front_rank > open_rank) booking.in_order_bytes -= job.tasks[order[--booking.front_rank]].stored_bytes;
  while (booking.front_rank < order.size() && !is_open(job.get_row(order[booking.front_rank]).state)) {
    booking.in_order_bytes += job.tasks[order[booking.front_rank++]].stored_bytes;
  }
}

bool has_mean_changed(const SizeSamples& samples, double tolerance) {
  const auto booked_bytes = static_cast<double>(samples.current_means.peak_bytes);
  return samples.sample_count > 0 &&
         std::abs(samples.peak_bytes / samples.sample_count - booked_bytes) > tolerance * booked_bytes;
}

void update_booked_sizes(Job& job) {
  constexpr double kTolerance = 0.03;
  for (SizeSamples& samples : job.booking.classes) {
    samples.outdated_means = samples.current_means;
    samples.has_new_means = has_mean_changed(samples, kTolerance);
    if (!samples.has_new_means) continue;
    samples.current_means.output_bytes.clear();
    samples.current_means.peak_bytes = std::llround(samples.peak_bytes / samples.sample_count);
    for (const double bytes : samples.output_bytes) {
      samples.current_means.output_bytes.push_back(std::llround(bytes / samples.sample_count));
    }
  }
}

void build_profile(Job& job) {
  DiskBooking& booking = job.booking;
  booking.profile = PrefixPeakTree(2 * job.tasks.size());
  booking.held_bytes = booking.second_copy_bytes = 0;
  booking.future_bytes = booking.estimated_bytes = booking.in_order_bytes = 0;
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    job.tasks[task].stored_bytes = 0;
    add_task(job, task, 1);
    if (job.get_row(task).committed_attempt == 0) continue;
    for (const ObjectIndex output : job.get_outputs(task)) add_object(job, output, 1);
  }
}

// Books the next outdated tasks with the current means, up to about `row_count` tasks and outputs.
void rebook_tasks(Job& job, int64_t row_count) {
  TaskIndex& next_task = job.booking.first_outdated_task;
  while (next_task < job.tasks.size() && row_count > 0) {
    const TaskIndex task = next_task;
    --row_count;
    if (!get_samples(job, task).has_new_means || !is_open(job.get_row(task).state)) {
      ++next_task;
      continue;
    }
    add_task(job, task, -1);
    ++next_task;
    add_task(job, task, 1);
    row_count -= 1 + job.graph->get_output_count(task);
  }
  if (next_task == job.tasks.size()) next_task = kNone;
}

// What cannot be remade stays until no consumer can rerun.
void derive_release_ranks(Job& job) {
  resize_and_populate(job.booking.release_ranks, job.objects.size());
  std::vector<uint32_t> component_ends(job.components.size());
  for (const TaskIndex task : job.plan->task_order) component_ends[job.tasks[task].component] = job.get_rank(task);
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    for (const ObjectIndex output : job.get_outputs(task)) {
      uint32_t rank = job.get_rank(task);
      // An exported result needs no space between its consumers, which can download it.
      const bool is_exported = job.exports_results() && job.graph->is_result(output) && job.can_recompute_outputs(task);
      for (const TaskIndex consumer : is_exported ? std::span<const TaskIndex>() : job.graph->get_consumers(output)) {
        const bool is_held =
            !job.can_recompute_outputs(task) && job.can_rerun(consumer) && !job.totals.mirrors_outputs();
        rank = std::max(rank, is_held ? component_ends[job.tasks[consumer].component] : job.get_rank(consumer));
      }
      job.booking.release_ranks[output] = rank;
      // A write would allocate a page that Job::object_pages has released.
      if (const Booking booking = get_due_booking(job, output); booking != job.objects[output].booking)
        job.objects[output].booking = booking;
    }
  }
}

void add_sample(Job& job, TaskIndex task, std::span<const uint64_t> output_sizes, uint64_t peak_bytes) {
  SizeSamples& samples = job.booking.classes[job.plan->task_classes[task]];
  peak_bytes = std::max(peak_bytes, std::reduce(output_sizes.begin(), output_sizes.end()));
  job.booking.has_new_class_size |= samples.sample_count == 0;
  if (samples.sample_count++ == 0) samples.output_bytes.resize(output_sizes.size());
  job.booking.max_sample_count = std::max(job.booking.max_sample_count, samples.sample_count);
  samples.peak_bytes += static_cast<double>(peak_bytes);
  samples.max_peak_bytes = std::max(samples.max_peak_bytes, peak_bytes);
  for (size_t index = 0; index < samples.output_bytes.size(); ++index) {
    samples.output_bytes[index] += static_cast<double>(output_sizes[index % output_sizes.size()]);
  }
  for (const uint64_t size : output_sizes) job.booking.max_output_bytes = std::max(job.booking.max_output_bytes, size);
}

void replace_plan(State& state, Job& job, JobPlan plan) {
  book_job(state, job, -1);
  state.free_in_background(std::exchange(job.plan, std::make_shared<const JobPlan>(std::move(plan))));
  job.booking.front_rank = 0;
  derive_release_ranks(job);
  build_profile(job);
  move_front(job, kNone);
  book_job(state, job, 1);
  for (const auto& [rank, object] : std::exchange(job.uploads.unplaced, {})) {
    job.uploads.unplaced.emplace(job.get_rank(job.graph->get_producer(object)), object);
  }
  state.stall = {};
  state.notify_change({Change::kJobEnded, job.get_key(0)});
  state.notify_change({Change::kJobStarted, job.get_key(0)});
}

}  // namespace

int64_t get_booked_bytes(const Job& job, TaskIndex task) {
  uint64_t bytes = job.graph->get_settings(task).disk_hint_bytes;
  if (bytes == 0) bytes = get_booked_means(job, task).peak_bytes;
  if (job.get_row(task).committed_attempt != 0) {
    uint64_t output_bytes = 0;
    for (const ObjectIndex output : job.get_outputs(task)) output_bytes += job.get_size(output);
    bytes = std::max(bytes, output_bytes);
  }
  bytes = std::min(std::max(bytes, job.get_row(task).min_disk_bytes), kMaxBookedBytes);
  return static_cast<int64_t>(bytes) * job.get_booked_copy_count(task);
}

int64_t get_second_copy_bytes(const Job& job, TaskIndex task, int64_t booked_bytes) {
  return booked_bytes - booked_bytes / job.get_booked_copy_count(task);
}

std::optional<uint64_t> estimate_max_disk_bytes(const Job& job, TaskIndex task) {
  if (const uint64_t hint_bytes = job.graph->get_settings(task).disk_hint_bytes; hint_bytes > 0) return hint_bytes;
  const SizeSamples& samples = get_samples(job, task);
  if (samples.sample_count == 0) return std::nullopt;
  // The margin shrinks as the largest sample becomes a better bound.
  return samples.max_peak_bytes + samples.max_peak_bytes / std::min(samples.sample_count, 8U);
}

std::optional<double> estimate_size(const Job& job, ObjectIndex object) {
  if (job.get_object_row(object).attempt != 0) return static_cast<double>(job.get_size(object));
  const TaskIndex task = job.graph->get_producer(object);
  const SizeSamples& samples = get_samples(job, task);
  if (samples.output_bytes.empty()) return std::nullopt;
  return samples.output_bytes[(object - job.graph->get_first_output(task)) % samples.output_bytes.size()] /
         samples.sample_count;
}

int64_t estimate_single_copy_peak(const Job& job) {
  std::vector<int64_t> changes(job.tasks.size() + 1);  // By rank.
  const auto add_interval = [&](uint32_t first_rank, uint32_t last_rank, int64_t bytes) {
    changes[first_rank] += bytes;
    changes[last_rank + 1] -= bytes;
  };
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    const bool will_write = job.get_row(task).state <= TaskState::kAssigned;
    const bool is_hinted =
        job.graph->get_settings(task).disk_hint_bytes > 0 && job.get_row(task).committed_attempt == 0;
    const uint32_t first_rank = will_write ? job.get_rank(task) : 0;
    const int64_t task_bytes = will_write ? get_booked_bytes(job, task) / job.get_booked_copy_count(task) : 0;
    int64_t scratch_bytes = task_bytes;
    for (const ObjectIndex output : job.get_outputs(task)) {
      const Object& entry = job.objects[output];
      if (!will_write && (entry.booking == Booking::kNone || entry.reference_count == 0)) continue;
      uint32_t last_rank = first_rank;
      for (const TaskIndex consumer : job.graph->get_consumers(output)) {
        if (is_open(job.get_row(consumer).state)) last_rank = std::max(last_rank, job.get_rank(consumer));
      }
      // A hint does not say how it divides among several outputs.
      const int64_t bytes =
          is_hinted && job.graph->get_output_count(task) == 1 ? task_bytes : get_booked_size(job, task, output);
      add_interval(first_rank, last_rank, bytes);
      scratch_bytes -= bytes;
    }
    add_interval(first_rank, first_rank,
                 std::max<int64_t>(scratch_bytes, 0) + (will_write ? job.tasks[task].sandbox_input_bytes : 0));
  }
  std::partial_sum(changes.begin(), changes.end(), changes.begin());
  return std::ranges::max(changes);
}

void inherit_mirroring(State& state, Job& job) {
  book_job(state, job, -1);
  state.change_totals(job).set_mirrors_outputs(true);
  derive_release_ranks(job);
  build_profile(job);
  book_job(state, job, 1);
}

void derive_booking(Job& job) {
  DiskBooking& booking = job.booking;
  booking.classes.resize(job.plan->class_count);
  std::vector<uint64_t> sizes;
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    const uint64_t hint_bytes = job.graph->get_settings(task).disk_hint_bytes;
    ++booking.classes[job.plan->task_classes[task]].task_count;
    booking.max_output_bytes = std::max(booking.max_output_bytes, hint_bytes);
    booking.has_irreplaceable_output |= !job.can_rerun(task);
    booking.has_never_task |= !job.can_rerun(task) && !job.is_upload(task);
    booking.has_unhinted_task |=
        hint_bytes == 0 && !job.is_upload(task) && job.graph->get_declared_output_count(task) > 0;
    job.tasks[task].sandbox_input_bytes = 0;
    for (const ObjectIndex input : job.graph->get_inputs(task))
      job.tasks[task].sandbox_input_bytes += get_booked_sandbox_bytes(job, task, job.get_object_row(input));
    if (job.get_row(task).committed_attempt == 0 || job.get_row(task).is_skipped()) continue;
    sizes.clear();
    for (const ObjectIndex output : job.get_outputs(task)) sizes.push_back(job.get_size(output));
    add_sample(job, task, sizes, 0);
  }
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    job.tasks[task].has_booked_hint =
        job.graph->get_settings(task).disk_hint_bytes > 0 && job.get_row(task).committed_attempt == 0;
    if (!job.tasks[task].has_booked_hint) continue;
    visit_hinted_copies(job, task,
                        [&](TaskIndex consumer, int64_t bytes) { job.tasks[consumer].sandbox_input_bytes += bytes; });
  }
  derive_release_ranks(job);
  update_booked_sizes(job);
  build_profile(job);
  move_front(job, kNone);
}

void book_job(State& state, Job& job, int sign) {
  AdmissionState& admission = state.admission;
  admission.held_bytes += sign * job.booking.held_bytes;
  admission.second_copy_bytes += sign * job.booking.second_copy_bytes;
  admission.future_bytes += sign * job.booking.future_bytes;
  if (!std::exchange(job.booking.is_dirty, true)) admission.dirty_jobs.push_back(job.get_id());
}

void book_task(State& state, Job& job, TaskIndex task, int sign) {
  book_job(state, job, -1);
  add_task(job, task, sign);
  if (sign > 0) move_front(job, is_open(job.get_row(task).state) ? job.get_rank(task) : kNone);
  book_job(state, job, 1);
}

void book_object(State& state, Job& job, ObjectIndex object) {
  const Booking booking = get_due_booking(job, object);
  if (booking == job.objects[object].booking) return;
  book_job(state, job, -1);
  add_object(job, object, -1);
  job.objects[object].booking = booking;
  add_object(job, object, 1);
  book_job(state, job, 1);
}

void book_sandbox_inputs(State& state, Job& job, TaskIndex task, std::span<const ObjectRow> outputs) {
  if (std::exchange(job.tasks[task].has_booked_hint, false))
    visit_hinted_copies(job, task,
                        [&](TaskIndex consumer, int64_t bytes) { add_sandbox_bytes(state, job, consumer, -bytes); });
  for (const ObjectIndex output : job.get_outputs(task)) {
    const ObjectRow& row = outputs[output - job.graph->get_first_output(task)];
    for (const TaskIndex consumer : job.graph->get_consumers(output)) {
      const int64_t added_bytes = get_booked_sandbox_bytes(job, consumer, row) -
                                  get_booked_sandbox_bytes(job, consumer, job.get_object_row(output));
      add_sandbox_bytes(state, job, consumer, added_bytes);
    }
  }
}

void learn_sizes(State& state, Job& job, TaskIndex task, std::span<const uint64_t> output_sizes, uint64_t peak_bytes) {
  constexpr double kTolerance = 0.1;
  add_sample(job, task, output_sizes, peak_bytes);
  const SizeSamples& samples = get_samples(job, task);
  if (samples.sample_count < samples.task_count && has_mean_changed(samples, kTolerance)) {
    state.admission.outdated_profiles.insert(job.get_id());
  }
}

void revise_order(State& state, Job& job) {
  DiskBooking& booking = job.booking;
  if (!booking.has_unhinted_task || booking.is_revising_order || !std::exchange(booking.has_new_class_size, false)) {
    return;
  }
  booking.is_revising_order = true;
  std::vector<double> class_bytes;
  for (const SizeSamples& samples : booking.classes) {
    class_bytes.push_back(std::reduce(samples.output_bytes.begin(), samples.output_bytes.end()) /
                          std::max(samples.sample_count, 1U));
  }
  const auto result = std::make_shared<std::optional<JobPlan>>();
  const auto apply_result = [&state, result, id = job.get_id()] {
    Job* live_job = state.find_live_job(id);
    if (live_job == nullptr) return;
    live_job->booking.is_revising_order = false;
    if (*result) replace_plan(state, *live_job, std::move(**result));
  };
  state.outbox.get_effects().background_work.push_back(
      {[=, graph = job.graph, plan = job.plan] { *result = revise_job_plan(*graph, *plan, class_bytes); },
       apply_result});
}

bool is_booking_consistent(const Job& job) {
  Job expected = {.journaled = {.tasks = job.journaled.tasks,
                                .objects = job.journaled.objects,
                                .store_urls = job.journaled.store_urls},
                  .graph = job.graph,
                  .plan = job.plan,
                  .tasks = job.tasks,
                  .objects = job.objects,
                  .totals = job.totals,
                  .booking = job.booking};
  const auto summarize = [&] {
    DiskBooking& booking = expected.booking;
    return std::tuple(booking.held_bytes, booking.second_copy_bytes, booking.future_bytes, booking.estimated_bytes,
                      booking.in_order_bytes, booking.front_rank, booking.profile.get_peak(2 * job.tasks.size()));
  };
  const auto summary = summarize();
  for (ObjectIndex object = 0; object < job.objects.size(); ++object) {
    expected.objects[object].booking = get_due_booking(job, object);
  }
  expected.booking.front_rank = 0;
  build_profile(expected);
  move_front(expected, kNone);
  return summary == summarize();
}

void rebuild_profiles(State& state) {
  // A rebuild takes about a twentieth of this.
  constexpr double kPausePerRowUs = 0.3;
  absl::erase_if(state.admission.outdated_profiles, [&](JobId id) {
    Job* job = state.find_live_job(id);
    if (job == nullptr) return true;
    DiskBooking& booking = job->booking;
    if (state.now < booking.next_rebuild_at || booking.first_outdated_task != kNone) return false;
    const auto row_count = static_cast<double>(job->tasks.size() + job->objects.size());
    booking.next_rebuild_at = state.now + static_cast<TimeUs>(kPausePerRowUs * row_count);
    if (std::exchange(booking.copy_count, state.admission.copy_count) != state.admission.copy_count) {
      book_job(state, *job, -1);
      build_profile(*job);
      book_job(state, *job, 1);
    }
    update_booked_sizes(*job);
    booking.first_outdated_task = 0;
    state.admission.rebuilding_profiles.insert(id);
    return true;
  });
  absl::erase_if(state.admission.rebuilding_profiles, [&](JobId id) {
    Job* job = state.find_live_job(id);
    if (job == nullptr) return true;
    book_job(state, *job, -1);
    rebook_tasks(*job, get_scan_row_count(state.options));
    book_job(state, *job, 1);
    return job->booking.first_outdated_task == kNone;
  });
}

}  // namespace handoff
