#include "scheduler/policy/serial_split.h"

namespace handoff::policy {

SerialSplit split_serially(const JobPlan& plan, std::span<const TaskIndex> tasks, uint32_t part_count) {
  absl::flat_hash_map<uint32_t, std::pair<uint32_t, uint32_t>> depths;  // The task count, and the next index.
  uint32_t width = 0;
  for (const TaskIndex task : tasks) width = std::max(width, ++depths[plan.task_depths[task]].first);
  SerialSplit split = {std::min(part_count, width)};
  for (const TaskIndex task : tasks) {
    auto& [count, index] = depths[plan.task_depths[task]];
    split.parts.push_back(static_cast<uint32_t>((index++ + 0.5) * split.part_count / count));
  }
  return split;
}

double estimate_part_seconds(PolicyState& state, const JobState& job, std::span<const TaskIndex> tasks,
                             uint32_t part_count, const WorkerEntry& worker) {
  constexpr size_t kMaxSampleCount = 64;  // Of the tasks, and of each one's inputs.
  constexpr double kExposedShare = 0.7;   // Of the transfer time. The rest passes while producers run.
  const SerialSplit split = split_serially(*job.job.plan, tasks, part_count);
  const auto get_rank = [&](TaskIndex task) { return job.job.get_rank(task); };
  Load load;
  for (const TaskIndex task : tasks) load.slot_seconds += double{job.tasks[task].open_seconds} / split.part_count;
  const size_t sample_count = split.part_count == 1 ? 0 : std::min(tasks.size(), kMaxSampleCount);
  for (size_t sample = 0; sample < sample_count; ++sample) {
    const size_t index = sample_count == tasks.size() ? sample : mix_bits(sample) % tasks.size();
    const std::span<const ObjectIndex> inputs = job.job.get_inputs(tasks[index]);
    const size_t step = 1 + inputs.size() / kMaxSampleCount;
    const double weight =
        static_cast<double>(step * tasks.size()) / static_cast<double>(sample_count * split.part_count);
    state.commands.count_lookups(inputs.size() / step);
    for (size_t position = 0; position < inputs.size(); position += step) {
      const ObjectIndex input = inputs[position];
      const TaskIndex producer = job.job.graph->get_producer(input);
      const auto entry = std::ranges::lower_bound(tasks, get_rank(producer), {}, get_rank);
      if (entry == tasks.end() || *entry != producer || split.parts[entry - tasks.begin()] == split.parts[index])
        continue;
      load.incoming_bytes +=
          weight * job.model.estimate_size(input) *
          std::min(1.0, 1.0 * split.part_count / std::max(job.job.objects[input].reference_count, 1U));
    }
  }
  load.outgoing_bytes = load.incoming_bytes;
  // With few parts, the bytes come from few peers.
  load.start_seconds = kExposedShare * load.incoming_bytes /
                       std::min(state.cluster.get_typical_link_rate(),
                                std::max(split.part_count - 1, 1U) * state.cluster.get_pair_rate());
  return state.cluster.estimate_finish_seconds(worker, load);
}

}  // namespace handoff::policy
