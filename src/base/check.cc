#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace handoff {

void fail_check(const char* file, int line, const char* condition, std::string_view details) {
  fmt::print(stderr, "{}:{}: check failed: {}: {}\n", file, line, condition, details);
  std::abort();
}

}  // namespace handoff
