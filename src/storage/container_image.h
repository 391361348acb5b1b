// The locations and versions of the images of the key `container`. Errors and cancellation are as in storage.h.
#pragma once

#include <string>
#include <string_view>

#include "protocol/common.pb.h"
#include "storage/storage_config.h"

namespace handoff {

inline bool is_registry_image(std::string_view location) { return location.starts_with("docker://"); }

// The parts of docker://[HOST[:PORT]/]NAME[:TAG][@sha256:DIGEST], with Docker's defaults.
struct ImageReference {
  bool operator==(const ImageReference&) const = default;

  // Such a registry is reached without TLS.
  bool is_on_loopback() const;

  std::string authority;
  std::string repository;
  std::string tag;
  std::string digest;  // With its "sha256:", or empty.
};

absl::StatusOr<ImageReference> parse_image_reference(std::string_view location);

// Asks the registry for the digest of the manifest, also if `reference` has one. Logs in with
// $APPTAINER_DOCKER_USERNAME and $APPTAINER_DOCKER_PASSWORD if the registry demands a login and they are set.
absl::StatusOr<std::string> request_image_digest(const ImageReference& reference, const StorageConfig& config);

// Returns the version of the image file or directory at the absolute `path`. That of a directory covers the names,
// sizes and modification times of its files, and the targets of its symbolic links, which are not followed.
absl::StatusOr<std::string> read_image_version(const std::string& path);

// Whether `image` is a directory, which tasks use in place.
bool is_directory_image(const pb::VersionedSource& image);

// Returns the argument with which Apptainer gets this version of `image`, even if its tag has moved since.
std::string format_pinned_image(const pb::VersionedSource& image);

// Returns the location and the version, for people.
std::string describe_image(const pb::VersionedSource& image);

}  // namespace handoff
