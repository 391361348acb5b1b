// Tells an optional output that the command has not written from one that cannot be stored.
#pragma once

#include "runtime/sandbox.h"

namespace handoff::worker {

// Whether the output with `index` is optional, and certainly has no entry in out/. A dangling link is an entry, and so
// is the start of a `handoff put`. Requires that the attempt's processes have ended, and that no output has been moved.
bool is_output_absent(const Sandbox& sandbox, int index);

}  // namespace handoff::worker
