#pragma once

#include <string_view>

namespace handoff {

// Returns the copyright notices and licenses of the libraries that the program contains.
std::string_view get_library_notices();

}  // namespace handoff
