#pragma once

namespace handoff {

// OpenSSL 3.0 does not use the VAES and VPCLMULQDQ instructions. On processors that have them with AVX-512, this
// registers an OpenSSL provider whose AES-128-GCM is that of Intel's IPsec library, for 12-byte nonces and 16-byte
// tags. Returns the property query that prefers it. Thread-safe. See journal/cipher-speed.md.
const char* register_vector_cipher();

}  // namespace handoff
