#include "job/outside_state.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>
#include <set>

#include "base/checksum.h"
#include "job/external_table.h"
#include "job/names.h"
#include "job/sample_sheet.h"

namespace handoff {

std::string make_spelling_key(const GraphData& data, const TaskTemplate& task_template, std::string_view column) {
  return fmt::format("{}${}", data.get_string(task_template.name), normalize_axis_name(column));
}

void add_spellings(GraphData* data) {
  std::map<std::string, std::set<std::string>> spellings;
  for (const TaskTemplate& source : data->templates) {
    for (std::string_view names = data->get_string(source.variable_names); !names.empty();) {
      if (const std::string_view name = take_element(&names); !name.empty())
        spellings[make_spelling_key(*data, source, name)].emplace(name);
    }
  }
  for (const auto& [key, names] : spellings) {
    const auto digest = static_cast<int64_t>(hash_bytes(fmt::to_string(fmt::join(names, ","))).low | 1);
    data->spellings.push_back({.digest = digest, .key = data->append_string(key)});
  }
}

size_t count_outside_entries(const GraphData& data) {
  return data.spellings.size() + data.external_records.size() + data.external_listings.size() + data.tasks.size();
}

void add_outside_entry(const GraphData& data, size_t index, pb::OutsideState* state) {
  const size_t first_record = data.spellings.size();
  const size_t first_listing = first_record + data.external_records.size();
  const size_t first_task = first_listing + data.external_listings.size();
  if (index < first_record) {
    const std::string_view key = data.get_string(data.spellings[index].key);
    if (key.starts_with('/')) return;  // Releases up to 0.5.0 also stored paths there.
    state->add_spelling_keys(key.data(), key.size());
    state->add_spelling_digests(data.spellings[index].digest);
  } else if (index < first_listing) {
    const ExternalRecord& record = data.external_records[index - first_record];
    if (record.version_hash == 0) return;
    state->add_path_hashes(record.path_hash);
    state->add_version_hashes(record.version_hash);
    if (const uint64_t sized_hash = hash_sized_version(data, record); sized_hash != 0) {
      state->add_path_hashes(make_size_key(record, record.version_hash, RecordedSize::kLast));
      state->add_version_hashes(sized_hash);
    }
  } else if (index < first_task) {
    state->add_listing_hashes(data.external_listings[index - first_listing]);
  } else if (const TaskIndex task = index - first_task; data.get_template(task).arguments != kEmptyString) {
    state->add_task_fingerprints(data.tasks[task].fingerprint);
    state->add_task_indexes(data.tasks[task].index_in_array);
  }
}

pb::OutsideState list_outside_state(const GraphData& data) {
  pb::OutsideState state;
  for (size_t index = 0; index < count_outside_entries(data); ++index) add_outside_entry(data, index, &state);
  return state;
}

}  // namespace handoff
