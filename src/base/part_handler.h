#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

namespace handoff {

// Gets a long sequence of bytes in order, so that it need not be in memory as a whole. `part` is valid during the call.
using PartHandler = absl::FunctionRef<void(std::string_view part)>;

}  // namespace handoff
