#include "runtime/container_orphans.h"

#include <fmt/format.h>
#include <fts.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "base/file.h"
#include "runtime/container_reaper/orphan_record.h"

asm(".pushsection .rodata\n"
    "handoff_reaper_begin: .incbin \"" HANDOFF_REAPER_PATH
    "\"\n"
    "handoff_reaper_end:\n"
    ".popsection");
extern "C" const char handoff_reaper_begin[], handoff_reaper_end[];

namespace handoff::worker {
namespace {

// A `>(...)` that ends sooner may not have had its pipe yet when the command exited.
constexpr int64_t kMinStartedFilterMs = 1000;
constexpr size_t kMaxRecordCount = 1 << 16;

bool needs_records(const Sandbox& sandbox) {
  const pb::TaskSpec& spec = sandbox.get_spec();
  return spec.has_wrapper() && !spec.kills_background() && sandbox.get_declared_output_count() > 0;
}

std::string get_records_path(const Sandbox& sandbox) {
  return sandbox.get_working_directory() + "/" + kOrphanRecordsPath;
}

// Returns the latest ctime below out/, which unlike the mtime covers `mv` and `cp -p`.
int64_t read_last_output_change_ns(const Sandbox& sandbox) {
  std::string path = sandbox.get_working_directory() + "/out";
  char* const roots[] = {path.data(), nullptr};
  const std::unique_ptr<FTS, int (*)(FTS*)> walk(::fts_open(roots, FTS_LOGICAL, nullptr), ::fts_close);
  int64_t last_change_ns = 0;
  while (const FTSENT* entry = walk ? ::fts_read(walk.get()) : nullptr) {
    if (entry->fts_info == FTS_NS || entry->fts_info == FTS_ERR) continue;
    const timespec& time = entry->fts_statp->st_ctim;
    last_change_ns = std::max(last_change_ns, time.tv_sec * int64_t{1'000'000'000} + time.tv_nsec);
  }
  return last_change_ns;
}

bool is_harmless(const OrphanRecord& record, const pb::TaskSpec& spec, int64_t last_output_change_ns) {
  // The reaper's samples miss a file that is open only briefly.
  const bool may_be_writer = record.writes_output || last_output_change_ns > record.command_exit_ns;
  const OrphanExit exit = decode_wait_status(record.wait_status);
  if (record.feeds_unread_pipe && !may_be_writer) return true;
  if (exit.signal_number != 0) return is_intended_signal(record, exit.signal_number);
  if (record.was_exiting) return true;
  const bool may_be_grep =
      names_grep(spec) && !record.runs_other_program && (record.runs_grep || record.delay_ms < kMinStartedFilterMs);
  return !may_be_writer && may_be_grep && exit.exit_code == 1;
}

}  // namespace

absl::Status install_container_reaper(const Sandbox& sandbox, const DiskClaim& claim_disk) {
  if (!sandbox.get_spec().has_wrapper()) return absl::OkStatus();
  const std::string_view program(handoff_reaper_begin, handoff_reaper_end);
  HANDOFF_RETURN_IF_ERROR(claim_disk(program.size()));
  const std::string path = sandbox.get_auxiliary_directory() + "/reaper";
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY | O_CREAT | O_EXCL, 0755));
  HANDOFF_RETURN_IF_ERROR(add_context(write_all(file.get(), program), path));
  if (!needs_records(sandbox)) return absl::OkStatus();
  return open_file(get_records_path(sandbox), O_WRONLY | O_CREAT, kUserFileMode).status();
}

std::optional<TaskError> find_failed_container_orphan(const Sandbox& sandbox) {
  if (!needs_records(sandbox)) return std::nullopt;
  const std::string bytes = read_log(get_records_path(sandbox), 0, kMaxRecordCount * sizeof(OrphanRecord));
  if (bytes.empty()) return std::nullopt;
  const int64_t last_output_change_ns = read_last_output_change_ns(sandbox);
  for (size_t offset = 0; offset + sizeof(OrphanRecord) <= bytes.size(); offset += sizeof(OrphanRecord)) {
    OrphanRecord record;
    std::memcpy(&record, &bytes[offset], sizeof(record));
    if (is_harmless(record, sandbox.get_spec(), last_output_change_ns)) continue;
    return make_failed_orphan_error("an output", "processes under its wrapper", record.process,
                                    decode_wait_status(record.wait_status));
  }
  return std::nullopt;
}

}  // namespace handoff::worker
