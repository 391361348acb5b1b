#include "job/imports.h"

#include "base/checksum.h"
#include "job/job_error.h"
#include "job/source_reader.h"
#include "storage/url.h"

namespace handoff {

std::vector<absl::StatusOr<pb::VersionedSource>> read_import_sources(std::span<const std::string> urls,
                                                                     const CompileOptions& options) {
  std::vector<absl::StatusOr<pb::VersionedSource>> sources(urls.size(), pb::VersionedSource());
  std::vector<std::string> unknown_urls;
  std::vector<size_t> unknown_indexes;
  for (size_t index = 0; index < urls.size(); ++index) {
    if (const auto known = options.known_contents.find(urls[index]); known != options.known_contents.end()) {
      sources[index]->set_version(format_checksum(known->second.checksum));
      sources[index]->set_size_bytes(known->second.size_bytes);
      sources[index]->set_is_directory(known->second.is_directory);
    } else {
      unknown_urls.push_back(urls[index]);
      unknown_indexes.push_back(index);
    }
  }
  if (unknown_urls.empty()) return sources;
  absl::StatusOr<StorageConfig> config = load_storage_config("");
  if (!config.ok()) reject_job("{}", get_message(config.status()));
  auto read_sources = read_versions_for_submit(*make_storage(*std::move(config)), unknown_urls);
  for (size_t offset = 0; offset < unknown_urls.size(); ++offset)
    sources[unknown_indexes[offset]] = std::move(read_sources[offset]);
  return sources;
}

uint64_t compute_import_disk_bytes(const ImportRecord& import) {
  // Covers the path lists of the sandbox, and the headers of an archive with a few dozen entries.
  constexpr uint64_t kFileOverheadBytes = 4 << 10;
  constexpr uint64_t kDirectoryOverheadBytes = 256 << 10;
  return import.is_directory ? 2 * import.size_bytes + kDirectoryOverheadBytes : import.size_bytes + kFileOverheadBytes;
}

std::string parse_store_url(std::string_view text) {
  constexpr std::string_view kForms = "\"store\" must be s3://BUCKET/PREFIX, file:///PATH or false";
  if (!is_url(text)) reject_key({"store"}, "{}, and is {}", kForms, quote_text(text));
  const absl::StatusOr<Url> url = parse_url(text);
  if (!url.ok()) reject_key({"store"}, "{}: {}", kForms, get_message(url.status()));
  if (url->is_http() || (url->scheme == UrlScheme::kFile && url->path.find_first_not_of('/') == std::string::npos))
    reject_key({"store"}, "{}, and is {}", kForms, quote_text(describe_url(text)));
  return std::string(text.substr(0, text.find_last_not_of('/') + 1));
}

std::string get_default_store_url(std::string_view results_location) {
  return is_url(results_location) ? join_url(results_location, ".handoff/store") : "";
}

}  // namespace handoff
