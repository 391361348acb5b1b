// The files through which the worker and the reaper program communicate. Both are from one build, so the layouts need
// no version.
#pragma once

#include "runtime/reaper/verdict.h"

namespace handoff::reaper {

// These paths are relative to the task's working directory, which a container may have at another path.
inline constexpr std::string_view kProgramPath = ".handoff/reaper";
inline constexpr std::string_view kRequestPath = ".handoff/command";
// A FIFO, which can be written on a read-only mount and on a full disk. It holds the latest Report.
inline constexpr std::string_view kReportPath = ".handoff/report";

// The request file starts with this header and its ExpectedMounts. Null-terminated strings follow: one for each
// RequestString, the path of each mount, the variables to restore as NAME=VALUE, and the command's arguments.
struct RequestHeader {
  BackgroundPolicy policy;
  uint32_t variable_count = 0;
  uint32_t argument_count = 0;
  uint32_t mount_count = 0;
};

// What a container must have at one of its mount points.
struct ExpectedMount {
  uint64_t device = 0;  // 0: any file.
  uint64_t inode = 0;
  bool is_read_only = false;  // Also applies to the mounts below it that have no ExpectedMount.
};

enum RequestString : uint8_t {
  kDefaultTemporaryDirectory,  // The worker's default for TMPDIR.
  kTemporaryDirectoryName,     // The name of that directory in the working directory.
  kTemporaryDirectoryLink,     // A shorter path that leads to it through a link in /tmp, or "".
  kJavaDirectoryOption,        // The start of the worker's JAVA_TOOL_OPTIONS, which sets java.io.tmpdir.
  kOtherJavaOptions,           // The rest of that variable: "", or text that starts with a space.
  kSearchPathPrefix,           // Is put before PATH: "", or a directory and a colon.
  kRequestStringCount,
};

// Whether the task's value of a variable replaces the wrapper's. The others describe a container's own programs,
// directories and devices.
inline bool is_restored_variable(std::string_view name) {
  constexpr auto kWrapperVariables = std::to_array<std::string_view>(
      {"CUDA_VISIBLE_DEVICES", "JAVA_TOOL_OPTIONS", "LD_LIBRARY_PATH", "PATH", "PWD", "TMPDIR"});
  return std::ranges::count(kWrapperVariables, name) == 0;
}

// Identifies what a process sees at absolute paths.
struct MountView {
  bool operator==(const MountView&) const = default;

  uint64_t namespace_inode = 0;  // 0: unknown.
  uint64_t root_device = 0;
  uint64_t root_inode = 0;
};

inline MountView read_mount_view() {
  struct stat mount_namespace {};
  struct stat root {};
  read_file_status(AT_FDCWD, "/proc/self/ns/mnt", mount_namespace);
  read_file_status(AT_FDCWD, "/", root);
  return {mount_namespace.st_ino, root.st_dev, root.st_ino};
}

struct Report {
  bool is_final = false;  // Otherwise the reaper has only started, and the other members are unset.
  int exec_error = 0;     // An errno: the command could not be executed.
  int command_wait_status = 0;
  int own_exit_code = 0;  // That of the reaper program, which a wrapper usually passes on.
  MountView mount_view;
  Verdict verdict;
  FixedString<1000> unexpected_mount_point;  // If it is set, the command has not run, and the report is not final.
};

// Returns the parts of the option that makes Java use `directory` for temporary files. The JVM splits JAVA_TOOL_OPTIONS
// at spaces outside quotes.
inline std::array<std::string_view, 4> list_java_option_parts(std::string_view directory) {
  const std::string_view quote = directory.find('"') != directory.npos               ? "'"
                                 : directory.find_first_of(" \t'") != directory.npos ? "\""
                                                                                     : "";
  return {"-Djava.io.tmpdir=", quote, directory, quote};
}

}  // namespace handoff::reaper
