// How an exported directory keeps in S3 what only a file system has. docs/formats.md describes it.
#pragma once

namespace handoff {

inline constexpr char kExecutableHeader[] = "x-amz-meta-handoff-executable";
inline constexpr char kLinkHeader[] = "x-amz-meta-handoff-link";  // The escaped target.
// An empty directory has an empty object with this name. A key that ends with a slash cannot be uploaded in parts.
inline constexpr char kEmptyDirectoryMarker[] = ".handoff-empty-directory";
// An object with that name stands for a file or a link of the directory if it has this header.
inline constexpr char kNotMarkerHeader[] = "x-amz-meta-handoff-not-marker";

}  // namespace handoff
