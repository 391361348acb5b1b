#include "runtime/image_builder.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <cstring>

#include "base/cancellation.h"
#include "base/file.h"
#include "base/shortage.h"
#include "runtime/container_command.h"
#include "runtime/disk_meter.h"
#include "runtime/sandbox.h"
#include "storage/container_image.h"

namespace handoff::worker {
namespace {

constexpr int kMaxPullCount = 3;
constexpr size_t kLogTailBytes = 1 << 10;

// Creates SCRATCH/image.
absl::Status run_build(ProcessLauncher& launcher, const std::string& source, bool uses_tls,
                       const std::string& scratch_path) {
  HANDOFF_RETURN_IF_ERROR(remove_recursively(scratch_path));
  HANDOFF_RETURN_IF_ERROR(make_private_directories(scratch_path));
  HANDOFF_ASSIGN_OR_RETURN(const std::string program, find_container_program());
  const std::string log_path = scratch_path + "/log";
  const std::string temporary_variable = "APPTAINER_TMPDIR=" + scratch_path;
  const std::string cache_variable = "APPTAINER_CACHEDIR=" + scratch_path;
  Command command{
      .program_paths = {program},
      .arguments = {kContainerProgram, "--nocolor", "--silent", "build", "--sandbox", "--fix-perms", "--disable-cache"},
      .environment = {temporary_variable.c_str(), cache_variable.c_str()},
      .working_directory = scratch_path,
      .stdout_path = log_path,
      .stderr_path = log_path};
  if (!uses_tls) command.arguments.push_back("--no-https");
  command.arguments.insert(command.arguments.end(), {"image", source.c_str(), nullptr});
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    if (!text.starts_with("APPTAINER_TMPDIR=") && !text.starts_with("APPTAINER_CACHEDIR="))
      command.environment.push_back(*variable);
  }
  command.environment.push_back(nullptr);
  ProcessHandle process;
  const std::stop_callback kill_on_stop(CancellationScope::get_token(), [&] { process.kill_processes(); });
  const ProcessExit exit = launcher.run_command(command, process, [] {});
  HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
  if (const int error_number = std::max(exit.setup_error, exit.exec_error); error_number != 0)
    return make_errno_status(error_number, "cannot execute " + program);
  if (exit.exit_code == 0 && exit.signal_number == 0 && !exit.has_short_write) return absl::OkStatus();
  const std::string log(absl::StripAsciiWhitespace(read_log(log_path, 0, kLogTailBytes)));
  return absl::UnknownError(fmt::format("`apptainer build` ended with exit_code={} and signal={}: {}", exit.exit_code,
                                        exit.signal_number, log));
}

absl::Status pull_image(ProcessLauncher& launcher, const pb::VersionedSource& image, const std::string& scratch_path) {
  const std::string source = format_pinned_image(image);
  HANDOFF_ASSIGN_OR_RETURN(const ImageReference reference, parse_image_reference(source));
  for (int pull_count = 1;; ++pull_count) {
    absl::Status status = run_build(launcher, source, !reference.is_on_loopback(), scratch_path);
    if (!absl::IsUnknown(status) || pull_count == kMaxPullCount) return status;
    // This waits for the end of a short outage. Apptainer may have credentials that the request lacks.
    const absl::Status lookup = request_image_digest(reference, StorageConfig()).status();
    if (!lookup.ok() && !absl::IsPermissionDenied(lookup)) return add_context(status, get_message(lookup));
  }
}

absl::Status check_file_version(const pb::VersionedSource& image) {
  HANDOFF_ASSIGN_OR_RETURN(const std::string version, read_image_version(image.location()));
  if (version == image.version()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("it has changed since the submit, to version={}", version));
}

// SIF stores its numbers in little-endian order, like the machines that handoff supports.
template <typename Number>
Number load_number(const std::string& bytes, size_t offset) {
  Number number = 0;
  std::memcpy(&number, bytes.data() + offset, sizeof(number));
  return number;
}

// `apptainer build` would omit an overlay partition, which `apptainer exec` mounts. `header` starts the SIF file.
absl::Status check_no_overlay_partition(int descriptor, const std::string& header) {
  constexpr size_t kEntryCountOffset = 88;
  constexpr size_t kTableOffsetOffset = 96;
  constexpr size_t kEntryBytes = 585;
  constexpr size_t kIsUsedOffset = 4;
  constexpr size_t kPartitionTypeOffset = 205;
  constexpr uint32_t kPartitionDataType = 0x4004;
  constexpr uint32_t kOverlayPartitionType = 4;
  constexpr uint64_t kMaxEntryCount = 4096;  // Apptainer creates 48.
  std::string table(std::min(load_number<uint64_t>(header, kEntryCountOffset), kMaxEntryCount) * kEntryBytes, '\0');
  HANDOFF_RETURN_IF_ERROR(read_all_at(descriptor, table, load_number<uint64_t>(header, kTableOffsetOffset)).status());
  for (size_t offset = 0; offset < table.size(); offset += kEntryBytes) {
    if (load_number<uint32_t>(table, offset) == kPartitionDataType && table[offset + kIsUsedOffset] != 0 &&
        load_number<uint32_t>(table, offset + kPartitionTypeOffset) == kOverlayPartitionType) {
      return absl::InvalidArgumentError(
          "it has an overlay partition, which `apptainer build` cannot unpack; build an image that includes those "
          "files, or start this one with \"wrapper\"");
    }
  }
  return absl::OkStatus();
}

absl::Status convert_file(ProcessLauncher& launcher, const pb::VersionedSource& image,
                          const std::string& scratch_path) {
  HANDOFF_RETURN_IF_ERROR(check_file_version(image));
  // Apptainer would take any other file for a definition, and execute it.
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(image.location(), O_RDONLY));
  std::string header(128, '\0');
  HANDOFF_RETURN_IF_ERROR(read_all(file.get(), header).status());
  const bool is_sif = header.substr(0, 64).find("SIF_MAGIC") != std::string::npos;
  if (is_sif) HANDOFF_RETURN_IF_ERROR(check_no_overlay_partition(file.get(), header));
  if (!is_sif && !header.starts_with("hsqs"))
    return absl::InvalidArgumentError("the file is neither a SIF nor a SquashFS image");
  HANDOFF_RETURN_IF_ERROR(
      run_build(launcher, resolve_parent_components(image.location()), /*uses_tls=*/true, scratch_path));
  return check_file_version(image);
}

}  // namespace

absl::StatusOr<uint64_t> build_image_directory(ProcessLauncher& launcher, FreeSpace& free_space,
                                               const pb::VersionedSource& image, const std::string& scratch_path,
                                               const std::string& path) {
  const absl::Cleanup remove_scratch = [&] { remove_recursively(scratch_path).IgnoreError(); };
  const TimeUs started_at_us = get_time_us();
  const absl::Status status = is_registry_image(image.location()) ? pull_image(launcher, image, scratch_path)
                                                                  : convert_file(launcher, image, scratch_path);
  free_space.measure_bytes();
  if (status.ok() ? free_space.was_exhausted_since(started_at_us) : free_space.was_full_since(started_at_us))
    return make_errno_status(ENOSPC, scratch_path);
  if (!status.ok()) return is_exhaustion(status) ? status : absl::Status(status.code(), status.message());
  DiskMeter meter(scratch_path + "/image", "", [](const struct stat&) { return std::nullopt; });
  meter.update_all_sizes();
  if (::rename((scratch_path + "/image").c_str(), path.c_str()) != 0)
    return absl::UnknownError(make_errno_status(errno, "cannot create " + path).message());
  return meter.get_total_bytes();
}

}  // namespace handoff::worker
