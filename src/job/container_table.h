// The images that the key `container` names in a job.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "job/graph_data.h"

namespace handoff {

// Methods throw JobError. Not thread-safe.
class ContainerTable {
 public:
  // Paths are relative to the directory of `job_path`.
  explicit ContainerTable(std::string job_path) : job_path_(std::move(job_path)) {}

  // `text` is the value of the key: absent, empty for `false`, or an image as the job spells it. Stores the location
  // and the present version of a new image in `data`. Returns a provisional value for TaskTemplate::container.
  uint32_t add_image(const std::optional<std::string>& text, GraphData* data);
  void set_default(const std::optional<std::string>& text, GraphData* data) { default_number_ = add_image(text, data); }

  // Replaces the provisional values. To be called after the last template.
  void apply_default(GraphData* data) const;

 private:
  const std::string job_path_;
  std::map<std::string, uint32_t> numbers_;  // By text.
  uint32_t default_number_ = 0;
};

}  // namespace handoff
