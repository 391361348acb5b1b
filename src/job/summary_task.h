// The summary task of a JSON Lines job has its results at the top of the results location. docs/storage.md has the
// rules.
#pragma once

#include <string_view>

namespace handoff {

inline constexpr std::string_view kSummaryTaskName = ".handoff-summary";

// The path of any other result starts with the name of its task.
inline bool is_summary_result(std::string_view path) { return path.find('/') == path.npos; }

}  // namespace handoff
