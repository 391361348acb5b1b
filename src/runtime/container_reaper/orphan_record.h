// What the reaper inside a container tells the worker. Both are from one build, so the layout needs no version.
#pragma once

#include <csignal>
#include <cstdint>

namespace handoff::worker {

// Relative to the working directory. The file is a sequence of OrphanRecord. It is absent if no status matters.
inline constexpr char kOrphanRecordsPath[] = ".handoff/orphans";

// The pipe that the shell of container_shell.cc reads.
inline constexpr int kShellPipeDescriptor = 199;

// That shell's exit code at `background_timeout`.
inline constexpr int kTimeoutExitCode = 119;

// A process that has outlived the command, and has then ended with a nonzero status.
struct OrphanRecord {
  int32_t process = 0;  // In the container's PID namespace.
  int32_t wait_status = 0;
  int64_t delay_ms = 0;         // From the command's exit to its own.
  int64_t command_exit_ns = 0;  // On CLOCK_REALTIME, like the times of files.
  // The next three are from samples of the process and its descendants meanwhile.
  uint8_t writes_output = 0;       // One had a file of out/ open, other than as its stderr, or there is no /proc.
  uint8_t runs_grep = 0;           // One had executed grep, and the process had a pipe as its stdin.
  uint8_t runs_other_program = 0;  // One had executed a program other than grep, sed and tee.
  // The rest is from the time of the command's exit.
  uint8_t was_exiting = 0;        // So it has not outlived the command.
  uint8_t feeds_unread_pipe = 0;  // Its stdout is a pipe that is neither a log nor, then or later, an orphan's stdin.
  uint8_t outlived_kill = 0;      // It was alive without a pending signal that would end it.
};

// The signals with which a command ends a process, as a mask of /proc/PID/status.
inline constexpr uint64_t kTerminationSignalMask =
    1 << (SIGTERM - 1) | 1 << (SIGINT - 1) | 1 << (SIGHUP - 1) | 1 << (SIGKILL - 1);

// Scripts send the other signals to the daemons that they no longer need.
constexpr bool is_crash_signal(int signal_number) {
  return signal_number == SIGSEGV || signal_number == SIGABRT || signal_number == SIGBUS || signal_number == SIGFPE ||
         signal_number == SIGILL || signal_number == SIGXCPU || signal_number == SIGXFSZ;
}

// Whether `signal_number`, which has ended the process, is a signal that the command may have sent.
constexpr bool is_intended_signal(const OrphanRecord& record, int signal_number) {
  if (signal_number <= 0 || signal_number >= NSIG || is_crash_signal(signal_number)) return false;
  if (!record.writes_output) return true;
  // The signal was pending, or there is no /proc.
  constexpr int64_t kMaxDeliveryMs = 2000;
  if (!record.outlived_kill) return record.delay_ms < kMaxDeliveryMs;
  // The time for a signal handler, as in the BackgroundWaiter. SIGKILL has none.
  constexpr int64_t kMaxHandlerMs = 250;
  return record.wait_status != SIGKILL && record.delay_ms < kMaxHandlerMs;
}

}  // namespace handoff::worker
