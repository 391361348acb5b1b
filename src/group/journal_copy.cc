#include "group/journal_copy.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>

#include "base/file.h"
#include "journal/encoding.h"
#include "journal/journal_directory.h"
#include "protocol/journal.pb.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

constexpr FileMagic kGenerationMagic = {'H', 'O', 'F', 'F', 'G', 'E', 'N', 'R'};
// Inside the journal's directory, so that both are replaced together.
constexpr char kGenerationFileName[] = "generation";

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

absl::Status rename_directory_durably(const fs::path& source, const fs::path& target) {
  if (rename(source.c_str(), target.c_str()) != 0) return make_errno_status(errno, "cannot rename " + source.string());
  return sync_directory(target.parent_path());
}

// Reads a serialized JournalBatch up to its ClusterRecord, which is near the start. Returns 0 if it has none.
uint64_t find_cluster_id(std::string_view batch) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(batch.data()),
                                               static_cast<int>(std::min<size_t>(batch.size(), INT_MAX)));
  pb::JournalRecord record;
  std::string bytes;
  for (int size_bytes = 0; input.ReadTag() != 0 && input.ReadVarintSizeAsInt(&size_bytes) &&
                           input.ReadString(&bytes, size_bytes) && record.ParseFromString(bytes);) {
    if (record.has_cluster()) return record.cluster().cluster_id();
  }
  return 0;
}

}  // namespace

absl::Status check_journal_has_no_group(const fs::path& state_directory) {
  const fs::path path = state_directory / "journal" / kGenerationFileName;
  if (std::error_code error; !fs::exists(path, error)) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "--state-directory {} belongs to a member of a group, and the access file names one scheduler. Pass the group's "
      "access file. To end the group, stop all members, keep only the last leader's directory, and remove {}",
      state_directory.string(), path.string()));
}

JournalCopy::JournalCopy(const fs::path& state_directory)
    : directory_(state_directory / "journal"),
      replacement_directory_(state_directory / "journal-replacement"),
      previous_directory_(state_directory / "journal-previous"),
      reservation_path_(state_directory / "group-generation"),
      graphs_(state_directory / "graphs") {}

absl::StatusOr<std::unique_ptr<JournalCopy>> JournalCopy::open(const fs::path& state_directory) {
  std::unique_ptr<JournalCopy> copy(new JournalCopy(state_directory));
  if (std::error_code error; fs::exists(copy->previous_directory_, error) && !fs::exists(copy->directory_, error)) {
    HANDOFF_RETURN_IF_ERROR(rename_directory_durably(copy->previous_directory_, copy->directory_));
  }
  CopyState& state = copy->state_;
  const auto read_cluster_id = [&state](std::string_view batch, auto...) {
    if (state.cluster_id == 0) state.cluster_id = find_cluster_id(batch);
    return absl::OkStatus();
  };
  HANDOFF_ASSIGN_OR_RETURN(copy->segment_, recover_journal(copy->directory_, {read_cluster_id, read_cluster_id}));
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t number, load_generation_number(copy->directory_ / kGenerationFileName));
  HANDOFF_ASSIGN_OR_RETURN(state.reserved_generation, load_generation_number(copy->reservation_path_));
  HANDOFF_RETURN_IF_ERROR(make_directory_durably(state_directory / "graphs"));
  HANDOFF_RETURN_IF_ERROR(remove_recursively(copy->replacement_directory_));
  HANDOFF_RETURN_IF_ERROR(remove_recursively(copy->previous_directory_));
  state.version.set_generation(number);
  state.version.set_position(copy->segment_->get_next_position() - 1);
  return copy;
}

absl::Status JournalCopy::apply_commands(std::vector<CopyCommand> commands) {
  for (CopyCommand& command : commands) {
    HANDOFF_RETURN_IF_ERROR(std::visit([this](auto& value) { return apply_command(value); }, command));
  }
  HANDOFF_RETURN_IF_ERROR(sync_records());
  state_.version.set_position(segment_->get_next_position() - 1);
  if (!is_current_) state_.revision = 0;
  return absl::OkStatus();
}

absl::Status JournalCopy::apply_command(const JoinGeneration& command) {
  HANDOFF_RETURN_IF_ERROR(apply_command(SkipEntries{}));
  generation_number_ = command.number;
  is_current_ = command.is_base;
  state_.revision = kEmptyLogRevision;
  if (command.number <= state_.reserved_generation) return absl::OkStatus();
  state_.reserved_generation = command.number;
  return store_generation_number(reservation_path_, command.number);
}

absl::Status JournalCopy::apply_command(SkipEntries /*command*/) {
  HANDOFF_RETURN_IF_ERROR(abandon_checkpoint());
  is_current_ = false;
  return absl::OkStatus();
}

absl::Status JournalCopy::apply_command(ApplyEntry& command) {
  if (command.entry.starts_term()) HANDOFF_RETURN_IF_ERROR(abandon_checkpoint());
  // An entry proves that two members have reserved the generation's number.
  if (is_current_ && state_.version.generation() != generation_number_) {
    HANDOFF_RETURN_IF_ERROR(store_generation_number(directory_ / kGenerationFileName, generation_number_));
    state_.version.set_generation(generation_number_);
  }
  for (pb::LogOperation& operation : *command.entry.mutable_operations()) {
    HANDOFF_RETURN_IF_ERROR(apply_operation(operation));
  }
  state_.revision = command.revision;
  return absl::OkStatus();
}

absl::Status JournalCopy::apply_operation(pb::LogOperation& operation) {
  if (operation.has_checkpoint_start()) return start_checkpoint(operation.checkpoint_start());
  if (get_target_segment() == nullptr) return absl::OkStatus();
  if (operation.has_record()) return add_record(*operation.mutable_record());
  if (operation.has_chunk()) return add_chunk(operation.chunk());
  if (replacement_) {  // The old journal may still need the graph.
    replacement_->graph_tokens.erase(operation.removed_graph());
    return absl::OkStatus();
  }
  HANDOFF_RETURN_IF_ERROR(sync_records());  // A graph goes only after the record that releases it.
  if (operation.has_removed_graph()) return graphs_.release_graph(operation.removed_graph());
  if (!operation.has_live_graphs()) return absl::UnimplementedError("the leader runs a newer version of handoff");
  const auto& tokens = operation.live_graphs().tokens();
  return graphs_.remove_garbage({tokens.begin(), tokens.end()});
}

absl::Status JournalCopy::add_record(pb::LogOperation::Record& record) {
  const uint64_t expected_position = get_target_segment()->get_next_position() + unsynced_records_.size();
  if (record.position() != expected_position) {
    return absl::DataLossError(
        fmt::format("the leader's record has position={}, expected position={}", record.position(), expected_position));
  }
  if (is_current_ && state_.cluster_id == 0) state_.cluster_id = find_cluster_id(record.payload());
  unsynced_records_.push_back(std::move(*record.mutable_payload()));
  return absl::OkStatus();
}

absl::Status JournalCopy::start_checkpoint(const pb::LogOperation::CheckpointStart& start) {
  if (!is_current_ && !start.is_full()) return absl::OkStatus();
  HANDOFF_RETURN_IF_ERROR(sync_records());
  checkpoint_position_ = start.position();
  if (is_current_) {
    if (segment_->get_first_position() > start.position()) return absl::OkStatus();
    HANDOFF_ASSIGN_OR_RETURN(segment_, create_segment(directory_, start.position() + 1));
    return absl::OkStatus();
  }
  HANDOFF_RETURN_IF_ERROR(remove_recursively(replacement_directory_));
  HANDOFF_RETURN_IF_ERROR(make_directory_durably(replacement_directory_));
  HANDOFF_ASSIGN_OR_RETURN(Segment segment, create_segment(replacement_directory_, start.position() + 1));
  replacement_.emplace(std::move(segment));
  return absl::OkStatus();
}

absl::Status JournalCopy::add_chunk(const pb::LogOperation::Chunk& chunk) {
  if (is_current_ && chunk.is_repeated()) return absl::OkStatus();
  // The rest of a graph that began before the checkpoint is ignored. The checkpoint repeats that graph.
  if (chunk.offset() != file_bytes_.size()) return absl::OkStatus();
  file_bytes_ += chunk.data();
  if (!chunk.is_last()) return absl::OkStatus();
  std::string bytes = std::exchange(file_bytes_, {});
  if (!chunk.graph_token().empty()) {
    if (replacement_) replacement_->graph_tokens.insert(chunk.graph_token());
    return graphs_.replace_graph(chunk.graph_token(), bytes);
  }
  if (!checkpoint_position_) return absl::DataLossError("the leader's snapshot belongs to no checkpoint");
  if (replacement_) return install_replacement(bytes);
  HANDOFF_RETURN_IF_ERROR(wait_for_snapshot());
  // It only replaces records that are durable, so later records need not wait for it.
  // The future keeps the function until the next snapshot, so the function frees the bytes itself.
  snapshot_write_ =
      std::async(std::launch::async, [this, position = *checkpoint_position_, bytes = std::move(bytes)]() mutable {
        return store_snapshot(directory_, position, std::string(std::move(bytes)));
      });
  checkpoint_position_.reset();
  return absl::OkStatus();
}

absl::Status JournalCopy::install_replacement(const std::string& snapshot) {
  HANDOFF_RETURN_IF_ERROR(sync_records());
  HANDOFF_RETURN_IF_ERROR(store_snapshot(replacement_directory_, checkpoint_position_.value_or(0), snapshot));
  HANDOFF_RETURN_IF_ERROR(store_generation_number(replacement_directory_ / kGenerationFileName, generation_number_));
  // NFS and older ZFS lack RENAME_EXCHANGE. After a crash between these two, `open` restores the previous journal.
  HANDOFF_RETURN_IF_ERROR(rename_directory_durably(directory_, previous_directory_));
  HANDOFF_RETURN_IF_ERROR(rename_directory_durably(replacement_directory_, directory_));
  Replacement replacement = std::exchange(replacement_, std::nullopt).value();
  segment_ = std::move(replacement.segment);
  is_current_ = true;
  checkpoint_position_.reset();
  state_.version.set_generation(generation_number_);
  state_.cluster_id = find_cluster_id(snapshot);
  HANDOFF_RETURN_IF_ERROR(graphs_.remove_garbage(replacement.graph_tokens));
  return remove_recursively(previous_directory_);
}

// Afterwards the directory does not change by itself, so a new leader can read it.
absl::Status JournalCopy::abandon_checkpoint() {
  HANDOFF_RETURN_IF_ERROR(sync_records());
  HANDOFF_RETURN_IF_ERROR(wait_for_snapshot());
  checkpoint_position_.reset();
  file_bytes_ = {};
  replacement_.reset();
  return remove_recursively(replacement_directory_);
}

absl::Status JournalCopy::sync_records() {
  if (unsynced_records_.empty()) return absl::OkStatus();
  return get_target_segment()->commit_group(std::exchange(unsynced_records_, {}));
}

absl::Status JournalCopy::wait_for_snapshot() {
  return snapshot_write_.valid() ? snapshot_write_.get() : absl::OkStatus();
}

Segment* JournalCopy::get_target_segment() {
  if (replacement_) return &replacement_->segment;
  return is_current_ ? &*segment_ : nullptr;
}

}  // namespace handoff
