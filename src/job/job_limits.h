// The limits of a job. docs/job-files.md states them.
#pragma once

#include <cstdint>

namespace handoff {

inline constexpr uint64_t kMaxJsonLinesBytes = uint64_t{8} << 30;
inline constexpr uint64_t kMaxJsonLineBytes = 256 << 20;
inline constexpr uint64_t kMaxJsonLineValueCount = 6'000'000;  // A job line may list over 5 million files.
inline constexpr uint64_t kMaxTomlBytes = 16 << 20;
inline constexpr uint64_t kMaxTomlKeyDepth = 32;
inline constexpr uint64_t kMaxSheetBytes = 64 << 20;
inline constexpr uint64_t kMaxSheetColumnCount = 1000;

inline constexpr uint64_t kMaxHoldMs = uint64_t{365} * 24 * 3600 * 1000;
inline constexpr uint64_t kMaxTaskCount = 12'000'000;
inline constexpr uint64_t kMaxObjectCount = 120'000'000;
inline constexpr uint64_t kMaxInputCount = 240'000'000;
inline constexpr uint64_t kMaxValueCount = 200'000'000;  // Variables of all tasks, or cells of joined tables.

inline constexpr uint64_t kMaxInputsPerTask = 500'000;
inline constexpr uint64_t kMaxOutputsPerTask = 500'000;
// The assignment of a task, which is one message: its command, its variables, and the paths of its inputs and outputs.
inline constexpr uint64_t kMaxTaskBytes = 64 << 20;
inline constexpr uint64_t kMaxAxesPerArray = 8;     // The bits of an AxisMask.
inline constexpr int32_t kMaxPriority = 1'000'000;  // Also negated.

inline constexpr uint64_t kMaxNameBytes = 1024;
inline constexpr uint64_t kMaxNameComponentBytes = 255;
// Linux refuses to execute a program with a longer argument or environment variable.
inline constexpr uint64_t kMaxArgumentBytes = 128 * 1024 - 1;
// With the usual stack limit, it allows 2 MiB for all of them. The rest is left for the worker's own variables.
inline constexpr uint64_t kMaxCommandBytes = 2'000'000;
inline constexpr uint64_t kMaxRetryDelayMs = 86'400'000;

}  // namespace handoff
