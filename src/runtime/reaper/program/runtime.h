// What the reaper program has instead of a C library.
#pragma once

#include <cstddef>
#include <initializer_list>
#include <string_view>

namespace handoff::reaper {

[[noreturn]] void exit_process(int exit_code);

// Prints `operation` and the errno -`result` to stderr, and exits with code 125.
[[noreturn]] void exit_with_error(std::string_view operation, long result);

// Returns zeroed memory that is never freed. A child shares it with its parent if `is_shared`.
void* allocate_bytes(size_t size_bytes, bool is_shared = false);

// Returns the concatenation of `parts` as a null-terminated string that is never freed.
const char* join_text(std::initializer_list<std::string_view> parts);

// The program's entry point. Both arrays end with a null pointer.
[[noreturn]] void run_reaper(const char* const* arguments, const char* const* variables);

}  // namespace handoff::reaper
