#include "client/definition_log.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include "base/checksum.h"
#include "job/external_table.h"
#include "job/names.h"

namespace handoff {
namespace {

// Starts each append. The newline before it ends a line that a crash has truncated.
constexpr std::string_view kHeader = "\nhandoff-definitions\t1\n";
constexpr size_t kDigestLength = 4;

// Both fields are as in the file.
struct Definition {
  std::string labels;
  std::string digests;

  void add_part(std::string_view kind, std::string_view name, std::string_view value) {
    labels.append("\t").append(kind).append(name);
    fmt::format_to(std::back_inserter(digests), FMT_COMPILE("{:04x}"), hash_bytes(value).low & 0xffff);
  }

  void assign_task(const JobGraph& graph, TaskIndex task) {
    labels.clear();
    digests.clear();
    if (const std::optional<pb::VersionedSource> source = graph.find_import_source(task)) {
      add_part("the URL", "", source->location());
      return add_part("the source", "", source->version());
    }
    add_part("the command or wrapper", "", graph.get_argument_list(task));
    for (std::string_view list = graph.get_environment_list(task); !list.empty();) {
      const std::string_view assignment = take_element(&list);
      add_part("env.", assignment.substr(0, assignment.find('=')), assignment);
    }
    graph.for_each_column(task, [&](std::string_view name, std::string_view value) {
      add_part("column ", absl::AsciiStrToLower({name.data(), name.size()}), value);
    });
    const GraphData& data = graph.get_data();
    if (const uint32_t number = data.get_template(task).container; number != 0) {
      const ContainerRecord& image = data.containers[number - 1];
      add_part("the container", "", fmt::format("{} {}", image.path_hash, data.get_string(image.version)));
    }
    add_external_parts(data, task);
  }

  // One part per entry of [external].
  void add_external_parts(const GraphData& data, TaskIndex task) {
    std::map<std::string_view, uint64_t> hashes;
    for (const uint32_t index : data.get_external_inputs(task)) {
      const ExternalRecord& record = data.external_records[index];
      hashes[get_entry_name(data, record)] += hash_external_input(data, record, record.version_hash);
    }
    for (const auto& [name, hash] : hashes) add_part("input external/", name, std::to_string(hash));
  }

  // Returns the digests by label.
  std::map<std::string, std::string> parse_parts() const {
    std::map<std::string, std::string> parts;
    size_t offset = 0;
    for (const absl::string_view label : absl::StrSplit(labels, '\t', absl::SkipEmpty())) {
      parts[std::string(label)] = digests.substr(offset, kDigestLength);
      offset += kDigestLength;
    }
    return parts;
  }
};

// A line of the file, and the `parts` line that it follows.
struct StoredDefinition {
  absl::string_view labels;
  absl::string_view digests;
};

uint64_t hash_task_name(const JobGraph& graph, TaskIndex task) { return hash_bytes(graph.get_task_name(task)).low; }

// Returns by the hash of each task's name its last definition that `manifest` has a record of.
absl::flat_hash_map<uint64_t, StoredDefinition> parse_log(const std::string& text, const Manifest& manifest) {
  absl::flat_hash_map<uint64_t, StoredDefinition> definitions;
  absl::string_view labels;
  size_t label_count = 0;
  for (absl::string_view line : absl::StrSplit(text, '\n')) {
    if (absl::ConsumePrefix(&line, "parts")) {
      labels = line;
      label_count = std::ranges::count(labels, '\t');
      continue;
    }
    const std::vector<absl::string_view> fields = absl::StrSplit(line, '\t');
    uint64_t name_hash = 0;
    uint64_t fingerprint = 0;
    if (fields.size() == 3 && fields[2].size() == label_count * kDigestLength &&
        absl::SimpleHexAtoi(fields[0], &name_hash) && absl::SimpleHexAtoi(fields[1], &fingerprint) &&
        (manifest.digests.contains(fingerprint) || manifest.checks.contains(fingerprint))) {
      definitions[name_hash] = {labels, fields[2]};
    }
  }
  return definitions;
}

std::vector<std::string> compare_definitions(const Definition& earlier, const Definition& present) {
  std::vector<std::string> changes;
  std::map<std::string, std::string> earlier_parts = earlier.parse_parts();
  for (const auto& [label, digest] : present.parse_parts()) {
    const auto part = earlier_parts.extract(label);
    if (!part || part.mapped() != digest) changes.push_back(label + (part ? " has changed" : " is new"));
  }
  for (const auto& [label, digest] : earlier_parts) changes.push_back(label + " was removed");
  return changes;
}

}  // namespace

std::string format_definitions(const JobGraph& graph, bool has_new_declarations) {
  std::string text(kHeader);
  std::string labels;
  Definition definition;
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    const bool may_have_declared = has_new_declarations && !graph.get_data().get_external_inputs(task).empty();
    if (graph.get_settings(task).is_upload && !may_have_declared) continue;
    definition.assign_task(graph, task);
    if (definition.labels != labels) text += fmt::format("parts{}\n", labels = definition.labels);
    fmt::format_to(std::back_inserter(text), FMT_COMPILE("{:x}\t{:x}\t{}\n"), hash_task_name(graph, task),
                   graph.get_fingerprint(task), definition.digests);
  }
  return text;
}

std::map<TaskIndex, std::vector<std::string>> list_definition_changes(const JobGraph& graph,
                                                                      const std::vector<bool>& is_kept,
                                                                      const Manifest& manifest,
                                                                      const std::string& text) {
  if (!text.starts_with(kHeader)) return {};
  const auto definitions = parse_log(text, manifest);
  std::map<TaskIndex, std::vector<std::string>> changes_by_task;
  Definition present;
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    if (is_kept[task] || graph.get_settings(task).is_upload) continue;
    const auto entry = definitions.find(hash_task_name(graph, task));
    if (entry == definitions.end()) continue;
    const auto [labels, digests] = entry->second;
    present.assign_task(graph, task);
    if (labels == present.labels && digests == present.digests) continue;
    if (auto changes = compare_definitions({std::string(labels), std::string(digests)}, present); !changes.empty())
      changes_by_task[task] = std::move(changes);
  }
  return changes_by_task;
}

}  // namespace handoff
