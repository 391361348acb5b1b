#pragma once

#include "pool/backend.h"

namespace handoff {

// Each allocation is a Slurm job that runs packaging/slurm/handoff-worker.sbatch. Its name is handoff-POOL_NAME.
std::unique_ptr<PoolBackend> make_slurm_backend(BackendOptions options);

}  // namespace handoff
