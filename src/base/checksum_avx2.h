#pragma once

#include <cstddef>

namespace handoff {

// XXH3_128bits_update on the XXH3_state_t at `state`. Requires a CPU with AVX2.
void update_xxh3_with_avx2(void* state, const char* bytes, size_t size_bytes);

}  // namespace handoff
