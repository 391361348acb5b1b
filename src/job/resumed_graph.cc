#include "job/resumed_graph.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/check.h"

namespace handoff {

absl::StatusOr<std::shared_ptr<const JobGraph>> make_resumed_graph(
    const JobGraph& graph, const std::vector<bool>& is_skipped,
    const std::map<ObjectIndex, ObjectContent>& supplied_contents, std::vector<uint64_t> expected_digests) {
  HANDOFF_CHECK(is_skipped.size() == graph.get_task_count(), "is_skipped has {} elements for {} tasks",
                is_skipped.size(), graph.get_task_count());
  const GraphData& original = graph.get_data();
  const auto is_replaced = [&](TaskIndex task) { return is_skipped[task] && !graph.get_settings(task).is_upload; };
  GraphData data = original;
  data.expected_digests = std::move(expected_digests);
  data.input_offsets = {0};
  data.input_objects.clear();
  data.input_masks.clear();
  data.is_input_optional.clear();
  absl::flat_hash_map<uint32_t, uint32_t> skipped_templates;
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    if (is_replaced(task)) {
      uint32_t& template_index = data.tasks[task].template_index;
      const auto [entry, is_new] = skipped_templates.try_emplace(template_index, data.templates.size());
      if (is_new) data.templates.emplace_back(original.templates[template_index]).kind = TemplateKind::kSkipped;
      template_index = entry->second;
    } else {
      const auto copy_row = [&](const auto& source, auto* target) {
        const auto row = get_row(original.input_offsets, source, task);
        target->insert(target->end(), row.begin(), row.end());
      };
      copy_row(original.input_objects, &data.input_objects);
      copy_row(original.input_masks, &data.input_masks);
      if (!original.is_input_optional.empty()) copy_row(original.is_input_optional, &data.is_input_optional);
    }
    data.input_offsets.push_back(data.input_objects.size());
  }
  for (const auto& [object, content] : supplied_contents) {
    if (is_replaced(graph.get_producer(object))) {
      data.uploads.push_back(
          {content.size_bytes, content.checksum, object, content.is_directory, content.modified_at_ns});
    }
  }
  std::ranges::sort(data.uploads, {}, &UploadRecord::object);
  return JobGraph::create(std::move(data));
}

}  // namespace handoff
