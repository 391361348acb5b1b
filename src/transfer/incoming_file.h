#pragma once

#include <filesystem>
#include <string_view>

#include "base/file.h"
#include "protocol/ids.h"
#include "transfer/data_port.pb.h"

namespace handoff {

// A file that is written in order and hashed on the way. It is created with the first bytes, so a queued download
// holds no descriptor. Blocks of zeros become holes. Errors are kInternal for the disk and kDataLoss for bytes that do
// not match the content.
class IncomingFile {
 public:
  IncomingFile(std::filesystem::path path, const ObjectContent& content) : path_(std::move(path)), content_(content) {}

  // Appends nothing after an error. `bypasses_cache` selects O_DIRECT, and requires the bytes of a DiskBlock.
  absl::Status append_bytes(std::string_view bytes, bool bypasses_cache = false);
  // Checks the size and the checksum.
  absl::Status verify_content();
  // Returns the descriptor that wrote the bytes. Requires a successful verify_content.
  FileDescriptor take_file() { return std::move(file_); }
  // Closes the file. Further bytes start at offset 0, in a new file.
  void discard_bytes() { *this = IncomingFile(std::move(path_), content_); }

  // Returns the request for the remaining bytes.
  pb::DataMessage make_request(const ObjectId& id) const;

  uint64_t get_size() const { return size_bytes_; }

 private:
  absl::Status create_file();
  absl::Status write_bytes(std::string_view bytes, bool bypasses_cache);

  std::filesystem::path path_;
  ObjectContent content_;
  FileDescriptor file_;
  Hasher hasher_;
  uint64_t size_bytes_ = 0;
};

}  // namespace handoff
