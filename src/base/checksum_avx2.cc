// Compiled with -mavx2 on x86-64, because Debian's libxxhash.a has no run-time dispatch. It must include no header
// with C++ inline functions: the linker could select their AVX2 copies for the whole program.
#include "base/checksum_avx2.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace handoff {

void update_xxh3_with_avx2(void* state, const char* bytes, size_t size_bytes) {
  XXH3_128bits_update(static_cast<XXH3_state_t*>(state), bytes, size_bytes);
}

}  // namespace handoff
