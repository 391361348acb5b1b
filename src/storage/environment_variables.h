#pragma once

#include <cstdlib>
#include <initializer_list>
#include <string>

namespace handoff {

// Returns the first value of the variables `names` that is not empty.
inline std::string get_first_variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return "";
}

}  // namespace handoff
