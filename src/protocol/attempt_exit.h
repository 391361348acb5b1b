// The causes and the logs of attempts that have ended.
#pragma once

#include <string>

#include "protocol/common.pb.h"

namespace handoff {

// Per stream of a failed attempt: what the worker reads, and what every report has.
inline constexpr size_t kFullLogBytes = 1 << 20;
inline constexpr size_t kLogTailBytes = 4 << 10;

// Returns `signal_number`, or else the signal that a shell reports with `exit_code`, or 0.
int get_fatal_signal(int exit_code, int signal_number);
// Names the signal that has ended the command, and its usual cause. Empty if there is none.
std::string describe_fatal_signal(const pb::AttemptExit& exit);
// Returns the cause of a failure in a few words, as valid UTF-8.
std::string describe_exit(const pb::AttemptExit& exit);

// Returns the size of both logs if truncate_logs would change one, and otherwise 0.
size_t count_long_log_bytes(const pb::AttemptExit& exit);
// Keeps the last kLogTailBytes of each log.
void truncate_logs(pb::AttemptExit* exit);

}  // namespace handoff
