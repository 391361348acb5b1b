#include "group/journal_copy.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "base/checksum.h"
#include "base/file.h"
#include "base/log.h"
#include "base/random.h"
#include "group/generation_files.h"
#include "group/journal_history.h"
#include "journal/journal_directory.h"
#include "protocol/journal_batch.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

absl::Status rename_durably(const fs::path& source, const fs::path& target) {
  if (rename(source.c_str(), target.c_str()) != 0) return make_errno_status(errno, "cannot rename " + source.string());
  return sync_directory(target.parent_path());
}

// Some filesystems have no hard links, and `source` may be on another one than `target`.
absl::Status link_or_copy_file(const fs::path& source, const fs::path& target) {
  if (link(source.c_str(), target.c_str()) == 0) return absl::OkStatus();
  HANDOFF_ASSIGN_OR_RETURN(const std::string bytes, read_file(source));
  return replace_file_durably(target, bytes);
}

absl::Status check_journal_is_renamable(const fs::path& directory) {
  std::error_code error;
  if (!is_directory(symlink_status(directory, error)) || !is_mount_point(AT_FDCWD, directory.c_str()))
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} is a mount point, and a member replaces it by a rename whenever it fetches the journal. Put the "
                  "whole --state-directory on that file system",
                  directory.string()));
}

// Reads a serialized JournalBatch up to its ClusterRecord, which is near the start. Returns 0 if it has none.
uint64_t find_cluster_id(std::string_view batch) {
  pb::JournalRecord record;
  while (const std::optional<std::string_view> bytes = take_encoded_record(batch)) {
    if (!record.ParseFromArray(bytes->data(), static_cast<int>(bytes->size()))) break;
    if (record.has_cluster()) return record.cluster().cluster_id();
  }
  return 0;
}

// Identifies the records of a journal without a last epoch by their contents, so that the journals of a group of an
// earlier release are comparable if they have the same snapshot and one lags by fewer than kMaxDigestCount records.
class RecordDigests {
 public:
  // Takes the snapshot and then each record.
  void add_batch(std::string_view batch) {
    hasher_.add_bytes(fmt::format("{} ", batch.size()));
    hasher_.add_bytes(batch);
    digests_.push_back(hasher_.get_checksum().low);
    if (digests_.size() > kMaxDigestCount) digests_.pop_front();
  }

  void identify_journal(pb::JournalVersion& version) const {
    if (digests_.empty()) return;
    version.set_epoch_id(digests_.back());
    version.mutable_record_digests()->Add(digests_.begin(), digests_.end());
  }

 private:
  static constexpr size_t kMaxDigestCount = 4096;  // They take 32 KiB of each status while the member waits.

  Hasher hasher_;
  std::deque<uint64_t> digests_;
};

}  // namespace

JournalCopy::JournalCopy(const fs::path& state_directory)
    : state_directory_(state_directory),
      directory_(state_directory / "journal"),
      replacement_directory_(state_directory / "journal-replacement"),
      previous_directory_(state_directory / "journal-previous"),
      graphs_(state_directory / "graphs") {}

absl::StatusOr<std::unique_ptr<JournalCopy>> JournalCopy::open(const fs::path& state_directory) {
  std::unique_ptr<JournalCopy> copy(new JournalCopy(state_directory));
  if (std::error_code error; fs::exists(copy->previous_directory_, error) && !fs::exists(copy->directory_, error)) {
    HANDOFF_RETURN_IF_ERROR(rename_durably(copy->previous_directory_, copy->directory_));
  }
  HANDOFF_RETURN_IF_ERROR(check_journal_is_renamable(copy->directory_));
  CopyState& state = copy->state_;
  RecordDigests digests;
  const auto read_batch = [&state, &digests](std::string_view batch, auto...) {
    if (state.version.epoch_id() == 0) digests.add_batch(batch);
    if (state.cluster_id == 0) state.cluster_id = find_cluster_id(batch);
    return absl::OkStatus();
  };
  HANDOFF_RETURN_IF_ERROR(check_graphs_have_journal(copy->directory_, copy->graphs_));
  HANDOFF_ASSIGN_OR_RETURN(state.version, load_journal_version(copy->directory_));
  HANDOFF_ASSIGN_OR_RETURN(state.reserved_generation, load_reserved_generation(state_directory));
  RecoveryHandlers handlers{read_batch, read_batch};
  if (state.version.generation() != 0) {  // No other member has the records of a single scheduler's journal.
    handlers.defer_incomplete_error = [&copy](const absl::Status& error) {
      log_warning("{} ends before its synced position; it counts as an old backup", copy->directory_.string());
      copy->completeness_ = error;
    };
  }
  HANDOFF_ASSIGN_OR_RETURN(copy->segment_, recover_journal(copy->directory_, handlers));
  HANDOFF_RETURN_IF_ERROR(copy->graphs_.reset_references({}));
  HANDOFF_RETURN_IF_ERROR(remove_recursively(copy->replacement_directory_));
  HANDOFF_RETURN_IF_ERROR(copy->remove_previous_journal());
  state.version.set_position(copy->segment_->get_next_position() - 1);
  if (state.version.position() == 0 && state.reserved_generation == 0) {
    HANDOFF_RETURN_IF_ERROR(store_reserved_generation(state_directory, 0));
  }
  digests.identify_journal(state.version);
  return copy;
}

absl::Status JournalCopy::apply_commands(std::vector<CopyCommand> commands, std::function<void()> on_step) {
  on_step_ = std::move(on_step);
  for (CopyCommand& command : commands) {
    HANDOFF_RETURN_IF_ERROR(std::visit([this](auto& value) { return apply_command(value); }, command));
  }
  HANDOFF_RETURN_IF_ERROR(sync_records());
  state_.version.set_position(segment_->get_next_position() - 1);
  state_.lacks_graphs = !damaged_graphs_.empty();
  if (!is_current_) state_.revision = 0;
  return absl::OkStatus();
}

absl::Status JournalCopy::apply_command(const JoinGeneration& command) {
  if (command.is_base) HANDOFF_RETURN_IF_ERROR(add_context(completeness_, "no member has a newer journal"));
  HANDOFF_RETURN_IF_ERROR(apply_command(SkipEntries{}));
  generation_version_ = start_epoch(command.base, command.id);
  generation_version_.set_generation(command.number);
  is_current_ = command.is_base;
  state_.revision = kEmptyLogRevision;
  if (command.number <= state_.reserved_generation) return absl::OkStatus();
  state_.reserved_generation = command.number;
  return store_reserved_generation(state_directory_, command.number);
}

absl::Status JournalCopy::apply_command(SkipEntries /*command*/) {
  HANDOFF_RETURN_IF_ERROR(abandon_checkpoint());
  is_current_ = false;
  return absl::OkStatus();
}

absl::Status JournalCopy::apply_command(ApplyEntry& command) {
  if (command.entry.starts_term()) HANDOFF_RETURN_IF_ERROR(abandon_checkpoint());
  // An entry proves that two members have reserved the generation's number.
  if (is_current_ && state_.version.epoch_id() != generation_version_.epoch_id()) {
    HANDOFF_RETURN_IF_ERROR(store_journal_version(directory_, generation_version_));
    state_.version = generation_version_;
  }
  for (pb::LogOperation& operation : *command.entry.mutable_operations()) {
    HANDOFF_RETURN_IF_ERROR(apply_operation(operation));
    on_step_();
  }
  state_.revision = command.revision;
  return absl::OkStatus();
}

absl::Status JournalCopy::apply_command(const RepairGraph& command) {
  damaged_graphs_[command.token] = false;
  ++state_.graph_damage_count;
  return absl::OkStatus();
}

absl::Status JournalCopy::apply_command(ProbeDisk /*command*/) {
  // The file already has this number. The commands that store something report errors.
  store_reserved_generation(state_directory_, state_.reserved_generation).IgnoreError();
  return absl::OkStatus();
}

absl::Status JournalCopy::apply_operation(pb::LogOperation& operation) {
  if (operation.has_checkpoint_start()) return start_checkpoint(operation.checkpoint_start());
  if (get_target_segment() == nullptr) return absl::OkStatus();
  if (operation.has_record()) return add_record(*operation.mutable_record());
  if (operation.has_record_part()) {
    record_bytes_ += operation.record_part();
    return absl::OkStatus();
  }
  if (operation.has_chunk()) return add_chunk(operation.chunk());
  if (replacement_) {  // The old journal may still need the graph.
    replacement_->graph_tokens.erase(operation.removed_graph());
    return absl::OkStatus();
  }
  if (operation.has_needed_graphs()) return find_missing_graphs(operation.needed_graphs());
  HANDOFF_RETURN_IF_ERROR(sync_records());  // A graph goes only after the record that releases it.
  if (operation.has_removed_graph()) return graphs_.release_graph(operation.removed_graph());
  if (!operation.has_live_graphs()) return absl::UnimplementedError("the leader runs a newer version of handoff");
  const auto& tokens = operation.live_graphs().tokens();
  return remove_other_graphs({tokens.begin(), tokens.end()});
}

absl::Status JournalCopy::find_missing_graphs(const pb::LogOperation::GraphList& needed_graphs) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> stored_tokens, graphs_.list_tokens());
  for (const std::string& token : needed_graphs.tokens()) {
    if (!std::ranges::binary_search(stored_tokens, token)) HANDOFF_RETURN_IF_ERROR(apply_command(RepairGraph{token}));
  }
  return absl::OkStatus();
}

absl::Status JournalCopy::remove_other_graphs(const std::set<std::string>& live_tokens) {
  HANDOFF_RETURN_IF_ERROR(graphs_.reset_references(live_tokens));
  return graphs_.remove_garbage();
}

absl::Status JournalCopy::add_record(pb::LogOperation::Record& record) {
  const uint64_t expected_position = get_target_segment()->get_next_position() + unsynced_records_.size();
  if (record.position() != expected_position) {
    return absl::DataLossError(
        fmt::format("the leader's record has position={}, expected position={}", record.position(), expected_position));
  }
  if (!record_bytes_.empty()) record.set_payload(std::exchange(record_bytes_, {}) + record.payload());
  if (is_current_ && state_.cluster_id == 0) state_.cluster_id = find_cluster_id(record.payload());
  unsynced_records_.push_back(std::move(*record.mutable_payload()));
  return absl::OkStatus();
}

absl::Status JournalCopy::start_checkpoint(const pb::LogOperation::CheckpointStart& start) {
  if (!is_current_ && !start.is_full()) return absl::OkStatus();
  HANDOFF_RETURN_IF_ERROR(sync_records());
  checkpoint_position_ = start.position();
  for (auto& [token, is_in_checkpoint] : damaged_graphs_) is_in_checkpoint = start.is_full();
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
  if (is_current_ && chunk.is_repeated() && !damaged_graphs_.contains(chunk.graph_token())) return absl::OkStatus();
  // The rest of a graph that began before the checkpoint is ignored. The checkpoint repeats that graph.
  if (chunk.offset() != file_bytes_.size()) return absl::OkStatus();
  file_bytes_ += chunk.data();
  if (!chunk.is_last()) return absl::OkStatus();
  std::string bytes = std::exchange(file_bytes_, {});
  if (!chunk.graph_token().empty()) {
    if (replacement_) replacement_->graph_tokens.insert(chunk.graph_token());
    damaged_graphs_.erase(chunk.graph_token());
    return graphs_.replace_graph(chunk.graph_token(), bytes);
  }
  if (!checkpoint_position_) return absl::DataLossError("the leader's snapshot belongs to no checkpoint");
  // The journal does not need a graph that a full checkpoint lacks.
  std::erase_if(damaged_graphs_, [](const auto& entry) { return entry.second; });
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
  HANDOFF_RETURN_IF_ERROR(store_journal_version(replacement_directory_, generation_version_));
  if (!is_prefix_of_replacement()) HANDOFF_RETURN_IF_ERROR(keep_replaced_journal());
  // NFS and older ZFS lack RENAME_EXCHANGE. After a crash between these two, `open` restores the previous journal.
  HANDOFF_RETURN_IF_ERROR(rename_durably(directory_, previous_directory_));
  HANDOFF_RETURN_IF_ERROR(rename_durably(replacement_directory_, directory_));
  Replacement replacement = std::exchange(replacement_, std::nullopt).value();
  segment_ = std::move(replacement.segment);
  completeness_ = absl::OkStatus();
  is_current_ = true;
  checkpoint_position_.reset();
  state_.version = generation_version_;
  state_.cluster_id = find_cluster_id(snapshot);
  HANDOFF_RETURN_IF_ERROR(remove_other_graphs(replacement.graph_tokens));
  return remove_previous_journal();
}

bool JournalCopy::is_prefix_of_replacement() const {
  pb::JournalVersion version = state_.version;
  version.set_position(segment_->get_next_position() - 1);
  pb::JournalVersion replacement = generation_version_;
  replacement.set_position(checkpoint_position_.value_or(0));
  return contains_journal(replacement, version);
}

// Makes a state directory of hard links or copies. Graphs and snapshots are only ever replaced by a rename.
absl::Status JournalCopy::keep_replaced_journal() {
  const uint64_t position = segment_->get_next_position() - 1;
  const fs::path target = state_directory_ / fmt::format("journal-replaced-{}-{}-{}", state_.version.generation(),
                                                         position, generate_random_hex(2));
  for (const fs::path& source : {directory_, graphs_.get_directory()}) {
    HANDOFF_RETURN_IF_ERROR(make_directory_durably(target / source.filename()));
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(source));
    for (const std::string& name : names) {
      if (!is_journal_file_name(name) && !is_generation_file_name(name) && !check_graph_token(name).ok()) continue;
      HANDOFF_RETURN_IF_ERROR(link_or_copy_file(source / name, target / source.filename() / name));
      on_step_();
    }
    HANDOFF_RETURN_IF_ERROR(sync_directory(target / source.filename()));
  }
  log_warning(
      "this member's journal, with generation={} and journal_position={}, may have records that the group lacks; it is "
      "kept as the state directory {}, which you can remove if no job is missing",
      state_.version.generation(), position, target.string());
  return absl::OkStatus();
}

// Entries that are not part of the journal return to its directory.
absl::Status JournalCopy::remove_previous_journal() {
  if (std::error_code error; fs::is_symlink(previous_directory_, error)) {
    log_warning("{} is no longer a symbolic link; its former target {} has an outdated journal, which you can remove",
                directory_.string(), fs::read_symlink(previous_directory_, error).string());
    return remove_recursively(previous_directory_);
  }
  const absl::StatusOr<std::vector<std::string>> names = list_directory(previous_directory_);
  if (absl::IsNotFound(names.status())) return absl::OkStatus();
  HANDOFF_RETURN_IF_ERROR(names.status());
  for (const std::string& name : *names) {
    if (is_journal_file_name(name) || is_generation_file_name(name)) continue;
    HANDOFF_RETURN_IF_ERROR(rename_durably(previous_directory_ / name, directory_ / name));
  }
  return remove_recursively(previous_directory_);
}

// Afterwards the directory does not change by itself, so a new leader can read it.
absl::Status JournalCopy::abandon_checkpoint() {
  HANDOFF_RETURN_IF_ERROR(sync_records());
  HANDOFF_RETURN_IF_ERROR(wait_for_snapshot());
  checkpoint_position_.reset();
  file_bytes_ = {};
  record_bytes_ = {};
  replacement_.reset();
  return remove_recursively(replacement_directory_);
}

absl::Status JournalCopy::sync_records() {
  if (unsynced_records_.empty()) return absl::OkStatus();
  return get_target_segment()->commit_marked_group(std::exchange(unsynced_records_, {}));
}

absl::Status JournalCopy::wait_for_snapshot() {
  return snapshot_write_.valid() ? snapshot_write_.get() : absl::OkStatus();
}

Segment* JournalCopy::get_target_segment() {
  if (replacement_) return &replacement_->segment;
  return is_current_ ? &*segment_ : nullptr;
}

}  // namespace handoff
