// The stored format of a graph: a header, each array of GraphData as a 64-bit element count followed by its elements,
// and the XXH3-128 of all preceding bytes. Integers are little-endian.
#include "job/graph_data.h"

#include <algorithm>
#include <bit>
#include <type_traits>

#include "base/checksum.h"
#include "job/job_error.h"
#include "job/job_graph.h"
#include "job/job_limits.h"
#include "job/names.h"

namespace handoff {
namespace {

static_assert(std::endian::native == std::endian::little);

struct Header {
  char magic[8] = {'H', 'O', 'F', 'G', 'R', 'A', 'P', 'H'};
  uint32_t version = 1;
  JobRecord job;
};

template <typename Data, typename Function>
void for_each_array(Data& data, const Function& function) {
  function(data.string_offsets);
  function(data.string_bytes);
  function(data.arrays);
  function(data.templates);
  function(data.tasks);
  function(data.values);
  function(data.output_offsets);
  function(data.outputs);
  function(data.input_offsets);
  function(data.input_objects);
  function(data.input_masks);
  function(data.uploads);
  function(data.expected_digests);
}

template <typename Element>
void append_elements(const Element* elements, size_t count, std::string* bytes) {
  static_assert(std::has_unique_object_representations_v<Element>, "a stored record must have no padding");
  bytes->append(reinterpret_cast<const char*>(elements), count * sizeof(Element));
}

void require_valid(bool condition, const char* description) {
  if (!condition) [[unlikely]]
    reject_job("job graph has invalid {}", description);
}

template <typename Element>
void take_elements(std::string_view* bytes, Element* elements, size_t count) {
  require_valid(count <= bytes->size() / sizeof(Element), "length");
  bytes->remove_prefix(bytes->copy(reinterpret_cast<char*>(elements), count * sizeof(Element)));
}

class GraphValidator {
 public:
  explicit GraphValidator(const GraphData& data) : data_(data) {}

  void validate_graph() {
    require_valid(are_valid_offsets(data_.string_offsets, data_.string_bytes.size()), "string offsets");
    require_valid(are_valid_offsets(data_.output_offsets, data_.outputs.size()), "output offsets");
    require_valid(are_valid_offsets(data_.input_offsets, data_.input_objects.size()) &&
                      data_.input_offsets.size() == data_.tasks.size() + 1 &&
                      data_.input_masks.size() == data_.input_objects.size(),
                  "input offsets");
    require_valid(!data_.tasks.empty() && data_.tasks.size() <= kMaxTaskCount, "task count");
    require_valid(data_.expected_digests.empty() || data_.expected_digests.size() == data_.tasks.size(),
                  "digest count");
    require_valid(data_.input_objects.size() <= kMaxInputCount, "input count");
    require_valid(!find_text_problem(get_string(data_.job.name)), "job name");
    for (const ArrayRecord& array : data_.arrays)
      require_valid(!find_path_problem(get_string(array.name)), "array name");
    for (const OutputRecord& output : data_.outputs) {
      require_valid(!find_path_problem(get_string(output.name)), "output name");
      require_valid(!find_text_problem(get_string(output.label)), "output label");
    }
    for (const TaskTemplate& task_template : data_.templates) validate_template(task_template);
    is_valid_component_.resize(data_.string_offsets.size());
    for (TaskIndex task = 0; task < data_.tasks.size(); ++task) validate_task(task);
    require_valid(object_count_ <= kMaxObjectCount, "object count");
    require_valid(std::ranges::all_of(data_.input_objects, [&](ObjectIndex object) { return object < object_count_; }),
                  "input object");
    uint64_t next_object = 0;
    for (const UploadRecord& upload : data_.uploads) {
      require_valid(upload.object >= next_object && upload.object < object_count_, "upload object");
      next_object = upload.object + 1;
    }
  }

 private:
  template <typename Offset>
  static bool are_valid_offsets(const std::vector<Offset>& offsets, size_t element_count) {
    return !offsets.empty() && offsets.front() == 0 && offsets.back() == element_count &&
           std::ranges::is_sorted(offsets);
  }

  std::string_view get_string(StringId id) const {
    require_valid(id < data_.string_offsets.size() - 1, "string id");
    return data_.get_string(id);
  }

  std::string_view get_list(StringId id) const {
    const std::string_view list = get_string(id);
    require_valid(list.empty() || list.back() == '\0', "string list");
    return list;
  }

  void validate_template(const TaskTemplate& task_template) {
    require_valid(!find_path_problem(get_string(task_template.name)), "task name");
    require_valid(task_template.kind <= TemplateKind::kSkipped, "task kind");
    require_valid(!get_list(task_template.arguments).empty() || task_template.kind == TemplateKind::kFile, "command");
    get_list(task_template.environment);
    value_counts_.push_back(std::ranges::count(get_list(task_template.variable_names), '\0'));
    require_valid(task_template.axis_count <= std::min(kMaxAxesPerArray, value_counts_.back()), "axis count");
    require_valid(task_template.array < data_.arrays.size(), "array index");
    require_valid(task_template.cpus > 0, "cpus");
    require_valid(task_template.rerun <= static_cast<uint8_t>(RerunMode::kNever), "rerun mode");
  }

  void validate_task(TaskIndex task) {
    const TaskRecord& record = data_.tasks[task];
    require_valid(record.template_index < data_.templates.size(), "template index");
    require_valid(record.output_list < data_.output_offsets.size() - 1, "output list");
    const TaskTemplate& task_template = data_.get_template(task);
    const uint64_t value_count = value_counts_[record.template_index];
    require_valid(record.first_value == value_end_ && value_end_ + value_count <= data_.values.size(), "value offset");
    value_end_ += value_count;
    for (const StringId value : std::span(data_.values).subspan(record.first_value, value_count)) {
      if (value != kNoValue) get_string(value);
    }
    for (const StringId value : data_.get_axis_values(task)) {
      require_valid(value != kNoValue && (is_valid_component_[value] || !find_component_problem(get_string(value))),
                    "axis value");
      is_valid_component_[value] = true;
    }
    const auto outputs = data_.get_outputs(task);
    const size_t input_count = data_.input_offsets[task + 1] - data_.input_offsets[task];
    object_count_ += outputs.size();
    require_valid(input_count <= kMaxInputsPerTask && outputs.size() <= kMaxOutputsPerTask, "task size");
    require_valid(!task_template.keep_logs || outputs.size() >= 2, "log outputs");
    require_valid(task_template.kind != TemplateKind::kFile || outputs.size() == 1, "file outputs");
    require_valid(task_template.kind == TemplateKind::kCommand || input_count == 0, "upload inputs");
  }

  const GraphData& data_;
  std::vector<uint64_t> value_counts_;  // By template.
  std::vector<bool> is_valid_component_;
  uint64_t value_end_ = 0;
  uint64_t object_count_ = 0;
};

}  // namespace

std::string encode_graph(const GraphData& data) {
  size_t size_bytes = sizeof(Header) + sizeof(Checksum);
  for_each_array(data, [&](const auto& array) { size_bytes += sizeof(uint64_t) + array.size() * sizeof(array[0]); });
  std::string bytes;
  bytes.reserve(size_bytes);
  const Header header{.job = data.job};
  append_elements(&header, 1, &bytes);
  for_each_array(data, [&](const auto& array) {
    const uint64_t count = array.size();
    append_elements(&count, 1, &bytes);
    append_elements(array.data(), count, &bytes);
  });
  const Checksum checksum = hash_bytes(bytes);
  append_elements(&checksum, 1, &bytes);
  return bytes;
}

absl::StatusOr<GraphData> decode_graph(std::string_view bytes) {
  return convert_errors([&] {
    std::string_view remaining = bytes;
    Header header;
    take_elements(&remaining, &header, 1);
    require_valid(std::ranges::equal(header.magic, Header().magic), "magic number");
    if (header.version != Header().version) {
      reject_job("job graph has format version {}, but this program reads version {}", header.version,
                 Header().version);
    }
    GraphData data{.job = header.job};
    for_each_array(data, [&](auto& array) {
      uint64_t count = 0;
      take_elements(&remaining, &count, 1);
      require_valid(count <= remaining.size() / sizeof(array[0]), "length");
      array.resize(count);
      take_elements(&remaining, array.data(), count);
    });
    Checksum checksum;
    take_elements(&remaining, &checksum, 1);
    require_valid(remaining.empty() && checksum == hash_bytes(bytes.substr(0, bytes.size() - sizeof(Checksum))),
                  "checksum");
    GraphValidator(data).validate_graph();
    return data;
  });
}

}  // namespace handoff
