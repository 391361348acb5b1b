#include "runtime/sandbox.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <linux/openat2.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/archive.h"
#include "base/file.h"
#include "base/file_time.h"
#include "runtime/absent_outputs.h"
#include "runtime/container_command.h"
#include "runtime/wrapped_command.h"
#include "worker/context.h"

namespace handoff::worker {
namespace {

// Overwrites in place. After O_TRUNC, ext4 would start writing the file to the disk when it is closed.
absl::Status write_path_list(const std::string& path, std::string_view text) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY | O_CREAT));
  HANDOFF_ASSIGN_OR_RETURN(const uint64_t old_size_bytes, get_file_size(file.get()));
  if (old_size_bytes > text.size() && ::ftruncate(file.get(), std::ssize(text)) != 0) {
    return make_errno_status(errno, "cannot truncate " + path);
  }
  return add_context(write_all(file.get(), text), path);
}

InputLayout make_input_layout(const pb::Assign& assign, StagingMethod method) {
  InputLayout layout;
  if (method == StagingMethod::kOverlay) return layout;
  for (int index = 0; index < assign.input_contents_size(); ++index) {
    const std::string& path = assign.spec().input_paths(index);
    const size_t separator = path.find('/');
    if (separator == std::string::npos) continue;
    std::string& file_name = layout[path.substr(0, separator)];
    if (method == StagingMethod::kCopies && !assign.input_contents(index).is_directory() &&
        separator == path.rfind('/')) {
      file_name = path.substr(separator + 1);
    }
  }
  if (std::ranges::any_of(assign.spec().external_inputs(), has_link)) layout.try_emplace("external");
  return layout;
}

struct PendingOutput {
  int index = 0;
  std::string path;
  bool is_movable = false;
  struct stat status {};  // If it is movable.
};

// Whether `path` is a regular file with one link, and the directories after its first `sandbox_size` characters are not
// symbolic links, which could lead to a file of the user's. `checked_directories` caches the latter.
// `status` receives the attributes of a movable file.
bool is_movable_file(const std::string& path, size_t sandbox_size,
                     absl::flat_hash_set<std::string>& checked_directories, struct stat& status) {
  for (size_t end = sandbox_size; (end = path.find('/', end + 1)) != std::string::npos;) {
    std::string directory = path.substr(0, end);
    if (checked_directories.contains(directory)) continue;
    if (::lstat(directory.c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) return false;
    checked_directories.insert(std::move(directory));
  }
  return ::lstat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink == 1;
}

// Lists the outputs that were not put. The movable ones are last, because the others may be links to them.
std::vector<PendingOutput> list_pending_outputs(const Sandbox& sandbox) {
  const pb::TaskSpec& spec = sandbox.get_spec();
  const int declared_count = sandbox.get_declared_output_count();
  absl::flat_hash_set<std::string> checked_directories;
  std::vector<PendingOutput> outputs;
  for (int index = 0; index < spec.output_names_size(); ++index) {
    if (sandbox.puts.contains(index)) continue;
    std::string path = index < declared_count    ? sandbox.get_working_directory() + "/out/" + spec.output_names(index)
                       : index == declared_count ? sandbox.get_stdout_path()
                                                 : sandbox.get_stderr_path();
    PendingOutput& output = outputs.emplace_back(PendingOutput{index, std::move(path)});
    output.is_movable = is_movable_file(output.path, sandbox.path.size(), checked_directories, output.status) &&
                        !(sandbox.staged.overlay && Overlay::has_overlay_attributes(output.path));
  }
  std::ranges::stable_partition(outputs, std::logical_not(), &PendingOutput::is_movable);
  return outputs;
}

// Returns `path`, unless it leads through a link such as /dev/stdout, which would name a file of the worker here.
absl::StatusOr<std::string> reject_process_links(const std::string& path) {
  const FileDescriptor file = open_restricted(AT_FDCWD, path, O_PATH, RESOLVE_NO_MAGICLINKS);
  if (!file.is_open() && errno == ELOOP) return make_errno_status(ELOOP, path);
  return path;
}

// A wrapper may show the command other files at the paths outside its sandbox, unless it has the worker's mounts.
absl::StatusOr<std::string> reject_container_links(const Sandbox& sandbox, const std::string& path) {
  HANDOFF_RETURN_IF_ERROR(reject_process_links(path).status());
  std::error_code error;
  const std::string target = std::filesystem::canonical(path, error);
  if (error) return make_errno_status(error.value(), path);
  if (target.starts_with(std::filesystem::weakly_canonical(sandbox.path, error).native() + "/") ||
      sandbox.has_worker_mounts) {
    return path;
  }
  return absl::InvalidArgumentError(fmt::format(
      "{} is outside the sandbox, where \"wrapper\" may show other files; copy it instead of linking to it", target));
}

absl::StatusOr<ObjectContent> store_output(const Sandbox& sandbox, const PendingOutput& output, ReplicaStore& store,
                                           const DiskClaim& claim_disk) {
  const ObjectId id = sandbox.get_output_id(output.index);
  std::string path = output.path;
  const LinkResolver resolve_path = std::bind_front(&Sandbox::resolve_path, &sandbox);
  if (!output.is_movable) {
    HANDOFF_ASSIGN_OR_RETURN(path, resolve_path(path));
  }
  struct stat status = output.status;
  if (!output.is_movable && ::stat(path.c_str(), &status) != 0) return make_errno_status(errno, path);
  const bool is_directory = S_ISDIR(status.st_mode);
  if (is_directory) {
    const std::string archive_path = fmt::format("{}/{}.tar", sandbox.path, id.object);
    HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor archive, open_file(archive_path, O_WRONLY | O_CREAT | O_TRUNC));
    HANDOFF_RETURN_IF_ERROR(pack_directory(path, archive.get(), claim_disk, resolve_path));
    ::fstat(archive.get(), &status);
    path = archive_path;
  }
  HANDOFF_ASSIGN_OR_RETURN(const FileDigest digest,
                           store.add_file(id, path, !output.is_movable && !is_directory, claim_disk));
  return ObjectContent{digest.size_bytes, digest.checksum, is_directory, get_modification_time(status)};
}

// Separates the errors that the task has caused from those of the worker.
absl::Status describe_output_error(const absl::Status& status, const std::string& name) {
  const int error_number = get_errno(status);
  if (error_number == ENOENT || error_number == ENOTDIR) {
    return absl::InvalidArgumentError(fmt::format("the command exited with code 0 and did not write out/{}", name));
  }
  if (error_number == ELOOP) {
    return absl::InvalidArgumentError(
        fmt::format("cannot store out/{}: it is a link in a cycle, or to a descriptor such as /dev/stdout", name));
  }
  const absl::Status result = add_context(status, "cannot store out/" + name);
  const bool is_task_error = error_number == EACCES || error_number == ENXIO;
  return is_task_error ? absl::InvalidArgumentError(result.message()) : result;
}

absl::Status check_put_sources(const Sandbox& sandbox) {
  const std::lock_guard lock(sandbox.puts_mutex);
  for (const auto& [index, source] : sandbox.put_sources) {
    if (!sandbox.puts.contains(index) || !source || !source->has_changed()) continue;
    return absl::InvalidArgumentError(
        fmt::format("output {} may be incomplete: {} has changed since the start of its `handoff put`. Wait for its "
                    "writers before the put, and delete it before you use its name again",
                    sandbox.get_spec().output_names(static_cast<int>(index)), source->get_name()));
  }
  return absl::OkStatus();
}

}  // namespace

ObjectId Sandbox::get_output_id(uint32_t index) const {
  return {assign->id().job(), assign->first_output_object() + index, assign->id().attempt()};
}

absl::StatusOr<std::string> Sandbox::resolve_path(const std::string& own_path) const {
  if (task_namespace) {
    // A relative link that leaves the sandbox has its target only from the path at which the task has created it.
    const bool is_in_sandbox = own_path.starts_with(path + "/");
    return task_namespace->get_view().resolve_path(is_in_sandbox ? get_task_path(own_path) : own_path);
  }
  if (get_spec().has_container()) return resolve_container_path(get_spec(), path, own_path);
  return get_spec().has_wrapper() ? reject_container_links(*this, own_path) : reject_process_links(own_path);
}

absl::Status mount_sandbox(Sandbox& sandbox, const ConstantPaths& constant_paths) {
  const std::string constant_path = sandbox.has_constant_path ? get_constant_path(sandbox.get_spec()) : "";
  if (sandbox.staged.overlay) {
    HANDOFF_ASSIGN_OR_RETURN(sandbox.task_namespace, sandbox.staged.overlay->mount_layers(constant_path));
  } else if (sandbox.has_constant_path && !sandbox.get_spec().has_container()) {
    HANDOFF_ASSIGN_OR_RETURN(sandbox.task_namespace, constant_paths.create_namespace(sandbox.path, constant_path));
  }
  return absl::OkStatus();
}

absl::Status build_sandbox(Sandbox& sandbox, SandboxPool& pool, InputStager& stager,
                           std::optional<ObjectId>& failed_input) {
  const pb::TaskSpec& spec = sandbox.get_spec();
  sandbox.staged.method = stager.choose_method(*sandbox.assign, sandbox.reservation);
  const InputLayout layout = make_input_layout(*sandbox.assign, sandbox.staged.method);
  HANDOFF_RETURN_IF_ERROR(
      pool.acquire_sandbox(sandbox.assign->id().job(), sandbox.staged.method, layout, sandbox.path));
  for (int index = 0; index < sandbox.get_declared_output_count(); ++index) {
    const std::string& name = spec.output_names(index);
    if (const size_t end = name.rfind('/'); end != std::string::npos) {
      HANDOFF_RETURN_IF_ERROR(make_directories(sandbox.get_working_directory() + "/out/" + name.substr(0, end)));
    }
  }
  const DiskClaim claim_disk = [&](uint64_t size_bytes) {
    return sandbox.reservation.ensure_bytes(sandbox.staged_bytes += size_bytes);
  };
  const std::string input_list = format_input_list(spec);
  const std::string output_list = format_output_list(spec);
  HANDOFF_RETURN_IF_ERROR(claim_disk(input_list.size() + output_list.size()));
  if (sandbox.is_wrapped()) HANDOFF_RETURN_IF_ERROR(make_directories(sandbox.get_auxiliary_directory()));
  if (spec.has_container()) {
    HANDOFF_RETURN_IF_ERROR(make_container_directories(sandbox.path, sandbox.image_path));
    HANDOFF_RETURN_IF_ERROR(make_constant_path_tree(spec, sandbox.path));
  }
  HANDOFF_RETURN_IF_ERROR(install_reaper(sandbox, claim_disk));
  HANDOFF_RETURN_IF_ERROR(write_path_list(sandbox.get_input_list_path(), input_list));
  HANDOFF_RETURN_IF_ERROR(write_path_list(sandbox.get_output_list_path(), output_list));
  return stager.stage_inputs(*sandbox.assign, sandbox.inputs, sandbox.path, claim_disk, sandbox.reservation,
                             sandbox.staged, failed_input);
}

absl::StatusOr<std::vector<ObjectContent>> store_outputs(Sandbox& sandbox, ReplicaStore& store,
                                                         std::vector<ObjectId>& stored_ids) {
  HANDOFF_RETURN_IF_ERROR(check_put_sources(sandbox));
  uint64_t stored_bytes = 0;  // Of the outputs that have left the sandbox.
  std::optional<uint64_t> total_bytes;
  const DiskClaim claim_disk = [&](uint64_t size_bytes) {
    if (!total_bytes) {
      DiskMeter meter = make_disk_meter(sandbox);
      total_bytes = stored_bytes + measure_sandbox(sandbox, meter, /*is_complete=*/true).get_total();
    }
    return sandbox.reservation.ensure_bytes(*total_bytes += size_bytes);
  };
  const pb::TaskSpec& spec = sandbox.get_spec();
  std::vector<ObjectContent> contents(spec.output_names_size());
  for (const auto& [index, content] : sandbox.puts) contents[index] = content;
  const std::vector<PendingOutput> outputs = list_pending_outputs(sandbox);
  for (const PendingOutput& output : outputs) {
    if (!output.is_movable && is_output_absent(sandbox, output.index)) contents[output.index] = kAbsentContent;
  }
  for (const PendingOutput& output : outputs) {
    if (contents[output.index].is_absent) continue;
    const absl::StatusOr<ObjectContent> content = store_output(sandbox, output, store, claim_disk);
    if (!content.ok()) return describe_output_error(content.status(), spec.output_names(output.index));
    contents[output.index] = *content;
    stored_bytes += content->size_bytes;
    stored_ids.push_back(sandbox.get_output_id(output.index));
  }
  return contents;
}

absl::Status record_put_source(Sandbox& sandbox, WriteWatcher& watcher, uint32_t output_index, const std::string& path,
                               pid_t sender) {
  std::unique_lock lock(sandbox.puts_mutex);
  sandbox.put_sources[output_index].reset();
  lock.unlock();
  if (path == "-") return absl::OkStatus();
  const std::string context =
      fmt::format("the worker cannot watch {} for later writes; pass a file as `handoff put NAME - < FILE`", path);
  absl::StatusOr<FileView> new_view = FileView::open_for_process(sender);
  if (!new_view.ok()) return add_context(new_view.status(), context);
  const FileView::Id view_id = new_view->read_id();
  lock.lock();
  const FileView& view = sandbox.put_views.try_emplace(view_id, *std::move(new_view)).first->second;
  lock.unlock();
  absl::StatusOr<PutSource> source = PutSource::record_state(watcher, view, path);
  if (!source.ok()) return add_context(source.status(), context);
  lock.lock();
  sandbox.put_sources.insert_or_assign(output_index, *std::move(source));
  return absl::OkStatus();
}

absl::StatusOr<ObjectContent> store_put(Sandbox& sandbox, uint32_t output_index, const std::string& staged_name,
                                        ReplicaStore& store) {
  const std::string path = sandbox.path + "/" + staged_name;
  struct stat status;
  if (::lstat(path.c_str(), &status) != 0) return make_errno_status(errno, path);
  std::unique_lock lock(sandbox.puts_mutex);
  sandbox.put_sizes[status.st_ino] = status.st_size;
  lock.unlock();
  const absl::StatusOr<FileDigest> digest = store.add_file(sandbox.get_output_id(output_index), path);
  if (digest.ok()) return ObjectContent{digest->size_bytes, digest->checksum, false, get_modification_time(status)};
  lock.lock();
  sandbox.put_sizes.erase(status.st_ino);
  return digest.status();
}

DiskMeter make_disk_meter(const Sandbox& sandbox) {
  return {sandbox.path, "layers", [&staged = sandbox.staged](const struct stat& status) -> std::optional<uint64_t> {
            for (const auto* sizes : {&staged.links.sizes_by_inode, &staged.granted_sizes_by_inode}) {
              if (const auto entry = sizes->find(status.st_ino); entry != sizes->end()) return entry->second;
            }
            return std::nullopt;
          }};
}

SandboxUsage measure_sandbox(const Sandbox& sandbox, DiskMeter& meter, bool is_complete) {
  const std::lock_guard lock(sandbox.puts_mutex);
  is_complete ? meter.update_all_sizes() : meter.update_sizes();
  SandboxUsage usage{.file_bytes = meter.get_total_bytes() + sandbox.staged.copy_bytes};
  for (const auto& [inode, size_bytes] : sandbox.put_sizes) {
    usage.put_bytes += size_bytes;
    usage.file_bytes = subtract_saturating(usage.file_bytes, meter.get_file_bytes(inode));
  }
  return usage;
}

std::string read_log(const std::string& path, size_t head_bytes, size_t tail_bytes) {
  struct stat status;
  if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_size == 0) return "";
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  const auto read_range = [&](uint64_t offset, size_t size_bytes) {
    std::string bytes(size_bytes, '\0');
    bytes.resize(read_all_at(file.get(), bytes, offset).value_or(0));
    return bytes;
  };
  const uint64_t file_bytes = status.st_size;
  if (file_bytes <= head_bytes + tail_bytes) return read_range(0, file_bytes);
  std::string tail = read_range(file_bytes - tail_bytes, tail_bytes);
  if (head_bytes == 0) return tail;
  return fmt::format("{}\n[handoff: {} bytes are omitted]\n{}", read_range(0, head_bytes),
                     file_bytes - head_bytes - tail_bytes, tail);
}

}  // namespace handoff::worker
