#include "job/external_table.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <filesystem>

#include "base/checksum.h"
#include "job/job_error.h"
#include "job/local_files.h"
#include "job/names.h"
#include "job/source_reader.h"
#include "protocol/task_spec.h"
#include "storage/source_version.h"
#include "storage/url.h"

namespace handoff {

void ExternalTable::begin_entries(const GraphData& data, ObjectIndex first_object) {
  has_begun_ = true;
  first_task_ = data.tasks.size();
  first_object_ = first_object;
  template_count_ = data.templates.size();
  array_count_ = data.arrays.size();
  value_count_ = data.values.size();
  output_list_count_ = data.output_offsets.size() - 1;
}

void ExternalTable::add_entry(std::string_view name, std::string error_location) {
  unlisted_entries_.emplace(name, std::move(error_location));
}

void ExternalTable::add_path(const std::string& job_path, std::string_view path, std::string error_location) {
  constexpr std::string_view kFilePrefix = "file://";
  if (path.empty()) reject_at(error_location, "the path of an external input is empty");
  std::string location(path);
  if (has_scheme(path, UrlScheme::kFile) && path.substr(kFilePrefix.size()).starts_with('/')) {
    location.erase(0, kFilePrefix.size());
  } else if (!is_url(path)) {
    std::error_code error;
    location = std::filesystem::absolute(resolve_path(job_path, path), error);
    if (error) reject_at(error_location, "cannot locate {}: {}", quote_text(path), error.message());
  }
  paths_.push_back({std::string(path), std::move(location), std::move(error_location)});
}

void ExternalTable::add_listing(std::string_view step_name, std::string_view entry_name) {
  if (const auto entry = unlisted_entries_.find(entry_name); entry != unlisted_entries_.end())
    unlisted_entries_.erase(entry);
  if (!step_name.empty()) listing_hashes_.push_back(hash_external_listing(step_name, entry_name));
}

std::vector<ExternalTable::Input> ExternalTable::move_inputs(GraphData* data) const {
  std::vector<Input> inputs;
  absl::flat_hash_map<std::tuple<ObjectIndex, AxisMask, bool>, uint32_t> record_indexes;
  const bool has_optional_inputs = !data->is_input_optional.empty();
  data->external_offsets = {0};
  uint32_t kept_count = 0;
  for (uint32_t task = 0, index = 0; task < first_task_; ++task) {
    for (; index < data->input_offsets[task + 1]; ++index) {
      const ObjectIndex object = data->input_objects[index];
      const AxisMask mask = data->input_masks[index];
      const bool is_optional = has_optional_inputs && data->is_input_optional[index] != 0;
      if (object < first_object_) {
        data->input_objects[kept_count] = object;
        data->input_masks[kept_count] = mask;
        if (has_optional_inputs) data->is_input_optional[kept_count] = is_optional;
        ++kept_count;
        continue;
      }
      const auto [entry, is_new] = record_indexes.try_emplace({object, mask, is_optional}, inputs.size());
      data->external_inputs.push_back(entry->second);
      if (!is_new) continue;
      const TaskIndex producer = first_task_ + (object - first_object_);
      std::string path;
      data->append_object_path(producer, mask, data->get_outputs(producer)[0], &path);
      path.erase(0, kExternalName.size() + 1);
      const uint32_t entry_offset = path.size() - data->get_string(data->get_outputs(producer)[0].name).size();
      inputs.push_back({&paths_[object - first_object_], std::move(path), entry_offset, is_optional});
    }
    data->input_offsets[task + 1] = kept_count;
    data->external_offsets.push_back(data->external_inputs.size());
  }
  data->input_objects.resize(kept_count);
  data->input_masks.resize(kept_count);
  if (has_optional_inputs) data->is_input_optional.resize(kept_count);
  return inputs;
}

void ExternalTable::remove_tasks(GraphData* data) const {
  data->tasks.resize(first_task_);
  data->input_offsets.resize(first_task_ + 1);
  data->templates.resize(template_count_);
  data->arrays.resize(array_count_);
  data->values.resize(value_count_);
  data->output_offsets.resize(output_list_count_ + 1);
  data->outputs.resize(data->output_offsets.back());
}

void ExternalTable::extract_inputs(const WarningSink& add_warning, GraphData* data) const {
  if (!has_begun_) return;
  for (const auto& [name, error_location] : unlisted_entries_) {
    reject_at(error_location, "no task lists external input {}; add \"external/{}\" to the \"inputs\" of its readers",
              quote_text(name), name);
  }
  const std::vector<Input> inputs = move_inputs(data);
  remove_tasks(data);
  data->external_listings = listing_hashes_;
  std::vector<std::string> locations;
  absl::flat_hash_map<std::string_view, size_t> location_indexes;
  for (const Input& input : inputs) {
    if (location_indexes.try_emplace(input.path->location, locations.size()).second)
      locations.push_back(input.path->location);
  }
  absl::StatusOr<StorageConfig> config = load_storage_config("");
  if (!config.ok()) reject_job("{}", get_message(config.status()));
  const auto sources = read_versions_for_submit(*make_storage(*std::move(config)), locations);

  size_t missing_count = 0;
  const Path* missing_path = nullptr;
  for (const auto& [path, name, entry_offset, is_optional] : inputs) {
    const absl::StatusOr<pb::VersionedSource>& source = sources[location_indexes.at(path->location)];
    if (!source.ok() && !absl::IsNotFound(source.status()))
      reject_at(path->error_location, "cannot read external/{}: {}", name, get_message(source.status()));
    const std::string_view version = source.ok() ? std::string_view(source->version()) : kAbsentVersion;
    const std::string full_version = source.ok() ? format_external_version(*source) : std::string(version);
    if (!source.ok() && !is_optional && missing_count++ == 0) missing_path = path;
    data->external_records.push_back({.path_hash = hash_bytes(path->text).low,
                                      .version_hash = source.ok() || is_optional ? hash_bytes(version).low | 1 : 0,
                                      .name = data->append_string(name),
                                      .location = data->append_string(path->location),
                                      .version = data->append_string(full_version),
                                      .entry_offset = entry_offset});
  }
  for (size_t index = 0; index < locations.size(); ++index) {
    if (sources[index].ok() && !is_url(locations[index])) append_source_path(locations[index], data);
  }
  if (missing_path == nullptr) return;
  add_warning(missing_path->error_location,
              fmt::format("external input {}{} does not exist, so its tasks can keep their results but cannot run",
                          describe_url(missing_path->location),
                          missing_count > 1 ? fmt::format(", like {} others,", missing_count - 1) : ""));
}

uint64_t hash_external_listing(std::string_view step_name, std::string_view entry_name) {
  return mix_bits(hash_bytes(step_name).low) + hash_bytes(entry_name).low;
}

uint64_t hash_external_input(const GraphData& data, const ExternalRecord& record, uint64_t version_hash) {
  return mix_bits(mix_bits(hash_bytes(data.get_string(record.name)).low + mix_bits(record.path_hash)) + version_hash);
}

uint64_t hash_sized_version(const GraphData& data, const ExternalRecord& record) {
  const uint64_t hash = hash_bytes(data.get_string(record.version)).low | 1;
  return record.version_hash == 0 || hash == record.version_hash ? 0 : hash;
}

uint64_t make_size_key(const ExternalRecord& record, uint64_t version_hash, RecordedSize size) {
  return mix_bits(mix_bits(record.path_hash + static_cast<uint64_t>(size)) + version_hash);
}

uint64_t add_external_hashes(uint64_t base_fingerprint, std::span<const uint64_t> input_hashes) {
  if (input_hashes.empty()) return base_fingerprint;
  uint64_t sum = 0;
  for (const uint64_t hash : input_hashes) sum += hash;
  return mix_bits(mix_bits(base_fingerprint) + sum);
}

uint64_t add_present_versions(const GraphData& data, TaskIndex task, uint64_t base_fingerprint) {
  std::vector<uint64_t> hashes;
  for (const uint32_t index : data.get_external_inputs(task)) {
    const ExternalRecord& record = data.external_records[index];
    hashes.push_back(hash_external_input(data, record, record.version_hash));
  }
  return add_external_hashes(base_fingerprint, hashes);
}

}  // namespace handoff
