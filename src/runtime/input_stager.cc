#include "runtime/input_stager.h"

#include <algorithm>
#include <array>

#include "base/cancellation.h"
#include "base/file_time.h"
#include "base/log.h"
#include "base/parallel.h"
#include "protocol/task_spec.h"
#include "runtime/container_command.h"

namespace handoff::worker {
namespace {

constexpr mode_t kDirectoryMode = S_IFDIR | 0755;
// More files than this cost more to copy than an overlay costs to mount.
constexpr int kMaxCopiedInputCount = 32;
// Behind an overlay, an input up to this size is copied to its tmpfs.
constexpr uint64_t kMaxTmpfsInputBytes = 64 << 10;
// Where tasks see hard links, an input up to this size is not worth sharing.
constexpr uint64_t kMaxSmallInputBytes = 256 << 10;
// Attempts are staged ahead of a free slot. After a longer wait, the pages of their inputs may have left memory.
constexpr TimeUs kMaxUnverifiedWaitUs = kSecond;

// These pass paths to a daemon outside the attempt's mount namespace, or may need a set-user-ID program or the owners
// of files, which a user namespace hides.
constexpr std::array<std::string_view, 8> kHostPrograms = {"apptainer", "docker",      "fusermount", "nerdctl",
                                                           "podman",    "singularity", "ssh",        "sudo"};

bool needs_host_namespaces(const pb::TaskSpec& spec) {
  return spec.has_wrapper() || spec.has_container() || names_program(spec, kHostPrograms);
}

}  // namespace

// Stages the inputs of one attempt. Paths are relative to its working directory.
class InputStager::Run {
 public:
  Run(InputStager& stager, const pb::Assign& assign, const std::string& sandbox_path, const DiskClaim& claim_disk,
      DiskReservation& reservation, StagedInputs& staged)
      : stager_(stager),
        copies_small_files_(assign.input_contents_size() <= kMaxCopiedInputCount),
        is_unrepeatable_(assign.is_unrepeatable()),
        has_disk_hint_(assign.has_disk_hint()),
        working_directory_(sandbox_path + "/work/"),
        claim_disk_(claim_disk),
        reservation_(reservation),
        staged_(staged) {}

  absl::Status stage_input(const ObjectId& id, const ObjectContent& content, const std::string& path,
                           bool is_irreplaceable) {
    modified_at_ns_ = content.modified_at_ns;
    HANDOFF_RETURN_IF_ERROR(make_parents(path));
    const std::shared_ptr<SharedFile> replica = stager_.store_.find_replica(id);
    if (!replica) return absl::NotFoundError("the replica is not complete");
    if (content.is_directory) return stage_directory(*replica, content, path);
    if (staged_.overlay) {
      if (!copies_small_files_ || !take_unreserved_bytes(content.size_bytes, kMaxTmpfsInputBytes))
        return add_file(replica, path);
      HANDOFF_ASSIGN_OR_RETURN(std::string bytes, read_shared_file(*replica));
      return add_entry({path, S_IFREG | replica->mode, modified_at_ns_, "", std::move(bytes)});
    }
    if (staged_.method == StagingMethod::kCopies || take_unreserved_bytes(content.size_bytes, kMaxSmallInputBytes))
      return claim_and_copy_file(*replica, working_directory_ + path);
    return stage_writable_file(replica, content, working_directory_ + path, is_irreplaceable);
  }

  absl::Status link_external_input(const pb::TaskSpec& spec, const pb::ExternalInput& input) {
    const std::string path = get_link_path(input);
    HANDOFF_RETURN_IF_ERROR(make_parents(path));
    return add_entry({path, S_IFLNK | ACCESSPERMS, 0, get_external_path(spec, input)});
  }

 private:
  // A private copy costs no more than a staged one, unless the object has another reader.
  bool prefers_private_copy(SharedFile& replica) const {
    return !replica.has_been_copied.exchange(true) || replica.has_conflict || is_unrepeatable_;
  }

  absl::Status stage_directory(SharedFile& replica, const ObjectContent& content, const std::string& path) {
    HANDOFF_RETURN_IF_ERROR(claim_disk_(content.size_bytes));
    if (staged_.method == StagingMethod::kCopies || (!staged_.overlay && prefers_private_copy(replica)))
      return unpack_archive(replica, working_directory_ + path);
    HANDOFF_ASSIGN_OR_RETURN(StagedCopy* const copy,
                             stager_.cache_.acquire_copy(replica.id, content, /*is_writable=*/!staged_.overlay));
    staged_.copies.push_back(copy);
    staged_.copy_bytes += content.size_bytes;
    for (const auto& [suffix, mode, link_target, file] : copy->entries) {
      HANDOFF_RETURN_IF_ERROR(
          file ? add_file(file, path + suffix)
               : add_entry({path + suffix, S_ISDIR(mode) ? kDirectoryMode : mode, modified_at_ns_, link_target}));
    }
    return absl::OkStatus();
  }

  // The task can write to the inode at `path`, so that is the replica's only if the disk has no space for a copy.
  absl::Status stage_writable_file(const std::shared_ptr<SharedFile>& replica, const ObjectContent& content,
                                   const std::string& path, bool is_irreplaceable) {
    const uint32_t space_divisor = get_space_divisor(is_irreplaceable);
    const bool is_private = prefers_private_copy(*replica) || content.size_bytes <= kMaxSmallInputBytes;
    if (is_private && request_copy(*replica, space_divisor)) return copy_granted_file(*replica, path);
    HANDOFF_ASSIGN_OR_RETURN(const bool is_linked, link_staged_copy(*replica, content, path, space_divisor));
    if (is_linked) return absl::OkStatus();
    if (!is_private && request_copy(*replica, space_divisor)) return copy_granted_file(*replica, path);
    if (link_file(replica, path, InputLinker::Guard::kLease)) return absl::OkStatus();
    if (request_copy(*replica, /*space_divisor=*/1)) return copy_granted_file(*replica, path);
    // Neither space nor a lease is left. A write would cost a rerun of the producer, and a refusal the whole job.
    if (!is_irreplaceable && link_file(replica, path, InputLinker::Guard::kWatch)) return absl::OkStatus();
    return claim_and_copy_file(*replica, path);
  }

  // Returns false if the disk has no space for the copy that attempts share, or if it cannot be linked.
  absl::StatusOr<bool> link_staged_copy(const SharedFile& replica, const ObjectContent& content,
                                        const std::string& path, uint32_t space_divisor) {
    bool is_refused = false;
    const absl::StatusOr<StagedCopy*> copy =
        stager_.cache_.acquire_copy(replica.id, content, /*is_writable=*/true, [&](uint64_t serial, bool is_new) {
          is_refused = !request_copy(replica, space_divisor, serial, is_new);
          return is_refused ? absl::ResourceExhaustedError("no space for a copy") : absl::OkStatus();
        });
    if (is_refused) return false;
    HANDOFF_RETURN_IF_ERROR(copy.status());
    staged_.copies.push_back(*copy);
    return link_guarded_file((*copy)->entries.front().file, path);
  }

  // Returns InputCopyRequested::space_divisor. An attempt runs again if it needs the space of its copy, which a `disk`
  // hint rules out, or if it writes to an input without a copy, which is rarer.
  uint32_t get_space_divisor(bool is_irreplaceable) const {
    if (!is_unrepeatable_) return is_irreplaceable ? 1 : 2;
    if (has_disk_hint_) return 1;
    return is_irreplaceable ? 2 : 8;
  }

  bool request_copy(const SharedFile& replica, uint32_t space_divisor, uint64_t shared_copy_id = 0,
                    bool is_new = true) {
    return reservation_.request_copy(
        {.input = replica.id,
         .size_bytes = replica.digest.size_bytes,
         .shared_copy_id = shared_copy_id,
         .space_divisor = space_divisor,
         .file_system_free_bytes = is_new ? stager_.store_.get_free_space().measure_bytes() : UINT64_MAX});
  }

  bool take_unreserved_bytes(uint64_t size_bytes, uint64_t max_bytes) {
    if (size_bytes > std::min(max_bytes, unreserved_bytes_)) return false;
    unreserved_bytes_ -= size_bytes;
    return true;
  }

  absl::Status make_parents(const std::string& path) {
    constexpr std::string_view kInputDirectory = "in/";
    size_t end = staged_.overlay ? 0 : path.find('/', kInputDirectory.size());
    while (end != std::string::npos && (end = path.find('/', end + 1)) != std::string::npos) {
      const auto [directory, is_new] = parents_.insert(path.substr(0, end));
      if (is_new) HANDOFF_RETURN_IF_ERROR(add_entry({*directory, kDirectoryMode}));
    }
    return absl::OkStatus();
  }

  // Without an overlay, `entry` must be a directory or a symbolic link.
  absl::Status add_entry(Overlay::Entry entry) {
    if (staged_.overlay) {
      staged_.overlay->add_entry(std::move(entry));
    } else if (const std::string path = working_directory_ + entry.path;
               (S_ISDIR(entry.mode) ? ::mkdir(path.c_str(), entry.mode)
                                    : ::symlink(entry.target.c_str(), path.c_str())) != 0) {
      return make_errno_status(errno, "cannot create " + entry.path);
    }
    return absl::OkStatus();
  }

  absl::Status add_file(const std::shared_ptr<SharedFile>& file, const std::string& path) {
    const uint64_t size_bytes = file->digest.size_bytes;
    const std::string target_path = staged_.overlay
                                        ? staged_.overlay->add_file(path, file->mode, size_bytes, modified_at_ns_)
                                        : working_directory_ + path;
    return link_guarded_file(file, target_path) ? absl::OkStatus() : claim_and_copy_file(*file, target_path);
  }

  // Prefers a watch, because a lease needs a descriptor.
  bool link_guarded_file(const std::shared_ptr<SharedFile>& file, const std::string& path) {
    return link_file(file, path, InputLinker::Guard::kWatch) || link_file(file, path, InputLinker::Guard::kLease);
  }

  bool link_file(const std::shared_ptr<SharedFile>& file, const std::string& path, InputLinker::Guard guard) {
    if (!stager_.linker_.link_file(file, path, modified_at_ns_, guard, staged_.links)) return false;
    staged_.files.push_back({path, file->digest, file});
    return true;
  }

  absl::Status unpack_archive(SharedFile& file, const std::string& path) const {
    HANDOFF_ASSIGN_OR_RETURN(const UnpackedArchive archive, unpack_shared_file(file, path, modified_at_ns_));
    for (const UnpackedEntry& entry : archive.entries) {
      if (S_ISREG(entry.mode)) staged_.files.push_back({path + "/" + entry.relative_path, entry.digest});
    }
    return absl::OkStatus();
  }

  absl::Status copy_file(SharedFile& file, const std::string& path) const {
    staged_.files.push_back({path, file.digest});
    return copy_shared_file(file, path, modified_at_ns_);
  }

  absl::Status claim_and_copy_file(SharedFile& file, const std::string& path) const {
    HANDOFF_RETURN_IF_ERROR(claim_disk_(file.digest.size_bytes));
    return copy_file(file, path);
  }

  absl::Status copy_granted_file(SharedFile& file, const std::string& path) {
    HANDOFF_RETURN_IF_ERROR(copy_file(file, path));
    struct stat status;
    if (::stat(path.c_str(), &status) != 0) return make_errno_status(errno, path);
    staged_.granted_sizes_by_inode[status.st_ino] = file.digest.size_bytes;
    return absl::OkStatus();
  }

  InputStager& stager_;
  const bool copies_small_files_;
  const bool is_unrepeatable_;  // A change by another task must not make this one run again.
  const bool has_disk_hint_;
  const std::string working_directory_;
  const DiskClaim& claim_disk_;
  DiskReservation& reservation_;
  StagedInputs& staged_;
  absl::flat_hash_set<std::string> parents_;
  uint64_t unreserved_bytes_ = stager_.options_.unreserved_bytes;
  int64_t modified_at_ns_ = 0;  // Of the present input.
};

InputStager::InputStager(ReplicaStore& store, const Options& options, const InputLinker::Callbacks& callbacks)
    : store_(store),
      options_(options),
      on_replica_damaged_(callbacks.on_replica_damaged),
      overlay_kind_(find_overlay_kind(options.scratch_path)),
      cache_(store),
      linker_(store, options.max_lease_count, callbacks) {
  log_info("tasks get large inputs {}", overlay_kind_ != nullptr ? "through an overlay" : "as copies or hard links");
}

StagingMethod InputStager::choose_method(const pb::Assign& assign, DiskReservation& reservation) const {
  uint64_t total_bytes = 0;
  uint64_t file_bytes = 0;  // The scheduler reserves space for directories, and not for these.
  for (const pb::ObjectContent& content : assign.input_contents()) {
    total_bytes += content.size_bytes();
    file_bytes += content.is_directory() ? 0 : content.size_bytes();
  }
  const bool is_small =
      total_bytes <= options_.unreserved_bytes && assign.input_contents_size() <= kMaxCopiedInputCount;
  // The earlier attempt may have failed because of a link count or a namespace.
  if (is_small || assign.copy_inputs() || assign.spec().copy_inputs() ||
      (assign.follows_failure() && file_bytes <= free_disk_bytes_ / 2 &&
       reservation.ensure_bytes(assign.reserved_disk_bytes() + file_bytes, /*is_optional=*/true).ok())) {
    return StagingMethod::kCopies;
  }
  return overlay_kind_ != nullptr && !needs_host_namespaces(assign.spec()) ? StagingMethod::kOverlay
                                                                           : StagingMethod::kLinks;
}

absl::Status InputStager::stage_inputs(const pb::Assign& assign, const std::vector<ObjectId>& ids,
                                       const std::string& sandbox_path, const DiskClaim& claim_disk,
                                       DiskReservation& reservation, StagedInputs& staged,
                                       std::optional<ObjectId>& failed_input) {
  if (staged.method == StagingMethod::kOverlay) {
    staged.links.is_behind_overlay = true;
    staged.overlay = std::make_unique<Overlay>(*overlay_kind_, sandbox_path);
    HANDOFF_RETURN_IF_ERROR(staged.overlay->make_layers());
  }
  Run run(*this, assign, sandbox_path, claim_disk, reservation, staged);
  for (int index = 0; index < assign.input_contents_size(); ++index) {
    const std::string path = "in/" + assign.spec().input_paths(index);
    const bool is_irreplaceable =
        std::ranges::binary_search(assign.irreplaceable_inputs(), static_cast<uint32_t>(index));
    const absl::Status status =
        run.stage_input(ids[index], from_proto(assign.input_contents(index)), path, is_irreplaceable);
    if (status.ok()) continue;
    failed_input = ids[index];
    return add_context(status, "input " + path);
  }
  for (const pb::ExternalInput& input : assign.spec().external_inputs()) {
    if (has_link(input)) HANDOFF_RETURN_IF_ERROR(run.link_external_input(assign.spec(), input));
  }
  const absl::Status status = verify_links(staged.files, failed_input);
  staged.staged_at_us = get_time_us();
  return status;
}

absl::Status InputStager::verify_links(std::vector<StagedFile>& files, std::optional<ObjectId>& failed_input) {
  // Further threads hash on idle CPUs, or while another one waits for the disk.
  constexpr uint64_t kBytesPerThread = 16 << 20;
  constexpr uint64_t kMaxThreadCount = 8;
  uint64_t linked_bytes = 0;
  for (const StagedFile& file : files) linked_bytes += file.linked_file ? file.digest.size_bytes : 0;
  const size_t thread_count = std::min({linked_bytes / kBytesPerThread, uint64_t{options_.cpus} + 1, kMaxThreadCount});
  std::vector<absl::Status> statuses(files.size());
  run_in_parallel(files.size(), thread_count, [&, token = CancellationScope::get_token()](size_t index) {
    const CancellationScope cancellation(token);
    StagedFile& file = files[index];
    if (file.linked_file == nullptr) return;
    const auto verification = store_.get_verifier().verify_file(file.linked_file, file.path);
    file.verification = verification.value_or(nullptr);
    statuses[index] = verification.status();
  });
  const auto error = std::ranges::find_if_not(statuses, &absl::Status::ok);
  if (error == statuses.end()) return absl::OkStatus();
  failed_input = files[error - statuses.begin()].linked_file->id;
  return add_context(*error, "cannot verify an input");
}

absl::Status InputStager::renew_verification(StagedInputs& staged) {
  const std::vector<StagedFile> files = std::exchange(staged.files, {});
  if (get_time_us() - staged.staged_at_us <= kMaxUnverifiedWaitUs) return absl::OkStatus();
  for (const auto& [path, digest, linked_file, verification] : files) {
    SharedFile copy{.path = path, .digest = digest};
    const absl::Status status =
        linked_file ? store_.get_verifier().renew_verification(linked_file, path) : check_digest(hash_file(path), copy);
    if (status.ok()) continue;
    if (linked_file && !absl::IsCancelled(status)) on_replica_damaged_(linked_file->id);
    return status;
  }
  return absl::OkStatus();
}

void InputStager::release_copies(StagedInputs& staged) {
  for (StagedCopy* copy : std::exchange(staged.copies, {})) cache_.release_copy(*copy);
}

}  // namespace handoff::worker
