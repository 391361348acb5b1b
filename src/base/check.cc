#include "base/check.h"

#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace handoff {

void fail_check(const char* file, int line, const char* condition, std::string_view details) {
  constexpr unsigned kWriteTimeoutSeconds = 2;
  ::alarm(kWriteTimeoutSeconds);  // SIGALRM ends the process if stderr is blocked.
  fmt::print(stderr, "{}:{}: check failed: {}: {}\n", file, line, condition, details);
  std::abort();
}

}  // namespace handoff
