#include "client/outside_records.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/compile.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "protocol/client.pb.h"

namespace handoff {
namespace {

using Fields = std::span<const absl::string_view>;

// Parses hexadecimal numbers that are separated by commas or colons.
std::vector<uint64_t> parse_numbers(absl::string_view text) {
  std::vector<uint64_t> numbers;
  for (const absl::string_view digits : absl::StrSplit(text, absl::ByAnyChar(",:"), absl::SkipEmpty())) {
    if (!absl::SimpleHexAtoi(digits, &numbers.emplace_back())) return {};
  }
  return numbers;
}

void parse_file_line(Fields fields, OutsideRecords* records) {
  RecordedFile file;
  std::string path;
  if (!(fields.size() == 5 || (fields.size() == 6 && absl::SimpleHexAtoi(fields[4], &file.content_digest))) ||
      !absl::SimpleAtoi(fields[1], &file.size_bytes) || !absl::SimpleAtoi(fields[2], &file.modified_at_ns) ||
      !absl::CUnescape(fields[3], &path))
    return;
  RecordedFile& previous = records->files.try_emplace(path, file).first->second;
  file.revision = previous.matches(file) ? previous.revision : ++records->revision;
  previous = file;
  if (!path.starts_with('/')) records->spellings[path][file.revision] = file.modified_at_ns;
}

void parse_indexes(absl::string_view text, OutsideRecords* records) {
  const std::vector<uint64_t> numbers = parse_numbers(text);
  const uint64_t next_revision = records->revision + 1;
  for (size_t offset = 0; offset + 1 < numbers.size(); offset += 2) {
    const auto index = static_cast<uint32_t>(numbers[offset + 1]);
    uint32_t& previous = records->indexes.try_emplace(numbers[offset], index).first->second;
    if (previous == index) continue;
    records->revision = next_revision;
    records->earlier_indexes[numbers[offset]].emplace(next_revision, std::exchange(previous, index));
  }
}

// Returns a line with the pairs of `keys` and `values` that `recorded` lacks, or nothing if there are none.
template <typename Keys, typename Values, typename Map>
std::string format_pairs_line(std::string_view kind, const Keys& keys, const Values& values, const Map& recorded) {
  std::string pairs;
  for (int index = 0; index < std::min(keys.size(), values.size()); ++index) {
    if (const auto entry = recorded.find(keys[index]); entry != recorded.end() && entry->second == values[index])
      continue;
    fmt::format_to(std::back_inserter(pairs), FMT_COMPILE(",{:x}:{:x}"), keys[index], values[index]);
  }
  return pairs.empty() ? "" : fmt::format("{}\t{}\tend\n", kind, std::string_view(pairs).substr(1));
}

}  // namespace

bool RecordedFile::matches(const RecordedFile& later) const {
  if (later.modified_at_ns == 0 || (modified_at_ns == 0 && later.modified_at_ns == kEmptyFileTime)) return true;
  if (size_bytes != later.size_bytes) return false;
  if (content_digest != 0 && later.content_digest != 0) return content_digest == later.content_digest;
  return modified_at_ns == later.modified_at_ns;
}

void OutsideRecords::parse_line(Fields fields) {
  const absl::string_view kind = fields[0];
  uint64_t key = 0;
  const auto parse_key = [&] { return absl::SimpleHexAtoi(fields[1], &key); };
  if (kind == "external") {
    parse_file_line(fields, this);
  } else if (kind == "indexes" && fields.size() == 3) {
    parse_indexes(fields[1], this);
  } else if (kind == "sources" && fields.size() == 3) {
    const std::vector<uint64_t> numbers = parse_numbers(fields[1]);
    for (size_t offset = 0; offset + 1 < numbers.size(); offset += 2) versions[numbers[offset]] = numbers[offset + 1];
  } else if (kind == "listings" && fields.size() == 3) {
    for (const uint64_t hash : parse_numbers(fields[1])) listings.insert(hash);
  } else if (uint64_t value = 0;
             kind == "layout" && fields.size() == 4 && parse_key() && absl::SimpleHexAtoi(fields[2], &value)) {
    layouts[key] = value;
  } else if (uint64_t base_fingerprint = 0; kind == "declared" && fields.size() == 5 && parse_key() &&
                                            absl::SimpleHexAtoi(fields[2], &base_fingerprint)) {
    declarations[key] = {base_fingerprint, parse_numbers(fields[3])};
  } else if (int64_t time_ns = 0;
             kind == "submitted" &&
             (fields.size() == 3 || (fields.size() == 4 && absl::SimpleAtoi(fields[2], &time_ns))) && parse_key()) {
    submits[key] = {revision, time_ns};
  } else if (std::string path;
             kind == "missing" && fields.size() == 5 && parse_key() && absl::CUnescape(fields[3], &path)) {
    missing_files[key].paths.insert(std::move(path));
    for (const uint64_t fingerprint : parse_numbers(fields[2])) missing_files[key].fingerprints.insert(fingerprint);
  }
}

SubmitRecord OutsideRecords::get_submit(uint64_t token) const {
  const auto entry = submits.find(token);
  return entry == submits.end() ? SubmitRecord{} : entry->second;
}

std::optional<int64_t> OutsideRecords::find_spelling(const std::string& key, uint64_t submit_revision) const {
  const auto history = spellings.find(key);
  if (history == spellings.end()) return std::nullopt;
  return std::prev(history->second.upper_bound(submit_revision))->second;  // Each history starts at revision 0.
}

std::optional<uint32_t> OutsideRecords::find_index(uint64_t fingerprint, uint64_t submit_revision) const {
  if (const auto history = earlier_indexes.find(fingerprint); history != earlier_indexes.end()) {
    if (const auto next = history->second.upper_bound(submit_revision); next != history->second.end())
      return next->second;
  }
  const auto entry = indexes.find(fingerprint);
  return entry == indexes.end() ? std::nullopt : std::optional(entry->second);
}

std::string OutsideRecords::format_submit_lines(uint64_t token, int64_t submitted_at_ns,
                                                const pb::OutsideState& state) const {
  std::string lines;
  for (int index = 0; index < std::min(state.spelling_keys_size(), state.spelling_digests_size()); ++index) {
    const std::string& key = state.spelling_keys(index);
    if (find_spelling(key, revision) == state.spelling_digests(index)) continue;
    lines += fmt::format("external\t0\t{}\t{}\t0\tend\n", state.spelling_digests(index), absl::Utf8SafeCEscape(key));
  }
  lines += format_pairs_line("indexes", state.task_fingerprints(), state.task_indexes(), indexes);
  lines += format_pairs_line("sources", state.path_hashes(), state.version_hashes(), versions);
  std::set<uint64_t> new_listings(state.listing_hashes().begin(), state.listing_hashes().end());
  std::erase_if(new_listings, [&](uint64_t hash) { return listings.contains(hash); });
  if (!new_listings.empty()) lines += fmt::format("listings\t{:x}\tend\n", fmt::join(new_listings, ","));
  return lines + fmt::format("submitted\t{:016x}\t{}\tend\n", token, submitted_at_ns);
}

std::string format_declaration_line(uint64_t fingerprint, const Declaration& declaration) {
  return fmt::format("declared\t{:016x}\t{:016x}\t{:x}\tend\n", fingerprint, declaration.base_fingerprint,
                     fmt::join(declaration.input_hashes, ","));
}

}  // namespace handoff
