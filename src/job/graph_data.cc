// The stored format of a graph: a header, each array of GraphData as a 64-bit element count followed by its elements,
// and the XXH3-128 of all preceding bytes. Integers are little-endian.
#include "job/graph_data.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <cstddef>
#include <functional>
#include <type_traits>

#include "base/checksum.h"
#include "base/parallel.h"
#include "base/populate.h"
#include "job/graph_encoding.h"
#include "job/job_error.h"
#include "job/job_graph.h"
#include "job/job_limits.h"
#include "job/names.h"

namespace handoff {
namespace {

static_assert(std::endian::native == std::endian::little);

struct Header {
  char magic[8] = {'H', 'O', 'F', 'G', 'R', 'A', 'P', 'H'};
  uint32_t version = kGraphVersion;
  JobRecord job;
};

template <typename Data, typename Function>
void for_each_array(Data& data, uint32_t version, const Function& function) {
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
  if (version == 1) return;
  function(data.is_input_optional);
  function(data.omits_index);
  function(data.output_time_limits_ns);
  if (version == 2) return;
  function(data.spellings);
  function(data.hold_on_failure_ms);
  function(data.held_job_token);
  function(data.outdated_held_tasks);
  function(data.delivered_results);
  if (version == 3) return;
  function(data.source_paths);
  if (version == 4) return;
  function(data.store_url);
  function(data.results_url);
  function(data.results_epoch);
  function(data.imports);
  function(data.discards_replaced);
  function(data.external_records);
  function(data.external_offsets);
  function(data.external_inputs);
  function(data.external_listings);
  function(data.containers);
  function(data.skip_condition_offsets);
  function(data.skip_conditions);
  if (version == 5) return;
  function(data.expected_environment);
  function(data.variable_choices);
}

// Returns the stored size of an element. An earlier version has a prefix of the fields.
template <typename Element>
size_t get_stored_bytes(uint32_t version) {
  if (std::is_same_v<Element, TaskTemplate> && version == 1) return offsetof(TaskTemplate, retry_memory);
  if (std::is_same_v<Element, TaskTemplate> && version == 2) return offsetof(TaskTemplate, background_timeout_ms);
  if (std::is_same_v<Element, TaskTemplate> && version <= 4) return offsetof(TaskTemplate, container);
  if (std::is_same_v<Element, UploadRecord> && version == 1) return offsetof(UploadRecord, modified_at_ns);
  return sizeof(Element);
}

// Passes the parts of an encoding to a handler, and ends them with their checksum.
class GraphEncoder {
 public:
  GraphEncoder(const GraphData& data, uint32_t version, PartHandler handle_part)
      : version_(version), handle_part_(handle_part) {
    add_value(Header{.version = version, .job = data.job});
  }

  void add_bytes(std::string_view bytes) {
    hasher_.add_bytes(bytes);
    handle_part_(bytes);
  }

  template <typename Value>
  void add_value(const Value& value) {
    add_bytes(view_elements(&value, 1));
  }

  template <typename Array>
  void add_array(const Array& array) {
    using Element = Array::value_type;
    if (get_stored_bytes<Element>(version_) != sizeof(Element)) return add_edited_array(array, [](Element&, size_t) {});
    add_value(uint64_t{array.size()});
    if (!array.empty()) add_bytes(view_elements(array.data(), array.size()));
  }

  // Calls edit_element(copy, index) for each element, and encodes the copy.
  template <typename Array, typename Function>
  void add_edited_array(const Array& array, const Function& edit_element) {
    constexpr size_t kPartBytes = 64 << 10;
    using Element = Array::value_type;
    add_value(uint64_t{array.size()});
    std::string part;
    for (size_t index = 0; index < array.size(); ++index) {
      Element element = array[index];
      edit_element(element, index);
      part.append(view_elements(&element, 1).substr(0, get_stored_bytes<Element>(version_)));
      if (part.size() < kPartBytes && index + 1 < array.size()) continue;
      add_bytes(part);
      part.clear();
    }
  }

  // Returns the checksum of the whole encoding.
  Checksum finish_encoding() {
    add_value(hasher_.get_checksum());
    return hasher_.get_checksum();
  }

 private:
  template <typename Element>
  static std::string_view view_elements(const Element* elements, size_t count) {
    static_assert(std::has_unique_object_representations_v<Element>, "a stored record must have no padding");
    return {reinterpret_cast<const char*>(elements), count * sizeof(Element)};
  }

  const uint32_t version_;
  const PartHandler handle_part_;
  Hasher hasher_;
};

void require_valid(bool condition, const char* description) {
  if (!condition) [[unlikely]]
    reject_job("job graph has invalid {}", description);
}

template <typename Element>
void take_elements(std::string_view* bytes, Element* elements, size_t count) {
  require_valid(count <= bytes->size() / sizeof(Element), "length");
  bytes->remove_prefix(bytes->copy(reinterpret_cast<char*>(elements), count * sizeof(Element)));
}

// Removes an array from `bytes`, and returns the function that fills `array` with its elements.
template <typename Array>
std::function<void()> take_array(std::string_view* bytes, uint32_t version, Array* array) {
  using Element = Array::value_type;
  const size_t element_bytes = get_stored_bytes<Element>(version);
  uint64_t count = 0;
  take_elements(bytes, &count, 1);
  require_valid(count <= bytes->size() / element_bytes, "length");
  return [=, elements = std::exchange(*bytes, bytes->substr(count * element_bytes))]() mutable {
    resize_and_populate(*array, count);
    if (element_bytes == sizeof(Element)) return take_elements(&elements, array->data(), count);
    for (Element& element : *array) take_elements(&elements, reinterpret_cast<char*>(&element), element_bytes);
  };
}

template <typename Number>
Number decode_positive_number(std::string_view text) {
  Number number = 0;
  require_valid(std::from_chars(text.begin(), text.end(), number).ptr == text.end() && number > 0, "number");
  return number;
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
    require_valid(data_.omits_index.empty() || data_.omits_index.size() == data_.tasks.size(), "index flags");
    require_valid(data_.output_time_limits_ns.empty() || data_.output_time_limits_ns.size() == data_.tasks.size(),
                  "time limits");
    require_valid(data_.is_input_optional.empty() || data_.is_input_optional.size() == data_.input_objects.size(),
                  "input flags");
    require_valid(data_.hold_on_failure_ms.empty() || data_.hold_on_failure_ms[0] <= kMaxHoldMs, "hold_on_failure");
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
    for (const SpellingRecord& spelling : data_.spellings) get_string(spelling.key);
    validate_external_inputs();
    validate_skip_conditions();
    for (const ContainerRecord& container : data_.containers) {
      require_valid(!get_string(container.location).empty(), "container");
      get_string(container.version);
    }
    require_valid(data_.source_paths.empty() || data_.source_paths.back() == '\0', "source paths");
    require_valid(data_.results_epoch.size() == (data_.results_url.empty() ? 0 : 1), "results epoch");
    uint64_t next_object = 0;
    for (const UploadRecord& upload : data_.uploads) {
      require_valid(upload.object >= next_object && upload.object < object_count_, "upload object");
      next_object = upload.object + 1;
    }
    uint64_t next_task = 0;
    for (const ImportRecord& import : data_.imports) {
      require_valid(import.task >= next_task && import.task < data_.tasks.size() &&
                        data_.get_template(import.task).kind == TemplateKind::kFile,
                    "import task");
      require_valid(!get_string(import.url).empty() && import.size_bytes <= INT64_MAX / 4, "import source");
      get_string(import.version);
      next_task = import.task + 1;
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

  void validate_external_inputs() const {
    require_valid(
        data_.external_offsets.empty() || (data_.external_offsets.size() == data_.tasks.size() + 1 &&
                                           are_valid_offsets(data_.external_offsets, data_.external_inputs.size())),
        "external offsets");
    for (const uint32_t index : data_.external_inputs)
      require_valid(index < data_.external_records.size(), "external input");
    for (const ExternalRecord& record : data_.external_records) {
      require_valid(!find_path_problem(get_string(record.name)) && record.entry_offset < get_string(record.name).size(),
                    "external name");
      require_valid(!get_string(record.location).empty() && !get_string(record.version).empty(), "external source");
    }
  }

  // Requires that the tasks and their inputs are valid.
  void validate_skip_conditions() const {
    if (data_.skip_condition_offsets.empty()) return;
    require_valid(data_.skip_condition_offsets.size() == data_.tasks.size() + 1 &&
                      are_valid_offsets(data_.skip_condition_offsets, data_.skip_conditions.size()),
                  "skip condition offsets");
    std::vector<bool> is_input(object_count_);
    for (TaskIndex task = 0; task < data_.tasks.size(); ++task) {
      const auto inputs = get_row(data_.input_offsets, data_.input_objects, task);
      for (const ObjectIndex input : inputs) is_input[input] = true;
      ObjectIndex previous = kEndOfCondition;
      for (const ObjectIndex object : data_.get_skip_conditions(task)) {
        require_valid(
            object == kEndOfCondition ? previous != kEndOfCondition : object < object_count_ && is_input[object],
            "skip condition");
        previous = object;
      }
      require_valid(previous == kEndOfCondition, "skip condition");
      for (const ObjectIndex input : inputs) is_input[input] = false;
    }
  }

  void validate_template(const TaskTemplate& task_template) {
    require_valid(!find_path_problem(get_string(task_template.name)), "task name");
    require_valid(task_template.kind <= TemplateKind::kKept, "task kind");
    require_valid(!get_list(task_template.arguments).empty() || task_template.kind == TemplateKind::kFile, "command");
    get_list(task_template.environment);
    get_list(task_template.output_patterns);
    decode_retry_memory(get_list(task_template.retry_memory));
    decode_resources(get_list(task_template.resources));
    value_counts_.push_back(std::ranges::count(get_list(task_template.variable_names), '\0'));
    require_valid(task_template.axis_count <= std::min(kMaxAxesPerArray, value_counts_.back()), "axis count");
    require_valid(task_template.array < data_.arrays.size(), "array index");
    require_valid(task_template.container <= data_.containers.size(), "container index");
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
    require_valid(std::ranges::count(data_.get_axis_labels(task), kNoValue) == 0, "axis label");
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

std::vector<uint64_t> decode_retry_memory(std::string_view list) {
  std::vector<uint64_t> sizes;
  while (!list.empty()) sizes.push_back(decode_positive_number<uint64_t>(take_element(&list)));
  return sizes;
}

std::vector<ResourceCount> decode_resources(std::string_view list) {
  std::vector<ResourceCount> resources;
  while (!list.empty()) {
    const std::vector<std::string_view> parts = split_text(take_element(&list), '=');
    require_valid(parts.size() == 2 && !find_component_problem(parts[0]) &&
                      (resources.empty() || resources.back().name < parts[0]),
                  "resource");
    resources.push_back({std::string(parts[0]), decode_positive_number<uint32_t>(parts[1])});
  }
  return resources;
}

uint64_t count_encoded_bytes(const GraphData& data, uint32_t version) {
  uint64_t size_bytes = sizeof(Header) + sizeof(Checksum);
  for_each_array(data, version, [&]<typename Array>(const Array& array) {
    size_bytes += sizeof(uint64_t) + array.size() * get_stored_bytes<typename Array::value_type>(version);
  });
  return size_bytes;
}

void encode_graph_parts(const GraphData& data, PartHandler handle_part, uint32_t version) {
  GraphEncoder encoder(data, version, handle_part);
  for_each_array(data, version, [&](const auto& array) { encoder.add_array(array); });
  encoder.finish_encoding();
}

std::string encode_graph(const GraphData& data, uint32_t version) {
  std::string bytes;
  bytes.reserve(count_encoded_bytes(data, version));
  encode_graph_parts(
      data, [&](std::string_view part) { bytes.append(part); }, version);
  return bytes;
}

uint64_t hash_definition_encoding(const GraphData& data, size_t string_count) {
  constexpr uint32_t kVersion = 3;
  const auto ignore_part = [](std::string_view) {};
  GraphEncoder encoder(data, kVersion, ignore_part);
  const uint64_t name_bytes = data.get_string(data.job.name).size();
  for_each_array(data, kVersion, [&](const auto& array) {
    const void* const address = &array;
    if (address == &data.string_offsets) {
      encoder.add_edited_array(std::span(data.string_offsets).first(string_count + 1),
                               [&](uint64_t& offset, size_t id) { offset -= id > data.job.name ? name_bytes : 0; });
    } else if (address == &data.string_bytes) {
      const std::string_view bytes(data.string_bytes.data(), data.string_offsets[string_count]);
      encoder.add_value(uint64_t{bytes.size() - name_bytes});
      encoder.add_bytes(bytes.substr(0, data.string_offsets[data.job.name]));
      encoder.add_bytes(bytes.substr(data.string_offsets[data.job.name + 1]));
    } else if (address == &data.templates) {
      encoder.add_edited_array(data.templates, [](TaskTemplate& source, size_t) { source.wrapper_length = 0; });
    } else if (address == &data.tasks && !data.external_records.empty()) {
      encoder.add_edited_array(data.tasks, [](TaskRecord& task, size_t) { task.fingerprint = 0; });
    } else if (address == &data.uploads) {
      encoder.add_edited_array(data.uploads, [](UploadRecord& upload, size_t) { upload.modified_at_ns = 0; });
    } else if (address == &data.spellings) {
      encoder.add_value(uint64_t{0});
    } else {
      encoder.add_array(array);
    }
  });
  return encoder.finish_encoding().low;
}

absl::StatusOr<GraphData> decode_graph(std::string_view bytes) {
  return convert_errors([&] {
    std::string_view remaining = bytes;
    Header header;
    take_elements(&remaining, &header, 1);
    require_valid(std::ranges::equal(header.magic, Header().magic), "magic number");
    if (header.version == 0 || header.version > Header().version) {
      reject_job("job graph has format version {}, but this program reads versions 1 to {}", header.version,
                 Header().version);
    }
    GraphData data{.stored_version = header.version, .job = header.job};
    Checksum checksum;
    std::vector<std::function<void()>> steps = {
        [&] { checksum = hash_bytes(bytes.substr(0, bytes.size() - sizeof(Checksum))); }};
    for_each_array(data, header.version,
                   [&](auto& array) { steps.push_back(take_array(&remaining, header.version, &array)); });
    Checksum stored_checksum;
    take_elements(&remaining, &stored_checksum, 1);
    // Most of the time goes to the allocation of pages.
    constexpr size_t kBytesPerThread = 32 << 20;
    run_in_parallel(steps.size(), std::min<size_t>(bytes.size() / kBytesPerThread + 1, 4),
                    [&](size_t index) { steps[index](); });
    require_valid(remaining.empty() && checksum == stored_checksum, "checksum");
    GraphValidator(data).validate_graph();
    return data;
  });
}

}  // namespace handoff
