#include "journal/synced_position.h"

#include <fmt/format.h>

#include "base/file.h"
#include "journal/encoding.h"

namespace handoff {
namespace {

constexpr FileMagic kPositionMagic = {'H', 'O', 'F', 'F', 'S', 'Y', 'N', 'C'};

}  // namespace

absl::StatusOr<uint64_t> load_synced_position(const std::filesystem::path& journal_directory) {
  const std::filesystem::path path = journal_directory / kSyncedPositionFileName;
  const absl::StatusOr<std::string> bytes = read_file(path);
  if (absl::IsNotFound(bytes.status())) return 0;
  HANDOFF_RETURN_IF_ERROR(bytes.status());
  const absl::StatusOr<FileHeader> header = parse_file_header(path, *bytes, kPositionMagic);
  if (absl::IsDataLoss(header.status())) {
    return absl::DataLossError(fmt::format("{}. To start without the check that the journal is complete, remove it",
                                           get_message(header.status())));
  }
  HANDOFF_RETURN_IF_ERROR(header.status());
  return header->values[0];
}

absl::StatusOr<FileDescriptor> open_synced_position(const std::filesystem::path& journal_directory, uint64_t position) {
  const std::filesystem::path path = journal_directory / kSyncedPositionFileName;
  absl::StatusOr<FileDescriptor> file = open_file(path, O_WRONLY);
  if (absl::IsNotFound(file.status())) {
    HANDOFF_RETURN_IF_ERROR(replace_file_durably(path, view_bytes(make_file_header(kPositionMagic, {position, 0}))));
    return open_file(path, O_WRONLY);
  }
  HANDOFF_RETURN_IF_ERROR(file.status());
  HANDOFF_RETURN_IF_ERROR(store_synced_position(file->get(), position));
  return file;
}

absl::Status store_synced_position(int descriptor, uint64_t position) {
  absl::Status status = write_all_at(descriptor, view_bytes(make_file_header(kPositionMagic, {position, 0})), 0);
  if (status.ok()) status = sync_file(descriptor);
  return add_context(status, kSyncedPositionFileName);
}

}  // namespace handoff
