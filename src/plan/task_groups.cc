#include "plan/task_groups.h"

#include <algorithm>

namespace handoff {
namespace {

// A task is an outlier if its degree is at least min_degree and at least peer_factor * peer_count^2. Its peers are the
// tasks of its depth with two thirds of its degree or more, itself included.
struct OutlierRule {
  uint32_t min_degree;
  uint32_t peer_factor;
};

constexpr OutlierRule kHotObjectRule = {.min_degree = 12, .peer_factor = 4};
constexpr OutlierRule kWideBarrierRule = {.min_degree = 128, .peer_factor = 128};

// N tasks of one depth that join components are barriers if the components, without the largest one, have
// kSeparatedTasksPerBarrier * N^2 tasks, and if their mean size is at least kMinSeparatedComponentSize.
constexpr uint64_t kSeparatedTasksPerBarrier = 32;
constexpr uint64_t kMinSeparatedComponentSize = 16;

// Returns the lowest degree that makes one of `tasks` an outlier, or kNoIndex. Every higher degree counts as one too.
template <typename GetDegree>
uint32_t find_outlier_degree(std::span<const TaskIndex> tasks, OutlierRule rule, GetDegree get_degree) {
  std::vector<uint64_t> degrees;
  for (TaskIndex task : tasks) {
    const uint64_t degree = get_degree(task);
    if (3 * degree >= 2 * rule.min_degree) degrees.push_back(degree);
  }
  std::ranges::sort(degrees, std::greater());
  uint32_t outlier_degree = kNoIndex;
  uint64_t peer_count = 0;
  for (uint64_t degree : degrees) {
    while (peer_count < degrees.size() && 3 * degrees[peer_count] >= 2 * degree) ++peer_count;
    if (degree < rule.min_degree || degree < rule.peer_factor * peer_count * peer_count) break;
    outlier_degree = degree;
  }
  return outlier_degree;
}

class DisjointSets {
 public:
  explicit DisjointSets(uint32_t element_count) : parents_(element_count), sizes_(element_count, 1) {
    std::iota(parents_.begin(), parents_.end(), 0);
  }

  uint32_t find_root(uint32_t element) {
    while (parents_[element] != element) element = parents_[element] = parents_[parents_[element]];
    return element;
  }

  void merge_sets(uint32_t first, uint32_t second) {
    first = find_root(first);
    second = find_root(second);
    if (first == second) return;
    if (sizes_[first] < sizes_[second]) std::swap(first, second);
    parents_[second] = first;
    sizes_[first] += sizes_[second];
  }

  uint32_t get_size(uint32_t root) const { return sizes_[root]; }

 private:
  std::vector<uint32_t> parents_;
  std::vector<uint32_t> sizes_;
};

// Adds the tasks to connected components one depth at a time, and omits those that turn out to be barriers.
class GroupFinder {
 public:
  GroupFinder(const JobGraph& graph, const DependencyGraph& dependencies)
      : graph_(graph),
        dependencies_(dependencies),
        components_(graph.get_task_count()),
        local_indexes_(graph.get_task_count(), kNoIndex) {
    groups_.is_hot_object.resize(graph.get_object_count());
    groups_.task_roles.resize(graph.get_task_count());
  }

  TaskGroups find_groups() && {
    for (uint32_t depth = 0; depth < dependencies_.levels.size(); ++depth) {
      const std::span<const TaskIndex> level = dependencies_.levels[depth];
      mark_broadcasters(level);
      mark_wide_barriers(level);
      connect_level(level);
    }
    const uint32_t task_count = graph_.get_task_count();
    for (TaskIndex task = 0; task < task_count; ++task) groups_.task_groups.push_back(components_.find_root(task));
    groups_.group_count = compact_labels(groups_.task_groups, task_count);
    return std::move(groups_);
  }

 private:
  // The components that the tasks of one depth would merge into one.
  struct Junction {
    uint64_t joining_task_count = 0;
    uint64_t component_count = 0;
    uint64_t total_size = 0;
    uint64_t largest_size = 0;

    bool has_barriers() const {
      const uint64_t separated_size = total_size - largest_size;
      return separated_size >= kSeparatedTasksPerBarrier * joining_task_count * joining_task_count &&
             separated_size >= kMinSeparatedComponentSize * (component_count - 1);
    }
  };

  void mark_broadcasters(std::span<const TaskIndex> level) {
    const uint32_t hot_degree = find_outlier_degree(level, kHotObjectRule, [&](TaskIndex task) {
      size_t degree = 0;
      for (ObjectIndex object : graph_.get_outputs(task))
        degree = std::max(degree, graph_.get_consumers(object).size());
      return degree;
    });
    for (TaskIndex task : level) {
      if (graph_.get_settings(task).is_upload) groups_.task_roles[task] = TaskRole::kBroadcaster;
      if (dependencies_.consumers[task].size() < hot_degree) continue;
      for (ObjectIndex object : graph_.get_outputs(task)) {
        if (graph_.get_consumers(object).size() < hot_degree) continue;
        groups_.is_hot_object[object] = true;
        groups_.task_roles[task] = TaskRole::kBroadcaster;
      }
    }
  }

  // A wide scatter or gather crosses workers in any placement, whatever the size of the components that it joins.
  void mark_wide_barriers(std::span<const TaskIndex> level) {
    const auto get_degree = [&](TaskIndex task) {
      return std::max(dependencies_.producers[task].size(),
                      is_ordinary(task) ? dependencies_.consumers[task].size() : 0);
    };
    const uint32_t barrier_degree = find_outlier_degree(level, kWideBarrierRule, get_degree);
    for (TaskIndex task : level) {
      if (get_degree(task) >= barrier_degree) groups_.task_roles[task] = TaskRole::kBarrier;
    }
  }

  void connect_level(std::span<const TaskIndex> level) {
    std::vector<TaskIndex> roots;
    const IndexLists adjacent = find_adjacent_components(level, &roots);
    DisjointSets junction_sets(roots.size());
    for (uint32_t index = 0; index < level.size(); ++index) {
      for (uint32_t component : adjacent[index]) junction_sets.merge_sets(adjacent[index][0], component);
    }
    std::vector<Junction> junctions(roots.size());
    for (uint32_t component = 0; component < roots.size(); ++component) {
      Junction& junction = junctions[junction_sets.find_root(component)];
      const uint64_t size = components_.get_size(roots[component]);
      ++junction.component_count;
      junction.total_size += size;
      junction.largest_size = std::max(junction.largest_size, size);
    }
    const auto get_junction = [&](uint32_t index) -> Junction& {
      return junctions[junction_sets.find_root(adjacent[index][0])];
    };
    for (uint32_t index = 0; index < level.size(); ++index) {
      if (adjacent[index].size() > 1) ++get_junction(index).joining_task_count;
    }
    for (uint32_t index = 0; index < level.size(); ++index) {
      if (adjacent[index].size() > 1 && get_junction(index).has_barriers()) {
        groups_.task_roles[level[index]] = TaskRole::kBarrier;
        continue;
      }
      for (uint32_t component : adjacent[index]) components_.merge_sets(level[index], roots[component]);
    }
  }

  // Returns the distinct components of the producers of each task of `level`, as indexes into `roots`.
  IndexLists find_adjacent_components(std::span<const TaskIndex> level, std::vector<TaskIndex>* roots) {
    IndexLists adjacent;
    std::vector<TaskIndex> last_consumers;
    for (TaskIndex task : level) {
      for (TaskIndex producer : dependencies_.producers[task]) {
        if (!is_ordinary(producer) || groups_.task_roles[task] == TaskRole::kBarrier) continue;
        const TaskIndex root = components_.find_root(producer);
        uint32_t& component = local_indexes_[root];
        if (component == kNoIndex) {
          component = roots->size();
          roots->push_back(root);
          last_consumers.push_back(kNoIndex);
        }
        if (std::exchange(last_consumers[component], task) != task) adjacent.values.push_back(component);
      }
      adjacent.finish_list();
    }
    for (TaskIndex root : *roots) local_indexes_[root] = kNoIndex;
    return adjacent;
  }

  bool is_ordinary(TaskIndex task) const { return groups_.task_roles[task] == TaskRole::kOrdinary; }

  const JobGraph& graph_;
  const DependencyGraph& dependencies_;
  DisjointSets components_;
  std::vector<uint32_t> local_indexes_;  // By root; kNoIndex outside find_adjacent_components.
  TaskGroups groups_;
};

}  // namespace

TaskGroups find_task_groups(const JobGraph& graph, const DependencyGraph& dependencies) {
  return GroupFinder(graph, dependencies).find_groups();
}

}  // namespace handoff
