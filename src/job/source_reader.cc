#include "job/source_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <climits>
#include <csignal>

#include "base/file.h"
#include "base/file_descriptor.h"
#include "storage/file_storage.h"
#include "storage/url.h"

namespace handoff {
namespace {

using Sources = std::vector<absl::StatusOr<pb::VersionedSource>>;

constexpr size_t kMaxProcessCount = 8;
// The timeout is a count of intervals, so that a suspension of this process uses at most one.
constexpr int kPollIntervalMs = 100;
constexpr size_t kProgressIndex = SIZE_MAX;

// What a child process writes for one location. Several processes share a pipe, so the write must be atomic.
struct Report {
  size_t index = kProgressIndex;
  uint64_t size_bytes = 0;
  absl::StatusCode code = absl::StatusCode::kOk;
  bool is_directory = false;
  char text[1000] = {};  // The version, or the message of an error. Ends with a NUL byte.
};
static_assert(sizeof(Report) <= PIPE_BUF);

// Writes a Report to `descriptor` for every `stride`-th of `indexes`, and exits.
[[noreturn]] void report_versions(std::span<const std::string> locations, std::span<const size_t> indexes,
                                  size_t stride, SourceUse use, int descriptor) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  // A blocked process must not keep the parent's output or locks open.
  ::dup2(descriptor, STDIN_FILENO);
  ::closefrom(STDIN_FILENO + 1);
  TimeUs reported_at_us = get_time_us();
  const auto write_report = [&](const Report& report) {
    if (TEMP_FAILURE_RETRY(::write(STDIN_FILENO, &report, sizeof(report))) < 0) ::_exit(0);
    reported_at_us = get_time_us();
  };
  FileStorage files;
  for (size_t offset = 0; offset < indexes.size(); offset += stride) {
    const absl::StatusOr<pb::VersionedSource> state = read_source_state(
        files, locations[indexes[offset]],
        [&] {
          if (get_time_us() - reported_at_us > kPollIntervalMs * kMillisecond) write_report({});
        },
        use);
    Report report{.index = indexes[offset], .code = state.status().code()};
    if (state.ok()) {
      report.size_bytes = state->size_bytes();
      report.is_directory = state->is_directory();
    }
    const std::string_view text = state.ok() ? state->version() : get_message(state.status());
    text.copy(report.text, sizeof(report.text) - 1);
    write_report(report);
  }
  ::_exit(0);
}

// Stores the reports until all writers have exited. Returns false if none has come for `timeout_us`.
bool read_reports(int descriptor, std::span<const std::string> locations, TimeUs timeout_us, Sources* sources) {
  for (TimeUs silent_us = 0; silent_us < timeout_us;) {
    if (pollfd entry{descriptor, POLLIN}; ::poll(&entry, 1, kPollIntervalMs) <= 0) {
      silent_us += kPollIntervalMs * kMillisecond;
      continue;
    }
    silent_us = 0;
    Report report;
    if (TEMP_FAILURE_RETRY(::read(descriptor, &report, sizeof(report))) != sizeof(report)) return true;
    if (report.index == kProgressIndex) continue;
    if (report.code != absl::StatusCode::kOk) {
      (*sources)[report.index] = absl::Status(report.code, report.text);
      continue;
    }
    pb::VersionedSource& source = (*sources)[report.index].emplace();
    source.set_location(locations[report.index]);
    source.set_version(report.text);
    source.set_size_bytes(report.size_bytes);
    source.set_is_directory(report.is_directory);
  }
  return false;
}

// Sets the elements `indexes` of `sources`. Returns why it has left some as they were.
absl::Status read_path_versions(std::span<const std::string> locations, std::span<const size_t> indexes,
                                TimeUs timeout_us, SourceUse use, Sources* sources) {
  int descriptors[2];
  if (::pipe2(descriptors, O_CLOEXEC) != 0) return make_errno_status(errno, "pipe2");
  FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  absl::Status status = absl::UnavailableError("the process that read it has ended early");
  std::vector<pid_t> child_ids;
  const size_t process_count = std::min(indexes.size(), kMaxProcessCount);
  for (size_t process = 0; process < process_count; ++process) {
    const pid_t child_id = ::fork();
    if (child_id == 0) report_versions(locations, indexes.subspan(process), process_count, use, write_end.get());
    if (child_id < 0) status = make_errno_status(errno, "fork");
    if (child_id > 0) child_ids.push_back(child_id);
  }
  write_end.reset();
  const bool has_finished = read_reports(read_end.get(), locations, timeout_us, sources);
  for (const pid_t child_id : child_ids) {
    if (!has_finished) ::kill(child_id, SIGKILL);
    TEMP_FAILURE_RETRY(::waitpid(child_id, nullptr, has_finished ? 0 : WNOHANG));
  }
  if (has_finished) return status;
  return absl::UnavailableError(fmt::format("its file system has not responded within {} s", timeout_us / kSecond));
}

}  // namespace

Sources read_versions_for_submit(Storage& storage, std::span<const std::string> locations, TimeUs mount_timeout_us,
                                 SourceUse use) {
  std::vector<size_t> path_indexes;
  std::vector<size_t> url_indexes;
  std::vector<std::string> urls;
  for (size_t index = 0; index < locations.size(); ++index) {
    const bool is_path = has_scheme(convert_to_url(locations[index]), UrlScheme::kFile);
    (is_path ? path_indexes : url_indexes).push_back(index);
    if (!is_path) urls.push_back(locations[index]);
  }
  Sources sources(locations.size(), absl::CancelledError());
  if (!path_indexes.empty()) {
    const absl::Status status = read_path_versions(locations, path_indexes, mount_timeout_us, use, &sources);
    for (const size_t index : path_indexes) {
      if (absl::IsCancelled(sources[index].status()))
        sources[index] = absl::UnavailableError(fmt::format("{}: {}", locations[index], get_message(status)));
    }
  }
  Sources url_sources = read_source_versions(storage, urls, mount_timeout_us);
  for (size_t offset = 0; offset < urls.size(); ++offset) sources[url_indexes[offset]] = std::move(url_sources[offset]);
  return sources;
}

}  // namespace handoff
