// Cryptographically secure random values from the kernel.
#pragma once

#include <cstdint>
#include <string>

namespace handoff {

// Never returns 0.
uint64_t generate_random_id();

// Returns 2 * byte_count lowercase hexadecimal digits.
std::string generate_random_hex(size_t byte_count);

}  // namespace handoff
