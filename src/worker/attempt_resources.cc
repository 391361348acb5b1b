// The part of AttemptTable that allocates CPUs, memory and disk, and enforces the limits of running attempts.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/units.h"
#include "protocol/imports.h"
#include "worker/attempt_table.h"

namespace handoff::worker {
namespace {

// An attempt counts as growing for this long after a measurement has shown growth.
constexpr TimeUs kGrowthMemoryUs = 2 * kSecond;

}  // namespace

std::optional<ObjectId> AttemptTable::find_input(const Attempt& attempt, int index) const {
  const pb::Assign& assign = *attempt.assign;
  return replicas_.find_input(attempt.id.job, assign.input_objects(index), from_proto(assign.input_contents(index)));
}

bool AttemptTable::has_local_inputs(Attempt& attempt) const {
  // The search is cyclic, because an input that was local at an earlier call may have been removed since.
  const int input_count = attempt.assign->input_objects_size();
  for (int step = 0; step < input_count; ++step) {
    if (!find_input(attempt, attempt.missing_input_index)) return false;
    attempt.missing_input_index = (attempt.missing_input_index + 1) % input_count;
  }
  return true;
}

bool AttemptTable::has_resources(const Attempt& attempt, const ResourceCounts& used_counts) const {
  const auto get_count = [](const ResourceCounts& counts, const std::string& name) -> uint64_t {
    return counts.contains(name) ? counts.at(name) : 0;
  };
  return std::ranges::all_of(attempt.assign->spec().resources(), [&](const pb::ResourceCount& request) {
    return get_count(used_counts, request.name()) + request.count() <=
           get_count(context_.config.resource_counts, request.name());
  });
}

void AttemptTable::admit_attempt(Attempt& attempt) {
  if (context_.has_disk_space(attempt.reserved_bytes)) return prepare_attempt(attempt);
  if (!context_.may_gain_disk_space()) finish_attempt(attempt, pb::OUTCOME_NOT_STARTED, "");
}

std::map<AttemptTable::QueueKey, AttemptTable::Attempt*>::iterator AttemptTable::start_imports() {
  auto entry = queue_.begin();
  if (entry == queue_.end() || !entry->second->is_import()) return entry;
  uint32_t active_count = std::ranges::count_if(running_, [](const auto& other) { return other.second->is_import(); });
  while (entry != queue_.end() && entry->second->is_import()) {
    Attempt& attempt = *(entry++)->second;
    if (active_count++ >= kMaxRunningImportCount || context_.is_removing_directory(attempt.id.job)) continue;
    if (attempt.phase == Phase::kQueued) admit_attempt(attempt);
    if (attempt.phase == Phase::kPrepared) start_attempt(attempt);
  }
  return entry;
}

void AttemptTable::start_attempts() {
  const Config& config = context_.config;
  uint32_t free_cpus = config.cpus - used_cpus_;
  uint64_t free_memory_bytes = config.memory_bytes - used_memory_bytes_;
  // Each CPU has one attempt prepared behind its running one, as far as their verified inputs can stay in memory.
  int64_t cpus_to_prepare = int64_t{free_cpus} + config.cpus;
  uint64_t waiting_input_bytes = 0;
  ResourceCounts claimed_counts = used_resource_counts_;
  bool is_blocked = false;
  bool waits_for_disk = false;
  int32_t priority = 0;
  uint32_t preparing_cpus = 0;  // Of attempts with `priority` that let their equals go ahead.
  for (auto entry = start_imports(); entry != queue_.end() && cpus_to_prepare > 0;) {
    Attempt& attempt = *(entry++)->second;
    if (std::exchange(priority, attempt.assign->priority()) != attempt.assign->priority()) {
      free_cpus -= std::min(free_cpus, std::exchange(preparing_cpus, 0));
    }
    if (attempt.phase == Phase::kQueued && (context_.is_removing_directory(attempt.id.job) ||
                                            !has_local_inputs(attempt) || waits_for_exclusive_input(attempt))) {
      continue;
    }
    // An attempt that waits for units holds up only the later attempts that request the same resource.
    const bool has_units = has_resources(attempt, claimed_counts);
    for (const auto& resource : attempt.assign->spec().resources()) claimed_counts[resource.name()] += resource.count();
    if (!has_units) continue;
    if (cpus_to_prepare <= config.cpus) waiting_input_bytes += attempt.input_bytes;
    if (attempt.phase == Phase::kQueued) {
      if (waiting_input_bytes > config.memory_bytes / 4) break;
      if (waits_for_disk) continue;
      admit_attempt(attempt);
      waits_for_disk = attempt.phase == Phase::kQueued;
      if (attempt.phase != Phase::kPreparing) continue;
    }
    if (attempt.phase == Phase::kPrepared && !secure_hinted_space(attempt)) {
      waits_for_disk = true;
      continue;
    }
    cpus_to_prepare -= attempt.cpus;
    is_blocked = is_blocked || attempt.cpus > free_cpus || attempt.memory_bytes > free_memory_bytes;
    if (is_blocked) continue;
    // An attempt that any free slot can run does not starve, so while it is being prepared, it holds a slot only
    // against lower priorities.
    if (attempt.phase == Phase::kPreparing && attempt.cpus == 1 && attempt.memory_bytes == 0) {
      ++preparing_cpus;
      continue;
    }
    free_cpus -= attempt.cpus;
    free_memory_bytes -= attempt.memory_bytes;
    if (attempt.phase == Phase::kPrepared) start_attempt(attempt);
  }
}

TimeUs AttemptTable::get_remaining_time(const Attempt& attempt) const {
  constexpr uint64_t kMaxTimeoutMs = kNever / 2 / kMillisecond;
  const uint64_t timeout_ms = attempt.assign->spec().timeout_ms();
  if (timeout_ms == 0 || timeout_ms > kMaxTimeoutMs || attempt.kill_outcome != pb::OUTCOME_UNSPECIFIED) return kNever;
  return static_cast<TimeUs>(timeout_ms) * kMillisecond - (context_.leased_time_us - attempt.started_at_us);
}

void AttemptTable::enforce_timeouts() {
  for (const auto& [sandbox, attempt] : running_) {
    if (get_remaining_time(*attempt) > 0) continue;
    kill_attempt(*attempt, pb::OUTCOME_TIMEOUT,
                 fmt::format("the attempt exceeded timeout={} ms", attempt->assign->spec().timeout_ms()));
  }
}

TimeUs AttemptTable::get_next_deadline() const {
  TimeUs remaining_us = kNever;
  for (const auto& [sandbox, attempt] : running_) remaining_us = std::min(remaining_us, get_remaining_time(*attempt));
  return remaining_us == kNever ? kNever : context_.now_us + remaining_us;
}

void AttemptTable::update_disk_usage(Attempt& attempt) {
  const uint64_t written_bytes = attempt.sandbox_bytes + attempt.output_bytes;
  if (attempt.phase != Phase::kFinished) {
    attempt.report.set_peak_disk_bytes(std::max(attempt.report.peak_disk_bytes(), written_bytes));
  }
  const bool is_ending = attempt.phase == Phase::kFinished || attempt.kill_outcome != pb::OUTCOME_UNSPECIFIED;
  const uint64_t stored_bytes = attempt.sandbox_bytes + attempt.deleted_input_bytes + attempt.private_copy_bytes;
  // Until the sandbox is gone, it may hold bytes that were never measured.
  const uint64_t reserved_bytes = attempt.has_sandbox ? subtract_saturating(attempt.reserved_bytes, written_bytes) : 0;
  const DiskUsage usage{.stored_bytes = stored_bytes,
                        .releasing_bytes = is_ending ? stored_bytes : 0,
                        .reserved_bytes = reserved_bytes,
                        .hinted_bytes = !is_ending && attempt.assign->has_disk_hint() ? reserved_bytes : 0,
                        .overrun_bytes = is_ending ? 0 : subtract_saturating(written_bytes, attempt.reserved_bytes)};
  const DiskUsage previous_usage = std::exchange(attempt.charged_usage, usage);
  context_.disk.stored_bytes += usage.stored_bytes - previous_usage.stored_bytes;
  context_.disk.releasing_bytes += usage.releasing_bytes - previous_usage.releasing_bytes;
  context_.disk.reserved_bytes += usage.reserved_bytes - previous_usage.reserved_bytes;
  context_.disk.hinted_bytes += usage.hinted_bytes - previous_usage.hinted_bytes;
  context_.disk.overrun_bytes += usage.overrun_bytes - previous_usage.overrun_bytes;
}

void AttemptTable::handle_event(const UsageMeasured& event) {
  Attempt* attempt = find_attempt(event.sandbox);
  if (attempt == nullptr || attempt->phase == Phase::kFinished) return;
  const uint64_t sandbox_bytes = event.disk_bytes + subtract_saturating(event.put_bytes, attempt->output_bytes);
  const uint64_t growth_bytes =
      subtract_saturating(sandbox_bytes, std::exchange(attempt->sandbox_bytes, sandbox_bytes));
  update_disk_usage(*attempt);
  if (attempt->phase != Phase::kRunning || attempt->kill_outcome != pb::OUTCOME_UNSPECIFIED) return;
  if (event.is_killed) return kill_for_disk(*attempt);
  if (growth_bytes == 0) return;
  attempt->grown_at_us = context_.now_us;
  enforce_disk_limit(*attempt, growth_bytes);
}

void AttemptTable::handle_event(const MemoryMeasured& event) {
  Attempt* attempt = find_attempt(event.sandbox);
  if (attempt == nullptr || attempt->phase != Phase::kRunning) return;
  const uint64_t limit_bytes = attempt->assign->spec().memory_bytes();
  if (limit_bytes == 0 || event.memory_bytes <= limit_bytes) return;
  kill_attempt(*attempt, pb::OUTCOME_OUT_OF_MEMORY,
               fmt::format("out of memory: the attempt used {} with memory={}", format_size(event.memory_bytes),
                           format_size(limit_bytes)));
}

void AttemptTable::handle_event(const ReplicasDeleted& event) {
  replicas_.handle_event(event);
  const std::set<ObjectId> deleted_ids(event.ids.begin(), event.ids.end());
  for (const ObjectId& id : event.ids) exclusive_inputs_.erase(id);
  for (auto& [sandbox, attempt] : attempts_) {
    if (!attempt.has_sandbox || attempt.assign->copy_inputs()) continue;
    for (size_t index = 0; index < attempt.inputs.size(); ++index) {
      if (!deleted_ids.contains(attempt.inputs[index]) || attempt.copied_inputs.contains(attempt.inputs[index]))
        continue;
      attempt.deleted_input_bytes += attempt.assign->input_contents(index).size_bytes();
      update_disk_usage(attempt);
    }
  }
}

void AttemptTable::extend_reservation(Attempt& attempt, uint64_t total_bytes) {
  const uint64_t charged_bytes = std::max(attempt.reserved_bytes, attempt.sandbox_bytes + attempt.output_bytes);
  if (context_.has_disk_space(subtract_saturating(total_bytes, charged_bytes))) {
    attempt.reserved_bytes = std::max(attempt.reserved_bytes, total_bytes);
  }
  update_disk_usage(attempt);
  context_.effects.emplace_back(GrantDisk{attempt.sandbox, attempt.reserved_bytes});
}

void AttemptTable::reserve_staged_bytes(Attempt& attempt, uint64_t staged_bytes) {
  const pb::Assign& assign = *attempt.assign;
  uint64_t unreserved_bytes = staged_bytes;
  for (const pb::ObjectContent& content : assign.input_contents()) {
    const bool is_reserved = assign.copy_inputs() || content.is_directory();
    if (is_reserved) unreserved_bytes = subtract_saturating(unreserved_bytes, content.size_bytes());
  }
  if (unreserved_bytes == 0) return;
  const uint64_t total_bytes = assign.reserved_disk_bytes() + unreserved_bytes;
  if (assign.has_disk_hint()) attempt.required_bytes = total_bytes;
  extend_reservation(attempt, total_bytes);
}

bool AttemptTable::secure_hinted_space(Attempt& attempt) {
  if (attempt.reserved_bytes >= attempt.required_bytes) return true;
  if (context_.has_disk_space(attempt.required_bytes - attempt.reserved_bytes)) {
    extend_reservation(attempt, attempt.required_bytes);
    return true;
  }
  if (!running_.empty()) {
    attempt.has_waited_for_disk = true;
    return false;
  }
  // Alone on the worker, it could get no more space later, and its hint may be generous.
  if (!attempt.has_waited_for_disk) return true;
  finish_attempt(attempt, pb::OUTCOME_NOT_STARTED, "");
  return false;
}

void AttemptTable::handle_event(const DiskRequested& event) {
  Attempt& attempt = attempts_.at(event.sandbox);
  if (!event.is_optional) {
    attempt.report.set_peak_disk_bytes(std::max(attempt.report.peak_disk_bytes(), event.total_bytes));
  }
  extend_reservation(attempt, event.total_bytes);
}

bool AttemptTable::has_space_for_copy(const InputCopyRequested& request) const {
  if (context_.disk.reserved_bytes + 2 * request.size_bytes > request.file_system_free_bytes) return false;
  if (request.space_divisor == 1) return context_.has_disk_space(request.size_bytes);
  uint64_t queued_bytes = 0;
  for (const auto& [key, attempt] : queue_) queued_bytes += attempt->has_sandbox ? 0 : attempt->reserved_bytes;
  return context_.has_disk_space(queued_bytes + (request.space_divisor - 1) * input_copy_bytes_ +
                                 request.space_divisor * request.size_bytes);
}

void AttemptTable::handle_event(const InputCopyRequested& event) {
  Attempt& attempt = attempts_.at(event.sandbox);
  const bool is_granted = shared_copies_.contains(event.shared_copy_id) || has_space_for_copy(event);
  context_.effects.emplace_back(GrantDisk{attempt.sandbox, attempt.reserved_bytes, is_granted});
  if (!is_granted) return;
  attempt.copied_inputs.insert(event.input);
  if (event.shared_copy_id == 0) {
    attempt.private_copy_bytes += event.size_bytes;
    input_copy_bytes_ += event.size_bytes;
    return update_disk_usage(attempt);
  }
  attempt.shared_copy_ids.push_back(event.shared_copy_id);
  if (shared_copies_.try_emplace(event.shared_copy_id, SharedCopy{event.size_bytes}).first->second.user_count++ > 0)
    return;
  input_copy_bytes_ += event.size_bytes;
  context_.disk.stored_bytes += event.size_bytes;
}

void AttemptTable::handle_event(const ReplicaAttributesChanged& event) {
  const bool is_exclusive = exclusive_inputs_.contains(event.id);
  for (auto& [sandbox, attempt] : attempts_) {
    // This limits the repetitions to one per task and one per replica.
    if (is_exclusive && attempt.assign->follows_failure()) continue;
    if (std::ranges::count(attempt.inputs, event.id) > 0) attempt.changed_inputs.insert(event.id);
  }
}

bool AttemptTable::waits_for_exclusive_input(const Attempt& attempt) const {
  for (int index = 0; !exclusive_inputs_.empty() && index < attempt.assign->input_objects_size(); ++index) {
    const std::optional<ObjectId> id = find_input(attempt, index);
    if (!id || !exclusive_inputs_.contains(*id)) continue;
    const bool is_in_use = std::ranges::any_of(attempts_, [&](const auto& entry) {
      return entry.second.has_sandbox && std::ranges::count(entry.second.inputs, *id) > 0;
    });
    if (is_in_use && !has_space_for_copy({.size_bytes = attempt.assign->input_contents(index).size_bytes()}))
      return true;
  }
  return false;
}

void AttemptTable::release_input_copies(Attempt& attempt) {
  input_copy_bytes_ -= std::exchange(attempt.private_copy_bytes, 0);
  for (const uint64_t id : std::exchange(attempt.shared_copy_ids, {})) {
    if (--shared_copies_.at(id).user_count > 0) continue;
    const uint64_t size_bytes = shared_copies_.extract(id).mapped().size_bytes;
    input_copy_bytes_ -= size_bytes;
    context_.disk.stored_bytes -= size_bytes;
  }
}

uint64_t AttemptTable::get_own_copy_bytes(const Attempt& attempt) const {
  uint64_t size_bytes = attempt.private_copy_bytes;
  for (const uint64_t id : attempt.shared_copy_ids) {
    if (const SharedCopy& copy = shared_copies_.at(id); copy.user_count == 1) size_bytes += copy.size_bytes;
  }
  return size_bytes;
}

uint64_t AttemptTable::get_disk_threshold(bool is_within_hint, uint64_t growth_bytes) const {
  const uint64_t limit_bytes = context_.config.disk_limit_bytes;
  const uint64_t margin_bytes = compute_growth_margin(growth_bytes, limit_bytes);
  // A hint may be generous, so no work is discarded for it on a disk that is half empty.
  return limit_bytes - std::min(margin_bytes + (is_within_hint ? 0 : context_.disk.hinted_bytes), limit_bytes / 2);
}

void AttemptTable::enforce_disk_limit(Attempt& grown_attempt, uint64_t growth_bytes) {
  const bool is_within_hint = grown_attempt.assign->has_disk_hint() && grown_attempt.charged_usage.overrun_bytes == 0;
  const uint64_t retained_bytes = context_.disk.get_retained_bytes();
  if (retained_bytes <= get_disk_threshold(is_within_hint, growth_bytes)) return;
  // An overrun of an attempt that has exited is discarded after its sync.
  const uint64_t transient_bytes = is_within_hint ? context_.disk.overrun_bytes : 0;
  if (Attempt* victim = find_disk_victim()) return kill_for_disk(*victim);
  if (retained_bytes > context_.config.disk_limit_bytes + transient_bytes) kill_for_disk(grown_attempt);
}

bool AttemptTable::is_growing(const Attempt& attempt) const {
  return attempt.grown_at_us != 0 && context_.now_us - attempt.grown_at_us < kGrowthMemoryUs;
}

AttemptTable::Attempt* AttemptTable::find_disk_victim() const {
  const auto get_rank = [this](const Attempt& attempt) {
    return std::pair(is_growing(attempt), attempt.charged_usage.overrun_bytes);
  };
  Attempt* victim = nullptr;
  for (const auto& [sandbox, attempt] : running_) {
    if (attempt->charged_usage.overrun_bytes == 0) continue;
    if (victim == nullptr || get_rank(*attempt) > get_rank(*victim)) victim = attempt;
  }
  return victim;
}

void AttemptTable::kill_for_disk(Attempt& attempt) {
  kill_attempt(attempt, pb::OUTCOME_DISK_FULL, describe_full_disk(attempt.sandbox_bytes + attempt.output_bytes));
}

void AttemptTable::stop_larger_overruns(uint64_t overrun_bytes, const std::function<bool()>& is_short) {
  while (is_short()) {
    Attempt* victim = find_disk_victim();
    if (victim == nullptr || !is_growing(*victim) || victim->charged_usage.overrun_bytes <= overrun_bytes) return;
    kill_for_disk(*victim);
  }
}

bool AttemptTable::can_keep_outputs(const Attempt& attempt) const {
  const uint64_t retained_bytes =
      subtract_saturating(context_.disk.get_retained_bytes(), attempt.sandbox_bytes + get_own_copy_bytes(attempt));
  if (attempt.output_bytes > attempt.reserved_bytes) return retained_bytes <= get_disk_threshold(false, 0);
  const uint64_t limit_bytes = context_.config.disk_limit_bytes;
  if (attempt.output_bytes == 0 || retained_bytes <= limit_bytes) return true;
  // Attempts that exceed their reservations yield first, and the puts of killed ones go with their acknowledgement.
  uint64_t transient_bytes = context_.disk.overrun_bytes - attempt.charged_usage.overrun_bytes;
  for (const auto& [sandbox, other] : attempts_) {
    if (other.kill_outcome != pb::OUTCOME_UNSPECIFIED && !other.is_forgotten) transient_bytes += other.output_bytes;
  }
  return retained_bytes <= limit_bytes + transient_bytes;
}

std::string AttemptTable::describe_full_disk(uint64_t needed_bytes) const {
  return fmt::format("the attempt needs {} bytes on a worker that stores {} and has reserved {} with disk_limit={}",
                     needed_bytes, context_.disk.stored_bytes, context_.disk.reserved_bytes,
                     context_.config.disk_limit_bytes);
}

}  // namespace handoff::worker
