#include "storage/store_marker.h"

#include "storage/file_storage.h"
#include "storage/storage_errors.h"

namespace handoff {
namespace {

constexpr char kMarkerName[] = ".handoff-store";

}  // namespace

absl::Status create_store_marker(std::string_view store_url) {
  HANDOFF_ASSIGN_OR_RETURN(const Url store, parse_url(store_url));
  if (store.scheme != UrlScheme::kFile) return absl::OkStatus();
  return convert_write_error(make_synced_directories(std::filesystem::path(store.path) / kMarkerName), store_url);
}

absl::Status check_store_marker(std::string_view copy_url) {
  HANDOFF_ASSIGN_OR_RETURN(const Url copy, parse_url(copy_url));
  if (copy.scheme != UrlScheme::kFile) return absl::OkStatus();
  const std::filesystem::path store_path = std::filesystem::path(copy.path).parent_path().parent_path();
  const std::string marker_url = convert_to_url((store_path / kMarkerName).native());
  const absl::Status status = FileStorage().stat_object(marker_url).status();
  if (!absl::IsNotFound(status)) return status;
  return make_storage_error(absl::StatusCode::kPermissionDenied, marker_url,
                            "the submit has created this directory, but the worker does not see it; mount the store on "
                            "the worker, or create the directory again if it was deleted");
}

}  // namespace handoff
