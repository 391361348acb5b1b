#include "group/generation_files.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/file.h"
#include "journal/encoding.h"
#include "journal/journal_directory.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

constexpr FileMagic kGenerationMagic = {'H', 'O', 'F', 'F', 'G', 'E', 'N', 'R'};
constexpr FileMagic kHistoryMagic = {'H', 'O', 'F', 'F', 'H', 'I', 'S', 'T'};
constexpr std::string_view kHistoryFileName = "history";
constexpr std::string_view kGenerationFileName = "generation";
constexpr std::string_view kEndedGenerationFileName = "ended-generation";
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

// Returns the version of a journal whose generation is `number`. It is 0 for the journal of a single scheduler.
absl::StatusOr<pb::JournalVersion> load_history(const fs::path& path, uint64_t number) {
  HANDOFF_ASSIGN_OR_RETURN(pb::JournalVersion version, read_history_file(path));
  if (number == 0) {
    pb::JournalVersion single;
    single.mutable_ancestors()->Swap(version.mutable_ancestors());
    if (version.generation() != 0) *single.add_ancestors() = version;
    return single;
  }
  // After a crash in store_journal_generation, the history is one generation ahead of `number`.
  if (version.generation() != number && !version.ancestors().empty()) {
    version.set_generation_id(version.ancestors().rbegin()->generation_id());
    version.mutable_ancestors()->RemoveLast();
  }
  version.set_generation(number);
  return version;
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
  return name == kGenerationFileName || name == kEndedGenerationFileName || name == kHistoryFileName;
}

bool is_same_generation(const pb::JournalVersion& version, const pb::JournalVersion& other) {
  return version.generation() == other.generation() && version.generation_id() == other.generation_id();
}

absl::StatusOr<pb::JournalVersion> load_journal_generations(const fs::path& journal_directory) {
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t number, load_generation_number(journal_directory / kGenerationFileName));
  HANDOFF_ASSIGN_OR_RETURN(pb::JournalVersion version, load_history(journal_directory / kHistoryFileName, number));
  if (number != 0) return version;
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t ended_number,
                           load_generation_number(journal_directory / kEndedGenerationFileName));
  version.set_ended_generation(ended_number);
  return version;
}

absl::Status store_journal_generation(const fs::path& journal_directory, const pb::JournalVersion& version) {
  HANDOFF_RETURN_IF_ERROR(
      write_checksummed_file(journal_directory / kHistoryFileName, kHistoryMagic, version.SerializeAsString()));
  HANDOFF_RETURN_IF_ERROR(store_generation_number(journal_directory / kGenerationFileName, version.generation()));
  return remove_recursively(journal_directory / kEndedGenerationFileName);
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

absl::Status record_end_of_group(const fs::path& state_directory, uint64_t position) {
  const fs::path history_path = state_directory / "journal" / kHistoryFileName;
  HANDOFF_ASSIGN_OR_RETURN(pb::JournalVersion history, read_history_file(history_path));
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t reserved_number, load_reserved_generation(state_directory));
  // A journal that was kept at its replacement has a history and no reservation.
  const uint64_t number = std::max(reserved_number, history.generation());
  if (number == 0) return absl::OkStatus();
  // A later start has a lower `position` only if the operator has given up damaged records.
  if (history.generation() != 0 && (history.position() == 0 || position < history.position())) {
    history.set_position(position);
    HANDOFF_RETURN_IF_ERROR(write_checksummed_file(history_path, kHistoryMagic, history.SerializeAsString()));
  }
  return store_generation_number(state_directory / "journal" / kEndedGenerationFileName, number);
}

}  // namespace handoff
