// One file of the journal: a header, records, and zeros up to the allocated size.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace handoff {

using RecordHandler = std::function<absl::Status(std::string_view payload)>;

// Not thread-safe. After an error, the object must not be used again.
class Segment {
 public:
  // Durably creates an empty segment.
  static absl::StatusOr<Segment> create(const std::filesystem::path& path, uint64_t first_position);

  // Passes each record to `handle_record`, up to the first invalid one. That is kDataLoss if a later record shows that
  // it had been synced, and the end of the segment otherwise. Does not modify the file.
  static absl::StatusOr<Segment> read(const std::filesystem::path& path, uint64_t first_position,
                                      const RecordHandler& handle_record);

  // What `read` has found after the last valid record, without the final zeros.
  const std::string& get_tail() const { return tail_; }
  // Durably removes everything after the last valid record, and stores that record's position as the journal's synced
  // position. Required between `read` and commit_group.
  absl::Status truncate_tail();

  // Writes one record for each non-empty payload and calls fdatasync once. An empty payload is a marker: it takes no
  // position and only shows that the earlier groups were synced.
  absl::Status commit_group(std::span<const std::string> payloads);
  // Commits `payloads` and then the journal's synced position. Damage to them is then an error, and no longer looks
  // like a torn write.
  absl::Status commit_marked_group(std::span<const std::string> payloads);

  const std::filesystem::path& get_path() const { return path_; }
  uint64_t get_first_position() const { return first_position_; }
  uint64_t get_next_position() const { return next_position_; }
  uint64_t get_end_offset() const { return end_offset_; }

 private:
  Segment() = default;

  std::filesystem::path path_;
  FileDescriptor file_;
  FileDescriptor synced_position_file_;
  uint32_t salt_ = 0;  // Seeds the CRCs, so that bytes inside a payload do not pass for a record.
  uint64_t first_position_ = 0;
  uint64_t next_position_ = 0;
  uint64_t end_offset_ = 0;
  uint64_t allocated_bytes_ = 0;
  std::string last_block_;  // The bytes from the last block boundary to end_offset_, which the next group rewrites.
  std::string tail_;
};

}  // namespace handoff
