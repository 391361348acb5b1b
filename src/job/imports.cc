#include "job/imports.h"

#include "base/checksum.h"
#include "job/job_error.h"
#include "job/source_reader.h"
#include "storage/url.h"

namespace handoff {
namespace {

using Sources = std::vector<absl::StatusOr<pb::VersionedSource>>;

void set_source(absl::StatusOr<pb::VersionedSource>& source, std::string version, uint64_t size_bytes) {
  source.emplace().set_version(std::move(version));
  source->set_size_bytes(size_bytes);
}

// Sets the elements of `sources` that lie in S3 directories with many of them, for which a listing takes a thousandth
// of the requests. Leaves the others, and all after an error, because a user may lack the permission to list.
void find_sources_in_listings(Storage& storage, std::span<const std::string> urls, Sources& sources) {
  constexpr size_t kMinSourceCount = 256;
  // The pages of a listing follow each other, so one with mostly other keys is slower than concurrent lookups.
  constexpr size_t kMaxKeysPerSource = 4;
  std::map<std::string_view, std::vector<size_t>> indexes_by_directory;
  for (size_t index = 0; index < urls.size(); ++index) {
    const std::string_view url = urls[index];
    if (!sources[index].ok() && has_scheme(url, UrlScheme::kS3) && !url.ends_with('/'))
      indexes_by_directory[url.substr(0, url.rfind('/') + 1)].push_back(index);
  }
  for (const auto& [directory, indexes] : indexes_by_directory) {
    if (indexes.size() < kMinSourceCount) continue;
    const absl::StatusOr<std::vector<ObjectInfo>> entries =
        storage.list_objects(directory, {.is_recursive = false, .max_count = kMaxKeysPerSource * indexes.size()});
    if (absl::IsUnavailable(entries.status())) reject_job("{}", get_message(entries.status()));
    if (!entries.ok()) continue;
    // The permission to list does not include that to read, which the lookup of the first source checks.
    for (const size_t index : std::span(indexes).subspan(1)) {
      const std::string name = urls[index].substr(directory.size());
      const auto entry = std::ranges::lower_bound(*entries, name, {}, &ObjectInfo::name);
      if (entry != entries->end() && entry->name == name) set_source(sources[index], entry->version, entry->size_bytes);
    }
  }
}

}  // namespace

Sources read_import_sources(std::span<const std::string> urls, const CompileOptions& options) {
  Sources sources(urls.size(), absl::UnknownError("the source has not been looked up"));
  for (size_t index = 0; index < urls.size(); ++index) {
    const auto known = options.known_contents.find(urls[index]);
    if (known == options.known_contents.end()) continue;
    set_source(sources[index], format_checksum(known->second.checksum), known->second.size_bytes);
    sources[index]->set_is_directory(known->second.is_directory);
  }
  absl::StatusOr<StorageConfig> config = load_storage_config("");
  if (!config.ok()) reject_job("{}", get_message(config.status()));
  const std::shared_ptr<Storage> storage = make_storage(*std::move(config));
  find_sources_in_listings(*storage, urls, sources);
  std::vector<std::string> remaining_urls;
  for (size_t index = 0; index < urls.size(); ++index) {
    if (!sources[index].ok()) remaining_urls.push_back(urls[index]);
  }
  Sources remaining_sources = read_versions_for_submit(*storage, remaining_urls, kMountTimeoutUs, SourceUse::kImport);
  auto next_source = remaining_sources.begin();
  for (absl::StatusOr<pb::VersionedSource>& source : sources) {
    if (!source.ok()) source = std::move(*next_source++);
  }
  return sources;
}

uint64_t compute_import_disk_bytes(const ImportRecord& import) {
  constexpr uint64_t kArchiveHeaderBytes = 256 << 10;  // For a few hundred entries. The worker claims more if needed.
  return import.is_directory ? 2 * import.size_bytes + kArchiveHeaderBytes : std::max<uint64_t>(import.size_bytes, 1);
}

std::string parse_store_url(std::string_view text) {
  constexpr std::string_view kForms = "\"store\" must be s3://BUCKET/PREFIX, file:///PATH or false";
  if (!is_url(text)) reject_key({"store"}, "{}, and is {}", kForms, quote_text(text));
  const absl::StatusOr<Url> url = parse_url(text);
  if (!url.ok()) reject_key({"store"}, "{}: {}", kForms, get_message(url.status()));
  if (url->is_http() || (url->scheme == UrlScheme::kFile && url->path.find_first_not_of('/') == std::string::npos))
    reject_key({"store"}, "{}, and is {}", kForms, quote_text(describe_url(text)));
  return normalize_url(text);
}

std::string get_default_store_url(std::string_view results_location) {
  return is_url(results_location) ? join_url(results_location, ".handoff/store") : "";
}

}  // namespace handoff
