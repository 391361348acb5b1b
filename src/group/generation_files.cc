#include "group/generation_files.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/file.h"
#include "base/random.h"
#include "group/journal_history.h"
#include "journal/encoding.h"
#include "journal/journal_directory.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

constexpr FileMagic kGenerationMagic = {'H', 'O', 'F', 'F', 'G', 'E', 'N', 'R'};
constexpr FileMagic kHistoryMagic = {'H', 'O', 'F', 'F', 'H', 'I', 'S', 'T'};
constexpr std::string_view kHistoryFileName = "history";
constexpr std::string_view kGenerationFileName = "generation";
constexpr std::string_view kObsoleteFileName = "ended-generation";  // Of release 0.5.0. Nothing reads it.
constexpr std::string_view kReservationFileName = "group-generation";

absl::Status store_generation_number(const fs::path& path, uint64_t number) {
  return write_checksummed_file(path, kGenerationMagic, std::to_string(number));
}

absl::StatusOr<uint64_t> load_generation_number(const fs::path& path) {
  const absl::StatusOr<std::string> text = read_checksummed_file(path, kGenerationMagic);
  if (absl::IsNotFound(text.status())) return 0;
  HANDOFF_RETURN_IF_ERROR(text.status());
  if (uint64_t number = 0; absl::SimpleAtoi(*text, &number)) return number;
  return make_corruption_error(path, sizeof(FileHeader), "the payload is not a number");
}

// Returns an empty version if `path` is missing.
absl::StatusOr<pb::JournalVersion> read_history_file(const fs::path& path) {
  pb::JournalVersion version;
  const absl::StatusOr<std::string> bytes = read_checksummed_file(path, kHistoryMagic);
  if (absl::IsNotFound(bytes.status())) return version;
  HANDOFF_RETURN_IF_ERROR(bytes.status());
  if (version.ParseFromString(*bytes)) return version;
  return make_corruption_error(path, sizeof(FileHeader), "the payload is not a JournalVersion");
}

absl::Status write_history_file(const fs::path& journal_directory, pb::JournalVersion version) {
  version.clear_position();
  return write_checksummed_file(journal_directory / kHistoryFileName, kHistoryMagic, version.SerializeAsString());
}

absl::StatusOr<uint64_t> read_journal_position(const fs::path& journal_directory) {
  const auto skip_batch = [](auto...) { return absl::OkStatus(); };
  return read_journal(journal_directory, {skip_batch, skip_batch});
}

// A single scheduler would start a new cluster on the empty journal of a member that has not caught up.
absl::Status check_member_has_fetched_journal(const fs::path& state_directory) {
  if (std::error_code error; !fs::exists(state_directory / kReservationFileName, error)) return absl::OkStatus();
  // The restore reports a journal that cannot be read, and creates one that is missing.
  const absl::StatusOr<uint64_t> position = read_journal_position(state_directory / "journal");
  if (!position.ok() || *position != 0) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "--state-directory {} belongs to a member of a group, and the access file names one scheduler. This one has "
      "generation=0 and journal_position=0, because it has not fetched the group's journal. Pass the group's access "
      "file, or another member's directory. To start a new cluster here, remove the file {}",
      state_directory.string(), kReservationFileName));
}

}  // namespace

bool is_generation_file_name(std::string_view name) {
  return name == kGenerationFileName || name == kObsoleteFileName || name == kHistoryFileName;
}

absl::StatusOr<pb::JournalVersion> load_journal_version(const fs::path& journal_directory) {
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t number, load_generation_number(journal_directory / kGenerationFileName));
  HANDOFF_ASSIGN_OR_RETURN(pb::JournalVersion version, read_history_file(journal_directory / kHistoryFileName));
  // A single scheduler of release 0.5.0 stored the position at which it left the generation, and no id of its own.
  if (version.position() != 0) version = start_epoch(version, 0);
  version.clear_position();
  version.set_generation(number);
  return version;
}

// After a crash between the two files, the history has an epoch without records, which proves nothing wrong.
absl::Status store_journal_version(const fs::path& journal_directory, const pb::JournalVersion& version) {
  HANDOFF_RETURN_IF_ERROR(write_history_file(journal_directory, version));
  return store_generation_number(journal_directory / kGenerationFileName, version.generation());
}

absl::StatusOr<uint64_t> load_reserved_generation(const fs::path& state_directory) {
  return load_generation_number(state_directory / kReservationFileName);
}

absl::Status store_reserved_generation(const fs::path& state_directory, uint64_t number) {
  return store_generation_number(state_directory / kReservationFileName, number);
}

absl::Status check_journal_has_no_group(const fs::path& state_directory) {
  const fs::path directory = state_directory / "journal";
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t number, load_generation_number(directory / kGenerationFileName));
  if (number == 0) return check_member_has_fetched_journal(state_directory);
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t position, read_journal_position(directory));
  return absl::FailedPreconditionError(fmt::format(
      "--state-directory {} belongs to a member of a group, and the access file names one scheduler. Pass the group's "
      "access file. To end the group, stop all members and repeat this command for each directory. This one has "
      "generation={} and journal_position={}. Keep the one with the highest generation and then the highest "
      "journal_position, and remove its file journal/{}",
      state_directory.string(), number, position, kGenerationFileName));
}

absl::Status record_single_epoch(const fs::path& state_directory, uint64_t position) {
  HANDOFF_ASSIGN_OR_RETURN(pb::JournalVersion version, load_journal_version(state_directory / "journal"));
  version.set_position(position);
  version.clear_abandoned_journals();
  return write_history_file(state_directory / "journal", start_epoch(std::move(version), generate_random_id()));
}

}  // namespace handoff
