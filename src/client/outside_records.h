// The lines of a manifest that record a pb::OutsideState for each submit, and the external inputs that each fingerprint
// stands for. docs/formats.md describes them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/string_view.h>

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

namespace handoff {
namespace pb {
class OutsideState;
}

// The last state of a path that a release up to 0.5.0 found in a cell, `env` or a command, or of a spelling.
struct RecordedFile {
  static constexpr int64_t kEmptyFileTime = 1;  // The time of every empty file that only a command named.

  uint64_t size_bytes = 0;
  int64_t modified_at_ns = 0;   // 0: the path had no data. For a directory or a spelling, a digest of its state.
  uint32_t content_digest = 0;  // 0 unless the file was also a source of [files].
  uint64_t revision = 0;        // OutsideRecords::revision after its last change. 0: it has never changed.

  // Whether the state `later` is no change.
  bool matches(const RecordedFile& later) const;
};

// The paths that had no data when a release up to 0.5.0 submitted a job, although they had some before.
struct MissingFiles {
  std::set<std::string> paths;
  std::set<uint64_t> fingerprints;  // Of the tasks that name one and were not kept. Empty: none was kept.
};

// The external inputs of the task with some fingerprint.
struct Declaration {
  uint64_t base_fingerprint = 0;       // That of the task without them.
  std::vector<uint64_t> input_hashes;  // From hash_external_input. Ascending.
};

struct SubmitRecord {
  uint64_t revision = 0;
  int64_t submitted_at_ns = 0;  // Since 1970. 0 up to release 0.5.0.
};

struct OutsideRecords {
  uint64_t revision = 0;                                 // Increases whenever a file, a spelling or an index changes.
  std::map<uint64_t, SubmitRecord> submits;              // By token.
  absl::flat_hash_map<std::string, RecordedFile> files;  // By path, or by make_spelling_key.
  std::map<uint64_t, MissingFiles> missing_files;        // By token.
  // By make_spelling_key, the digest of each spelling by the `revision` from which it was recorded.
  absl::flat_hash_map<std::string, std::map<uint64_t, int64_t>> spellings;
  absl::flat_hash_map<uint64_t, uint32_t> indexes;  // The last HANDOFF_TASK_INDEX of each submitted fingerprint.
  // By fingerprint, each earlier index by the `revision` that replaced it.
  absl::flat_hash_map<uint64_t, std::map<uint64_t, uint32_t>> earlier_indexes;
  absl::flat_hash_map<uint64_t, uint64_t> versions;         // The last ExternalRecord::version_hash by path_hash.
  absl::flat_hash_set<uint64_t> listings;                   // As in GraphData::external_listings.
  absl::flat_hash_map<uint64_t, Declaration> declarations;  // By fingerprint.
  absl::flat_hash_map<uint64_t, uint64_t> layouts;          // See input_layouts.h.

  // Ignores a line of another kind. `fields` includes the end field.
  void parse_line(std::span<const absl::string_view> fields);
  // Has zeros if the job is unknown.
  SubmitRecord get_submit(uint64_t token) const;
  // These two return the value at the submit with `submit_revision`, or the first one if that was recorded later.
  std::optional<int64_t> find_spelling(const std::string& key, uint64_t submit_revision) const;
  std::optional<uint32_t> find_index(uint64_t fingerprint, uint64_t submit_revision) const;

  // Returns the lines that record `state` for the job with `token`.
  std::string format_submit_lines(uint64_t token, int64_t submitted_at_ns, const pb::OutsideState& state) const;
};

std::string format_declaration_line(uint64_t fingerprint, const Declaration& declaration);

}  // namespace handoff
