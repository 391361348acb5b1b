#pragma once

#include "pool/backend.h"

namespace handoff {

// Each allocation is a run of `options.arguments` in a session of its own. The directory has ID.log, and until the
// run has ended ID.process, which identifies its process.
std::unique_ptr<PoolBackend> make_command_backend(BackendOptions options);

}  // namespace handoff
